package history

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// IsLocal reports whether all that has changed since a revision is in memory or in the spill.
func (h *History) IsLocal(revision int64) bool {
	m, inMemory := h.bounds()
	return revision+1 >= inMemory || revision >= m.Tip.Revision
}

// turns bound the buffers of readers. While the bucket is silent its readers may hold all that
// is shared, so those that need only the spill have room for one more.
type turns struct{ shared, spare *semaphore.Weighted }

func newTurns(bytes, readerBytes int64) turns {
	return turns{semaphore.NewWeighted(bytes), semaphore.NewWeighted(readerBytes)}
}

// awaitTurn waits for so many bytes of t, to read revisions from oldest on.
func (h *History) awaitTurn(ctx context.Context, t turns, bytes, oldest int64) (done func(), err error) {
	room := t.shared
	if !room.TryAcquire(bytes) {
		if m, _ := h.bounds(); oldest > m.Tip.Revision {
			room = t.spare
		}
		if err := room.Acquire(ctx, bytes); err != nil {
			return nil, err
		}
	}
	return func() { room.Release(bytes) }, nil
}
