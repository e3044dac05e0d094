package history

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// A compaction deletes nothing at once: memory keeps its newest records, and the bucket all of them for the
// restore period. Nobody is shown those, but their keys tell whether a watch has missed anything.

const (
	// skippedRevisionsMax is over twenty minutes of a fleet's writes.
	skippedRevisionsMax = 4 << 20
	// siftedBytesMax bounds the changes that are held at once. Each takes about siftedChangeBytes beside its key.
	siftedBytesMax    = 2 << 20
	siftedChangeBytes = 64
)

// A Cursor is the changes that a watch gets, and the first revision that it is owed.
type Cursor struct {
	Range           entry.KeyRange
	NoPut, NoDelete bool
	Next            int64
}

// SkipCompacted moves each cursor that is before the compaction's revision up to that, if it is certain that it was owed
// nothing in between. It leaves the others. It reads history once for all of them, and returns Oldest as of then.
func (h *History) SkipCompacted(ctx context.Context, cursors []Cursor) (oldest int64, err error) {
	compacted := h.Current().Compacted()
	m, inMemory := h.bounds()
	kept := min(m.FirstRevision(), inMemory)
	var passed []*Cursor
	for i := range cursors {
		if c := &cursors[i]; max(compacted-skippedRevisionsMax, kept) <= c.Next && c.Next < compacted {
			passed = append(passed, c)
		}
	}
	slices.SortFunc(passed, func(a, b *Cursor) int { return cmp.Compare(a.Next, b.Next) })
	// A stretch that is lost leaves in doubt only the cursors that need it, so it is looked for by halves.
	for from := 0; from < len(passed); {
		switch err := h.skipQuiet(ctx, passed[from:], compacted); {
		case isLoss(err):
			from = min(from+(len(passed)-from+1)/2, len(passed))
		case err != nil:
			return 0, err
		default:
			passed, from = passed[:from], 0
		}
	}
	return max(compacted, kept), nil
}

// skipQuiet is SkipCompacted for cursors that are in order. It moves none if it fails.
func (h *History) skipQuiet(ctx context.Context, cursors []*Cursor, compacted int64) error {
	s := sieve{from: cursors[0].Next, compacted: compacted, quiet: slices.Clone(cursors)}
	s.seen = make([]bool, compacted+1-s.from)
	if err := h.eachChange(ctx, s.from, compacted, s.add); err != nil {
		return err
	}
	s.sift()
	// Each revision has a change. One that showed none is part of a jump, which no watch may cross.
	whole := compacted + 1
	for whole > s.from && s.seen[whole-1-s.from] {
		whole--
	}
	for _, c := range s.quiet {
		if c.Next >= whole {
			c.Next = compacted
		}
	}
	return nil
}

// eachChange tells yield of every change from one revision through another, in any order. The key is only lent.
func (h *History) eachChange(ctx context.Context, from, through int64, yield func(keyChange)) error {
	for from <= through {
		records, inMemory := h.Recent(from)
		for _, record := range records[:min(int64(len(records)), through+1-from)] {
			for i := range record.Changes {
				yield(keyChange{record.Changes[i].Key, record.Revision, record.Changes[i].Deleted()})
			}
		}
		if from += int64(len(records)); inMemory && len(records) == 0 {
			break
		} else if inMemory {
			continue
		}
		_, next := h.bounds()
		last := min(through, next-1)
		if err := h.eachFlushedChange(ctx, from, last, yield); err != nil {
			return err
		}
		from = last + 1
	}
	return nil
}

func (h *History) eachFlushedChange(ctx context.Context, from, through int64, yield func(keyChange)) error {
	if err := h.searching.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.searching.Release(1)
	return h.withManifests(ctx, from, through, func() {}, func(m head.Manifest, from, through int64) error {
		return h.archive.Keys(ctx, m, from, through, func(key []byte, changes []archive.Change) {
			for _, c := range changes {
				yield(keyChange{key, c.Revision, c.Kind == archive.Deleted})
			}
		})
	})
}

// A sieve is given the changes from one revision through a compaction's, and drops the cursors that were owed any before that.
type sieve struct {
	from, compacted int64
	quiet           []*Cursor
	seen            []bool // for each of those revisions

	changes []keyChange // that have yet to be sifted
	bytes   int
}

type keyChange struct {
	key      []byte
	revision int64
	deleted  bool
}

func (s *sieve) add(c keyChange) {
	if s.seen[c.revision-s.from] = true; c.revision == s.compacted {
		return
	}
	c.key = bytes.Clone(c.key)
	s.changes = append(s.changes, c)
	if s.bytes += len(c.key) + siftedChangeBytes; s.bytes > siftedBytesMax {
		s.sift()
	}
}

func (s *sieve) sift() {
	slices.SortFunc(s.changes, func(a, b keyChange) int { return bytes.Compare(a.key, b.key) })
	looks := 0
	s.quiet = slices.DeleteFunc(s.quiet, func(c *Cursor) bool {
		i, _ := slices.BinarySearchFunc(s.changes, c.Range.Start, func(k keyChange, key []byte) int { return bytes.Compare(k.key, key) })
		for ; i < len(s.changes) && c.Range.Contains(s.changes[i].key); i++ {
			if k := s.changes[i]; k.revision >= c.Next && (k.deleted && !c.NoDelete || !k.deleted && !c.NoPut) {
				return true
			}
			if looks++; looks%keysBetweenYields == 0 {
				yield.Yield()
			}
		}
		return false
	})
	s.changes, s.bytes = s.changes[:0], 0
	yield.Yield()
}
