package etcdapi_test

import (
	"bufio"
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/test/known"
)

// A cutNode is member 2, and can be left behind.
type cutNode struct {
	*apitest.Node
	cut *atomic.Bool
}

func (n cutNode) Cluster() etcdapi.Cluster {
	c := n.Node.Cluster()
	c.Self, c.LeftBehind = 2, n.cut.Load()
	return c
}

func (n cutNode) Sync(context.Context) error {
	if n.cut.Load() {
		return context.DeadlineExceeded
	}
	return nil
}

func TestAStockClientWithAPasswordKeepsItsWatchThoughItsSignInsFindNoLeader(t *testing.T) {
	node := populated(t)
	administer(node, enable)
	var failures atomic.Int64
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSync: func(context.Context) error {
		if failures.Add(-1) >= 0 {
			return context.DeadlineExceeded
		}
		return nil
	}}, etcdapi.Options{})
	alice := f.signedIn(t, "alice")
	failures.Store(3)
	events := alice.Watch(t.Context(), "alice/a", clientv3.WithRev(1))
	failures.Store(0)
	must(alice.Put(t.Context(), "alice/a", ""))
	if r := <-events; len(r.Events) != 1 {
		t.Error(r, r.Err())
	}
}

func TestAStockClientWithAPasswordAndTwoEndpointsLeavesTheOneThatIsLeftBehind(t *testing.T) {
	node, ctx := populated(t), t.Context()
	administer(node, enable)
	var cut atomic.Bool
	_, good := node.Serve(t, node, etcdapi.Options{})
	_, bad := node.Serve(t, cutNode{node, &cut}, etcdapi.Options{})
	var streams atomic.Int64
	count := func(ctx context.Context, d *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, o ...grpc.CallOption) (grpc.ClientStream, error) {
		streams.Add(1)
		return open(ctx, d, conn, method, o...)
	}
	alice := must(clientv3.New(clientv3.Config{
		Endpoints: []string{good, bad}, Username: "alice", Password: "alice", Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(count)},
	}))
	defer alice.Close()
	var events clientv3.WatchChan
	for i := 0; events == nil; i++ {
		own, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, "stream", strconv.Itoa(i)))
		defer cancel()
		must(alice.Get(ctx, "alice/a")) // which makes it another endpoint's turn
		events = alice.Watch(own, "alice/a", clientv3.WithCreatedNotify())
		if created := <-events; created.Header.GetMemberId() != 2 {
			events = nil
			cancel()
		}
	}
	before := streams.Load()
	cut.Store(true)
	eventually(t, "the stream has ended", func() bool { return streams.Load() > before })
	must(node.Submit(ctx, store.Proposal{Command: store.Put(putOf("alice/a")), Caller: auth.Node}))
	for streams.Load() < before+20 {
		select {
		case r := <-events:
			if len(r.Events) != 1 {
				t.Error(r, r.Err())
			}
			return
		case <-time.After(10 * time.Millisecond):
		}
	}
	t.Error("stream after stream goes to the node that is left behind")
}

func TestANodeThatIsLeftBehindSendsAwayObserversAndLeavesNoPlaceWithoutItsWaiter(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	node, campaign := strandAnElection(t)
	must(node.Submit(t.Context(), store.Proposal{Command: store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte("e/winner")})}))
	if err := <-campaign; err != nil {
		t.Error(err)
	}
}

func TestANodeThatIsLeftBehindSendsAwayItsCandidates(t *testing.T) {
	known.SlowBug(t, "waits-1", "the candidate still waits")
	_, campaign := strandAnElection(t)
	select {
	case <-campaign:
	case <-time.After(5 * time.Second):
		t.Error("the candidate still waits")
	}
}

// strandAnElection leaves a node behind until it has sent an observer away. A candidate has waited there too.
func strandAnElection(t *testing.T) (_ *apitest.Node, campaign chan error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	node, name := apitest.NewNode(t), []byte("e")
	var cut atomic.Bool
	_, address := node.Serve(t, cutNode{node, &cut}, etcdapi.Options{WriteTimeout: 3 * time.Second})
	elections := v3electionpb.NewElectionClient(dialFrom(t, 1, address))
	must(node.Submit(ctx, store.Proposal{Command: store.Put(putOf("e/winner"))}))
	observer := must(elections.Observe(ctx, &v3electionpb.LeaderRequest{Name: name}))
	must(observer.Recv())
	campaign = make(chan error, 1)
	go func() { campaign <- failure(elections.Campaign(ctx, &v3electionpb.CampaignRequest{Name: name})) }()
	eventually(t, "both wait", func() bool { return node.Watchers() > 1 })
	cut.Store(true)
	if err := failure(observer.Recv()); err == nil || !strings.Contains(err.Error(), "going on without this node") {
		t.Error(err)
	}
	cut.Store(false)
	return node, campaign
}

func watchJSONAs(t *testing.T, address, agent string) (nextLine func() string) {
	request := must(http.NewRequestWithContext(t.Context(), "POST", "http://"+address+"/v3/watch", strings.NewReader(`{"create_request":{"key":"YQ==","start_revision":1}}`)))
	request.Header.Set("User-Agent", agent)
	response := must(http.DefaultClient.Do(request))
	t.Cleanup(func() { response.Body.Close() })
	lines := bufio.NewScanner(response.Body)
	lines.Scan() // that it was created
	return func() string { lines.Scan(); return lines.Text() }
}

func TestANodeThatIsLeftBehindKeepsTheWatchOfAClientThatWouldNotNoticeItsEnd(t *testing.T) {
	node, ctx := apitest.NewNode(t), t.Context()
	var cut atomic.Bool
	_, address := node.Serve(t, cutNode{node, &cut}, etcdapi.Options{})
	before, other := watchJSONAs(t, address, "python-requests/2.28.1"), watchJSONAs(t, address, "curl/8")
	cut.Store(true)
	if line := other(); !strings.Contains(line, "going on without this node") {
		t.Error("another client got", line)
	}
	during := watchJSONAs(t, address, "python-requests/2.28.1")
	cut.Store(false)
	must(node.Submit(ctx, store.Proposal{Command: store.Put(putOf("a"))}))
	if a, b := before(), during(); !strings.Contains(a, "events") || !strings.Contains(b, "events") {
		t.Errorf("a watch from before the cut got %q, and one from during it %q", a, b)
	}
}

// Other programs than python3-etcd3gw use that library, and they could resume at another node.
func TestANodeThatIsLeftBehindSendsAwayAWatcherThatUsesPythonsRequests(t *testing.T) {
	known.Bug(t, "F90", "it was kept until the cut healed")
	node := apitest.NewNode(t)
	var cut atomic.Bool
	_, address := node.Serve(t, cutNode{node, &cut}, etcdapi.Options{})
	python, other := watchJSONAs(t, address, "python-requests/2.28.1"), watchJSONAs(t, address, "curl/8")
	cut.Store(true)
	other() // which is sent away
	cut.Store(false)
	must(node.Submit(t.Context(), store.Proposal{Command: store.Put(putOf("a"))}))
	if line := python(); strings.Contains(line, "events") {
		t.Error("it was kept until the cut healed:", line)
	}
}
