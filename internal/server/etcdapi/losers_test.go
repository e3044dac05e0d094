package etcdapi_test

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

func TestRivalsForOneKeyOfASlowClusterDoNotEachLoseEveryRound(t *testing.T) {
	t.Parallel()
	const rivals, roundTrip = 40, 30 * time.Millisecond
	n, key := apitest.NewNode(t), []byte("counter")
	var attempts atomic.Int64
	kv := serveFaulty(t, apitest.Faulty{Node: n, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		attempts.Add(1)
		time.Sleep(roundTrip)
		return n.Submit(ctx, p)
	}}, etcdapi.Options{}).kv()
	first, err := kv.Put(t.Context(), &pb.PutRequest{Key: key, Value: []byte("0")})
	if err != nil {
		t.Fatal(err)
	}
	var all sync.WaitGroup
	for range rivals {
		all.Go(func() {
			for revision, count := first.Header.Revision, 0; ; {
				r, err := kv.Txn(t.Context(), &pb.TxnRequest{
					Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}},
					Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: fmt.Append(nil, count+1)}}}},
					Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}},
				})
				if err != nil {
					t.Error(err)
				}
				if err != nil || r.Succeeded {
					return
				}
				found := r.Responses[0].GetResponseRange().Kvs[0]
				if found.ModRevision <= revision || found.ModRevision != r.Header.Revision {
					t.Errorf("a compare with %d failed at %d, and found %d", revision, r.Header.Revision, found.ModRevision)
				}
				revision = found.ModRevision
				count, _ = strconv.Atoi(string(found.Value))
			}
		})
	}
	all.Wait()
	if r, err := kv.Range(t.Context(), &pb.RangeRequest{Key: key}); err != nil || string(r.Kvs[0].Value) != fmt.Sprint(rivals) {
		t.Errorf("the counter is %v: %v", r, err)
	}
	if all := int64(rivals * rivals / 2); attempts.Load() > all/2 {
		t.Errorf("%d attempts, where losing every round takes %d", attempts.Load(), all)
	}
	t.Log(attempts.Load(), "attempts")
}

func TestAttemptsAtAKeyWithALineLoseWithoutTheLeaderButNotWithoutASync(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"folded": 10, "small": 2 << 10, "with a goroutine": 40 << 10} {
		n, key := apitest.NewNode(t), []byte("k")
		var submitted, synced atomic.Int64
		kv := serveFaulty(t, apitest.Faulty{Node: n, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
			submitted.Add(1)
			time.Sleep(300 * time.Millisecond)
			return n.Submit(ctx, p)
		}, OnSync: func(context.Context) error {
			synced.Add(1)
			_, err := n.Submit(t.Context(), store.Proposal{Command: store.Put(&pb.PutRequest{Key: key}), Caller: auth.Node})
			return err
		}}, etcdapi.Options{}).kv()
		stale := must(kv.Put(t.Context(), &pb.PutRequest{Key: key})).Header.Revision
		must(kv.Put(t.Context(), &pb.PutRequest{Key: key}))
		var all sync.WaitGroup
		attempts := int64(0)
		eventually(t, name+" attempts stand aside", func() bool {
			for range 5 {
				attempts++
				all.Go(func() {
					before := n.History.Current().Revision()
					r, err := kv.Txn(t.Context(), &pb.TxnRequest{
						Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: stale}}},
						Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: make([]byte, size)}}}},
						Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}},
					})
					if err != nil || r.Succeeded || r.Header.Revision < before || r.Responses[0].GetResponseRange().Kvs[0].ModRevision != r.Header.Revision {
						t.Errorf("%s, after revision %d: %v, %v", name, before, r, err)
					}
				})
			}
			time.Sleep(50 * time.Millisecond)
			return synced.Load() >= 5
		})
		if all.Wait(); submitted.Load()-2+synced.Load() != attempts {
			t.Errorf("of %d %s attempts, %d were submitted and %d synced", attempts, name, submitted.Load()-2, synced.Load())
		}
	}
}
