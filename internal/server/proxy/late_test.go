package proxy_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// A lateCampaign is one whose caller's connection falls silent, so that nobody hears it give up. One of its
// messages is held up while the caller goes on at another node, for so many steps.
type lateCampaign struct {
	proxies int
	withID  bool
	held    string
	steps   int
}

func TestNoMessageOfACampaignThatWasGivenUpUndoesALaterStep(t *testing.T) {
	t.Parallel()
	for proxies := range 3 {
		for _, withID := range []bool{false, true} {
			for _, held := range []string{"read", "put", "withdrawal"} {
				for steps := 1; steps <= 4 && !(withID && held == "withdrawal"); steps++ {
					c := lateCampaign{proxies, withID, held, steps}
					t.Run(fmt.Sprintf("%+v", c), c.run)
				}
			}
		}
	}
}

func (c lateCampaign) run(t *testing.T) {
	node, ctx := apitest.NewNode(t), t.Context()
	must(t, errorOf(node.Submit(ctx, store.Proposal{Command: store.Command{Kind: store.KindGrant, Lease: 1, TTL: 600}})))
	var line atomic.Pointer[apitest.Line]
	var unanswered atomic.Pointer[store.Proposal]
	var once sync.Once
	reached, release := make(chan struct{}), make(chan struct{})
	pass := func(message string) {
		if message == c.held {
			once.Do(func() {
				line.Load().Muted.Store(true)
				close(reached)
				<-release
			})
		}
	}
	slow, address := node.Serve(t, apitest.Faulty{
		Node:   node,
		OnSync: func(context.Context) error { pass("read"); return nil },
		OnSubmit: func(_ context.Context, p store.Proposal) (store.Result, error) {
			switch {
			case p.Command.Kind != store.KindTxn:
				if put := unanswered.Load(); put != nil {
					_, _ = node.Submit(ctx, *put)
				}
			case p.Command.Txn.Success[0].GetRequestPut() == nil:
				pass("withdrawal")
			case c.held == "withdrawal": // the put lands just before it would be called off
				line.Load().Muted.Store(true)
				unanswered.Store(&p)
				return store.Result{}, store.ErrUnknown
			default:
				pass("put")
			}
			return node.Submit(ctx, p)
		},
	}, etcdapi.Options{})
	for range c.proxies {
		address = start(t, proxy.Config{Endpoints: []string{address}})
	}
	line.Store(apitest.Dial(t, address))
	first := ctx
	if c.withID {
		first = metadata.AppendToOutgoingContext(ctx, requestid.IDKey, nthID(1))
	}
	go v3electionpb.NewElectionClient(line.Load()).Campaign(first, &v3electionpb.CampaignRequest{Name: key, Lease: 1, Value: []byte("late")})
	<-reached

	_, direct := node.Serve(t, node, etcdapi.Options{})
	elections := v3electionpb.NewElectionClient(connect(t, direct))
	var won *v3electionpb.CampaignResponse
	campaign := func() (err error) {
		won, err = elections.Campaign(ctx, &v3electionpb.CampaignRequest{Name: key, Lease: 1, Value: []byte("starting")})
		return err
	}
	for _, step := range []func() error{
		campaign,
		func() error {
			return errorOf(elections.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: won.Leader, Value: []byte("serving")}))
		},
		func() error { return errorOf(elections.Resign(ctx, &v3electionpb.ResignRequest{Leader: won.Leader})) },
		campaign,
	}[:c.steps] {
		if err := step(); err != nil {
			t.Error(err)
			break
		}
	}
	confirmed := node.History.Current().Revision()
	close(release)
	<-line.Load().Heard // its answer, or a ping before another copy
	line.Load().Close()
	slow.Stop(context.Background()) // waits for the call, and for its withdrawal
	if now := node.History.Current(); now.Revision() != confirmed {
		t.Errorf("the place has changed, to %+v", now.Get(fmt.Appendf(nil, "%s/1", key)))
	}
}
