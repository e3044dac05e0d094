package etcdapi_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

func (f fixture) elections() v3electionpb.ElectionClient {
	return v3electionpb.NewElectionClient(f.ActiveConnection())
}

func TestACampaignUnderAnIDThatLandsLateUndoesNothingOfALaterOne(t *testing.T) {
	for _, resigns := range []bool{false, true} {
		node, ctx, held := apitest.NewNode(t), t.Context(), make(chan store.Proposal, 1)
		f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
			if p.ID == requestID(1) {
				held <- p
				return store.Result{}, store.ErrUnknown
			}
			return node.Submit(ctx, p)
		}}, etcdapi.Options{})
		r := &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: int64(must(f.Grant(ctx, 60)).ID), Value: []byte("starting")}
		if failure(f.elections().Campaign(repeatOf(ctx, 1), r)) == nil {
			t.Fatal("the first call was not held up")
		}
		won := must(f.elections().Campaign(repeatOf(ctx, 2), r)).Leader
		must(f.elections().Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: won, Value: []byte("ready")}))
		if resigns {
			must(f.elections().Resign(ctx, &v3electionpb.ResignRequest{Leader: won}))
		}
		if must(node.Submit(ctx, <-held)).Wrote {
			t.Errorf("resigned %v: the first call has put its key", resigns)
		}
	}
}

func TestANodeTakesNoPlaceUnderAnIDForACallerThatItCannotHear(t *testing.T) {
	node := apitest.NewNode(t)
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var line atomic.Pointer[apitest.Line]
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSync: func(call context.Context) error {
		if len(metadata.ValueFromIncomingContext(call, requestid.IDKey)) > 0 {
			line.Load().Muted.Store(true)
			giveUp()
		}
		return nil
	}}, etcdapi.Options{})
	line.Store(apitest.Dial(t, f.address))
	_, _ = v3lockpb.NewLockClient(line.Load()).Lock(repeatOf(ctx, 1), f.lockRequest())
	<-line.Load().Heard
	line.Load().Close()
	f.server.Stop(context.Background()) // waits for the call
	if node.History.Current().Revision() != 1 {
		t.Error("the key was put")
	}
}

// No ping reaches a caller on HTTP/1, so the node goes by the id's revision.
func TestAJSONCampaignUndoesNoProclamationThatIsNewerThanItsID(t *testing.T) {
	f, ctx := serve(t), t.Context()
	r := &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: int64(must(f.Grant(ctx, 60)).ID), Value: []byte("starting")}
	won := must(f.elections().Campaign(repeatOf(ctx, 1), r)).Leader
	proclaimed := must(f.elections().Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: won, Value: []byte("ready")})).Header.Revision
	for _, c := range []struct {
		id     store.RequestID
		status int
		value  string
	}{
		{requestID(1), http.StatusOK, "ready"},
		{requestID(2), http.StatusBadRequest, "ready"},
		{store.RequestID{Nonce: [16]byte{3}, Since: proclaimed}, http.StatusOK, "starting"},
	} {
		request := must(http.NewRequest(http.MethodPost, "http://"+f.address+"/v3/election/campaign", strings.NewReader(string(must(protojson.Marshal(r))))))
		request.Header.Set(requestid.IDKey, requestid.FormatID(c.id))
		response := must(http.DefaultClient.Do(request))
		response.Body.Close()
		if got := must(f.elections().Leader(ctx, &v3electionpb.LeaderRequest{Name: r.Name})).Kv.Value; response.StatusCode != c.status || string(got) != c.value {
			t.Errorf("under %v: %s, and the value is %q", c.id, response.Status, got)
		}
	}
}

func TestALockUnderAnIDJoinsThoughItsKeyChangesWhileItsPutIsOnTheWay(t *testing.T) {
	node, ctx := apitest.NewNode(t), t.Context()
	other := serveFaulty(t, apitest.Faulty{Node: node}, etcdapi.Options{})
	r := other.lockRequest()
	var first sync.Once
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(submitting context.Context, p store.Proposal) (store.Result, error) {
		first.Do(func() {
			must(other.locks().Lock(ctx, r))
		})
		return node.Submit(submitting, p)
	}}, etcdapi.Options{})
	if key := must(f.locks().Lock(repeatOf(ctx, 1), r)).Key; node.History.Current().Get(key).Version != 2 {
		t.Error("the other call could still withdraw the key")
	}
}

func TestARepeatedLockKeepsItsPlaceThoughTheHistoryOfItsPutIsGone(t *testing.T) {
	n := historytest.Start(t, historytest.Options{RecentBytes: 1})
	n.Do(store.Command{Kind: store.KindGrant, Lease: 1, TTL: 600})
	join := putOf("l/1")
	join.Lease, join.PrevKv = 1, true
	n.Propose(store.Proposal{Command: store.Put(join), ID: requestID(1)})
	n.Put("other", "")
	n.Flush()
	n.Compact(n.Put("other", ""))
	n.Flush()
	n.Expire(n.Revision())
	n.Restart()
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, etcdapi.Options{})
	if err := failure(f.locks().Lock(repeatOf(t.Context(), 1), &v3lockpb.LockRequest{Name: []byte("l"), Lease: 1})); err != nil {
		t.Error(err)
	}
}

// A balancer gives one copy of a call to two nodes. The first wakes up when its caller has gone, and withdraws its put.
func TestACopyThatComesTwiceIsNotToldThatItHoldsALockByTheOthersPut(t *testing.T) {
	for _, order := range []string{"after the first has put", "while the first puts", "with an unknown outcome"} {
		node := apitest.NewNode(t)
		healthy := serveFaulty(t, apitest.Faulty{Node: node}, etcdapi.Options{})
		r := healthy.lockRequest()
		ctx := metadata.AppendToOutgoingContext(t.Context(), extension.PlaceIDKey, requestid.AsOwn(requestid.FormatID(requestID(1))))
		if order == "with an unknown outcome" { // here it is the other that holds the lock, and this one that withdraws
			var once sync.Once
			f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(submitting context.Context, p store.Proposal) (store.Result, error) {
				if p.Command.Kind == store.KindFence {
					once.Do(func() { must(healthy.locks().Lock(ctx, r)) })
				} else if p.Command.Txn.Success[0].GetRequestPut() != nil {
					return store.Result{}, store.ErrUnknown
				}
				return node.Submit(submitting, p)
			}}, etcdapi.Options{})
			_, _ = f.locks().Lock(ctx, r)
			if f.server.Stop(context.Background()); node.History.Current().Keys() != 1 {
				t.Errorf("%s: the holder's key is gone", order)
			}
			continue
		}
		ahead := must(healthy.locks().Lock(t.Context(), healthy.lockRequest()))
		first, giveUp := context.WithCancel(ctx)
		wake := make(chan struct{})
		paused := serveFaulty(t, apitest.Faulty{Node: node, OnSync: func(call context.Context) error {
			if node.History.Current().Revision() > ahead.Header.Revision+1 {
				<-wake
				<-call.Done()
				return call.Err()
			}
			return nil
		}}, etcdapi.Options{})
		firstPuts := sync.OnceFunc(func() {
			paused.contend(first, r)
			eventually(t, "the first waits", func() bool { return node.Watchers() > 2 })
			must(healthy.locks().Unlock(t.Context(), &v3lockpb.UnlockRequest{Key: ahead.Key}))
		})
		if order == "after the first has put" {
			firstPuts()
		}
		second := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(submitting context.Context, p store.Proposal) (store.Result, error) {
			firstPuts()
			return node.Submit(submitting, p)
		}}, etcdapi.Options{})
		won, err := second.locks().Lock(ctx, r)
		giveUp()
		close(wake)
		if paused.server.Stop(context.Background()); err == nil && node.History.Current().Get(won.Key) == nil {
			t.Errorf("%s: it was told that it holds the lock, and its key is gone", order)
		} else if err != nil && !errors.Is(err, rpctypes.ErrGRPCTimeout) {
			t.Errorf("%s: its sender would not call the copy off after %v", order, err)
		}
	}
}

// The key would end with a lease that its holder may no longer renew.
func TestALateCampaignDoesNotMoveAKeyBackFromTheLeaseThatWasProclaimed(t *testing.T) {
	for _, overHTTP1 := range []bool{false, true} {
		f, ctx := serve(t), t.Context()
		r := &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: int64(must(f.Grant(ctx, 60)).ID), Value: []byte("same")}
		won := must(f.elections().Campaign(ctx, r)).Leader
		won.Lease = int64(must(f.Grant(ctx, 60)).ID)
		must(f.elections().Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: won, Value: r.Value}))
		if overHTTP1 {
			post(http.DefaultClient, "http://"+f.address+"/v3/election/campaign", string(must(protojson.Marshal(r))))
		} else {
			_, _ = f.elections().Campaign(repeatOf(ctx, 1), r)
		}
		if f.node.History.Current().Get(won.Key).Lease != won.Lease {
			t.Errorf("over HTTP/1: %v, and the key has its old lease again", overHTTP1)
		}
	}
}
