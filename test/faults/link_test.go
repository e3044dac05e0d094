package faults

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// bulkValueBytes is the size of the values that a bulk writes.
const bulkValueBytes = 500_000

// A bulk writes values that do not compress, and remembers those that were confirmed.
type bulk struct {
	*trial
	mu        sync.Mutex // guards the rest
	confirmed map[string][]byte
	revision  int64
}

// beginBulk starts a cluster with no load. Of a trial's methods, only those that
// concern the cluster can be used.
func beginBulk(t *testing.T, config cluster.Config) *bulk {
	parallel(t)
	return &bulk{trial: &trial{T: t, cluster: clustertest.Start(t, config)}, confirmed: map[string][]byte{}}
}

// write puts new keys at a steady rate, each until it is confirmed.
func (b *bulk) write(totalBytes, bytesPerSecond int, through ...*cluster.Node) {
	b.Helper()
	var clients []*clientv3.Client
	for _, n := range through {
		clients = append(clients, clustertest.Client(b.T, n.ClientAddress))
	}
	var writers sync.WaitGroup
	room := make(chan struct{}, 32)
	pace := time.Tick(time.Second * bulkValueBytes / time.Duration(bytesPerSecond))
	for i := 0; i < totalBytes/bulkValueBytes && !b.Failed(); i++ {
		<-pace
		room <- struct{}{}
		writers.Go(func() {
			defer func() { <-room }()
			b.put(clients[i%len(clients)])
		})
	}
	writers.Wait()
	if b.Failed() {
		b.FailNow()
	}
}

func (b *bulk) put(client *clientv3.Client) {
	for ctx := b.patience(); ; time.Sleep(100 * time.Millisecond) {
		err := b.putOnce(ctx, client)
		if err == nil {
			return
		}
		if ctx.Err() != nil {
			b.Errorf("a put was never confirmed: %v", err)
			return
		}
	}
}

func (b *bulk) putOnce(ctx context.Context, client *clientv3.Client) error {
	key, value := "/bulk/"+rand.Text(), make([]byte, bulkValueBytes)
	rand.Read(value)
	put, err := client.Put(ctx, key, string(value))
	if err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.confirmed[key], b.revision = value, max(b.revision, put.Header.Revision)
	return nil
}

func (b *bulk) awaitFlush(revision int64) head.Head {
	b.Helper()
	return b.awaitHead(fmt.Sprint("the flush of revision ", revision), func(h head.Head) bool { return h.Tip.Revision >= revision })
}

// requireAllOn needs the node to have every confirmed write.
func (b *bulk) requireAllOn(n *cluster.Node) {
	b.Helper()
	b.must(n.AwaitReady(b.patience()))
	client := clustertest.Client(b.T, n.ClientAddress)
	_, err := client.Get(b.patience(), "/") // so that the node has caught up
	b.must(err)
	b.requireAllAt(n, client)
}

func (b *bulk) requireAllAt(n *cluster.Node, client *clientv3.Client) {
	b.Helper()
	for key, value := range b.confirmed {
		got, err := client.Get(b.patience(), key, clientv3.WithSerializable())
		b.must(err)
		if len(got.Kvs) != 1 || !bytes.Equal(got.Kvs[0].Value, value) {
			b.Fatalf("%s has lost or changed %s", n, key)
		}
	}
}

func TestALinkToTheBucketThatIsSlowerThanTheWritesStillFlushesThem(t *testing.T) {
	// Either way the link needs most of a minute, or more, for all that is written.
	linkRate, writeRate, total := sized(2_000_000, 10_000_000), sized(100_000_000, 20_000_000), sized(120_000_000, 1_200_000_000)
	b := beginBulk(t, cluster.Config{Nodes: 3})
	before := b.awaitAllVote()
	b.setBucket(func(s *emulator.Settings) { s.BytesPerSecond = linkRate })
	began := time.Now()
	b.write(total, writeRate, b.cluster.Nodes()...)
	// A small run sees a quarter of it go up, and then mends the link.
	var after head.Head
	for quarter := range sized[int64](1, 4) {
		after = b.awaitFlush(b.revision * (quarter + 1) / 4)
		t.Logf("after %v the bucket has revision %d of %d", time.Since(began), after.Tip.Revision, b.revision)
	}
	if *full && after.Epoch != before.Epoch {
		t.Errorf("the lease passed from %v to %v", before.Holder, after.Holder)
	}
	if !*full {
		b.setBucket(func(*emulator.Settings) {})
		b.awaitFlush(b.revision)
	}
	reader, err := b.cluster.AddNode("--read-only")
	b.must(err)
	b.requireAllOnceRestored(reader)
}

func TestSlowLinksBetweenNodesCostTimeButNotTheLeader(t *testing.T) {
	// In a small run one value takes the link twice the leader timeout, which is long
	// so that a busy machine does not depose the leader.
	linkRate, total := sized[int64](bulkValueBytes/4, 2_000_000), sized(bulkValueBytes, 100_000_000)
	b := beginBulk(t, cluster.Config{Nodes: 3, Proxies: true, Flags: sized([]string{"--leader-timeout", "2s"}, nil)})
	before := b.awaitAllVote()
	b.cluster.LimitPeers(linkRate)
	began := time.Now()
	b.write(total, 20_000_000, sized([]*cluster.Node{b.leader()}, b.cluster.Nodes())...)
	t.Logf("the writes were confirmed after %v, in %d revisions", time.Since(began), b.revision-1)
	for _, n := range b.cluster.Nodes() {
		b.requireAllOn(n)
	}
	if after := b.head(); after.Epoch != before.Epoch {
		t.Errorf("there were %d takeovers", after.Epoch-before.Epoch)
	}
}

// requireAllOnceRestored waits for a restore for as long as it keeps downloading.
func (b *bulk) requireAllOnceRestored(n *cluster.Node) {
	b.Helper()
	for was := int64(0); n.AwaitReady(b.patience()) != nil; {
		usage, err := b.cluster.Emulator().Counters(b.patience())
		b.must(err)
		is := usage.ByClient[n.Name][emulator.Get].Bytes
		if is == was || is > int64(3*len(b.confirmed)*bulkValueBytes) {
			b.Fatalf("%s has downloaded %d bytes, and is not ready", n, is)
		}
		was = is
	}
	b.requireAllAt(n, clustertest.Client(b.T, n.ClientAddress))
}
