package proxy_test

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// The client closes a watch's channel at the answer to its own cancellation, and would then send a notice for all watches on it.
func TestTheStockClientSurvivesProgressNoticesWhileItsWatchesEnd(t *testing.T) {
	t.Parallel()
	byEachRoute(t, func(t *testing.T, connect func(*apitest.Node, clientv3.Config) *clientv3.Client) {
		node := apitest.NewNode(t)
		c := connect(node, lateBy(time.Millisecond)) // so that it is long in closing them
		lasting := c.Watch(t.Context(), "lasting")
		for range 3 {
			ctx, cancel := context.WithCancel(t.Context())
			for i := range 200 {
				c.Watch(ctx, []string{"busy", "quiet"}[min(i%20, 1)])
			}
			cancel()
			for range 100 {
				must(t, errorOf(node.Submit(t.Context(), store.Proposal{Command: store.Put(&pb.PutRequest{Key: []byte("busy")})})))
				must(t, c.RequestProgress(t.Context()))
			}
		}
		for told := int64(0); told < node.History.Current().Revision(); {
			select {
			case r := <-lasting:
				if told = r.Header.GetRevision(); !r.IsProgressNotify() {
					t.Fatal(r, r.Err())
				}
			case <-time.After(100 * time.Millisecond):
				must(t, c.RequestProgress(t.Context()))
			}
		}
	})
}
