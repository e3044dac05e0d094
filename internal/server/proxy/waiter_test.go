package proxy_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

func TestAWaiterThatLosesItsRightIsToldTheReason(t *testing.T) {
	t.Parallel()
	for want, change := range map[error]auth.Change{
		rpctypes.ErrGRPCPermissionDenied: {Op: auth.RevokeRole, User: "alice", Role: "alice"},
		rpctypes.ErrGRPCInvalidAuthToken: newPassword,
	} {
		t.Run(rpctypes.ErrorDesc(want), func(t *testing.T) {
			t.Parallel()
			node := populated(t)
			server, address := node.Serve(t, node, etcdapi.Options{})
			conn := connect(t, start(t, proxy.Config{Endpoints: []string{address}}))
			ctx, cancel := context.WithTimeout(signIn(t, conn, "alice"), time.Minute)
			defer cancel()
			lock := func() error {
				_, err := v3lockpb.NewLockClient(conn).Lock(ctx, &v3lockpb.LockRequest{Name: []byte("keyq")})
				return err
			}
			must(t, lock())
			keys, waited := node.History.Current().Keys(), make(chan error, 1)
			go func() { waited <- lock() }()
			for server.Usage()[quota.Watches].Held == 0 {
				must(t, wait.Sleep(ctx, time.Millisecond))
			}
			administer(t, node, change)
			if err := <-waited; !errors.Is(err, want) || node.History.Current().Keys() != keys {
				t.Errorf("got %v, with %d keys of its own left", err, node.History.Current().Keys()-keys)
			}
		})
	}
}
