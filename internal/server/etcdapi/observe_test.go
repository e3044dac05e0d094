package etcdapi_test

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

func TestAnObserverThatACompactionOvertakesMissesNothingAfterIt(t *testing.T) {
	f, ctx := serve(t), t.Context()
	proclaim := func() int64 {
		must(f.node.Submit(ctx, store.Proposal{Command: store.Put(&pb.PutRequest{Key: []byte("e/a"), Value: make([]byte, 1<<20)})}))
		return f.node.History.Current().Revision()
	}
	last := proclaim()
	observer := must(v3electionpb.NewElectionClient(f.ActiveConnection()).Observe(ctx, &v3electionpb.LeaderRequest{Name: []byte("e")}))
	heard := must(observer.Recv()).Kv.ModRevision
	for range 100 { // more than its connection and its watch hold
		last = proclaim()
	}
	compacted, overtaken := last-5, false
	must(f.Compact(ctx, compacted))
	for heard < last {
		next := must(observer.Recv()).Kv.ModRevision
		if next > max(heard+1, compacted) {
			t.Fatalf("it went from revision %d to %d, though the history begins at %d", heard, next, compacted)
		}
		heard, overtaken = next, overtaken || next > heard+1
	}
	if !overtaken {
		t.Error("the compaction did not overtake it")
	}
}

func TestAnObserverThatLagsIsToldOfDamageAndSkipsNothing(t *testing.T) {
	n := historytest.Start(t, historytest.Options{RecentBytes: 1})
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, archive.New(n.Bucket, archive.Options{}), n.History)}, etcdapi.Options{})
	last := n.Put("e/a", "")
	observer := must(v3electionpb.NewElectionClient(f.ActiveConnection()).Observe(t.Context(), &v3electionpb.LeaderRequest{Name: []byte("e")}))
	heard := must(observer.Recv()).Kv.ModRevision
	for range 100 {
		last = n.Put("e/a", string(make([]byte, 1<<20)))
		n.Flush()
	}
	n.Lose(n.Chunks()[len(n.Chunks())-5])
	for owed := heard + 1; owed <= last; owed++ {
		r, err := observer.Recv()
		if status.Code(err) == codes.DataLoss {
			return
		}
		if got := r.GetKv().GetModRevision(); got != owed {
			t.Fatalf("it was owed revision %d, and got %d, %v", owed, got, err)
		}
	}
	t.Error("it got a revision that is lost")
}
