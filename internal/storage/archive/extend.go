package archive

import (
	"context"
	"errors"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// This file is for those who write history without leading: a recovery, or the founder of a cluster.

// PutSnapshot writes all of a snapshot at once, for a head of h's cluster and epoch to name.
func (a *Archive) PutSnapshot(ctx context.Context, h head.Head, state *store.State, load Loader) (head.Snapshot, error) {
	w := a.newSnapshotWriter(snapshotOf(state, h.Cluster, h.Epoch, 0), state, load)
	progress := a.newProgress("writing a snapshot", int(w.Weight)/a.opts.PartBytes+1)
	for done := false; !done; progress.reach(w.Parts) {
		var err error
		if done, err = w.write(ctx, 0); err != nil {
			return head.Snapshot{}, err
		}
	}
	return w.Snapshot, nil
}

// FinalRecord returns the entry after state, and the only one of h's epoch.
func FinalRecord(h *head.Head, state *store.State, body entry.Body) entry.Record {
	stamp := entry.Stamp{Wall: h.Written, Clock: state.Stamp().Clock}
	_, record := state.Apply(entry.Next(state.Position(), h.Epoch, stamp, body))
	return record
}

// Extend uploads the records that follow h's tip, and names them in h.
func (a *Archive) Extend(ctx context.Context, h *head.Head, records []entry.Record) error {
	for len(records) > 0 {
		n := 0
		for bytes := 0; n < len(records) && bytes < a.opts.PartBytes; n++ {
			bytes += records[n].PlainBytes() + int(records[n].ReplacedBytes())
		}
		var c head.Chunk
		if err := a.Retry(ctx, func() (err error) {
			c, err = a.PutChunk(ctx, h.Cluster, h.Epoch, h.Tip, records[:n])
			return err
		}); err != nil {
			return err
		}
		h.Manifest, records = h.Extend([]head.Chunk{c}), records[n:]
	}
	return nil
}

// PutHeadWithRetries is PutHead with retries.
func (a *Archive) PutHeadWithRetries(ctx context.Context, h head.Head, over string) error {
	return a.Retry(ctx, func() error {
		_, err := a.PutHead(ctx, h, over)
		return err
	})
}

// FoldAll moves all the chunks of a recovery's head into indexes.
func (a *Archive) FoldAll(ctx context.Context, h *head.Head) error {
	var serial uint64
	m, err := a.fold(ctx, h.Manifest, h.Epoch, func() uint64 { serial++; return serial })
	if err == nil {
		h.Manifest = m
	}
	return err
}

// ErrHeadMoved says that somebody else has written the head.
var ErrHeadMoved = errors.New("the cluster is alive, so nothing was changed")

// CopyHead copies the head, if there is one, to name. It must still have that ETag.
func (a *Archive) CopyHead(ctx context.Context, etag, name string) error {
	return a.Retry(ctx, func() error {
		data, found, err := a.bucket.Get(ctx, objname.Head)
		switch {
		case err != nil && !errors.Is(err, bucket.ErrNotFound):
			return err
		case found != etag:
			return ErrHeadMoved
		case etag == "":
			return nil
		}
		return a.put(ctx, name, data)
	})
}
