package node

import (
	"context"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

func putRecord(t *testing.T, store *storeClock, b bucket.Bucket) protocol.MonoTime {
	sent, err := store.put(t.Context(), func(ctx context.Context) error {
		_, err := b.Put(ctx, "record", nil, bucket.Condition{})
		return err
	})
	if err != nil {
		t.Error(err)
	}
	return sent
}

func TestTheTimeOfAListingBlursAReadingOnlyIfItMayShowALaterPut(t *testing.T) {
	b := memory.New(time.Now)
	var idle, busy storeClock
	sent := putRecord(t, &idle, b)
	listed := monotonic()
	if idle.read(t.Context(), b, "record", sent); idle.reading.Load().to > listed {
		t.Error("a store whose listings take seconds would never be read")
	}
	sent = putRecord(t, &busy, b)
	_, _ = busy.put(t.Context(), func(ctx context.Context) error {
		listed = monotonic()
		busy.read(ctx, b, "record", sent)
		return nil
	})
	if busy.reading.Load().to < listed {
		t.Error("it takes a later put's time for the first one's")
	}
}

func TestAStampSaysHowFarTheStoresClockIsFromIt(t *testing.T) {
	for _, ahead := range []time.Duration{-time.Hour, -10 * time.Second, 0, 10 * time.Second, time.Hour} {
		b := memory.New(func() time.Time { return time.Now().Add(ahead).Truncate(time.Second) })
		var wall steadyClock
		var store storeClock
		if store.read(t.Context(), b, "record", monotonic()); store.compared(wall.now()).Skew.Known {
			t.Fatal("it knows the store's clock before any put")
		}
		sent := putRecord(t, &store, b)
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
