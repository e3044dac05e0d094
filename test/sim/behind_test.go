package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// leaveBehind gives a voter a link from the leader that carries half of what is written, for so many large writes.
func (w *world) leaveBehind(n *node, writes int) {
	leader := w.holder()
	w.idle = true
	w.path(leader, n).bytesPerSecond = 5 * largeValueBytes
	for key := range writes {
		w.putLarge(leader.process, key%4)
		w.runFor(100 * ms)
	}
}

func behindPlan() plan {
	p := usualPlan(3, 3)
	p.config.WindowBytes = 16 * largeValueBytes
	return p
}

func TestANodeThatIsFarBehindAppliesNoWriteThatItCannotAnswer(t *testing.T) {
	tell(t, behindPlan(), func(w *world) {
		follower, leader := w.follower(), w.holder()
		w.leaveBehind(follower, 40)
		x := w.begin(&write{expects: -1, puts: &pb.PutRequest{Key: keyName(9)}}, true)
		follower.process.write(x, 2*second)
		w.runFor(2 * second)
		w.expect(x.answered || x.revision == 0, "the write is answered, or else not applied")
		w.path(leader, follower).bytesPerSecond, w.idle = 0, false
	})
}

func TestWritesGoOnThoughTheLeaderIsToHandOverToAVoterThatIsBehind(t *testing.T) {
	tell(t, behindPlan(), func(w *world) {
		follower, leader := w.follower(), w.holder()
		w.leaveBehind(follower, 25)
		w.idle, w.longestGap = false, 0
		leader.process.do(fromClient, func() { _ = leader.process.replica.HandOver(follower.name) }) // it may decline
		w.expectGap(6*second, 500*ms)
		w.path(leader, follower).bytesPerSecond = 0
	})
}

func (w *world) putSmall(through *node, timeout time.Duration) *write {
	x := w.begin(&write{expects: -1, puts: &pb.PutRequest{Key: keyName(9)}}, true)
	through.process.write(x, timeout)
	return x
}

func TestAWriteThatIsHeldGoesOnOnceItsNodeIsNear(t *testing.T) {
	tell(t, behindPlan(), func(w *world) {
		follower, leader := w.follower(), w.holder()
		w.leaveBehind(follower, 40)
		x := w.putSmall(follower, ages)
		w.runFor(200 * ms)
		w.expect(follower.process.replica.IsFarBehind() && x.revision == 0, "it is held")
		w.path(leader, follower).bytesPerSecond = 0
		w.runFor(second)
		w.expect(x.answered && x.revision != 0, "it is applied and answered")
		w.idle = false
	})
}

func TestANodeTurnsAwayOnlyWritesThatNoLeaderHasSeen(t *testing.T) {
	tell(t, behindPlan(), func(w *world) {
		follower, leader := w.follower(), w.holder()
		w.leaveBehind(follower, 20)
		w.path(leader, follower).bytesPerSecond = largeValueBytes
		forwarded := w.putSmall(follower, ages)
		w.runFor(w.config.BucketTimeout + second) // after which it is held, to be sent again
		held := w.putSmall(follower, ages)
		follower.process.do(fromClient, follower.process.replica.TurnAway)
		w.runFor(100 * ms)
		w.expect(held.denied != "" && forwarded.revision != 0 && !forwarded.answered, "only the later one is turned away")
		w.path(leader, follower).bytesPerSecond, w.idle = 0, false
		w.until("the first is answered", func() bool { return forwarded.answered })
	})
}

func TestNoNodeIsFarBehindIfAllAreAsSlow(t *testing.T) {
	tell(t, behindPlan(), func(w *world) {
		leader := w.holder()
		w.idle = true
		for _, n := range w.others(leader) {
			w.path(leader, n).bytesPerSecond = 5 * largeValueBytes
		}
		for key := range 50 {
			w.putLarge(leader.process, key%4)
			w.runFor(100 * ms)
			for _, p := range w.processes() {
				w.expect(!p.replica.IsFarBehind(), "no node holds its writes")
			}
		}
		for _, f := range leader.process.replica.Status().Followers {
			w.expect(f.Synced+20 < leader.process.replica.Status().Last.Index, "each is seconds behind")
		}
		for _, n := range w.others(leader) {
			w.path(leader, n).bytesPerSecond = 0
		}
		w.idle = false
	})
}

func TestAHandOverWaitsUntilTheSuccessorIsNear(t *testing.T) {
	tell(t, behindPlan(), func(w *world) {
		follower, leader := w.follower(), w.holder()
		w.leaveBehind(follower, 25)
		handOver(w, follower)
		w.runFor(second)
		w.expect(w.holder() == leader, "it waits")
		w.path(leader, follower).bytesPerSecond, w.idle = 0, false
		w.awaitSuccessor(leader)
		w.expect(w.holder() == follower, "that node leads")
	})
}

func TestALeaderThatMustGoChoosesTheVoterThatKeepsUp(t *testing.T) {
	for reason, cause := range map[string]func(w *world, leader *node){
		"it stops": func(_ *world, leader *node) { leader.stop(leader.restart) },
		"it is too small": func(w *world, leader *node) {
			small := leader.process.self
			leader.process.replica.TooSmall = func(m head.Member) bool { return m == small }
		},
	} {
		for i := range 2 {
			t.Run(reason, func(t *testing.T) {
				tell(t, behindPlan(), func(w *world) {
					leader := w.holder()
					laggard := w.others(leader)[i]
					w.leaveBehind(laggard, 25)
					w.idle, w.longestGap = false, 0
					cause(w, leader)
					w.awaitSuccessor(leader)
					w.expect(w.holder() != laggard, "the other voter leads")
					w.expectGap(0, 500*ms)
					w.path(leader, laggard).bytesPerSecond = 0
				})
			})
		}
	}
}

func init() {
	const behind, stepDown = "replication/protocol/behind.go", "replication/protocol/stepdown.go"
	mistakes = append(mistakes,
		mistake{name: "a node forwards writes from far behind", story: "TestANodeThatIsFarBehindAppliesNoWrite", edits: []edit{
			{"replication/replica/origin.go", " || r.IsFarBehind()", ""}}},
		mistake{name: "a write that was forwarded is turned away", story: "TestANodeTurnsAwayOnlyWrites", edits: []edit{
			{"replication/replica/behind.go", " && c.attemptsInDoubt == 0", ""}}},
		mistake{name: "a node is far behind though all are", story: "TestNoNodeIsFarBehindIfAllAreAsSlow", edits: []edit{
			{behind, "l.waited(best)", "l.waited(l.committed)"}}},
		mistake{name: "a hand-over does not wait for the successor", story: "TestWritesGoOnThoughTheLeaderIsToHandOver", edits: []edit{
			{stepDown, " || !l.abreast(p)", ""}}},
		mistake{name: "a small leader hands over to any voter", story: "TestALeaderThatMustGoChooses", edits: []edit{
			{stepDown, " && l.abreast(p)", ""}}})
}
