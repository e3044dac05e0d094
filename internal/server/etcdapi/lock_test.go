package etcdapi_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/test/known"
)

func (f fixture) locks() v3lockpb.LockClient { return v3lockpb.NewLockClient(f.ActiveConnection()) }

func (f fixture) lockRequest() *v3lockpb.LockRequest {
	return &v3lockpb.LockRequest{Name: []byte("l"), Lease: int64(must(f.Grant(f.Ctx(), 60)).ID)}
}

// contend returns once the call has put its key.
func (f fixture) contend(ctx context.Context, r *v3lockpb.LockRequest) <-chan error {
	puts := f.Watch(ctx, "l/", clientv3.WithPrefix(), clientv3.WithRev(f.node.History.Current().Revision()+1))
	outcome := make(chan error, 1)
	go func() { outcome <- failure(f.locks().Lock(ctx, r)) }()
	<-puts
	return outcome
}

func TestALockHasOneHolderWhetherTheServerOrTheClientTakesIt(t *testing.T) {
	f, ctx := serve(t), t.Context()
	var holders atomic.Int32
	hold := func() {
		n := holders.Add(1)
		if must(f.Put(ctx, "guarded", "")); n != 1 {
			t.Errorf("%d holders", n)
		}
		holders.Add(-1)
	}
	var contenders sync.WaitGroup
	for range 3 {
		r, mutex := f.lockRequest(), concurrency.NewMutex(must(concurrency.NewSession(f.Client)), "l")
		contenders.Go(func() {
			for range 30 {
				key := must(f.locks().Lock(ctx, r)).Key
				hold()
				must(f.locks().Unlock(ctx, &v3lockpb.UnlockRequest{Key: key}))
			}
		})
		contenders.Go(func() {
			for range 30 {
				must(0, mutex.Lock(ctx))
				hold()
				must(0, mutex.Unlock(ctx))
			}
		})
	}
	contenders.Wait()
}

func TestAWaiterThatGivesUpLeavesTheQueueUnlessItHasTriedAgain(t *testing.T) {
	f := serve(t)
	held := must(f.locks().Lock(t.Context(), f.lockRequest()))
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	persistent := f.lockRequest()
	f.contend(ctx, persistent)
	f.contend(ctx, f.lockRequest())
	again := f.contend(t.Context(), persistent)
	giveUp()
	eventually(t, "only one call is left", func() bool { return f.node.Watchers() == 3 }) // its own two watches, and contend's
	eventually(t, "one has left", func() bool { return must(f.Get(t.Context(), "l/", clientv3.WithPrefix())).Count == 2 })
	must(f.locks().Unlock(t.Context(), &v3lockpb.UnlockRequest{Key: held.Key}))
	if err := <-again; err != nil {
		t.Error(err)
	}
}

func TestAWaiterWhoseLeaseEndsDoesNotGetTheLock(t *testing.T) {
	f, ctx := serve(t), t.Context()
	holder, waiter := f.lockRequest(), f.lockRequest()
	must(f.locks().Lock(ctx, holder))
	outcome := f.contend(ctx, waiter)
	must(f.Revoke(ctx, clientv3.LeaseID(waiter.Lease)))
	must(f.Revoke(ctx, clientv3.LeaseID(holder.Lease)))
	if err := <-outcome; err == nil || !strings.Contains(err.Error(), "expired") {
		t.Error(err)
	}
}

func TestAWaiterIsToldThatItsLeaseHasEndedThoughTheHolderStays(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	f := serve(t)
	must(f.locks().Lock(ctx, &v3lockpb.LockRequest{Name: []byte("l"), Lease: int64(must(f.Grant(ctx, 600)).ID)}))
	waiter := f.lockRequest()
	outcome := f.contend(ctx, waiter)
	eventually(t, "it waits", func() bool { return f.node.Watchers() > 1 })
	must(f.Revoke(ctx, clientv3.LeaseID(waiter.Lease)))
	if err := <-outcome; !errors.Is(err, requestid.ErrPlaceLost) {
		t.Error(err)
	}
}

func TestALockTakesTheRightsToItsKeys(t *testing.T) {
	f := serveUsers(t)
	must(f.locks().Lock(f.as("alice"), &v3lockpb.LockRequest{Name: []byte("alice/l")}))
	if err := failure(f.locks().Lock(f.as("bob"), &v3lockpb.LockRequest{Name: []byte("alice/l")})); !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
		t.Error(err)
	}
}

func TestAnObserverHearsEachWinnerAndNoOtherCandidate(t *testing.T) {
	f, ctx := serve(t), t.Context()
	elections, name := v3electionpb.NewElectionClient(f.ActiveConnection()), []byte("e")
	observer := must(elections.Observe(ctx, &v3electionpb.LeaderRequest{Name: name}))
	expect := func(value string) {
		t.Helper()
		if heard := must(observer.Recv()); string(heard.Kv.Value) != value {
			t.Fatalf("heard %v, want %s", heard, value)
		}
	}
	first := must(elections.Campaign(ctx, &v3electionpb.CampaignRequest{Name: name, Value: []byte("first")})).Leader
	expect("first")
	go elections.Campaign(ctx, &v3electionpb.CampaignRequest{Name: name, Value: []byte("second")})
	eventually(t, "there is a second candidate", func() bool { return must(f.Get(ctx, "e/", clientv3.WithPrefix())).Count == 2 })
	for _, value := range []string{"news", "more news"} {
		must(elections.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: first, Value: []byte(value)}))
	}
	must(elections.Resign(ctx, &v3electionpb.ResignRequest{Leader: first}))
	for _, value := range []string{"news", "more news", "second"} {
		expect(value)
	}
	if failure(elections.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: first})) == nil {
		t.Error("one who had resigned could proclaim")
	}
}

func TestAnObserverHearsWinnersThatAreGoneBeforeItLooks(t *testing.T) {
	f, ctx := serve(t), t.Context()
	must(f.Put(ctx, "e/00", "00"))
	observer := must(v3electionpb.NewElectionClient(f.ActiveConnection()).Observe(ctx, &v3electionpb.LeaderRequest{Name: []byte("e")}))
	must(observer.Recv())
	const winners = 50
	for n := 1; n <= winners; n++ {
		must(f.Put(ctx, fmt.Sprintf("e/%02d", n), ""))
	}
	for n := range winners {
		resign := store.DeleteRange(&pb.DeleteRangeRequest{Key: fmt.Appendf(nil, "e/%02d", n)})
		must(f.node.Submit(ctx, store.Proposal{Command: resign}))
	}
	for n := 1; n <= winners; n++ {
		if heard := must(observer.Recv()); string(heard.Kv.Key) != fmt.Sprintf("e/%02d", n) {
			t.Fatalf("heard of %s, and not of winner %d", heard.Kv.Key, n)
		}
	}
}

func TestACallThatGivesUpDoesNotFreeALockThatAnotherWithItsLeaseHolds(t *testing.T) {
	stall, stalled := make(chan struct{}, 1), make(chan struct{})
	backend := apitest.Faulty{Node: apitest.NewNode(t)}
	backend.OnSync = func(ctx context.Context) error {
		if len(metadata.ValueFromIncomingContext(ctx, "late")) == 0 || len(stall) == 0 {
			return nil
		}
		close(stalled)
		<-ctx.Done()
		return ctx.Err()
	}
	f := serveFaulty(t, backend, etcdapi.Options{})
	first, shared := must(f.locks().Lock(t.Context(), f.lockRequest())), f.lockRequest()
	won := f.contend(t.Context(), shared)
	late, giveUp := context.WithCancel(metadata.AppendToOutgoingContext(t.Context(), "late", ""))
	defer giveUp()
	f.contend(late, shared)
	eventually(t, "both wait", func() bool { return f.node.Watchers() == 6 })

	stall <- struct{}{}
	must(f.locks().Unlock(t.Context(), &v3lockpb.UnlockRequest{Key: first.Key}))
	must(0, <-won)
	<-stalled
	giveUp()
	f.server.Stop(context.Background()) // waits for the withdrawal
	if f.node.History.Current().Keys() != 1 {
		t.Error("the holder's key is gone")
	}
}

// abandonCampaign makes a call at another server of f's store, and gives up while its write is on the
// way to the leader. The function that it returns lets the write land, and waits for the call to end.
func (f fixture) abandonCampaign(t *testing.T, r *v3electionpb.CampaignRequest) (land func()) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	release := make(chan struct{})
	slow := serveFaulty(t, apitest.Faulty{Node: f.node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		giveUp()
		<-release
		return f.node.Submit(ctx, p)
	}}, etcdapi.Options{})
	_, _ = v3electionpb.NewElectionClient(slow.ActiveConnection()).Campaign(ctx, r)
	must(slow.Get(t.Context(), "any")) // which arrives after the cancellation
	return func() {
		close(release)
		slow.server.Stop(context.Background())
	}
}

func TestACallThatGaveUpDoesNotTakeThePlaceOfItsRepeatThoughItLandsLater(t *testing.T) {
	f, ctx := serve(t), t.Context()
	held, r := must(f.locks().Lock(ctx, f.lockRequest())), f.lockRequest()
	land := f.abandonCampaign(t, &v3electionpb.CampaignRequest{Name: r.Name, Lease: r.Lease})
	repeat := f.contend(ctx, r)
	land()
	must(f.locks().Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key}))
	if err := <-repeat; err != nil {
		t.Errorf("a waiter whose lease lives was told: %v", err)
	}
}

func TestACampaignThatGaveUpDoesNotOverwriteWhatItsRepeatHasProclaimed(t *testing.T) {
	f, ctx := serve(t), t.Context()
	elections := v3electionpb.NewElectionClient(f.ActiveConnection())
	r := &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: int64(must(f.Grant(ctx, 60)).ID), Value: []byte("starting")}
	land := f.abandonCampaign(t, r)
	won := must(elections.Campaign(ctx, r))
	must(elections.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: won.Leader, Value: []byte("ready")}))
	land()
	if got := must(elections.Leader(ctx, &v3electionpb.LeaderRequest{Name: r.Name})).Kv.Value; string(got) != "ready" {
		t.Errorf("the winner's value is now %q", got)
	}
}

// A node takes a call up late, and has not heard that its caller gave up long ago.
func TestANodeTakesNoPlaceForACallerThatItCannotHear(t *testing.T) {
	node := apitest.NewNode(t)
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var line atomic.Pointer[apitest.Line]
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSync: func(call context.Context) error {
		if len(metadata.ValueFromIncomingContext(call, "late")) > 0 {
			line.Load().Muted.Store(true)
			giveUp()
		}
		return nil
	}}, etcdapi.Options{})
	line.Store(apitest.Dial(t, f.address))
	_, _ = v3lockpb.NewLockClient(line.Load()).Lock(metadata.AppendToOutgoingContext(ctx, "late", ""), f.lockRequest())
	<-line.Load().Heard
	line.Load().Close()
	f.server.Stop(context.Background()) // waits for the call
	if node.History.Current().Revision() != 1 {
		t.Error("the key was put")
	}
}

// The request has arrived, and its client answers no ping. One that has given up would not, or only behind its cancellation.
func TestANodeTakesNoPlaceForAJSONCallerOnHTTP2ThatItCannotHear(t *testing.T) {
	f := serve(t)
	body := must(protojson.Marshal(f.lockRequest()))
	conn := must(net.Dial("tcp", f.address))
	defer conn.Close()
	var block bytes.Buffer
	framer, encoder := http2.NewFramer(conn, conn), hpack.NewEncoder(&block)
	for _, field := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", "/v3/lock/lock"}} {
		must(0, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	must(conn.Write([]byte(http2.ClientPreface)))
	must(0, errors.Join(framer.WriteSettings(),
		framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true}), framer.WriteData(1, true, body)))
	for heard := false; !heard; {
		switch frame := must(framer.ReadFrame()).(type) {
		case *http2.PingFrame:
			heard = !frame.IsAck()
		case *http2.HeadersFrame:
			heard = true
		}
	}
	conn.Close()
	f.server.Stop(context.Background()) // waits for the call
	if f.node.History.Current().Revision() != 1 {
		t.Error("the key was put")
	}
}

func TestAJSONCallerOnHTTP2TakesALock(t *testing.T) {
	f := serve(t)
	if code, text := post(overHTTP2(t), "http://"+f.address+"/v3/lock/lock", string(must(protojson.Marshal(f.lockRequest())))); code != http.StatusOK {
		t.Error(code, text)
	}
}

func TestACallPutsItsKeyThoughAnotherWithItsLeaseHasJustDoneSo(t *testing.T) {
	node, ctx := apitest.NewNode(t), t.Context()
	other := serveFaulty(t, apitest.Faulty{Node: node}, etcdapi.Options{})
	r := other.lockRequest()
	var first sync.Once
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(submitting context.Context, p store.Proposal) (store.Result, error) {
		first.Do(func() { must(other.locks().Lock(ctx, r)) })
		return node.Submit(submitting, p)
	}}, etcdapi.Options{})
	if key := must(f.locks().Lock(ctx, r)).Key; node.History.Current().Get(key).Version != 2 {
		t.Error("the other call could still withdraw the key")
	}
}

// A caller that is refused has no reason to unlock.
func TestAWaiterThatIsDeniedLeavesTheQueueOrIsToldThatItMayNotHave(t *testing.T) {
	for leaderIsLost, want := range map[bool]error{false: rpctypes.ErrGRPCPermissionDenied, true: rpctypes.ErrGRPCTimeout} {
		node := populated(t)
		administer(node, enable)
		var placed atomic.Bool
		f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
			switch {
			case p.Command.Kind != store.KindTxn:
			case !placed.Swap(true):
				defer administer(node, revokeAlice)
			case leaderIsLost:
				return store.Result{}, store.ErrRefused
			}
			return node.Submit(ctx, p)
		}}, etcdapi.Options{})
		keys := node.History.Current().Keys()
		err := failure(f.locks().Lock(f.as("alice"), &v3lockpb.LockRequest{Name: []byte("alice/l")}))
		if left := node.History.Current().Keys() - keys; !errors.Is(err, want) || (left > 0) != leaderIsLost {
			t.Errorf("got %v, and %d keys are left", err, left)
		}
	}
}

// The key is missing again, as the late write saw it.
func TestACampaignThatGaveUpDoesNotBringBackAWinnerThatHasResigned(t *testing.T) {
	f, ctx := serve(t), t.Context()
	elections := v3electionpb.NewElectionClient(f.ActiveConnection())
	r := &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: int64(must(f.Grant(ctx, 60)).ID)}
	land := f.abandonCampaign(t, r)
	won := must(elections.Campaign(ctx, r))
	resigned := must(elections.Resign(ctx, &v3electionpb.ResignRequest{Leader: won.Leader})).Header.Revision
	land()
	if f.node.History.Current().Revision() != resigned {
		t.Error("the key came back")
	}
	must(elections.Campaign(ctx, r))
}

// The network holds a request back, and loses the hang-up behind it. A node cannot tell that from a new call.
func TestAJSONCampaignThatWasHeldUpDoesNotOverwriteWhatItsRepeatHasProclaimed(t *testing.T) {
	f, ctx := serve(t), t.Context()
	elections := v3electionpb.NewElectionClient(f.ActiveConnection())
	r := &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: int64(must(f.Grant(ctx, 60)).ID), Value: []byte("starting")}
	heldUp := bytes.NewReader(must(protojson.Marshal(r)))
	won := must(elections.Campaign(ctx, r))
	must(elections.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: won.Leader, Value: []byte("ready")}))
	must(http.Post("http://"+f.address+"/v3/election/campaign", "application/json", heldUp)).Body.Close()
	if got := must(elections.Leader(ctx, &v3electionpb.LeaderRequest{Name: r.Name})).Kv.Value; string(got) != "ready" {
		t.Errorf("the winner's value is now %q", got)
	}
}

// In another run the client has just sent the last call, and waits for the lock. The node sees the same in both.
func TestAJSONLockWithoutAnIDThatWasHeldUpTakesNoSecondPlace(t *testing.T) {
	known.Bug(t, "E3", "the call that was given up holds the lock")
	f, ctx := serve(t), t.Context()
	r := f.lockRequest()
	heldUp := string(must(protojson.Marshal(r)))
	must(f.locks().Unlock(ctx, &v3lockpb.UnlockRequest{Key: must(f.locks().Lock(ctx, r)).Key}))
	post(http.DefaultClient, "http://"+f.address+"/v3/lock/lock", heldUp)
	if must(f.Get(ctx, string(r.Name), clientv3.WithPrefix())).Count > 0 {
		t.Error("the call that was given up holds the lock")
	}
}

// The second call may be the first that its client sent, and has given up.
func TestAJSONCampaignIsRefusedOnlyIfItWouldChangeItsKeysValue(t *testing.T) {
	f, ctx := serve(t), t.Context()
	lease := int64(must(f.Grant(ctx, 60)).ID)
	for i, c := range []struct {
		value string
		want  int
	}{{"b", http.StatusOK}, {"a", http.StatusBadRequest}, {"b", http.StatusOK}, {"a", http.StatusBadRequest}} {
		body := must(protojson.Marshal(&v3electionpb.CampaignRequest{Name: []byte("e"), Lease: lease, Value: []byte(c.value)}))
		response := must(http.Post("http://"+f.address+"/v3/election/campaign", "application/json", bytes.NewReader(body)))
		if response.Body.Close(); response.StatusCode != c.want {
			t.Errorf("call %d: %s", i, response.Status)
		}
	}
	if got := must(f.Get(ctx, "e/", clientv3.WithPrefix())).Kvs[0].Value; string(got) != "b" {
		t.Errorf("the winner's value is now %q", got)
	}
	// A caller that can be pinged is answered as etcd would.
	must(v3electionpb.NewElectionClient(f.ActiveConnection()).Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: lease, Value: []byte("a")}))
}

func TestALockReadsAgainOnlyIfJoiningWasSlow(t *testing.T) {
	node, ctx := apitest.NewNode(t), t.Context()
	var reads, delay atomic.Int64
	f := serveFaulty(t, apitest.Faulty{
		Node:   node,
		OnSync: func(context.Context) error { reads.Add(1); return nil },
		OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
			defer time.Sleep(time.Duration(delay.Load()))
			return node.Submit(ctx, p)
		},
	}, etcdapi.Options{})
	r := f.lockRequest()
	readsOfALock := func() int64 {
		reads.Store(0)
		must(f.locks().Lock(ctx, r))
		return reads.Load()
	}
	for began := time.Now(); readsOfALock() != 1; {
		if time.Since(began) > time.Minute {
			t.Fatal("no lock made do with one read")
		}
	}
	delay.Store(int64(50 * time.Millisecond))
	if n := readsOfALock(); n != 2 {
		t.Errorf("a slow lock made %d reads", n)
	}
}

func TestALockThatHasWaitedForLongerThanItsIDIsRememberedKeepsItsPlace(t *testing.T) {
	f, ctx := serve(t), t.Context()
	request := func() *v3lockpb.LockRequest {
		return &v3lockpb.LockRequest{Name: []byte("l"), Lease: int64(must(f.Grant(ctx, 7200)).ID)}
	}
	held, waiting := must(f.locks().Lock(ctx, request())), request()
	first, hangUp := context.WithCancel(repeatOf(ctx, 1))
	ended := f.contend(first, waiting)
	hangUp()
	<-ended
	f.node.Pass(time.Hour)
	must(f.Put(repeatOf(ctx, 2), "other", "")) // until a key changes, nothing is forgotten
	f.node.Pass(time.Second)
	if _, err := f.resolve(ctx, 1); !errors.Is(err, requestid.ErrTooOld) {
		t.Fatal("the id is still known:", err)
	}
	must(f.locks().Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key}))
	won, err := f.locks().Lock(repeatOf(ctx, 1), waiting)
	if err != nil {
		t.Fatal("the repeat:", err)
	}
	must(f.locks().Unlock(ctx, &v3lockpb.UnlockRequest{Key: won.Key}))
	if err := failure(f.locks().Lock(repeatOf(ctx, 1), waiting)); !errors.Is(err, requestid.ErrTooOld) {
		t.Error("a copy that comes after the place was given up:", err)
	}
}

// Writes stall for longer than the call lasts, in each of the ways in which they can fail.
func TestACallerThatGivesUpDuringAStallLeavesTheQueueAfterIt(t *testing.T) {
	for _, put := range []string{"is answered", "lands unanswered", "lands after the stall"} {
		t.Run(put, func(t *testing.T) {
			node, ctx := apitest.NewNode(t), t.Context()
			healthy := serveFaulty(t, apitest.Faulty{Node: node}, etcdapi.Options{})
			must(healthy.locks().Lock(ctx, healthy.lockRequest()))
			waiting, giveUp := context.WithCancel(ctx)
			defer giveUp()
			var submitted atomic.Int32
			var late atomic.Pointer[store.Proposal]
			decided := make(chan struct{}, 2)
			f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(_ context.Context, p store.Proposal) (store.Result, error) {
				switch submitted.Add(1) {
				case 1:
					defer giveUp()
					if late.Store(&p); put == "is answered" {
						return node.Submit(ctx, p)
					}
					return store.Result{}, store.ErrUnknown
				case 2:
					if put == "lands unanswered" {
						must(node.Submit(ctx, *late.Load()))
					}
					return store.Result{}, store.ErrUnknown
				case 3:
					return store.Result{}, store.ErrRefused
				case 4:
					return store.Result{Refusal: store.Overloaded}, nil
				}
				defer func() { decided <- struct{}{} }()
				return node.Submit(ctx, p)
			}}, etcdapi.Options{})
			_, _ = f.locks().Lock(waiting, healthy.lockRequest())
			eventually(t, "the node has been through the stall", func() bool { return len(decided) > 0 })
			f.server.Stop(context.Background()) // waits for the withdrawal
			if must(node.Submit(ctx, *late.Load())); node.History.Current().Keys() != 1 {
				t.Error("the caller that gave up is in the queue")
			}
		})
	}
}

func TestALateProclamationOrResignationLeavesALaterTermAlone(t *testing.T) {
	f, ctx := serve(t), t.Context()
	r := &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: int64(must(f.Grant(ctx, 60)).ID)}
	old := must(f.elections().Campaign(ctx, r)).Leader
	must(f.elections().Resign(ctx, &v3electionpb.ResignRequest{Leader: old}))
	won := must(f.elections().Campaign(ctx, r))
	_, _ = f.elections().Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: old, Value: []byte("late")})
	_, _ = f.elections().Resign(ctx, &v3electionpb.ResignRequest{Leader: old})
	if f.node.History.Current().Revision() != won.Header.Revision {
		t.Error("the place has changed")
	}
}

func TestAProclamationMovesTheKeyToTheLeaseThatItNames(t *testing.T) {
	f, ctx := serve(t), t.Context()
	r := &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: int64(must(f.Grant(ctx, 60)).ID)}
	land := f.abandonCampaign(t, r)
	won, other := must(f.elections().Campaign(ctx, r)).Leader, int64(must(f.Grant(ctx, 60)).ID)
	for _, c := range []struct {
		named, want int64
		err         error
	}{{99, r.Lease, rpctypes.ErrGRPCLeaseNotFound}, {0, r.Lease, nil}, {other, other, nil}} {
		won.Lease = c.named
		err := failure(f.elections().Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: won}))
		if got := f.node.History.Current().Get(won.Key).Lease; !errors.Is(err, c.err) || got != c.want {
			t.Errorf("with lease %d it got %v, and the key has lease %d", c.named, err, got)
		}
	}
	resigned := must(f.elections().Resign(ctx, &v3electionpb.ResignRequest{Leader: won})).Header.Revision
	if land(); f.node.History.Current().Revision() != resigned {
		t.Error("a late call has brought the key back")
	}
}

func TestAWaiterCountsAsTwoStreams(t *testing.T) {
	f := serve(t)
	must(f.locks().Lock(t.Context(), f.lockRequest()))
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	go f.locks().Lock(ctx, f.lockRequest())
	eventually(t, "it waits, and is charged", func() bool { return f.node.Watchers() == 2 && f.server.Usage()[quota.Streams].Held == 2 })
	giveUp()
	eventually(t, "that is given back", func() bool { return f.server.Usage()[quota.Streams].Held == 0 })
}
