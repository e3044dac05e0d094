package proxy_test

import (
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

func TestARefusalEndsTheStreamOfAClientThatWouldOtherwiseFallSilent(t *testing.T) {
	t.Parallel()
	node := populated(t)
	_, direct := node.Serve(t, node, etcdapi.Options{Limits: quota.Limits{quota.Watches: 4}})
	const npm, python, denied, limited = "grpc-node-js/1.14.0", "grpc-python/1.51.1 grpc-c/29.0.0 (linux; chttp2)", "permission denied", "--max-watches"
	keys := map[string]string{denied: "other", limited: "key"}
	first := connect(t, direct)
	greedy, err := pb.NewWatchClient(first).Watch(signIn(t, first, "alice"))
	must(t, err)
	must(t, greedy.Send(createRequest(&pb.WatchCreateRequest{Key: []byte("key" + strings.Repeat("y", 8<<10))}))) // which uses up the limit
	_, err = greedy.Recv()
	must(t, err)
	for route, address := range map[string]string{"node": direct, "proxy": start(t, proxy.Config{Endpoints: []string{direct}})} {
		for _, c := range []struct {
			agent, reason string
			ends          bool
		}{{npm, denied, true}, {npm, limited, true}, {python, denied, true}, {python, limited, true}, {"", denied, false}, {"", limited, false}} {
			conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUserAgent(c.agent))
			must(t, err)
			defer conn.Close()
			stream, err := pb.NewWatchClient(conn).Watch(signIn(t, conn, "alice"))
			must(t, err)
			must(t, stream.Send(createRequest(&pb.WatchCreateRequest{Key: []byte(keys[c.reason])})))
			if r, err := stream.Recv(); c.agent == python && c.reason == denied { // it has no watch to lose, and is told at once
				if status.Code(err) != codes.PermissionDenied {
					t.Errorf("at a %s, %v got %v, %v", route, c, r, err)
				}
				continue
			} else if !r.GetCanceled() || !strings.Contains(r.CancelReason, c.reason) {
				t.Fatalf("at a %s, %v got %v, %v", route, c, r, err)
			}
			_ = stream.Send(createRequest(&pb.WatchCreateRequest{Key: key})) // Recv has its error too
			r, err := stream.Recv()
			if ended := status.Code(err) == codes.Unavailable && strings.Contains(err.Error(), c.reason); ended != c.ends || !ended && !r.GetCreated() {
				t.Errorf("at a %s, %v then got %v, %v", route, c, r, err)
			}
		}
	}
}

func TestAQuietWatchOutlivesAChangeOfRightsThoughItsLastEventIsCompacted(t *testing.T) {
	t.Parallel()
	changeRightsUnderAQuietWatch(t, true)
}

func TestAStockClientsQuietWatchOutlivesAChangeOfRightsAtANodeToo(t *testing.T) {
	t.Parallel()
	changeRightsUnderAQuietWatch(t, false)
}

func changeRightsUnderAQuietWatch(t *testing.T, proxied bool) {
	hash, err := bcrypt.GenerateFromPassword([]byte("alice"), bcrypt.MinCost)
	must(t, err)
	sibling := &authpb.Permission{Key: []byte("sibling")}
	for name, change := range map[string]auth.Change{
		"auth enable":          {Op: auth.Enable, Secret: []byte("again")},
		"a password set again": {Op: auth.ChangePassword, User: "alice", Secret: hash},
		"a sibling's right":    {Op: auth.RevokePermission, Role: "alice", Permission: sibling},
	} {
		t.Run(name, func(t *testing.T) {
			node, ctx := populated(t), t.Context()
			administer(t, node, auth.Change{Op: auth.GrantPermission, Role: "alice", Permission: sibling})
			if change.Op == auth.Enable {
				administer(t, node, auth.Change{Op: auth.Disable})
			}
			_, address := node.Serve(t, node, etcdapi.Options{})
			if proxied {
				address = start(t, proxy.Config{Endpoints: []string{address}})
			}
			alice := dial(t, clientv3.Config{Username: "alice", Password: "alice"}, address)
			commit := func(c store.Command) int64 {
				_, err := node.Submit(ctx, store.Proposal{Command: c, Caller: auth.Node})
				must(t, err)
				return node.History.Current().Revision()
			}
			put := func(key string) int64 { return commit(store.Put(&pb.PutRequest{Key: []byte(key)})) }
			quiet, busy := alice.Watch(ctx, "key"), alice.Watch(ctx, "key2")
			alice.Watch(ctx, "sibling")
			put("other")
			commit(store.Command{Kind: store.KindCompact, Revision: put("other")})
			for range 2 { // the second comes after the compaction's checkpoint
				put("key2")
				<-busy
			}
			administer(t, node, change)
			put("sibling") // which ends what must end, if the patrol has not
			revision := put("key")
			r := <-quiet
			for r.IsProgressNotify() && r.Header.Revision < revision {
				r = <-quiet
			}
			if len(r.Events) != 1 || r.Events[0].Kv.ModRevision != revision {
				t.Errorf("got %+v: %v", r, r.Err())
			}
		})
	}
}

// A proxy must not depend on a checkpoint for that, which follows a compaction only as soon as the node gets to it.
func TestANodeSaysHowFarAQuietWatchHasComeWhenAResumableStreamNeedsASignIn(t *testing.T) {
	t.Parallel()
	node := populated(t)
	administer(t, node, auth.Change{Op: auth.Disable})
	_, address := node.Serve(t, node, etcdapi.Options{})
	stream, err := pb.NewWatchClient(dialNarrow(t, address)).Watch(extension.AskResumable(t.Context()))
	must(t, err)
	await := func(id int64) *pb.WatchResponse {
		for {
			r, err := stream.Recv()
			if must(t, err); r.WatchId == id {
				return r
			}
		}
	}
	must(t, stream.Send(createRequest(&pb.WatchCreateRequest{Key: []byte("quiet")})))
	await(0)
	writer := dial(t, clientv3.Config{}, address)
	put, err := writer.Put(t.Context(), "other", "")
	must(t, err)
	_, err = writer.Compact(t.Context(), put.Header.Revision)
	must(t, err)
	for await(extension.CheckpointID).Header.Revision < put.Header.Revision { // the watch has come that far
	}
	administer(t, node, auth.Change{Op: auth.Enable, Secret: []byte("again")})
	if notice := await(0); notice.Header.Revision < put.Header.Revision || notice.Canceled {
		t.Errorf("got %v", notice)
	}
}
