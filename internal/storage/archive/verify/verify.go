// Package verify checks all that a head names against a replay of its history.
package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A Report is what [Archive] found.
type Report struct {
	Head                       head.Head
	Chunks, Indexes, Snapshots int // that are sound
	// Gone counts what a live cluster deleted before it could be checked.
	Gone    int
	Damaged []*archive.DamageError
}

// Archive reads all that the head names, and checks it against the rest: it
// replays the history from the floor, and compares every previous value, summary, footer,
// index and snapshot with what the replay says they should be. Every value is checked against
// its checksum. It goes on past damage, and returns an error only if it could not finish.
func Archive(ctx context.Context, a *archive.Archive) (Report, error) {
	h, err := a.ExistingHead(ctx)
	if err != nil {
		return Report{}, err
	}
	v := verifier{Auditor: archive.Auditor{Archive: a}, report: Report{Head: h.Head}, snapshots: slices.Concat(h.Snapshots, h.Outlines()), sizes: map[string]sized{}}
	if err := h.Check(); err != nil {
		return v.report, &archive.DamageError{Object: objname.Head, Err: err}
	}
	// Indexes first: in a live bucket they are the first to be replaced.
	if err := v.checkIndexes(ctx, h.Manifest); err != nil {
		return v.report, err
	}
	chunks, err := v.RetainedChunks(ctx, h.Head)
	if err == nil {
		err = v.checkHistory(ctx, chunks)
	}
	if err == nil {
		err = v.checkPrelude(ctx)
	}
	if err == nil {
		err = v.note(v.CheckSalvage(ctx, h.Salvage), new(int))
	}
	if err == nil {
		err = v.checkSizes(ctx)
	}
	return v.report, err
}

type verifier struct {
	archive.Auditor
	report    Report
	snapshots []head.Snapshot // still to check
	read      []head.Snapshot // those, and the layers, whose own objects have all been read
	// state is what the history so far comes to. After a bad chunk it is nil
	// until the next snapshot.
	state *store.State
	sizes map[string]sized // of the objects that have passed, and are read only by ranges
}

// sized is the size that an object should have, and the count of sound ones that it is in, if any.
type sized struct {
	bytes int64
	sound *int
}

// checkSizes finds bytes after an object's end, which no read reaches.
func (v *verifier) checkSizes(ctx context.Context) error {
	listed, err := v.ListData(ctx, v.report.Head.Cluster)
	for _, o := range listed {
		if want, ok := v.sizes[o.Name]; ok && o.Bytes > want.bytes && v.blame(&archive.DamageError{Object: o.Name, Err: errors.New("it has the wrong size")}) && want.sound != nil {
			*want.sound--
		}
	}
	return err
}

// blame reports whether the damage is news.
func (v *verifier) blame(damage *archive.DamageError) bool {
	if slices.ContainsFunc(v.report.Damaged, func(d *archive.DamageError) bool { return d.Object == damage.Object }) {
		return false
	}
	v.report.Damaged = append(v.report.Damaged, damage)
	return true
}

// note records the outcome of one check, and returns an error that is neither
// damage nor deletion.
func (v *verifier) note(err error, sound *int) error {
	damage, isDamage := errors.AsType[*archive.DamageError](err)
	switch {
	case err == nil:
		*sound++
	case isDamage:
		v.blame(damage)
	case errors.Is(err, archive.ErrGone) && !errors.Is(err, archive.ErrNoHead):
		v.report.Gone++
	default:
		return err
	}
	return nil
}

func (v *verifier) checkIndexes(ctx context.Context, m head.Manifest) error {
	return v.CheckIndexes(ctx, m, func(x head.Index, err error) error {
		if err == nil {
			v.sizes[objname.Index(x)] = sized{x.Bytes, &v.report.Indexes}
		}
		return v.note(err, &v.report.Indexes)
	})
}

func (v *verifier) checkHistory(ctx context.Context, chunks []head.Chunk) error {
	if v.report.Head.Floor.Index == 0 {
		v.state = store.Empty()
	}
	err := v.CheckChunks(ctx, chunks, func(o archive.CheckedChunk) error {
		for _, damage := range o.Gap {
			v.blame(damage)
		}
		if o.Err != nil {
			if err := v.checkSnapshots(ctx, o.After.Index); err != nil {
				return err
			}
			v.state = nil
		}
		for _, r := range o.Records {
			if err := v.checkSnapshots(ctx, r.Index-1); err != nil {
				return err
			}
			if !v.apply(r) {
				o.Err = archive.Disagrees(objname.Chunk(o.Chunk), fmt.Sprintf("the history before entry %v", r.Position))
			}
		}
		if o.Err == nil && o.Inline == "" {
			v.sizes[objname.Chunk(o.Chunk)] = sized{o.Bytes, &v.report.Chunks}
		}
		return v.note(o.Err, &v.report.Chunks)
	})
	if err != nil {
		return err
	}
	return v.checkSnapshots(ctx, v.report.Head.Tip.Index)
}

// apply advances the state, if there is one, and reports whether r fits it.
func (v *verifier) apply(r entry.Record) bool {
	if v.state == nil {
		return true
	}
	if !r.Follows(v.state.Position()) {
		v.state = nil
		return false
	}
	var want entry.Record
	v.state, want = v.state.Apply(r.Entry)
	return slices.EqualFunc(r.Previous, want.Previous, func(stored, want *entry.KeyValue) bool {
		return stored.Equal(want) && (stored == nil || !stored.Value.Large() || !stored.Value.Loaded() || stored.ValueID().Matches(stored.Value.Stored()))
	})
}

// checkSnapshots checks those up to the entry that the history has reached.
func (v *verifier) checkSnapshots(ctx context.Context, reached entry.Index) error {
	for ; len(v.snapshots) > 0 && v.snapshots[0].At.Index <= reached; v.snapshots = v.snapshots[1:] {
		s := v.snapshots[0]
		v.Options().Logger.Info("verifying a snapshot", "revision", s.At.Revision, "bytes", s.Weight)
		var err error
		if v.state != nil {
			err = v.CompareSnapshot(ctx, s, v.state)
		} else {
			v.state, err = v.LoadSnapshot(ctx, s)
		}
		sound, size := &v.report.Snapshots, func(part string, bytes int64) { v.sizes[part] = sized{bytes: bytes} }
		if s.Outline {
			sound = new(int)
		} else if err == nil {
			err = v.CheckValues(ctx, s, v.state, size)
		}
		if s.At.Index < reached {
			v.state = nil // it lies within a bad chunk
		}
		if err := v.note(err, sound); err != nil {
			return err
		}
		if !archive.IsDamage(err) {
			v.read = append(v.read, s)
		}
		for _, layer := range s.Chain() {
			if slices.ContainsFunc(v.read, layer.Is) {
				continue
			}
			v.read = append(v.read, layer)
			if err := v.CheckParts(ctx, layer, size, func(outcome error) error { return v.note(outcome, new(int)) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkPrelude verifies the head's prelude as the history that it once was.
func (v *verifier) checkPrelude(ctx context.Context) error {
	if !v.report.Head.Prelude.Exists() {
		return nil
	}
	m, err := v.Prelude(ctx, v.report.Head)
	if err != nil {
		return v.note(err, nil)
	}
	whole := v.report.Head.Manifest
	v.report.Head.Manifest, v.snapshots, v.state = m, m.Snapshots, nil
	err = v.checkHistory(ctx, m.Chunks)
	v.report.Head.Manifest = whole
	return err
}
