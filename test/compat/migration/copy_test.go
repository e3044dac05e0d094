package migration

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

// breakingOnce returns a relay to an endpoint, which breaks the first connection on which so many bytes come back.
func breakingOnce(t *testing.T, endpoint string, bytes int64) (address string, broke *atomic.Bool) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	broke = new(atomic.Bool)
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go func() {
				defer client.Close()
				server, err := net.Dial("tcp", strings.TrimPrefix(endpoint, "http://"))
				if err != nil {
					return
				}
				defer server.Close()
				go io.Copy(server, client)
				if _, err := io.CopyN(client, server, bytes); err == nil && broke.Swap(true) {
					io.Copy(client, server)
				}
			}()
		}
	}()
	return listener.Addr().String(), broke
}

func TestTheCopyGoesOnWhenEtcdFailsInTheMiddleOfItsSnapshot(t *testing.T) {
	t.Parallel()
	etcd := startEtcd(t)
	many(t, 20, func(ctx context.Context, i int) error {
		_, err := etcd.Put(ctx, fmt.Sprint(i), strings.Repeat("v", 100_000))
		return err
	})
	relay, broke := breakingOnce(t, etcd.Endpoints()[0], 1_000_000)
	target.Follow(t, []string{relay}, clustertest.Start(t, quickBucket)).Await("start the nodes now")
	require.True(t, broke.Load())
}
