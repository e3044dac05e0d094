package faults

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
)

func TestWithAnOutageLeaseWritesGoOnAndAFollowerRestartsWhileTheBucketIsDown(t *testing.T) {
	parallel(t)
	const lease = 3 * time.Second
	one := []emulator.Outage{emulator.OutageErrors}
	for _, outage := range sized(one, append(one, emulator.OutageSilence, emulator.OutageWrites)) {
		t.Run(string(outage), func(t *testing.T) {
			tr := begin(t, setup{flags: []string{"--lease", lease.String(), "--outage-lease", "1h"}})
			follower := tr.follower()
			tr.setBucket(func(s *emulator.Settings) { s.Outage = outage })
			down := tr.load.Now()
			time.Sleep(sized(lease, 30*time.Second))
			tr.awaitWrites(tr.cluster.Nodes()...)
			tr.awaitLocalSnapshot(follower)

			killed := tr.load.Now()
			follower.Kill()
			tr.must(follower.Start())
			tr.awaitWrites(tr.cluster.Nodes()...)
			served := tr.load.Now()
			tr.requireReadsAndWatches()
			if _, err := follower.Get(tr.waitContext(), "/readyz"); err == nil {
				t.Error("the follower says that the next node may be restarted, although it cannot vote")
			}
			rec := tr.end()
			t.Logf("calm: %+v; in the outage: %+v; while the follower restarted, for %v: %+v",
				paceOf(rec, 0, down), paceOf(rec, down, killed), served-killed, paceOf(rec, killed, served))
		})
	}
}

func (tr *trial) awaitLocalSnapshot(n *cluster.Node) {
	tr.Helper()
	tr.must(cluster.Await(tr.waitContext(), "a local snapshot", func(context.Context) error {
		_, err := os.Stat(filepath.Join(n.DataDir, "local-snapshot"))
		return err
	}))
}
