package etcdapi_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/etcdapi"
	"github.com/cairn-kv/cairn/internal/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/store"
)

var aliceSignsIn = &pb.AuthenticateRequest{Name: "alice", Password: "alice"}

// wantAnotherTry fails unless both a proxy and etcd's Go client would sign in again after err.
func wantAnotherTry(t *testing.T, err error) {
	t.Helper()
	if _, isEtcds := rpctypes.Error(err).(rpctypes.EtcdError); isEtcds || status.Code(err) != codes.Unavailable {
		t.Errorf("the sign-in got %v", err)
	}
}

func TestANodeGivesOutNoTokenThatTheOthersWouldRefuse(t *testing.T) {
	node := populated(t)
	administer(node, enable)
	other := serveFaulty(t, apitest.Faulty{Node: node}, etcdapi.Options{})
	signInAfter := func(failures int64, patience time.Duration) (*pb.AuthenticateResponse, error) {
		var tries atomic.Int64
		slow := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Verdict, error) {
			if tries.Add(1) <= failures {
				return store.Verdict{}, store.ErrUnknown
			}
			return node.Submit(ctx, p)
		}}, etcdapi.Options{WriteTimeout: patience})
		return pb.NewAuthClient(dialFrom(t, 1, slow.address)).Authenticate(t.Context(), aliceSignsIn)
	}
	if err := other.use(t, must(signInAfter(5, time.Hour)).Token); err != nil {
		t.Error("after slow writes, another node says:", err)
	}
	_, err := signInAfter(1<<62, time.Millisecond)
	wantAnotherTry(t, err)
}

func TestASignInAtANodeThatStopsIsToldToTryAgain(t *testing.T) {
	node := populated(t)
	administer(node, enable)
	arrived, stopping := make(chan struct{}), make(chan struct{})
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSync: func(ctx context.Context) error {
		if len(metadata.ValueFromIncomingContext(ctx, "held")) > 0 {
			close(arrived)
			<-stopping
		}
		return nil
	}}, etcdapi.Options{})
	conn := dialFrom(t, 1, f.address)
	watch := must(pb.NewWatchClient(conn).Watch(f.as("bob")))
	must(0, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("bob/a")}}}))
	must(watch.Recv())
	go func() {
		<-arrived
		go f.server.Stop(t.Context())
		_, _ = watch.Recv() // streams end first
		close(stopping)
	}()
	_, err := pb.NewAuthClient(conn).Authenticate(metadata.AppendToOutgoingContext(t.Context(), "held", ""), aliceSignsIn)
	wantAnotherTry(t, err)
}
