package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

type voterless struct{ *apitest.Node }

func (v voterless) Cluster() etcdapi.Cluster {
	c := v.Node.Cluster()
	c.Voterless = true
	return c
}

// One put to the bucket takes all the writes that wait, so none is answered here until all have been sent.
func TestWithoutVotersAClientHoldsBackNoWrite(t *testing.T) {
	const writes = 3000
	node := apitest.NewNode(t)
	_, address := node.Serve(t, voterless{node}, etcdapi.Options{})
	var sent atomic.Int32
	all := make(chan struct{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	hold := grpc.WithChainUnaryInterceptor(func(call context.Context, method string, request, reply any, conn *grpc.ClientConn, next grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if method != pb.KV_Put_FullMethodName {
			return next(call, method, request, reply, conn, options...)
		}
		if sent.Add(1) == writes {
			close(all)
		}
		select {
		case <-all:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	c, err := clientv3.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop(), DialOptions: append(client.DialOptions(), hold)})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Get(ctx, "any"); err != nil {
		t.Fatal(err)
	}
	var failed atomic.Int32
	var writers sync.WaitGroup
	for range writes {
		writers.Go(func() {
			impatient, cancel := context.WithTimeout(ctx, 20*time.Second)
			defer cancel()
			if _, err := c.Put(impatient, "key", ""); err != nil {
				failed.Add(1)
			}
		})
	}
	if writers.Wait(); failed.Load() > 0 {
		t.Errorf("%d writes failed, and %d were sent", failed.Load(), sent.Load())
	}
}
