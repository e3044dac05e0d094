package backup

import (
	"cmp"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A base is a state from which chunks can be replayed: a whole snapshot or, if its Index is 0, the empty state.
type base = head.Snapshot

var origin = base{At: entry.Origin}

// A catalog is what a backup holds. The lists are in the order of history.
type catalog struct {
	bases   []base
	chunks  []archive.Listed
	claims  []claim
	spoiled []archive.Listed // the descriptions of snapshots that cannot be read or, for a copier, that have lost an object
	expired entry.Index      // what lies before this entry may go at any time
}

// lastClaim returns the furthest, and whether there is one.
func (c *catalog) lastClaim() (claim, bool) {
	if len(c.claims) == 0 {
		return claim{}, false
	}
	return c.claims[len(c.claims)-1], true
}

// highest returns the furthest entry that any object has, restorable or not.
func (c *catalog) highest() entry.Index {
	highest := c.tip()
	for _, l := range c.chunks {
		highest = max(highest, l.Last)
	}
	return highest
}

func (c *catalog) findChunk(name string) (int, bool) {
	return slices.BinarySearchFunc(c.chunks, name, func(l archive.Listed, name string) int { return objname.CompareChunks(l.Name, name) })
}

func (c *catalog) addChunk(l archive.Listed) {
	if i, found := c.findChunk(l.Name); !found {
		c.chunks = slices.Insert(c.chunks, i, l)
	} else {
		c.chunks[i] = l
	}
	if l.After == 0 {
		c.addBase(origin)
	}
}

func (c *catalog) addBase(b base) {
	if i, found := slices.BinarySearchFunc(c.bases, b, func(x, y base) int { return cmp.Compare(x.At.Index, y.At.Index) }); !found {
		c.bases = slices.Insert(c.bases, i, b)
	}
}

// chain returns the longest gapless run of chunks that goes on from an entry. After a
// recovery the source may name other chunks for the same entries, so there can be several ways.
func (c *catalog) chain(from entry.Index) (run []archive.Listed) {
	endingAt, end := map[entry.Index]archive.Listed{}, from
	for _, l := range c.chunks {
		if l.After > end {
			break
		}
		if l.Last <= from {
			continue
		}
		if _, joins := endingAt[l.After]; joins || l.After <= from {
			endingAt[l.Last], end = l, max(end, l.Last)
		}
	}
	for ; end > from; end = endingAt[end].After {
		run = append(run, endingAt[end])
	}
	slices.Reverse(run)
	return run
}

// reach returns the last entry that can be restored from the state at an entry.
func (c *catalog) reach(from entry.Index) entry.Index {
	if run := c.chain(from); len(run) > 0 {
		return run[len(run)-1].Last
	}
	return from
}

// tip returns the last entry that can be restored, or 0.
func (c *catalog) tip() entry.Index {
	if len(c.bases) == 0 {
		return 0
	}
	return c.reach(c.bases[len(c.bases)-1].At.Index)
}

// firstEnd returns the first place, no earlier than floor, at which the restorable history breaks off.
func (c *catalog) firstEnd(floor entry.Index) (end entry.Index, found bool) {
	for i, b := range c.bases {
		if i > 0 && b.At.Index <= end {
			continue
		}
		if end = c.reach(b.At.Index); end >= floor {
			return end, true
		}
	}
	return 0, false
}
