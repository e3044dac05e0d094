package etcdapi

import (
	"testing"
	"time"
)

func TestOnlyALastingRateCountsAsBusy(t *testing.T) {
	var g rateGauge
	now, count := time.Unix(1, 0), int64(1<<40)
	// busyOf writes at a rate for so many milliseconds, and returns during how many the cluster was busy.
	busyOf := func(rate int64, ms int) (busy int) {
		for range ms {
			if now, count = now.Add(time.Millisecond), count+rate/1000; g.isBusy(now, count) {
				busy++
			}
		}
		return busy
	}
	if busy := busyOf(busyRate/2, 1000) + busyOf(2*busyRate, 30) + busyOf(busyRate/2, 1000); busy > 0 {
		t.Errorf("a short burst counts for %d ms", busy)
	}
	if busy := busyOf(5*busyRate, 1000); busy < 850 {
		t.Errorf("a second's flood counts for %d ms", busy)
	}
	if busy := busyOf(busyRate/2, 2000); busy > 600 {
		t.Errorf("it lasts %d ms longer", busy)
	}
}
