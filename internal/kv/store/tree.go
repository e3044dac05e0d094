package store

import "slices"

// A tree is an immutable sorted set: a B+ tree whose nodes know how many items
// lie below them. Editing one copies the paths that change and shares the rest.
// The zero tree is empty.
//
// The order is the caller's. Lookups take a probe, which says how an item
// compares with the one sought, so that they need not build an item.
type tree[T any] struct{ root *node[T] }

// fanout is the most items or children in a node. Every edit copies a node on
// each level, so it is small: see journal/23-the-tree.md.
const fanout = 16

// A node is never empty. A leaf has items; any other node has children.
type node[T any] struct {
	first    T
	size     int
	items    []T
	children []*node[T]
	critical criticalBits // only a keyNode has them
}

// An edit adds or replaces an item, or removes it.
type edit[T any] struct {
	item   T
	remove bool
}

// newTree returns the tree of items, which are sorted and distinct.
func newTree[T any](items []T) tree[T] {
	if len(items) == 0 {
		return tree[T]{}
	}
	return rooted(appendLeaves(nil, items))
}

// rooted returns the tree whose nodes on some level are these.
func rooted[T any](level []*node[T]) tree[T] {
	for len(level) > 1 {
		level = appendParents(nil, slices.Clone(level))
	}
	if len(level) == 0 {
		return tree[T]{}
	}
	root := level[0]
	for len(root.children) == 1 {
		root = root.children[0]
	}
	return tree[T]{root}
}

func (t tree[T]) len() int {
	if t.root == nil {
		return 0
	}
	return t.root.size
}

// first returns the least item, if there is one.
func (t tree[T]) first() (item T, ok bool) {
	if t.root == nil {
		return item, false
	}
	return t.root.first, true
}

func (t tree[T]) get(probe func(T) int) (item T, ok bool) {
	n := t.root
	if n == nil {
		return item, false
	}
	for n.children != nil {
		n = n.children[n.childFor(probe)]
	}
	if i, found := search(n.items, probe); found {
		return n.items[i], true
	}
	return item, false
}

// rank counts the items before the one sought.
func (t tree[T]) rank(probe func(T) int) int {
	n, before := t.root, 0
	if n == nil {
		return 0
	}
	for n.children != nil {
		i := n.childFor(probe)
		before += totalSize(n.children[:i])
		n = n.children[i]
	}
	i, _ := search(n.items, probe)
	return before + i
}

// ascend yields the items in order, from the one sought, or all if from is nil.
func (t tree[T]) ascend(from func(T) int, yield func(T) bool) {
	if t.root != nil {
		t.root.ascend(from, yield)
	}
}

func (n *node[T]) ascend(from func(T) int, yield func(T) bool) bool {
	start := 0
	if n.children == nil {
		if from != nil {
			start, _ = search(n.items, from)
		}
		for _, item := range n.items[start:] {
			if !yield(item) {
				return false
			}
		}
		return true
	}
	if from != nil {
		start = n.childFor(from)
	}
	for _, child := range n.children[start:] {
		if !child.ascend(from, yield) {
			return false
		}
		from = nil
	}
	return true
}

// ascendLeaves yields the items of the leaves in order, but for the first skip of them.
func (n *node[T]) ascendLeaves(skip int, yield func([]T) bool) bool {
	if n.children == nil {
		return yield(n.items[skip:])
	}
	for _, child := range n.children {
		if skip < child.size && !child.ascendLeaves(skip, yield) {
			return false
		}
		skip = max(skip-child.size, 0)
	}
	return true
}

// with returns t after edits, which it reorders. Of several edits to one item
// the last counts. A node is copied once, however many of them it takes. If
// changed isn't nil it hears of each item before and after, zero for absent.
func (t tree[T]) with(edits []edit[T], compare func(a, b T) int, changed func(old, current T)) tree[T] {
	if len(edits) == 0 {
		return t
	}
	return t.withSorted(lastEdits(edits, func(a, b edit[T]) int { return compare(a.item, b.item) }), compare, changed)
}

// lastEdits sorts edits, and keeps the last of those to each item.
func lastEdits[E any](edits []E, compare func(a, b E) int) []E {
	if len(edits) < 2 {
		return edits
	}
	slices.SortStableFunc(edits, compare)
	last := edits[:0]
	for i, e := range edits {
		if i+1 == len(edits) || compare(e, edits[i+1]) != 0 {
			last = append(last, e)
		}
	}
	return last
}

// withSorted is with for edits that are in order, one to an item.
func (t tree[T]) withSorted(edits []edit[T], compare func(a, b T) int, changed func(old, current T)) tree[T] {
	root := t.root
	if root == nil {
		root = new(node[T])
	}
	var level [2]*node[T]
	return rooted(root.appendEdited(level[:0], edits, compare, changed))
}

// appendEdited appends the nodes, none or several, that n becomes.
func (n *node[T]) appendEdited(level []*node[T], edits []edit[T], compare func(a, b T) int, changed func(old, current T)) []*node[T] {
	if n.children == nil {
		return appendLeaves(level, editedItems(n.items, edits, compare, changed))
	}
	children, next := make([]*node[T], 0, min(fanout, len(n.children)+1)), 0
	for len(edits) > 0 {
		i := n.childFor(func(item T) int { return compare(item, edits[0].item) })
		its := len(edits)
		if i+1 < len(n.children) {
			its, _ = search(edits[1:], func(e edit[T]) int { return compare(e.item, n.children[i+1].first) })
			its++
		}
		children = append(children, n.children[next:i]...)
		children = n.children[i].appendEdited(children, edits[:its], compare, changed)
		next, edits = i+1, edits[its:]
	}
	return appendParents(level, joinSparse(append(children, n.children[next:]...)))
}

// without returns t without the items whose ranks are from from up to end. It visits only the nodes at their two edges.
func (t tree[T]) without(from, end int) tree[T] { return rooted(t.root.appendWithout(nil, from, end)) }

// appendWithout appends what is left of n, if anything. The ranks count from n's first item.
func (n *node[T]) appendWithout(level []*node[T], from, end int) []*node[T] {
	switch {
	case end <= 0 || from >= n.size:
		return append(level, n)
	case from <= 0 && end >= n.size:
		return level
	case n.children == nil:
		return appendLeaves(level, slices.Concat(n.items[:max(from, 0)], n.items[min(end, n.size):]))
	}
	children := make([]*node[T], 0, len(n.children))
	for _, child := range n.children {
		children = child.appendWithout(children, from, end)
		from, end = from-child.size, end-child.size
	}
	return appendParents(level, joinSparse(children))
}

func editedItems[T any](old []T, edits []edit[T], compare func(a, b T) int, changed func(old, current T)) []T {
	items := make([]T, 0, min(fanout, len(old)+len(edits)))
	for _, e := range edits {
		i, found := 0, len(old) > 0 && compare(old[0], e.item) == 0 // as it is throughout a range
		if !found {
			i, found = search(old, func(item T) int { return compare(item, e.item) })
		}
		items = append(items, old[:i]...)
		var before, after T
		if old = old[i:]; found {
			before, old = old[0], old[1:]
		}
		if !e.remove {
			after, items = e.item, append(items, e.item)
		}
		if changed != nil {
			changed(before, after)
		}
	}
	return append(items, old...)
}

// joinSparse merges neighbours that together fill at most half a node, in
// place, so that removals leave no tree of nearly empty nodes behind.
func joinSparse[T any](level []*node[T]) []*node[T] {
	kept := 0
	for _, n := range level {
		if kept == 0 || level[kept-1].width()+n.width() > fanout/2 {
			level[kept] = n
			kept++
			continue
		}
		left := level[kept-1]
		level[kept-1] = &node[T]{
			first:    left.first,
			size:     left.size + n.size,
			items:    slices.Concat(left.items, n.items),
			children: slices.Concat(left.children, n.children),
		}
	}
	clear(level[kept:])
	return level[:kept]
}

func (n *node[T]) width() int { return len(n.items) + len(n.children) }

// appendLeaves appends as few leaves as hold items, which it may keep.
func appendLeaves[T any](level []*node[T], items []T) []*node[T] {
	for shared := len(items) > fanout; len(items) > 0; {
		var part []T
		part, items = cut(items, shared)
		level = append(level, &node[T]{first: part[0], size: len(part), items: part})
	}
	return level
}

// appendParents appends as few nodes as hold children, which it may keep.
func appendParents[T any](level, children []*node[T]) []*node[T] {
	for shared := len(children) > fanout; len(children) > 0; {
		var part []*node[T]
		part, children = cut(children, shared)
		level = append(level, &node[T]{first: part[0].first, size: totalSize(part), children: part})
	}
	return level
}

// cut takes one node's even share of s. Nodes that shared an array would keep
// each other's replaced contents alive, so a shared one is copied.
func cut[E any](s []E, shared bool) (part, rest []E) {
	if !shared {
		return s, nil
	}
	n := len(s) / ((len(s) + fanout - 1) / fanout)
	return slices.Clone(s[:n]), s[n:]
}

func totalSize[T any](nodes []*node[T]) (size int) {
	for _, n := range nodes {
		size += n.size
	}
	return size
}

// childFor returns the child under which the item sought belongs.
func (n *node[T]) childFor(probe func(T) int) int {
	i, found := search(n.children[1:], func(child *node[T]) int { return probe(child.first) })
	if found {
		i++
	}
	return i
}

// search returns where the item sought is in s, or would be.
func search[E any](s []E, probe func(E) int) (i int, found bool) {
	for end := len(s); i < end; {
		middle := (i + end) / 2
		switch c := probe(s[middle]); {
		case c == 0:
			return middle, true
		case c < 0:
			i = middle + 1
		default:
			end = middle
		}
	}
	return i, false
}
