package etcdapi_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/crypto/bcrypt"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

var senderSuffixes = []string{"", "@", "@alice"}

func underFirstID(ctx context.Context, suffix string) context.Context {
	return underID(ctx, requestid.FormatID(requestID(1))+suffix)
}

// waysToRead returns transactions that write, and show the value of bob/a. It was put at a revision.
func waysToRead(revision int64) map[string]*pb.TxnRequest {
	key := []byte("bob/a")
	putAndRead := func(revision int64) *pb.TxnRequest {
		txn := store.Put(putOf("alice/a")).Txn
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key, Revision: revision}}})
		return txn
	}
	return map[string]*pb.TxnRequest{
		"a read":             putAndRead(0),
		"a read of the past": putAndRead(revision),
		"a put":              store.Put(&pb.PutRequest{Key: key, PrevKv: true}).Txn,
		"a deletion":         store.DeleteRange(&pb.DeleteRangeRequest{Key: key, PrevKv: true}).Txn,
	}
}

var letAliceReadBobs = auth.Change{Op: auth.GrantRole, User: "alice", Role: "bob"}

func TestAReusedIDShowsNoValueThatWasCompactedBeforeItsUserMightReadIt(t *testing.T) {
	for _, suffix := range senderSuffixes {
		f := serveUsers(t)
		root, alice := f.as(auth.Root), underFirstID(f.as("alice"), suffix)
		written := must(f.Put(root, "bob/a", "secret")).Header.Revision
		must(f.Put(root, "other", ""))
		must(f.kv().Put(alice, putOf("alice/a")))
		must(f.Compact(root, must(f.Put(root, "bob/a", "")).Header.Revision))
		administer(f.node, letAliceReadBobs)
		for name, other := range waysToRead(written) {
			r, err := f.kv().Txn(alice, other)
			if _, applied := requestid.AppliedAt(err); !applied {
				t.Errorf("%s, under an id with %q: %v, %v", name, suffix, r, err)
			}
		}
	}
}

func TestAUsersRepeatShowsWhatHasBeenCompactedThoughRightsHaveChanged(t *testing.T) {
	for _, suffix := range senderSuffixes {
		for name, txn := range waysToRead(2) {
			f := serveUsers(t)
			root, alice := f.as(auth.Root), underFirstID(f.as("alice"), suffix)
			must(f.Put(root, "bob/a", "secret"))
			must(f.Put(root, "other", ""))
			administer(f.node, letAliceReadBobs)
			first := must(f.kv().Txn(alice, txn)).String()
			must(f.Compact(root, must(f.Put(root, "bob/a", "")).Header.Revision))
			administer(f.node, auth.Change{Op: auth.GrantRole, User: "alice", Role: auth.Root})
			if again, err := f.kv().Txn(alice, txn); again.String() != first || !strings.Contains(first, "secret") {
				t.Errorf("%s, under an id with %q: %v, %v; want %v", name, suffix, again, err, first)
			}
		}
	}
}

func TestARestartedNodeShowsACompactedValueOnlyToTheRequestThatReadIt(t *testing.T) {
	for name, txn := range waysToRead(0) {
		for _, honest := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", honest), func(t *testing.T) {
				n := historytest.Start(t, historytest.Options{RecentBytes: 1})
				do := func(c store.Command) { must(0, n.Propose(store.Proposal{Command: c, Caller: auth.Node}).Err()) }
				change := func(c auth.Change) { do(store.Command{Kind: store.KindAuth, Auth: &c}) }
				grant := func(access authpb.Permission_Type) {
					change(auth.Change{Op: auth.GrantPermission, Role: "alice", Permission: &authpb.Permission{PermType: access, Key: []byte("a"), RangeEnd: []byte("c")}})
				}
				n.Put("bob/a", "secret")
				for _, user := range []string{auth.Root, "alice"} {
					change(auth.Change{Op: auth.AddUser, User: user, Secret: must(bcrypt.GenerateFromPassword([]byte(user), bcrypt.MinCost))})
					change(auth.Change{Op: auth.AddRole, Role: user})
					change(auth.Change{Op: auth.GrantRole, User: user, Role: user})
				}
				change(enable)
				grant(authpb.Permission_WRITE)
				first := store.Proposal{Command: store.Put(putOf("bob/a")), ID: requestID(1), Caller: auth.Caller{Name: "alice"}}
				if first.ID.Owner = first.Caller.Tag(); honest {
					grant(authpb.Permission_READWRITE)
					first.Command = store.Command{Kind: store.KindTxn, Txn: txn}
				}
				must(0, n.Propose(first).Err())
				do(store.Put(putOf("bob/a")))
				n.Flush()
				do(store.Put(putOf("bob/a")))
				do(store.Command{Kind: store.KindCompact, Revision: n.Revision()})
				grant(authpb.Permission_READWRITE)
				n.Restart()
				f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, etcdapi.Options{})
				r, err := f.kv().Txn(underFirstID(f.as("alice"), "@alice"), txn)
				if _, applied := requestid.AppliedAt(err); strings.Contains(r.String(), "secret") != honest || applied == honest {
					t.Error(r, err)
				}
			})
		}
	}
}
