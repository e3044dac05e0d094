package proxy_test

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

func TestOnlyAnObserverThatAsksIsToldThatNobodyHasWon(t *testing.T) {
	t.Parallel()
	byEachRoute(t, func(t *testing.T, connect func(*apitest.Node, clientv3.Config) *clientv3.Client) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		node, post := apitest.NewNode(t), &v3electionpb.LeaderRequest{Name: []byte("post")}
		elections := v3electionpb.NewElectionClient(connect(node, clientv3.Config{}).ActiveConnection())
		plain, err := elections.Observe(ctx, post)
		must(t, err)
		asking, err := elections.Observe(metadata.AppendToOutgoingContext(ctx, extension.ObservedKey, extension.Nobody), post)
		must(t, err)
		for node.Watchers() < 2 {
			must(t, wait.Sleep(ctx, time.Millisecond))
		}
		must(t, errorOf(node.Submit(ctx, store.Proposal{Command: store.Put(&pb.PutRequest{Key: []byte("post/a")})})))
		if r, err := plain.Recv(); r.GetKv() == nil {
			t.Error("a plain observer got", r, err)
		}
		if r, err := asking.Recv(); err != nil || r.Kv != nil {
			t.Error("one that asked got", r, err)
		}
	})
}

func TestAnObserverOfAQuietWinnerIsGivenNewerRevisionsToResumeFrom(t *testing.T) {
	t.Parallel()
	byEachRoute(t, func(t *testing.T, connect func(*apitest.Node, clientv3.Config) *clientv3.Client) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		node, post := apitest.NewNode(t), &v3electionpb.LeaderRequest{Name: []byte("post")}
		put := func(key string) int64 {
			must(t, errorOf(node.Submit(ctx, store.Proposal{Command: store.Put(&pb.PutRequest{Key: []byte(key)})})))
			return node.History.Current().Revision()
		}
		put("post/a")
		elections := v3electionpb.NewElectionClient(connect(node, clientv3.Config{}).ActiveConnection())
		plain, err := elections.Observe(ctx, post)
		must(t, err)
		asking, err := elections.Observe(metadata.AppendToOutgoingContext(ctx, extension.ObservedKey, extension.Nobody), post)
		must(t, err)
		must(t, errorOf(plain.Recv()))
		must(t, errorOf(asking.Recv()))
		other := put("other")
		if r, err := asking.Recv(); err != nil || r.Kv != nil || r.Header.Revision != other {
			t.Fatal("one that asked got", r, err)
		}
		proclaimed := put("post/a")
		if r, err := plain.Recv(); r.GetKv().GetModRevision() != proclaimed {
			t.Error("a plain observer got", r, err)
		}
	})
}
