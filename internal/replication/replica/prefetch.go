package replica

import (
	"iter"

	"github.com/cairn-kv/cairn/internal/base/prefetch"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A step would spend much of its time waiting for memory. Here it asks for that a few writes ahead.

// lead returns how many writes before its own turn a write's fetch starts. One write takes longer than a fetch.
func lead(f store.Fetch) int { return int(store.Fetches - f) }

// nextWaiting takes the next write from the line. It first starts the fetches that are due at its end of the line.
// A node that has just started has no state, yet may get writes that were meant for its last process.
func (r *Replica) nextWaiting(crowded bool) arrival {
	state, items := r.newest(), r.waiting.items
	next, direction := 0, 1
	if r.waiting.servesNewest(crowded) {
		next, direction = len(items)-1, -1
	}
	for f := store.Fetch(0); state != nil && f < store.Fetches; f++ {
		for i := range min(lead(f)+1, len(items)) {
			if a := &items[next+i*direction]; a.fetched == f {
				state.PrefetchProposal(f, a.Proposal)
				a.fetched++
			}
		}
	}
	return r.waiting.pop(crowded)
}

// arriving is the entries of the Append that is being received.
type arriving struct {
	entries []*entry.Entry
	fetched [store.Fetches]int // for how many of them each fetch has been started, or is too late
}

// prefetchArriving starts the fetches that are due as e is about to be staged.
func (r *Replica) prefetchArriving(e *entry.Entry) {
	state, a := r.newest(), &r.arriving
	if len(a.entries) == 0 || e.Index < a.entries[0].Index {
		return
	}
	at := int(e.Index - a.entries[0].Index)
	for f := range store.Fetches {
		end := min(at+lead(f)+1, len(a.entries))
		for i := max(a.fetched[f], at); i < end; i++ {
			state.PrefetchEntry(f, a.entries[i])
		}
		a.fetched[f] = end
	}
}

// publishLead is lead for publishing, which takes far less time for each entry.
const publishLead = 8

// prefetched yields what is staged, and asks ahead for what publishing reads. It was staged a round trip ago, often on another core.
func prefetched(all []staged) iter.Seq2[*store.State, entry.Record] {
	return func(yield func(*store.State, entry.Record) bool) {
		for i := -2 * publishLead; i < len(all); i++ {
			if far := i + 2*publishLead; far < len(all) {
				prefetch.As[entry.Position](all[far].state)
				prefetch.Object(all[far].record.Entry)
				prefetch.Slice(all[far].record.Previous)
			}
			if near := i + publishLead; 0 <= near && near < len(all) {
				record := &all[near].record
				prefetch.Slice(record.Changes)
				prefetch.Slice(record.Effects)
				if len(record.Previous) > 0 {
					prefetch.Object(record.Previous[0])
				}
			}
			if i >= 0 && !yield(all[i].state, all[i].record) {
				return
			}
		}
	}
}
