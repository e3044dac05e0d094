package faults

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
)

var trusting = setup{flags: []string{"--trust-disks"}}

// restartAndAwaitWrites starts some nodes, and waits until they confirm writes.
func (tr *trial) restartAndAwaitWrites(nodes ...*cluster.Node) {
	tr.Helper()
	began := time.Now()
	for _, n := range nodes {
		tr.must(n.Start())
	}
	tr.awaitWrites(nodes...)
	tr.Logf("writes were confirmed on %v %v after they were started", nodes, time.Since(began).Round(time.Millisecond))
}

func TestTwoTrustedDisksOfThreeComeBackWithoutTheThird(t *testing.T) {
	parallel(t)
	for role, pick := range roles {
		t.Run("the "+role, func(t *testing.T) {
			tr := begin(t, trusting)
			for range sized(1, 5) {
				absent := pick(tr)
				tr.killWithUnflushedWrites()
				tr.restartAndAwaitWrites(tr.cluster.Others(absent)...)
				tr.heal()
				tr.awaitAllVote()
			}
			tr.end()
		})
	}
}

// The old leader is paused, and wakes to find itself replaced by a voter and a restarted process.
func TestWithTrustedDisksTheLeaderMayFailWhileAFollowerRestarts(t *testing.T) {
	tr := begin(t, trusting)
	for range sized(1, 5) {
		leader, follower := tr.leader(), tr.follower()
		// Or the leader would at once drop the follower from the voters.
		tr.setBucket(func(s *emulator.Settings) { s.Outage = emulator.OutageErrors }, leader)
		follower.Kill()
		tr.awaitWrites(tr.cluster.Others(follower)...)
		leader.Pause()
		tr.restartAndAwaitWrites(follower)
		tr.heal()
		tr.awaitAllVote()
	}
	tr.end()
}

func TestAnEmptyDiskIsNotTrusted(t *testing.T) {
	tr := begin(t, trusting)
	leader, behind := tr.leader(), tr.follower()
	emptied := tr.cluster.Others(leader, behind)[0]
	tr.setBucket(func(s *emulator.Settings) { s.Outage = emulator.OutageErrors })
	behind.Kill()
	tr.awaitWrites(leader, emptied)
	together(tr.cluster.Nodes(), (*cluster.Node).Kill)
	tr.must(emptied.WipeDisk())
	tr.setBucket(func(*emulator.Settings) {})

	// Only the leader's disk has the newest writes. The other two are a majority, and have time to try.
	before := tr.head()
	tr.must(emptied.Start())
	tr.must(behind.Start())
	time.Sleep(shortLease)
	if h := tr.head(); h.Epoch != before.Epoch {
		t.Errorf("%v took over with one disk of three", h.Holder)
	}
	tr.end()
}
