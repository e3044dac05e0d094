package store

import (
	"hash/maphash"
	"sync/atomic"
)

// hintSeed keeps clients from choosing keys that collide. No answer depends on it.
var hintSeed = maphash.MakeSeed()

// hints is a cache of the slots in which keys were last found, which saves searching the tree.
//
// All states that descend from one share it, and any of them may change it at any time. So a hint may be
// missing or wrong, and counts only if the state's own version in that slot has the key.
//
// It has shards so that it grows a little at a time.
type hints [hintShards]atomic.Pointer[[]hintSet]

// A hintSet fills a cache line. A hint is the upper half of a key's hash, and then its slot. An unused one is 0.
type hintSet [8]uint64

const (
	hintShards = 64
	// With this many keys for each set, fewer than one in a hundred find theirs full, and go to the next.
	keysPerSetMax = 4
)

// A keyHash chooses a shard by its lower half, and a set by its upper half, which is never 0.
type keyHash uint64

func hashKey(key []byte) keyHash { return keyHash(maphash.Bytes(hintSeed, key) | 1<<32) }

func (h keyHash) matches(hint uint64) bool { return hint>>32 == uint64(h)>>32 }

// setIn returns the set that h's hint belongs in, or with beyond = 1 the one that takes it if that is full.
func (h keyHash) setIn(sets []hintSet, beyond int) *hintSet {
	return &sets[min(int(uint64(h)>>32*uint64(len(sets))>>32)+beyond, len(sets)-1)]
}

// set returns the set that a key's hint would probably be in, or nil.
func (c *hints) set(h keyHash) *hintSet {
	if sets := c[h%hintShards].Load(); sets != nil {
		return h.setIn(*sets, 0)
	}
	return nil
}

// get returns the slot that a key may be in.
func (c *hints) get(h keyHash) (_ slot, found bool) {
	if sets := c[h%hintShards].Load(); sets != nil {
		hint := atomic.LoadUint64(h.placeIn(*sets))
		return slot(hint), h.matches(hint)
	}
	return 0, false
}

// put notes a key's slot in a table of so many keys.
func (c *hints) put(h keyHash, at slot, keys int) {
	shard, wanted := &c[h%hintShards], 1+keys/(hintShards*keysPerSetMax)
	sets := shard.Load()
	if sets == nil || len(*sets) < wanted {
		// Each shard grows by another factor, or they would all be due at once.
		sets = resized(sets, wanted+wanted*int(hintShards+h%hintShards)/(4*hintShards))
		shard.Store(sets)
	}
	atomic.StoreUint64(h.placeIn(*sets), uint64(h)>>32<<32|uint64(at))
}

// placeIn returns the place for h's hint. If both its sets are full it displaces another, perhaps of a key that is gone.
func (h keyHash) placeIn(sets []hintSet) *uint64 {
	var all uint64
	for beyond := range 2 {
		set := h.setIn(sets, beyond)
		for i := range set {
			hint := atomic.LoadUint64(&set[i])
			if hint == 0 || h.matches(hint) {
				return &set[i]
			}
			all += hint >> 33
		}
	}
	set := h.setIn(sets, 0)
	return &set[(all+uint64(h)/hintShards)%uint64(len(set))]
}

func resized(old *[]hintSet, size int) *[]hintSet {
	sets := make([]hintSet, size)
	for i := 0; old != nil && i < len(*old); i++ {
		for j := range (*old)[i] {
			if hint := atomic.LoadUint64(&(*old)[i][j]); hint != 0 {
				*keyHash(hint).placeIn(sets) = hint
			}
		}
	}
	return &sets
}
