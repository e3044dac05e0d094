package store

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// The heap memory of a node of the tree, and of a version without its key and its small value.
const (
	nodeBytes    = 256
	versionBytes = 112
)

// KeysAfter returns a state that has only the keys of s, less the first n. A slow reader holds
// this in place of s, so that it keeps alive only what it has yet to read. The result may be used
// only as a View, and for NotIn.
func (s *State) KeysAfter(n int) *State {
	rest := &State{position: entry.Position{Revision: s.Revision()}}
	if n < s.Keys() {
		rest.keys.root = s.keys.root.withoutFirst(n)
		noteCriticalBits(rest.keys.root, nil)
	}
	return rest
}

// withoutFirst returns n without its first count items. n must have more items than that.
func (n *node[T]) withoutFirst(count int) *node[T] {
	switch {
	case count == 0:
		return n
	case n.children == nil:
		return appendLeaves(nil, slices.Clone(n.items[count:]))[0]
	}
	children := n.children
	for count >= children[0].size {
		count, children = count-children[0].size, children[1:]
	}
	children = slices.Clone(children)
	children[0] = children[0].withoutFirst(count)
	return appendParents(nil, children)[0]
}

// NotIn calls visit, in key order, with each version that s has and other lacks. It returns the
// memory that s keeps alive beyond what other does. It skips the parts of the tree that the two
// share.
func (s *State) NotIn(other *State, visit func(*entry.KeyValue)) (bytes int64) {
	if s.keys.root == nil {
		return 0
	}
	return other.keys.lacking(s.keys.root, visit)
}

// lacking is NotIn for the subtree n of another tree.
func (t keyTree) lacking(n *keyNode, visit func(*entry.KeyValue)) (bytes int64) {
	counterpart := t.counterpartOf(n)
	if counterpart == n {
		return 0
	}
	for _, child := range n.children {
		if counterpart == nil || !slices.Contains(counterpart.children, child) {
			bytes += t.lacking(child, visit)
		}
	}
	for _, kv := range n.items {
		if (counterpart == nil || !slices.Contains(counterpart.items, kv)) && t.find(kv.Key) != kv {
			bytes += versionBytes + residentBytes(kv)
			visit(kv)
		}
	}
	return bytes + nodeBytes
}

// counterpartOf returns the node of t that is at n's height and covers n's first key, or nil if t
// is not that high.
func (t keyTree) counterpartOf(n *keyNode) *keyNode {
	counterpart, steps := t.root, height(t.root)-height(n)
	if steps < 0 {
		return nil
	}
	for range steps {
		i, _ := floor(counterpart, n.first.Key)
		counterpart = counterpart.children[max(i, 0)]
	}
	return counterpart
}

func height(n *keyNode) int {
	switch {
	case n == nil:
		return 0
	case n.children == nil:
		return 1
	}
	return 1 + height(n.children[0])
}
