package upgrade

import (
	"errors"
	"testing"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// Each node must be ready, beside those of the other build, before the next one stops. The lead passes both ways meanwhile.
func TestARollingRestartUpgradesTheLastReleaseUnderLoadAndGoesBack(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	release, err := cluster.BuildCommit(v050)
	if errors.Is(err, cluster.ErrNoOlderBuild) {
		t.Skip(err)
	}
	must(t, err)
	thisBuild, err := cluster.Build()
	must(t, err)
	c := clustertest.Start(t, cluster.Config{Binary: release, Nodes: 3, Replicas: 3, EmulatorFlags: quickBucket})
	requireKept := keepWriting(t, c)
	for _, binary := range []string{thisBuild, release} {
		for _, n := range c.Nodes() {
			must(t, n.Stop(clustertest.Context(t)))
			n.Binary = binary
			must(t, n.Start())
			must(t, c.AwaitReady(clustertest.Context(t)))
		}
	}
	requireKept(c.Nodes()[0])
	cairn(t, c, "verify")
}
