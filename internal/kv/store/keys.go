package store

import (
	"bytes"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A keyTable is a state's keys. The zero table is empty.
//
// Each key has a slot. Most writes replace a key's version, and change nothing but what is in its slot
// (versions.go). Only a creation or a deletion copies a path of the tree that has the slots in key order
// (order.go). One key is usually found without the tree (hints.go).
//
// Slots are private to a process: equal states may number theirs differently.
type keyTable struct {
	versions versionTable
	order    tree[slot]
	hints    *hints // nil in a table that has never been written to
	slots    int    // how many are in use or free
	free     *freeSlots
	// Since it last shrank, it has had at most peak keys. Its pages then had pagedSlots.
	peak, pagedSlots int
}

// freeSlots is an immutable stack of the slots that deletions have left.
type freeSlots struct {
	slots []slot // never empty
	below *freeSlots
}

type keyEdit = edit[*entry.KeyValue]

// lastKeyEdits puts edits in key order, and keeps the last for each key.
func lastKeyEdits(edits []keyEdit) []keyEdit {
	return lastEdits(edits, func(a, b keyEdit) int { return byKey(a.item, b.item) })
}

// newKeyTable returns the table of kvs, which are sorted and distinct, and take residentBytes.
func newKeyTable(kvs []*entry.KeyValue, residentBytes int64) keyTable {
	t, slots := keyTable{hints: new(hints), slots: len(kvs), peak: len(kvs)}, make([]slot, len(kvs))
	w := t.versions.write(len(kvs), len(kvs), residentBytes)
	for i, kv := range kvs {
		slots[i] = slot(i)
		w.set(slot(i), kv)
	}
	w.done()
	t.order = newTree(slots)
	t.noteCriticalBits(t.order.root, nil)
	return t
}

func (t *keyTable) len() int { return t.order.len() }

// find returns key's slot and its version, or nil.
func (t *keyTable) find(key []byte) (slot, *entry.KeyValue) {
	hash := hashKey(key)
	if t.hints != nil {
		if i, found := t.hints.get(hash); found {
			if kv := t.versions.at(i); kv != nil && bytes.Equal(kv.Key, key) {
				return i, kv
			}
		}
	}
	leaf, place := t.search(key)
	if leaf == nil {
		return 0, nil
	}
	i := leaf.items[place]
	t.hint(hash, i)
	return i, t.versions.at(i)
}

func (t *keyTable) hint(hash keyHash, i slot) {
	if t.versions.undone == nil {
		t.hints.put(hash, i, t.len())
	}
}

// ascend yields the versions of the keys in r, in order.
func (t *keyTable) ascend(r entry.KeyRange, yield func(*entry.KeyValue) bool) {
	if n := len(r.Start); len(r.End) == n+1 && r.End[n] == 0 && bytes.HasPrefix(r.End, r.Start) {
		if _, kv := t.find(r.Start); kv != nil {
			yield(kv)
		}
		return
	}
	// The keys are counted, and not compared with the end, so that what one costs does not grow with its length.
	first, left := t.span(r)
	if left == 0 {
		return
	}
	t.order.root.ascendLeaves(first, func(slots []slot) bool {
		var leaf [fanout]*entry.KeyValue
		versions := leaf[:min(len(slots), left)]
		for i := range versions {
			versions[i] = t.versions.at(slots[i])
		}
		entry.WarmVersions(versions)
		for _, kv := range versions {
			if !yield(kv) {
				return false
			}
		}
		left -= len(versions)
		return left > 0
	})
}

// span returns how many keys come before r, and how many are in it.
func (t *keyTable) span(r entry.KeyRange) (before, within int) {
	before, end := t.rank(r.Start), t.len()
	if r.End != nil {
		end = t.rank(r.End)
	}
	return before, max(0, end-before)
}

// viewWith returns t after edits, which it reorders. The result is good for reading, and for viewWith.
func (t keyTable) viewWith(edits []keyEdit) keyTable {
	edits = lastKeyEdits(edits)
	t.versions.detach(len(edits))
	t.edit(edits, 0, func(_, _ *entry.KeyValue) {})
	return t
}

// edit modifies t, which nobody else has seen yet, and whose keys and small values take residentBytes. The edits
// are in key order, one to a key. changed hears of each key before and after, nil for absent.
func (t *keyTable) edit(edits []keyEdit, residentBytes int64, changed func(old, current *entry.KeyValue)) {
	if len(edits) == 0 {
		return
	}
	if t.hints == nil && t.versions.undone == nil {
		t.hints = new(hints)
	}
	w := t.versions.write(len(edits), t.slots+len(edits), residentBytes)
	keys := keyFinder{keyTable: t, many: len(edits) > walkEditsMin}
	reordered := make([]edit[slot], 0, 1)
	var unused, freed []slot
	for n, e := range edits {
		i, old := keys.find(e.item.Key)
		if (old == nil) != e.remove {
			reordered = slices.Grow(reordered, len(edits)-n)
		}
		switch {
		case e.remove && old != nil:
			reordered, freed = append(reordered, edit[slot]{i, true}), append(slices.Grow(freed, len(edits)-n), i)
			fallthrough
		case e.remove:
			changed(old, nil)
			continue
		case old == nil:
			i, unused = t.takeSlot(unused)
			if reordered = append(reordered, edit[slot]{item: i}); !keys.many {
				t.hint(hashKey(e.item.Key), i)
			}
		}
		w.set(i, e.item)
		changed(old, e.item)
	}
	if len(reordered) > 0 {
		t.reorder(reordered)
	}
	for _, i := range freed {
		w.set(i, nil)
	}
	t.release(unused)
	t.release(freed)
	w.done()
	t.shrink(residentBytes)
}

// takeSlot returns a slot for a new key. It takes free ones in batches, of which unused is the rest.
func (t *keyTable) takeSlot(unused []slot) (_ slot, rest []slot) {
	if len(unused) == 0 && t.free != nil {
		unused, t.free = t.free.slots, t.free.below
	}
	if len(unused) > 0 {
		return unused[0], unused[1:]
	}
	t.slots++
	return slot(t.slots - 1), nil
}

func (t *keyTable) release(slots []slot) {
	if len(slots) > 0 {
		t.free = &freeSlots{slots, t.free}
	}
}

// walkEditsMin is the number of edits beyond which they go without hints. So many are a range's or a
// lease's deletions, or a restore. Their keys are close in the tree, and their hints far apart.
const walkEditsMin = 1024

// readAheadKeys is how many versions of a range are fetched together, so that the waits for memory overlap.
const readAheadKeys = 128

// A keyFinder finds keys that come in order.
type keyFinder struct {
	*keyTable
	many       bool
	next       []slot // some of those that follow the last one
	neighbours int    // how many in a row were next to the one before
	ahead      []slot // the memory of next, after readAhead
}

func (f *keyFinder) find(key []byte) (slot, *entry.KeyValue) {
	if !f.many {
		return f.keyTable.find(key)
	}
	if len(f.next) == 0 && f.neighbours >= fanout {
		f.readAhead(key)
	}
	if len(f.next) > 0 && !bytes.Equal(f.key(f.next[0]), key) {
		f.next, f.neighbours = nil, 0
	}
	if len(f.next) == 0 {
		leaf, place := f.search(key)
		if leaf == nil {
			f.neighbours = 0
			return 0, nil
		}
		f.next = leaf.items[place:]
	}
	i := f.next[0]
	f.next, f.neighbours = f.next[1:], f.neighbours+1
	return i, f.versions.at(i)
}

// readAhead sets next to the slots from key on, and brings their versions into the cache.
func (f *keyFinder) readAhead(key []byte) {
	first := f.rank(key)
	if first == f.len() {
		return
	}
	ahead := slices.Grow(f.ahead[:0], readAheadKeys)
	f.order.root.ascendLeaves(first, func(slots []slot) bool {
		ahead = append(ahead, slots...)
		return len(ahead)+fanout <= readAheadKeys
	})
	var versions [readAheadKeys]*entry.KeyValue
	for n, i := range ahead {
		versions[n] = f.versions.at(i)
	}
	entry.WarmVersions(versions[:len(ahead)])
	f.next, f.ahead = ahead, ahead
}
