package proxy_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/incoming"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/proxy"
	"github.com/cairn-kv/cairn/test/known"
)

type submitter = func(context.Context, store.Proposal) (store.Result, error)

// atNodeAndProxy runs a test against each. It calls serve with what its node does with a write.
func atNodeAndProxy(t *testing.T, test func(t *testing.T, node *apitest.Node, serve func(submitter) (address string))) {
	for name, proxied := range map[string]bool{"at a node": false, "through a proxy": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := apitest.NewNode(t)
			test(t, node, func(submit submitter) string {
				_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: submit}, etcdapi.Options{
					WriteTimeout: time.Second,
					Trouble:      func() ([]string, bool) { return []string{"the bucket is away"}, true },
				})
				if proxied {
					return start(t, proxy.Config{Endpoints: []string{address}})
				}
				return address
			})
		})
	}
}

// saysNotApplied reports whether the manual lets a caller take err so.
func saysNotApplied(err error) bool {
	return requestid.IsRefused(err) || strings.HasPrefix(status.Convert(err).Message(), "etcdserver: ") && !errors.Is(err, rpctypes.ErrGRPCTimeout)
}

func TestNoCallThatAClientRepeatsInSilenceIsToldThatItWasNotApplied(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		verdict store.Refusal
		err     error
	}{
		"writes have stopped": {err: store.ErrRefused},
		"read-only":           {err: errors.Join(store.ErrRefused, store.ErrReadOnly)},
		"overloaded":          {verdict: store.Overloaded},
		"no leader":           {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atNodeAndProxy(t, func(t *testing.T, node *apitest.Node, serve func(submitter) string) {
				address := serve(func(context.Context, store.Proposal) (store.Result, error) {
					return store.Result{Refusal: c.verdict}, c.err
				})
				ctx := func() context.Context { // a proxy goes on trying until shortly before the deadline
					ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(t.Context()), 2*time.Second)
					t.Cleanup(cancel)
					return ctx
				}
				if name == "no leader" {
					node.LoseLeader()
				}
				stock, npm := connect(t, address), connectAs(t, address, npmAgent)
				put := func(conn *grpc.ClientConn) error {
					return errorOf(pb.NewKVClient(conn).Put(ctx(), &pb.PutRequest{Key: key}))
				}
				if err := put(stock); !saysNotApplied(err) && status.Code(err) != codes.DeadlineExceeded {
					t.Error("a put that is sent once:", err)
				}
				for call, err := range map[string]error{
					"npm's put":    put(npm),
					"a grant":      errorOf(pb.NewLeaseClient(stock).LeaseGrant(ctx(), &pb.LeaseGrantRequest{TTL: 60})),
					"a revocation": errorOf(pb.NewLeaseClient(stock).LeaseRevoke(ctx(), &pb.LeaseRevokeRequest{ID: 1})),
				} {
					if err == nil || saysNotApplied(err) {
						t.Errorf("%s: %v", call, err)
					}
				}
			})
		})
	}
}

func TestAGrantThatFilledTheStoreIsNotToldThatItWasNotApplied(t *testing.T) {
	known.Bug(t, "callers-7", "a grant that was applied")
	node := apitest.NewNode(t)
	var full, lost atomic.Bool
	_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if full.Swap(true) {
			return store.Result{Refusal: store.NoSpace}, nil
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{})
	c := dial(t, clientv3.Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if err := invoke(ctx, method, request, reply, conn, options...); lost.Swap(true) {
				return err
			}
			return status.Error(codes.Unavailable, "the connection broke")
		})}}, address)
	if _, err := c.Grant(t.Context(), 60); errors.Is(err, rpctypes.ErrNoSpace) {
		t.Error("a grant that was applied:", err)
	}
}

func errorOf[T any](_ T, err error) error { return err }

// The client knows some errors by words that it finds anywhere in the message.
func TestNpmKeepsTheCodeAndTheWordsOfAVerdictThatMayFollowAnAttemptThatWorked(t *testing.T) {
	t.Parallel()
	atNodeAndProxy(t, func(t *testing.T, _ *apitest.Node, serve func(submitter) string) {
		kv := pb.NewKVClient(connectAs(t, serve(nil), npmAgent))
		_, err := kv.Put(t.Context(), &pb.PutRequest{Key: key, Lease: 7})
		if saysNotApplied(err) || status.Code(err) != codes.NotFound || !strings.Contains(err.Error(), rpctypes.ErrLeaseNotFound.Error()) {
			t.Error("a lease that has ended:", err)
		}
		if _, err := kv.Put(t.Context(), new(pb.PutRequest)); !errors.Is(err, rpctypes.ErrGRPCEmptyKey) {
			t.Error("a request that no attempt could have made:", err)
		}
	})
}

func createKey() *pb.TxnRequest {
	txn := store.Put(&pb.PutRequest{Key: key}).Txn
	txn.Compare = []*pb.Compare{{Key: key, Target: pb.Compare_CREATE}}
	return txn
}

// createAsNpm repeats a call on the codes on which npm's etcd3 does.
func createAsNpm(ctx context.Context, conn *grpc.ClientConn) (r *pb.TxnResponse, err error) {
	for range 4 {
		switch r, err = pb.NewKVClient(conn).Txn(ctx, createKey()); status.Code(err) {
		case codes.Canceled, codes.Unknown, codes.DeadlineExceeded, codes.ResourceExhausted, codes.Aborted, codes.Internal, codes.Unavailable:
		default:
			return r, err
		}
	}
	return r, err
}

func TestNpmIsNotInvitedToRepeatAWriteWhoseOutcomeIsUnknown(t *testing.T) {
	t.Parallel()
	atNodeAndProxy(t, func(t *testing.T, node *apitest.Node, serve func(submitter) string) {
		var lost atomic.Bool
		address := serve(func(ctx context.Context, p store.Proposal) (store.Result, error) {
			v, err := node.Submit(ctx, p)
			if !lost.Swap(true) {
				return store.Result{}, store.ErrUnknown
			}
			return v, err
		})
		if r, err := createAsNpm(t.Context(), connectAs(t, address, npmAgent)); err == nil && !r.Succeeded || saysNotApplied(err) {
			t.Errorf("the call made the key, and got %v, %v", r, err)
		}
	})
}

// The node sees the same as when another caller has made the key.
func TestNpmIsNotToldThatItsCompareFailedAfterALostAnswer(t *testing.T) {
	known.Bug(t, "clients-E10", "the call made the key, and was told that its compare failed")
	node := apitest.NewNode(t)
	_, address := node.Serve(t, node, etcdapi.Options{})
	conn := connectAs(t, address, npmAgent)
	must(t, errorOf(pb.NewKVClient(conn).Txn(t.Context(), createKey()))) // the attempt whose connection broke
	if r, err := createAsNpm(t.Context(), conn); err == nil && !r.Succeeded {
		t.Error("the call made the key, and was told that its compare failed")
	}
}

// HAProxy does so in mode http, as it shuts a session down. The node sees the same as when a program makes the put twice.
func TestAWriteIsAppliedOnceThoughABalancerSaysThatItWasNotProcessed(t *testing.T) {
	known.Bug(t, "callers-8", "one put was applied 2 times")
	node := apitest.NewNode(t)
	var reset atomic.Bool
	_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		v, err := node.Submit(ctx, p)
		if !reset.Swap(true) {
			grpcserver.CallOf(ctx).TurnAway()
		}
		return v, err
	}}, etcdapi.Options{})
	must(t, errorOf(dial(t, clientv3.Config{}, address).Put(t.Context(), string(key), "")))
	if times := node.History.Current().Get(key).Version; times != 1 {
		t.Errorf("one put was applied %d times", times)
	}
}

// firstCopy marks a copy as the first, which says nothing of those that follow it.
func firstCopy(ctx context.Context, id string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, requestid.IDKey, id, requestid.RepeatKey, "false")
}

// A later copy may have been applied at another node.
func TestANodeThatReachesNoLeaderDoesNotRefuseAFirstCopy(t *testing.T) {
	t.Parallel()
	atNodeAndProxy(t, func(t *testing.T, _ *apitest.Node, serve func(submitter) string) {
		address := serve(func(context.Context, store.Proposal) (store.Result, error) {
			return store.Result{}, store.ErrRefused
		})
		ctx, cancel := context.WithTimeout(firstCopy(t.Context(), fmt.Sprintf("%032x-1", 1)), 2*time.Second)
		defer cancel()
		if _, err := pb.NewKVClient(connect(t, address)).Put(ctx, &pb.PutRequest{Key: key}); saysNotApplied(err) {
			t.Error(err)
		}
	})
}

func TestEveryCopyGetsTheAnswerOfAFirstThatChangedNothing(t *testing.T) {
	t.Parallel()
	atNodeAndProxy(t, func(t *testing.T, _ *apitest.Node, serve func(submitter) string) {
		kv, id := pb.NewKVClient(connect(t, serve(nil))), fmt.Sprintf("%032x-1", 1)
		must(t, errorOf(kv.Put(t.Context(), &pb.PutRequest{Key: key})))
		first, err := kv.Txn(firstCopy(t.Context(), id), createKey())
		must(t, err)
		must(t, errorOf(kv.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: key})))
		second, err := kv.Txn(metadata.AppendToOutgoingContext(t.Context(), requestid.IDKey, id), createKey())
		must(t, err)
		if first.Succeeded || second.Succeeded || first.Header.Revision != second.Header.Revision {
			t.Errorf("the copies got %v and %v", first, second)
		}
	})
}

func TestNpmIsInvitedToRepeatTheTransactionOfItsLock(t *testing.T) {
	t.Parallel()
	node := apitest.NewNode(t)
	_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(context.Context, store.Proposal) (store.Result, error) {
		return store.Result{}, store.ErrUnknown
	}}, etcdapi.Options{})
	lock := createKey()
	lock.Success[0].GetRequestPut().Lease = 7
	if _, err := pb.NewKVClient(connectAs(t, address, npmAgent)).Txn(t.Context(), lock); status.Code(err) != codes.Unavailable || saysNotApplied(err) {
		t.Error(err)
	}
}

// Each release must take the other's first copies for sole ones, or their failed compares would use up the ids that are remembered.
func TestFirstCopiesAreMarkedAsEveryReleaseKnowsThem(t *testing.T) {
	t.Parallel()
	atNodeAndProxy(t, func(t *testing.T, node *apitest.Node, serve func(submitter) string) {
		var repeat atomic.Bool
		address := serve(func(ctx context.Context, p store.Proposal) (store.Result, error) {
			if marks := incoming.Values(ctx, requestid.RepeatKey); !p.Repeat && !p.ID.IsZero() && !slices.Equal(marks, []string{"false"}) {
				t.Errorf("a first copy has the mark %q", marks)
			}
			repeat.Store(p.Repeat)
			return node.Submit(ctx, p)
		})
		bare, stock := connect(t, address), dial(t, clientv3.Config{}, address).ActiveConnection()
		must(t, errorOf(pb.NewKVClient(bare).Put(t.Context(), &pb.PutRequest{Key: key})))
		for i, c := range []struct {
			conn   *grpc.ClientConn
			suffix string
			repeat bool
		}{{bare, "@", false}, {stock, "@alice", false}, {bare, "@alice", true}, {stock, "", true}} {
			must(t, errorOf(pb.NewKVClient(c.conn).Put(firstCopy(t.Context(), nthID(i+1)+c.suffix), &pb.PutRequest{Key: key})))
			if repeat.Load() != c.repeat {
				t.Errorf("case %d is taken for a repeat: %v", i, repeat.Load())
			}
		}
	})
}

func TestAProxyGivesUpOnAWriteWhoseEveryNewIDIsTooOld(t *testing.T) {
	t.Parallel()
	node := apitest.NewNode(t)
	var copies atomic.Int32
	_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(context.Context, store.Proposal) (store.Result, error) {
		copies.Add(1)
		return store.Result{Revision: 1, Refusal: store.TooOld}, nil
	}}, etcdapi.Options{})
	_, err := pb.NewKVClient(connect(t, start(t, proxy.Config{Endpoints: []string{address}}))).Put(t.Context(), &pb.PutRequest{Key: key})
	if !errors.Is(err, requestid.ErrTooOld) || copies.Load() > 10 {
		t.Errorf("after %d copies: %v", copies.Load(), err)
	}
}
