package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A large snapshot takes minutes, and its leader may die meanwhile. So that leader first uploads an
// outline, which is the state without its large values, and the head names the snapshot as its draft.
// Any later leader can then go on with it: the outline says which values are left to write, and
// each of those is on its disk or in the bucket. A restore starts from the outline too.
//
// A draft gets into the head only in the epoch in which it was begun, and one that has left never returns.
// So if a head names it, all have since then, and no keeper can have condemned a part of it.
//
// A dead leader's put may land late, and another node may have other bytes for the same values. So a
// draft's objects are put only if they are absent, and whoever comes second takes the one that is there.
//
// After each share of the parts, their writer puts a progress object beside the outline. It has two sections:
// the last key written, and the list of the parts so far, as in the meta.

// newOutlineWriter returns the writer of the outline for w, which has written nothing yet.
func newOutlineWriter(w *snapshotWriter) *snapshotWriter {
	s := w.Snapshot
	s.Serial, s.Outline, s.Inheritance = s.Serial-1, true, head.Inheritance{}
	outline := w.archive.writerOf(s, nil, 0, 1)
	outline.keys, outline.meta = w.keys, w.meta
	return outline
}

// asDraft returns what the head says of w, once its outline is complete.
func (w *snapshotWriter) asDraft() *head.Draft {
	return &head.Draft{Name: objname.Snapshot(w.Snapshot), Epoch: w.Epoch, Outline: w.outline.Snapshot, PartBytes: w.partBytes, Inheritance: w.Inheritance}
}

// inDraft reports whether an object is one of the draft's, its outline's or its layers'.
func inDraft(m head.Manifest, object string) bool {
	return m.Draft.Outline.Outline && (objname.InSnapshot(m.Draft.Outline, object) || inChain(m.Draft.Snapshot(), object))
}

func draftObject(name string) object {
	return object{name: name, namedBy: func(_ context.Context, m head.Manifest) bool { return inDraft(m, name) }}
}

// canResume reports whether this node can go on with h's draft. Its parts may be too large for this node's memory.
func (a *Archive) canResume(h head.Head) bool {
	d, found := h.Draft, a.knownHarm()
	return d.Outline.Outline && d.Epoch >= h.Recovered && 0 < d.PartBytes && d.PartBytes <= a.opts.PartBytes &&
		!found.has(d.Outline) && !found.has(d.Snapshot()) && a.mayGoOn(d.Snapshot(), h.Manifest)
}

// resumeDraft returns a writer that goes on from the draft's last progress object.
func (a *Archive) resumeDraft(ctx context.Context, d head.Draft) (*snapshotWriter, error) {
	meta, outline, err := a.readMeta(ctx, d.Outline)
	if err != nil {
		return nil, err
	}
	// Nothing has kept the replaced values on this node's disk, so several parts wait for the bucket together.
	w := a.writerOf(d.Snapshot(), nil, d.PartBytes, PartsInFlight)
	w.draft, w.resumed = d.Outline, true
	if w.meta, err = meta.unpack(nil); err != nil {
		return nil, a.damaged(objname.Meta(d.Outline), err)
	}
	if err := w.readProgress(ctx); err != nil {
		return nil, err
	}
	for w.unread = partsOf(d.Outline, outline); len(w.unread) > 1 && bytes.Compare(w.unread[1].firstKey, w.lastKey) <= 0; {
		w.unread = w.unread[1:]
	}
	return w, nil
}

func (w *snapshotWriter) putProgress(ctx context.Context) error {
	name := fmt.Sprintf("%s%06d", objname.ProgressPrefix(w.draft), w.Parts)
	return w.putSections(ctx, name, w.lastKey, w.layouts)
}

func (w *snapshotWriter) readProgress(ctx context.Context) error {
	a := w.archive
	listed, err := a.List(ctx, objname.ProgressPrefix(w.draft))
	listed = slices.DeleteFunc(listed, func(o bucket.Object) bool { return !objname.Pattern.MatchString(o.Name) })
	if err != nil || len(listed) == 0 {
		return err
	}
	name := listed[len(listed)-1].Name
	sections, err := a.fetch(ctx, draftObject(name), 0, 0)
	if err != nil {
		return err
	}
	if _, err = fmt.Sscanf(name, objname.ProgressPrefix(w.draft)+"%d", &w.Parts); err == nil {
		_, err = decodePartLayouts(sections, w.Snapshot)
	}
	if err == nil {
		w.lastKey, err = sections[0].unpack(nil)
	}
	if err == nil {
		w.layouts, err = sections[1].unpack(nil)
	}
	if err != nil {
		return a.damaged(name, err)
	}
	return nil
}

// readOutline adds the next part of the outline to the keys that are left to write.
func (w *snapshotWriter) readOutline(ctx context.Context) error {
	a, p := w.archive, w.unread[0]
	sections, err := a.fetch(ctx, draftObject(p.name), p.keysAt, p.bytes-p.keysAt)
	if err != nil {
		return err
	}
	keys, err := decodeKeys(sections)
	if err != nil {
		return a.damaged(p.name, err)
	}
	for len(keys) > 0 && bytes.Compare(keys[0].Key, w.lastKey) <= 0 {
		keys = keys[1:]
	}
	w.keys, w.unread = slices.Concat(w.keys, keys), w.unread[1:]
	return nil
}

// adoptPart returns the layout of the part that the bucket already has, in place of ours.
// The two hold the same keys and values, but perhaps in other forms, and so in other blocks.
func (w *snapshotWriter) adoptPart(ctx context.Context, p part) (partLayout, error) {
	a := w.archive
	theirs, err := a.fetch(ctx, draftObject(p.name), 0, 0)
	if err != nil {
		return partLayout{}, err
	}
	// The blocks are those that have our next values. The table follows them, and then the keys.
	l, values := partLayout{firstKey: p.firstKey}, w.valuesOf(p.keys)
	var blocks []valueBlock
	for len(values) > 0 && len(theirs) > 0 {
		found := 0
		if raw, err := theirs[0].unpack(nil); err == nil {
			_ = matchValues(raw, len(values), func(i int) *entry.KeyValue { return values[i] }, func(i int, _ []byte) {
				if i == found {
					found++
				}
			})
		}
		if found == 0 {
			break
		}
		blocks = append(blocks, valueBlock{values[0].Key, l.tableAt, a.storedBytes(theirs[0])})
		l.tableAt, values, theirs = l.tableAt+a.storedBytes(theirs[0]), values[found:], theirs[1:]
	}
	if len(values) > 0 || len(theirs) == 0 || !listsBlocks(theirs[0], blocks) || !listsKeys(theirs[1:], p.keys) {
		return partLayout{}, a.damaged(p.name, errors.New("it does not hold what its snapshot's outline says"))
	}
	l.keysAt = l.tableAt + a.storedBytes(theirs[0])
	l.bytes = l.keysAt
	for _, s := range theirs[1:] {
		l.bytes += a.storedBytes(s)
	}
	return l, nil
}

func listsBlocks(table section, want []valueBlock) bool {
	got, err := decodeValueBlocks(table)
	return err == nil && slices.EqualFunc(got, want, func(x, y valueBlock) bool { return x.bytes == y.bytes && bytes.Equal(x.firstKey, y.firstKey) })
}

func listsKeys(sections []section, want []*entry.KeyValue) bool {
	got, err := decodeKeys(sections)
	return err == nil && slices.EqualFunc(got, want, (*entry.KeyValue).Equal)
}

// adoptSections fails unless the object that the bucket already has holds those sections.
func (a *Archive) adoptSections(ctx context.Context, name string, ours ...[]byte) error {
	theirs, err := a.fetch(ctx, draftObject(name), 0, 0)
	if err != nil {
		return err
	}
	if !slices.EqualFunc(theirs, ours, func(s section, want []byte) bool {
		got, err := s.unpack(nil)
		return err == nil && bytes.Equal(got, want)
	}) {
		return a.damaged(name, errors.New("it does not describe its snapshot's parts"))
	}
	return nil
}
