package undo_test

import (
	"context"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/bucket/stores"
	"github.com/cairn-kv/cairn/embed"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/tool/undo"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAMissingKeyThatIsMadeAndDeletedMeanwhileStaysDeleted(t *testing.T) {
	ctx, url := t.Context(), "file://"+t.TempDir()
	must(0, embed.Init(ctx, url))
	n := must(embed.Start(ctx, embed.Config{DataDir: t.TempDir(), Bucket: url, Replicas: 1}))
	defer n.Close()
	must(0, n.WaitReady(ctx))
	other := must(n.Client())
	defer other.Close()
	flicker := func(key string) {
		must(other.Put(ctx, key, "new"))
		must(other.Delete(ctx, key))
	}
	for _, key := range []string{"/a", "/before", "/during", "/z"} {
		must(other.Put(ctx, key, "old"))
	}
	good := must(other.Delete(ctx, "/", clientv3.WithPrefix())).Header.Revision - 1

	overtake := grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if r, ok := request.(*pb.TxnRequest); ok {
			if key := r.Success[0].GetRequestTxn().Success[0].GetRequestPut().GetKey(); string(key) == "/during" {
				flicker("/during")
			}
		}
		return invoke(ctx, method, request, reply, conn, options...)
	})
	live := must(clientv3.New(clientv3.Config{Endpoints: []string{n.ClientAddr().String()}, DialOptions: []grpc.DialOption{overtake}}))
	defer live.Close()
	plan := must(undo.NewPlan(ctx, archive.New(must(stores.Open(ctx, url)), archive.Options{URL: url}), live, "/", archive.RestorePoint{Revision: good}))
	defer plan.Close()
	flicker("/before")
	var said strings.Builder
	if err := plan.Apply(ctx, &said); err == nil || !strings.Contains(said.String(), `left alone: "/before"`) || !strings.Contains(said.String(), `deleted again: "/during"`) {
		t.Errorf("it ended with %v: %s", err, &said)
	}
	if kvs := must(other.Get(ctx, "/", clientv3.WithPrefix())).Kvs; len(kvs) != 2 || string(kvs[0].Key) != "/a" || string(kvs[1].Key) != "/z" {
		t.Errorf("it left %v", kvs)
	}
}
