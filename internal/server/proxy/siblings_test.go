package proxy_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/proxy"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/test/known"
)

// byEachRoute runs a test with etcd's Go client at two nodes, through a proxy, and in package client.
func byEachRoute(t *testing.T, test func(t *testing.T, connect func(*apitest.Node, clientv3.Config) *clientv3.Client)) {
	for _, route := range []string{"nodes", "proxy", "package"} {
		t.Run(route, func(t *testing.T) {
			t.Parallel()
			test(t, func(node *apitest.Node, config clientv3.Config) *clientv3.Client {
				for range 2 {
					_, address := node.Serve(t, node, etcdapi.Options{})
					config.Endpoints = append(config.Endpoints, address)
				}
				switch config.Logger = zap.NewNop(); route {
				case "proxy":
					config.Endpoints = []string{start(t, proxy.Config{Endpoints: config.Endpoints})}
				case "package":
					config.DialOptions = append(config.DialOptions, client.DialOptions()...)
				}
				c, err := clientv3.New(config)
				must(t, err)
				t.Cleanup(func() { c.Close() })
				return c
			})
		})
	}
}

// lastError reads a watch to its end.
func lastError(watch clientv3.WatchChan) (err error) {
	for r := range watch {
		err = r.Err()
	}
	return err
}

// beforeResuming has a client call f before it opens its second watch stream, and after it has signed in for that.
func beforeResuming(f func()) []grpc.DialOption {
	var streams atomic.Int64
	return []grpc.DialOption{grpc.WithChainStreamInterceptor(
		func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			if method == pb.Watch_Watch_FullMethodName && streams.Add(1) == 2 {
				f()
			}
			return open(ctx, desc, conn, method, options...)
		})}
}

// requireEvent requires that a watch's next event has this revision.
func requireEvent(t *testing.T, watch clientv3.WatchChan, revision int64) {
	t.Helper()
	r := <-watch
	for r.IsProgressNotify() {
		r = <-watch
	}
	if len(r.Events) != 1 || r.Events[0].Kv.ModRevision != revision {
		t.Errorf("the sound watch, after a put at %d: %+v, %v", revision, r, r.Err())
	}
}

// setPasswordAgain ends alice's tokens, and leaves her the password.
func setPasswordAgain(t *testing.T) auth.Change {
	hash, err := bcrypt.GenerateFromPassword([]byte("alice"), bcrypt.MinCost)
	must(t, err)
	return auth.Change{Op: auth.ChangePassword, User: "alice", Secret: hash}
}

// withSiblingRight returns a node at which alice may read "sibling" too.
func withSiblingRight(t *testing.T) twoWatches {
	node := populated(t)
	administer(t, node, auth.Change{Op: auth.GrantPermission, Role: "alice", Permission: siblingRight})
	return twoWatches{t: t, node: node}
}

// A stream that had to be resumed could meet any of these on its way.
func TestALostRightExposesNoOtherWatchOfTheStockClient(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	t.Parallel()
	for name, meanwhile := range map[string]func(twoWatches){
		"to a compaction": twoWatches.compactAhead,
		"to a password":   func(w twoWatches) { administer(w.t, w.node, setPasswordAgain(w.t)) },
	} {
		t.Run(name, func(t *testing.T) {
			byEachRoute(t, func(t *testing.T, connect func(*apitest.Node, clientv3.Config) *clientv3.Client) {
				w, ctx := withSiblingRight(t), t.Context()
				alice := connect(w.node, clientv3.Config{Username: "alice", Password: "alice", DialOptions: beforeResuming(func() { meanwhile(w) })})
				kept, lost := alice.Watch(ctx, "key"), alice.Watch(ctx, "sibling")
				administer(t, w.node, revokeSibling)
				w.put("sibling")
				for r := range lost {
					if len(r.Events) > 0 {
						t.Errorf("after the revocation: %+v", r)
					}
				}
				if err := lastError(alice.Watch(ctx, "sibling")); !strings.Contains(fmt.Sprint(err), "permission denied") {
					t.Error("the next attempt:", err)
				}
				requireEvent(t, kept, w.put("key"))
			})
		})
	}
}

func TestALostRightEndsNoOtherWatchOfATokenThatHasExpired(t *testing.T) {
	t.Parallel()
	var elapsed atomic.Int64
	w := withSiblingRight(t)
	_, address := w.node.Serve(t, w.node, etcdapi.Options{Now: func() time.Time { return time.Unix(1e9, elapsed.Load()) }})
	signedIn, err := dial(t, clientv3.Config{}, address).Authenticate(t.Context(), "alice", "alice")
	must(t, err)
	alice := dial(t, clientv3.Config{Token: signedIn.Token}, address)
	kept, lost := alice.Watch(t.Context(), "key"), alice.Watch(t.Context(), "sibling")
	elapsed.Add(int64(10 * etcdapi.DefaultTokenTTL))
	administer(t, w.node, revokeSibling)
	lastError(lost)
	requireEvent(t, kept, w.put("key"))
}

func TestAStockClientWithOtherWatchesIsToldThatOneHasLostItsRight(t *testing.T) {
	known.Bug(t, "J16", "closed with no error")
	w := withSiblingRight(t)
	_, address := w.node.Serve(t, w.node, etcdapi.Options{})
	alice := dial(t, clientv3.Config{Username: "alice", Password: "alice"}, address)
	alice.Watch(t.Context(), "key")
	lost := alice.Watch(t.Context(), "sibling")
	if administer(t, w.node, revokeSibling); lastError(lost) == nil {
		t.Error("its channel was closed with no error")
	}
}

func TestAStockClientsWatchOutlivesAPasswordThatIsSetAgainTwice(t *testing.T) {
	t.Parallel()
	byEachRoute(t, func(t *testing.T, connect func(*apitest.Node, clientv3.Config) *clientv3.Client) {
		w, again := withSiblingRight(t), setPasswordAgain(t)
		alice := connect(w.node, clientv3.Config{Username: "alice", Password: "alice", DialOptions: beforeResuming(func() { administer(t, w.node, setPasswordAgain(t)) })})
		kept := alice.Watch(t.Context(), "key")
		administer(t, w.node, again)
		requireEvent(t, kept, w.put("key"))
	})
}

func TestAStockClientThatCannotSignInAgainIsToldThatItsTokenHasEnded(t *testing.T) {
	t.Parallel()
	byEachRoute(t, func(t *testing.T, connect func(*apitest.Node, clientv3.Config) *clientv3.Client) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		node := populated(t)
		signedIn, err := connect(node, clientv3.Config{}).Authenticate(ctx, "alice", "alice")
		must(t, err)
		watch := connect(node, clientv3.Config{Token: signedIn.Token}).Watch(ctx, "key")
		administer(t, node, setPasswordAgain(t))
		if err := lastError(watch); !strings.Contains(fmt.Sprint(err), "invalid auth token") {
			t.Error(err)
		}
	})
}

// The request that resumes it has the same bytes as a new one for a watch from a compacted revision, which must be refused.
func TestAStockClientsQuietWatchOutlivesACompactionJustAsItResumes(t *testing.T) {
	known.Bug(t, "callers-6", "the sound watch.*compacted")
	w := withSiblingRight(t)
	_, address := w.node.Serve(t, w.node, etcdapi.Options{})
	alice := dial(t, clientv3.Config{Username: "alice", Password: "alice", DialOptions: beforeResuming(w.compactAhead)}, address)
	quiet := alice.Watch(t.Context(), "key")
	administer(t, w.node, setPasswordAgain(t))
	for w.node.History.Current().Compacted() <= 0 {
		time.Sleep(time.Millisecond)
	}
	requireEvent(t, quiet, w.put("key"))
}

// compactAhead compacts past all that a watch can have been told.
func (w twoWatches) compactAhead() {
	w.put("other")
	must(w.t, errorOf(w.node.Submit(w.t.Context(), store.Proposal{Command: store.Command{Kind: store.KindCompact, Revision: w.put("other")}, Caller: auth.Node})))
}

// withDamage returns a history that has lost the chunk of a large value of "a", at revision 2, and a node over it.
// The deletion of that key, at revision 6, omits the value.
func withDamage(t *testing.T) (n *historytest.Node, node *apitest.Node, lost string) {
	n = historytest.Start(t, historytest.Options{RecentBytes: 1})
	n.Put("a", strings.Repeat("x", 3<<20))
	n.Flush()
	for range 3 {
		n.Put("other", "")
	}
	n.Delete("a", "")
	n.Flush()
	n.Restart()
	n.Lose(n.Chunks()[0])
	return n, apitest.NewNodeOver(t, archive.New(n.Bucket, archive.Options{}), n.History), objname.Chunk(n.Chunks()[0])
}

func TestDamageLeavesTheStockClientItsStreamAndItsOtherWatches(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	t.Parallel()
	for name, options := range map[string][]clientv3.OpOption{
		"an event":         {clientv3.WithRev(2)},
		"a previous value": {clientv3.WithRev(3), clientv3.WithPrevKV()},
	} {
		t.Run(name, func(t *testing.T) {
			byEachRoute(t, func(t *testing.T, connect func(*apitest.Node, clientv3.Config) *clientv3.Client) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				n, node, lost := withDamage(t)
				c := connect(node, clientv3.Config{DialOptions: beforeResuming(func() { t.Error("the stream was ended"); cancel() })})
				sound := c.Watch(ctx, "b", clientv3.WithRev(n.Revision()+1))
				if r := <-c.Watch(ctx, "a", options...); len(r.Events) > 0 {
					t.Fatal("the watch does not need the chunk")
				}
				if err := lastError(c.Watch(ctx, "a", options...)); !strings.Contains(fmt.Sprint(err), lost) {
					t.Error("the next attempt:", err)
				}
				requireEvent(t, sound, n.Put("b", ""))
			})
		})
	}
}

// A lateStream sends each request but its first once the stream has ended, or after a delay.
type lateStream struct {
	grpc.ClientStream
	delay time.Duration
	sent  bool
}

func (s *lateStream) SendMsg(m any) error {
	if s.sent {
		_ = wait.Sleep(s.Context(), s.delay)
	}
	s.sent = true
	return s.ClientStream.SendMsg(m)
}

// lateBy delays each request of a client's streams but the first.
func lateBy(delay time.Duration) clientv3.Config {
	return clientv3.Config{DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(
		func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, desc, conn, method, options...)
			return &lateStream{ClientStream: stream, delay: delay}, err
		})}}
}

// requireWatchAfterDamagedOne requires that a watch runs, which is asked for just after one that meets damage.
func requireWatchAfterDamagedOne(t *testing.T, n *historytest.Node, c *clientv3.Client) {
	c.Watch(t.Context(), "a", clientv3.WithRev(2))
	sound := c.Watch(t.Context(), "b", clientv3.WithRev(n.Revision()+1))
	requireEvent(t, sound, n.Put("b", ""))
}

// The client asks for one watch at a time, also when it resumes them.
func TestDamageEndsNoWatchThatTheStockClientHasYetToAskFor(t *testing.T) {
	t.Parallel()
	byEachRoute(t, func(t *testing.T, connect func(*apitest.Node, clientv3.Config) *clientv3.Client) {
		n, node, _ := withDamage(t)
		n.Bucket.Disturb(func() error { time.Sleep(20 * time.Millisecond); return nil })
		requireWatchAfterDamagedOne(t, n, connect(node, lateBy(500*time.Millisecond)))
	})
}

func TestDamageEndsNoWatchWhoseRequestCrossesTheEndOfItsStream(t *testing.T) {
	known.SlowBug(t, "streams-4", "the sound watch.*DataLoss")
	n, node, _ := withDamage(t)
	_, address := node.Serve(t, node, etcdapi.Options{})
	requireWatchAfterDamagedOne(t, n, dial(t, lateBy(time.Minute), address))
}

func TestPackageClientKeepsAFirstWatchWhoseTokenEndsOnTheWay(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change auth.Change
		kept   bool
	}{
		"the same password": {setPasswordAgain(t), true},
		"auth enable":       {auth.Change{Op: auth.Enable, Secret: []byte("again")}, true},
		"another password":  {newPassword, false},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			w := twoWatches{t: t, node: populated(t)}
			if c.change.Op == auth.Enable {
				administer(t, w.node, auth.Change{Op: auth.Disable})
			}
			_, address := w.node.Serve(t, w.node, etcdapi.Options{})
			var changed atomic.Bool
			afterSignIn := grpc.WithChainStreamInterceptor(
				func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
					if method == pb.Watch_Watch_FullMethodName && !changed.Swap(true) {
						administer(t, w.node, c.change)
					}
					return open(ctx, desc, conn, method, options...)
				})
			alice := dial(t, clientv3.Config{Username: "alice", Password: "alice", DialOptions: append([]grpc.DialOption{afterSignIn}, client.DialOptions()...)}, address)
			events := alice.Watch(ctx, "key")
			if c.kept {
				requireEvent(t, events, w.put("key"))
			} else if err := lastError(events); !strings.Contains(fmt.Sprint(err), "invalid auth token") {
				t.Error("the watch ended with", err)
			}
		})
	}
}
