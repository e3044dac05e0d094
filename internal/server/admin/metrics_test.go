package admin

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/buckettest"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

func count(c prometheus.Counter) float64 { return readMetric(c).GetCounter().GetValue() }

func TestAMeteredBucketIsStillABucket(t *testing.T) {
	buckettest.Run(t, func(*testing.T) bucket.Bucket {
		return newMetrics(prometheus.NewRegistry()).Meter(memory.New(time.Now))
	})
}

func TestAnAnswerFromTheBucketIsNotAnError(t *testing.T) {
	put := newMetrics(prometheus.NewRegistry()).put
	for _, err := range []error{bucket.ErrNotFound, bucket.ErrConditionFailed, context.Canceled, context.DeadlineExceeded, errors.New("503")} {
		put.observe(time.Now(), 100, fmt.Errorf("put: %w", err))
	}
	put.observe(time.Now(), 7, nil)
	if count(put.errors) != 2 || count(put.bytes) != 7 {
		t.Errorf("counted %v errors and %v bytes", count(put.errors), count(put.bytes))
	}
}

func TestWritesAreCountedByOutcome(t *testing.T) {
	m := newMetrics(prometheus.NewRegistry())
	for _, err := range []error{nil, store.ErrRefused, store.ErrUnknown, store.ErrUnknown} {
		m.ObserveWrite(time.Now(), err)
	}
	if count(m.refused) != 1 || count(m.unknown) != 2 {
		t.Errorf("counted %v refused and %v unknown", count(m.refused), count(m.unknown))
	}
}

func BenchmarkObserveWrite(b *testing.B) {
	m := newMetrics(prometheus.NewRegistry())
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			m.ObserveWrite(time.Now(), nil)
		}
	})
}
