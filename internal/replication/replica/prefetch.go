package replica

import (
	"runtime"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// prefetchWrites is how many writes are looked up together.
const prefetchWrites = 32

// prefetchRun has the keys of writes brought into the cache. A node that has just started has no
// state, yet may get writes that were meant for its last process.
func (r *Replica) prefetchRun(run []arrival) {
	if r.unsealed() == nil {
		return
	}
	proposals := make([]*store.Proposal, 0, prefetchWrites)
	for i := range run {
		proposals = append(proposals, run[i].Proposal)
	}
	prefetcher := r.unsealed().Prefetcher()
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
	prefetcher := r.unsealed().Prefetcher()
	prefetcher.Entries(rest[:n])
	prefetcher.Flush()
}

// prefetchRecords does the same for what publishing reads. They were staged a round trip ago, often on another core.
func prefetchRecords(records []entry.Record) {
	entry.WarmRecords(records)
	var sum byte
	for i := range records {
		sum += entry.WarmBytes(records[i].Effects)
	}
	runtime.KeepAlive(sum)
}
