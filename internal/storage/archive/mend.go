package archive

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A damaged file of the spill is written anew from another node's copy. If no node has one, its entries are lost as
// history, but the nodes still have the state that they led to, in memory and in their checkpoints. That is just as if the
// bucket had lost a chunk. So the leader names a gap in the file's place, uploads the rest, and takes a snapshot past it.

// mendTries outlast a moment in which no other node answers.
const mendTries = 5

var (
	// ErrUnmended comes with the damage to a spilled chunk once mendTries have failed. Only the bucket may end that.
	ErrUnmended = errors.New("it could not be mended from another node")
	// ErrNoCopy says that each node that was asked has just denied having a sound copy of one and the same entry.
	ErrNoCopy = errors.New("none has a sound copy")
)

// A Search asks the named nodes, and the one that searches, for the records after one position through another.
// Any error but ErrNoCopy leaves open whether there is a copy.
type Search func(ctx context.Context, nodes []string, after, last entry.Position) ([]entry.Record, error)

// failedMends counts the attempts at one file.
type failedMends struct{ tries int }

// noteDamage returns the error for the reader of a damaged object. It is no DamageError: other nodes
// have those entries, and the bucket soon will, so a reader is to try again. s may be nil.
func (s *Spill) noteDamage(object string, cause error) error {
	if s != nil {
		if noted, _ := s.damaged.LoadOrStore(object, failedMends{}); noted.(failedMends).tries >= mendTries {
			cause = fmt.Errorf("%w, and %w", cause, ErrUnmended)
		}
	}
	return fmt.Errorf("%s/%s in the data directory is damaged: %w", SpillDir, spillFile(object), cause)
}

// MendSpill writes anew the spilled chunks that were found damaged, as far as there are copies of their records.
// Call it about once a second.
func (a *Archive) MendSpill(copies func(head.Chunk) iter.Seq[[]entry.Record]) {
	s := a.opts.Spill
	for key, noted := range s.damaged.Range {
		object, f := key.(string), noted.(failedMends)
		c, spilled := s.chunkNamed(object)
		if !spilled {
			s.damaged.Delete(object)
			continue
		}
		if records := bestCopy(c, copies(c)); records != nil && s.replace(c, records, a.opts.BlockBytes) == nil {
			a.tables.remove(object)
			s.damaged.Delete(object)
			a.opts.Logger.Warn("mended a damaged file of the backlog from another node's copy", "file", spillFile(object))
			continue
		}
		f.tries++
		s.damaged.Store(object, f)
	}
}

// buildUnmended builds the upload of a damaged chunk from a copy, or else a gap if the search proves that there is none.
// The proof is made for this one gap and is not kept. No length of silence stands in for it.
func (a *Archive) buildUnmended(ctx context.Context, epoch entry.Epoch, after entry.Position, c head.Chunk, search Search, damage error) (*BuiltChunk, error) {
	nodes, err := a.possibleHolders(ctx, c.Cluster, after.Index)
	if err != nil {
		return nil, err
	}
	records, err := search(ctx, nodes, after, c.Last)
	if err == nil {
		return a.BuildChunk(c.Cluster, epoch, after, records), nil
	}
	damage = fmt.Errorf("%w: %w", damage, err)
	if !errors.Is(err, ErrNoCopy) {
		if told, _ := a.opts.Spill.waits.Swap(objname.Chunk(c), err.Error()); told != err.Error() {
			a.opts.Logger.Error("later writes cannot reach the bucket until a damaged file of the backlog is mended", "error", damage)
		}
		return nil, damage
	}
	lost := gap(c.Cluster, after, c.Last, c.Wall)
	_ = a.damaged(objname.Chunk(lost), damage) // which brings about a snapshot past it
	return &BuiltChunk{archive: a, footer: &table{chunks: []layout{{Chunk: lost}}}}, nil
}

// possibleHolders names the nodes that may have entries after an index. Seats change, so that is every node with a record,
// even one that cannot be read, unless it has left without those entries and cannot have come back as a guest.
func (a *Archive) possibleHolders(ctx context.Context, cluster uint64, after entry.Index) (names []string, _ error) {
	prefix := objname.Folder(objname.NodesPrefix, cluster)
	listed, err := a.bucket.List(ctx, prefix)
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", prefix, err)
	}
	records, _ := a.ReadNodes(ctx, cluster) // which only excuse nodes
	for _, o := range listed {
		name := o.Name[len(prefix):]
		excused := func(n head.Node) bool { return n.Name == name && n.Left && !n.HasPass && n.Holds.Index <= after }
		if name != "" && !slices.ContainsFunc(records, excused) {
			names = append(names, name)
		}
	}
	return names, nil
}

// LacksEntryAfter reports whether the spill and the remains are sure to have no sound file with that entry.
// A file that cannot be read just now may be sound.
func (a *Archive) LacksEntryAfter(ctx context.Context, cluster uint64, after entry.Index) bool {
	if slices.ContainsFunc(a.opts.Spill.pieces(cluster), func(p piece) bool { return p.After.Index <= after && after < p.Last.Index }) {
		return false
	}
	files, _, err := a.SpillFiles(ctx, after, after+1, 0)
	return len(files) == 0 && (err == nil || errors.Is(err, codec.ErrCorrupt))
}

func (s *Spill) chunkNamed(object string) (_ head.Chunk, found bool) {
	name, _ := objname.Parse(object)
	if rest := endingAfter(s.Chunks(), name.Last-1); len(rest) > 0 && objname.Chunk(rest[0]) == object {
		return rest[0], true
	}
	return head.Chunk{}, false
}

// bestCopy returns nil if there is none. Any will do, but a watch may have to wait for the bucket if it wants a previous value that is lacking.
func bestCopy(c head.Chunk, copies iter.Seq[[]entry.Record]) (records []entry.Record) {
	for records = range copies {
		if lacking := omitted(records); lacking == 0 || lacking == c.Omitted {
			break
		}
	}
	return records
}

// SpillDamage names the newest spilled chunk that is known to be damaged, or returns nil.
func (a *Archive) SpillDamage() error {
	if a.opts.Spill == nil {
		return nil
	}
	var newest string
	for object := range a.opts.Spill.damaged.Range {
		newest = max(newest, object.(string))
	}
	if newest == "" {
		return nil
	}
	return fmt.Errorf("%s/%s in the data directory is damaged", SpillDir, spillFile(newest))
}
