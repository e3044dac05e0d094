package quota

import (
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/base/fair"
)

// A window is how much cost may be under way behind a Gate. It is sized as TCP's BBR does: the best rate that has
// lately been seen, times what a write takes when it meets no queue and some slack. So the cluster always has work,
// and a write that is let in finds little ahead of it. A stall does not shrink it, so what has piled up goes at full speed.
type window struct {
	slack time.Duration
	mixed bool // see fair.Company
	open  bool // nothing waits

	underWay int64
	base     base
	habit    habit
	rate     int64 // the best of rates
	// least is twice the last size while writes wait here, and those that pass meet no queue. It is otherwise 0.
	least int64

	// Time passes in slices, and those make up periods. A slice without answers counts as part of the next.
	slice, period int64  // their numbers
	sample        sample // of this slice
	span          sample // the slices since the last rate was taken
	spanBegan     int64
	rates         [ratesKept]int64
	lastMean      time.Duration
	queuedLooks   int  // in a row, at which writes were waiting
	queued        bool // at any look of this period

	// While writes wait, none shows the base. So a period then begins with a probe, in which hardly any are let in.
	probeBegan time.Time // is zero unless there is one
	probeMoved time.Time // when an earlier write was last answered
	probed     sample
	spared     int  // writes of callers that had none under way
	proved     bool // there has been one since writes began to wait
}

// A sample is writes that have been answered.
type sample struct {
	writes, cost int64
	took         time.Duration
}

func (s *sample) add(cost int64, took time.Duration) {
	s.writes, s.cost, s.took = s.writes+1, s.cost+cost, s.took+took
}

func (s *sample) mean() time.Duration { return max(s.took/time.Duration(s.writes), 1) }

const (
	sliceTime = 100 * time.Millisecond
	ratesKept = 20
	// A period begins with a second of the wall clock. So all nodes probe at once, and none takes another's queue for the base.
	periodSlices = 10
	// Until the rate has been proved, assumedRate may be under way for the target's time, up to assumedMax.
	assumedRate, assumedMax = 16_000, 1024
	// loneSlack takes the place of the slack while nobody would gain by that. Larger batches then serve up to half as much again.
	loneSlack = 100 * time.Millisecond
	targetMax = 5 * time.Second

	// A probe is called for once writes have waited for queuedLooksMin.
	queuedLooksMin = 3
	probeCost      = 32
	// sparedMax writes may pass beyond that, so that a modest caller does not notice.
	sparedMax = 16
	// A probe idles the cluster for about two bases, so there are probeRarity between two, or probeEveryMax periods.
	probeRarity, probeEveryMax = 64, 16
)

// target returns what a write should take at most.
func (w *window) target() time.Duration {
	if w.mixed {
		return w.easyTime()
	}
	return min(w.easyTime()-w.slack+loneSlack, targetMax)
}

// easyTime is the target while callers are mixed.
func (w *window) easyTime() time.Duration { return min(w.base.Duration*3/2+w.slack, targetMax) }

// size is half as much again as that takes, since one caller gets about two thirds.
func (w *window) size() int64 {
	costOf := func(rate int64) int64 { return rate * int64(w.target()) / int64(time.Second) * 3 / 2 }
	if w.proved { // and so is the rate
		return max(costOf(w.rate), w.least, 2*probeCost)
	}
	return max(costOf(w.rate), w.least, min(costOf(assumedRate), assumedMax))
}

// limit says who may be let in.
func (w *window) limit() fair.Limit {
	limit := fair.Unlimited
	switch {
	case w.open:
	case !w.probeBegan.IsZero():
		limit.Held = fair.Room(probeCost, w.underWay)
	default:
		limit.Held = w.usualRoom()
	}
	return limit
}

func (w *window) usualRoom() int64 { return fair.Room(max(w.size(), w.habit.size()), w.underWay) }

// spares reports whether a caller that has nothing under way may pass though there is no room.
func (w *window) spares() bool { return !w.probeBegan.IsZero() && w.spared < sparedMax }

// enter returns how much of a write's cost counts. However large, it leaves room for small ones, even of its own group.
func (w *window) enter(cost, groupHeld int64) (counted int64) {
	counted = min(cost, max((w.usualRoom()-groupHeld)/(2*fair.FreeFactor), 1))
	w.underWay += counted
	w.habit.spend(cost)
	return counted
}

func (w *window) noteAnswer(t *Ticket, now time.Time) {
	took := now.Sub(t.passedAt)
	if w.sample.add(t.Cost, took); t.lone {
		w.base.lone.add(t.Cost, took)
	}
	switch {
	case w.probeBegan.IsZero():
	case t.passedAt.Before(w.probeBegan):
		w.probeMoved = now
	case t.lone:
		if w.probed.add(t.Cost, took); w.probed.cost >= probeCost/2 {
			if w.base.endSample(); w.probed.mean()*9/8 >= w.lastMean { // so the others were not slow for a queue either
				w.base.Duration = max(w.base.Duration, min(w.probed.mean(), w.lastMean))
			}
			w.proved, w.probeBegan = true, time.Time{}
		}
	}
}

func (w *window) meetsNoQueue() bool { return w.lastMean <= w.base.Duration*9/8 }

// isOpening reports whether it is the window itself that has kept writes waiting.
func (w *window) isOpening() bool { return w.least > 0 }

// look says whether any writes wait.
func (w *window) look(queued bool) {
	if w.queuedLooks++; !queued {
		w.queuedLooks = 0
	}
	w.queued = w.queued || queued
}

// advance is called before each use.
func (w *window) advance(now time.Time) {
	if !w.probeBegan.IsZero() && now.Sub(w.probeMoved) > 4*max(w.target(), w.lastMean) { // what is under way is stuck
		w.probeBegan = time.Time{}
	}
	w.habit.advance(now)
	slice := now.UnixNano() / int64(sliceTime)
	if slice == w.slice || slice == w.slice-1 { // callers read the clock before they take their turns
		return
	}
	w.endSlice(now)
	if w.slice = slice; slice < w.spanBegan || w.underWay == 0 && w.span.writes == 0 {
		w.spanBegan = slice
	}
	if period := slice / periodSlices; period != w.period {
		w.beginPeriod(period, now)
	}
}

func (w *window) endSlice(now time.Time) {
	if w.sample.writes == 0 {
		return
	}
	mean := w.sample.mean()
	w.span.add(w.sample.cost, 0)
	w.base.noteSlice(mean)
	w.sample, w.lastMean = sample{}, mean
	// Slow writes are answered in lumps, so a rate is taken over as long as one of them takes.
	if took := time.Duration(w.slice+1-w.spanBegan) * sliceTime; took >= min(mean, targetMax) {
		copy(w.rates[1:], w.rates[:])
		w.rates[0] = w.span.cost * 1000 / took.Milliseconds()
		if w.queuedLooks == 0 && mean <= w.easyTime() {
			w.habit.noteEasySlice(w.rates[0], now)
		}
		if size := w.size(); w.queuedLooks > 0 && w.meetsNoQueue() && w.span.cost >= size/4 {
			w.least = 2 * size
		} else {
			w.least = 0
		}
		w.rate, w.span, w.spanBegan = slices.Max(w.rates[:]), sample{}, w.slice+1
	}
}

// expected returns what a write may take by the window's size.
func (w *window) expected() time.Duration {
	return min(max(w.target(), time.Duration(w.size()*int64(time.Second)/max(w.rate, 1))), 2*targetMax)
}

func (w *window) beginPeriod(period int64, now time.Time) {
	w.base.endSample()
	every := int64(1)
	for every < probeEveryMax && time.Duration(every)*periodSlices*sliceTime < probeRarity*w.base.Duration {
		every *= 2
	}
	// One that is not held back takes part too if its writes are slow, or they would spoil the others' probes.
	inDoubt := w.queuedLooks >= queuedLooksMin*int(every) || w.lastMean > w.target()
	hadEase := now.Sub(w.habit.seenAt) < periodSlices*sliceTime
	wantsProbe := inDoubt && !hadEase && !w.meetsNoQueue() && period%every == 0
	if wantsProbe && w.underWay >= probeCost && !w.isOpening() && w.probeBegan.IsZero() {
		w.probeBegan, w.probeMoved, w.probed, w.spared = now, now, sample{}, 0
	}
	w.period, w.proved, w.queued = period, w.proved && w.queued, false
}
