package node

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
)

func TestAStampSaysHowFarTheStoresClockIsFromIt(t *testing.T) {
	for _, ahead := range []time.Duration{-time.Hour, -10 * time.Second, 0, 10 * time.Second, time.Hour} {
		b := memory.New(func() time.Time { return time.Now().Add(ahead).Truncate(time.Second) })
		var wall steadyClock
		var store storeClock
		if store.read(t.Context(), b, "record", monotonic()); store.compared(wall.now()).Skew.Known {
			t.Fatal("it knows the store's clock before any put")
		}
		sent := monotonic()
		if _, err := b.Put(t.Context(), "record", nil, bucket.Condition{}); err != nil {
			t.Fatal(err)
		}
		if store.read(t.Context(), b, "record", sent-time.Minute); store.compared(wall.now()).Skew.Known {
			t.Fatal("it goes by a put that took a minute")
		}
		store.read(t.Context(), b, "record", sent)
		skew := store.compared(wall.now()).Skew
		beyond := (time.Duration(skew.Seconds) * time.Second).Abs() - ahead.Abs()
		if !skew.Known || (skew.Seconds < 0) != (ahead < 0) || beyond < 0 || beyond > min(ahead.Abs(), 2*storeClockTripMax) {
			t.Errorf("a store that is %v ahead gives %+v", ahead, skew)
		}
	}
}
