// Package layers decides when a snapshot or an outline is due, what a snapshot builds on, and which ones a head keeps.
// It reads and writes nothing.
//
// A snapshot may leave its older values to earlier ones, its layers. If all shared their layers, an old value would have one copy
// in the bucket. So snapshots take turns between two lines: each builds on the last that shares nothing with the newest.
// journal/1020-layers-and-outlines.md has the figures.
package layers

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

const (
	// SnapshotsMax bounds those that the head names, but for any that damage makes it keep.
	SnapshotsMax = 8
	// AgeMax is how long a line lasts. A value that has been deleted must leave the bucket in the end, though its
	// neighbours never change. And a layer that has rotted unseen is then replaced as soon as the checks would have read it.
	AgeMax = 24 * time.Hour
	// keysBetweenYields is about a millisecond of weighing.
	keysBetweenYields = 16 << 10
)

// OtherLine returns the newest of the snapshots, which are oldest first, that shares no object with the last.
func OtherLine(snapshots []head.Snapshot) (_ head.Snapshot, found bool) {
	for _, s := range slices.Backward(snapshots) {
		if !s.Shares(snapshots[len(snapshots)-1]) {
			return s, true
		}
	}
	return head.Snapshot{}, false
}

// HaveTwoCopies reports whether damage to one object would leave some of the snapshots whole.
func HaveTwoCopies(snapshots []head.Snapshot) bool {
	_, found := OtherLine(snapshots)
	return found
}

// Inherit returns what a snapshot of state should leave to base and its layers. base is an earlier state of the same history.
//
// A layer is kept while at least half of it is live, and at least bytesMin. So a snapshot's objects weigh at most twice
// as much as it does. The first layer that is not kept is written again, and so is each one after it.
func Inherit(base head.Snapshot, state *store.State, bytesMin int64) (in head.Inheritance) {
	chain := base.Chain()
	if state.Stamp().Time().Sub(time.UnixMilli(chain[0].Wall)).Abs() >= AgeMax { // a wrong clock costs only a whole snapshot
		return in
	}
	live := weigh(chain, state)
	kept := 0
	for kept < len(chain) && live[kept] >= max(chain[kept].OwnWeight()/2, bytesMin) {
		kept++
	}
	// If there are too many, those that are no larger than all after them go together. A value is then rewritten only as often as its layer doubles.
	if kept > head.LayersMax {
		kept = head.LayersMax
		for merged := live[kept] + live[kept+1]; kept > 1 && live[kept-1] <= merged; kept-- {
			merged += live[kept-1]
		}
	}
	for i, s := range chain[:kept] {
		in.Layers[i], in.Inherited = s.AsLayer(), in.Inherited+live[i]
	}
	return in
}

// weigh returns the bytes of state's large values that are in each of the chain, and then of those that are in none.
func weigh(chain []head.Snapshot, state *store.State) []int64 {
	live, walked := make([]int64, len(chain)+1), 0
	_ = state.Ascend(entry.KeyRange{}, func(kv *entry.KeyValue) bool { // a State never fails
		if kv.Value.Large() {
			live[Holding(chain, kv.ModRevision)] += int64(kv.Value.Len())
		}
		if walked++; walked%keysBetweenYields == 0 {
			yield.Yield()
		}
		return true
	})
	return live
}

// Holding returns the place in a snapshot's chain that has the values of a revision, or its length if that came later.
func Holding(chain []head.Snapshot, revision int64) int {
	return sort.Search(len(chain), func(i int) bool { return revision <= chain[i].At.Revision })
}

// Thinnings returns the ways to shorten a list, best first. Each drops the snapshots between two places in it.
//
// The oldest is the base of the history and the two newest are what a new node needs. The rest shorten a restore to a past moment, and are the steps
// by which the floor rises, so the best way leaves the smallest gap. Where the lines take turns two go together, so that neighbours still share no object.
func Thinnings(snapshots []head.Snapshot) (all []Thinning) {
	for before := 0; before < len(snapshots)-3; before++ {
		after := before + 2
		if snapshots[before].Shares(snapshots[after]) && after < len(snapshots)-2 && !snapshots[before].Shares(snapshots[after+1]) {
			after++
		}
		all = append(all, Thinning{before, after})
	}
	cost := func(t Thinning) int64 {
		if snapshots[t.Before].Shares(snapshots[t.After]) {
			return math.MaxInt64
		}
		return snapshots[t.After].Wall - snapshots[t.Before].Wall
	}
	slices.SortStableFunc(all, func(x, y Thinning) int { return cmp.Compare(cost(x), cost(y)) })
	return all
}

// A Thinning has the places of the two snapshots that become neighbours.
type Thinning struct{ Before, After int }
