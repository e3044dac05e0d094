package sim

import (
	"context"
	"fmt"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/test/known"
)

// In these stories a rollback is hidden as well as it can be, and one trace of it is left.

// All of it happens within the half second for which the leader counts on its only other voter.
func TestALeaderGoesByNoHeadThatWasAwayForAMomentWhileARivalServed(t *testing.T) {
	p := rollbackPlan(3)
	p.bucketLatency = 4 * ms
	tell(t, p, func(w *world) {
		leader, rival, third := w.holder(), w.others(w.holder())[0], w.others(w.holder())[1]
		third.kill()
		w.until("there are two voters", func() bool { return len(w.head.Voters) == 2 })
		w.idle = true
		w.runFor(3 * second)
		third.start()
		before := w.head
		w.finely("there are three", func() bool {
			if len(w.head.Voters) == 2 {
				before = w.head
			}
			return len(w.head.Voters) == 3
		})
		leader.weather.slowRecord = 380 * ms
		newest := w.head
		w.runFor(20 * ms)
		w.replaceHead(before)
		w.isolate(rival)
		rival.process.do(leader.index, func() { rival.process.replica.PeerDown(leader.name, true) })
		w.awaitService(330*ms, rival)
		rival.cutFromBucket()
		w.replaceHead(newest)
		w.forked = true
		served := w.probe(2*second, []*node{leader})
		w.runFor(2 * second)
		w.expect(!served(leader) && leader.process.replica.Halted() != nil, "the leader has halted")
	})
}

// hideSuccessor has the others replace a leader that is away, serve, and die. Then the head is put back, and their objects of those kinds are deleted.
func (w *world) hideSuccessor(away func(*world, *node) func(), kinds ...string) {
	old := w.holder()
	w.afterRenewal()
	last := w.head
	w.isolate(old)
	back := away(w, old)
	w.awaitService(2*w.config.Lease, w.others(old)...)
	w.runFor(3 * second)
	for _, n := range w.others(old) {
		n.kill()
	}
	w.runFor(second)
	for _, kind := range kinds {
		listed, _ := w.objects.List(context.Background(), kind)
		for _, o := range listed {
			if l, isData := objname.Parse(o.Name); isData && l.Writer > last.Epoch || !isData && o.Name != objname.Node(last.Cluster, old.name) {
				w.expect(w.objects.Delete(context.Background(), o.Name) == nil, "an object can be deleted")
			}
		}
	}
	w.replaceHead(head.Version{Head: last.Head})
	w.forked = true
	back()
	served := w.probe(w.config.Lease, []*node{old})
	w.runFor(w.config.Lease)
	w.expect(!served(old) && old.process.replica.Halted() != nil, "the old leader has halted")
}

func TestALeaderThatWasAwayHaltsAtItsSuccessorsChunksThoughNoRecordTellsOfThem(t *testing.T) {
	t.Parallel()
	for i, away := range []func(*world, *node) func(){pause, exile} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			tell(t, rollbackPlan(3), func(w *world) { w.hideSuccessor(away, objname.NodesPrefix) })
		})
	}
}

// The bucket is then just as if the others had died as the leader went away.
func TestALeaderThatWasAwayHaltsThoughEveryTraceOfItsSuccessorIsGone(t *testing.T) {
	known.Bug(t, "N13", "two histories|stale read")
	tell(t, rollbackPlan(3), func(w *world) {
		w.idle = true
		w.runFor(3 * second) // so that it has no chunk for its successor to delete
		w.hideSuccessor(exile, objname.NodesPrefix, objname.ChunksPrefix)
	})
}

// The first winner's writes have yet to be flushed, so the bucket is just as if its bid had never landed.
func TestASecondWinnerConfirmsNothingThoughTheFirstOnesRecordsAreDeleted(t *testing.T) {
	known.Bug(t, "N11", "two histories|stale read")
	tell(t, rollbackPlan(3), func(w *world) {
		old := w.holder()
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		last := w.head
		old.kill()
		late, first := w.holdUpABid(2*second, w.others(old))
		late.weather.refusesReads = true
		w.finely("the other has won", func() bool { return w.holder() == first })
		w.isolate(late)
		old.start()
		w.awaitService(2*second, first)
		for _, n := range w.others(late) {
			n.kill()
		}
		w.runFor(100 * ms)
		for _, n := range w.others(late) {
			w.expect(w.objects.Delete(context.Background(), objname.Node(last.Cluster, n.name)) == nil, "a record can be deleted")
		}
		w.replaceHead(last)
		w.clearWeather()
		w.idle, w.forked = false, true
		w.runFor(2 * w.config.Lease)
	})
}
