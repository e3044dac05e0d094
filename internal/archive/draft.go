package archive

import (
	"context"
	"math"
	"strings"
	"sync"

	"github.com/cairn-kv/cairn/internal/head"
)

// If no leader lasts for one upload, a snapshot has to take several epochs. Its parts would be garbage to
// the leaders in between, so the head names it as its draft, and every keeper spares those. Only the process
// that began it has its state, and goes on with it whenever it leads again.
//
// A draft gets into the head only in the epoch in which it was begun, and one that has left never returns.
// So if a head names it, all have since then, and no keeper can have condemned a part of it.

// draftEpochsMax is how long a draft waits for its process to lead again, before another may take its place.
const draftEpochsMax = 2 * head.ReplicasMax

// A shelf holds this process's draft between its epochs.
type shelf struct {
	mu      sync.Mutex // guards the rest
	writer  *snapshotWriter
	release func(keys int)
}

// swap puts a draft, or nil, on the shelf and returns what was there.
func (s *shelf) swap(w *snapshotWriter, release func(int)) (*snapshotWriter, func(int)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writer, w = w, s.writer
	s.release, release = release, s.release
	return w, release
}

// TidyDraft lets go of this process's draft, and of the values kept for it, once a later head no longer names it.
func (a *Archive) TidyDraft(h *head.Head) {
	s := &a.shelf
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writer != nil && h.Epoch > s.writer.Epoch && !s.writer.isDraftOf(h.Manifest) {
		s.release(math.MaxInt)
		s.writer, s.release = nil, nil
	}
}

func (w *snapshotWriter) isDraftOf(m head.Manifest) bool {
	return m.Draft.Name == SnapshotName(w.Snapshot)
}

func inDraft(m head.Manifest, object string) bool {
	return m.Draft.Name != "" && strings.HasPrefix(object, m.Draft.Name)
}

// tendDraft goes on with this process's draft if there is one. Otherwise it makes one of the
// snapshot in progress, if takeovers keep cutting those short and no other process is at work on one.
func (k *Keeper) tendDraft(ctx context.Context) error {
	h := k.holder.Head()
	if w, release := k.archive.shelf.swap(nil, nil); w != nil && w.isDraftOf(h.Manifest) {
		k.endSnapshot()
		k.snapshot, k.release, k.hurry = w, release, true
	} else if w != nil {
		release(math.MaxInt)
	}
	w := k.snapshot
	switch {
	case w == nil || h.Draft.Epoch == h.Epoch:
		return nil
	case w.isDraftOf(h.Manifest):
	case !k.hurry || w.Epoch != h.Epoch || h.Draft.Name != "" && h.Epoch <= h.Draft.Epoch+draftEpochsMax:
		return nil
	}
	return k.amend(ctx, head.Amendment{Needs: w.At.Index, Draft: &head.Draft{Name: SnapshotName(w.Snapshot), Epoch: h.Epoch}})
}

// Close gives up a snapshot that is in progress, unless it may be the head's draft. Call it once the last Step has returned.
func (k *Keeper) Close() {
	if w := k.snapshot; w != nil && (w.isDraftOf(k.holder.Head().Manifest) || k.inDoubt != nil && k.inDoubt.Draft != nil) {
		k.snapshot, k.release = k.archive.shelf.swap(w, k.release)
	}
	k.endSnapshot()
}
