package archive

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// DefaultTransferBytes lets a restore keep a fast link busy. The shares below are
// sized for it, and shrink with a smaller TransferBytes.
const DefaultTransferBytes = 512 << 20

// tablesBytes bounds the decoded indexes and footers kept in memory. By default, two
// hours at 20 MB/s need about a third of it.
func (o *Options) tablesBytes() int64 { return o.TransferBytes / 8 }

// partBytes lets partsInFlight parts fit in a quarter of TransferBytes. Parts larger
// than the default's would only leave a restore fewer to read at once.
func (o *Options) partBytes() int {
	return int(min(o.TransferBytes, DefaultTransferBytes) / 4 / PartsInFlight)
}

// spanBytes bounds one request for values, so that half of TransferBytes keeps many in flight.
func (o *Options) spanBytes() int64 { return o.TransferBytes / 64 }

// packerBytes is the largest packer that is kept. It has room for a part that does not compress.
func (o *Options) packerBytes() int64 { return int64(o.partBytes()) * 3 / 2 }

// mergeBytes bounds the indexes that one fold merges, and the footers that it takes
// in, by their keysCost.
func (o *Options) mergeBytes() int64 { return min(o.TransferBytes, DefaultTransferBytes) / 16 }

// decodeAhead is how many chunks a restore is decoding, or has decoded before their
// turn. More than a dozen gain nothing. Each is taken to need twice the entries of a
// full chunk, since it is copied once.
func (o *Options) decodeAhead() int {
	const chunkBytes, chunksMax = 32 << 20, 12
	return int(min(max(o.TransferBytes/chunkBytes, 1), chunksMax))
}

// A budget is memory that concurrent calls wait their turn for.
type budget struct {
	bytes int64
	free  *semaphore.Weighted // nil where no call may wait for another
}

func newBudget(o Options, bytes int64) budget {
	if o.Parallelism == 1 {
		return budget{}
	}
	return budget{bytes, semaphore.NewWeighted(bytes)}
}

// acquire waits for so many bytes, or for the whole budget if that is less.
func (b budget) acquire(ctx context.Context, bytes int64) (release func(), err error) {
	if b.free == nil {
		return func() {}, nil
	}
	bytes = min(bytes, b.bytes)
	if err := b.free.Acquire(ctx, bytes); err != nil {
		return nil, err
	}
	return func() { b.free.Release(bytes) }, nil
}

// orderedBuildsMax bounds the memory that a follower gives to its leader's chunks. One that is built takes far less.
const orderedBuildsMax = 6

// AdmitBuild waits until such a chunk may be built.
func (a *Archive) AdmitBuild(ctx context.Context) (release func(), err error) {
	return a.building.acquire(ctx, 1)
}

// largeBlockBytes is more than a reader of history decodes ahead of itself. A record is never
// split, so a block is larger if it ends with a long entry, or with a deletion of many keys.
const largeBlockBytes = 4 * wholeBytesMax

// Admit waits until p may be decoded. Large blocks share a budget, so that many readers
// of one take turns. The reader calls release once it has done with the records, and
// must not call Admit again before.
func (a *Archive) Admit(ctx context.Context, p Packed) (release func(), err error) {
	if p.DecodedBytes() <= largeBlockBytes {
		return func() {}, nil
	}
	return a.decoding.acquire(ctx, int64(p.DecodedBytes()))
}
