package node

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

// A sickBucket has nothing, and says so after a delay. A negative one fails its reads at once.
type sickBucket struct {
	bucket.Bucket
	delay atomic.Int64
}

func (b *sickBucket) Get(ctx context.Context, _ string) ([]byte, string, error) {
	delay := time.Duration(b.delay.Load())
	if delay < 0 || wait.Sleep(ctx, delay) != nil {
		return nil, "", errors.New("no answer")
	}
	return nil, "", bucket.ErrNotFound
}

func TestANodeSaysThatItHasLostTheBucketOnlyWhileOthersHaveIt(t *testing.T) {
	for name, c := range map[string]struct {
		delay, headEvery time.Duration
		want             bool
	}{
		"silence":            {time.Hour, time.Second, true},
		"errors":             {-1, time.Second, true},
		"everybody's outage": {time.Hour, time.Hour, false},
		"a slow bucket":      {4 * time.Second, 4 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				sick, began := new(sickBucket), time.Now()
				sick.delay.Store(int64(c.delay))
				r := &reach{Bucket: sick}
				read := func(ctx context.Context) { _, _, _ = r.Get(ctx, "head") }
				var told atomic.Bool
				go r.watch(t.Context(), read, func() uint64 { return uint64(time.Since(began) / c.headEvery) }, func() { told.Store(true) })
				go every(t.Context(), time.Millisecond, func() { read(t.Context()) })
				if time.Sleep(7 * time.Second); r.lost.Load() != c.want {
					t.Errorf("lost is %v", !c.want)
				}
				if time.Sleep(20 * time.Second); told.Load() != c.want {
					t.Errorf("told is %v", !c.want)
				}
				sick.delay.Store(0)
				if time.Sleep(3 * time.Second); r.lost.Load() {
					t.Error("it is still lost")
				}
			})
		})
	}
}
