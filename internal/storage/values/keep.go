package values

import "github.com/cairn-kv/cairn/internal/format/entry"

// A Keeper does Keep for millions of values. It takes a few at a time, so that their waits for memory overlap.
type Keeper struct {
	cache   *Cache
	marking *Marking // or nil
	lacks   func(*entry.KeyValue)

	waiting  int
	keys     [touchedKeys]key
	versions [touchedKeys]*entry.KeyValue
}

// Keeper returns one that passes lacks the versions whose values the cache does not hold.
func (c *Cache) Keeper(lacks func(*entry.KeyValue)) *Keeper { return &Keeper{cache: c, lacks: lacks} }

// Keeper is Cache.Keeper for m.Keep.
func (m *Marking) Keeper(lacks func(*entry.KeyValue)) *Keeper {
	return &Keeper{cache: m.cache, marking: m, lacks: lacks}
}

// A Handle names a value to its cache, in a third of a ValueID's room, and needs no hashing.
type Handle key

// Keep takes effect by the next Flush. kv is the version that has the value, or nil if its lack does not matter.
func (b *Keeper) Keep(id entry.ValueID, kv *entry.KeyValue) Handle {
	k := b.cache.keyOf(id)
	if b.marking != nil {
		b.marking.readIfDoubted(k, id)
	}
	b.add(k, kv)
	return Handle(k)
}

// KeepAgain is Keep for a value whose lack does not matter. It reads none.
func (b *Keeper) KeepAgain(h Handle) { b.add(key(h), nil) }

func (b *Keeper) add(k key, kv *entry.KeyValue) {
	b.keys[b.waiting], b.versions[b.waiting] = k, kv
	if b.waiting++; b.waiting == len(b.keys) {
		b.Flush()
	}
}

// Flush keeps the values that are waiting.
func (b *Keeper) Flush() {
	c, keys := b.cache, b.keys[:b.waiting]
	c.index.touch(keys)
	var segments [touchedKeys]uint32
	for i, k := range keys {
		segments[i] = c.index.mark(k).segment
	}
	c.mu.RLock()
	for i, number := range segments[:len(keys)] {
		if number == inMemory || c.segments[number] != nil {
			b.versions[i] = nil
		}
	}
	c.mu.RUnlock()
	for _, kv := range b.versions[:len(keys)] {
		if kv != nil {
			b.lacks(kv)
		}
	}
	b.waiting = 0
}
