package entry

// JumpMin is the lowest revision that a jump goes to. A cluster that began empty has all
// below it to itself, which lasts 21 years at 3,000 writes a second.
const JumpMin = 2_000_000_000_000

// JumpedAhead reports whether revision is of another history than the one that has reached
// current: it is such as a jump gives, and further ahead than anyone would wait for.
func JumpedAhead(revision, current int64) bool {
	const most, aheadMax = 1 << 53, 1_000_000
	return JumpMin <= revision && revision <= most && revision > current+aheadMax
}
