package entry

import "time"

// A recovery, a restore and a move in or out each start a history that clients of another may
// come to. Its revisions must lie beyond all of theirs, or a watch would go on from a revision
// that meant something else. What those are cannot be looked up: the other history may be an
// earlier restore of the same source, in a prefix that nobody names, or one that is lost.
//
// So a jump goes to the wall clock, in microseconds. No cluster writes that fast, so every
// history stays behind the clock, and each jump passes all that came before it, anywhere.
// Revisions fit a JSON number until the year 2311.

const (
	jumpEra = 1_767_225_600_000_000 // 2026, in Unix microseconds
	// JumpMin is the least that a revision jumps: more than are written within clockLagMax.
	JumpMin = 3_000_000
	// clockLagMax is the longest that is waited for the clock to pass a revision.
	clockLagMax = time.Minute
	// blindJump must exceed the writes that can have been lost, which the leader's backlog
	// bounds: this many would weigh 5 TB.
	blindJump = 10_000_000_000
)

// JumpPast returns the revision to jump to, given the highest that is known, and how long
// it is until the clock gets there. If the clock is far behind, it or an earlier one was wrong.
// Then byClock is false, and the jump passes only earlier ones from the same revision.
func JumpPast(highest int64, now time.Time) (to int64, wait time.Duration, byClock bool) {
	clock := now.UnixMicro() - jumpEra
	to = max(clock, highest+JumpMin)
	if to-clock > clockLagMax.Microseconds() {
		return highest + blindJump + max(clock, 0), 0, false
	}
	return to, time.Duration(to-clock) * time.Microsecond, true
}

// JumpedAhead reports whether revision is of another history than the one that has reached
// current: it is such as the clock gives, and further ahead than anyone would wait for.
func JumpedAhead(revision, current int64) bool {
	const least, most, aheadMax = 1e13, 1 << 53, 1_000_000
	return least <= revision && revision <= most && revision > current+aheadMax
}
