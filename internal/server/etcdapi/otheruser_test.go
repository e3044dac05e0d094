package etcdapi_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/test/known"
)

// A changingToken stands for a certificate that is replaced, or for proxies that lend different names.
type changingToken struct{ atomic.Value }

func (t *changingToken) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{rpctypes.TokenFieldNameGRPC: t.Load().(string)}, nil
}

func (*changingToken) RequireTransportSecurity() bool { return false }

// sharing returns a node on which bob may use alice's keys too, but not her lock.
func sharing(t *testing.T) *apitest.Node {
	node := populated(t)
	lock := &authpb.Permission{PermType: authpb.Permission_READWRITE, Key: []byte("lock/"), RangeEnd: []byte("lock0")}
	administer(node, auth.Change{Op: auth.GrantRole, User: "bob", Role: "alice"}, auth.Change{Op: auth.AddRole, Role: "lock"},
		auth.Change{Op: auth.GrantPermission, Role: "lock", Permission: lock}, auth.Change{Op: auth.GrantRole, User: "alice", Role: "lock"}, enable)
	return node
}

func TestAWriteIsAppliedOnceThoughItsRepeatIsTakenForAnotherUser(t *testing.T) {
	type call func(context.Context, *client.Client) error
	put := func(ctx context.Context, c *client.Client) error { return failure(c.Put(ctx, "alice/a", "")) }
	given := func(write call) call {
		return func(ctx context.Context, c *client.Client) error {
			return write(client.WithID(ctx, must(c.NewID(ctx))), c)
		}
	}
	denied := func(ctx context.Context, c *client.Client) error { return failure(c.Put(ctx, "lock/a", "")) } // to bob
	lock := func(ctx context.Context, c *client.Client) error {                                              // which bob is refused
		return failure(v3lockpb.NewLockClient(c.ActiveConnection()).Lock(ctx, &v3lockpb.LockRequest{Name: []byte("lock")}))
	}
	for name, c := range map[string]struct {
		call        call
		named, late bool // its id names alice; its first copy lands after the call, and not just before the repeat
	}{
		"a put":                       {call: put},
		"a late put":                  {call: put, late: true},
		"a put with a name":           {call: put, named: true},
		"a late put with a name":      {call: put, named: true, late: true},
		"a put under a given id":      {call: given(put)},
		"a late put under a given id": {call: given(put), late: true},
		"a late put under a given id whose repeat is denied": {call: given(denied), late: true},
		"a late lock":             {call: lock, late: true},
		"a late lock with a name": {call: lock, named: true, late: true},
	} {
		t.Run(name, func(t *testing.T) {
			var token changingToken
			var bob string
			node, first := sharing(t), make(chan store.Proposal, 1)
			f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
				if !c.late && len(first) > 0 {
					must(node.Submit(ctx, <-first))
				}
				if p.Command.Kind != store.KindTxn || p.ID.IsZero() || p.Caller.Name != "alice" {
					return node.Submit(ctx, p)
				}
				first <- p
				token.Store(bob)
				return store.Result{}, store.ErrUnknown
			}}, etcdapi.Options{})
			bob = f.token("bob")
			token.Store(f.token("alice"))
			config := clientv3.Config{Endpoints: []string{f.address}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithPerRPCCredentials(&token)}}
			if c.named { // without TLS the certificate is never shown, and serves only as the guess
				ca := certstest.NewCA(t)
				config.TLS = ca.Client(ca.Issue("alice"))
				config.Endpoints[0] = "http://" + f.address
			}
			sender := must(client.New(config))
			defer sender.Close()

			err := c.call(t.Context(), sender)
			_, unknown := errors.AsType[*client.UnknownError](err)
			before := node.History.Current().Revision()
			if len(first) > 0 {
				must(node.Submit(t.Context(), <-first))
			}
			if after := node.History.Current().Revision(); !unknown && after != before {
				t.Errorf("the call returned %v, and its first copy then took the revision from %d to %d", err, before, after)
			}
			if kvs := must(f.kv().Range(f.as("bob"), &pb.RangeRequest{Key: []byte("alice/a")})).Kvs; len(kvs) > 0 && kvs[0].Version > 1 {
				t.Error("it was applied twice")
			}
		})
	}
}

func TestAStrangerWhoUsesAnIDStopsNoFirstCopyAndNoRepeatThatNamesItsSender(t *testing.T) {
	f := serveFaulty(t, apitest.Faulty{Node: sharing(t)}, etcdapi.Options{})
	put := func(user, id, repeat string) error {
		return failure(f.kv().Put(metadata.AppendToOutgoingContext(f.as(user), requestid.IDKey, id, requestid.RepeatKey, repeat), putOf("alice/a")))
	}
	for i, c := range []struct{ suffix, repeat string }{{"", requestid.Sole}, {"@alice", requestid.Sole}, {"@alice", "true"}} {
		id := requestid.FormatID(requestID(byte(i + 1)))
		if err := errors.Join(put("bob", id+"@", "true"), put("alice", id+c.suffix, c.repeat)); err != nil {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestALateFirstCopyUnderAStoredIDThatNamesNobodyIsNotAppliedAfterAnotherUsersRepeat(t *testing.T) {
	f, id := serveFaulty(t, apitest.Faulty{Node: sharing(t)}, etcdapi.Options{}), requestID(1)
	repeat := must(f.kv().Put(requestid.Attach(f.as("bob"), id, true), putOf("alice/a")))
	if first, err := f.kv().Put(requestid.Attach(f.as("alice"), id, false), putOf("alice/a")); err == nil && first.Header.Revision != repeat.Header.Revision {
		t.Error("it was applied twice")
	}
}

// Package client cannot know that a stored id has not been used, so it sends even the first copy as a repeat.
func TestAStrangerDoesNotStopTheFirstWriteUnderAStoredIDThatNamesNobody(t *testing.T) {
	f := serveFaulty(t, apitest.Faulty{Node: sharing(t)}, etcdapi.Options{})
	var token changingToken
	token.Store(f.token("alice"))
	c := must(client.New(clientv3.Config{Endpoints: []string{f.address}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithPerRPCCredentials(&token)}}))
	defer c.Close()
	id := must(c.NewID(t.Context()))
	must(f.kv().Put(client.WithID(f.as("bob"), id), putOf("alice/b")))
	if _, err := c.Put(client.WithID(t.Context(), id), "alice/a", ""); err != nil {
		t.Error(err)
	}
}

// The first answer is bob's. No later copy may contradict it, and no other request of his may stop alice's.
func TestUnderAnIDThatNamesNobodyOnlyTheSameRequestIsACopy(t *testing.T) {
	f := serveFaulty(t, apitest.Faulty{Node: sharing(t)}, etcdapi.Options{})
	send := func(user string, n byte, suffix, repeat string, txn *pb.TxnRequest) error {
		id := requestid.FormatID(requestID(n)) + suffix
		return failure(f.kv().Txn(metadata.AppendToOutgoingContext(f.as(user), requestid.IDKey, id, requestid.RepeatKey, repeat), txn))
	}
	put, deletion := store.Put(putOf("alice/a")).Txn, store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte("alice/a")}).Txn

	must(0, send("bob", 1, "", "true", deletion))
	must(0, send("bob", 2, "@", requestid.Sole, put))
	if err := send("alice", 1, "", requestid.Sole, deletion); !errors.Is(err, requestid.ErrOtherSender) {
		t.Error("the first copy of a deletion that has found nothing:", err)
	}
	if err := send("alice", 2, "", "true", put); !errors.Is(err, requestid.ErrOtherSender) {
		t.Error("a repeat under the id that a failed call has shown:", err)
	}
	for i, suffix := range []string{"", "@", "@bob"} {
		n, hers := byte(3+i), store.Put(putOf("lock/a")).Txn
		must(0, send("bob", n, suffix, "true", put))
		if send("bob", n+10, suffix, "true", hers) == nil {
			t.Fatal("bob may write her key")
		}
		if err := send("alice", n, "", "true", hers); err != nil {
			t.Errorf("after bob has used %q: %v", suffix, err)
		}
		// Under a plain id he was told that the request will never be applied, as he would be by Resolve.
		if err := send("alice", n+10, "", "true", hers); suffix == "" && !requestid.IsRefused(err) || suffix != "" && err != nil {
			t.Errorf("after bob was denied under %q: %v", suffix, err)
		}
	}
}

// Any user may grant a key lease, so the TTL is all that he must guess.
func TestAStrangerDoesNotStopAGrantUnderAStoredIDThatNamesNobody(t *testing.T) {
	known.Bug(t, "F51", "her grant was refused: .*names another user")
	f, id := serveFaulty(t, apitest.Faulty{Node: sharing(t)}, etcdapi.Options{}), requestID(1)
	leases, grant := f.leases(), &pb.LeaseGrantRequest{TTL: 60}
	must(leases.LeaseGrant(requestid.Attach(f.as("bob"), id, false), grant))
	if _, err := leases.LeaseGrant(requestid.Attach(f.as("alice"), id, false), grant); err != nil {
		t.Error("her grant was refused:", err)
	}
}

// Until her write arrives, nothing tells him from her.
func TestAStrangerDoesNotCallOffAWriteUnderAnIDThatNamesNobody(t *testing.T) {
	known.Bug(t, "F51", "her write was refused: .*resolved as never applied")
	f, id := serveUsers(t), requestID(1)
	_, _ = f.resolveAs(f.as("bob"), id)
	if err := failure(f.kv().Put(requestid.Attach(f.as("alice"), id, false), putOf("alice/a"))); err != nil {
		t.Error("her write was refused:", err)
	}
}
