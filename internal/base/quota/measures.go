package quota

import (
	"cmp"
	"slices"
	"time"
)

// A base is what a write takes if it meets no queue. It is easily taken for too long, and the window that follows makes a
// queue that bears the mistake out. So any quick slice lowers it, but it rises only by writes that had hardly any before them.
type base struct {
	time.Duration
	lone    sample           // those of this period
	periods [3]time.Duration // their means in the last periods that had any, newest first
}

func (b *base) noteSlice(mean time.Duration) { b.Duration = min(cmp.Or(b.Duration, mean), mean) }

// endSample takes the median, so that one hiccup changes nothing.
func (b *base) endSample() {
	if b.lone.writes == 0 {
		return
	}
	mean := b.lone.mean()
	b.periods, b.lone = [...]time.Duration{mean, cmp.Or(b.periods[0], mean), cmp.Or(b.periods[1], mean)}, sample{}
	sorted := b.periods
	slices.Sort(sorted[:])
	b.Duration = min(sorted[1], mean)
}

// A habit is the rate that the cluster has lately served with ease. So much is let in even though the window is full, since it is
// then not the load that has made writes slow, but a link, a disk or a failover. To hold them back would only add to the delay.
type habit struct {
	rate   int64 // cost a second
	seenAt time.Time

	credit   int64 // in millionths of a cost
	filledAt time.Time
}

const (
	// A habit is forgotten after habitLasts without an easy slice. It may have habitTime's worth under way.
	habitLasts = 5 * time.Second
	habitTime  = 400 * time.Millisecond
	// Its credit grows half as fast again as its rate, up to what habitBurst brings.
	habitBurst = 50 * time.Millisecond
)

func (h *habit) noteEasySlice(rate int64, now time.Time) {
	h.rate, h.seenAt = h.rate+(rate-h.rate)/4, now
}

func (h *habit) advance(now time.Time) {
	if now.Sub(h.seenAt) > habitLasts {
		h.rate = 0
	}
	if passed := now.Sub(h.filledAt); passed >= time.Millisecond {
		h.credit, h.filledAt = min(h.credit+h.creditFor(min(passed, habitBurst)), h.creditFor(habitBurst)), now
	}
}

func (h *habit) creditFor(d time.Duration) int64 { return h.rate * d.Microseconds() * 3 / 2 }

func (h *habit) spend(cost int64) { h.credit = max(h.credit-cost*1e6, -h.creditFor(habitBurst)) }

// size returns the window that h allows just now.
func (h *habit) size() int64 {
	if h.credit <= 0 {
		return 0
	}
	return h.rate * habitTime.Milliseconds() / 1000 * 3 / 2
}
