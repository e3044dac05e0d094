package failover

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/internal/etcdapi"
	"github.com/cairn-kv/cairn/internal/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/store"
)

// The first copy is held up as on a paused node, and goes on when its caller has long had its answer.
func TestALateCopyOfACampaignChangesNothing(t *testing.T) {
	r := &rig{T: t, ctx: t.Context(), store: apitest.NewNode(t)}
	r.commit(store.Command{Kind: store.KindGrant, Lease: 1, TTL: 600})
	var isHeld atomic.Bool
	held, release, done := make(chan struct{}), make(chan struct{}), make(chan struct{})
	_, address := r.store.Serve(t, apitest.Faulty{Node: r.store, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Verdict, error) {
		if !isHeld.Swap(true) {
			close(held)
			<-release
			defer close(done)
		}
		return r.store.Submit(ctx, p)
	}}, etcdapi.Options{})
	relay := startRelay(t, address)
	conn, err := (&Retrier{Patience: time.Minute}).Dial([]string{relay.address}, 0, r, grpc.WithTransportCredentials(insecure.NewCredentials()))
	r.must(err)
	defer conn.Close()
	go func() {
		<-held
		relay.reset()
	}()

	election := v3electionpb.NewElectionClient(conn)
	won, err := election.Campaign(r.ctx, &v3electionpb.CampaignRequest{Name: []byte("post"), Lease: 1, Value: []byte("first")})
	r.must(err)
	_, err = election.Proclaim(r.ctx, &v3electionpb.ProclaimRequest{Leader: won.Leader, Value: []byte("second")})
	r.must(err)
	close(release)
	<-done
	got, err := pb.NewKVClient(conn).Range(r.ctx, &pb.RangeRequest{Key: won.Leader.Key})
	if err != nil || len(got.Kvs) != 1 || string(got.Kvs[0].Value) != "second" {
		t.Errorf("the winner's key is %v, %v", got.GetKvs(), err)
	}
}
