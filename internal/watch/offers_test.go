package watch

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACourierGivesAwayAtMostHalfOfItsTime(t *testing.T) {
	const flushes, flushTime = 4000, 25 * time.Microsecond
	serve := func(othersTake time.Duration) (made int, took time.Duration) {
		synctest.Test(t, func(*testing.T) {
			offers := &coreOffers{began: time.Now(), yield: func() { made++; time.Sleep(othersTake) }}
			for range flushes {
				time.Sleep(flushTime)
				offers.afterFlush()
			}
			took = time.Since(offers.began)
		})
		return made, took
	}
	if made, _ := serve(0); made != flushes/flushesPerOffer {
		t.Errorf("on an idle machine it offered its core %d times in %d flushes", made, flushes)
	}
	const slice = 3 * time.Millisecond
	if made, took := serve(slice); made < 2 || took > 2*flushes*flushTime+slice {
		t.Errorf("on a full machine it offered its core %d times, and took %v for %v of work", made, took, flushes*flushTime)
	}
}
