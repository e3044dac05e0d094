package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// The order of a state's keys is a tree of their slots, made quick for one key at a time.
//
// Among millions of keys, the cost of a search is its waits for memory, and each
// key that it compares is three pointers away. So a node notes the first bit in which
// each of its keys differs from the one before. Those critical bits are a Patricia
// trie: they lead to the one key that has most in common with the key sought, and
// comparing with that one places it among all the others. This is Ferguson's bit-tree
// (CACM 35.6, 1992); journal/210-one-key-for-each-node.md has the measurements.
type keyNode = node[slot]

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

// slotAt returns a leaf's i'th item, or the first item under another node's i'th child.
func slotAt(n *keyNode, i int) slot {
	if n.children == nil {
		return n.items[i]
	}
	return n.children[i].first
}

// key returns the key in a slot that is in use.
func (t *keyTable) key(i slot) []byte { return t.versions.at(i).Key }

// floor returns the last of n's keys that is not after key, or -1, and whether it is key.
func (t *keyTable) floor(n *keyNode, key []byte) (i int, found bool) {
	critical := n.critical.at[:n.width()-1]
	// A clear bit rules out the keys that follow, up to the next more significant bit.
	ruledOut := uint32(noBit)
	for j, bit := range critical {
		if bit < ruledOut {
			if ruledOut = bit; hasBit(key, bit) {
				i, ruledOut = j+1, noBit
			}
		}
	}
	bit := criticalBit(key, t.key(slotAt(n, i)))
	if bit == noBit {
		return i, true
	}
	// The neighbours that agree with key i through that bit are on the same side of key.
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

// search returns the leaf that has key and its place there, or nil.
func (t *keyTable) search(key []byte) (leaf *keyNode, i int) {
	for n := t.order.root; n != nil; {
		switch i, found := t.floor(n, key); {
		case found && n.children == nil:
			return n, i
		case i < 0 || n.children == nil:
			return nil, 0
		default:
			n = n.children[i]
		}
	}
	return nil, 0
}

// rank counts the keys before key.
func (t *keyTable) rank(key []byte) (before int) {
	for n := t.order.root; n != nil; {
		switch i, found := t.floor(n, key); {
		case i < 0:
			return before
		case n.children == nil && found:
			return before + i
		case n.children == nil:
			return before + i + 1
		default:
			before, n = before+totalSize(n.children[:i]), n.children[i]
		}
	}
	return before
}

// reorder adds and removes slots, which are in key order. All of them must hold their keys meanwhile.
func (t *keyTable) reorder(edits []edit[slot]) {
	if len(edits) == 1 && t.order.root != nil {
		if root := t.withinLeaf(t.order.root, t.key(edits[0].item), edits[0]); root != nil {
			t.order.root = root
			return
		}
	}
	old := t.order.root
	if first, ok := t.areOneRange(edits); ok {
		t.order = t.order.without(first, first+len(edits))
	} else {
		t.order = t.order.withSorted(edits, t.compare, nil)
	}
	t.noteCriticalBits(t.order.root, old)
}

func (t *keyTable) compare(a, b slot) int {
	if a == b {
		return 0
	}
	return bytes.Compare(t.key(a), t.key(b))
}

// areOneRange reports whether edits remove several keys and leave none between them, and the rank of the first.
func (t *keyTable) areOneRange(edits []edit[slot]) (first int, ok bool) {
	if len(edits) < 2 || slices.ContainsFunc(edits, func(e edit[slot]) bool { return !e.remove }) {
		return 0, false
	}
	first = t.rank(t.key(edits[0].item))
	return first, t.rank(t.key(edits[len(edits)-1].item)) == first+len(edits)-1
}

// withinLeaf returns a copy of n after one edit, or nil if that splits a leaf, leaves it sparse or changes its first
// key. Most do none of these, and then read no keys but their neighbours, and change no other node's critical bits.
func (t *keyTable) withinLeaf(n *keyNode, key []byte, e edit[slot]) *keyNode {
	i, _ := t.floor(n, key)
	if i < 0 {
		return nil
	}
	if n.children != nil {
		child := t.withinLeaf(n.children[i], key, e)
		if child == nil {
			return nil
		}
		next, children := copyNode(n, n.children)
		next.size += child.size - children[i].size
		next.children, children[i] = children, child
		return next
	}
	if e.remove && (i == 0 || n.size <= fanout/4) || !e.remove && n.size == fanout {
		return nil
	}
	next, items := copyNode(n, n.items)
	critical := next.critical.at[:n.size-1]
	if e.remove {
		if i < len(critical) {
			critical[i-1] = min(critical[i-1], critical[i])
			copy(critical[i:], critical[i+1:])
		}
		next.items = slices.Delete(items, i, i+1)
	} else {
		critical = slices.Insert(critical, i, criticalBit(t.key(items[i]), key))
		if i+1 < len(items) {
			critical[i+1] = criticalBit(key, t.key(items[i+1]))
		}
		next.items = slices.Insert(items, i+1, e.item)
	}
	next.size = len(next.items)
	return next
}

// copyNode copies n and its items or children into one allocation, where they are also read together.
func copyNode[E any](n *keyNode, elements []E) (*keyNode, []E) {
	if len(elements) < fanout*3/4 { // as keys that were written in order leave every node
		both := &struct {
			node     keyNode
			elements [fanout * 3 / 4]E
		}{node: *n}
		return &both.node, append(both.elements[:0], elements...)
	}
	both := &struct {
		node     keyNode
		elements [fanout]E
	}{node: *n}
	return &both.node, append(both.elements[:0], elements...)
}

// noteCriticalBits completes the new nodes from n down. It saves reading their keys
// where they are those of old, which is the node that n may be a copy of, or nil.
func (t *keyTable) noteCriticalBits(n, old *keyNode) {
	if n == nil || n.critical.known {
		return
	}
	if old != nil && (len(old.items) != len(n.items) || len(old.children) != len(n.children)) {
		old = nil
	}
	if old != nil && sameSlots(n, old) {
		n.critical = old.critical
	} else {
		var keys [fanout][]byte // fetched first, so that the waits for memory overlap
		for i := range n.width() {
			keys[i] = t.key(slotAt(n, i))
		}
		for i := range n.width() - 1 {
			n.critical.at[i] = criticalBit(keys[i], keys[i+1])
		}
		n.critical.known = true
	}
	for i, child := range n.children {
		if old == nil {
			t.noteCriticalBits(child, nil)
		} else if child != old.children[i] {
			t.noteCriticalBits(child, old.children[i])
		}
	}
}

func sameSlots(n, old *keyNode) bool {
	for i := range n.width() {
		if slotAt(n, i) != slotAt(old, i) {
			return false
		}
	}
	return true
}
