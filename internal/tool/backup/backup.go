// Package backup keeps a second copy of a cluster's history in another bucket, and reads it back.
// docs/reference/formats/backup.md describes the objects.
//
// A backup is the source's own chunks and snapshots, each checked on its way. No object is ever overwritten, and how far
// the copy reaches follows from a listing. So there is no moment at which a kill leaves it inconsistent. What has been
// reported is noted first, so that a listing which falls short of it shows a loss.
// Only what a head has named is copied, and only while that head's history passes through all that is there.
package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"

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

	// requestsMax bounds the small requests that are in flight together.
	requestsMax = 64
)

// A Backup is a bucket that holds one.
type Backup struct {
	head.Backup
	bucket *replacements
	opts   archive.Options
	data   *archive.Archive // the source's objects, without a head
}

func newBackup(b bucket.Bucket, o archive.Options) *Backup {
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	r := &replacements{Bucket: b, last: map[string]replacement{}}
	return &Backup{bucket: r, opts: o, data: archive.New(view{backup: r}, o)}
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
	if err == nil {
		err = newBackup(b, o).putMarkers(ctx, head.Backup{Cluster: h.Cluster, Lease: h.Lease, Replicas: h.Replicas, Encrypted: len(h.Encryption) > 0})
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

func (b *Backup) putMarkers(ctx context.Context, marker head.Backup) error {
	for _, name := range []string{spareMarkerName, markerName} {
		if err := b.putMarker(ctx, name, marker); err != nil {
			return err
		}
	}
	return nil
}

func (b *Backup) putMarker(ctx context.Context, name string, marker head.Backup) error {
	err := b.putNew(ctx, name, head.EncodeForBackup(marker))
	if errors.Is(err, errTaken) {
		return b.checkMarker(ctx, name) // another copier may have put it, with other settings
	}
	return err
}

// CheckSpare fails if the copy of the marker is damaged or, with bucket.ErrNotFound, missing. The first release put none.
func (b *Backup) CheckSpare(ctx context.Context) error { return b.checkMarker(ctx, spareMarkerName) }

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

func (b *Backup) loadReplacements(ctx context.Context) error {
	return b.data.Retry(ctx, func() error { return b.bucket.load(ctx) })
}

// checkMarker fails if that copy of the marker is missing or damaged.
func (b *Backup) checkMarker(ctx context.Context, name string) error {
	data, err := b.get(ctx, name)
	if err != nil {
		return err
	}
	if _, err := head.DecodeFromBackup[head.Backup](data); err != nil {
		return fmt.Errorf("the backup's %s %w", name, errSpoiled)
	}
	return nil
}

var (
	// ErrNotStored says that a put to the backup has failed, as when it is full.
	ErrNotStored = errors.New("the backup could not store")
	// errSpoiled says that an object in the backup stands where a sound one should go.
	errSpoiled = errors.New("is damaged, and a backup overwrites nothing: delete that object, or begin another backup in a new prefix")
	errTaken   = errors.New("an object of that name has other bytes")
)

// put stores an object. If one with other bytes is in the way, it stores a replacement.
func (b *Backup) put(ctx context.Context, name string, data []byte) error {
	if err := b.putNew(ctx, storedName(name, b.bucket.serial(name)), data); !errors.Is(err, errTaken) {
		return err
	}
	return b.bucket.replace(name, len(data), func(stored string) error { return b.putNew(ctx, stored, data) })
}

// putNew returns errTaken unless the name is free, or has those bytes. A store that forbids overwriting may say so by denying access.
func (b *Backup) putNew(ctx context.Context, stored string, data []byte) error {
	var taken bool
	err := b.data.Retry(ctx, func() error {
		_, err := b.bucket.Bucket.Put(ctx, stored, data, bucket.Condition{Absent: true})
		if errors.Is(err, bucket.ErrConditionFailed) || errors.Is(err, bucket.ErrDenied) {
			if found, _, failed := b.bucket.Bucket.Get(ctx, stored); failed == nil {
				taken, err = !bytes.Equal(found, data), nil
			} else if !errors.Is(failed, bucket.ErrNotFound) {
				err = failed
			}
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("%w %s: %w", ErrNotStored, stored, err)
	}
	if taken {
		return errTaken
	}
	return nil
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

// finishedAt returns the entry of the snapshot that an object under finishedPrefix describes.
func finishedAt(name string) (index entry.Index, ok bool) {
	_, err := fmt.Sscanf(name, finishedPrefix+"%d.", &index)
	return index, err == nil
}

// describe reads objects under finishedPrefix.
func (b *Backup) describe(ctx context.Context, finished []bucket.Object) (bases []base, spoiled []archive.Listed, _ error) {
	read, corrupt := make([]base, len(finished)), make([]bool, len(finished))
	err := each(ctx, len(finished), func(ctx context.Context, i int) error {
		data, err := b.get(ctx, finished[i].Name)
		if err == nil {
			read[i], err = head.DecodeFromBackup[head.Snapshot](data)
		}
		if corrupt[i] = errors.Is(err, codec.ErrCorrupt); corrupt[i] || errors.Is(err, bucket.ErrNotFound) {
			return nil
		}
		return err
	})
	for i, s := range read {
		if s.Cluster == b.Cluster {
			bases = append(bases, s)
		} else if index, ok := finishedAt(finished[i].Name); ok && corrupt[i] {
			spoiled = append(spoiled, archive.Listed{Object: finished[i], Last: index})
		}
	}
	return bases, spoiled, err
}

// survey lists the backup. A copier may be at work, so it reads what was claimed before what is there, and what has expired after.
func (b *Backup) survey(ctx context.Context) (c catalog, err error) {
	if c.claims, err = b.claims(ctx); err != nil {
		return c, err
	}
	if err := b.loadReplacements(ctx); err != nil {
		return c, err
	}
	finished, err := b.list(ctx, finishedPrefix)
	if err != nil {
		return c, err
	}
	bases, spoiled, err := b.describe(ctx, finished)
	if err != nil {
		return c, err
	}
	c.spoiled = spoiled
	for _, s := range bases {
		c.addBase(s)
	}
	chunks, err := b.data.ListChunks(ctx, b.Cluster)
	if err != nil {
		return c, err
	}
	for _, l := range chunks {
		c.addChunk(l)
	}
	if len(c.claims) > 0 && c.claims[0].through == 0 {
		c.addBase(origin)
	}
	c.expired, err = b.expired(ctx)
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
