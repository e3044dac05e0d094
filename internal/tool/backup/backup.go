// Package backup keeps a second copy of a cluster's history in another bucket, and reads it back.
// docs/reference/formats/backup.md describes the objects.
//
// A backup is the source's own chunks and snapshots, each checked on its way. No object is ever replaced, and nothing
// says how far the copy reaches: that follows from a listing. So there is no moment at which a kill leaves it
// inconsistent. Only what a head has named is copied, and only while that head's history passes through all that is there.
package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
)

const (
	markerName = "head"
	// spareMarkerName is for an operator to copy back, so that the backup does not hang on one object.
	spareMarkerName = "head.spare"
	// dataPrefix keeps the source's objects where not even `cairn recover` looks, should the marker be lost.
	dataPrefix     = "data/"
	finishedPrefix = "finished/"
	// Under these, empty objects are named by numbers: the ends of the source's blocks of
	// revisions, and the backup's last entry at each time that the source was seen to lack it.
	givenPrefix, partedPrefix = "given/", "parted/"

	// requestsMax bounds the small requests that are in flight together.
	requestsMax = 64
)

// A Backup is a bucket that holds one.
type Backup struct {
	head.Backup
	bucket bucket.Bucket
	opts   archive.Options
	data   *archive.Archive // the source's objects, without a head
}

func newBackup(b bucket.Bucket, o archive.Options) *Backup {
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	return &Backup{bucket: b, opts: o, data: archive.New(view{backup: b}, o)}
}

// Open returns the backup in b. Its archives get those options.
func Open(ctx context.Context, b bucket.Bucket, o archive.Options) (*Backup, error) {
	backup := newBackup(b, o)
	data, err := backup.get(ctx, markerName)
	if err == nil {
		backup.Backup, err = head.DecodeFromBackup[head.Backup](data)
	}
	if err != nil {
		return nil, fmt.Errorf("the backup's object %s: %w", markerName, err)
	}
	switch {
	case backup.Encrypted && o.Keys == nil:
		return nil, crypt.ErrNoKey
	case !backup.Encrypted && o.Keys != nil:
		return nil, crypt.ErrNotEncrypted
	}
	return backup, nil
}

// openFor returns the backup of h's cluster in b, which it begins if b is empty.
func openFor(ctx context.Context, b bucket.Bucket, o archive.Options, h *head.Head) (*Backup, error) {
	err := bootstrap.CheckNoCluster(ctx, archive.New(b, o))
	for _, name := range []string{spareMarkerName, markerName} {
		if err == nil {
			err = newBackup(b, o).put(ctx, name, head.EncodeForBackup(head.Backup{Cluster: h.Cluster, Lease: h.Lease, Replicas: h.Replicas, Encrypted: len(h.Encryption) > 0}))
		}
	}
	if err != nil && !errors.Is(err, head.ErrBackup) {
		return nil, err
	}
	backup, err := Open(ctx, b, o)
	if err == nil && backup.Cluster != h.Cluster {
		return nil, fmt.Errorf("it holds a backup of cluster %x, not of %x: give each cluster a prefix of its own", backup.Cluster, h.Cluster)
	}
	return backup, err
}

func (b *Backup) get(ctx context.Context, name string) (data []byte, err error) {
	err = b.data.Retry(ctx, func() error {
		data, _, err = b.bucket.Get(ctx, name)
		return err
	})
	return data, err
}

func (b *Backup) list(ctx context.Context, prefix string) (objects []bucket.Object, err error) {
	err = b.data.Retry(ctx, func() error {
		objects, err = b.bucket.List(ctx, prefix)
		return err
	})
	return objects, err
}

// put stores an object unless it is there. A store that forbids overwriting may say so by denying access.
func (b *Backup) put(ctx context.Context, name string, data []byte) error {
	return b.data.Retry(ctx, func() error {
		_, err := b.bucket.Put(ctx, name, data, bucket.Condition{Absent: true})
		if errors.Is(err, bucket.ErrConditionFailed) || errors.Is(err, bucket.ErrDenied) {
			if found, _ := b.list(ctx, name); len(found) > 0 && found[0].Name == name && found[0].Bytes == int64(len(data)) {
				return nil
			}
		}
		if err != nil {
			return fmt.Errorf("put %s in the backup: %w", name, err)
		}
		return nil
	})
}

func (b *Backup) delete(ctx context.Context, names []string) error {
	return each(ctx, len(names), func(ctx context.Context, i int) error {
		if err := b.data.Retry(ctx, func() error { return b.bucket.Delete(ctx, names[i]) }); err != nil {
			return fmt.Errorf("delete %s from the backup: %w", names[i], err)
		}
		return nil
	})
}

func each(ctx context.Context, n int, request func(context.Context, int) error) error {
	group, inner := errgroup.WithContext(ctx)
	group.SetLimit(requestsMax)
	for i := 0; i < n && inner.Err() == nil; i++ {
		group.Go(func() error { return request(inner, i) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func finishedName(s head.Snapshot) string {
	return fmt.Sprintf("%s%016d.e%d.%d", finishedPrefix, s.At.Index, s.Epoch, s.Serial)
}

// survey lists the backup.
func (b *Backup) survey(ctx context.Context) (c catalog, _ error) {
	finished, err := b.list(ctx, finishedPrefix)
	if err != nil {
		return c, err
	}
	bases := make([]base, len(finished))
	if err := each(ctx, len(finished), func(ctx context.Context, i int) error {
		data, err := b.get(ctx, finished[i].Name)
		if bases[i].finished = finished[i].Modified; err == nil {
			bases[i].Snapshot, err = head.DecodeFromBackup[head.Snapshot](data)
		}
		if errors.Is(err, codec.ErrCorrupt) || errors.Is(err, bucket.ErrNotFound) {
			b.opts.Logger.Warn("passing over a snapshot of the backup", "object", finished[i].Name, "error", err)
			return nil
		}
		return err
	}); err != nil {
		return c, err
	}
	for _, s := range bases {
		if s.Cluster == b.Cluster {
			c.addBase(s)
		}
	}
	chunks, err := b.data.ListChunks(ctx, b.Cluster)
	for _, l := range chunks {
		c.addChunk(l)
	}
	return c, err
}

// entryAt returns the position and the time of an entry at which a chunk or a snapshot of c's ends. They are zero if that is damaged.
func (b *Backup) entryAt(ctx context.Context, c *catalog, index entry.Index) (_ entry.Position, wall int64, _ error) {
	for _, s := range c.bases {
		if s.At.Index == index {
			return s.At, s.Wall, nil
		}
	}
	for i, l := range c.chunks {
		if l.Last == index {
			described, err := b.data.DescribeChunks(ctx, c.chunks[i:i+1])
			if err != nil {
				return entry.Position{}, 0, err
			}
			return described[0].Last, described[0].Wall, nil
		}
	}
	return entry.Position{}, 0, nil
}

// note records a number under a prefix.
func (b *Backup) note(ctx context.Context, prefix string, number int64) error {
	return b.put(ctx, fmt.Sprintf("%s%019d", prefix, number), nil)
}

// noted returns the highest number under a prefix, or 0.
func (b *Backup) noted(ctx context.Context, prefix string) (end int64, _ error) {
	objects, err := b.list(ctx, prefix)
	for _, o := range objects {
		if n, err := strconv.ParseInt(strings.TrimPrefix(o.Name, prefix), 10, 64); err == nil {
			end = max(end, n)
		}
	}
	return end, err
}
