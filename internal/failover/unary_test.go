package failover

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A repeated grant takes a whole commit each time, since it renews its lease.
func TestACopysTimeLimitGrowsThoughTheNodeIsFirstToSayThatItHasPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Retrier{Patience: time.Minute, Unknown: func(_ string, cause error) error { return cause }}
		ctx := requestid.Attach(t.Context(), store.RequestID{Since: 1}, false)
		err := r.exactlyOnce(func(ctx context.Context, _ string, _, _ any) error {
			if wait.Sleep(ctx, 3*time.Second) != nil {
				return rpctypes.ErrGRPCTimeout
			}
			return nil
		})(ctx, pb.Lease_LeaseGrant_FullMethodName, new(pb.LeaseGrantRequest), nil)
		if err != nil {
			t.Error(err)
		}
	})
}

func TestARefusedWriteIsSentAgainOnlyIfItsCopyRanOutOfTimeAndNotForEver(t *testing.T) {
	for waits, want := range map[time.Duration]time.Duration{0: 0, copyTimeoutMin * 9 / 10: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			r, began := &Retrier{Patience: time.Minute}, time.Now()
			err := r.exactlyOnce(func(ctx context.Context, _ string, _, _ any) error {
				time.Sleep(waits)
				return rpctypes.ErrGRPCRequestTooManyRequests
			})(requestid.Attach(t.Context(), store.RequestID{Since: 1}, false), pb.KV_Put_FullMethodName, new(pb.PutRequest), nil)
			if took := time.Since(began); err != rpctypes.ErrGRPCRequestTooManyRequests || took < want || took > want+3*waits {
				t.Errorf("with refusals after %v, it got %v after %v", waits, err, took)
			}
		})
	}
}
