package sim

import (
	"maps"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/kv/store"
)

// slowPeerRate is a link between nodes on which one of these values takes two seconds.
const slowPeerRate, largeValueBytes = 32 << 10, 64 << 10

func (w *world) putLarge(through *process, key int) *write {
	x := &write{expects: -1, puts: &pb.PutRequest{Key: keyName(key)}}
	was := w.valueBytes
	w.valueBytes = largeValueBytes
	through.write(w.begin(x, true), ages)
	w.valueBytes = was
	return x
}

func TestAMessageThatIsSlowToArriveIsNotTakenForSilence(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		w.idle = true
		epoch, leader := w.head.Epoch, w.holder()
		leader.limitPeerLinks(slowPeerRate)
		x := w.putLarge(leader.process, 1)
		w.runFor(3 * second)
		w.expect(x.answered && x.revision != 0, "the write is confirmed")
		w.expect(w.head.Epoch == epoch && len(w.head.Voters) == 3, "the leader and the voters stay")
		leader.limitPeerLinks(0)
		w.idle = false
	})
}

// A follower's clients write ten times what its link to the leader can carry.
func TestWritesDoNotPileUpInASlowStreamToTheLeader(t *testing.T) {
	p := usualPlan(3, 3)
	p.config.WindowBytes = 8 * largeValueBytes
	tell(t, p, func(w *world) {
		w.idle = true
		follower, leader := w.follower(), w.holder()
		w.path(follower, leader).bytesPerSecond = slowPeerRate
		for key := range 50 {
			w.putLarge(follower.process, key)
			w.runFor(200 * ms)
			w.expect(follower.process.Queued(leader.name) < 3*largeValueBytes, "the stream holds a few writes at most")
		}
		w.path(follower, leader).bytesPerSecond = 0
		w.idle = false
	})
}

// A follower learns that its writes are confirmed from the leader's stream. If it
// forwards more than that can carry back, each is applied and none is confirmed in time.
func TestAFollowerForwardsNoMoreThanTheLeadersStreamCarriesBack(t *testing.T) {
	const rate, timeout = 2 * largeValueBytes, 5 * second
	p := usualPlan(3, 3)
	p.config.WindowBytes = 16 * largeValueBytes
	tell(t, p, func(w *world) {
		w.idle, w.valueBytes = true, largeValueBytes
		follower, leader := w.follower(), w.holder()
		w.path(leader, follower).bytesPerSecond = rate
		for key := range 150 {
			x := w.begin(&write{expects: -1, puts: &pb.PutRequest{Key: keyName(key % 4)}}, true)
			follower.process.write(x, timeout)
			w.runFor(200 * ms)
		}
		lag := w.shown - follower.process.shown.Position().Index
		w.expect(lag < 10, "the follower is less than a write's timeout behind")
		w.path(leader, follower).bytesPerSecond = 0
		w.idle, w.valueBytes = false, 100
	})
}

// The node that stands lacks an entry, and the only one that has it is stopping.
func TestATakeoverFetchesOverASlowLink(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		leader := w.holder()
		ahead, behind := w.others(leader)[0], w.others(leader)[1]
		heal, healBucket := w.cut([]*node{leader}, []*node{behind}), leader.cutFromBucket()
		x := w.putLarge(leader.process, 1)
		w.until("the write is confirmed", func() bool { return x.answered })
		w.path(ahead, behind).bytesPerSecond = slowPeerRate
		leader.kill()
		ahead.stop(ahead.start)
		epoch := w.head.Epoch
		w.until("the node that was behind leads", func() bool { return w.head.Holder.Name == behind.name })
		bids := slices.Collect(maps.Keys(behind.process.headPuts))
		w.expect(slices.ContainsFunc(bids, func(k headKey) bool { return k.epoch == epoch+1 }), "it has fetched the write, and not been handed the lead")
		heal()
		healBucket()
		leader.start()
		w.path(ahead, behind).bytesPerSecond = 0
		w.idle = false
	})
}

// The writes are five thirds of what one follower's link from the leader carries, and
// its link to the leader is full of its own clients' writes.
func TestAFollowerThatIsFarBehindRenewsKeyLeasesPromptly(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		w.idle = true
		follower, leader := w.follower(), w.holder()
		w.path(leader, follower).bytesPerSecond, w.path(follower, leader).bytesPerSecond = 3*largeValueBytes, slowPeerRate
		var l *keyLease
		for round := range 100 {
			w.putLarge(leader.process, round%4)
			if round%10 == 0 {
				w.putLarge(follower.process, 4)
			}
			switch {
			case round == 60:
				l = leader.process.grantKeyLease(ages) // the follower never hears of it
			case round > 60:
				follower.process.renewKeyLease(l, ages)
			}
			w.runFor(200 * ms)
			w.expect(round < 60 || l.renewed > w.now+second, "each renewal is confirmed before the next is due")
		}
		_, known := follower.process.shown.Lease(l.id)
		w.expect(!known, "the follower is still behind the grant")
		leader.limitPeerLinks(0)
		w.idle = false
	})
}

func TestARenewalIsAnsweredByTheReplyToItsFirstCopy(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		w.idle = true
		follower, leader := w.follower(), w.holder()
		// The delay grows slowly enough that the leader is never taken to be silent.
		for path := w.path(leader, follower); path.lag < 2*w.config.BucketTimeout; path.lag += 5 * ms {
			w.runFor(10 * ms)
		}
		answered := false
		follower.process.submit(renewal(1, 0), ages, func(store.Result, error) { answered = true })
		for end := w.now + 2*w.config.BucketTimeout; w.now < end; w.runFor(10 * ms) {
			w.expect(!answered && follower.process.replica.Route().Leader == leader.name, "the follower waits, and keeps its leader")
		}
		w.runFor(w.config.BucketTimeout / 2)
		w.expect(answered, "the renewal is answered before any later copy could be")
		w.path(leader, follower).lag = 0
		w.idle = false
	})
}
