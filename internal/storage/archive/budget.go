package archive

import (
	"context"

	"github.com/cairn-kv/cairn/internal/base/memory"
)

// fullTransferBytes is enough bytes in flight for a restore to keep a fast link busy. The
// sizes below are tuned for it, and shrink if Options.Transfers is smaller.
const fullTransferBytes = 512 << 20

// transferBytes bounds the bytes that one call has in flight. It is half of the account,
// because a restore loads a snapshot and reads chunks at the same time.
func (o *Options) transferBytes() int64 { return o.Transfers.Max() / 2 }

// partBytes is the default size of a snapshot's part, chosen so that partsInFlight parts fit
// in a quarter of transferBytes. It does not grow beyond the default, because larger parts
// would give a restore fewer to read in parallel.
func (o *Options) partBytes() int {
	return int(min(o.transferBytes(), fullTransferBytes) / 4 / partsInFlight)
}

// spanBytes bounds one request for values. It is small enough that many requests fit in half
// of transferBytes.
func (o *Options) spanBytes() int64 { return o.transferBytes() / 64 }

// packerBytes is the size of the largest packer that is kept for reuse. It has room for a part
// that does not compress.
func (o *Options) packerBytes() int64 { return int64(o.partBytes()) * 3 / 2 }

// mergeBytes bounds both the indexes and the footers that are merged into one new index. They
// become several times larger when they are decoded.
func (o *Options) mergeBytes() int64 { return min(o.transferBytes(), fullTransferBytes) / 16 }

// decodeAhead is how many chunks a restore may decode ahead of the one that it is applying.
// More than a dozen gain nothing. Each is assumed to need twice the size of a full chunk's
// entries, because they are copied once.
func (o *Options) decodeAhead() int {
	const chunkBytes, chunksMax = 32 << 20, 12
	return int(min(max(o.transferBytes()/chunkBytes, 1), chunksMax))
}

// grow waits until account has room for bytes, and charges it. With a Parallelism of 1 it does
// nothing, because no call may then wait for another.
func (a *Archive) grow(ctx context.Context, account *memory.Account, bytes int64) (shrink func(), err error) {
	if a.opts.Parallelism == 1 {
		return func() {}, nil
	}
	if err := account.Grow(ctx, bytes); err != nil {
		return nil, err
	}
	return func() { account.Shrink(bytes) }, nil
}

// largeBlockBytes is the decoded size above which a block must be admitted. It is more than a
// reader of history decodes ahead. Records are never split, so a block can be that large if it
// ends with a long entry or with a deletion of many keys.
const largeBlockBytes = 4 * wholeBytesMax

// Admit waits until p may be decoded. Large blocks share a memory budget, so that many readers
// do not all decode one at the same time. The reader calls release when it no longer needs the
// records, and must not call Admit again before then.
func (a *Archive) Admit(ctx context.Context, p Packed) (release func(), err error) {
	if p.DecodedBytes() <= largeBlockBytes {
		return func() {}, nil
	}
	return a.grow(ctx, a.decoding, int64(p.DecodedBytes()))
}
