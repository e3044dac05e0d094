package proxy_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

var (
	revokeAlice = auth.Change{Op: auth.RevokeRole, User: "alice", Role: "alice"}
	newPassword = auth.Change{Op: auth.ChangePassword, User: "alice", Secret: []byte("new")}
	key         = []byte("key")
)

// administer makes changes behind the API's back.
func administer(t *testing.T, node *apitest.Node, changes ...auth.Change) {
	for _, c := range changes {
		p := store.Proposal{Command: store.Command{Kind: store.KindAuth, Auth: &c}, Caller: auth.Node}
		if v, _ := node.Submit(t.Context(), p); v.Err() != nil {
			t.Error(v.Err())
		}
	}
}

// populated returns a node with authentication on, and one key, which has lease 1. alice may use all keys that begin with it.
func populated(t *testing.T) *apitest.Node {
	node := apitest.NewNode(t)
	for _, c := range []store.Command{{Kind: store.KindGrant, Lease: 1, TTL: 60}, store.Put(&pb.PutRequest{Key: key, Value: []byte("old"), Lease: 1})} {
		_, err := node.Submit(t.Context(), store.Proposal{Command: c})
		must(t, err)
	}
	for _, name := range []string{auth.Root, "alice"} {
		hash, err := bcrypt.GenerateFromPassword([]byte(name), bcrypt.MinCost)
		must(t, err)
		administer(t, node,
			auth.Change{Op: auth.AddUser, User: name, Secret: hash},
			auth.Change{Op: auth.AddRole, Role: name},
			auth.Change{Op: auth.GrantPermission, Role: name, Permission: &authpb.Permission{PermType: authpb.Permission_READWRITE, Key: key, RangeEnd: []byte("kez")}},
			auth.Change{Op: auth.GrantRole, User: name, Role: name})
	}
	administer(t, node, auth.Change{Op: auth.Enable, Secret: []byte("secret")})
	return node
}

// connect returns a connection that sends nothing again by itself.
func connect(t *testing.T, address string) *grpc.ClientConn {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func signIn(t *testing.T, conn *grpc.ClientConn, name string) context.Context {
	response, err := pb.NewAuthClient(conn).Authenticate(t.Context(), &pb.AuthenticateRequest{Name: name, Password: name})
	must(t, err)
	return metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, response.Token)
}

// Each write is made twice: once to a node, and once through a proxy, which may also lose the reply.
func TestAWriteWhoseSenderLosesItsRightsMeanwhileGetsANodesAnswer(t *testing.T) {
	t.Parallel()
	swap := store.Put(&pb.PutRequest{Key: key}).Txn
	swap.Compare = []*pb.Compare{{Key: key, Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{Version: 1}}}
	swap.Failure = []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}}
	won := &v3electionpb.LeaderKey{Key: key, Rev: 2}
	for name, c := range map[string]struct {
		method            string
		request, response proto.Message
		afterwards        auth.Change
		showsValues       bool // so it is only told that it was applied
	}{
		"a put":                   {pb.KV_Put_FullMethodName, &pb.PutRequest{Key: key}, new(pb.PutResponse), revokeAlice, false},
		"a put, and a password":   {pb.KV_Put_FullMethodName, &pb.PutRequest{Key: key}, new(pb.PutResponse), newPassword, false},
		"a compare-and-set":       {pb.KV_Txn_FullMethodName, swap, new(pb.TxnResponse), revokeAlice, false},
		"a deletion":              {pb.KV_DeleteRange_FullMethodName, &pb.DeleteRangeRequest{Key: key}, new(pb.DeleteRangeResponse), revokeAlice, false},
		"an unlock":               {v3lockpb.Lock_Unlock_FullMethodName, &v3lockpb.UnlockRequest{Key: key}, new(v3lockpb.UnlockResponse), revokeAlice, false},
		"a proclamation":          {v3electionpb.Election_Proclaim_FullMethodName, &v3electionpb.ProclaimRequest{Leader: won}, new(v3electionpb.ProclaimResponse), revokeAlice, false},
		"a resignation":           {v3electionpb.Election_Resign_FullMethodName, &v3electionpb.ResignRequest{Leader: won}, new(v3electionpb.ResignResponse), revokeAlice, false},
		"a grant":                 {pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{ID: 2, TTL: 60}, new(pb.LeaseGrantResponse), revokeAlice, false},
		"a revocation":            {pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: 1}, new(pb.LeaseRevokeResponse), revokeAlice, false},
		"a put with prev_kv":      {pb.KV_Put_FullMethodName, &pb.PutRequest{Key: key, PrevKv: true}, new(pb.PutResponse), revokeAlice, true},
		"a deletion with prev_kv": {pb.KV_DeleteRange_FullMethodName, &pb.DeleteRangeRequest{Key: key, PrevKv: true}, new(pb.DeleteRangeResponse), revokeAlice, true},
	} {
		send := func(proxied, loseReply bool) (proto.Message, error) {
			node := populated(t)
			var first sync.Once
			_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
				v, err := node.Submit(ctx, p)
				if p.Caller != auth.Node {
					first.Do(func() {
						if administer(t, node, c.afterwards); loseReply {
							v, err = store.Result{}, store.ErrUnknown
						}
					})
				}
				return v, err
			}}, etcdapi.Options{})
			if proxied {
				address = start(t, proxy.Config{Endpoints: []string{address}})
			}
			conn, response := connect(t, address), proto.Clone(c.response)
			return response, conn.Invoke(signIn(t, conn, "alice"), c.method, c.request, response)
		}
		want, err := send(false, false)
		must(t, err)
		for _, loseReply := range []bool{false, true} {
			got, err := send(true, loseReply)
			if revision, _ := requestid.AppliedAt(err); c.showsValues {
				if revision != 3 {
					t.Errorf("%s, repeated: got %v, %v", name, got, err)
				}
			} else if err != nil || !proto.Equal(got, want) {
				t.Errorf("%s, repeated %v: got %v, %v; a node gives %v", name, loseReply, got, err, want)
			}
		}
	}
}

func TestAWriteWithNoTokenIsToldSoInAFailover(t *testing.T) {
	t.Parallel()
	node := populated(t)
	var syncs atomic.Int32 // the one that makes this 1 fails
	_, address := node.Serve(t, apitest.Faulty{Node: node, OnSync: func(context.Context) error {
		if syncs.Add(1) == 1 {
			return rpctypes.ErrGRPCNoLeader
		}
		return nil
	}}, etcdapi.Options{})
	syncs.Store(1)
	conn := connect(t, start(t, proxy.Config{Endpoints: []string{address}}))
	_, err := pb.NewKVClient(conn).Range(signIn(t, conn, "alice"), &pb.RangeRequest{Key: key}) // which gives the proxy a revision for its ids
	must(t, err)
	for want, key := range map[error][]byte{rpctypes.ErrGRPCUserEmpty: key, rpctypes.ErrGRPCEmptyKey: nil} {
		for failing := range int32(3) {
			syncs.Store(-failing)
			if _, err := pb.NewKVClient(conn).Put(t.Context(), &pb.PutRequest{Key: key}); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	}
}

// etcd's clients sign in again, and repeat their call, only on the words `invalid auth token`.
func TestAWriteWithATokenThatWasNeverGoodIsToldSoInAFailover(t *testing.T) {
	t.Parallel()
	node := populated(t)
	var syncs atomic.Int32 // the one that makes this 1 fails
	_, address := node.Serve(t, apitest.Faulty{Node: node, OnSync: func(context.Context) error {
		if syncs.Add(1) == 1 {
			return rpctypes.ErrGRPCNoLeader
		}
		return nil
	}}, etcdapi.Options{})
	syncs.Store(1)
	conn := connect(t, start(t, proxy.Config{Endpoints: []string{address}}))
	alice := signIn(t, conn, "alice")
	stale := metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, "no.token")
	for failing := int32(-1); failing < 3; failing++ { // at first none fails
		syncs.Store(1)
		_, err := pb.NewKVClient(conn).Range(alice, &pb.RangeRequest{Key: key}) // which gives the proxy a revision for its ids
		must(t, err)
		syncs.Store(-failing)
		if _, err := pb.NewKVClient(conn).Put(stale, &pb.PutRequest{Key: key}); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
			t.Errorf("with attempt %d lost: got %v", failing+1, err)
		}
	}
}

// Its caller may have given up, and have won and resigned by way of another proxy.
func TestAProxyRepeatsNoLockForACallerThatItCannotHear(t *testing.T) {
	t.Parallel()
	node := apitest.NewNode(t)
	_, err := node.Submit(t.Context(), store.Proposal{Command: store.Command{Kind: store.KindGrant, Lease: 1, TTL: 60}})
	must(t, err)
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var line atomic.Pointer[apitest.Line]
	_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(call context.Context, p store.Proposal) (store.Result, error) {
		if p.Command.Kind == store.KindTxn && !line.Load().Muted.Swap(true) {
			giveUp()
			return store.Result{}, store.ErrUnknown
		}
		return node.Submit(call, p)
	}}, etcdapi.Options{})
	line.Store(apitest.Dial(t, start(t, proxy.Config{Endpoints: []string{address}})))
	_, _ = v3lockpb.NewLockClient(line.Load()).Lock(ctx, &v3lockpb.LockRequest{Name: key, Lease: 1})
	<-line.Load().Heard
	if node.History.Current().Keys() != 0 {
		t.Error("the key was put")
	}
}

func TestAWaiterThatLosesItsRightsAsItTakesItsPlaceIsDenied(t *testing.T) {
	t.Parallel()
	node := populated(t)
	var first sync.Once
	_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if p.Command.Kind == store.KindTxn {
			defer first.Do(func() { administer(t, node, revokeAlice) })
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{})
	conn := connect(t, start(t, proxy.Config{Endpoints: []string{address}}))
	if _, err := v3lockpb.NewLockClient(conn).Lock(signIn(t, conn, "alice"), &v3lockpb.LockRequest{Name: key, Lease: 1}); !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
		t.Errorf("got %v", err)
	}
}

// A caller that has sent one copy would take these errors to mean that its write was not applied.
func TestAnErrorAboutOneCopyGoesOnlyToACallerThatKnowsOfOthers(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		meanwhile func(*apitest.Node)
		ofOneCopy error
	}{
		{func(node *apitest.Node) { administer(t, node, newPassword) }, rpctypes.ErrGRPCInvalidAuthToken},
		{func(node *apitest.Node) {
			_, _ = node.Submit(t.Context(), store.Proposal{Command: store.Put(&pb.PutRequest{Key: key}), Caller: auth.Node, ID: store.RequestID{Nonce: [16]byte{9}, Since: 2}})
			node.Pass(etcdapi.DefaultTokenTTL / 2)
			_, _ = node.Submit(t.Context(), store.Proposal{Command: store.Put(&pb.PutRequest{Key: key}), Caller: auth.Node}) // until a key changes, nothing is forgotten
			node.Pass(time.Second)
		}, requestid.ErrTooOld},
	} {
		for caller, want := range map[string]error{"no id": rpctypes.ErrGRPCTimeout, "a first copy": rpctypes.ErrGRPCTimeout, "a repeat": c.ofOneCopy} {
			node := populated(t)
			var lost atomic.Bool
			_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
				if p.Command.Kind == store.KindTxn && !lost.Swap(true) {
					c.meanwhile(node)
					return store.Result{}, store.ErrUnknown
				}
				return node.Submit(ctx, p)
			}}, etcdapi.Options{})
			conn := connect(t, start(t, proxy.Config{Endpoints: []string{address}}))
			ctx := signIn(t, conn, "alice")
			if caller != "no id" {
				ctx = requestid.Attach(ctx, store.RequestID{Nonce: [16]byte{1}, Since: 2}, caller == "a repeat")
			}
			if _, err := pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: key}); !errors.Is(err, want) {
				t.Errorf("with %s, got %v for %v", caller, err, c.ofOneCopy)
			}
		}
	}
}
