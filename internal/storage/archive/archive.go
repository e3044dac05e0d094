// Package archive owns what is in the bucket: it writes and reads chunks,
// indexes and snapshots, rebuilds a state from them, and deletes them when their
// time has passed. docs/reference/formats/bucket.md describes the objects.
//
// Every byte that it hands out has passed a checksum which binds it to its
// object and offset, so damage costs an error that names the object, never a
// wrong answer or a gap. It decides nothing about who may write: the head is put
// by its caller, and a [Maintainer] acts only through the [Holder] of the lease.
//
// The packages in this folder have the work that is not a running node's: bootstrap,
// identity, rebuild, revisions, spool and verify build on an Archive, which itself
// builds on chain, objname and roster.
//
// All calls block. With a Parallelism of 1 none starts a goroutine or waits for
// another call, and time passes only through Options, so a simulation can run it.
package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/roster"
)

var (
	// ErrGone says that an object was deleted after a newer head dropped it.
	// Read the head again.
	ErrGone = errors.New("object is gone")
	// ErrNoHead says that the head was missing at one read, so that nothing could be judged by it.
	ErrNoHead = errors.New("the head has gone missing meanwhile")
	// ErrNoCluster says that there is neither a head nor any other trace of a cluster.
	ErrNoCluster = errors.New("the bucket holds no cluster: check the URL's prefix")
	// ErrNotRetained says that what was asked for lies outside the manifest's history.
	ErrNotRetained = errors.New("not in the retained history")
	// ErrValueLost says that a keeper gave up a snapshot, since neither the bucket nor any node that it reaches has a value.
	ErrValueLost = errors.New("no snapshot can be taken")
)

// Options tune an Archive. None changes an answer, and the zero value of each
// stands for its default.
type Options struct {
	// URL names the bucket. Only the cluster's identity depends on it, and without it a new cluster gets that from its first node.
	URL string
	// Keys encrypt the objects. A head or an object that they do not go with gives a crypt.Mismatch.
	Keys *crypt.Ring
	// WithoutData is for a caller that reads no keys or values, and so may read any head without Keys.
	WithoutData bool
	// Parallelism bounds the requests that one call has in flight.
	Parallelism int
	// TransferBytes bounds the memory of the downloads that one call has under way.
	// All else that the archive holds is bounded by a share of it: see budget.go.
	TransferBytes int64
	// CacheDir holds up to CacheBytes of history that was read from the bucket.
	// Without both there is no cache.
	CacheDir   string
	CacheBytes int64
	// DiskFreeBytes, if not nil, measures the free space on the cache's disk. The
	// cache then leaves some of it to others: see TrimCache.
	DiskFreeBytes func() (int64, error)
	// DiskTimeout is how long a reader waits for that disk before it does without. By default it waits.
	DiskTimeout time.Duration
	// Spill, if not nil, holds the chunks that wait on the local disk for the bucket.
	Spill *Spill
	// BlockBytes and PartBytes are the sizes, before compression, at which a
	// chunk's block and a snapshot's part end. BlockBytes is at most 4 MiB.
	BlockBytes, PartBytes int

	// Open opens another bucket, in which a restored cluster finds its family's ledger of revisions.
	Open func(ctx context.Context, url string) (bucket.Bucket, error)

	// Now is time.Now. A keeper uses only the differences between its readings, which
	// must not jump, and in time.Now's do not.
	Now    func() time.Time
	Sleep  func(context.Context, time.Duration) error
	Logger *slog.Logger
	// Damaged, if not nil, is called each time that this archive finds a damaged object.
	Damaged func(object string)
}

const (
	// A restore makes thousands of small requests, each of which may take 300 ms.
	defaultParallelism = 256
	defaultBlockBytes  = 256 << 10

	// chunkPackers is how many chunks can be on their way up without making garbage.
	chunkPackers = 4
)

// An Archive is one cluster's bucket. It is safe for concurrent use.
type Archive struct {
	*roster.Roster

	bucket bucket.Bucket
	opts   Options
	cache  *diskCache
	tables *lru[string, *table] // by object name

	packers   freeList[packer] // of chunks
	objects   freeList[[]byte] // for those packers
	buffered  atomic.Int64     // see NoteBuffer
	fetching  budget           // for the downloads of history, by all callers together
	decoding  budget           // for large blocks
	building  budget           // counts the chunks that are being built for a leader
	downloads downloads
	uploads   uploads
	damage    damageReports

	sawSealed atomic.Bool // this process has saved or found a sealed log
	unnamed   unnamed
	reading   reading
	losses    losses
	partPutAt atomic.Pointer[time.Time] // when the last part of a snapshot was uploaded
}

// New returns the archive in b. It empties the cache, and makes no request.
func New(b bucket.Bucket, o Options) *Archive {
	o.Parallelism = cmp.Or(o.Parallelism, defaultParallelism)
	o.TransferBytes = cmp.Or(o.TransferBytes, DefaultTransferBytes)
	o.BlockBytes = min(cmp.Or(o.BlockBytes, defaultBlockBytes), wholeBytesMax)
	o.PartBytes = cmp.Or(o.PartBytes, o.partBytes())
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.Now == nil {
		o.Now = time.Now
	}
	if o.Sleep == nil {
		o.Sleep = wait.Sleep
	}
	a := &Archive{
		bucket: b,
		opts:   o,
		cache:  newDiskCache(o.CacheDir, o.CacheBytes, o.DiskFreeBytes, o.DiskTimeout),
		tables: newLRU[string, *table](o.tablesBytes()),

		damage:   damageReports{lostChunks: map[string]bool{}},
		uploads:  uploads{byKey: map[crypt.ID]int{}},
		packers:  make(freeList[packer], chunkPackers),
		objects:  make(freeList[[]byte], chunkPackers),
		fetching: newBudget(o, o.TransferBytes),
		decoding: newBudget(o, o.TransferBytes/2),
		building: newBudget(o, orderedBuildsMax),
	}
	a.Roster = roster.New(roster.Config{Bucket: b, Logger: o.Logger, Parallelism: o.Parallelism, Sleep: o.Sleep, ReadHead: a.ReadHead, CheckTraced: a.checkTraced})
	return a
}

// Bucket returns the bucket that a is in.
func (a *Archive) Bucket() bucket.Bucket { return a.bucket }

// Options returns a's, with the defaults filled in.
func (a *Archive) Options() Options { return a.opts }

// ReadHead makes one attempt to read the head. It returns the zero Version if
// there is none, and the ETag alone beside head.Damaged.
func (a *Archive) ReadHead(ctx context.Context) (head.Version, error) {
	data, etag, err := a.bucket.Get(ctx, objname.Head)
	if errors.Is(err, bucket.ErrNotFound) {
		return head.Version{}, nil
	}
	if err != nil {
		return head.Version{}, fmt.Errorf("read the head: %w", err)
	}
	h, err := head.Decode(data)
	if err != nil {
		// A head that is damaged or of another format stops a node, so the fault must be the object's, and not the path's.
		if again, _, err := a.bucket.Get(ctx, objname.Head); err != nil || !bytes.Equal(again, data) {
			return head.Version{}, errors.New("read the head: it came damaged, and not the same again")
		}
	}
	if errors.Is(err, codec.ErrCorrupt) {
		return head.Version{ETag: etag}, fmt.Errorf("%w: %w", head.Damaged, err)
	}
	if err == nil && !a.opts.WithoutData {
		err = a.opts.Keys.Follow(&h)
	}
	if err != nil {
		return head.Version{}, err
	}
	return head.Version{Head: h, ETag: etag, Earlier: head.IsEarlier(data)}, nil
}

// CurrentHead is ReadHead with retries.
func (a *Archive) CurrentHead(ctx context.Context) (v head.Version, err error) {
	err = a.Retry(ctx, func() error {
		v, err = a.ReadHead(ctx)
		return err
	})
	if errors.Is(err, crypt.ErrWrongKey) {
		err = a.explainWrongKey(ctx, err)
	}
	return v, err
}

// ExistingHead is CurrentHead for those to whom an empty bucket is a mistake.
func (a *Archive) ExistingHead(ctx context.Context) (head.Version, error) {
	v, err := a.CurrentHead(ctx)
	if err == nil && v.Counter == 0 {
		v, err = a.CheckedHead(ctx)
	}
	return v, explainHead(v, err)
}

// explainHead adds the remedy to a head.Loss, and makes an error of an empty bucket.
func explainHead(v head.Version, err error) error {
	switch {
	case head.IsLoss(err):
		return fmt.Errorf("%w. %s", err, head.Remedy)
	case err == nil && v.Counter == 0:
		return ErrNoCluster
	}
	return err
}

// PutHead makes one attempt to replace the head whose ETag is over or, if that
// is empty, to create the first.
func (a *Archive) PutHead(ctx context.Context, h head.Head, over string) (etag string, err error) {
	etag, err = a.bucket.Put(ctx, objname.Head, h.Encode(), bucket.Condition{Absent: over == "", ETag: over})
	if err != nil {
		return "", fmt.Errorf("put the head: %w", err)
	}
	return etag, nil
}

// CurrentNodes is ReadNodes with retries.
func (a *Archive) CurrentNodes(ctx context.Context, cluster uint64) (nodes []head.Node, err error) {
	err = a.Retry(ctx, func() error {
		nodes, err = a.ReadNodes(ctx, cluster)
		return err
	})
	return nodes, err
}

func (a *Archive) put(ctx context.Context, name string, data []byte) error {
	return a.putObject(ctx, name, data, bucket.Condition{})
}
