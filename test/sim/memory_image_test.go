package sim

import (
	"context"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/test/known"
)

// writeInIsolation cuts the leader off from the other nodes and from the bucket, has one follower stand still, and gives the leader a write.
//
// If putBack is set, that follower did not stand still: it acknowledged the write, and then its machine was put back, with its memory,
// to where the moment began. Of the run that was undone nothing is left but what it told the leader. So the followers are in the
// same state either way.
func writeInIsolation(w *world, putBack bool) (old *node, others []*node, heal func()) {
	w.idle = true
	w.runFor(3 * second)
	old, others = w.holder(), w.others(w.holder())
	leader, image := old.process, others[0].process
	heal = exile(w, old)
	image.pause()
	x := w.begin(&write{expects: -1, puts: &pb.PutRequest{Key: keyName(0)}}, false)
	leader.write(x, second)
	w.runFor(50 * ms)
	if putBack {
		leader.hearUndoneAck(image)
	}
	w.runFor(50 * ms)
	w.expect(putBack == (x.revision != 0), "the write is confirmed if the follower acknowledged it")
	return old, others, heal
}

// hearUndoneAck has a leader hear that a follower has all of its log, in a run of that follower's that was undone.
func (p *process) hearUndoneAck(from *process) {
	last := p.replica.Status().Last
	ack := &protocol.Ack{Epoch: last.Epoch, Matched: last.Index, Synced: last.Index, Last: last}
	p.do(from.node.index, func() { p.replica.Receive(from.self, ack) })
}

// outliveTheLeader has the leader's machine die after writeInIsolation, and the two followers go on.
func outliveTheLeader(w *world, putBack bool) {
	old, others, heal := writeInIsolation(w, putBack)
	old.losePower()
	others[0].process.resume()
	w.awaitService(5*second, others...)
	heal()
	old.start()
	w.idle = false
}

// Two machines of three have failed. That this fails also shows that the simulation
// would notice a loss in the stories below, each of which has only one of the failures.
func TestAWriteSurvivesThoughItsLeaderDiesAndItsOnlyFollowerIsPutBackWithItsMemory(t *testing.T) {
	known.Bug(t, "J14", "two histories")
	tell(t, usualPlan(3, 3), func(w *world) { outliveTheLeader(w, true) })
}

// The follower's clock is put back too, so to both followers this is an ordinary failover. The chunk is the only trace.
func TestAWriteInAChunkSurvivesThoughItsLeaderDiesAndItsOnlyFollowerIsPutBack(t *testing.T) {
	known.Bug(t, "J14", "two histories")
	tell(t, usualPlan(3, 3), func(w *world) {
		w.idle = true
		w.runFor(6 * second)
		w.afterRenewal()
		old, others := w.holder(), w.others(w.holder())
		leader := old.process
		put := func() *write {
			x := w.begin(&write{expects: -1, puts: &pb.PutRequest{Key: keyName(0)}}, false)
			leader.write(x, second)
			return x
		}
		put()
		w.runFor(w.config.FlushInterval - 150*ms) // so its chunk is about to be cut
		heal := w.isolate(old)
		x := put()
		w.runFor(10 * ms)
		last := leader.replica.Status().Last
		leader.hearUndoneAck(others[0].process)
		w.runFor(10 * ms)
		w.expect(x.revision != 0, "the write is confirmed")
		w.finely("a chunk that the head does not name has it", func() bool {
			_, chunks, _ := w.auditor().TraceTail(context.Background(), &w.head.Head, last.Index-1)
			return len(chunks) > 0
		})
		old.losePower()
		w.awaitService(5*second, others...)
		heal()
		old.start()
		w.idle = false
	})
}

func TestAWriteSurvivesThoughTheFollowerThatHadItIsPutBackWithItsMemory(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old, others, heal := writeInIsolation(w, true)
		others[0].process.resume()
		heal()
		w.awaitService(5*second, w.nodes...)
		old.losePower() // so the write must have reached the others
		w.awaitService(5*second, others...)
		old.start()
		w.idle = false
	})
}

func TestAWriteSurvivesItsLeaderThoughOnlyOneFollowerHadIt(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		old, others := w.holder(), w.others(w.holder())
		heal := both(w.partition([]*node{old}, others[1:]), old.cutFromBucket())
		x := w.begin(&write{expects: -1, puts: &pb.PutRequest{Key: keyName(0)}}, false)
		old.process.write(x, second)
		w.runFor(100 * ms)
		w.expect(x.revision != 0, "the write is confirmed")
		old.losePower()
		w.awaitService(5*second, others...)
		heal()
		old.start()
		w.idle = false
	})
}

// Whatever made the two wait for a follower that was put back would make them wait here, where only one node has failed.
func TestFollowersTakeOverThoughOneStoodStillAsTheLeaderDied(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) { outliveTheLeader(w, false) })
}
