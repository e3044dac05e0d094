package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"runtime"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A keyTree is the tree of a state's keys, with a faster search for single keys.
//
// Among millions of keys, a search spends its time on cache misses, and each key that it compares
// is three pointers away. So each node records the critical bit of each of its keys: the first bit
// in which the key differs from the one before. Those bits form a Patricia trie, which leads to
// the key that has the longest prefix in common with the key sought. One comparison with that key
// places it among all the node's keys. This is Ferguson's bit-tree (CACM 35.6, 1992);
// journal/210-one-key-for-each-node.md has the measurements.
type keyTree struct{ tree[*entry.KeyValue] }

type (
	keyNode = node[*entry.KeyValue]
	keyEdit = edit[*entry.KeyValue]
)

// criticalBits has at i the critical bit of a node's keys i and i+1.
type criticalBits struct {
	at    [fanout - 1]uint32
	known bool // false only in a new node, before noteCriticalBits has reached it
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

// floor returns the last of n's slots whose key is not after key, or -1, and whether the two keys
// are equal.
func floor(n *keyNode, key []byte) (i int, found bool) { return floorNear(n, key, nearest(n, key)) }

// nearest returns the slot of n that has most in common with key. It reads no other key.
func nearest(n *keyNode, key []byte) (i int) {
	// A clear bit rules out the slots that follow, up to the next more significant bit.
	ruledOut := uint32(noBit)
	for j, bit := range n.critical.at[:n.width()-1] {
		if bit < ruledOut {
			ruledOut = bit
			if hasBit(key, bit) {
				i, ruledOut = j+1, noBit
			}
		}
	}
	return i
}

// floorNear is floor, given the nearest slot.
func floorNear(n *keyNode, key []byte, i int) (_ int, found bool) {
	critical := n.critical.at[:n.width()-1]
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

// noteCriticalBits fills in the critical bits of n and of the new nodes below it. old is the node
// that n may be a copy of, or nil. Where the two have the same keys, the bits are copied, which
// saves reading the keys.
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

// PrefetchMax is about as many reads of memory as a processor has under way at once.
const PrefetchMax = 16

// prefetch brings the paths to at most PrefetchMax keys into the processor's cache. It
// takes all the searches one step at a time, so that their waits for memory overlap.
func (t keyTree) prefetch(keys [][]byte) {
	var (
		nodes [PrefetchMax]*keyNode
		slots [PrefetchMax]int
		read  int
	)
	if t.root == nil || len(keys) == 0 {
		return
	}
	for j := range keys {
		nodes[j] = t.root
	}
	for {
		for j, key := range keys {
			slots[j] = nearest(nodes[j], key)
		}
		for j := range keys {
			key := slot(nodes[j], slots[j]).Key
			read += int(symbol(key, 0) + symbol(key, max(len(key)-1, 0)))
		}
		if nodes[0].children == nil { // all leaves are equally deep
			break
		}
		for j, key := range keys {
			slots[j], _ = floorNear(nodes[j], key, slots[j])
		}
		for j := range keys {
			n := nodes[j].children[max(slots[j], 0)]
			nodes[j], read = n, read+n.size+int(n.critical.at[fanout-2])
		}
	}
	runtime.KeepAlive(read) // without this, the compiler would leave the reads out
}

// with is tree.with, with a short cut for replacing the value of one key.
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

// replace returns a copy of n with kv in place of its key's old version, and that version. Both
// are nil if n lacks the key. Most writes replace a version, which changes no node's size or
// critical bits.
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
	next.children, children[i] = children, child
	if i == 0 {
		next.first = child.first
	}
	return next, old
}

// copyNode copies n and its slots into one allocation, where they are also read together.
func copyNode[E any](n *keyNode, slots []*E) (*keyNode, []*E) {
	if len(slots) <= fanout/2 { // keys that are written in order leave every node half full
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
