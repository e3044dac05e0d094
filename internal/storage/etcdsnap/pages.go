package etcdsnap

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// A database is read here, and not by bbolt. That maps its file, which so cannot be encrypted. It also trusts
// its pages: a wrong count in one silently drops keys, and a wrong link can loop until memory runs out.

const (
	branchPage, leafPage = 1, 2
	// elementBytes describe each item of a page. The items' keys and values follow these descriptions, without gaps.
	elementBytes = 16
	// bucketHeaderBytes begin a bucket's value, with its root page. If that is 0, its only page follows.
	bucketHeaderBytes = 16
	// A sound value may well end in endZerosMax zeros: a number does, and each of Kubernetes' objects ends in one.
	endZerosMax = 8
)

var errZeros = fmt.Errorf("%w: from inside a value on it has only zeros, as an interrupted copy does. "+
	"If that value does end in zeros, start etcd on the file and save a snapshot", codec.ErrCorrupt)

type pageHeader struct {
	ID          uint64
	Kind, Count uint16
	Overflow    uint32 // how many more pages it takes
}

// A database is a file whose buckets can be read.
type database struct {
	ctx  context.Context
	file io.ReaderAt
	header
	buckets map[string]stored
}

// A stored value has the place in the file at which it begins.
type stored struct {
	bytes  []byte
	offset int64
}

func openDatabase(ctx context.Context, f io.ReaderAt, h header) (*database, error) {
	d := &database{ctx, f, h, map[string]stored{}}
	w := d.newWalk(oldestFirst, func(name []byte, value stored) error {
		d.buckets[string(name)] = value
		return nil
	})
	w.flags = bucketFlag
	return d, w.page(h.Root)
}

func (d *database) has(bucket []byte) bool {
	_, ok := d.buckets[string(bucket)]
	return ok
}

// An order is that of a bucket's keys, or its reverse.
type order bool

const oldestFirst, newestFirst order = false, true

// each passes do the items of a bucket, which may be missing.
func (d *database) each(bucket []byte, o order, do func(key, value []byte) error) error {
	if !d.has(bucket) {
		return nil
	}
	return d.newWalk(o, func(key []byte, value stored) error { return do(key, value.bytes) }).bucket(d.buckets[string(bucket)])
}

// items returns the whole of a small bucket.
func (d *database) items(bucket []byte) (map[string][]byte, error) {
	items := map[string][]byte{}
	return items, d.each(bucket, oldestFirst, func(key, value []byte) error {
		items[string(key)] = value
		return nil
	})
}

// check stands in for a hash. It fails unless all buckets have pages that are well formed and their own, and no value reaches far past zerosFrom.
func (d *database) check(zerosFrom int64) error {
	w := d.newWalk(oldestFirst, func(_ []byte, value stored) error {
		if value.offset+int64(len(value.bytes)) > max(zerosFrom, value.offset)+endZerosMax {
			return errZeros
		}
		return nil
	})
	for _, bucket := range d.buckets {
		if err := w.bucket(bucket); err != nil {
			return err
		}
	}
	return nil
}

// A walk goes through trees of pages, and checks each page as it reads it.
type walk struct {
	*database
	order order
	flags uint32 // that each item must have
	do    func(key []byte, value stored) error
	seen  map[uint64]bool
}

func (d *database) newWalk(o order, do func([]byte, stored) error) *walk {
	return &walk{database: d, order: o, do: do, seen: map[uint64]bool{0: true, 1: true}}
}

func badPage(id uint64) error { return fmt.Errorf("%w: page %d is damaged", codec.ErrCorrupt, id) }

func (w *walk) bucket(b stored) error {
	if len(b.bytes) < bucketHeaderBytes {
		return badPage(w.Root)
	}
	if root := binary.LittleEndian.Uint64(b.bytes); root != 0 {
		return w.page(root)
	}
	return w.elements(w.Root, stored{b.bytes[bucketHeaderBytes:], b.offset + bucketHeaderBytes})
}

func (w *walk) page(id uint64) error {
	if err := w.ctx.Err(); err != nil {
		return err
	}
	if id >= w.Pages {
		return badPage(id)
	}
	offset, first := int64(id)*int64(w.PageBytes), make([]byte, w.PageBytes)
	if _, err := w.file.ReadAt(first, offset); err != nil {
		return err
	}
	var h pageHeader
	_, _ = binary.Decode(first, binary.LittleEndian, &h) // one that is too short has no id
	for p := id; p <= id+uint64(h.Overflow); p++ {
		if h.ID != id || p >= w.Pages || w.seen[p] {
			return badPage(id)
		}
		w.seen[p] = true
	}
	page := append(first, make([]byte, int64(h.Overflow)*int64(w.PageBytes))...)
	if h.Overflow > 0 {
		if _, err := w.file.ReadAt(page[len(first):], offset+int64(len(first))); err != nil {
			return err
		}
	}
	return w.elements(id, stored{page, offset})
}

// An element is an item of a leaf, or a branch's link to a child.
type element struct {
	key   []byte
	value stored
	child uint64
}

func (w *walk) elements(id uint64, page stored) (err error) {
	var h pageHeader
	_, _ = binary.Decode(page.bytes, binary.LittleEndian, &h) // one that is too short has no kind
	end := pageHeaderBytes + elementBytes*int64(h.Count)
	if h.Kind != leafPage && (h.Kind != branchPage || h.Count == 0) || end > int64(len(page.bytes)) {
		return badPage(id)
	}
	elements := make([]element, h.Count)
	for i := range elements {
		e, at := &elements[i], pageHeaderBytes+elementBytes*int64(i)
		field := func(n int64) int64 { return int64(binary.LittleEndian.Uint32(page.bytes[at+4*n:])) }
		flags, start, keyBytes, valueBytes := uint32(field(0)), field(1), field(2), field(3)
		if h.Kind == branchPage {
			flags, start, keyBytes, valueBytes, e.child = w.flags, field(0), field(1), 0, binary.LittleEndian.Uint64(page.bytes[at+8:])
		}
		if flags != w.flags || at+start != end || end+keyBytes+valueBytes > int64(len(page.bytes)) {
			return badPage(id)
		}
		e.key, e.value = page.bytes[end:][:keyBytes], stored{page.bytes[end+keyBytes:][:valueBytes], page.offset + end + keyBytes}
		if end += keyBytes + valueBytes; i > 0 && bytes.Compare(elements[i-1].key, e.key) >= 0 {
			return badPage(id)
		}
	}
	if w.order == newestFirst {
		slices.Reverse(elements)
	}
	for _, e := range elements {
		if h.Kind == branchPage {
			err = w.page(e.child)
		} else {
			err = w.do(e.key, e.value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
