package archive

import (
	"errors"
	"fmt"
	"iter"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A damaged file of the spill is written anew from another node's copy. If no node has one, its entries are lost as
// history, but the nodes still have the state that they led to, in memory and in their checkpoints. That is just as if the
// bucket had lost a chunk. So the leader names a gap in the file's place, uploads the rest, and takes a snapshot past it.

const (
	// mendTries outlast a moment in which no other node answers.
	mendTries = 5
	// silentVoterTries outlast the restart of a machine, which may have a sound copy. No later write reaches the bucket meanwhile.
	silentVoterTries = 120
)

var (
	// ErrUnmended comes with the damage to a spilled chunk once mendTries have failed. Only the bucket may end that.
	ErrUnmended = errors.New("it could not be mended from another node")

	errNoCopy = fmt.Errorf("%w, since none has a sound copy", ErrUnmended)
)

// failedMends counts the attempts at one file.
type failedMends struct {
	tries int
	// Since the last that found a copy, there have been so many, and so many while every voter could be asked.
	fruitless, conclusive int
}

// noteDamage returns the error for the reader of a damaged object. It is no DamageError: other nodes
// have those entries, and the bucket soon will, so a reader is to try again. s may be nil.
func (s *Spill) noteDamage(object string, cause error) error {
	if s != nil {
		noted, _ := s.damaged.LoadOrStore(object, failedMends{})
		switch f := noted.(failedMends); {
		case f.conclusive >= mendTries, f.fruitless >= silentVoterTries:
			cause = fmt.Errorf("%w, and %w", cause, errNoCopy)
		case f.tries >= mendTries:
			cause = fmt.Errorf("%w, and %w", cause, ErrUnmended)
		}
	}
	return fmt.Errorf("%s/%s in the data directory is damaged: %w", SpillDir, spillFile(object), cause)
}

// MendSpill writes anew the spilled chunks that were found damaged, as far as there are copies of their records.
// allVoters says that copies asks every voter. Call it about once a second.
func (a *Archive) MendSpill(copies func(head.Chunk) iter.Seq[[]entry.Record], allVoters bool) {
	s := a.opts.Spill
	for key, noted := range s.damaged.Range {
		object, f := key.(string), noted.(failedMends)
		c, spilled := s.chunkNamed(object)
		if !spilled {
			s.damaged.Delete(object)
			continue
		}
		switch records := bestCopy(c, copies(c)); {
		case records == nil:
			if f.fruitless++; allVoters {
				f.conclusive++
			}
		case s.replace(c, records, a.opts.BlockBytes) != nil: // another node can upload its own
			f.fruitless, f.conclusive = 0, 0
		default:
			a.tables.remove(object)
			s.damaged.Delete(object)
			a.opts.Logger.Warn("mended a damaged file of the backlog from another node's copy", "file", spillFile(object))
			continue
		}
		f.tries++
		s.damaged.Store(object, f)
	}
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
