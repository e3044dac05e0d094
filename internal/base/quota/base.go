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
	periods [basePeriods]time.Duration // the best of each that had such writes, newest first; 0 for none
	best    time.Duration              // of this period
	slow    []time.Duration            // the means of the last slices, while all are more than the window explains
	doubted bool                       // it is from those
}

const (
	basePeriods = 3
	// After slowSlices, it is the way that has become slower, as with a slow disk. A stall makes only one.
	slowSlices = 3
)

// noteLone takes the mean of writes that had hardly any of this Gate's before them.
func (b *base) noteLone(mean time.Duration) {
	b.best, b.doubted = min(cmp.Or(b.best, mean), mean), false
	b.Duration = min(cmp.Or(b.Duration, mean), mean)
}

// noteSlice takes the mean of all writes in a slice.
func (b *base) noteSlice(mean, expected time.Duration) {
	if b.Duration = min(cmp.Or(b.Duration, mean), mean); mean <= 2*expected {
		b.slow = b.slow[:0]
	} else if b.slow = append(b.slow, mean); len(b.slow) == slowSlices {
		*b = base{Duration: slices.Min(b.slow), doubted: true}
	}
}

func (b *base) endPeriod() {
	if b.best == 0 {
		return
	}
	copy(b.periods[1:], b.periods[:])
	b.periods[0], b.Duration, b.best = b.best, b.best, 0
	for _, best := range b.periods {
		b.Duration = min(b.Duration, cmp.Or(best, b.Duration))
	}
}
