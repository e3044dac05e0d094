package embed_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/embed"
)

// testTimeout only keeps a broken test from hanging.
const testTimeout = time.Minute

func testContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, holds func() error) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(5 * time.Millisecond) {
		if err := holds(); err == nil || time.Now().After(deadline) {
			check(t, err)
			return
		}
	}
}

func singleNode(t testing.TB) embed.Config {
	return embed.Config{Bucket: memory.New(time.Now), DataDir: t.TempDir()}
}

// startReady returns a ready node, which is killed when the test ends if it still runs.
func startReady(t testing.TB, config embed.Config) *embed.Node {
	t.Helper()
	node, err := embed.Start(context.Background(), config)
	check(t, err)
	t.Cleanup(node.Kill)
	check(t, node.WaitReady(testContext(t)))
	return node
}

func clientOf(t testing.TB, node *embed.Node) *client.Client {
	t.Helper()
	c, err := node.Client()
	check(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func expectValue(t *testing.T, c *client.Client, key, want string) {
	t.Helper()
	response, err := c.Get(testContext(t), key)
	check(t, err)
	if len(response.Kvs) != 1 || string(response.Kvs[0].Value) != want {
		t.Fatalf("%s is %v, want %q", key, response.Kvs, want)
	}
}

func TestASingleNodeKeepsItsDataInTheBucket(t *testing.T) {
	config := singleNode(t)
	first := startReady(t, config)
	_, err := clientOf(t, first).Put(testContext(t), "key", "value")
	check(t, err)
	check(t, first.Close())
	check(t, first.Close())

	expectValue(t, clientOf(t, startReady(t, embed.Config{Bucket: config.Bucket, ReadOnly: true})), "key", "value")
	config.DataDir = t.TempDir()
	expectValue(t, clientOf(t, startReady(t, config)), "key", "value")
}

func TestAKilledSingleNodeIsBackOnItsDirectoryWithoutWaitingForItsLease(t *testing.T) {
	for name, replication := range map[string]embed.Replication{"with trusted disks": {TrustDisks: true}, "as its own quorum": {Replicas: new(1)}} {
		t.Run(name, func(t *testing.T) {
			config := singleNode(t)
			config.Replication = replication
			config.Replication.Lease, config.Replication.FlushInterval = time.Hour, time.Hour
			first := startReady(t, config)
			_, err := clientOf(t, first).Put(testContext(t), "key", "value")
			check(t, err)
			first.Kill()
			expectValue(t, clientOf(t, startReady(t, config)), "key", "value")
		})
	}
}

func TestThreeNodesSurviveAFailoverAndLeaveTheProcessAsItWas(t *testing.T) {
	before, ctx := observeProcess(t), testContext(t)
	shared := memory.New(time.Now)
	var nodes []*embed.Node
	var endpoints []string
	for _, name := range []string{"a", "b", "c"} {
		node := startReady(t, embed.Config{Name: name, Bucket: shared, DataDir: t.TempDir()})
		nodes, endpoints = append(nodes, node), append(endpoints, node.ClientAddr().String())
	}
	c, err := client.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	check(t, err)
	defer c.Close()
	findLeader := func() (leader *embed.Node) {
		eventually(t, func() error {
			i := slices.IndexFunc(nodes, (*embed.Node).IsLeader)
			if i < 0 {
				return errors.New("no node leads")
			}
			leader = nodes[i]
			return nil
		})
		return leader
	}

	const writes = 20
	events := c.Watch(ctx, "counter", clientv3.WithRev(1))
	var killed *embed.Node
	for i := range writes {
		if i == writes/2 {
			killed = findLeader()
			killed.Kill()
		}
		_, err := c.Put(ctx, "counter", fmt.Sprint(i))
		check(t, err)
	}
	if findLeader() == killed {
		t.Error("the killed node still leads")
	}
	for next := 0; next < writes; {
		response, open := <-events
		if !open {
			t.Fatalf("the watch ended after %d events", next)
		}
		for _, event := range response.Events {
			if string(event.Kv.Value) != fmt.Sprint(next) {
				t.Fatalf("event %d has the value %s", next, event.Kv.Value)
			}
			next++
		}
	}
	expectValue(t, c, "counter", fmt.Sprint(writes-1))
	before.expectSameSettings(t)

	c.Close()
	for _, node := range nodes {
		check(t, node.Close())
	}
	before.expectSameSettings(t)
	before.expectNoNewGoroutines(t)
}

func TestEndingTheContextStopsTheNodeAndClosesItsListeners(t *testing.T) {
	ctx, cancel := context.WithCancel(testContext(t))
	defer cancel()
	var listeners []*net.TCPListener
	keep := func(l *net.TCPListener) net.Listener {
		listeners = append(listeners, l)
		return l
	}
	config := singleNode(t)
	config.WrapClientListener, config.WrapPeerListener = keep, keep
	node, err := embed.Start(ctx, config)
	check(t, err)
	check(t, node.WaitReady(ctx))
	response, err := http.Get("http://" + node.HTTPAddr().String() + "/livez")
	check(t, err)
	response.Body.Close()

	cancel()
	check(t, node.Wait())
	if err := node.WaitReady(testContext(t)); !errors.Is(err, embed.ErrStopped) {
		t.Errorf("WaitReady returned %v", err)
	}
	// Listening again would not tell, since any process may have been given the ports by now.
	for i, addr := range []net.Addr{node.ClientAddr(), node.PeerAddr()} {
		if l := listeners[i]; l.Addr().String() != addr.String() || l.Close() == nil {
			t.Errorf("the listener on %v was left open, or is not the one on %v", l.Addr(), addr)
		}
	}
}

func TestWaitReadySaysWhyANodeFailed(t *testing.T) {
	config := singleNode(t)
	startReady(t, config)
	second, err := embed.Start(t.Context(), config)
	check(t, err)
	if err := second.WaitReady(testContext(t)); !errors.Is(err, embed.ErrStopped) || !strings.Contains(err.Error(), config.DataDir) {
		t.Errorf("a node whose data directory is in use returned %v", err)
	}
}

func TestARefusedConfigurationLeavesNothingBehind(t *testing.T) {
	before, registry := observeProcess(t), prometheus.NewRegistry()
	for flag, spoil := range map[string]func(*embed.Config){
		"--bucket":         func(c *embed.Config) { c.Bucket = nil },
		"--data-dir":       func(c *embed.Config) { c.DataDir = "" },
		"--client-listen":  func(c *embed.Config) { c.ClientListen = "0.0.0.0:0" },
		"--peer-listen":    func(c *embed.Config) { c.PeerListen = "no port" },
		"--peer-advertise": func(c *embed.Config) { c.PeerAdvertise = "0.0.0.0:1" },
	} {
		config := singleNode(t)
		config.Registerer = registry
		spoil(&config)
		if _, err := embed.Start(t.Context(), config); err == nil || !strings.Contains(err.Error(), flag) {
			t.Errorf("with a bad %s, Start returned %v", flag, err)
		}
	}
	if names := metricNames(t, registry); len(names) > 0 {
		t.Errorf("the registry still has %v", names)
	}
	before.expectNoNewGoroutines(t)
}

func TestMetricsAreRegisteredWhileTheNodeRuns(t *testing.T) {
	registry := prometheus.NewRegistry()
	start := func(name string) (*embed.Node, error) {
		config := singleNode(t)
		config.Registerer = prometheus.WrapRegistererWith(prometheus.Labels{"instance": name}, registry)
		return embed.Start(testContext(t), config)
	}
	a, err := start("a")
	check(t, err)
	b, err := start("b")
	check(t, err)
	if _, err := start("a"); err == nil {
		t.Error("two nodes registered the same metrics")
	}
	check(t, errors.Join(a.WaitReady(testContext(t)), b.WaitReady(testContext(t))))
	names := metricNames(t, registry)
	if !slices.Contains(names, "cairn_has_leader") || !slices.Contains(names, "cairn_write_duration_seconds") || slices.Contains(names, "go_goroutines") {
		t.Errorf("the registry has %v", names)
	}
	check(t, errors.Join(a.Close(), b.Close()))
	if names := metricNames(t, registry); len(names) > 0 {
		t.Errorf("the registry still has %v", names)
	}
}

// BenchmarkSingleNode reports what each step costs a test that uses a node of its own.
func BenchmarkSingleNode(b *testing.B) {
	const laterPuts = 20
	total := map[string]time.Duration{}
	for b.Loop() {
		config, last := singleNode(b), time.Now()
		lap := func(unit string, count time.Duration) {
			total[unit] += time.Since(last) / count
			last = time.Now()
		}
		node := startReady(b, config)
		lap("ms/start", 1)
		c := clientOf(b, node)
		_, err := c.Put(b.Context(), "key", "value")
		check(b, err)
		lap("ms/first-put", 1)
		for range laterPuts {
			_, err := c.Put(b.Context(), "key", "value")
			check(b, err)
		}
		lap("ms/put", laterPuts)
		check(b, node.Close())
		lap("ms/close", 1)
		c.Close()
	}
	for unit, d := range total {
		b.ReportMetric(d.Seconds()*1000/float64(b.N), unit)
	}
}
