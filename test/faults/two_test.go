package faults

import (
	"fmt"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
)

// Two of three nodes are both voters. Two of five are the holder and its standby. The lease
// outlasts the test, so the old leader wakes believing in it, and nobody can have waited for it.
func TestOfTheLastTwoNodesOneReplacesTheOtherWithinItsLease(t *testing.T) {
	parallel(t)
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint("of ", nodes), func(t *testing.T) {
			tr := begin(t, setup{nodes: nodes, replicas: nodes, flags: []string{"--lease", "10m"}})
			for _, n := range tr.cluster.Others(tr.leader())[1:] {
				n.Kill()
			}
			for range sized(1, 5) {
				leader, follower := tr.leader(), tr.follower()
				before := tr.awaitHead("two nodes", func(h head.Head) bool {
					return len(h.Voters) == 2 && votes(h, follower) && votes(h, leader) || h.Standby.Name == follower.Name
				})
				tr.awaitWrites(leader, follower)
				leader.Pause()
				tr.load.Deposed(uint64(before.Epoch), tr.load.Now())
				tr.cluster.Isolate(leader)
				tr.setBucket(func(s *emulator.Settings) { s.Outage = emulator.OutageSilence }, leader)
				tr.awaitHead("a successor", func(h head.Head) bool { return h.Holder.Name == follower.Name })
				tr.awaitWrites(follower)

				tr.load.Burst(leader.ClientAddress)
				leader.Resume()
				tr.runLoad()
				tr.cluster.Heal()
				tr.must(tr.cluster.Emulator().ResetClient(tr.waitContext(), leader.Name))
				tr.awaitWrites(leader)
			}
			tr.end()
		})
	}
}
