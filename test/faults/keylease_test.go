package faults

import (
	"context"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// Writers that always wait fill the backlog again as soon as a flush makes room.
func TestAKeyLeaseExpiresWhileWritesOutrunTheBucket(t *testing.T) {
	const writers, ttlSeconds = 16, 8
	b := beginBulk(t, cluster.Config{Nodes: 3, Flags: []string{"--backlog-bytes", "2MiB"}})
	b.awaitAllVote()
	client := clustertest.Client(t, b.leader().ClientAddress)
	lease, err := client.Grant(b.patience(), ttlSeconds)
	b.must(err)
	put, err := client.Put(b.patience(), "/lock", "held", clientv3.WithLease(lease.ID))
	b.must(err)
	b.setBucket(func(s *emulator.Settings) { s.BytesPerSecond = 500_000 })

	writing, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for range writers {
		running.Go(func() {
			for writing.Err() == nil {
				_ = b.putOnce(writing, client) // many wait until they time out
			}
		})
	}
	changes := <-client.Watch(b.patience(), "/lock", clientv3.WithRev(put.Header.Revision+1))
	stop()
	running.Wait()
	b.setBucket(func(*emulator.Settings) {})
	if len(changes.Events) != 1 || changes.Events[0].Type != clientv3.EventTypeDelete {
		t.Fatalf("the lease has not expired: the watch of its key gave %v, %v", changes.Events, changes.Err())
	}
}
