package archive

import (
	"context"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// A restore reads no large value, and takes as long as the entries that it replays. So between snapshots, and while
// a large one is being written, the maintainer writes outlines: the keys alone. The head names the newest. Nothing
// depends on one, and it does not outlast its leader unless it is finished.

// outlineSteps is how many seconds a large outline is spread over.
const outlineSteps = 8

// outlineState is what a Maintainer knows of the outline that it is writing, or is to write next.
type outlineState struct {
	outline      *snapshotWriter // in progress, or nil
	outlineShare int64           // of its weight, for each step
	sinceOutline tally           // or snapshot, if that is newer
}

// takeOutline starts one if it is due, and writes the next share of it.
func (k *Maintainer) takeOutline(ctx context.Context) error {
	a, h := k.archive, k.holder.Head()
	if h.Outline.Outline && a.knownHarm().has(h.Outline) {
		return k.amend(ctx, head.Amendment{Outline: new(head.Snapshot)})
	}
	newest := max(h.NewestSnapshot().At.Index, h.Draft.Outline.At.Index, h.Outline.At.Index)
	if k.snapshot != nil {
		newest = max(newest, k.snapshot.At.Index)
	}
	// The chunks and a repair come first, and need the link.
	if k.flush.behind || a.SpilledRevision() != 0 || a.Lacks(h.Manifest) != nil || k.outline != nil && k.outline.At.Index <= newest {
		k.outline = nil
		return nil
	}
	if k.outline == nil {
		state := k.holder.State()
		described := k.describe(h.Manifest, state)
		if !described.Outlined {
			return nil
		}
		if err := k.sinceOutline.update(ctx, a, h.Manifest, newest, state); err != nil || k.sinceOutline.Entries == 0 || !k.rules().OutlineDue(described, k.sinceOutline.Since) {
			return err
		}
		s := snapshotOf(state, h.Cluster, h.Epoch, k.nextSerial())
		s.Outline = true
		k.outline, k.outlineShare = a.newSnapshotWriter(s, state, nil), state.OutlineBytes()/outlineSteps
		k.outline.alone = true
	}
	w := k.outline
	if done, err := k.writeBesideFolding(ctx, func(ctx context.Context) (bool, error) { return w.write(ctx, k.outlineShare) }); !done {
		return err
	}
	k.outline = nil
	if err := k.amend(ctx, head.Amendment{Needs: w.At.Index, Outline: new(w.Snapshot)}); err != nil {
		return err
	}
	a.opts.Logger.Info("wrote an outline", "revision", w.At.Revision, "keys", w.keysWritten, "parts", w.Parts)
	return nil
}
