package proxy_test

import (
	"context"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

var (
	siblingRight  = &authpb.Permission{Key: []byte("sibling")}
	revokeSibling = auth.Change{Op: auth.RevokePermission, Role: "alice", Permission: siblingRight}
)

// twoWatches is a stream on which alice watches "key", as watch 0, and "sibling", as watch 1. Its client resumes nothing.
type twoWatches struct {
	pb.Watch_WatchClient
	t    *testing.T
	node *apitest.Node
}

func watchTwo(t *testing.T, node *apitest.Node, address string) twoWatches {
	administer(t, node, auth.Change{Op: auth.GrantPermission, Role: "alice", Permission: siblingRight})
	conn := connect(t, address)
	ctx, cancel := context.WithTimeout(signIn(t, conn, "alice"), time.Minute)
	t.Cleanup(cancel)
	stream, err := pb.NewWatchClient(conn).Watch(ctx)
	must(t, err)
	w := twoWatches{stream, t, node}
	for _, key := range []string{"key", "sibling"} {
		must(t, stream.Send(createRequest(&pb.WatchCreateRequest{Key: []byte(key)})))
		w.next()
	}
	return w
}

func atANodeAndAProxy(t *testing.T, test func(*testing.T, twoWatches)) {
	for _, route := range []string{"node", "proxy"} {
		t.Run(route, func(t *testing.T) {
			t.Parallel()
			node := populated(t)
			_, address := node.Serve(t, node, etcdapi.Options{})
			if route == "proxy" {
				address = start(t, proxy.Config{Endpoints: []string{address}})
			}
			test(t, watchTwo(t, node, address))
		})
	}
}

func (w twoWatches) next() *pb.WatchResponse {
	w.t.Helper()
	r, err := w.Recv()
	must(w.t, err)
	return r
}

func (w twoWatches) put(key string) int64 {
	v, err := w.node.Submit(w.t.Context(), store.Proposal{Command: store.Put(&pb.PutRequest{Key: []byte(key)}), Caller: auth.Node})
	must(w.t, err)
	return v.RevisionAfter()
}

// requireRunning puts a key, and requires that event to come next.
func (w twoWatches) requireRunning(key string) {
	w.t.Helper()
	if revision, r := w.put(key), w.next(); len(r.Events) != 1 || r.Events[0].Kv.ModRevision != revision {
		w.t.Fatalf("after a put of %q at %d: %v", key, revision, r)
	}
}

func (w twoWatches) requireSiblingCanceled() {
	w.t.Helper()
	if r := w.next(); r.WatchId != 1 || !r.Canceled || len(r.Events) > 0 || !strings.Contains(r.CancelReason, "permission denied") {
		w.t.Fatalf("after the revocation: %v", r)
	}
}

func TestARevocationEndsOnlyTheWatchThatLostItsRight(t *testing.T) {
	t.Parallel()
	for _, busy := range []bool{true, false} {
		atANodeAndAProxy(t, func(t *testing.T, w twoWatches) {
			administer(t, w.node, revokeSibling)
			if busy {
				w.put("sibling")
			}
			w.requireSiblingCanceled()
			w.put("sibling")
			w.requireRunning("key")
		})
	}
}

func TestANewPasswordEndsTheStreamsOfTheOldOne(t *testing.T) {
	t.Parallel()
	for _, busy := range []bool{true, false} {
		atANodeAndAProxy(t, func(t *testing.T, w twoWatches) {
			if administer(t, w.node, newPassword); busy {
				w.put("key")
			}
			for {
				r, err := w.Recv()
				if len(r.GetEvents()) > 0 || err != nil && status.Code(err) != codes.Unavailable {
					t.Fatalf("after the new password: %v, %v", r, err)
				} else if err != nil {
					return
				}
			}
		})
	}
}

func TestAStreamMovesToAnotherNodeThoughOneOfItsWatchesHasLostItsRight(t *testing.T) {
	t.Parallel()
	node := populated(t)
	var servers []*etcdapi.Server
	var endpoints []string
	for range 2 {
		server, address := node.Serve(t, node, etcdapi.Options{})
		servers, endpoints = append(servers, server), append(endpoints, address)
	}
	w := watchTwo(t, node, start(t, proxy.Config{Endpoints: endpoints}))
	administer(t, node, revokeSibling)
	w.requireSiblingCanceled()
	inUse := slices.IndexFunc(servers, func(s *etcdapi.Server) bool { return s.Usage()[quota.Watches].Held > 0 })
	servers[inUse].Stop(t.Context())
	w.put("sibling")
	w.requireRunning("key")
	w.requireRunning("key")
	if r, err := askFor(w); !r.GetCreated() || r.Canceled { // which is answered after all the watches that moved
		t.Errorf("a new watch: %v, %v", r, err)
	}
	must(t, w.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: 1}}}))
	if r, err := askFor(w); r.GetWatchId() != 1 || r.Created || !r.Canceled {
		t.Errorf("its cancellation went unanswered: %v, %v", r, err)
	}
}

func TestAWatchThatIsSaidToHaveEndedGetsNoEvents(t *testing.T) {
	t.Parallel()
	atANodeAndAProxy(t, func(t *testing.T, w twoWatches) {
		forbidden := &pb.WatchCreateRequest{Key: []byte("other"), WatchId: 7, StartRevision: w.put("other")}
		extension.Ended.Mark(forbidden)
		must(t, w.Send(createRequest(forbidden)))
		w.next()
		w.put("other")
		w.requireRunning("key")
	})
}

// A script, or a node that lags, takes no time over it.
func TestAWatchDoesNotPassToANewUserOfTheSameName(t *testing.T) {
	t.Parallel()
	atANodeAndAProxy(t, func(t *testing.T, w twoWatches) {
		administer(t, w.node, auth.Change{Op: auth.DeleteUser, User: "alice"})
		administer(t, w.node, auth.Change{Op: auth.AddUser, User: "alice", Secret: newPassword.Secret})
		administer(t, w.node, auth.Change{Op: auth.GrantRole, User: "alice", Role: "alice"})
		w.put("key")
		if r, err := w.Recv(); status.Code(err) != codes.Unavailable {
			t.Errorf("the deleted user's watch got %v, %v", r, err)
		}
	})
}

// The watch could not be resumed there.
func TestAWatchWhoseTokenHasEndedDoesNotMoveToAPreferredNode(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for several seconds")
	}
	t.Parallel()
	var elapsed atomic.Int64
	node, now := populated(t), func() time.Time { return time.Unix(1e9, elapsed.Load()) }
	_, far := node.Serve(t, node, etcdapi.Options{Now: now})
	late, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	address := start(t, proxy.Config{
		Endpoints: []string{far, late.Addr().String()}, ClusterID: strconv.FormatUint(node.Cluster().ID, 16), API: frontend.Options{Zone: "near"},
	})
	stale := watchTwo(t, node, address)
	elapsed.Add(int64(10 * etcdapi.DefaultTokenTTL))
	var denied atomic.Bool
	near := etcdapi.New(node, node.History, node.Hub, etcdapi.Options{Zone: "near", Now: now, ObserveDenial: func(auth.Denial) { denied.Store(true) }})
	go near.Serve(late)
	t.Cleanup(func() { near.Stop(t.Context()) })
	// It asks that node for its status before it moves.
	for asked := 0; asked < 2; time.Sleep(10 * time.Millisecond) {
		_, err := node.Submit(t.Context(), store.Proposal{Command: store.Command{Kind: store.KindCompact, Revision: stale.put("other")}, Caller: auth.Node})
		must(t, err)
		if stale.requireRunning("key"); denied.Load() {
			asked++
		}
	}
}
