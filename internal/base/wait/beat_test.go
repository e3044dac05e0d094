package wait

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestChoresWakeTogetherAndNeverLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for d := Beat; d < 2*time.Second; d += 37 * time.Millisecond {
			time.Sleep(d / 7)
			began := time.Now()
			if err := Doze(t.Context(), d); err != nil {
				t.Fatal(err)
			}
			if slept := time.Since(began); slept > d || slept <= d-Beat || time.Duration(time.Now().UnixNano())%Beat != 0 {
				t.Fatalf("a doze of %v took %v, and ended at %v", d, slept, time.Now())
			}
		}
	})
}

func TestAWaitWithNoBeatInItIsNotShortened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, d := range []time.Duration{-time.Second, 0, time.Millisecond, Beat - 1} {
			if got := OnBeat(d); got != d {
				t.Errorf("OnBeat(%v) = %v", d, got)
			}
		}
	})
}
