package replica

import (
	"iter"
	"runtime"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// prefetchWrites is how many writes are looked up together.
const prefetchWrites = 32

// prefetchRun has the keys of writes brought into the cache. A node that has just started has no
// state, yet may get writes that were meant for its last process.
func (r *Replica) prefetchRun(run []arrival) {
	if r.newest() == nil {
		return
	}
	proposals := make([]*store.Proposal, 0, prefetchWrites)
	for i := range run {
		proposals = append(proposals, run[i].Proposal)
	}
	prefetcher := r.newest().Prefetcher()
	prefetcher.Proposals(proposals)
	prefetcher.Flush()
}

// prefetchArriving does the same for e, which is about to be staged, and for the entries that came behind it.
// A whole message's worth would push its own first out of the cache.
func (r *Replica) prefetchArriving(e *entry.Entry) {
	if len(r.arriving) == 0 || e.Index < r.arriving[0].Index {
		return
	}
	rest := r.arriving[min(e.Index-r.arriving[0].Index, entry.Index(len(r.arriving))):]
	n := min(len(rest), prefetchWrites)
	r.arriving = rest[n:]
	prefetcher := r.newest().Prefetcher()
	prefetcher.Entries(rest[:n])
	prefetcher.Flush()
}

// prefetched yields what is staged, and prefetches as it goes.
func prefetched(all []staged) iter.Seq2[*store.State, entry.Record] {
	return func(yield func(*store.State, entry.Record) bool) {
		for i, s := range all {
			if i%prefetchWrites == 0 {
				prefetchStaged(all[i:min(i+prefetchWrites, len(all))])
			}
			if !yield(s.state, s.record) {
				return
			}
		}
	}
}

// prefetchStaged does the same for what publishing reads. It was staged a round trip ago, often on another core.
func prefetchStaged(batch []staged) {
	var sum int64
	for i := range batch {
		s := &batch[i]
		sum += s.state.Revision() + s.record.Revision + int64(len(s.record.Effects)+len(s.record.Bytes()))
	}
	for i := range batch {
		if record := &batch[i].record; len(record.Effects) > 0 && len(record.Previous) > 0 {
			sum += int64(record.Effects[0]+record.Effects[len(record.Effects)-1]) + record.Changes[0].Lease
			if previous := record.Previous[0]; previous != nil {
				sum += int64(len(previous.Key)) + previous.Lease
			}
		}
	}
	runtime.KeepAlive(sum)
}
