package e2e

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/child"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// BenchmarkSingleNode compares one node of Cairn with one of etcd, through the stock client. It
// times puts that are made one after another, and then the way from kill -9 to the next confirmed
// put. Run it with -benchtime 1x.
func BenchmarkSingleNode(b *testing.B) {
	b.Run("etcd", func(b *testing.B) {
		address, restart := startEtcd(b)
		measureSingleNode(b, address, restart, nil)
	})
	// Without --trust-disks, a node with no replicas waits for its lease after each crash.
	for _, config := range []cluster.Config{{Nodes: 1, Replicas: 1}, {Nodes: 1, Replicas: cluster.NoVoters, Flags: []string{"--trust-disks"}}} {
		b.Run(fmt.Sprint("replicas=", max(config.Replicas, 0)), func(b *testing.B) {
			c := clustertest.Start(b, config)
			n := c.Nodes()[0]
			restart := func() error {
				n.Kill()
				return n.Start()
			}
			measureSingleNode(b, n.ClientAddress, restart, c)
		})
	}
}

// measureSingleNode also times how long the bucket takes to get a write, unless c is nil.
func measureSingleNode(b *testing.B, address string, restart func() error, c *cluster.Cluster) {
	const putsFor, crashes, flushes = 10 * time.Second, 10, 20
	value := strings.Repeat("v", 256)
	client := clustertest.Client(b, address)
	put := func(i int) (revision int64) {
		response, err := client.Put(clustertest.Context(b), fmt.Sprint("key", i%1000), value)
		mustSucceed(b, err)
		return response.Header.Revision
	}
	put(0)
	var puts, flushed, back []time.Duration
	for began := time.Now(); time.Since(began) < putsFor; {
		sent := time.Now()
		put(len(puts))
		puts = append(puts, time.Since(sent))
	}
	for i := 0; c != nil && i < flushes; i++ {
		revision := put(i)
		confirmed := time.Now()
		_, err := c.AwaitHead(clustertest.Context(b), "a flush", func(h head.Head) bool { return h.Tip.Revision >= revision })
		mustSucceed(b, err)
		flushed = append(flushed, time.Since(confirmed))
	}
	for i := range crashes {
		confirmed := put(i)
		killed := time.Now()
		mustSucceed(b, restart())
		// A new client, made once the port is open, keeps gRPC's reconnection delay of a second out of the figure.
		mustSucceed(b, cluster.Await(clustertest.Context(b), "the port", func(ctx context.Context) error {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err == nil {
				conn.Close()
			}
			return err
		}))
		client.Close()
		client = clustertest.Client(b, address)
		if next := put(i); next != confirmed+1 {
			b.Fatalf("revision %d follows %d", next, confirmed)
		}
		back = append(back, time.Since(killed))
	}
	report := func(name string, times []time.Duration) {
		if slices.Sort(times); len(times) > 0 {
			b.Logf("%s: %d times, median %v, p99 %v, worst %v", name, len(times), times[len(times)/2], times[len(times)*99/100], times[len(times)-1])
		}
	}
	report("put", puts)
	report("in the bucket", flushed)
	report("back from a crash", back)
}

func mustSucceed(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func startEtcd(b *testing.B) (address string, restart func() error) {
	binary, err := cluster.BuildEtcd("server")
	mustSucceed(b, err)
	// A node that is never started reserves the ports and the directory.
	spare, err := clustertest.Start(b, cluster.Config{}).NewNode()
	mustSucceed(b, err)
	m := cluster.EtcdMember{Name: "etcd", DataDir: spare.DataDir, ClientURL: "http://" + spare.ClientAddress, PeerURL: "http://" + spare.PeerAddress}
	var etcd *child.Process
	start := func() (err error) {
		etcd, err = child.Start(exec.Command(binary, m.Flags(m)...))
		return err
	}
	mustSucceed(b, start())
	b.Cleanup(func() { etcd.Kill() })
	return spare.ClientAddress, func() error {
		etcd.Kill()
		return start()
	}
}
