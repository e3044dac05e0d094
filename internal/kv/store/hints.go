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
	// With this many keys for each set, fewer than one in a hundred find theirs full.
	keysPerSetMax = 4
)

// A keyHash chooses a shard by its lower half, and a set by its upper half, which is never 0.
type keyHash uint64

func hashKey(key []byte) keyHash { return keyHash(maphash.Bytes(hintSeed, key) | 1<<32) }

func (h keyHash) matches(hint uint64) bool { return hint>>32 == uint64(h)>>32 }

func (h keyHash) setIn(sets []hintSet) *hintSet { return &sets[uint64(h)>>32*uint64(len(sets))>>32] }

// set returns the set that a key's hint would be in, or nil.
func (c *hints) set(h keyHash) *hintSet {
	if sets := c[h%hintShards].Load(); sets != nil {
		return h.setIn(*sets)
	}
	return nil
}

// get returns the slot that a key may be in.
func (c *hints) get(h keyHash) (_ slot, found bool) {
	if set := c.set(h); set != nil {
		for i := range set {
			if hint := atomic.LoadUint64(&set[i]); h.matches(hint) {
				return slot(hint), true
			}
		}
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
	atomic.StoreUint64(h.placeIn(h.setIn(*sets)), uint64(h)>>32<<32|uint64(at))
}

// placeIn returns the place for h's hint. In a full set it displaces another, perhaps of a key that is gone.
func (h keyHash) placeIn(set *hintSet) *uint64 {
	var all uint64
	for i := range set {
		hint := atomic.LoadUint64(&set[i])
		if hint == 0 || h.matches(hint) {
			return &set[i]
		}
		all += hint >> 33
	}
	return &set[(all+uint64(h)/hintShards)%uint64(len(set))]
}

func resized(old *[]hintSet, size int) *[]hintSet {
	sets := make([]hintSet, size)
	for i := 0; old != nil && i < len(*old); i++ {
		for j := range (*old)[i] {
			if hint := atomic.LoadUint64(&(*old)[i][j]); hint != 0 {
				*keyHash(hint).placeIn(keyHash(hint).setIn(sets)) = hint
			}
		}
	}
	return &sets
}
