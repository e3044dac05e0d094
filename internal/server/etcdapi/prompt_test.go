package etcdapi_test

import (
	"context"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

type hurriedContext struct{ context.Context }

func (hurriedContext) Err() error { return grpcserver.ErrWouldWait }

func TestNoLongWorkIsDoneInAHurry(t *testing.T) {
	f := serve(t)
	deletion := store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte("a/"), RangeEnd: []byte("a0")})
	put := func(key string) int64 {
		return must(f.node.Submit(t.Context(), store.Proposal{Command: store.Put(putOf(key))})).RevisionAfter()
	}
	inHurry := func(revision int64) error {
		return f.server.ViewFor(hurriedContext{t.Context()}, deletion.Txn, revision)
	}
	few, many := put("a/first"), int64(0)
	for i := range 100 {
		many = put(fmt.Sprint("a/", i))
	}
	must(f.node.Submit(t.Context(), store.Proposal{Command: deletion}))
	if inHurry(few) != nil || inHurry(many) == nil || f.server.ViewFor(t.Context(), deletion.Txn, many) != nil {
		t.Error("it is not by the keys that a deletion saw that its response is judged")
	}
	for f.node.History.AtHand(few) != nil {
		put("b")
	}
	if inHurry(few) == nil || f.server.ViewFor(t.Context(), deletion.Txn, few) != nil {
		t.Error("the past is worked out in a hurry, or not at all")
	}
}

func TestADeletionThatHasGrownOnItsWayIsAnsweredInFull(t *testing.T) {
	node := apitest.NewNode(t)
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		for i := range 100 {
			must(node.Submit(ctx, store.Proposal{Command: store.Put(putOf(fmt.Sprint("a/", i)))}))
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{})
	got := must(f.kv().DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: []byte("a/"), RangeEnd: []byte("a0"), PrevKv: true}))
	if got.Deleted != 100 || len(got.PrevKvs) != 100 {
		t.Errorf("%d were deleted, and %d are shown", got.Deleted, len(got.PrevKvs))
	}
}
