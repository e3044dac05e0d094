package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// A slowStream calls onTheWay with each response.
type slowStream struct {
	grpc.ClientStream
	onTheWay func()
}

func (s slowStream) RecvMsg(m any) error {
	defer s.onTheWay()
	return s.ClientStream.RecvMsg(m)
}

func TestALeaseLastsItsTTLFromWhenTheClientPassesOnASlowAnswer(t *testing.T) {
	t.Parallel()
	const delay = 900 * time.Millisecond
	for _, slowAnswers := range []int32{2, 100} {
		node := apitest.NewNode(t)
		_, address := node.Serve(t, node, etcdapi.Options{})
		var answers atomic.Int32
		slow := grpc.WithChainStreamInterceptor(func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, desc, conn, method, options...)
			return slowStream{stream, func() {
				if method == pb.Lease_LeaseKeepAlive_FullMethodName && answers.Add(1) <= slowAnswers {
					time.Sleep(delay)
					node.Pass(delay)
				}
			}}, err
		})
		c, err := clientv3.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop(), DialOptions: append(client.DialOptions(), slow)})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		if _, err := node.Submit(t.Context(), store.Proposal{Command: store.Command{Kind: store.KindGrant, Lease: 1, TTL: 60}}); err != nil {
			t.Fatal(err)
		}
		renewed, err := c.KeepAliveOnce(t.Context(), 1)
		if err != nil {
			t.Fatal(err)
		}
		node.Pass(time.Duration(renewed.TTL)*time.Second - time.Millisecond)
		if _, alive := node.History.Current().Lease(1); !alive {
			t.Errorf("after %d slow answers, the lease ended before the %d s that its holder was told", slowAnswers, renewed.TTL)
		}
	}
}

// The node holds every renewal, as it does when its leader is slow, and its answer is true when it arrives.
func TestARenewalThatItsNodeHeldKeepsItsTTL(t *testing.T) {
	t.Parallel()
	node := apitest.NewNode(t)
	c := connect(t, node, func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if p.Command.Kind == store.KindRenew {
			time.Sleep(600 * time.Millisecond)
		}
		return node.Submit(ctx, p)
	})
	lease, err := c.Grant(t.Context(), 60)
	if err != nil {
		t.Fatal(err)
	}
	// A crowded machine may delay an answer on its way, and then its TTL is rightly less.
	for began := time.Now(); ; {
		if r, err := c.KeepAliveOnce(t.Context(), lease.ID); err == nil && r.TTL == 60 {
			return
		} else if time.Since(began) > time.Minute {
			t.Fatalf("got %v, %v", r, err)
		}
	}
}
