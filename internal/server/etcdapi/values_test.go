package etcdapi_test

import (
	"context"
	"errors"
	"runtime"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

// npm's client repeats any call that is Unavailable, and has no ids.
func TestOnlyAWriteWithAnIDIsInvitedToAskAgainForItsResponse(t *testing.T) {
	n := historytest.Start(t, historytest.Options{RecentBytes: 1})
	n.Put("large", strings.Repeat("o", 1000))
	n.Bucket.Disturb(func() error { return errors.New("the bucket is down") })
	n.Restart()
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, etcdapi.Options{})
	txn := &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestPut{RequestPut: putOf("a")}},
		{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("large")}}},
	}}
	for ctx, want := range map[context.Context]codes.Code{t.Context(): codes.AlreadyExists, requestid.Attach(t.Context(), requestID(1), false): codes.Unavailable} {
		err := failure(f.kv().Txn(ctx, txn))
		if _, applied := requestid.AppliedAt(err); !applied || status.Code(err) != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

// This befalls a node that is paused in the middle of a read.
func TestAReadOfThePresentIsNotCalledCompactedBecauseItsValueWentMeanwhile(t *testing.T) {
	old, get := strings.Repeat("o", 1000), &pb.RangeRequest{Key: []byte("a")}
	gets := []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: get}}}
	isOld := []*pb.Compare{{Key: get.Key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(old)}}}
	for name, txn := range map[string]*pb.TxnRequest{"range": nil, "txn": {Success: gets}, "compare": {Compare: isOld, Failure: gets}} {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1})
		answer := make(chan struct{})
		n.Put("a", old)
		n.Bucket.Disturb(func() error { <-answer; return nil })
		n.Restart()
		f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, etcdapi.Options{})
		var (
			reading  sync.WaitGroup
			response *pb.RangeResponse
			err      error
		)
		reading.Go(func() {
			if txn == nil {
				response, err = f.kv().Range(t.Context(), get)
				return
			}
			var whole *pb.TxnResponse
			if whole, err = f.kv().Txn(t.Context(), txn); err == nil {
				response = whole.Responses[0].GetResponseRange()
			}
		})
		for n.History.ValueStats().FromBucket == 0 {
			runtime.Gosched()
		}
		n.Put("a", "new")
		n.Flush()
		n.Compact(n.Put("b", ""))
		n.Expire(n.Revision())
		close(answer)
		if reading.Wait(); err != nil || string(response.Kvs[0].Value) != "new" {
			t.Errorf("%s: %v, %v", name, response, err)
		}
	}
}

func TestAStreamOfThePresentThatHasSentNothingIsNotCalledCompacted(t *testing.T) {
	for name, first := range map[string]func(fixture) error{
		"list": func(f fixture) error {
			r, err := must(f.kv().RangeStream(t.Context(), &pb.RangeRequest{Key: []byte("a")})).Recv()
			if err == nil && string(r.RangeResponse.Kvs[0].Value) != "new" {
				t.Errorf("the list has %v", r)
			}
			return err
		},
		"snapshot": func(f fixture) error {
			return failure(must(pb.NewMaintenanceClient(dialFrom(t, 1, f.address)).Snapshot(t.Context(), new(pb.SnapshotRequest))).Recv())
		},
	} {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1})
		answer := make(chan struct{})
		n.Put("a", strings.Repeat("o", 1000))
		n.Bucket.Disturb(func() error { <-answer; return nil })
		n.Restart()
		f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, etcdapi.Options{})
		ended := make(chan error, 1)
		go func() { ended <- first(f) }()
		for n.History.ValueStats().FromBucket == 0 {
			runtime.Gosched()
		}
		n.Put("a", "new")
		n.Flush()
		n.Compact(n.Put("b", ""))
		n.Expire(n.Revision())
		close(answer)
		if err := <-ended; err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
