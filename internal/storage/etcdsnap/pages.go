package etcdsnap

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// bbolt trusts its pages. A wrong count in one silently drops keys, and a wrong link can loop until
// memory runs out. Its own Tx.Check ends the process at such a page. So a file without a hash is walked here first.

const (
	branchPage, leafPage = 1, 2
	// elementBytes describe each item of a page. The items' keys and values follow these descriptions, without gaps.
	elementBytes = 16
	// bucketHeaderBytes begin a bucket's value, with its root page. If that is 0, its only page follows.
	bucketHeaderBytes = 16
)

type pageHeader struct {
	ID          uint64
	Kind, Count uint16
	Overflow    uint32 // how many more pages it takes
}

type pageChecker struct {
	file io.ReaderAt
	header
	seen map[uint64]bool
}

// checkPages fails unless h leads to a tree of buckets, and each of those to a tree of values, in pages that are well formed.
func checkPages(ctx context.Context, f io.ReaderAt, h header) error {
	c := pageChecker{f, h, map[uint64]bool{0: true, 1: true}}
	return c.checkPage(ctx, h.Root, true)
}

func badPage(id uint64) error { return fmt.Errorf("%w: page %d is damaged", codec.ErrCorrupt, id) }

func (c *pageChecker) checkPage(ctx context.Context, id uint64, ofBuckets bool) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if id >= c.Pages {
		return badPage(id)
	}
	var h pageHeader
	offset := int64(id) * int64(c.PageBytes)
	if err := binary.Read(io.NewSectionReader(c.file, offset, pageHeaderBytes), binary.LittleEndian, &h); err != nil {
		return err
	}
	for p := id; p <= id+uint64(h.Overflow); p++ {
		if h.ID != id || p >= c.Pages || c.seen[p] {
			return badPage(id)
		}
		c.seen[p] = true
	}
	page := make([]byte, (int64(h.Overflow)+1)*int64(c.PageBytes))
	if _, err := c.file.ReadAt(page, offset); err != nil {
		return err
	}
	return c.checkItems(ctx, id, page, ofBuckets)
}

func (c *pageChecker) checkItems(ctx context.Context, id uint64, page []byte, ofBuckets bool) (err error) {
	var h pageHeader
	_, _ = binary.Decode(page, binary.LittleEndian, &h) // one that is too short has no kind
	end := pageHeaderBytes + elementBytes*int64(h.Count)
	if h.Kind != leafPage && (h.Kind != branchPage || h.Count == 0) || end > int64(len(page)) {
		return badPage(id)
	}
	for i := int64(0); i < int64(h.Count) && err == nil; i++ {
		at := pageHeaderBytes + elementBytes*i
		field := func(n int64) int64 { return int64(binary.LittleEndian.Uint32(page[at+4*n:])) }
		flags, start, keyBytes, valueBytes := field(0), field(1), field(2), field(3)
		if h.Kind == branchPage {
			start, keyBytes, valueBytes = field(0), field(1), 0
		}
		if at+start != end || end+keyBytes+valueBytes > int64(len(page)) {
			return badPage(id)
		}
		end += keyBytes + valueBytes
		switch value := page[end-valueBytes : end]; {
		case h.Kind == branchPage:
			err = c.checkPage(ctx, binary.LittleEndian.Uint64(page[at+8:]), ofBuckets)
		case !ofBuckets && flags == 0:
		case !ofBuckets || flags != 1 || len(value) < bucketHeaderBytes:
			err = badPage(id)
		case binary.LittleEndian.Uint64(value) == 0:
			err = c.checkItems(ctx, id, value[bucketHeaderBytes:], false)
		default:
			err = c.checkPage(ctx, binary.LittleEndian.Uint64(value), false)
		}
	}
	return err
}
