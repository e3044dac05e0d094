package sim

import (
	"context"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// In these seeds an operator puts a recent head back, amid takeovers. The cluster may then
// stop for good, and its heads may be of two branches. But clients must be shown one history.

// branches is what is kept of the heads when they prove nothing about the history.
type branches struct {
	landed []head.Version
	named  map[entry.Index][]entry.Record // by any of them; nil in every other run
}

func (w *world) mayBranch() bool { return w.named != nil }

// extendTo lets the entries through a position join the history, as a node shows a state that it has restored.
func (w *world) extendTo(who string, at entry.Position) {
	var chain []entry.Record
	for index := at.Index; int(index) >= len(w.states); index-- {
		i := slices.IndexFunc(w.named[index], func(r entry.Record) bool {
			return r.Position == at || len(chain) > 0 && chain[len(chain)-1].Follows(r.Position)
		})
		if i < 0 {
			w.fail("%s restored %v, which no head has named", who, at)
		}
		chain = append(chain, w.named[index][i])
	}
	for _, r := range slices.Backward(chain) {
		w.agree(who, r)
	}
}

// replaceHead does what an operator might. The zero Version deletes the head.
func (w *world) replaceHead(v head.Version) {
	w.say("", "THE HEAD BECOMES %s", describeHead(&v))
	w.headLost, w.head = true, v
	err := w.objects.Delete(context.Background(), "head")
	if v.Counter != 0 {
		w.head.ETag, err = w.objects.Put(context.Background(), "head", v.Encode(), bucket.Condition{})
	}
	if err != nil {
		w.fail("the head cannot be replaced: %v", err)
	}
}

// takeoverFaults bring about takeovers, or hold up one of their requests.
var takeoverFaults = []fault{
	kill, powerLoss, pause, pause, isolation, isolation, exile, exile, split, oneWayCut, handOver,
	bucketCut, slowBucket, flakyBucket, slowRecords, slowRecords, lostRecords, lateHead, lateHead, lateRecord,
}

func slowRecords(w *world, n *node) func() {
	slow := w.between(100*ms, 2*second)
	return w.changeWeather(n, func(x *weather) { x.slowRecord = slow })
}

func lostRecords(w *world, n *node) func() {
	return w.changeWeather(n, func(x *weather) { x.losesRecord = true })
}

func lateHead(w *world, n *node) func() { return n.delayNext("head", w.between(100*ms, 4*second)) }

func lateRecord(w *world, n *node) func() { return n.delayNext("nodes/", w.between(100*ms, 4*second)) }

func (n *node) delayNext(prefix string, by time.Duration) (end func()) {
	n.say("NEXT PUT of %s lands after %v", prefix, by)
	n.delayed = delayedPut{prefix, by}
	return func() { n.delayed = delayedPut{} }
}

// putBackSwarm is the script of those seeds.
func putBackSwarm(w *world) {
	w.named = map[entry.Index][]entry.Record{}
	w.startClients()
	for _, n := range w.nodes {
		n.start()
	}
	w.awaitHealth()
	w.kinds, w.lastMax, w.pileUp = takeoverFaults, pick(w.dice, 2*second, 8*second), 0.5
	for _, m := range []moment{sealing, bidding, leaseWon, firstCommit} {
		w.ambush[m] = pick(w.dice, 0, 0.3, 0.7)
	}
	strikeFor := func(d time.Duration, goOn func() bool) {
		for end := w.now + d; w.now < end && goOn(); w.runFor(5 * ms) {
			if w.chance(0.005) {
				w.strike(pick(w.dice, w.holder(), pick(w.dice, w.nodes...)))
			}
		}
	}
	old, epoch := w.holder(), w.head.Epoch+pick[entry.Epoch](w.dice, 1, 1, 2)
	w.after(w.between(second, 4*w.config.Lease), pick(w.dice, isolation, isolation, split, pause)(w, old))
	if w.chance(0.7) { // so it knows of no later head
		old.weather.refusesPuts, old.weather.refusesReads = true, true
	}
	strikeFor(2*w.config.Lease, func() bool { return w.head.Epoch < epoch })
	if w.chance(0.5) {
		w.after(w.between(200*ms, 4*second), pick(w.dice, slowRecords, lostRecords)(w, w.holder()))
	}
	w.runFor(w.between(10*ms, second))

	w.after(w.between(ms, second), func() { old.weather = weather{outages: old.weather.outages} })
	newest := w.head
	w.replaceHead(w.landed[max(0, len(w.landed)-pick(w.dice, 2, 2, 2, 3, 3, 4))])
	if w.chance(0.5) {
		w.after(w.between(second, 8*second), func() { w.replaceHead(newest) })
	}
	strikeFor(w.config.Lease+4*second, func() bool { return true })
}
