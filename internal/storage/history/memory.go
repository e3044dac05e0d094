package history

import (
	"context"
	"time"

	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// ageSteps is how many times in Options.RecentTime the records are aged.
const ageSteps = 12

// age lets go of what has grown old, until ctx ends. It notes the revision now and then, so that Publish need not read a clock.
func (h *History) age(ctx context.Context) {
	var revisions [ageSteps]int64
	var step, counter uint64
	h.repeat(ctx, func() time.Duration {
		old := revisions[step%ageSteps]
		revisions[step%ageSteps] = h.Current().Revision()
		step++
		h.mu.Lock()
		head := h.head
		if head.Counter != counter { // or the bucket may be out, and memory the only place to read them
			h.forgetThrough(old)
		}
		h.mu.Unlock()
		counter = head.Counter
		h.archive.DropCachedBelow(head.Manifest)
		h.archive.DropSpareBuffer()
		if old == h.Current().Revision() && h.indexing.TryAcquire(1) {
			h.dropBatch()
			h.indexing.Release(1)
		}
		return h.options.RecentTime / ageSteps
	})
}

// dropBatch lets go of the memory that the index keeps for its next batch. The caller holds h.indexing.
func (h *History) dropBatch() {
	h.batch = archive.ChangeSet{}
	h.batchBytes.Store(0)
}

// forgetThrough drops the records up to a revision that the bucket has, as far as they are beyond
// Options.OldBytes. The states before them go too, since one may keep alive all that was deleted since. The caller holds mu.
func (h *History) forgetThrough(revision int64) {
	h.recent.trim(h.options.OldBytes, min(revision, h.head.Tip.Revision), h.leaveRecent)
	h.trimRecent()
	for n := &h.newest; n.states.Len() > 1 && n.oldest().Revision() < min(revision, h.recent.from-1); {
		n.dropOldest()
	}
}

// Memory estimates what a History holds in Go's heap, beside the present state.
type Memory struct {
	Records int64 // with what they and the views of the past keep alive
	Index   int64
	Buffers int64 // of chunks on their way to or from the bucket, and of the index
}

// Memory returns the present figures. It visits every block of the index.
func (h *History) Memory() (m Memory) {
	m.Buffers = h.archive.BufferBytes() + h.batchBytes.Load()
	h.index.mu.RLock()
	m.Index = h.index.keys.size()
	h.index.mu.RUnlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	m.Records = h.recent.bytes + h.lingering.bytes
	if h.newest.states.Len() > 0 { // the one before a large deletion outlasts that record
		m.Records = max(m.Records, h.newest.bytes-h.newest.oldest().bytes)
	}
	var displaced, keptAlive int64 // since the oldest view, and by each
	for _, t := range h.tenures() {
		displaced, keptAlive = max(displaced, h.published-t.published), keptAlive+t.keptAlive(h.published)
	}
	m.Records += min(displaced, keptAlive)
	for _, b := range h.built() {
		m.Records += b.bytes
	}
	return m
}
