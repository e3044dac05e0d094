package etcdapi_test

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/test/known"
)

func TestAReusedIDShowsNoValueThatWasCompactedBeforeItsUserMightReadIt(t *testing.T) {
	known.Bug(t, "reuse-1", "alice has read the compacted value")
	f := serveUsers(t)
	root, alice, key := f.as(auth.Root), f.as("alice"), []byte("bob/a")
	must(f.kv().Put(root, &pb.PutRequest{Key: key, Value: []byte("secret")}))
	must(f.kv().Put(repeatOf(alice, 1), putOf("alice/a")))
	replaced := must(f.kv().Put(root, &pb.PutRequest{Key: key})).Header.Revision
	must(f.kv().Compact(root, &pb.CompactionRequest{Revision: replaced}))
	administer(f.node, auth.Change{Op: auth.GrantRole, User: "alice", Role: "bob"})
	other := store.Put(putOf("alice/a")).Txn
	other.Success = append(other.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}})
	if r, _ := f.kv().Txn(repeatOf(alice, 1), other); strings.Contains(r.String(), "secret") {
		t.Error("alice has read the compacted value")
	}
}
