package etcdapi_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.uber.org/zap"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// An aging store has users, and a clock for tokens that only the test moves.
type aging struct {
	*apitest.Node
	*testing.T
	ttl     time.Duration
	elapsed atomic.Int64
}

func newAging(t *testing.T, ttl time.Duration) *aging {
	a := &aging{Node: populated(t), T: t, ttl: ttl}
	administer(a.Node, enable)
	return a
}

func (a *aging) now() time.Time { return time.Unix(1e9, a.elapsed.Load()) }

func (a *aging) endTokens() { a.elapsed.Add(int64(2 * a.ttl)) }

func (a *aging) serve(onSubmit func(context.Context, store.Proposal) (store.Result, error)) fixture {
	return serveFaulty(a.T, apitest.Faulty{Node: a.Node, OnSubmit: onSubmit}, etcdapi.Options{TokenTTL: a.ttl, Now: a.now})
}

func (a *aging) alice(endpoints ...string) *client.Client {
	c := must(client.New(clientv3.Config{Endpoints: endpoints, Username: "alice", Password: "alice", Logger: zap.NewNop()}))
	a.Cleanup(func() { c.Close() })
	return c
}

var aliceQueue = []byte("alice/queue")

func campaign(ctx context.Context, f fixture) *v3electionpb.LeaderKey {
	return must(v3electionpb.NewElectionClient(f.ActiveConnection()).Campaign(ctx, &v3electionpb.CampaignRequest{Name: aliceQueue})).Leader
}

func TestACallThatWaitsKeepsItsTokenAlive(t *testing.T) {
	for _, call := range []string{"Lock", "Observe", "Watch"} {
		t.Run(call, func(t *testing.T) {
			a := newAging(t, 100*time.Millisecond)
			f := a.serve(nil)
			campaign(f.as("alice"), f)
			a.elapsed.Add(int64(time.Millisecond)) // so that the next token is another
			token := f.token("alice")
			ctx := metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, token)
			if conn := dialFrom(t, 1, f.address); call == "Lock" {
				go v3lockpb.NewLockClient(conn).Lock(ctx, &v3lockpb.LockRequest{Name: aliceQueue})
			} else if call == "Watch" {
				must(pb.NewWatchClient(conn).Watch(extension.AskResumable(ctx)))
			} else {
				must(v3electionpb.NewElectionClient(conn).Observe(ctx, &v3electionpb.LeaderRequest{Name: aliceQueue}))
			}
			parsed, _ := auth.ParseToken(token)
			for range 5 {
				a.elapsed.Add(int64(a.ttl / 2))
				eventually(t, "the use is logged", func() bool {
					return a.History.Current().TokenExpiry(parsed.ID()) >= a.now().Add(a.ttl).UnixMilli()
				})
			}
			if err := a.serve(nil).use(t, token); err != nil {
				t.Error("on another node:", err)
			}
		})
	}
}

func TestAWriteUnderAStoredIDSignsInAgain(t *testing.T) {
	a, ctx := newAging(t, time.Hour), t.Context()
	c := a.alice(a.serve(nil).address)
	must(c.Put(ctx, "alice/a", "old"))
	stored := client.WithID(ctx, must(c.NewID(ctx)))
	for _, copy := range []string{"the first copy", "its repeat"} {
		a.endTokens()
		if r, err := c.Put(stored, "alice/a", "new", clientv3.WithPrevKV()); err != nil || string(r.PrevKv.Value) != "old" {
			t.Errorf("%s: %v, %v", copy, r, err)
		}
	}
	administer(a.Node, auth.Change{Op: auth.ChangePassword, User: "alice", Secret: []byte("new")})
	_, err := c.Put(stored, "alice/a", "new", clientv3.WithPrevKV())
	if _, unknown := errors.AsType[*client.UnknownError](err); !unknown {
		t.Error("a repeat that cannot sign in:", err)
	}
}

func TestAWriteThatIsInDoubtSignsInAgain(t *testing.T) {
	a := newAging(t, time.Hour)
	c := a.alice(a.serve(func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if p.Command.Kind == store.KindTxn && !p.Repeat {
			a.endTokens()
			return store.Result{}, store.ErrUnknown
		}
		return a.Submit(ctx, p)
	}).address)
	if _, err := c.Put(t.Context(), "alice/a", ""); err != nil {
		t.Error(err)
	}
}

// etcd's client replaces its token whenever it opens a stream, so a repeat may have one that no node has kept alive.
func TestCallsThatWaitInAQueueSignInAgainAtTheNextNode(t *testing.T) {
	a, ctx := newAging(t, time.Hour), t.Context()
	first, second := a.serve(nil), a.serve(nil)
	held, c := campaign(second.as("alice"), second), a.alice(first.address)
	observer := must(v3electionpb.NewElectionClient(c.ActiveConnection()).Observe(ctx, &v3electionpb.LeaderRequest{Name: aliceQueue}))
	joined, locked := must(observer.Recv()).Header.Revision+1, make(chan error, 1)
	go func() {
		locked <- failure(v3lockpb.NewLockClient(c.ActiveConnection()).Lock(ctx, &v3lockpb.LockRequest{Name: aliceQueue}))
	}()
	eventually(t, "the call has its place", func() bool { return a.History.Current().Revision() == joined })
	a.endTokens()
	c.SetEndpoints(second.address)
	eventually(t, "the call has moved", func() bool { return len(locked) > 0 || a.History.Current().Revision() > joined })
	must(v3electionpb.NewElectionClient(second.ActiveConnection()).Resign(second.as("alice"), &v3electionpb.ResignRequest{Leader: held}))
	if err := <-locked; err != nil {
		t.Fatal("Lock:", err)
	}
	a.endTokens() // the observer moves only once it is read
	if _, err := observer.Recv(); err != nil {
		t.Error("Observe:", err)
	}
}

func TestAQuietWatchSignsInAgainAtTheNextNode(t *testing.T) {
	a, ctx := newAging(t, time.Hour), t.Context()
	first, second := a.serve(nil), a.serve(nil)
	c := a.alice(first.address)
	stream := must(pb.NewWatchClient(c.ActiveConnection()).Watch(ctx))
	request := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("alice/a")}}
	if err := errors.Join(stream.Send(&pb.WatchRequest{RequestUnion: request}), failure(stream.Recv())); err != nil {
		t.Fatal(err)
	}
	a.endTokens()
	c.SetEndpoints(second.address)
	eventually(t, "the first node has lost the watch", func() bool { return a.Watchers() == 0 })
	must(second.kv().Put(second.as("alice"), putOf("alice/a")))
	if r, err := stream.Recv(); len(r.GetEvents()) != 1 {
		t.Error(r, err)
	}
}
