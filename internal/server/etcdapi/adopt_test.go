package etcdapi_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// A signal is raised once, by whoever is first.
type signal struct {
	raised chan struct{}
	raise  func()
}

func newSignal() signal {
	raised := make(chan struct{})
	return signal{raised, sync.OnceFunc(func() { close(raised) })}
}

// A barrier holds back one kind of message.
type barrier struct{ reached, open, passed signal }

func newBarrier() barrier { return barrier{newSignal(), newSignal(), newSignal()} }

func (b barrier) submit(node *apitest.Node, p store.Proposal) (store.Result, error) {
	b.reached.raise()
	<-b.open.raised
	defer b.passed.raise()
	return node.Submit(context.Background(), p)
}

type answerSpy struct {
	pb.KVClient
	answered signal
}

func (s answerSpy) Txn(ctx context.Context, r *pb.TxnRequest, o ...grpc.CallOption) (*pb.TxnResponse, error) {
	defer s.answered.raise()
	return s.KVClient.Txn(ctx, r, o...)
}

// interleavings returns every merge of some sequences.
func interleavings(sequences ...[]string) (all [][]string) {
	for i, s := range sequences {
		if len(s) > 0 {
			rest := slices.Clone(sequences)
			rest[i] = s[1:]
			for _, tail := range interleavings(rest...) {
				all = append(all, append([]string{s[0]}, tail...))
			}
		}
	}
	if all == nil {
		return [][]string{nil}
	}
	return all
}

func (f fixture) session() *concurrency.Session {
	return must(concurrency.NewSession(f.Client, concurrency.WithTTL(7200)))
}

func lockRequestOf(s *concurrency.Session) *v3lockpb.LockRequest {
	return &v3lockpb.LockRequest{Name: []byte("l"), Lease: int64(s.Lease())}
}

func TestAClientsOwnLockKeepsItsKeyWheneverTheMessagesOfACallThatWasGivenUpLand(t *testing.T) {
	recipes := map[string]func(context.Context, *concurrency.Session) error{
		"Mutex": func(ctx context.Context, s *concurrency.Session) error { return concurrency.NewMutex(s, "l").Lock(ctx) },
		"Election": func(ctx context.Context, s *concurrency.Session) error {
			return concurrency.NewElection(s, "l").Campaign(ctx, "")
		},
	}
	for name, take := range recipes {
		for _, failedOver := range []bool{false, true} {
			for _, order := range interleavings([]string{"put", "withdrawal"}, []string{"txn", "fence"}, []string{"unlock"}) {
				t.Run(fmt.Sprintf("%s,failedOver=%v,%s", name, failedOver, strings.Join(order, ",")), func(t *testing.T) {
					takeAfterGivingUp(t, take, failedOver, order)
				})
			}
		}
	}
}

func takeAfterGivingUp(t *testing.T, take func(context.Context, *concurrency.Session) error, failedOver bool, order []string) {
	f, ctx := serve(t), t.Context()
	put, withdrawal, txn, fence := newBarrier(), newBarrier(), newBarrier(), newBarrier()
	old := serveFaulty(t, apitest.Faulty{Node: f.node, OnSubmit: func(_ context.Context, p store.Proposal) (store.Result, error) {
		if isWithdrawal(p) {
			return withdrawal.submit(f.node, p)
		}
		return put.submit(f.node, p)
	}}, etcdapi.Options{})
	other := serveFaulty(t, apitest.Faulty{Node: f.node, OnSubmit: func(_ context.Context, p store.Proposal) (store.Result, error) {
		switch p.Command.Kind {
		case store.KindTxn:
			return txn.submit(f.node, p)
		case store.KindFence:
			return fence.submit(f.node, p)
		}
		return f.node.Submit(ctx, p)
	}}, etcdapi.Options{})
	answered := newSignal()
	other.KV = clientv3.NewKVFromKVClient(answerSpy{other.kv(), answered}, other.Client)

	held, own := must(f.locks().Lock(ctx, f.lockRequest())), other.session()
	key := fmt.Sprintf("l/%x", own.Lease())
	if failedOver {
		must(f.Put(ctx, key, "", clientv3.WithLease(own.Lease())))
	}
	waiting, giveUp := context.WithCancel(ctx)
	go func() { <-put.reached.raised; giveUp() }()
	_, _ = old.locks().Lock(waiting, lockRequestOf(own))
	must(old.Get(ctx, "any")) // which arrives after the cancellation
	taken := make(chan error, 1)
	go func() { taken <- take(ctx, own) }()

	for _, step := range order {
		switch step {
		case "put":
			put.open.raise()
			<-put.passed.raised
		case "withdrawal":
			withdrawal.open.raise()
			old.server.Stop(context.Background()) // waits for it, if there is one
		case "txn":
			txn.open.raise()
			select {
			case <-fence.reached.raised:
			case <-answered.raised:
			}
		case "fence":
			fence.open.raise()
			<-answered.raised
		case "unlock":
			must(f.locks().Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key}))
		}
	}
	if err := <-taken; err != nil {
		t.Error(err)
	} else if f.node.History.Current().Get([]byte(key)) == nil {
		t.Error("it has won without a key, so anybody else can win too")
	}
}

func TestAMutexThatIsLockedAgainChangesNoKeyAndIsLoggedOnce(t *testing.T) {
	f, ctx := serve(t), t.Context()
	mutex := concurrency.NewMutex(f.session(), "l")
	must(0, mutex.Lock(ctx))
	before := f.node.History.Current().Position()
	for range 3 {
		must(0, mutex.Lock(ctx))
	}
	if after := f.node.History.Current().Position(); after.Revision != before.Revision || after.Index != before.Index+1 {
		t.Errorf("the log went from %+v to %+v", before, after)
	}
}

func TestAMutexIsNotGivenAKeyWhoseWithdrawalCannotBeCalledOff(t *testing.T) {
	node, ctx := apitest.NewNode(t), t.Context()
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if p.Command.Kind == store.KindFence {
			return store.Result{}, store.ErrUnknown
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{})
	own := f.session()
	must(f.locks().Lock(ctx, lockRequestOf(own)))
	if concurrency.NewMutex(own, "l").Lock(ctx) == nil {
		t.Error("it holds the lock")
	}
}

func TestAMutexUnderAnIDIsToldIfTheKeyThatItFoundHasBeenWithdrawn(t *testing.T) {
	f, ctx := serve(t), t.Context()
	held, own := must(f.locks().Lock(ctx, f.lockRequest())), f.session()
	end := f.giveUpInAStall(t, lockRequestOf(own))
	must(f.locks().Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key}))
	other := serveFaulty(t, apitest.Faulty{Node: f.node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if p.Command.Kind == store.KindFence {
			end(true)
		}
		return f.node.Submit(ctx, p)
	}}, etcdapi.Options{})
	again := must(concurrency.NewSession(other.Client, concurrency.WithLease(own.Lease())))
	if err := concurrency.NewMutex(again, "l").Lock(repeatOf(ctx, 1)); !errors.Is(err, requestid.ErrPlaceLost) {
		t.Error(err)
	}
}

// forgetIDs lets the cluster forget every request so far.
func (f fixture) forgetIDs(t *testing.T) {
	put := func(n byte) {
		id := store.RequestID{Nonce: [16]byte{n}, Since: f.node.History.Current().Revision()}
		must(f.node.Submit(t.Context(), store.Proposal{Command: store.Put(putOf("other")), ID: id}))
	}
	put(1)
	f.node.Pass(time.Hour)
	put(2)
	f.node.Pass(time.Second)
}

func TestAWithdrawalDoesNotFreeAMutexThoughTheClusterHasForgottenThatItWasCalledOff(t *testing.T) {
	f, ctx := serve(t), t.Context()
	held, own := must(f.locks().Lock(ctx, f.lockRequest())), f.session()
	end := f.giveUpInAStall(t, lockRequestOf(own))
	must(f.locks().Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key}))
	mutex := concurrency.NewMutex(own, "l")
	must(0, mutex.Lock(ctx))
	f.forgetIDs(t)
	if end(true); f.node.History.Current().Get([]byte(mutex.Key())) == nil {
		t.Error("the holder's key is gone")
	}
}

// Nothing shows when a waiter has last looked, so one that has had too little time is tried again with more.
func TestAWaiterLeavesTheQueueThoughItsPutIsOlderThanIDsAreRemembered(t *testing.T) {
	t.Parallel()
	leaves := func(pause time.Duration) bool {
		f, ctx := serve(t), t.Context()
		must(0, concurrency.NewMutex(f.session(), "l").Lock(ctx))
		waiting, giveUp := context.WithCancel(ctx)
		own := f.session()
		f.contend(waiting, lockRequestOf(own))
		eventually(t, "it waits", func() bool { return f.node.Watchers() == 3 })
		must(f.Put(repeatOf(ctx, 1), "other", ""))
		time.Sleep(pause)
		f.node.Pass(time.Hour)
		must(f.Put(repeatOf(ctx, 2), "other", ""))
		f.node.Pass(time.Second)
		if _, err := f.resolve(ctx, 1); !errors.Is(err, requestid.ErrTooOld) {
			t.Fatal("nothing was forgotten:", err)
		}
		giveUp()
		f.server.Stop(context.Background()) // waits for the withdrawal
		return f.node.History.Current().Get(fmt.Appendf(nil, "l/%x", own.Lease())) == nil
	}
	for pause := 2500 * time.Millisecond; !leaves(pause); pause *= 2 {
		if pause > 30*time.Second {
			t.Fatal("the caller that gave up is in the queue")
		}
	}
}

// The leader says "too old" also when it has no room to remember an id just now.
func TestAPutInDoubtIsWithdrawnThoughItsFenceFindsNoRoomAtFirst(t *testing.T) {
	node, ctx := apitest.NewNode(t), t.Context()
	var late atomic.Pointer[store.Proposal]
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		switch {
		case p.Command.Kind == store.KindTxn && !isWithdrawal(p):
			late.Store(&p)
			return store.Result{}, store.ErrUnknown
		case p.Command.Kind == store.KindFence && late.Load() != nil:
			must(node.Submit(ctx, *late.Swap(nil)))
			return store.Result{Refusal: store.TooOld}, nil
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{})
	_, _ = f.locks().Lock(ctx, f.lockRequest())
	eventually(t, "it has come and gone", func() bool { now := node.History.Current(); return now.Revision() > 1 && now.Keys() == 0 })
}

// Anybody who can list a queue can work the id out.
func TestAnotherUsersRequestUnderAWithdrawalsIDChangesNothingAboutIt(t *testing.T) {
	for _, adopted := range []bool{false, true} {
		f, ctx, withdrawal := serveUsers(t), t.Context(), newBarrier()
		var id store.RequestID
		old := serveFaulty(t, apitest.Faulty{Node: f.node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
			if !isWithdrawal(p) {
				return f.node.Submit(ctx, p)
			}
			id = p.ID
			return withdrawal.submit(f.node, p)
		}}, etcdapi.Options{})
		held := must(f.locks().Lock(f.as("alice"), &v3lockpb.LockRequest{Name: []byte("alice/l")}))
		own := must(concurrency.NewSession(f.signedIn(t, "alice")))
		key := fmt.Appendf(nil, "alice/l/%x", own.Lease())
		waiting, giveUp := context.WithCancel(old.as("alice"))
		go old.locks().Lock(waiting, &v3lockpb.LockRequest{Name: []byte("alice/l"), Lease: int64(own.Lease())})
		eventually(t, "it waits", func() bool { return f.node.Watchers() == 2 })
		giveUp()
		<-withdrawal.reached.raised
		must(f.locks().Unlock(f.as("alice"), &v3lockpb.UnlockRequest{Key: held.Key}))
		id.Since = f.node.History.Current().Revision()
		must(f.resolveAs(f.as("bob"), id))
		if adopted {
			must(0, concurrency.NewMutex(own, "alice/l").Lock(ctx))
		}
		withdrawal.open.raise()
		old.server.Stop(context.Background()) // waits for the withdrawal
		if stays := f.node.History.Current().Get(key) != nil; stays != adopted {
			t.Errorf("adopted: %v, but the key stays: %v", adopted, stays)
		}
	}
}

func TestAKeyStaysThatWasAdoptedLongBeforeItsNodeHeardTheCallEnd(t *testing.T) {
	for _, forgotten := range []bool{false, true} {
		f, ctx := serve(t), t.Context()
		old := serveFaulty(t, apitest.Faulty{Node: f.node}, etcdapi.Options{})
		must(0, concurrency.NewMutex(f.session(), "l").Lock(ctx))
		waiting, giveUp := context.WithCancel(ctx)
		own := f.session()
		old.contend(waiting, lockRequestOf(own))
		go concurrency.NewElection(own, "l").Campaign(ctx, "")
		eventually(t, "both wait", func() bool { return f.node.Watchers() == 4 })
		if must(f.Put(ctx, "other", "")); forgotten {
			f.forgetIDs(t)
		}
		giveUp()
		old.server.Stop(context.Background()) // waits for the withdrawal
		if f.node.History.Current().Get(fmt.Appendf(nil, "l/%x", own.Lease())) == nil {
			t.Errorf("forgotten: %v, and the candidate's key is gone", forgotten)
		}
	}
}
