package watch

import (
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
)

const (
	// A pass with at most narrowRangesMax ranges reads only their values. More would each take a request, or touch most blocks.
	narrowRangesMax = 64
	// One with more still skips each stretch that nobody watches, if that has one in gapShare of the keys.
	// See journal/1230-a-crowd-reads-its-own-keys.md.
	gapShare = 16
)

// ownKeys returns a few ranges that cover those of the members, or nil for all keys.
func (p *pass) ownKeys() chunk.Ranges {
	var ranges []entry.KeyRange
	for _, m := range p.members {
		if m.slot == 0 {
			ranges = append(ranges, m.Range)
		}
	}
	if len(ranges) <= narrowRangesMax {
		return chunk.Union(ranges)
	}
	return coarsen(chunk.Union(ranges), p.hub.history.Current())
}

// coarsen joins ranges that have few of state's keys between them. It returns nil if they then have half of the keys, since
// a pass that reads whole chunks shares its downloads with others, and need not turn back for a newcomer's range.
func coarsen(ranges chunk.Ranges, state *store.State) (coarse chunk.Ranges) {
	count := func(r entry.KeyRange) int {
		keys, _ := state.Count(r)
		return keys
	}
	for _, r := range ranges {
		if last := len(coarse) - 1; last >= 0 && count(entry.KeyRange{Start: coarse[last].End, End: r.Start}) <= state.Keys()/gapShare {
			coarse[last].End = r.End
		} else {
			coarse = append(coarse, r)
		}
	}
	covered := 0
	for _, r := range coarse {
		covered += count(r)
	}
	if covered >= state.Keys()/2 {
		return nil
	}
	return coarse
}
