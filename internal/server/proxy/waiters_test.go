package proxy_test

import (
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

func TestWaitersForALockLeaveRoomForItsHoldersUnlock(t *testing.T) {
	const callers = 100
	few := quota.Limits{quota.Streams: 80}
	for _, limited := range []string{"node", "proxy"} {
		t.Run(limited, func(t *testing.T) {
			node, ctx := apitest.NewNode(t), t.Context()
			var address string
			if limited == "node" {
				_, address = node.Serve(t, node, etcdapi.Options{Limits: few})
			} else {
				_, address = node.Serve(t, node, etcdapi.Options{})
				address = start(t, proxy.Config{Endpoints: []string{address}, API: frontend.Options{Limits: few}})
			}
			locks := v3lockpb.NewLockClient(connect(t, address))
			held, err := locks.Lock(ctx, &v3lockpb.LockRequest{Name: key})
			must(t, err)
			var refused atomic.Int64
			for n := range callers {
				go func() {
					if _, err := locks.Lock(ctx, &v3lockpb.LockRequest{Name: key}); status.Code(err) == codes.ResourceExhausted {
						refused.Add(1)
					}
				}()
				for node.History.Current().Keys()-1+int(refused.Load()) <= n { // until it waits, or is refused
					time.Sleep(time.Millisecond)
				}
			}
			if n := refused.Load(); n == 0 || n > callers-20 {
				t.Errorf("%d were refused", n)
			}
			must(t, errorOf(locks.Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key})))
		})
	}
}
