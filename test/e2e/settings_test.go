package e2e

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestRetentionIsTheClustersAndChangesOnlyWhenAllNodesAgree(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{
		Nodes: 1, EmulatorFlags: []string{"--latency=0"}, Flags: []string{"--retention=0", "--delete-grace=0", "--snapshot-bytes=1"},
	})
	first := c.Nodes()[0]
	odd, err := c.AddNode("--retention=1s")
	must(t, err)
	must(t, c.AwaitReady(ctx))
	must(t, first.Stop(ctx))

	client := clustertest.Client(t, c.Endpoints()[1])
	churn := func(d time.Duration) error {
		for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			must(t, errorOf(client.Put(ctx, "k", "v")))
		}
		return errorOf(client.Get(ctx, "k", clientv3.WithRev(2)))
	}
	if err := churn(4 * time.Second); err != nil {
		t.Fatalf("the history went on one node's word: %v", err)
	}
	if log := odd.Log(); !strings.Contains(log, "differs from the cluster's setting") || !strings.Contains(log, "--retention") {
		t.Error("the node's log does not name its flag")
	}
	if out := cairn(t, "status", "--bucket", c.BucketURL()); !strings.Contains(out, odd.Name+" asks for --retention 1s, but it stays 0s") {
		t.Errorf("the status does not name the node and its flag:\n%s", out)
	}

	first.Flags = append(first.Flags, "--retention=1s")
	must(t, first.Start())
	must(t, cluster.Await(ctx, "a compaction", func(context.Context) error {
		if !errors.Is(churn(3*time.Second), rpctypes.ErrCompacted) {
			return errors.New("revision 2 can still be read")
		}
		return nil
	}))
	h, err := c.Head(ctx)
	must(t, err)
	if h.Keep.RestorePeriod != archive.DefaultRestorePeriod || h.Floor.Index != 0 {
		t.Errorf("a short retention left a restore period of %v, and the floor at %v", h.Keep.RestorePeriod, h.Floor)
	}
}

func TestTheFirstNodeOfANewClusterDoesNotImposeAShortRetention(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 5, Flags: []string{"--retention=1m"}})
	must(t, errorOf(c.AwaitHead(ctx, "the only node's settings", func(h head.Head) bool { return h.Replicas == 5 && h.Keep.Retention == time.Minute })))
	must(t, errorOf(c.AddNode("--retention=24h")))
	must(t, errorOf(c.AwaitHead(ctx, "the longer retention", func(h head.Head) bool { return h.Keep.Retention == 24*time.Hour })))
}
