package faults

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// numberedKeys are each written once. Their values do not compress and follow from their names.
type numberedKeys struct {
	*testing.T
	client *clientv3.Client
	count  int // under each prefix
}

const numberedValueBytes = 32 << 10

var numberedPrefixes = []string{"a/", "b/", "c/", "d/", "e/", "f/", "g/", "h/"}

func numberedKey(prefix string, i int) string { return fmt.Sprintf("%s%04d", prefix, i) }

func numberedValue(key string) []byte {
	var seed [32]byte
	copy(seed[:], key)
	value := make([]byte, numberedValueBytes)
	_, _ = rand.NewChaCha8(seed).Read(value)
	return value
}

// write adds so many keys under each prefix, through any fault, and returns a revision that has them all.
func (b *numberedKeys) write(keys int) (revision int64) {
	b.Helper()
	for range keys {
		for _, prefix := range numberedPrefixes {
			key := numberedKey(prefix, b.count)
			b.must(cluster.Await(clustertest.Context(b.T), "the put of "+key, func(ctx context.Context) error {
				r, err := b.client.Txn(ctx).If(clientv3.Compare(clientv3.Version(key), "=", 0)).Then(clientv3.OpPut(key, string(numberedValue(key)))).Commit()
				if err == nil {
					revision = r.Header.Revision
				}
				return err
			}))
		}
		b.count++
	}
	return revision
}

// watch follows a prefix from the start of history. Its result waits until that has had every key so far, in order.
func (b *numberedKeys) watch(client *clientv3.Client, prefix string) (catchUp func()) {
	events, next := client.Watch(b.Context(), prefix, clientv3.WithPrefix(), clientv3.WithRev(1), clientv3.WithPrevKV()), 0
	return func() {
		b.Helper()
		for patience := clustertest.Context(b.T); next < b.count; {
			select {
			case r, open := <-events:
				if b.must(r.Err()); !open {
					b.Fatalf("the watch of %s has ended", prefix)
				}
				for _, e := range r.Events {
					if key := numberedKey(prefix, next); string(e.Kv.Key) != key || !bytes.Equal(e.Kv.Value, numberedValue(key)) {
						b.Fatalf("%s has come in place of %s, or with the wrong value", e.Kv.Key, key)
					}
					next++
				}
			case <-patience.Done():
				b.Fatalf("%s has not come", numberedKey(prefix, next))
			}
		}
	}
}

// read checks the newest value under a prefix.
func (b *numberedKeys) read(client *clientv3.Client, prefix string) {
	b.Helper()
	key := numberedKey(prefix, b.count-1)
	b.must(cluster.Await(clustertest.Context(b.T), "a read of "+key, func(ctx context.Context) error {
		r, err := client.Get(ctx, key)
		if err == nil && (len(r.Kvs) != 1 || !bytes.Equal(r.Kvs[0].Value, numberedValue(key))) {
			b.Errorf("%s is missing, or has the wrong value", key)
		}
		return err
	}))
}

func (b *numberedKeys) must(err error) {
	if b.Helper(); err != nil {
		b.Fatal(err)
	}
}

func receivedBytes(t *testing.T, n *cluster.Node) (sum float64) {
	t.Helper()
	metrics, err := n.Get(clustertest.Context(t), "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	for _, found := range regexp.MustCompile(`(?m)^etcd_network_peer_received_bytes_total\S* (.*)`).FindAllSubmatch(metrics, -1) {
		bytes, _ := strconv.ParseFloat(string(found[1]), 64)
		sum += bytes
	}
	return sum
}

func TestALightNodeIsSentFewValuesAndShowsThemAllThroughFaults(t *testing.T) {
	clustertest.SkipIfShort(t)
	parallel(t)
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Zones: []string{"a", "b", "c", "b"}, Proxies: true,
		Flags: []string{"--direct-bytes", "0", "--backlog-bytes", "8MiB", "--recent-bytes", "8MiB", "--lease", "1m"}})
	light, err := c.AddNode("--light")
	b := &numberedKeys{T: t, client: clustertest.Client(t, c.Endpoints()[:3]...)}
	b.must(err)
	b.must(c.AwaitReady(clustertest.Context(t)))
	near := clustertest.Client(t, light.ClientAddress)
	watches := []func(){b.watch(near, "a/")}
	check := func(newPrefix string) {
		t.Helper()
		b.read(near, "h/")
		watches = append(watches, b.watch(near, newPrefix))
		for _, catchUp := range watches {
			catchUp()
		}
	}

	// A busy machine may have the leader send a few entries before it knows what the node wants.
	b.must(cluster.Await(clustertest.Context(t), "a round in which it gets under half of the bytes", func(context.Context) error {
		const keys = 4
		before := receivedBytes(t, light)
		b.write(keys)
		watches[0]()
		if got := receivedBytes(t, light) - before; got < keys*numberedValueBytes || got > float64(keys*len(numberedPrefixes)*numberedValueBytes/2) {
			return fmt.Errorf("it got %.0f bytes", got)
		}
		return nil
	}))
	check("b/")

	inlet := c.Nodes()[1]
	inlet.Pause()
	b.client = clustertest.Client(t, c.Nodes()[0].ClientAddress, c.Nodes()[2].ClientAddress)
	b.write(2)
	check("c/")
	inlet.Resume()
	b.must(c.AwaitReady(clustertest.Context(t)))

	leader, err := c.Leader(clustertest.Context(t))
	b.must(err)
	b.write(1)
	leader.Kill()
	b.write(2)
	check("d/")
	b.must(leader.Start())
	b.must(c.AwaitReady(clustertest.Context(t)))
	_, err = c.AwaitHead(clustertest.Context(t), "three voters", func(h head.Head) bool { return len(h.Voters) == 3 })
	b.must(err)

	// More is written than the memory holds, so the light node must get past its thin entries to go on.
	b.must(c.Emulator().Set(clustertest.Context(t), emulator.Settings{Outage: emulator.OutageErrors}))
	b.write(50)
	for _, catchUp := range watches {
		catchUp()
	}
	b.must(c.Emulator().Set(clustertest.Context(t), emulator.Settings{}))
	check("e/")
}

func TestALearnerThatIsPausedForManyWritesNeedsNoRestore(t *testing.T) {
	clustertest.SkipIfShort(t)
	parallel(t)
	// With so little memory the recent records are 16 MiB, counted before they are packed.
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{"--memory-bytes", "256MiB", "--flush-interval", "100ms"}})
	b := &numberedKeys{T: t, client: clustertest.Client(t, c.Endpoints()...)}
	learner, err := c.AddNode("--light")
	b.must(err)
	b.must(c.AwaitReady(clustertest.Context(t)))
	near := clustertest.Client(t, learner.ClientAddress)
	b.write(1)
	b.read(near, "a/")
	before, err := c.Head(clustertest.Context(t))
	b.must(err)
	logged, began := len(learner.Log()), time.Now()

	learner.Pause()
	var puts sync.WaitGroup
	for range 8 {
		puts.Go(func() {
			for range 3 {
				_, _ = b.client.Put(clustertest.Context(t), "zeros", string(make([]byte, 1<<20)))
			}
		})
	}
	puts.Wait()
	last := b.write(1)
	after, err := c.AwaitHead(clustertest.Context(t), "a flush", func(h head.Head) bool { return h.Tip.Revision >= last })
	b.must(err)
	learner.Resume()
	b.read(near, "a/")
	// The log is kept for 30 s of silence, by a leader that knows where the node had got to.
	if kept := time.Since(began) < 25*time.Second && after.Epoch == before.Epoch; kept && strings.Contains(learner.Log()[logged:], "too far behind") {
		t.Error("it has left the leader's log")
	}
}
