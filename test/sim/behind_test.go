package sim

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/test/known"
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
	known.Bug(t, "catchup-C4", "not so: the write is answered, or else not applied")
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
	known.Bug(t, "catchup-C3", "no write was confirmed")
	tell(t, behindPlan(), func(w *world) {
		follower, leader := w.follower(), w.holder()
		w.leaveBehind(follower, 25)
		w.idle, w.longestGap = false, 0
		leader.process.do(fromClient, func() { _ = leader.process.replica.HandOver(follower.name) }) // it may decline
		w.expectGap(6*second, 500*ms)
		w.path(leader, follower).bytesPerSecond = 0
	})
}
