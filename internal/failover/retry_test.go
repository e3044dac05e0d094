package failover

import (
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// A rolling restart moves a quiet watch, or a wait for a lock, several times within a minute.
func TestACallThatWaitsByDesignOutlastsAnyNumberOfFailovers(t *testing.T) {
	for _, c := range []struct {
		method  string
		lasts   time.Duration
		failure error
		givesUp bool
	}{
		{pb.Watch_Watch_FullMethodName, 10 * time.Second, rpctypes.ErrGRPCStopped, false},
		{pb.Lease_LeaseKeepAlive_FullMethodName, 10 * time.Second, rpctypes.ErrGRPCStopped, false},
		{"/v3lockpb.Lock/Lock", 10 * time.Second, rpctypes.ErrGRPCStopped, false},
		{pb.Watch_Watch_FullMethodName, time.Millisecond, rpctypes.ErrGRPCStopped, true},
		{"/v3lockpb.Lock/Lock", 20 * time.Second, rpctypes.ErrGRPCTimeout, true},
		{pb.KV_Range_FullMethodName, 10 * time.Second, rpctypes.ErrGRPCStopped, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			loop := retryLoop{retrier: &Retrier{Patience: 30 * time.Second}, method: c.method}
			var err error
			for began := time.Now(); err == nil && time.Since(began) < time.Hour; {
				loop.begin(t.Context())
				loop.last.picked.Store(new(node))
				time.Sleep(c.lasts)
				err = loop.again(t.Context(), c.failure)
			}
			if (err != nil) != c.givesUp {
				t.Errorf("%+v ended with %v", c, err)
			}
		})
	}
}
