package etcdapi_test

import (
	"context"
	"testing"

	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/test/known"
)

func isWithdrawal(p store.Proposal) bool {
	return p.Command.Kind == store.KindTxn && p.Caller == auth.Node
}

// giveUpInAStall waits for a lock at another server of f's store, and gives up. It returns once that server has sent the
// withdrawal, which is held back. The function that it returns lets that land, or loses it, and stops the server.
func (f fixture) giveUpInAStall(t *testing.T, r *v3lockpb.LockRequest) (end func(lands bool)) {
	sent, ended, lands := make(chan struct{}, 1), make(chan struct{}), false
	stalled := serveFaulty(t, apitest.Faulty{Node: f.node, OnSubmit: func(_ context.Context, p store.Proposal) (store.Result, error) {
		if isWithdrawal(p) {
			select {
			case sent <- struct{}{}:
			default:
			}
			if <-ended; !lands {
				return store.Result{}, store.ErrUnknown
			}
		}
		return f.node.Submit(t.Context(), p)
	}}, etcdapi.Options{})
	ctx, giveUp := context.WithCancel(t.Context())
	stalled.contend(ctx, r)
	giveUp()
	<-sent
	return func(landing bool) {
		lands = landing
		close(ended)
		stalled.server.Stop(context.Background()) // waits for the withdrawal
	}
}

func TestAWaiterThatGivesUpInAStallLeavesTheQueueThoughItsTurnHasCome(t *testing.T) {
	f, ctx := serve(t), t.Context()
	held := must(f.locks().Lock(ctx, f.lockRequest()))
	end := f.giveUpInAStall(t, f.lockRequest())
	must(f.locks().Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key}))
	if end(true); f.node.History.Current().Keys() != 0 {
		t.Error("the caller that gave up holds the lock")
	}
}

func TestAWaiterThatHasFailedOverAndGivesUpInAStallLeavesTheQueue(t *testing.T) {
	known.Bug(t, "latches-1", "the caller that gave up holds the lock")
	f, ctx := serve(t), t.Context()
	held, r := must(f.locks().Lock(ctx, f.lockRequest())), f.lockRequest()
	f.giveUpInAStall(t, r)(false) // which leaves what a node that is killed does
	end := f.giveUpInAStall(t, r)
	must(f.locks().Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key}))
	if end(true); f.node.History.Current().Keys() != 0 {
		t.Error("the caller that gave up holds the lock")
	}
}

func TestAWaiterThatGivesUpInAStallLeavesTheQueueThoughItsNodeStops(t *testing.T) {
	known.Bug(t, "withdrawal-1", "the caller that gave up holds the lock")
	f, ctx := serve(t), t.Context()
	held := must(f.locks().Lock(ctx, f.lockRequest()))
	f.giveUpInAStall(t, f.lockRequest())(false)
	must(f.locks().Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key}))
	if f.node.History.Current().Keys() != 0 {
		t.Error("the caller that gave up holds the lock")
	}
}

func TestALateWithdrawalDoesNotFreeAMutexThatItsLeaseHasTakenSince(t *testing.T) {
	f, ctx := serve(t), t.Context()
	session := func() *concurrency.Session { return must(concurrency.NewSession(f.Client, concurrency.WithTTL(3600))) }
	held, own := must(f.locks().Lock(ctx, f.lockRequest())), session()
	end := f.giveUpInAStall(t, &v3lockpb.LockRequest{Name: []byte("l"), Lease: int64(own.Lease())})
	must(f.locks().Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key}))
	must(0, concurrency.NewMutex(own, "l").Lock(ctx))
	if end(true); concurrency.NewMutex(session(), "l").TryLock(ctx) == nil {
		t.Error("the lock has two holders")
	}
}
