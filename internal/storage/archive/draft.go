package archive

import (
	"context"
	"math"
	"strings"
	"sync"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// If no leader lasts for one upload, a snapshot has to take several epochs. Its parts would be garbage to
// the leaders in between, so the head names it as its draft, and every keeper spares those. Only the process
// that began it has its state, and goes on with it whenever it leads again.
//
// A draft gets into the head only in the epoch in which it was begun, and one that has left never returns.
// So if a head names it, all have since then, and no keeper can have condemned a part of it.

// draftEpochsMax is how long a draft waits for its process to renew it, before another may take its place.
const draftEpochsMax = 2 * head.ReplicasMax

// A shelf holds this process's draft between its epochs.
type shelf struct {
	mu      sync.Mutex // guards the rest
	writer  *snapshotWriter
	release func(keys int)
	// cutShort counts this process's snapshots that ended with their epochs, while the head's newest was that.
	cutShort int
	newest   head.Snapshot
}

// countCutShort adds to the count, and returns it.
func (s *shelf) countCutShort(m head.Manifest, more int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if newest := newestSnapshot(m); newest != s.newest {
		s.cutShort, s.newest = 0, newest
	}
	s.cutShort += more
	return s.cutShort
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

// resumeDraft goes on with this process's draft, if there is one.
func (k *Maintainer) resumeDraft(m head.Manifest) {
	if w, release := k.archive.shelf.swap(nil, nil); w != nil && w.isDraftOf(m) {
		k.endSnapshot()
		k.snapshot, k.release = w, release
	} else if w != nil {
		release(math.MaxInt)
	}
	// The listing would show that too, but an epoch may not last for one.
	k.hurry = k.hurry || m.Draft.Name != "" || k.archive.shelf.countCutShort(m, 0) >= abandonedMax
}

// nameDraft makes a draft of the snapshot in progress, if takeovers keep cutting those short and
// no other process is at work on one. If it is the draft already, it now and then renews that.
func (k *Maintainer) nameDraft(ctx context.Context, h head.Head) error {
	w := k.snapshot
	switch {
	case w.isDraftOf(h.Manifest):
		if h.Epoch < h.Draft.Epoch+draftEpochsMax/2 {
			return nil
		}
	case !k.hurry || w.Epoch != h.Epoch || h.Draft.Name != "" && h.Epoch <= h.Draft.Epoch+draftEpochsMax:
		return nil
	}
	return k.amend(ctx, head.Amendment{Needs: w.At.Index, Draft: &head.Draft{Name: SnapshotName(w.Snapshot), Epoch: h.Epoch}})
}

// Close gives up a snapshot that is in progress, unless it may be the head's draft. Call it once the last Step has returned.
func (k *Maintainer) Close() {
	if k.snapshot != nil {
		k.archive.shelf.countCutShort(k.holder.Head().Manifest, 1)
	}
	if w := k.snapshot; w != nil && (w.isDraftOf(k.holder.Head().Manifest) || k.inDoubt != nil && k.inDoubt.Draft != nil) {
		k.snapshot, k.release = k.archive.shelf.swap(w, k.release)
	}
	k.endSnapshot()
}
