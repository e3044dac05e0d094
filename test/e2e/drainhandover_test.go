package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// The backlog fills the slow link for so long that the leader gives way.
func TestNoFollowerIsReadyAtAHandoverWhileABacklogDrains(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 3})
	readHead := func() head.Head {
		h, err := c.AwaitHead(ctx, "the head", func(head.Head) bool { return true })
		must(t, err)
		return h
	}
	leader, err := c.Leader(ctx)
	before := readHead()
	must(t, errors.Join(err, c.Emulator().Set(ctx, emulator.Settings{Outage: emulator.OutageErrors})))
	session, revision := clustertest.Client(t, leader.ClientAddress), int64(0)
	for range 120 {
		put, err := session.Put(ctx, "key", randomText(66_000))
		must(t, err)
		revision = put.Header.Revision
		time.Sleep(50 * time.Millisecond)
	}
	for _, n := range c.Nodes() {
		awaitUnready(t, n, "bucket")
	}
	must(t, c.Emulator().Set(ctx, emulator.Settings{BytesPerSecond: 700_000}))
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		for _, n := range c.Nodes() {
			if errorOf(n.Get(ctx, "/readyz")) != nil {
				continue
			}
			if h := readHead(); h.Tip.Revision < revision {
				t.Errorf("%s is ready with the bucket at revision %d of %d, after %d handovers", n.Name, h.Tip.Revision, revision, h.Epoch-before.Epoch)
			}
			return
		}
	}
	t.Fatal("no node became ready")
}
