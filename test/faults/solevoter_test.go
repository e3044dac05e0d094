package faults

import (
	"testing"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
)

// endlessLease outlasts any wait of a test, so a node that returns under it has not waited for it.
var endlessLease = []string{"--lease", "1h"}

func TestTheOnlyVoterIsKilledAndLosesNothingThatOnlyItsDiskHad(t *testing.T) {
	parallel(t)
	for name, nodes := range map[string]int{"alone": 1, "with learners": 3} {
		t.Run(name, func(t *testing.T) {
			tr := begin(t, setup{nodes: nodes, replicas: 1, flags: endlessLease})
			for range sized(2, 10) {
				voter := tr.leader()
				tr.setBucket(func(s *emulator.Settings) { s.Outage = emulator.OutageErrors })
				tr.awaitWrites(tr.cluster.Nodes()...)
				voter.Kill()
				tr.heal()
				tr.awaitWrites(tr.cluster.Nodes()...)
			}
			tr.end()
		})
	}
}

func TestTheOnlyVoterOutlastsAFullDiskAndReturnsFromTheBucketAfterACleanStop(t *testing.T) {
	tr := begin(t, setup{nodes: 1, replicas: 1, flags: endlessLease})
	n := tr.leader()
	tr.must(n.SetDiskFull(true))
	tr.awaitHead("bucket mode", func(h head.Head) bool { return len(h.Voters) == 0 })
	tr.awaitWrites(n)
	tr.heal()
	tr.awaitAllVote()
	tr.awaitWrites(n)
	tr.must(n.Stop(tr.waitContext()))
	tr.must(n.WipeDisk())
	tr.end()
}

func TestTheOnlyVoterGrowsToThreeAndCanThenBeLost(t *testing.T) {
	tr := begin(t, setup{replicas: 1})
	for _, n := range tr.cluster.Nodes() {
		n.Flags = append(n.Flags, "--replicas", "3")
		tr.must(n.Stop(tr.waitContext()))
		tr.heal()
	}
	tr.awaitHead("three voters", func(h head.Head) bool { return len(h.Voters) == 3 })
	old := tr.leader()
	old.Kill()
	tr.must(old.WipeDisk())
	tr.awaitSuccessor(old)
	tr.heal()
	tr.awaitHead("three voters again", func(h head.Head) bool { return len(h.Voters) == 3 })
	tr.end()
}
