package history

import (
	"bytes"
	"iter"
	"slices"
)

// groupBlocksMax bounds the blocks that the split of one must move, and that one trim visits.
const groupBlocksMax = 256

// keyGroups is packedKeys for millions of keys. Its groups are in key order, and none is empty.
type keyGroups struct {
	groups []packedKeys
	edited int // the group that was last added to
}

// find returns the group that has key, if any has.
func (g *keyGroups) find(key []byte) int {
	return findNear(g.edited, len(g.groups), func(i int) bool { return bytes.Compare(g.groups[i].firstKey(), key) > 0 })
}

func (g *keyGroups) size() (size int64) {
	for _, p := range g.groups {
		size += p.size()
	}
	return size
}

func (g *keyGroups) from(start []byte) iter.Seq[keyEntry] {
	return func(yield func(keyEntry) bool) {
		for _, p := range g.groups[g.find(start):] {
			for k := range p.from(start) {
				if !yield(k) {
					return
				}
			}
		}
	}
}

func (g *keyGroups) add(key []byte, marks ...indexedChange) {
	g.edit(key, func(p *packedKeys) { p.add(key, marks...) })
}

func (g *keyGroups) merge(key []byte, marks ...indexedChange) {
	g.edit(key, func(p *packedKeys) { p.merge(key, marks...) })
}

// edit has change put key into its group.
func (g *keyGroups) edit(key []byte, change func(*packedKeys)) {
	i := g.find(key)
	if len(g.groups) == 0 {
		g.groups = []packedKeys{{}}
	}
	change(&g.groups[i])
	g.edited = i
	if blocks := g.groups[i].blocks; len(blocks) > groupBlocksMax {
		half := len(blocks) / 2
		g.groups = slices.Replace(g.groups, i, i+1, packedKeys{blocks: slices.Clone(blocks[:half])}, packedKeys{blocks: slices.Clone(blocks[half:])})
	}
}

// trim forgets the changes before oldest in the group with start. It returns the key to go on from, or nil at the end.
func (g *keyGroups) trim(oldest int64, start []byte) (next []byte) {
	if len(g.groups) == 0 {
		return nil
	}
	i := g.find(start)
	if i+1 < len(g.groups) {
		next = bytes.Clone(g.groups[i+1].firstKey())
	}
	p := &g.groups[i]
	p.trim(oldest)
	if i > 0 && len(g.groups[i-1].blocks)+len(p.blocks) <= groupBlocksMax/2 {
		g.groups[i-1].blocks, p.blocks = append(g.groups[i-1].blocks, p.blocks...), nil
	}
	if len(p.blocks) == 0 {
		g.groups = slices.Delete(g.groups, i, i+1)
	}
	return next
}
