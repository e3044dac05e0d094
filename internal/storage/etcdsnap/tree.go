package etcdsnap

import (
	"encoding/binary"
	"hash/fnv"
	"os"
)

// A database is made here page by page, and not by bbolt, so that it can be sent as it is made. Its headers
// come first and name its last page. So it is laid out from the sizes of its items, and then filled:
//
//	header, header, an empty list of free pages
//	for each bucket: its leaves, then each level of branches, up to its root
//	the tree of buckets, likewise

const (
	headerPage, freelistPage = 4, 16
	headerMagic              = 0xED0CDAED
	headerVersion            = 2
	freelistID               = 2
	// bucketFlag marks an item whose value is a bucket.
	bucketFlag = 1
	// A node takes more pages rather than leave over 1/slackDivisor of them empty.
	slackDivisor = 8
)

var pageBytes = os.Getpagesize()

// items are the keys and values of a tree, in the order of their keys.
type items interface {
	len() int
	size(i int) (keyBytes, valueBytes int)
	key(i int) []byte
	// append appends a key and its value. It is called for each item in turn.
	append(b []byte, i int) ([]byte, error)
}

type item struct{ key, value []byte }

// A list is items that are all in memory.
type list []item

func (l list) len() int              { return len(l) }
func (l list) size(i int) (int, int) { return len(l[i].key), len(l[i].value) }
func (l list) key(i int) []byte      { return l[i].key }
func (l list) append(b []byte, i int) ([]byte, error) {
	return append(append(b, l[i].key...), l[i].value...), nil
}

// A node is a run of pages, which holds the items from first up to end.
type node struct {
	pageHeader
	items      items
	first, end int
	flags      uint32 // of a leaf's items
	child      int    // the place in the layout of a branch's first child
}

// A layout is the nodes of a database, in the file's order.
type layout []node

// pages returns how many the database has so far.
func (l layout) pages() uint64 {
	if len(l) == 0 {
		return freelistID + 1
	}
	return l[len(l)-1].ID + uint64(l[len(l)-1].Overflow) + 1
}

// addTree returns the tree's root.
func (l *layout) addTree(leaves items, flags uint32) uint64 {
	level := len(*l)
	l.addLevel(leafPage, leaves, flags)
	for len(*l)-level > 1 {
		var firstKeys list
		for _, n := range (*l)[level:] {
			firstKeys = append(firstKeys, item{key: n.items.key(n.first)})
		}
		children := level
		level = len(*l)
		l.addLevel(branchPage, firstKeys, 0)
		for i := level; i < len(*l); i++ {
			(*l)[i].child = children + (*l)[i].first
		}
	}
	return (*l)[level].ID
}

// addLevel adds at least one node. bbolt needs two items in each, unless it is the only one.
func (l *layout) addLevel(kind uint16, all items, flags uint32) {
	weight := func(i int) int {
		keyBytes, valueBytes := all.size(i)
		return elementBytes + keyBytes + valueBytes
	}
	for first, count := 0, all.len(); ; {
		end, bytes := first, pageHeaderBytes
		for ; end < count; end++ {
			room := wholePages(bytes) * pageBytes
			if end-first >= 2 && count-end >= 2 && bytes+weight(end) > room && room-bytes <= room/slackDivisor {
				break
			}
			bytes += weight(end)
		}
		h := pageHeader{ID: l.pages(), Kind: kind, Count: uint16(end - first), Overflow: uint32(wholePages(bytes) - 1)}
		*l = append(*l, node{pageHeader: h, items: all, first: first, end: end, flags: flags})
		if first = end; first == count {
			return
		}
	}
}

func wholePages(bytes int) int { return (bytes + pageBytes - 1) / pageBytes }

// appendStart appends the pages before the first node. The last node must be the root of the tree of buckets.
func (l layout) appendStart(b []byte) []byte {
	for id := range uint64(2) {
		h := header{
			Magic: headerMagic, Version: headerVersion, PageBytes: uint32(pageBytes),
			Root: l[len(l)-1].ID, Freelist: freelistID, Pages: l.pages(), Transaction: id,
		}
		raw, _ := binary.Append(nil, binary.LittleEndian, h) // it fails only for other types
		raw = raw[:len(raw)-8]
		sum := fnv.New64a()
		sum.Write(raw)
		b = append(pageHeader{ID: id, Kind: headerPage}.append(b), raw...)
		b = fillPage(binary.LittleEndian.AppendUint64(b, sum.Sum64()))
	}
	return fillPage(pageHeader{ID: freelistID, Kind: freelistPage}.append(b))
}

func (h pageHeader) append(b []byte) []byte {
	le := binary.LittleEndian
	return le.AppendUint32(le.AppendUint16(le.AppendUint16(le.AppendUint64(b, h.ID), h.Kind), h.Count), h.Overflow)
}

func fillPage(b []byte) []byte {
	return append(b, make([]byte, wholePages(len(b))*pageBytes-len(b))...)
}

// appendNode appends n to b, which holds whole pages.
func (l layout) appendNode(b []byte, n *node) (_ []byte, err error) {
	le := binary.LittleEndian
	b = n.pageHeader.append(b)
	distance := elementBytes * int(n.Count) // from an item's description to its key
	for i := n.first; i < n.end; i++ {
		keyBytes, valueBytes := n.items.size(i)
		if n.Kind == branchPage {
			b = le.AppendUint64(le.AppendUint32(le.AppendUint32(b, uint32(distance)), uint32(keyBytes)), l[n.child+i-n.first].ID)
		} else {
			b = le.AppendUint32(le.AppendUint32(le.AppendUint32(le.AppendUint32(b, n.flags), uint32(distance)), uint32(keyBytes)), uint32(valueBytes))
		}
		distance += keyBytes + valueBytes - elementBytes
	}
	for i := n.first; i < n.end && err == nil; i++ {
		b, err = n.items.append(b, i)
	}
	return fillPage(b), err
}
