package etcdapi_test

import (
	"context"
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

func requestID(n byte) store.RequestID { return store.RequestID{Nonce: [16]byte{n}, Since: 1} }

func repeatOf(ctx context.Context, n byte) context.Context {
	return requestid.Attach(ctx, requestID(n), true)
}

func (f fixture) resolve(ctx context.Context, n byte) (int64, error) {
	revision := new(wrapperspb.Int64Value)
	err := f.ActiveConnection().Invoke(ctx, requestid.ResolvePath, wrapperspb.String(requestid.AsOwn(requestid.FormatID(requestID(n)))), revision)
	return revision.Value, err
}

func TestResolveGivesARevisionOnlyForARequestThatChangedSomething(t *testing.T) {
	f, ctx := serve(t), t.Context()
	must(f.Put(ctx, "another's", ""))
	absent := clientv3.Compare(clientv3.Version("a"), "=", 0)
	for i, c := range []struct {
		name string
		send func(context.Context) error
		want int64
	}{
		{"a deletion of nothing", func(ctx context.Context) error { return failure(f.Delete(ctx, "a")) }, 0},
		{"a compare that holds, and has nothing to write", func(ctx context.Context) error {
			return failure(f.Txn(ctx).If(absent).Else(clientv3.OpPut("a", "")).Commit())
		}, 0},
		{"a grant", func(ctx context.Context) error { return failure(f.Grant(ctx, 60)) }, 2},
		{"a compaction", func(ctx context.Context) error { return failure(f.Compact(ctx, 2)) }, 2},
		{"a put", func(ctx context.Context) error { return failure(f.Put(ctx, "a", "")) }, 3},
		{"a compare that fails", func(ctx context.Context) error {
			return failure(f.Txn(ctx).If(absent).Then(clientv3.OpPut("a", "")).Commit())
		}, 0},
	} {
		must(0, c.send(repeatOf(ctx, byte(i))))
		if got, err := f.resolve(ctx, byte(i)); got != c.want || err != nil {
			t.Errorf("%s: %d, %v; want %d", c.name, got, err, c.want)
		}
		if err := c.send(repeatOf(ctx, byte(i))); err != nil {
			t.Errorf("%s, again: %v", c.name, err)
		}
	}
}

func TestARepeatOfAnAppliedWriteIsNeverToldThatItWasNot(t *testing.T) {
	for name, spoil := range map[string]func(f *fixture, ctx context.Context) context.Context{
		"no leader": func(f *fixture, ctx context.Context) context.Context {
			f.node.LoseLeader()
			return clientv3.WithRequireLeader(ctx)
		},
		"a revoked role": func(f *fixture, ctx context.Context) context.Context {
			administer(f.node, revokeAlice)
			return ctx
		},
		"a node with a lower limit": func(f *fixture, ctx context.Context) context.Context {
			*f = serveFaulty(t, apitest.Faulty{Node: f.node}, etcdapi.Options{MaxRequestBytes: 1})
			return f.as("alice")
		},
	} {
		f := serveUsers(t)
		alice, put := f.as("alice"), &pb.PutRequest{Key: []byte("alice/a"), PrevKv: true}
		written := must(f.kv().Put(requestid.Attach(alice, requestID(1), false), put)).Header.Revision
		alice = spoil(&f, alice)
		err := failure(f.kv().Put(repeatOf(alice, 1), put))
		if revision, ok := requestid.AppliedAt(err); !ok || revision != written {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestARepeatIsRefusedOnlyOnceNoCopyCanBeApplied(t *testing.T) {
	f := serveUsers(t)
	alice := f.as("alice")
	administer(f.node, revokeAlice)
	if err := failure(f.kv().Put(repeatOf(alice, 1), putOf("alice/a"))); !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
		t.Error("without the right:", err)
	}
	administer(f.node, auth.Change{Op: auth.GrantRole, User: "alice", Role: "alice"})
	if err := failure(f.kv().Put(requestid.Attach(alice, requestID(1), false), putOf("alice/a"))); !requestid.IsRefused(err) {
		t.Error("the first copy, late:", err)
	}
	f.node.LoseLeader()
	if err := failure(f.kv().Put(repeatOf(clientv3.WithRequireLeader(alice), 2), putOf("alice/a"))); !errors.Is(err, rpctypes.ErrGRPCTimeout) {
		t.Error("without a leader to ask:", err)
	}
}

func TestAWriteThatTheLeaderDeniedResolvesAsNever(t *testing.T) {
	node := populated(t)
	administer(node, enable)
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if p.Command.Kind == store.KindTxn {
			administer(node, revokeAlice)
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{})
	alice := f.as("alice")
	denied := failure(f.kv().Put(repeatOf(alice, 1), putOf("alice/a")))
	if revision, err := f.resolve(alice, 1); !errors.Is(denied, rpctypes.ErrGRPCPermissionDenied) || revision != 0 || err != nil {
		t.Errorf("the write got %v, and Resolve %d, %v", denied, revision, err)
	}
}

func TestARepeatAfterACompactionLearnsItsOutcome(t *testing.T) {
	read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("c")}}}
	putAndRead, lost := store.Put(putOf("a")).Txn, store.Put(putOf("a")).Txn
	putAndRead.Success = append(putAndRead.Success, read)
	lost.Compare, lost.Failure = []*pb.Compare{{Key: []byte("c")}}, []*pb.RequestOp{read}
	for name, c := range map[string]struct {
		txn           *pb.TxnRequest
		kept, expired codes.Code // while the bucket has the write's chunk, and after
	}{
		"a put with prev_kv":      {store.Put(&pb.PutRequest{Key: []byte("a"), PrevKv: true}).Txn, codes.OK, codes.AlreadyExists},
		"a deletion with prev_kv": {store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("c"), PrevKv: true}).Txn, codes.OK, codes.AlreadyExists},
		"a deletion of nothing":   {store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte("z")}).Txn, codes.OK, codes.OK},
		"a put and a read":        {putAndRead, codes.OK, codes.AlreadyExists},
		"a compare that failed":   {lost, codes.OK, codes.OutOfRange},
	} {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1})
		for _, key := range []string{"a", "b", "c"} {
			n.Put(key, "old "+key)
		}
		v := n.Propose(store.Proposal{Command: store.Command{Kind: store.KindTxn, Txn: c.txn}, ID: requestID(1), Repeat: true})
		repeat := func() (*pb.TxnResponse, error) {
			f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, etcdapi.Options{})
			return f.kv().Txn(repeatOf(t.Context(), 1), c.txn)
		}
		n.Restart()
		first := must(repeat())
		n.Put("c", "new")
		n.Flush()
		n.Compact(n.Put("c", "newer"))
		for _, want := range []codes.Code{c.kept, c.expired} {
			n.Restart()
			again, err := repeat()
			revision, applied := requestid.AppliedAt(err)
			if status.Code(err) != want || err == nil && !proto.Equal(again, first) || applied && revision != v.RevisionAfter() {
				t.Errorf("%s: %v, %v; want %v", name, again, err, want)
			}
			n.Expire(n.Revision())
		}
	}
}

func TestARepeatThatNamesACompactedRevisionGetsItsResponse(t *testing.T) {
	n, txn := historytest.Start(t, historytest.Options{RecentBytes: 1}), store.Put(putOf("a")).Txn
	txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("c"), Revision: n.Put("c", "old")}}})
	n.Put("c", "new")
	n.Propose(store.Proposal{Command: store.Command{Kind: store.KindTxn, Txn: txn}, ID: requestID(1), Repeat: true})
	n.Compact(n.Put("c", "newer"))
	n.Restart()
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, etcdapi.Options{})
	if _, err := f.kv().Txn(repeatOf(t.Context(), 1), txn); err != nil {
		t.Error(err)
	}
}

// The count is of what the first request replaced, and not of what is there.
func TestAnOldIDShowsNoKeysToAUserWhoMayNotSeeThem(t *testing.T) {
	f := serveUsers(t)
	must(f.kv().Put(f.as("bob"), putOf("bob/a")))
	alice := f.as("alice")
	must(f.kv().Put(requestid.Attach(alice, requestID(1), false), putOf("alice/a")))
	if r, _ := f.kv().DeleteRange(repeatOf(alice, 1), &pb.DeleteRangeRequest{Key: []byte("bob/a")}); r.GetDeleted() != 0 {
		t.Error("another's key:", r)
	}
	if r, err := f.kv().Put(repeatOf(f.as("bob"), 1), putOf("alice/a")); !errors.Is(err, requestid.ErrOtherSender) {
		t.Error("another's id:", r, err)
	}
}

func TestARepeatedChangeOfRolesIsNotToldThatItWasDenied(t *testing.T) {
	f := serveUsers(t)
	administer(f.node, auth.Change{Op: auth.GrantRole, User: "alice", Role: auth.Root})
	alice, roles := f.as("alice"), pb.NewAuthClient(f.ActiveConnection())
	resign := &pb.AuthUserRevokeRoleRequest{Name: "alice", Role: auth.Root}
	must(roles.UserRevokeRole(requestid.Attach(alice, requestID(1), false), resign))
	err := failure(roles.UserRevokeRole(repeatOf(alice, 1), resign))
	if _, applied := requestid.AppliedAt(err); !applied {
		t.Error(err)
	}
}

// repeatAGrantWhoseIDIsTaken requires TTL 0 of a grant for 60 s, whose lease has ended. Another caller then has its id.
func repeatAGrantWhoseIDIsTaken(t *testing.T, othersTTL int64) {
	f, ctx := serve(t), t.Context()
	leases, grant := f.leases(), &pb.LeaseGrantRequest{ID: 7, TTL: 60}
	must(leases.LeaseGrant(repeatOf(ctx, 1), grant))
	must(f.Revoke(ctx, 7))
	must(leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: 7, TTL: othersTTL}))
	if ttl := must(leases.LeaseGrant(repeatOf(ctx, 1), grant)).TTL; ttl != 0 {
		t.Errorf("the repeat was given another's lease, for %d s", ttl)
	}
}

func TestARepeatedGrantIsNotGivenALaterLeaseWithAnotherTTL(t *testing.T) {
	repeatAGrantWhoseIDIsTaken(t, 600)
}

func TestARepeatedGrantIsNotGivenALaterLeaseWithTheSameTTL(t *testing.T) {
	repeatAGrantWhoseIDIsTaken(t, 60)
}

func TestAStateThatWasLoadedDoesNotGuessWhoseLeaseItHas(t *testing.T) {
	f, ctx := serve(t), t.Context()
	chosen, unchosen := &pb.LeaseGrantRequest{ID: 7, TTL: 60}, &pb.LeaseGrantRequest{TTL: 60}
	for range 2 {
		if ttl := must(f.leases().LeaseGrant(repeatOf(ctx, 1), chosen)).TTL; ttl == 0 {
			t.Error("a copy was not given its own lease")
		}
	}
	must(f.leases().LeaseGrant(repeatOf(ctx, 2), unchosen))
	f.node.History.Reset(must(store.Load(f.node.History.Current().AppendMeta(nil), nil)))
	if _, applied := requestid.AppliedAt(failure(f.leases().LeaseGrant(repeatOf(ctx, 1), chosen))); !applied {
		t.Error("the repeat was not told that its response is not available")
	}
	if ttl := must(f.leases().LeaseGrant(repeatOf(ctx, 2), unchosen)).TTL; ttl == 0 {
		t.Error("a repeat was not given the lease whose id the node chose")
	}
}

// requireTrueDenial sends a put that only alice may make under one id, as each user in turn. So it goes when a certificate is replaced.
func requireTrueDenial(t *testing.T, suffix string, users ...string) {
	f, told := serveUsers(t), map[string]error{}
	for _, user := range users {
		ctx := metadata.AppendToOutgoingContext(f.as(user), requestid.IDKey, requestid.FormatID(requestID(1))+suffix)
		_, told[user] = f.kv().Put(ctx, putOf("alice/a"))
	}
	if told["alice"] == nil && !errors.Is(told["bob"], requestid.ErrOtherSender) {
		t.Errorf("under an id with %q, from %v: it was applied, and bob was told %v", suffix, users, told["bob"])
	}
}

func TestADenialUnderAnIDSpeaksForOtherUsersCopies(t *testing.T) {
	requireTrueDenial(t, "", "alice", "bob")
	for _, suffix := range []string{"@", "@alice"} {
		requireTrueDenial(t, suffix, "alice", "bob")
		requireTrueDenial(t, suffix, "bob", "alice")
	}
}

func TestADenialUnderAnIDThatNamesNobodySpeaksForAnotherUsersLaterCopy(t *testing.T) {
	requireTrueDenial(t, "", "bob", "alice")
}
