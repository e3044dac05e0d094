package store

import "github.com/cairn-kv/cairn/internal/format/entry"

// A KeySet is a state's keys, and nothing else of it.
//
// Whoever keeps many old states keeps these instead. What an old set keeps alive depends only on the keys that have
// changed since. A whole state would also keep its key leases, users and receipts, which change without any revision.
type KeySet struct {
	revision int64
	memory   int64
	keys     keyTable
}

// KeySet returns the keys of s.
func (s *State) KeySet() KeySet { return KeySet{s.Revision(), s.memory, s.keys} }

// Revision returns the revision of the last change to a key.
func (k *KeySet) Revision() int64 { return k.revision }

// State returns a state that is good only as a View, and to Undo.
func (k KeySet) State() *State {
	return &State{position: entry.Position{Revision: k.revision}, memory: k.memory, keys: k.keys}
}

// OnlyKeys returns the State of s's KeySet, which is s itself if it has nothing more.
func (s *State) OnlyKeys() *State {
	if s.policy == nil {
		return s
	}
	return s.KeySet().State()
}
