package auth

import (
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A table is an immutable map by name. It is sharded so that a change copies only a small part. A
// fleet may have a user and a role for each machine, and many old states are alive at once.
type table[T any] [shards]map[string]*T

const shards = 128

func shardOf(name string) uint64 { return xxhash.Sum64String(name) % shards }

func (t *table[T]) get(name string) *T { return t[shardOf(name)][name] }

func (t *table[T]) names() (names []string) {
	for _, shard := range t {
		names = slices.AppendSeq(names, maps.Keys(shard))
	}
	slices.Sort(names)
	return names
}

// edit sets the named items, and deletes those that are nil. t must be a new copy of a table. Each
// shard that changes is copied first, since the original shares it.
func (t *table[T]) edit(items map[string]*T) {
	var own [shards]bool
	for name, item := range items {
		i := shardOf(name)
		if !own[i] {
			shared := t[i]
			t[i] = make(map[string]*T, len(shared)+1)
			own[i] = true
			maps.Copy(t[i], shared)
		}
		if item == nil {
			delete(t[i], name)
		} else {
			t[i][name] = item
		}
	}
}
