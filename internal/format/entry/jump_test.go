package entry

import "testing"

func TestAWatchMayWaitForTheNearFutureOfAHistoryThatHasJumped(t *testing.T) {
	const current = 31_852_171_204_816
	if JumpedAhead(current+100_000, current) || !JumpedAhead(current+3_000_000, current) || !JumpedAhead(JumpMin, 5) {
		t.Error("it is not told from another history's")
	}
}
