package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A keyTree is the tree of a state's keys, made quick for one key at a time.
//
// Among millions of keys, the cost of a search is its waits for memory, and each
// key that it compares is three pointers away. So a node notes the first bit in which
// each of its keys differs from the one before. Those critical bits are a Patricia
// trie: they lead to the one key that has most in common with the key sought, and
// comparing with that one places it among all the others. This is Ferguson's bit-tree
// (CACM 35.6, 1992); journal/210-one-key-for-each-node.md has the measurements.
type keyTree struct{ tree[*entry.KeyValue] }

type (
	keyNode = node[*entry.KeyValue]
	keyEdit = edit[*entry.KeyValue]
)

// criticalBits has at i the critical bit of a node's keys i and i+1.
type criticalBits struct {
	at    [fanout - 1]uint32
	known bool // false only in a node that no state has yet
}

// Bits are numbered in order of significance, 16 to a byte. The first 7 are unused,
// and the next is set if the key has that byte at all, so a prefix sorts first.
const (
	bitsPerByte = 16
	hasByte     = 1 << 8
	noBit       = math.MaxUint32
)

func symbol(key []byte, i int) uint16 {
	if i < len(key) {
		return hasByte | uint16(key[i])
	}
	return 0
}

func hasBit(key []byte, bit uint32) bool {
	return symbol(key, int(bit/bitsPerByte))<<(bit%bitsPerByte)&0x8000 != 0
}

// criticalBit returns the first bit in which two keys differ, or noBit.
func criticalBit(a, b []byte) uint32 {
	i, shorter := 0, min(len(a), len(b))
	for i+8 <= shorter && binary.LittleEndian.Uint64(a[i:]) == binary.LittleEndian.Uint64(b[i:]) {
		i += 8
	}
	for i < shorter && a[i] == b[i] {
		i++
	}
	if difference := symbol(a, i) ^ symbol(b, i); difference != 0 {
		return uint32(i*bitsPerByte + bits.LeadingZeros16(difference))
	}
	return noBit
}

// slot returns a leaf's i'th item, or the first item under another node's i'th child.
func slot(n *keyNode, i int) *entry.KeyValue {
	if n.children == nil {
		return n.items[i]
	}
	return n.children[i].first
}

// floor returns n's last slot that is not after key, or -1, and whether it is key.
func floor(n *keyNode, key []byte) (i int, found bool) {
	critical := n.critical.at[:n.width()-1]
	// A clear bit rules out the slots that follow, up to the next more significant bit.
	ruledOut := uint32(noBit)
	for j, bit := range critical {
		if bit < ruledOut {
			if ruledOut = bit; hasBit(key, bit) {
				i, ruledOut = j+1, noBit
			}
		}
	}
	bit := criticalBit(key, slot(n, i).Key)
	if bit == noBit {
		return i, true
	}
	// The neighbours that agree with slot i through that bit are on the same side of key.
	if hasBit(key, bit) {
		for i < len(critical) && critical[i] > bit {
			i++
		}
		return i, false
	}
	for i > 0 && critical[i-1] > bit {
		i--
	}
	return i - 1, false
}

// newKeyTree returns the tree of kvs, which are sorted and distinct.
func newKeyTree(kvs []*entry.KeyValue) keyTree {
	t := newTree(kvs)
	noteCriticalBits(t.root, nil)
	return keyTree{t}
}

// noteCriticalBits completes the new nodes from n down. It saves reading their keys
// where they are those of old, which is the node that n may be a copy of, or nil.
func noteCriticalBits(n, old *keyNode) {
	if n == nil || n.critical.known {
		return
	}
	if old != nil && (len(old.items) != len(n.items) || len(old.children) != len(n.children)) {
		old = nil
	}
	if old != nil && sameKeys(n, old) {
		n.critical = old.critical
	} else {
		for i := range n.width() - 1 {
			n.critical.at[i] = criticalBit(slot(n, i).Key, slot(n, i+1).Key)
		}
		n.critical.known = true
	}
	for i, child := range n.children {
		if old == nil {
			noteCriticalBits(child, nil)
		} else if child != old.children[i] {
			noteCriticalBits(child, old.children[i])
		}
	}
}

func sameKeys(n, old *keyNode) bool {
	for i := range n.width() {
		if a, b := slot(n, i), slot(old, i); a != b && !bytes.Equal(a.Key, b.Key) {
			return false
		}
	}
	return true
}

// find returns key's version, or nil.
func (t keyTree) find(key []byte) *entry.KeyValue {
	for n := t.root; n != nil; {
		switch i, found := floor(n, key); {
		case found:
			return slot(n, i)
		case i < 0 || n.children == nil:
			return nil
		default:
			n = n.children[i]
		}
	}
	return nil
}

// with is tree's.
func (t keyTree) with(edits []keyEdit, changed func(old, current *entry.KeyValue)) keyTree {
	if len(edits) == 1 && !edits[0].remove && t.root != nil {
		if root, old := replace(t.root, edits[0].item); old != nil {
			if changed != nil {
				changed(old, edits[0].item)
			}
			return keyTree{tree[*entry.KeyValue]{root}}
		}
	}
	next := t.tree.with(edits, byKey, changed)
	noteCriticalBits(next.root, t.root)
	return keyTree{next}
}

// replace returns a copy of n with kv in place of its key's old version, or nils if it
// has none. Most writes are such, and they change no node's size or critical bits.
func replace(n *keyNode, kv *entry.KeyValue) (next *keyNode, old *entry.KeyValue) {
	i, found := floor(n, kv.Key)
	switch {
	case n.children == nil && found:
		next, items := copyNode(n, n.items)
		items[i] = kv
		next.items, next.first = items, items[0]
		return next, n.items[i]
	case n.children == nil || i < 0:
		return nil, nil
	}
	child, old := replace(n.children[i], kv)
	if old == nil {
		return nil, nil
	}
	next, children := copyNode(n, n.children)
	if next.children, children[i] = children, child; i == 0 {
		next.first = child.first
	}
	return next, old
}

// copyNode copies n and its slots into one allocation, where they are also read together.
func copyNode[E any](n *keyNode, slots []*E) (*keyNode, []*E) {
	if len(slots) <= fanout/2 { // as keys that were written in order leave every node
		both := &struct {
			node  keyNode
			slots [fanout / 2]*E
		}{node: *n}
		return &both.node, append(both.slots[:0], slots...)
	}
	both := &struct {
		node  keyNode
		slots [fanout]*E
	}{node: *n}
	return &both.node, append(both.slots[:0], slots...)
}
