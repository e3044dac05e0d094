package wait

import (
	"context"
	"time"
)

// Beat is the rhythm of an idle node. To wake a process costs far more than any of its periodic
// chores, so they all wake on the same beats. See journal/1150-an-idle-node-sleeps.md.
const Beat = 40 * time.Millisecond

// OnBeat shortens d so that it ends on a beat, unless none falls in it. A step of the wall clock moves the beats, but lengthens no wait.
func OnBeat(d time.Duration) time.Duration {
	if over := time.Duration(time.Now().Add(d).UnixNano()) % Beat; 0 < over && over < d {
		return d - over
	}
	return d
}

// Doze is Sleep for a periodic chore. It may end up to a Beat early.
func Doze(ctx context.Context, d time.Duration) error { return Sleep(ctx, OnBeat(d)) }
