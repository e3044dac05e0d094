package client_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

type submit = func(context.Context, store.Proposal) (store.Result, error)

// connect returns a client with one endpoint of node for each way to submit.
func connect(t *testing.T, node *apitest.Node, submits ...submit) *client.Client {
	var endpoints []string
	for _, submit := range submits {
		_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: submit}, etcdapi.Options{})
		endpoints = append(endpoints, address)
	}
	return dial(t, endpoints...)
}

func dial(t *testing.T, endpoints ...string) *client.Client {
	c, err := client.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func TestWritesApplyOnceThroughLostRepliesAndLateCopies(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	node := apitest.NewNode(t)
	const writers, writes = 8, 25
	late := make(chan store.Proposal, 100*writers*writes)
	faulty := func(ctx context.Context, p store.Proposal) (store.Result, error) {
		switch rand.N(6) {
		case 0:
			return store.Result{}, store.ErrRefused
		case 1:
			late <- p
		case 2:
			_, _ = node.Submit(ctx, p)
		default:
			return node.Submit(ctx, p)
		}
		return store.Result{}, store.ErrUnknown
	}
	c := connect(t, node, faulty, faulty, faulty)

	var group sync.WaitGroup
	for w := range writers {
		group.Go(func() {
			for i := range int64(writes) {
				response, err := c.Put(t.Context(), strconv.Itoa(w), "", clientv3.WithPrevKV())
				if err != nil || response.PrevKv.GetVersion() != i {
					t.Errorf("put %d got %v, %v", i, response, err)
					return
				}
			}
			lease, err := c.Grant(t.Context(), 60)
			if err == nil {
				_, err = c.Revoke(t.Context(), lease.ID)
			}
			if err != nil {
				t.Errorf("a lease: %v", err)
			}
		})
	}
	group.Wait()
	for len(late) > 0 {
		_, _ = node.Submit(t.Context(), <-late)
	}
	if revision := node.History.Current().Revision(); revision != 1+writers*writes {
		t.Errorf("%d writes took %d revisions", writers*writes, revision-1)
	}
	for lease := range node.History.Current().Leases() {
		t.Errorf("lease %d is left over", lease.ID)
	}
}

func TestResolveSettlesAnUnknownOutcome(t *testing.T) {
	for applied, want := range map[bool]int64{true: 2, false: 0} {
		node := apitest.NewNode(t)
		ctx, giveUp := context.WithCancel(t.Context())
		sent := make(chan store.Proposal, 1)
		silent := connect(t, node, func(call context.Context, p store.Proposal) (store.Result, error) {
			if applied {
				_, _ = node.Submit(call, p)
			}
			sent <- p
			giveUp()
			<-call.Done() // or the answer could reach the client before it has seen its context end
			return store.Result{}, store.ErrUnknown
		})
		_, err := silent.Put(ctx, "key", "value")
		unknown, ok := errors.AsType[*client.UnknownError](err)
		if !ok || !errors.Is(err, context.Canceled) {
			t.Fatalf("got %v", err)
		}
		if revision, err := connect(t, node, nil).Resolve(t.Context(), unknown.ID); err != nil || revision != want {
			t.Errorf("applied %v: resolved to %d, %v", applied, revision, err)
		}
		if v, _ := node.Submit(t.Context(), <-sent); v.Wrote != applied || node.History.Current().Revision() != max(want, 1) {
			t.Errorf("applied %v: a late copy got %+v", applied, v)
		}
	}
}

func TestAStoredIDGivesTheFirstResponseUntilItIsTooOld(t *testing.T) {
	node := apitest.NewNode(t)
	c := connect(t, node, nil)
	id, err := c.NewID(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		response, err := connect(t, node, nil).Txn(client.WithID(t.Context(), id)).
			If(clientv3.Compare(clientv3.Version("key"), "=", 0)).Then(clientv3.OpPut("key", "value")).Commit()
		if err != nil || !response.Succeeded || response.Header.Revision != 2 {
			t.Fatalf("got %v, %v", response, err)
		}
	}
	node.Pass(time.Hour)
	if _, err := connect(t, node, nil).Put(t.Context(), "other", ""); err != nil { // until a key changes, nothing is forgotten
		t.Fatal(err)
	}
	node.Pass(time.Second)
	if _, err := c.Resolve(t.Context(), id); !errors.Is(err, client.ErrTooOld) {
		t.Errorf("resolving an hour later got %v", err)
	}
	_, err = c.Put(client.WithID(t.Context(), id), "key", "value")
	if _, unknown := errors.AsType[*client.UnknownError](err); !unknown {
		t.Errorf("repeating an hour later got %v", err)
	}
	if response, err := c.Put(t.Context(), "key", "fresh"); err != nil || response.Header.Revision != 4 {
		t.Errorf("a fresh write from a client that has seen nothing since got %v, %v", response, err)
	}
}

func TestARefusalIsEtcdsOwnErrorEvenAfterALostReply(t *testing.T) {
	node := apitest.NewNode(t)
	var calls atomic.Int32
	c := connect(t, node, func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if calls.Add(1) == 1 {
			return store.Result{}, store.ErrUnknown
		}
		return node.Submit(ctx, p)
	})
	for range 2 {
		if _, err := c.Put(t.Context(), "key", "", clientv3.WithLease(5)); err != rpctypes.ErrLeaseNotFound {
			t.Errorf("got %v", err)
		}
	}
}

func TestAWriteThatIsTurnedAwayIsTriedAgainWithNoDoubt(t *testing.T) {
	node := apitest.NewNode(t)
	var calls atomic.Int32
	c := connect(t, node, func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if p.Repeat {
			t.Error("the write was taken to be in doubt")
		}
		if calls.Add(1) < 3 {
			return store.Result{Refusal: store.Overloaded}, nil
		}
		return node.Submit(ctx, p)
	})
	if _, err := c.Put(t.Context(), "key", ""); err != nil {
		t.Fatal(err)
	}
}

func TestAWriteMovesOnFromANodeThatHangs(t *testing.T) {
	node := apitest.NewNode(t)
	var calls atomic.Int32
	c := connect(t, node, func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if calls.Add(1) == 1 {
			<-t.Context().Done()
		}
		return node.Submit(ctx, p)
	})
	if _, err := c.Put(t.Context(), "key", ""); err != nil {
		t.Fatal(err)
	}
}

func TestNothingIsWrittenToAServerThatIgnoresIDs(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	other := grpc.NewServer()
	go other.Serve(l)
	defer other.Stop()
	if _, err := dial(t, l.Addr().String()).Put(t.Context(), "key", ""); !errors.Is(err, client.ErrNotCairn) {
		t.Fatalf("got %v", err)
	}
}

// The cluster is asked whether the refusal of a repeat holds for all copies, and may be slow to say.
func TestARefusalIsNotCalledUnknownBecauseTheClusterIsSlow(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	t.Parallel()
	node := apitest.NewNode(t)
	c := connect(t, node, func(ctx context.Context, p store.Proposal) (store.Result, error) {
		switch {
		case p.Command.Kind == store.KindFence:
			time.Sleep(2500 * time.Millisecond) // longer than a copy is given at first
		case !p.Repeat:
			return store.Result{}, store.ErrUnknown
		}
		return node.Submit(ctx, p)
	})
	if _, err := c.Put(t.Context(), "key", "", clientv3.WithLease(7)); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		t.Errorf("got %v", err)
	}
}

// A foreigner is a node of another cluster.
type foreigner struct{ *apitest.Node }

func (f foreigner) Cluster() etcdapi.Cluster {
	c := f.Node.Cluster()
	c.ID++
	return c
}

func TestAClientKeepsToItsFirstCluster(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	t.Parallel()
	c, other := connect(t, apitest.NewNode(t), nil), apitest.NewNode(t)
	_, address := other.Serve(t, foreigner{other}, etcdapi.Options{})
	if _, err := c.Put(t.Context(), "key", ""); err != nil {
		t.Fatal(err)
	}
	if _, err := c.Status(t.Context(), address); !errors.Is(err, client.ErrOtherCluster) {
		t.Errorf("a call about one node got %v", err)
	}
	c.SetEndpoints(address)
	if _, err := c.Get(t.Context(), "key"); !errors.Is(err, client.ErrOtherCluster) {
		t.Errorf("a read got %v", err)
	}
	if r := <-c.Watch(t.Context(), "key", clientv3.WithCreatedNotify()); !errors.Is(r.Err(), client.ErrOtherCluster) {
		t.Errorf("a watch got %v", r.Err())
	}
}

func TestAnIDThatIsTakenAfterARepeatIsNoOlderForThat(t *testing.T) {
	node := apitest.NewNode(t)
	put := func(ctx context.Context, c *client.Client) {
		if _, err := c.Put(ctx, "key", ""); err != nil {
			t.Fatal(err)
		}
	}
	first, restarted := connect(t, node, nil), connect(t, node, nil)
	stored, _ := first.NewID(t.Context())
	put(client.WithID(t.Context(), stored), first)
	put(t.Context(), first)
	put(client.WithID(t.Context(), stored), restarted)
	if id, err := restarted.NewID(t.Context()); !strings.HasSuffix(string(id), "-3") {
		t.Errorf("at revision 3 it got %s, %v", id, err)
	}
}

// AutoSyncInterval sets the endpoints to those that a node knows of, which may be only its own.
func TestAClientTurnsToItsFormerEndpointsOnceTheLastHasDied(t *testing.T) {
	node := apitest.NewNode(t)
	last, lastAddress := node.Serve(t, node, etcdapi.Options{})
	_, former := node.Serve(t, node, etcdapi.Options{})
	c := dial(t, lastAddress, former)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for i, step := range []func(){func() {}, func() { c.SetEndpoints(lastAddress) }, func() { last.Stop(ctx) }, func() { c.SetEndpoints(former) }} {
		step()
		if _, err := c.Put(ctx, "key", ""); err != nil {
			t.Fatalf("step %d: %v", i, err)
		}
	}
}

// The program may be pointing it at a recovery that is still starting, while the original goes on.
func TestAClientThatIsMovedAwayFromAllItsNodesDoesNotTurnBack(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	node := apitest.NewNode(t)
	_, first := node.Serve(t, node, etcdapi.Options{})
	_, second := node.Serve(t, node, etcdapi.Options{})
	const starting = "127.0.0.1:1"
	for _, lists := range [][][]string{{{starting}}, {{first}, {starting}}, {{first, starting}, {starting}}} {
		c := dial(t, first, second)
		for _, list := range lists {
			if _, err := c.Put(t.Context(), "key", ""); err != nil {
				t.Fatal(err)
			}
			c.SetEndpoints(list...)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := c.Put(ctx, "key", ""); err == nil {
			t.Errorf("after %v a node that it had left confirmed a write", lists)
		}
	}
}

func TestAUserWithTheLongestNameCanWrite(t *testing.T) {
	node, name := apitest.NewNode(t), strings.Repeat("n", 32_000)
	_, address := node.Serve(t, node, etcdapi.Options{})
	root, ctx := dial(t, address), t.Context()
	for _, user := range []string{name, "root"} {
		_, added := root.UserAdd(ctx, user, "secret")
		if _, granted := root.UserGrantRole(ctx, user, "root"); added != nil || granted != nil {
			t.Fatal(added, granted)
		}
	}
	if _, err := root.AuthEnable(ctx); err != nil {
		t.Fatal(err)
	}
	c, err := client.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop(), Username: name, Password: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Put(ctx, "key", ""); err != nil {
		t.Errorf("%.200v", err)
	}
}
