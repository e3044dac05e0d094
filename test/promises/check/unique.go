package check

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/anishathalye/porcupine"
)

// A block is ops on a register that must take effect together: a put, the compare-and-sets that lead on from its
// value, and the reads of all those values.
type block struct{ firstReturn, lastCall int64 }

// checkByValues decides what porcupine does, without a search. That takes unique values, and without them it returns Unknown.
// The order within a block is given. Blocks can be put in order unless two must each come before the other.
func checkByValues(ops []porcupine.Operation) porcupine.CheckResult {
	puts := []porcupine.Operation{{Input: access{}, Call: math.MinInt64, Return: math.MinInt64}} // of the absent key
	reads, swaps, written := map[string][]porcupine.Operation{}, map[string]porcupine.Operation{}, map[string]bool{}
	for _, op := range ops {
		a := op.Input.(access)
		switch {
		case a.new == "":
			reads[a.old] = append(reads[a.old], op)
			continue
		case written[a.new]:
			return porcupine.Unknown
		case a.requires:
			swaps[a.old] = op
		default:
			puts = append(puts, op)
		}
		written[a.new] = true
	}
	var blocks []block
	placed := -1
	for _, write := range puts {
		b := block{math.MaxInt64, math.MinInt64}
		// follows adds ops that may have any order among themselves.
		follows := func(next ...porcupine.Operation) bool {
			after := b.lastCall
			for _, op := range next {
				b = block{min(b.firstReturn, op.Return), max(b.lastCall, op.Call)}
			}
			placed += len(next)
			return !slices.ContainsFunc(next, func(op porcupine.Operation) bool { return op.Return < after })
		}
		for more := true; more; {
			value := write.Input.(access).new
			if !follows(write) || !follows(reads[value]...) {
				return porcupine.Illegal
			}
			write, more = swaps[value]
		}
		blocks = append(blocks, b)
	}
	// An op is left over if it saw a value that nobody wrote, or replaced the same one as another.
	if placed < len(ops) || anyTwoCross(blocks) {
		return porcupine.Illegal
	}
	return porcupine.Ok
}

// anyTwoCross reports whether each of two blocks has an op that returned before one of the other was called.
func anyTwoCross(blocks []block) bool {
	slices.SortFunc(blocks, func(a, b block) int { return cmp.Compare(a.firstReturn, b.firstReturn) })
	lastCall := []int64{math.MinInt64} // of so many blocks
	for i, b := range blocks {
		before := sort.Search(i, func(j int) bool { return blocks[j].firstReturn >= b.lastCall })
		if b.firstReturn < lastCall[before] {
			return true
		}
		lastCall = append(lastCall, max(lastCall[i], b.lastCall))
	}
	return false
}
