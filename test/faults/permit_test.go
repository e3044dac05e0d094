package faults

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestLeaderWithALongTimeoutUploadsNothingAfterAShorterPause(t *testing.T) {
	parallel(t)
	c := clustertest.Start(t, cluster.Config{Proxies: true, Flags: []string{"--lease", "10m"}})
	tr := &trial{T: t, cluster: c}
	// The write below is due to be uploaded as the leader wakes, and not before.
	const flushInterval = 3 * time.Second
	leader, err := c.AddNode("--leader-timeout", "1m", "--flush-interval", flushInterval.String())
	tr.must(err)
	tr.must(leader.AwaitReady(tr.patience()))
	for range 2 {
		_, err := c.AddNode()
		tr.must(err)
	}
	tr.must(c.AwaitReady(tr.patience()))
	if tr.leader() != leader {
		t.Skip("a busy machine has cost the first node its lease")
	}
	_, err = clustertest.Client(t, leader.ClientAddress).Put(tr.patience(), "k", "v")
	tr.must(err)

	leader.Pause()
	c.Isolate(leader) // so that no news of its successor waits in its sockets
	tr.awaitHead("a successor", func(h head.Head) bool { return h.Holder.Name != leader.Name })
	time.Sleep(flushInterval)
	woke := time.Now()
	leader.Resume()
	tr.must(cluster.Await(tr.patience(), "it to step down", func(context.Context) error {
		if !strings.Contains(leader.Log(), "stepping down") {
			return errors.New("it has not")
		}
		return nil
	}))
	for _, r := range tr.bucketLog(woke) {
		if r.Client == leader.Name && r.Operation == emulator.Put && r.Object != tr.recordObject(leader) {
			t.Errorf("after waking, %s sent %+v", leader, r)
		}
	}
}
