package failover

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// The first copy is held up as on a paused node, and goes on when its caller has long had its answer.
func TestALateCopyOfACampaignChangesNothing(t *testing.T) {
	r := &rig{T: t, ctx: t.Context(), store: apitest.NewNode(t)}
	r.commit(store.Command{Kind: store.KindGrant, Lease: 1, TTL: 600})
	var isHeld atomic.Bool
	held, release, done := make(chan struct{}), make(chan struct{}), make(chan struct{})
	_, address := r.store.Serve(t, apitest.Faulty{Node: r.store, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if !isHeld.Swap(true) {
			close(held)
			<-release
			defer close(done)
		}
		return r.store.Submit(ctx, p)
	}}, etcdapi.Options{})
	relay := startRelay(t, address)
	conn, err := (&Retrier{Patience: time.Minute}).dial([]string{relay.address}, 0, r, grpc.WithTransportCredentials(insecure.NewCredentials()))
	r.must(err)
	defer conn.Close()
	go func() {
		<-held
		relay.reset()
	}()

	election := v3electionpb.NewElectionClient(conn)
	won, err := election.Campaign(r.ctx, &v3electionpb.CampaignRequest{Name: []byte("post"), Lease: 1, Value: []byte("first")})
	r.must(err)
	_, err = election.Proclaim(r.ctx, &v3electionpb.ProclaimRequest{Leader: won.Leader, Value: []byte("second")})
	r.must(err)
	close(release)
	<-done
	got, err := pb.NewKVClient(conn).Range(r.ctx, &pb.RangeRequest{Key: won.Leader.Key})
	if err != nil || len(got.Kvs) != 1 || string(got.Kvs[0].Value) != "second" {
		t.Errorf("the winner's key is %v, %v", got.GetKvs(), err)
	}
}

var (
	errBroken  = status.Error(codes.Unavailable, "the connection broke")
	errInDoubt = errors.New("in doubt")
)

// A fault stands between a Retrier and the node, for one copy of a Lock.
type fault func(ctx context.Context, send func(context.Context) error) error

func loseReply(ctx context.Context, send func(context.Context) error) error {
	_ = send(ctx)
	return errBroken
}

func answer(err error) fault {
	return func(context.Context, func(context.Context) error) error { return err }
}

// lockThrough calls Lock at a store that has lease 1. Its first copies meet the faults.
func lockThrough(ctx context.Context, t *testing.T, lease int64, faults ...fault) (*store.State, error) {
	r := &rig{T: t, ctx: t.Context(), store: apitest.NewNode(t)}
	r.commit(store.Command{Kind: store.KindGrant, Lease: 1, TTL: 600})
	_, address := r.store.Serve(t, r.store, etcdapi.Options{})
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	r.must(err)
	defer conn.Close()
	retrier := &Retrier{Patience: time.Minute, Unknown: func(_ string, cause error) error { return fmt.Errorf("%w: %w", errInDoubt, cause) }}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	err = retrier.repeatingLock(func(ctx context.Context, method string, request, reply any) error {
		ctx.Value(attemptKey{}).(*attempt).picked.Store(new(node))
		send := func(ctx context.Context) error { return conn.Invoke(ctx, method, request, reply) }
		if method != lockMethod || len(faults) == 0 {
			return send(ctx)
		}
		next := faults[0]
		faults = faults[1:]
		return next(ctx, send)
	})(ctx, lockMethod, &v3lockpb.LockRequest{Name: []byte("l"), Lease: lease}, new(v3lockpb.LockResponse))
	return r.store.History.Current(), err
}

// A caller that is refused has no reason to unlock, and its key would hold the lock for good.
func TestALockIsRefusedOnlyIfNoCopyHasLeftItsKey(t *testing.T) {
	busy := rpctypes.ErrGRPCRequestTooManyRequests
	for keys, first := range []fault{answer(errBroken), loseReply} {
		state, err := lockThrough(t.Context(), t, 1, first, answer(busy))
		if !errors.Is(err, busy) || errors.Is(err, errInDoubt) != (keys > 0) || state.Keys() != keys {
			t.Errorf("got %v, with %d keys in the queue", err, state.Keys())
		}
	}
}

// Its caller could not call off a copy that a proxy had made up.
func TestACopyOfALockThatItsCallerNamedIsSentOnce(t *testing.T) {
	ctx := metadata.AppendToOutgoingContext(t.Context(), extension.PlaceIDKey, requestid.FormatID(store.RequestID{Since: 1}))
	if state, err := lockThrough(ctx, t, 1, answer(errBroken)); !errors.Is(err, errBroken) || state.Keys() != 0 {
		t.Errorf("got %v, with %d keys in the queue", err, state.Keys())
	}
}

func TestACopyOfALockIsCalledOffWhenItsCallerGivesUp(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var id store.RequestID
	state, err := lockThrough(ctx, t, 1, func(ctx context.Context, _ func(context.Context) error) error {
		md, _ := metadata.FromOutgoingContext(ctx)
		id, _ = requestid.ParseID(md[extension.PlaceIDKey][0])
		giveUp()
		return status.FromContextError(ctx.Err()).Err()
	})
	// There is little time for that, and if it runs out the caller must be told.
	if v, _ := state.Remembered(id); v.Refusal != store.Fenced && !errors.Is(err, errInDoubt) {
		t.Errorf("got %v, and the copy may still land", err)
	}
}

func TestTheCopiesOfALockWithoutALeaseShareOne(t *testing.T) {
	if state, err := lockThrough(t.Context(), t, 0, loseReply); err != nil || state.Keys() != 1 {
		t.Errorf("got %v, with %d keys in the queue", err, state.Keys())
	}
}

func TestALockWhoseIDIsFromBeforeARecoveryGetsAnother(t *testing.T) {
	if _, err := lockThrough(t.Context(), t, 1, answer(requestid.ErrTooOld), answer(requestid.ErrSinceAhead)); err != nil {
		t.Error(err)
	}
}

func TestALockUnderItsCallersIDIsSentAgainAndPutsItsKeyOnce(t *testing.T) {
	for _, lease := range []int64{0, 1} {
		ctx := requestid.Attach(t.Context(), requestid.ID{Nonce: [16]byte{1}, Since: 1}, false)
		if state, err := lockThrough(ctx, t, lease, answer(errBroken), loseReply, loseReply); err != nil || state.Keys() != 1 || state.Revision() != 2 {
			t.Errorf("got %v, with %d keys in the queue at revision %d", err, state.Keys(), state.Revision())
		}
	}
}
