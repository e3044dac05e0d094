package e2e

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestSIGHUPEndsNoNodeOrProxy(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 1})
	n := c.Nodes()[0]
	proxy, err := c.AddClientProxy(ctx, c.Endpoints())
	must(t, err)
	must(t, errors.Join(syscall.Kill(proxy.PID(), syscall.SIGHUP), syscall.Kill(n.PID(), syscall.SIGHUP)))
	must(t, cluster.Await(ctx, "the node to tell of the signal", func(context.Context) error {
		if !strings.Contains(n.Log(), "SIGHUP is ignored") {
			return errors.New(n.Log())
		}
		return nil
	}))
	must(t, errorOf(clustertest.Client(t, proxy.ClientAddress).Put(ctx, "key", "value")))
}
