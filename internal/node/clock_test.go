package node

import (
	"testing"
	"time"
)

func TestRetentionsClockDoesNotJumpAhead(t *testing.T) {
	start := time.Unix(1e9, 0)
	wall, elapsed := start, time.Hour
	now := unhurried(func() time.Time { return wall }, func() time.Duration { return elapsed })
	elapsed += time.Minute
	for shown, want := range map[time.Duration]time.Duration{time.Minute: time.Minute, 24 * time.Hour: time.Minute, -time.Hour: -time.Hour} {
		if wall = start.Add(shown); now().Sub(start) != want {
			t.Errorf("a minute on, with the wall clock %v on: %v, want %v", shown, now().Sub(start), want)
		}
	}
}
