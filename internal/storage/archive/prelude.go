package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A watch may start at the compaction revision, so the floor as a rule stays before it. But while no key
// changes that is the last revision, and the renewals of key leases would pile up behind it for ever. So the
// floor may then rise to a snapshot at that very revision, and the head keeps what led up to it as a head.Prelude.
//
// Only readers that ask for that revision, or for a value that it replaced, look at the prelude.
// To all others, such as a restore, history starts at the floor as it always does.

// restsAt reports whether the floor has come as near to a revision as it can without a
// prelude, and a whole interval between snapshots has gone by at that revision.
func restsAt(m head.Manifest, revision int64, found damageSet) bool {
	at := 0
	for _, s := range m.Snapshots {
		if s.At.Revision == revision {
			at++
		} else if s.At.Revision < revision && s.At.Index > m.Floor.Index && !found.has(s) {
			return false
		}
	}
	return at >= 2
}

// preludeFor returns what must be kept if m's floor rises to s, which is at the
// compaction revision. It reports false if the floor cannot rise to there.
func (a *Archive) preludeFor(ctx context.Context, m head.Manifest, s head.Snapshot) (p head.Prelude, ok bool, err error) {
	revision := s.At.Revision
	if revision == m.Floor.Revision || revision == entry.Origin.Revision { // which no entry takes
		return m.Prelude, true, nil
	}
	chunks, err := a.chunks(ctx, m, revisions(revision, revision))
	if err != nil || len(chunks) != 1 {
		return p, false, err
	}
	if p.Chunk = chunks[0]; m.Floor.Index > 0 {
		p.Snapshot = m.Snapshots[0]
	}
	// Those before it must be objects too. One that is still inside the head would leave it with the floor, and be nowhere.
	if slices.ContainsFunc(m.Chunks, func(c head.Chunk) bool { return c.Inline != "" && c.Last.Index < p.Chunk.Last.Index }) {
		return p, false, nil
	}
	// It must be an object and not a gap, and must not be above the floor too, or it would be read twice.
	return p, p.Chunk.Inline == "" && p.Chunk.Epoch != 0 && p.Chunk.Last.Index <= s.At.Index, nil
}

// inPrelude reports whether it is m's prelude that has a revision's changes.
func inPrelude(m head.Manifest, revision int64) bool {
	return m.Prelude.Exists() && revision == m.Floor.Revision
}

// lastOfPrelude returns a manifest of the last chunk of m's prelude alone.
func lastOfPrelude(m head.Manifest) head.Manifest {
	c := m.Prelude.Chunk
	return head.Manifest{Floor: c.After, Tip: c.Last, Chunks: []head.Chunk{c}}
}

// wholePrelude returns p as a manifest that names all its chunks, which it finds by a listing and the
// checksum chain. Beside a *DamageError, the manifest has the snapshot and only the last chunk.
func (a *Archive) wholePrelude(ctx context.Context, p head.Prelude) (head.Manifest, error) {
	m := head.Manifest{Floor: p.Snapshot.At, Tip: p.Chunk.Last, Chunks: []head.Chunk{p.Chunk}}
	if m.Floor.Index > 0 {
		m.Snapshots = []head.Snapshot{p.Snapshot}
	}
	name := "before " + objname.Chunk(p.Chunk)
	if t, ok := a.tables.get(name); ok {
		m.Chunks = t.chunkList()
		return m, nil
	}
	whole := m
	whole.Index = head.Index{Cluster: p.Chunk.Cluster, Last: p.Chunk.After}
	whole, err := a.withoutIndexes(ctx, whole, m.Floor.Index)
	if IsDamage(err) {
		switch v, readErr := a.CurrentHead(ctx); {
		case readErr != nil:
			err = readErr
		case v.Prelude != p:
			err = fmt.Errorf("the chunks %s: %w", name, ErrGone)
		}
	}
	if err != nil {
		return m, err
	}
	t := new(table)
	for _, c := range whole.Chunks {
		t.chunks = append(t.chunks, layout{Chunk: c})
	}
	a.tables.add(name, t, t.size())
	return whole, nil
}

// Live returns all the snapshots and chunks that m keeps, oldest first, with its prelude's and its salvage.
func (a *Archive) Live(ctx context.Context, m head.Manifest) (snapshots []head.Snapshot, chunks []head.Chunk, err error) {
	var prelude head.Manifest
	if m.Prelude.Exists() {
		if prelude, err = a.wholePrelude(ctx, m.Prelude); err != nil && !IsDamage(err) {
			return nil, nil, err
		}
	}
	chunks, err = a.AllChunks(ctx, m)
	return slices.Concat(prelude.Snapshots, m.SnapshotsAndSalvage(), m.Outlines()), slices.Concat(prelude.Chunks, chunks), err
}

// inPrelude looks for values that the prelude's revision replaced, and its chunk omits.
func (s *search) inPrelude(ctx context.Context, p head.Prelude) error {
	if !p.Exists() {
		return nil
	}
	if err := s.inSnapshot(ctx, p.Snapshot, s.missing(0, p.Snapshot.At.Revision)); err != nil {
		return err
	}
	wants := s.missing(p.Snapshot.At.Revision+1, p.Chunk.Last.Revision)
	if len(wants) == 0 {
		return nil
	}
	m, err := s.wholePrelude(ctx, p)
	if err := s.tolerate(err); err != nil {
		return err
	}
	return s.inChunks(ctx, m, wants)
}
