package auth

import (
	"iter"
	"slices"
	"strings"
)

// A tree is an immutable sorted set: an AVL tree in which a change copies one path, and shares the rest.
// It is not the store's B+ tree, because a permission must know how far those below it reach. The zero tree is empty.
type tree[T item[T]] struct {
	root *node[T]
	len  int
}

type item[T any] interface {
	compare(T) int
	// above returns the item as the parent of two others, each of which is zero if it is absent.
	above(left, right T) T
}

// An edition numbers a policy among those that led to it. Nobody else has seen the nodes of the edition
// that is being made, so those are changed in place, and many changes together copy each node once.
type edition uint64

type node[T item[T]] struct {
	item     T
	children [2]*node[T]
	height   int
	edition  edition
}

const left, right = 0, 1

// put adds an item, or replaces the one that equals it.
func (t *tree[T]) put(e edition, item T) { t.root = t.edit(e, t.root, item, false) }

// remove removes the item that equals this one, if there is one.
func (t *tree[T]) remove(e edition, item T) { t.root = t.edit(e, t.root, item, true) }

// edit returns what n becomes.
func (t *tree[T]) edit(e edition, n *node[T], item T, remove bool) *node[T] {
	if n == nil && remove {
		return nil
	} else if n == nil {
		t.len++
		return (&node[T]{item: item, edition: e}).measured()
	}
	switch order := item.compare(n.item); {
	case order != 0:
		side := left
		if order > 0 {
			side = right
		}
		n = n.own(e)
		n.children[side] = t.edit(e, n.children[side], item, remove)
	case !remove:
		n = n.own(e)
		n.item = item
	case n.children[right] == nil:
		t.len--
		return n.children[left]
	default:
		next := n.children[right]
		for next.children[left] != nil {
			next = next.children[left]
		}
		n = n.own(e)
		n.item = next.item
		n.children[right] = t.edit(e, n.children[right], n.item, true)
	}
	return n.balanced(e)
}

// own returns n, or a copy of it, that edition e may change.
func (n *node[T]) own(e edition) *node[T] {
	if n.edition == e {
		return n
	}
	return &node[T]{n.item, n.children, n.height, e}
}

// child returns the item and the height on one side, which are zero if there is nothing.
func (n *node[T]) child(side int) (item T, height int) {
	if c := n.children[side]; c != nil {
		return c.item, c.height
	}
	return item, 0
}

// measured brings n up to date with its children.
func (n *node[T]) measured() *node[T] {
	leftItem, leftHeight := n.child(left)
	rightItem, rightHeight := n.child(right)
	n.item, n.height = n.item.above(leftItem, rightItem), max(leftHeight, rightHeight)+1
	return n
}

// lean returns how much higher one side is than the other.
func (n *node[T]) lean(side int) int {
	_, this := n.child(side)
	_, other := n.child(1 - side)
	return this - other
}

func (n *node[T]) balanced(e edition) *node[T] {
	for side := range n.children {
		if n.lean(side) > 1 {
			if child := n.children[side]; child.lean(side) < 0 {
				n.children[side] = child.own(e).rotated(e, 1-side)
			}
			return n.rotated(e, side)
		}
	}
	return n.measured()
}

// rotated lifts the child on one side into n's place.
func (n *node[T]) rotated(e edition, side int) *node[T] {
	top := n.children[side].own(e)
	n.children[side] = top.children[1-side]
	top.children[1-side] = n.measured()
	return top.measured()
}

// all yields the items in order.
func (t tree[T]) all() iter.Seq[T] {
	return func(yield func(T) bool) { t.root.ascend(yield) }
}

func (n *node[T]) ascend(yield func(T) bool) bool {
	return n == nil || n.children[left].ascend(yield) && yield(n.item) && n.children[right].ascend(yield)
}

// A table is an immutable map by name.
type table[V any] struct{ tree[named[V]] }

// A nameSet is a table of names alone.
type nameSet = table[struct{}]

type named[V any] struct {
	value V
	name  string
}

func (a named[V]) compare(b named[V]) int       { return strings.Compare(a.name, b.name) }
func (a named[V]) above(_, _ named[V]) named[V] { return a }

func (t *table[V]) set(e edition, name string, value V) { t.put(e, named[V]{value, name}) }
func (t *table[V]) delete(e edition, name string)       { t.remove(e, named[V]{name: name}) }

// update changes the values of some names, which must be sorted and present.
func (t *table[V]) update(e edition, names []string, change func(V) V) {
	var below func(*node[named[V]], []string) *node[named[V]]
	below = func(n *node[named[V]], names []string) *node[named[V]] {
		if len(names) == 0 {
			return n
		}
		n = n.own(e)
		i, found := slices.BinarySearch(names, n.item.name)
		if n.children[left] = below(n.children[left], names[:i]); found {
			n.item.value, i = change(n.item.value), i+1
		}
		n.children[right] = below(n.children[right], names[i:])
		return n
	}
	t.root = below(t.root, names)
}

func (t *table[V]) get(name string) (value V, found bool) {
	for n := t.root; n != nil; {
		switch order := strings.Compare(name, n.item.name); {
		case order < 0:
			n = n.children[left]
		case order > 0:
			n = n.children[right]
		default:
			return n.item.value, true
		}
	}
	return value, false
}

func (t *table[V]) has(name string) bool {
	_, found := t.get(name)
	return found
}

func (t *table[V]) names() (names []string) {
	for item := range t.all() {
		names = append(names, item.name)
	}
	return names
}
