package replica

import "github.com/cairn-kv/cairn/internal/format/entry"

const (
	// prefetchWrites is how many of the writes that wait are looked up together.
	prefetchWrites = 32
	// prefetchEntriesMax is about as many entries' keys as a processor's own cache has room for.
	prefetchEntriesMax = 1024
)

// nextWaiting takes the next write from the line. Unless an earlier one has done so,
// it first has the keys of those at its end of the line brought into the cache.
func (r *Replica) nextWaiting(crowded bool) arrival {
	if items := r.waiting.items; !r.waiting.peek(crowded).prefetched {
		n := min(len(items), prefetchWrites)
		batch := items[:n]
		if r.waiting.servesNewest(crowded) {
			batch = items[len(items)-n:]
		}
		prefetcher := r.newest().Prefetcher()
		for i := range batch {
			if a := &batch[i]; !a.prefetched {
				a.prefetched = true
				prefetcher.Proposal(a.Proposal)
			}
		}
		prefetcher.Flush()
	}
	return r.waiting.pop(crowded)
}

// prefetchEntries does the same for entries that have come from the leader.
func (r *Replica) prefetchEntries(entries []*entry.Entry) {
	if len(entries) == 0 || r.newest() == nil {
		return
	}
	prefetcher := r.newest().Prefetcher()
	for _, e := range entries[:min(len(entries), prefetchEntriesMax)] {
		prefetcher.Entry(e)
	}
	prefetcher.Flush()
}
