package gctuner

import "time"

const (
	// quietBytes is the most that a quiet node allocates in meteredIntervals.
	quietBytes = 32 << 20
	// releaseBytesMin is the least that is worth a collection of its own.
	releaseBytesMin = 64 << 20
	// releaseIntervals is the least time between two such collections.
	releaseIntervals = int(30 * time.Second / interval)
)

// A releaser decides when to give memory back to the system. Left alone, the runtime would keep
// what a load has left behind as room for garbage that a quiet node takes hours to make.
type releaser struct{ wait int }

// due is called after each interval. heldBytes is the heap's memory that has objects, live or dead, or is free.
func (r *releaser) due(quiet bool, liveBytes, heldBytes int64) bool {
	if r.wait = max(r.wait-1, 0); r.wait > 0 || !quiet || heldBytes-liveBytes < max(releaseBytesMin, liveBytes/4) {
		return false
	}
	r.wait = releaseIntervals
	return true
}
