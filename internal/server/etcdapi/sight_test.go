package etcdapi_test

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

func TestAReusedIDShowsNoCompactedValueWhileAuthenticationIsOff(t *testing.T) {
	f, ctx := serve(t), t.Context()
	written := must(f.Put(ctx, "bob/a", "secret")).Header.Revision
	must(f.Put(ctx, "other", ""))
	must(f.kv().Put(repeatOf(ctx, 1), &pb.PutRequest{Key: []byte("alice/a"), PrevKv: true}))
	must(f.Compact(ctx, must(f.Put(ctx, "bob/a", "")).Header.Revision))
	for name, other := range waysToRead(written) {
		if r, err := f.kv().Txn(repeatOf(ctx, 1), other); !wasApplied(err) {
			t.Errorf("%s: %v, %v", name, r, err)
		}
	}
}

func wasApplied(err error) bool {
	_, applied := requestid.AppliedAt(err)
	return applied
}

func TestARepeatGetsItsResponseThoughItsFirstCopyCameBeforeAuthentication(t *testing.T) {
	for name, txn := range waysToRead(2) {
		node, ctx := populated(t), t.Context()
		f := serveFaulty(t, apitest.Faulty{Node: node}, etcdapi.Options{})
		must(f.Put(ctx, "bob/a", "secret"))
		first := must(f.kv().Txn(repeatOf(ctx, 1), txn)).String()
		must(f.Compact(ctx, must(f.Put(ctx, "bob/a", "")).Header.Revision))
		administer(node, letAliceReadBobs, enable)
		for i := range 40 {
			administer(node, auth.Change{Op: auth.AddRole, Role: fmt.Sprint(i)})
		}
		if again, err := f.kv().Txn(repeatOf(f.as("alice"), 1), txn); again.String() != first || !strings.Contains(first, "secret") {
			t.Errorf("%s: %v, %v; want %v", name, again, err, first)
		}
	}
}

// The node has the last revisions before the compaction in memory alone, and the first in the bucket alone.
func TestARepeatJustAfterACompactionGetsItsResponse(t *testing.T) {
	n, txn := historytest.Start(t, historytest.Options{}), store.Put(putOf("a")).Txn
	all := &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z")}
	txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: all}})
	for _, key := range []string{"changed", "changed twice", "deleted", "kept"} {
		n.Put(key, "old")
	}
	repeat := func() (*pb.TxnResponse, error) {
		f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, etcdapi.Options{})
		return f.kv().Txn(repeatOf(t.Context(), 1), txn)
	}
	n.Propose(store.Proposal{Command: store.Command{Kind: store.KindTxn, Txn: txn}, ID: requestID(1), Repeat: true})
	first := must(repeat())
	n.Put("changed twice", "new")
	n.Put("made early", "")
	n.Restart()
	n.Put("changed", "new")
	n.Put("changed twice", "newer")
	n.Delete("deleted", "")
	n.Delete("made early", "")
	n.Put("made late", "")
	n.Compact(n.Put("made last", ""))
	if again, err := repeat(); !proto.Equal(again, first) {
		t.Errorf("got %v, %v; want %v", again, err, first)
	}
}
