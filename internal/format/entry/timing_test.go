package entry

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// timingAfter returns one that the entry after that position may have.
func timingAfter(after Position, random *rand.Rand) (t Timing) {
	if t.Committed = Index(random.Uint64N(uint64(after.Index) + 1)); t.Committed != 0 {
		t.Took = random.Uint32() >> random.IntN(33)
	}
	if t.Took > SlowCommitMillis {
		t.Before, t.Spread = uint16(random.Uint32()), uint16(random.Uint32())
	}
	if random.IntN(3) > 0 {
		t.Skew = Skew{Seconds: int32(random.Uint32()) >> random.IntN(32), Known: true}
	}
	return t
}

func TestASkewIsTheFurthestThatTheStoresClockMayBe(t *testing.T) {
	for _, c := range []struct {
		least, most time.Duration
		want        int32
	}{
		{-time.Second, time.Second, 0},
		{0, 2 * time.Second, 0},
		{time.Millisecond, 2001 * time.Millisecond, 3},
		{-2001 * time.Millisecond, -time.Millisecond, -3},
		{math.MaxInt64 - 1, math.MaxInt64, math.MaxInt32},
	} {
		if got := SkewOf(c.least, c.most); got != (Skew{c.want, true}) {
			t.Errorf("%v to %v gave %+v", c.least, c.most, got)
		}
	}
}

func TestAnEntryThatTellsOfALaterOnesCommitIsRefused(t *testing.T) {
	if _, err := Decode(Next(Origin, 1, Stamp{Timing: Timing{Committed: 2}}, Body{}).Bytes()); err == nil {
		t.Error("entry 1 may say that entry 2 has committed")
	}
}
