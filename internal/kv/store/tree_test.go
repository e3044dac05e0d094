package store

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestTreeIsASortedSetThatEditsLeaveAlone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const span = 3000
		var trees []tree[int]
		var wanted [][]int
		set, current := map[int]bool{}, tree[int]{}
		for range rapid.IntRange(1, 30).Draw(t, "batches") {
			var edits []edit[int]
			for range rapid.IntRange(1, 3).Draw(t, "runs") {
				from, n := rapid.IntRange(0, span).Draw(t, "from"), rapid.IntRange(1, span).Draw(t, "n")
				step, remove := rapid.IntRange(1, 3).Draw(t, "step"), rapid.Bool().Draw(t, "remove")
				for i := from; i < min(from+n, span); i += step {
					edits = append(edits, edit[int]{i, remove})
					if set[i] = true; remove {
						delete(set, i)
					}
				}
			}
			current = current.with(edits, cmp.Compare[int], nil)
			trees, wanted = append(trees, current), append(wanted, slices.Sorted(maps.Keys(set)))
		}
		trees, wanted = append(trees, newTree(wanted[0])), append(wanted, wanted[0])

		sought := rapid.IntRange(-1, span).Draw(t, "sought")
		probe := func(item int) int { return cmp.Compare(item, sought) }
		for i, tree := range trees {
			rank, found := slices.BinarySearch(wanted[i], sought)
			all := slices.Collect(func(yield func(int) bool) { tree.ascend(nil, yield) })
			tail := slices.Collect(func(yield func(int) bool) { tree.ascend(probe, yield) })
			if _, ok := tree.get(probe); ok != found || tree.rank(probe) != rank || tree.len() != len(all) ||
				!slices.Equal(all, wanted[i]) || !slices.Equal(tail, wanted[i][rank:]) {
				t.Fatalf("tree %d holds %v, want %v; or is wrong about %d", i, all, wanted[i], sought)
			}
			if tree.root != nil {
				checkShape(t, tree.root)
			}
		}
	})
}

func checkShape(t *rapid.T, n *node[int]) (height int) {
	if n.width() == 0 || n.width() > fanout {
		t.Fatalf("a node is %d wide", n.width())
	}
	for i, child := range n.children {
		h := checkShape(t, child) + 1
		if i > 0 && h != height {
			t.Fatal("leaves lie at different depths")
		}
		height = h
	}
	return height
}

func TestTreeShrinksAsItEmpties(t *testing.T) {
	const items, kept = 10_000, 4
	var set tree[int]
	for i := range items {
		set = set.with([]edit[int]{{item: i}}, cmp.Compare[int], nil)
	}
	for i := range items {
		set = set.with([]edit[int]{{i, i%(items/kept) != 0}}, cmp.Compare[int], nil)
	}
	if set.len() != kept || len(set.root.children) > kept {
		t.Fatalf("%d items are left under %d children", set.len(), len(set.root.children))
	}
	if children := set.root.children; len(children) > 0 && children[0].children != nil {
		t.Fatalf("%d items still take three levels", kept)
	}
}
