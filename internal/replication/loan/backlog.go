package loan

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// One question gets a node the files of another's backlog: for a guest, for a node that is catching up, and for one that mends its own.

// backlogBytes is how much an answer has of them, unless the Lender says otherwise. It must fit a frame.
const backlogBytes = 16 << 20

// toTheEnd stands for the last entry that is wanted, and asks for the spill alone.
const toTheEnd entry.Index = math.MaxInt64

var errNoBacklog = errors.New("it has no sound file of the backlog that goes on from this node's")

// backlog answers with whole files, or with a piece of one that is too large, from an offset.
// It looks in memory first, since a record leaves that only once it is in the spill.
func (l *Lender) backlog(ctx context.Context, after entry.Position, through entry.Index, offset uint64) []byte {
	var files []archive.SpillFile
	more := true
	if records := l.Records(after, through); len(records) > 0 && records[0].Follows(after) {
		files = append(files, l.Archive.SpillFileOf(l.Cluster, after, records))
	} else {
		files, more, _ = l.Archive.SpillFiles(ctx, after.Index, through, int64(l.backlogBytes())) // damage is noted, and mended
	}
	if len(files) == 0 || offset >= uint64(len(files[0].Data)) {
		return nil
	}
	b := codec.AppendBool(nil, more)
	for _, f := range files {
		rest := f.Data[offset:]
		b = binary.AppendUvarint(codec.AppendBytes(b, f.Name), uint64(len(f.Data)))
		if b = codec.AppendBytes(b, rest[:min(len(rest), l.backlogBytes())]); offset > 0 {
			break
		}
	}
	return b
}

// readChunks returns the next chunks, of which the first has the entry that follows after, and reports whether the lender may have more.
func (t *transfer) readChunks(after entry.Position) (chunks []head.Chunk, more bool, _ error) {
	var f archive.SpillFile
	for len(chunks) == 0 {
		r, err := t.ask(askBacklog, binary.AppendUvarint(entry.AppendPosition(nil, after), uint64(len(f.Data))))
		if err != nil {
			return nil, false, err
		}
		for more = r.Bool(); ; {
			name, bytes, piece := string(r.Bytes()), r.Uvarint(), r.Bytes()
			if r.Err() != nil || len(piece) == 0 {
				return nil, false, fmt.Errorf("%w: an answer has no file of the backlog", codec.ErrCorrupt)
			}
			if f = (archive.SpillFile{Name: name, Data: append(f.Data, piece...)}); uint64(len(f.Data)) < bytes {
				break
			}
			c, err := t.Archive.OpenSpillFile(f)
			if err != nil {
				return nil, false, err
			}
			if chunks, f.Data = append(chunks, c), nil; r.Len() == 0 {
				break
			}
		}
	}
	return chunks, more, nil
}

// keepChunks adds the next chunks to the spill, and returns them as they are there: some, even with an error.
func (t *transfer) keepChunks(after entry.Position) (kept []head.Chunk, more bool, _ error) {
	chunks, more, err := t.readChunks(after)
	if err != nil {
		return nil, false, err
	}
	for _, c := range chunks {
		if c.Cluster != t.Head.Cluster {
			return kept, false, fmt.Errorf("%w: a file of another cluster's backlog", codec.ErrCorrupt)
		}
		if err = t.CheckRoom(); err == nil {
			c, err = t.Archive.KeepSpillFile(t.ctx, c, after, t.at.Index)
		}
		if err != nil {
			return kept, false, err
		}
		kept, after = append(kept, c), c.Last
	}
	return kept, more, nil
}

// CopyBacklog adds to a's spill the next chunks of a lender's, which follow after. It returns
// those that are durable, even with an error, and reports whether the lender has more.
func CopyBacklog(ctx context.Context, a *archive.Archive, cluster uint64, after entry.Position, ask Ask) ([]head.Chunk, bool, error) {
	t := &transfer{Borrower: &Borrower{Archive: a, CheckRoom: ctx.Err}, ctx: ctx, send: ask, at: entry.Position{Index: toTheEnd}}
	t.Head.Cluster = cluster
	kept, more, err := t.keepChunks(after)
	if errors.Is(err, errRefused) {
		err = errNoBacklog
	}
	return kept, more, err
}
