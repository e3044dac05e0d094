package faults

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// The winner cannot announce itself. Kubernetes' streams require a leader, and would be ended after three seconds without one.
func TestReadsAndWatchesGoOnThroughATakeoverThatTheBucketHoldsUp(t *testing.T) {
	tr := begin(t, setup{keepHistory: true})
	addresses := append(tr.cluster.Endpoints(), tr.addProxy(tr.cluster.Endpoints()).ClientAddress)
	leader := tr.leader()
	tr.setBucket(func(s *emulator.Settings) { s.ListLatency = emulator.Exactly(time.Minute) })
	leader.Pause()
	tr.awaitHead("a bid", func(h head.Head) bool { return h.Holder.Name != leader.Name })
	leader.Resume()
	time.Sleep(2 * time.Second)

	ctx := clientv3.WithRequireLeader(tr.patience())
	var (
		clients []*clientv3.Client
		watches []clientv3.WatchChan
	)
	for _, address := range addresses {
		c := clustertest.Client(t, address)
		clients, watches = append(clients, c), append(watches, c.Watch(ctx, "/", clientv3.WithPrefix()))
	}
	for end := time.Now().Add(6 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for i, c := range clients {
			soon, cancel := context.WithTimeout(ctx, 2*time.Second)
			if _, err := c.Get(soon, "/"); err != nil {
				t.Fatalf("a read at %s: %v", addresses[i], err)
			}
			cancel()
		}
	}
	if h := tr.head(); h.Tip.Epoch == h.Epoch {
		t.Fatal("the takeover has ended")
	}
	tr.mend()
	for i, w := range watches {
		if r := <-w; len(r.Events) == 0 {
			t.Errorf("the watch at %s has ended: %v", addresses[i], r.Err())
		}
	}
	tr.end()
}
