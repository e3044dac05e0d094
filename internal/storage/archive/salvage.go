package archive

import (
	"context"
	"errors"
	"sync"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// If the bucket has lost a value and no node has it, no snapshot can be taken. The nodes may still have the last
// copies of other values. So a process that fails for the second time finishes its snapshot without the values
// that it cannot get, and the head names that as its salvage.
//
// A salvage is only one more place to look for a value. Nothing restores from it, the floor never rises to it,
// and its last object has another name than a snapshot's, so that a rebuild does not take it for one. Each has all that
// could be read of the one before, so the next leader has what both had, and in the end one lacks nothing.

// salvagesMax bounds the salvages that a process writes between two snapshots. Its first has all that it can give,
// so more are of use only after new damage. Each costs an upload of all the data.
const salvagesMax = 2

// losses are what has kept this process from taking a snapshot. Unlike a keeper, they outlive an epoch.
type losses struct {
	mu       sync.Mutex      // guards the rest
	newest   head.Snapshot   // when it last gave one up
	salvaged map[string]bool // the objects for whose sake it has written a salvage since. It is nil until it gives up
	written  int             // how many
}

// note records that no snapshot could follow m's newest, and that a salvage did without some objects, if any.
func (l *losses) note(m head.Manifest, without []*DamageError) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if newest := m.NewestSnapshot(); l.salvaged == nil || l.newest != newest {
		l.newest, l.salvaged, l.written = newest, map[string]bool{}, 0
	}
	if len(without) > 0 {
		l.written++
	}
	for _, damage := range without {
		l.salvaged[damage.Object] = true
	}
}

// gaveUp reports whether this process has failed to follow m's newest snapshot.
func (l *losses) gaveUp(m head.Manifest) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.salvaged != nil && l.newest == m.NewestSnapshot()
}

// worthSalvaging reports whether a snapshot should go on as a salvage, once it lacks a value of that object.
// The first time it should not, since a node that has the value may only be restarting.
func (l *losses) worthSalvaging(m head.Manifest, object string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.salvaged != nil && l.newest == m.NewestSnapshot() && !l.salvaged[object] && l.written < salvagesMax
}

// doWithout reports whether w may go on without the values that a load has failed for. Its caller holds w's one buffer.
func (w *snapshotWriter) doWithout(err error) bool {
	damage, ok := errors.AsType[*DamageError](err)
	if !ok || w.maySalvage == nil || len(w.lost) == 0 && !w.maySalvage(damage.Object) {
		return false
	}
	w.lost = append(w.lost, damage)
	return true
}

// nameSalvage puts a finished salvage in place of the last, and returns why it is no snapshot.
func (k *Maintainer) nameSalvage(ctx context.Context, w *snapshotWriter, m head.Manifest) error {
	if w.At.Index >= m.Salvage.At.Index {
		if err := k.amend(ctx, head.Amendment{Needs: w.At.Index, Salvage: new(w.Snapshot)}); err != nil {
			return err
		}
		k.archive.losses.note(m, w.lost)
		k.archive.opts.Logger.Warn("saved the values that this node has, since it cannot take a whole snapshot", "revision", w.At.Revision)
	}
	return w.lost[0]
}
