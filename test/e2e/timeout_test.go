package e2e

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestAPauseShorterThanTheLeaderTimeoutDeposesNobody(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{"--leader-timeout", "30s", "--lease", "5m"}})
	ctx := clustertest.Context(t)
	before := awaitStatus(t, c.BucketURL(), "three voters", whole)
	leader, err := c.Leader(ctx)
	must(t, err)
	leader.Pause()
	time.Sleep(4 * time.Second) // twice what a stream between nodes allows by default
	leader.Resume()
	for _, endpoint := range c.Endpoints() {
		_, err := clustertest.Client(t, endpoint).Put(ctx, "key", "value")
		must(t, err)
	}
	after, err := c.Head(ctx)
	must(t, err)
	if after.Holder.Name != before.Leader || uint64(after.Epoch) != uint64(before.Epoch) {
		t.Errorf("%s led epoch %d, and after the pause %v leads epoch %d", before.Leader, before.Epoch, after.Holder, after.Epoch)
	}
}
