package entry

import (
	"testing"
	"time"
)

func TestAWatchMayWaitForTheNearFutureOfAHistoryThatHasJumped(t *testing.T) {
	const current = 31_852_171_204_816
	if JumpedAhead(current+100_000, current) || !JumpedAhead(current+JumpMin, current) {
		t.Error("it is not told from another history's")
	}
}

func TestALaterJumpPassesWhatWasWrittenAfterAnEarlierOneWhateverTheClockSays(t *testing.T) {
	const writesPerSecond = 30_000
	now := time.Unix(1_800_000_000, 0)
	clock := now.UnixMicro() - jumpEra
	for _, highest := range []int64{1, clock - JumpMin, clock, clock + 10*JumpMin, 2 * clock} {
		first, wait, byClock := JumpPast(highest, now)
		second, _, _ := JumpPast(highest, now.Add(wait+time.Second))
		if first < highest+JumpMin || second <= first+writesPerSecond || wait > clockLagMax || byClock != (highest < 2*clock) {
			t.Errorf("from %d it jumps to %d after %v (by the clock: %t), and a second later to %d", highest, first, wait, byClock, second)
		}
	}
	if to, _, byClock := JumpPast(5, time.Unix(0, 0)); to < blindJump || byClock {
		t.Errorf("with a clock that was never set it jumps to %d", to)
	}
}
