package load

import (
	"slices"
	"testing"
	"time"
)

func TestWritesThatMetABroadcastAreLeftOut(t *testing.T) {
	r := &Record{settings: 7}
	for _, times := range [][2]time.Duration{{1, 2}, {3, 11}, {4, 5}, {10, 20}, {12, 13}, {19, 25}, {21, 22}} {
		w := &write{due: times[0]}
		if w.delivered.Store(int64(times[1])); w.due == 10 {
			w.key = r.settings
		}
		r.writes = append(r.writes, w)
	}
	var kept []time.Duration
	for _, w := range r.BetweenBroadcasts().writes {
		kept = append(kept, w.due)
	}
	if !slices.Equal(kept, []time.Duration{1, 4, 21}) {
		t.Errorf("kept those due at %v", kept)
	}
}
