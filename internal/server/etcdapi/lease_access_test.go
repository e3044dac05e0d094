package etcdapi_test

import (
	"context"
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

func TestRenewalsAreAnsweredUpToTheOneThatIsForbidden(t *testing.T) {
	const before = 50
	node := populated(t)
	administer(node, enable)
	sent := make(chan struct{})
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if p.Command.Kind == store.KindRenew { // so that the requests behind the first come together
			<-sent
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{})
	alice, leases := f.as("alice"), pb.NewLeaseClient(f.ActiveConnection())
	var ids []int64
	for range before + 2 {
		ids = append(ids, must(leases.LeaseGrant(alice, &pb.LeaseGrantRequest{TTL: 600})).ID)
	}
	must(pb.NewKVClient(f.ActiveConnection()).Put(f.as("root"), &pb.PutRequest{Key: []byte("bob/key"), Lease: ids[before]}))

	stream := must(leases.LeaseKeepAlive(alice))
	for _, id := range ids {
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: id}) // Recv says why the stream has ended
	}
	must(leases.LeaseTimeToLive(alice, &pb.LeaseTimeToLiveRequest{ID: ids[0]})) // on the same connection
	close(sent)
	for i, id := range ids[:before] {
		if answer, err := stream.Recv(); err != nil || answer.ID != id || answer.TTL <= 0 {
			t.Fatalf("request %d got %v, %v", i, answer, err)
		}
	}
	if answer, err := stream.Recv(); !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
		t.Errorf("the forbidden one got %v, %v", answer, err)
	}
}
