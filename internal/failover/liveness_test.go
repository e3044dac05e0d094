package failover

import (
	"slices"
	"testing"
	"time"
)

func TestAPoolThatKeepsLeavingNodesWaitsLongerUntilItIsCalm(t *testing.T) {
	var d departures
	var got []time.Duration
	now := time.Now()
	for range 8 {
		got = append(got, d.stretch(1, now))
		d.add(now)
		now = now.Add(calmAfter / 2)
	}
	got = append(got, d.stretch(1, now.Add(calmAfter)))
	if want := []time.Duration{1, 1, 2, 4, 8, 16, 32, 32, 1}; !slices.Equal(got, want) {
		t.Errorf("the timeouts grow as %d, and not as %d", got, want)
	}
}
