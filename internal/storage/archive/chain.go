package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// The helpers here tell which history an object is of without a head, by the
// checksum chain.

// A dataObject is a chunk, an index, or an object of a snapshot.
type dataObject struct {
	bucket.Object
	parsedName
}

func dataFolders(cluster uint64) []string {
	return []string{folder(chunksPrefix, cluster), folder(indexesPrefix, cluster), folder(snapshotsPrefix, cluster)}
}

// listData lists a cluster's immutable objects, and passes over names that Cairn did not make.
func (a *Archive) listData(ctx context.Context, cluster uint64) (objects []dataObject, err error) {
	lists, err := collect(ctx, a, dataFolders(cluster), a.list)
	for _, o := range slices.Concat(lists...) {
		if l, ours := parseName(o.Name); ours {
			objects = append(objects, dataObject{o, l})
		}
	}
	return objects, err
}

// byEnd indexes chunks by their last position, and passes over zero ones. Of two
// that end at the same position the later writer's was named, since a leader
// uploads only what the head lacks.
func byEnd(chunks []head.Chunk) map[entry.Position]head.Chunk {
	slices.SortStableFunc(chunks, func(x, y head.Chunk) int { return cmp.Compare(x.Epoch, y.Epoch) })
	endingAt := make(map[entry.Position]head.Chunk)
	for _, c := range chunks {
		if c.After.Index < c.Last.Index {
			endingAt[c.Last] = c
		}
	}
	return endingAt
}

// beginsHistory reports whether c is the jump of a recovery, a restore or an import. That is an epoch's only
// entry, and takes more than one revision. A leader that outgrows its block jumps within its epoch.
func beginsHistory(c head.Chunk) bool {
	return c.Last.Index == c.After.Index+1 && c.Last.Epoch > c.After.Epoch && c.Last.Revision > c.After.Revision+1
}

// dropUnusedJumps removes the chunks that hold only the jump of a recovery which no node has gone on from,
// and returns the highest of their revisions. seen are positions that nodes are known to have reached.
//
// Such a jump has confirmed nothing, yet it outranks all else. And the head before it may have been put
// back, which nothing notices, so that the cluster has gone on from there.
func dropUnusedJumps(endingAt map[entry.Position]head.Chunk, seen ...entry.Position) (highest int64) {
	for end, c := range endingAt {
		if !beginsHistory(c) {
			seen = append(seen, end)
		}
	}
	// The other branch may have the jump's own epoch, or a later jump.
	reaches := func(end entry.Position) bool {
		return slices.ContainsFunc(seen, func(p entry.Position) bool { return p.Epoch >= end.Epoch && p.Revision >= end.Revision })
	}
	for end, c := range endingAt {
		if beginsHistory(c) && !reaches(end) {
			highest = max(highest, end.Revision)
			delete(endingAt, end)
		}
	}
	return highest
}

// chainTo returns the gapless run of chunks that ends at end, oldest first. It
// reaches back as far as it can, but no further than the entry after since.
func chainTo(endingAt map[entry.Position]head.Chunk, end entry.Position, since entry.Index) (chunks []head.Chunk) {
	for end.Index > since {
		c, ok := endingAt[end]
		if !ok {
			break
		}
		chunks, end = append(chunks, c), c.After
	}
	slices.Reverse(chunks)
	return chunks
}

// passesThrough reports whether a gapless run of chunks holds the entry with that
// index and checksum, or starts just after it. A damaged chunk shows nothing.
func (a *Archive) passesThrough(ctx context.Context, chunks []head.Chunk, index entry.Index, checksum entry.Checksum) (bool, error) {
	i := sort.Search(len(chunks), func(i int) bool { return chunks[i].Last.Index >= index })
	if i == len(chunks) || index < chunks[i].After.Index {
		return false, nil
	}
	for _, p := range []entry.Position{chunks[i].After, chunks[i].Last} {
		if p.Index == index {
			return p.Checksum == checksum, nil
		}
	}
	found := false
	err := a.visitChunk(ctx, chunks[i], func(r entry.Record) { found = found || r.Index == index && r.Checksum == checksum })
	if isDamage(err) {
		return false, nil
	}
	return found, err
}

// visitChunk passes c's records to yield, which must not keep them.
func (a *Archive) visitChunk(ctx context.Context, c head.Chunk, yield func(entry.Record)) error {
	blocks, err := a.DownloadChunk(ctx, c, nil)
	if err != nil {
		return err
	}
	var scratch Scratch
	return a.walkChunk(c, blocks, func(b Packed) ([]entry.Record, error) { return b.Records(&scratch) }, yield)
}

// A Kinship says how a position stands to a head's history.
type Kinship int

const (
	// Unproven is a position that is past the tip, before the floor, or in a damaged object.
	Unproven Kinship = iota
	OnHistory
	OffHistory
)

// Kinship looks for p in m's history.
func (a *Archive) Kinship(ctx context.Context, m head.Manifest, p entry.Position) (k Kinship, err error) {
	compare := func(there entry.Position) {
		if there == p {
			k = OnHistory
		} else if there.Index == p.Index {
			k = OffHistory
		}
	}
	chunks, err := a.chunks(ctx, m, func(after, last entry.Position) bool { return after.Index < p.Index && p.Index <= last.Index })
	if m.Floor.Index > 0 {
		compare(m.Floor)
	}
	for _, c := range chunks {
		if compare(c.Last); k == Unproven && err == nil {
			err = a.visitChunk(ctx, c, func(r entry.Record) { compare(r.Position) })
		}
	}
	if isDamage(err) || errors.Is(err, ErrGone) {
		return Unproven, nil
	}
	return k, err
}
