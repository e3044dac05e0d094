package auth

import (
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A table is an immutable map by name. It is in shards so that a change copies
// little: a fleet has a user and a role for each machine, and old states linger.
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

// edit changes t, a fresh copy that shares its shards. A nil item is a deletion.
func (t *table[T]) edit(items map[string]*T) {
	var own [shards]bool
	for name, item := range items {
		i := shardOf(name)
		if !own[i] {
			shared := t[i]
			t[i], own[i] = make(map[string]*T, len(shared)+1), true
			maps.Copy(t[i], shared)
		}
		if t[i][name] = item; item == nil {
			delete(t[i], name)
		}
	}
}
