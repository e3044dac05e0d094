package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// A deniable cluster reaches its bucket through a front, which answers AccessDenied to the requests that deny picks.
type deniable struct {
	*cluster.Cluster
	t      *testing.T
	bucket string
	denies atomic.Value
}

func startDeniable(t *testing.T, nodes int, flags ...string) *deniable {
	c := &deniable{Cluster: clustertest.Start(t, cluster.Config{Flags: flags}), t: t}
	c.allow()
	target, err := url.Parse(c.EmulatorURL())
	must(t, err)
	relay := httputil.NewSingleHostReverseProxy(target)
	relay.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c.denies.Load().(func(*http.Request) bool)(r) {
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
			return
		}
		relay.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	c.bucket = strings.Replace(c.BucketURL(), c.EmulatorURL(), front.URL, 1)
	for range nodes {
		c.add()
	}
	must(t, c.AwaitReady(clustertest.Context(t)))
	return c
}

func (c *deniable) deny(which func(*http.Request) bool) { c.denies.Store(which) }

func (c *deniable) allow() { c.deny(func(*http.Request) bool { return false }) }

func (c *deniable) add() *cluster.Node {
	n, err := c.AddNode("--bucket", c.bucket)
	must(c.t, err)
	return n
}

// awaitWords waits until what is said has all the words.
func awaitWords(t *testing.T, say func(context.Context) string, words ...string) {
	t.Helper()
	must(t, cluster.Await(clustertest.Context(t), fmt.Sprint(words), func(ctx context.Context) error {
		said := say(ctx)
		for _, word := range words {
			if !strings.Contains(said, word) {
				return errors.New(said)
			}
		}
		return nil
	}))
}

func logOf(n *cluster.Node) func(context.Context) string {
	return func(context.Context) string { return n.Log() }
}

func pageOf(n *cluster.Node, path string) func(context.Context) string {
	return func(ctx context.Context) string {
		body, err := n.Get(ctx, path)
		return fmt.Sprint(string(body), err)
	}
}

// dialPlainly returns a connection that, unlike etcd's client, returns gRPC's errors whole and does not only log them.
func dialPlainly(t *testing.T, address string) *grpc.ClientConn {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func endpointStatusOf(t *testing.T, address string) func(context.Context) string {
	client := pb.NewMaintenanceClient(dialPlainly(t, address))
	return func(ctx context.Context) string {
		response, err := client.Status(ctx, &pb.StatusRequest{})
		return fmt.Sprint(response.GetErrors(), err)
	}
}

// refusalAt is for a client whose deadline, like etcdctl's, comes long before a node would give up.
func refusalAt(t *testing.T, address string) func(context.Context) string {
	client := clustertest.Client(t, address)
	return func(ctx context.Context) string {
		ctx, cancel := context.WithTimeout(ctx, 2500*time.Millisecond)
		defer cancel()
		_, err := client.Put(ctx, "refused", "")
		return fmt.Sprintf("refused=%v %v", requestid.IsRefused(err), err)
	}
}

func TestEverythingNamesABucketThatRefusesWritesAndReadersStayInService(t *testing.T) {
	t.Parallel()
	c, ctx := startDeniable(t, 3, "--outage-lease", "0"), clustertest.Context(t)
	proxy, err := c.AddClientProxy(ctx, c.Endpoints())
	must(t, err)
	leader, err := c.Leader(ctx)
	must(t, err)
	c.deny(func(r *http.Request) bool { return r.Method == http.MethodPut })

	awaitWords(t, logOf(leader), "AccessDenied", "writes stop in", "lease has run out")
	for _, n := range c.Nodes() {
		awaitWords(t, logOf(n), "AccessDenied")
		awaitWords(t, pageOf(n, "/readyz"), "503", "AccessDenied")
		awaitWords(t, pageOf(n, "/status"), "AccessDenied")
		must(t, errorOf(n.Get(ctx, "/livez")))
		must(t, errorOf(n.Get(ctx, "/serving")))
		must(t, errorOf(clustertest.Client(t, n.ClientAddress).Get(ctx, "key")))
	}
	must(t, errorOf(proxy.Get(ctx, "/readyz")))
	requireMatches(t, cairn(t, "status", "--bucket", c.bucket), "AccessDenied")
	awaitWords(t, pageOf(leader, "/metrics"), `cairn_trouble{kind="lease"} 1`)
	for _, address := range []string{leader.ClientAddress, c.Others(leader)[0].ClientAddress, proxy.ClientAddress} {
		awaitWords(t, endpointStatusOf(t, address), "AccessDenied", "<nil>")
		awaitWords(t, refusalAt(t, address), "refused=true", "AccessDenied")
	}

	c.allow()
	must(t, c.AwaitReady(ctx))
	for _, n := range c.Nodes() {
		awaitWords(t, logOf(n), "trouble is over")
		awaitWords(t, endpointStatusOf(t, n.ClientAddress), "[] <nil>")
	}
}

func TestAWinnerThatCannotOpenItsEpochIsNoLeader(t *testing.T) {
	t.Parallel()
	c, ctx := startDeniable(t, 3, "--lease", "5m"), clustertest.Context(t) // so the first winner does not give way
	leader, err := c.Leader(ctx)
	must(t, err)
	c.deny(func(r *http.Request) bool { return !strings.HasSuffix(r.URL.Path, "/head") })
	leader.Kill()
	for _, n := range c.Others(leader) {
		awaitWords(t, pageOf(n, "/readyz"), "503", "to finish taking over", "AccessDenied")
		awaitWords(t, logOf(n), "to finish taking over", "AccessDenied")
		awaitWords(t, pageOf(n, "/serving"), "503")
		awaitWords(t, pageOf(n, "/metrics"), "cairn_has_leader 0")
		awaitWords(t, endpointStatusOf(t, n.ClientAddress), "etcdserver: no leader", "AccessDenied")
		awaitWords(t, refusalAt(t, n.ClientAddress), "refused=true", "AccessDenied")
		must(t, errorOf(n.Get(ctx, "/livez")))
	}
	c.allow()
	must(t, c.AwaitReady(ctx))
}

func TestANodeThatCannotStartSaysWhyAndTakesNoCallsFromTheOthers(t *testing.T) {
	t.Parallel()
	c, ctx := startDeniable(t, 2), clustertest.Context(t)
	c.deny(func(r *http.Request) bool { return strings.Contains(r.Header.Get("Authorization"), "=n2/") })
	n := c.add()
	awaitWords(t, logOf(n), "AccessDenied")
	awaitWords(t, pageOf(n, "/readyz"), "503", "AccessDenied")
	awaitWords(t, endpointStatusOf(t, n.ClientAddress), "cannot serve yet", "AccessDenied")
	client := clustertest.Client(t, c.Endpoints()...)
	for range 100 {
		must(t, errorOf(client.Put(ctx, "key", "")))
	}
	c.allow()
	must(t, n.AwaitReady(ctx))
}

func TestNodesThatRestartWithoutAVoterNameItToClients(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 3})
	for _, stop := range []func(*cluster.Node){(*cluster.Node).Pause, (*cluster.Node).Kill} {
		for _, n := range c.Nodes() {
			stop(n)
		}
	}
	n := c.Nodes()[2]
	must(t, n.Start())
	awaitWords(t, logOf(n), "waiting for voters")
	awaitWords(t, endpointStatusOf(t, n.ClientAddress), "waiting for voters")
	awaitWords(t, refusalAt(t, n.ClientAddress), "refused=true", "waiting for voters")
}

func TestANodeListensForClientsOnEachURLOfAList(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 1}), clustertest.Context(t)
	n, err := c.NewNode()
	must(t, err)
	_, port, _ := net.SplitHostPort(n.ClientAddress)
	urls := []string{"http://" + n.ClientAddress, "http://127.0.0.2:" + port}
	n.Flags = append(n.Flags, "--client-listen", strings.Join(urls, ","))
	must(t, n.Start())
	must(t, n.AwaitReady(ctx))
	for _, address := range urls {
		must(t, errorOf(clustertest.Client(t, address).Put(ctx, "key", "")))
	}
	must(t, n.Stop(ctx))
}
