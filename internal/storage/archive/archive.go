// Package archive owns the objects in the bucket. It writes and reads chunks, indexes and
// snapshots, restores a state from them, and deletes them once they are no longer needed.
// docs/reference/formats/bucket.md describes the objects.
//
// Every byte that the package returns has passed a checksum that also covers the object's name
// and the offset. Damage therefore causes an error that names the object, and never a wrong
// answer or a gap. The package does not decide who may write: its caller puts the head, and a
// [Maintainer] changes the head only through the [Holder] of the leader lease.
//
// All calls block. With an Options.Parallelism of 1, no call starts a goroutine or waits for
// another call, and the clock comes only from Options. That lets the simulation run this
// package deterministically.
//
// The files are grouped by task:
//
//   - Formats: names.go, section.go, chunk.go, table.go, keys.go, snapshot.go, inline.go.
//   - Reading history and values: history.go, values.go, locate.go, download.go, cache.go.
//   - The backlog on the local disk: spill.go.
//   - Restoring a state: restore.go, replay.go, timestamps.go, fork.go.
//   - The leader's maintenance: maintainer.go, index.go, age.go, gc.go.
//   - Damage and disasters: damage.go, verify.go, loss.go, savedlog.go, recover.go,
//     rebuild.go, branches.go.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/memory"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

var (
	// ErrGone says that an object was deleted after a newer head dropped it.
	// Read the head again.
	ErrGone = errors.New("object is gone")
	// ErrNoCluster says that there is neither a head nor any other trace of a cluster.
	ErrNoCluster = errors.New("the bucket holds no cluster: check the URL's prefix")
	// ErrNotRetained says that the requested revision, time or value lies outside the history
	// that the manifest covers.
	ErrNotRetained = errors.New("not in the retained history")
)

// Options tune an Archive. No option changes the result of a call, and the zero value of each
// selects its default.
type Options struct {
	// Parallelism bounds the requests that one call has in flight.
	Parallelism int
	// Transfers is the memory account for downloads in flight, for the parts of a snapshot
	// that is being written, and for buffers that are kept for reuse. Its maximum, 1 GiB by
	// default, also determines the sizes in budget.go.
	Transfers *memory.Account
	// Tables is the memory account for the cache of decoded indexes and footers. The default
	// is 64 MiB. Two hours of history at 20 MB/s need about a third of that.
	Tables *memory.Account
	// CacheDir is the directory in which up to CacheBytes of downloaded history are cached.
	// The cache is off unless both are set.
	CacheDir   string
	CacheBytes int64
	// DiskFreeBytes, if not nil, measures the free space on the cache's disk. The cache then
	// leaves room for the local log: see TrimCache.
	DiskFreeBytes func() (int64, error)
	// Spill, if not nil, holds the chunks that wait on the local disk for the bucket.
	Spill *Spill
	// BlockBytes and PartBytes are the sizes, before compression, at which a
	// chunk's block and a snapshot's part end. BlockBytes is at most 4 MiB.
	BlockBytes, PartBytes int

	// Now defaults to time.Now. A Maintainer uses only the differences between its readings,
	// so it must be monotonic, as time.Now is.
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

	// chunkPackers is the number of packers kept for reuse, and so the number of chunks that
	// can be uploaded at once without allocating.
	chunkPackers = 4
)

// An Archive is one cluster's bucket. It is safe for concurrent use.
type Archive struct {
	bucket bucket.Bucket
	opts   Options
	cache  *diskCache
	tables *lru[string, *table] // by object name

	packers   freeList[packer] // for PutChunk
	fetching  *memory.Account  // limits the downloads in flight; their callers are charged for the memory
	decoding  *memory.Account  // limits the large blocks being decoded: see Admit
	unpacking chan struct{}    // a semaphore for the value searches that are decompressing a block
	scratches sync.Pool        // of *Scratch, for those searches
	downloads downloads
	damage    damageReports
}

// New returns the archive in b. It empties the cache, and makes no request.
func New(b bucket.Bucket, o Options) *Archive {
	o.Parallelism = cmp.Or(o.Parallelism, defaultParallelism)
	o.Transfers = cmp.Or(o.Transfers, memory.New("transfers", 2*fullTransferBytes))
	o.Tables = cmp.Or(o.Tables, memory.New("tables", 64<<20))
	o.BlockBytes = min(cmp.Or(o.BlockBytes, defaultBlockBytes), wholeBytesMax)
	o.PartBytes = cmp.Or(o.PartBytes, o.partBytes())
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.Now == nil {
		o.Now = time.Now
	}
	if o.Sleep == nil {
		o.Sleep = wait.Sleep
	}
	return &Archive{
		bucket: b,
		opts:   o,
		cache:  newDiskCache(o.CacheDir, o.CacheBytes, o.DiskFreeBytes),
		tables: newLRU[string, *table](o.Tables),

		packers:  make(freeList[packer], chunkPackers),
		fetching: memory.New("downloads", o.transferBytes()),
		decoding: o.Transfers.Part(o.transferBytes() / 2),

		unpacking: make(chan struct{}, decodersMax),
		scratches: sync.Pool{New: func() any { return new(Scratch) }},
	}
}

// ReadHead makes one attempt to read the head. It returns the zero Version if there is no
// head. If the head is corrupt, it returns head.Damaged and a Version in which only the ETag
// is set.
func (a *Archive) ReadHead(ctx context.Context) (head.Version, error) {
	data, etag, err := a.bucket.Get(ctx, headName)
	if errors.Is(err, bucket.ErrNotFound) {
		return head.Version{}, nil
	}
	if err != nil {
		return head.Version{}, fmt.Errorf("read the head: %w", err)
	}
	h, err := head.Decode(data)
	if errors.Is(err, codec.ErrCorrupt) {
		return head.Version{ETag: etag}, fmt.Errorf("%w: %w", head.Damaged, err)
	}
	if err != nil {
		return head.Version{}, err
	}
	return head.Version{Head: h, ETag: etag}, nil
}

// CurrentHead is ReadHead with retries.
func (a *Archive) CurrentHead(ctx context.Context) (v head.Version, err error) {
	err = a.retry(ctx, func() error {
		v, err = a.ReadHead(ctx)
		return err
	})
	return v, err
}

// ExistingHead is CurrentHead for callers that require a cluster. It returns ErrNoCluster for
// an empty bucket, and a head.Loss if the head is missing or damaged.
func (a *Archive) ExistingHead(ctx context.Context) (head.Version, error) {
	v, err := a.CurrentHead(ctx)
	if err == nil && v.Counter == 0 {
		v, err = a.CheckedHead(ctx)
	}
	switch {
	case head.IsLoss(err):
		return v, fmt.Errorf("%w. %s", err, head.Remedy)
	case err == nil && v.Counter == 0:
		return v, ErrNoCluster
	}
	return v, err
}

// PutHead makes one attempt to replace the head whose ETag is over. If over is empty, it
// creates the first head.
func (a *Archive) PutHead(ctx context.Context, h head.Head, over string) (etag string, err error) {
	etag, err = a.bucket.Put(ctx, headName, h.Encode(), bucket.Condition{Absent: over == "", ETag: over})
	if err != nil {
		return "", fmt.Errorf("put the head: %w", err)
	}
	return etag, nil
}

// PutNode makes one attempt to write a node's record.
func (a *Archive) PutNode(ctx context.Context, n head.Node) error {
	return a.put(ctx, NodeName(n.Seen.Cluster, n.Name), n.Encode())
}

// PublishNode is PutNode with retries.
func (a *Archive) PublishNode(ctx context.Context, n head.Node) error {
	return a.retry(ctx, func() error { return a.PutNode(ctx, n) })
}

// CurrentNodes is ReadNodes with retries.
func (a *Archive) CurrentNodes(ctx context.Context, cluster uint64) (nodes []head.Node, err error) {
	err = a.retry(ctx, func() error {
		nodes, err = a.ReadNodes(ctx, cluster, nil)
		return err
	})
	return nodes, err
}

// ReadNodes returns the nodes' records, sorted by name. It reads the records of the known
// nodes while it lists the others, so it takes one round trip if known is complete. Missing
// and corrupt records are skipped. If it returns an error, it also returns the records that it
// did read.
func (a *Archive) ReadNodes(ctx context.Context, cluster uint64, known []string) ([]head.Node, error) {
	type answer struct {
		node   head.Node
		listed []bucket.Object
		err    error
	}
	var (
		nodes    []head.Node
		listed   []bucket.Object
		failures []error
	)
	// In names, the empty name stands for the listing, so that it runs in parallel with the
	// reads.
	read := func(names []string) {
		failures = append(failures, pipeline(ctx, a, names, nil, func(ctx context.Context, name string) (r answer, _ error) {
			if name == "" {
				r.listed, r.err = a.bucket.List(ctx, folder(nodesPrefix, cluster))
			} else {
				r.node, r.err = a.ReadNode(ctx, cluster, name)
			}
			return r, nil
		}, func(r answer) error {
			listed = append(listed, r.listed...)
			if r.node.Name != "" {
				nodes = append(nodes, r.node)
			}
			if !errors.Is(r.err, bucket.ErrNotFound) && !errors.Is(r.err, codec.ErrCorrupt) {
				failures = append(failures, r.err)
			}
			return nil
		}))
	}
	first := slices.Compact(slices.Sorted(slices.Values(append([]string{""}, known...))))
	read(first)
	var unknown []string
	for _, o := range listed {
		if name := o.Name[len(folder(nodesPrefix, cluster)):]; !slices.Contains(first, name) {
			unknown = append(unknown, name)
		}
	}
	read(unknown)
	slices.SortFunc(nodes, func(x, y head.Node) int { return cmp.Compare(x.Name, y.Name) })
	return nodes, errors.Join(failures...)
}

// ReadNode makes one attempt to read a node's record.
func (a *Archive) ReadNode(ctx context.Context, cluster uint64, name string) (head.Node, error) {
	data, _, err := a.bucket.Get(ctx, NodeName(cluster, name))
	if err != nil {
		return head.Node{}, err
	}
	n, err := head.DecodeNode(data)
	if err == nil && (n.Name != name || n.Seen.Cluster != cluster) {
		return head.Node{}, fmt.Errorf("%w: %s is the record of %q in cluster %x", codec.ErrCorrupt, NodeName(cluster, name), n.Name, n.Seen.Cluster)
	}
	return n, err
}

// PutChunk makes one attempt to upload a chunk of records, which must not be empty and must
// follow the position after. A large previous value is stored if it is loaded and its record's
// StoresPrevious is true. Repeating the call never writes different bytes to the same name.
func (a *Archive) PutChunk(ctx context.Context, cluster uint64, epoch entry.Epoch, after entry.Position, records []entry.Record) (head.Chunk, error) {
	p := a.packers.get()
	a.opts.Transfers.Shrink(p.bytes()) // while a chunk is being uploaded, the caller accounts for it
	footer := p.packChunk(cluster, epoch, after, records, a.opts.BlockBytes)
	c := footer.chunks[0].Chunk
	if err := a.put(ctx, p.name, p.object); err != nil {
		return head.Chunk{}, err
	}
	if p.recycle(a.packers, a.opts.packerBytes()) {
		a.opts.Transfers.Force(p.bytes())
	}
	// Cache the footer, because the Maintainer will soon need it to build an index.
	a.tables.add(ChunkName(c), footer, footer.size())
	return c, nil
}

func (a *Archive) put(ctx context.Context, name string, data []byte) error {
	if _, err := a.bucket.Put(ctx, name, data, bucket.Condition{}); err != nil {
		return fmt.Errorf("put %s: %w", name, err)
	}
	return nil
}
