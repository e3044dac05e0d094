package sim

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/test/known"
)

// outliveTheLeader has one follower cut off, and the other stand still, for a moment. Then the leader's machine dies, and the two go on.
//
// If putBack is set, that follower did not stand still: its machine was put back, with its memory, to where the
// moment began. Of the run that was undone nothing is left but what it told the leader. So the two survivors
// are in the same state either way, and get the same inputs.
func outliveTheLeader(w *world, putBack bool) {
	w.idle = true
	w.runFor(3 * second)
	old, others := w.holder(), w.others(w.holder())
	leader, image := old.process, others[0].process
	heal := exile(w, old)
	image.pause()
	x := w.begin(&write{expects: -1, puts: &pb.PutRequest{Key: keyName(0)}}, false)
	leader.write(x, second)
	w.runFor(50 * ms)
	if last := leader.replica.Status().Last; putBack {
		ack := &protocol.Ack{Epoch: last.Epoch, Matched: last.Index, Synced: last.Index, Last: last}
		leader.do(image.node.index, func() { leader.replica.Receive(image.self, ack) })
	}
	w.runFor(50 * ms)
	w.expect(putBack == (x.revision != 0), "the write is confirmed if the follower acknowledged it")
	old.losePower()
	image.resume()
	w.awaitService(5*second, others...)
	heal()
	old.start()
	w.idle = false
}

func TestAWriteSurvivesItsLeaderThoughTheFollowerThatHadItIsPutBackWithItsMemory(t *testing.T) {
	known.Bug(t, "J14", "two histories")
	tell(t, usualPlan(3, 3), func(w *world) { outliveTheLeader(w, true) })
}

// Whatever makes the two wait in the story above makes them wait here, where only one node has failed.
func TestFollowersTakeOverThoughOneStoodStillAsTheLeaderDied(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) { outliveTheLeader(w, false) })
}
