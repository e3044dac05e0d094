package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/test/known"
)

// putLeaderBack has the leader commit entries with the help of so many followers, and puts its machine back, with its memory,
// to where it began. Of the run that was undone nothing is left but what it told them. It stays paused and cut off until resume.
func (w *world) putLeaderBack(told int) (old *node, resume func()) {
	old, _, resume = w.undoLeadersAppend(told)
	return old, resume
}

func (w *world) undoLeadersAppend(told int) (old *node, undone *protocol.Append, resume func()) {
	w.idle = true
	w.runFor(3 * second)
	w.afterRenewal()
	w.runFor(100 * ms)
	old, heal := w.holder(), w.isolate(w.holder())
	image := old.process
	image.pause()
	last := image.replica.Status().Last
	a := &protocol.Append{Epoch: last.Epoch, After: last, HearsYou: true, Accepting: true, Standing: w.follower().process.replica.Status().Standing}
	for range 2 {
		e := entry.Next(last, last.Epoch, w.newest().Stamp(), entry.Body{})
		a.Entries, a.Committed, last = append(a.Entries, e), e.Index, e.Position
	}
	for _, n := range w.others(old)[:told] {
		n.process.do(old.index, func() { n.process.replica.Receive(image.self, a) })
	}
	w.runFor(20 * ms)
	w.expect(w.newest().Position() == last, "the entries have been shown")
	return old, a, both(heal, image.resume)
}

// It makes other entries at once, and more of them.
func TestALeaderThatIsPutBackWithItsMemoryGivesWayToItsFollowers(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old, resume := w.putLeaderBack(2)
		for range 5 {
			w.probe(second, []*node{old})
		}
		resume()
		w.awaitService(5*second, w.nodes...)
		w.idle = false
	})
}

// Its new process answers for its log, which must not outrank the followers'.
func TestALeaderThatIsPutBackWithItsMemoryAndThenRestartedBringsNoEntriesBack(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old, resume := w.putLeaderBack(2)
		others := w.others(old)
		heal := both(others[0].cutFromBucket(), others[1].cutFromBucket())
		for range 5 {
			w.probe(ms, []*node{old})
		}
		resume()
		w.runFor(second)
		old.kill()
		old.start()
		w.runFor(3 * second)
		heal()
		w.awaitService(w.config.Lease, w.nodes...)
		w.idle = false
	})
}

// The follower that lacks the entries could close the epoch with it, while the other is slow to answer.
func TestALeaderThatIsPutBackWithItsMemorySealsNothing(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old, resume := w.putLeaderBack(1)
		ahead := w.others(old)[0]
		heal := both(w.cut([]*node{ahead}, w.others(old)[1:]), ahead.cutFromBucket())
		resume()
		w.runFor(3 * second)
		heal()
		w.awaitService(w.config.Lease, w.nodes...)
		w.idle = false
	})
}

// They have lost it meanwhile, and so acknowledge nothing. In the other case it hears nobody, but has put a head since.
func TestALeaderThatIsPutBackWithItsMemoryDoesNotSucceedItself(t *testing.T) {
	t.Parallel()
	for _, byHead := range []bool{false, true} {
		t.Run(fmt.Sprint(byHead), func(t *testing.T) {
			tell(t, usualPlan(3, 3), func(w *world) {
				old, resume := w.putLeaderBack(2)
				others := w.others(old)
				heal := both(others[0].cutFromBucket(), others[1].cutFromBucket())
				if byHead {
					renewed := w.head
					renewed.Counter++
					w.replaceHead(renewed)
					heal = both(heal, w.isolate(old))
				}
				w.runFor(second)
				resume()
				served := w.probe(3*second, []*node{old})
				w.runFor(3 * second)
				w.expect(!slices.ContainsFunc(w.nodes, served), "nobody serves")
				heal()
				w.awaitService(w.config.Lease, w.nodes...)
				w.idle = false
			})
		})
	}
}

// It had uploaded those entries, and put no head since.
func TestALeaderThatIsPutBackWithItsMemoryFindsTheChunkThatItHasForgotten(t *testing.T) {
	t.Parallel()
	for _, writes := range []int{0, 5} { // that it first takes in their place
		t.Run(fmt.Sprint(writes), func(t *testing.T) { forgetAChunk(t, writes) })
	}
}

func forgetAChunk(t *testing.T, writes int) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old, undone, resume := w.undoLeadersAppend(2)
		var records []entry.Record
		for _, e := range undone.Entries {
			records = append(records, entry.Record{Entry: e})
		}
		_, err := w.auditor().PutChunk(context.Background(), w.head.Cluster, undone.Epoch, undone.After, records)
		w.expect(err == nil && undone.After == w.head.Tip, "a chunk follows the tip")
		others := w.others(old)
		heal := both(w.isolate(old), both(others[0].cutFromBucket(), others[1].cutFromBucket()))
		for range writes {
			w.probe(second, []*node{old})
		}
		resume()
		served := w.probe(5*second, []*node{old})
		w.runFor(5 * second)
		w.expect(!served(old), "it does not serve")
		heal()
		w.awaitService(2*w.config.Lease, w.nodes...)
		w.idle = false
	})
}

// It remembers the entries of an earlier chunk, which no head names either.
func TestALeaderThatIsPutBackWithItsMemoryFindsAForgottenChunkBehindAnother(t *testing.T) {
	known.Bug(t, "K102", "two histories|stale read")
	tell(t, usualPlan(3, 3), func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		old, tip := w.holder(), w.head.Tip
		image, others := old.process, w.others(old)
		heal, reconnect := w.isolate(old), old.cutFromBucket()
		w.probe(second, []*node{old})
		w.runFor(20 * ms)
		image.pause()
		_, remembered := image.replica.Remnant()
		w.expect(len(remembered) > 0 && remembered[0].Follows(tip), "it has an entry that nobody else has")
		last := remembered[len(remembered)-1]
		forgotten := entry.Next(last.Position, last.Epoch, last.Stamp, entry.Body{})
		a := &protocol.Append{Epoch: last.Epoch, After: tip, Committed: forgotten.Index, HearsYou: true, Accepting: true, Standing: others[0].process.replica.Status().Standing}
		for _, r := range remembered {
			a.Entries = append(a.Entries, r.Entry)
		}
		a.Entries = append(a.Entries, forgotten)
		for _, n := range others {
			heal = both(heal, n.cutFromBucket())
			n.process.do(old.index, func() { n.process.replica.Receive(image.self, a) })
		}
		_, first := w.auditor().PutChunk(context.Background(), w.head.Cluster, last.Epoch, tip, remembered)
		_, next := w.auditor().PutChunk(context.Background(), w.head.Cluster, last.Epoch, last.Position, []entry.Record{{Entry: forgotten}})
		w.runFor(2 * second)
		w.expect(first == nil && next == nil && w.newest().Position() == forgotten.Position, "the entries have been shown and uploaded")

		reconnect()
		image.resume()
		served := w.probe(5*second, []*node{old})
		w.runFor(5 * second)
		w.expect(!served(old), "it does not serve")
		heal()
		w.awaitService(2*w.config.Lease, w.nodes...)
		w.idle = false
	})
}

// It has the leader's epoch and the next index, but does not follow the tip.
func TestALeaderPassesOverAChunkOfAnotherBranch(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		leader, other := w.holder(), w.head.Tip
		other.Checksum++
		e := entry.Next(other, other.Epoch, w.newest().Stamp(), entry.Body{})
		_, err := w.auditor().PutChunk(context.Background(), w.head.Cluster, other.Epoch, other, []entry.Record{{Entry: e}})
		w.expect(err == nil, "a chunk can be put")
		for _, n := range w.others(leader) {
			n.kill()
		}
		w.runFor(second)
		w.awaitService(3*second, leader)
		for _, n := range w.others(leader) {
			n.start()
		}
		w.idle = false
	})
}

// To the leader it is as if it had been paused, and its followers had died.
func TestALeaderThatIsPutBackWithItsMemoryAndCutOffConfirmsNothing(t *testing.T) {
	known.Bug(t, "J14", "two histories|stale read")
	tell(t, usualPlan(3, 3), func(w *world) {
		old, resume := w.putLeaderBack(2)
		for _, n := range w.others(old) {
			n.cutFromBucket()
		}
		w.isolate(old)
		resume()
		w.probe(5*second, []*node{old})
		w.runFor(5 * second)
		w.forked = true
	})
}
