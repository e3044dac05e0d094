package faults

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/faults/record"
)

func TestKilledNodeLosesNothingAndVotesAgainFromAnEmptyDisk(t *testing.T) {
	parallel(t)
	for role, pick := range roles {
		t.Run(role, func(t *testing.T) {
			tr := begin(t, setup{})
			victim, before := pick(tr), tr.head()
			victim.Kill()
			tr.must(victim.WipeDisk())
			tr.awaitWrites(tr.cluster.Others(victim)...)
			tr.carryOn()
			tr.mend()
			tr.awaitHead("its new process to vote", func(h head.Head) bool {
				return slices.ContainsFunc(h.Voters, func(m head.Member) bool { return m.Name == victim.Name && !before.Voters.Contains(m) })
			})
			tr.requireNoFailures(tr.end(), func(op *record.Op) bool { return op.Endpoint == victim.ClientAddress })
		})
	}
}

func TestClusterShrinksToOneNodeAndGrowsBack(t *testing.T) {
	parallel(t)
	for role, pick := range roles {
		t.Run(role, func(t *testing.T) {
			tr := begin(t, setup{flags: []string{"--lease", shortLease.String()}})
			var dead []*cluster.Node
			for _, votersLeft := range []int{2, 0} {
				victim := pick(tr)
				victim.Kill()
				tr.must(victim.WipeDisk())
				dead = append(dead, victim)
				tr.awaitHead("the voters to shrink", func(h head.Head) bool { return len(h.Voters) == votersLeft && !votes(h, victim) })
				tr.awaitWrites(tr.cluster.Others(dead...)...)
				tr.carryOn()
			}
			if confirmed, h := tr.load.Revision(), tr.head(); h.Tip.Revision < confirmed {
				t.Errorf("a lone node showed revision %d when the bucket had %d", confirmed, h.Tip.Revision)
			}
			tr.end()
		})
	}
}

func TestCleanlyStoppedClusterReturnsFromTheBucketAlone(t *testing.T) {
	parallel(t)
	inTurn := func(nodes []*cluster.Node, do func(*cluster.Node)) {
		for _, n := range nodes {
			do(n)
		}
	}
	for name, each := range map[string]func([]*cluster.Node, func(*cluster.Node)){"at once": together, "in turn": inTurn} {
		t.Run(name, func(t *testing.T) {
			tr := begin(t, setup{keepHistory: true})
			each(tr.cluster.Nodes(), func(n *cluster.Node) {
				if err := n.Stop(tr.patience()); err != nil {
					t.Error(err)
				}
			})
			if h := tr.head(); !h.Released || len(h.Voters) > 0 {
				t.Fatalf("the last node left epoch %d with holder %v, voters %v, and released=%v", h.Epoch, h.Holder, h.Voters, h.Released)
			}
			for _, n := range tr.cluster.Nodes() {
				tr.must(n.WipeDisk())
			}
			tr.end()
		})
	}
}

func TestReplicasChangeOnceEveryNodeHasBeenRestartedAndNotBefore(t *testing.T) {
	tr := begin(t, setup{nodes: 5})
	for round, replicas := range []int{5, 3, 5, 3} {
		for _, n := range tr.cluster.Nodes() {
			n.Flags = append(n.Flags, "--replicas", strconv.Itoa(replicas))
		}
		before := tr.head()
		if round >= 2 { // all at once
			together(tr.cluster.Nodes(), func(n *cluster.Node) {
				if err := n.Stop(tr.patience()); err != nil {
					t.Error(err)
				}
			})
			tr.mend()
		} else {
			for _, n := range tr.cluster.Nodes() {
				tr.must(n.Stop(tr.patience()))
				if h := tr.head(); h.Replicas != before.Replicas {
					t.Fatalf("%d replicas became %d before every node asked for that", before.Replicas, h.Replicas)
				}
				tr.mend()
			}
		}
		tr.awaitHead("the new number of voters", func(h head.Head) bool { return len(h.Voters) == replicas && h.Quorum == replicas/2+1 })
		tr.awaitWrites(tr.cluster.Nodes()...)
	}
	tr.end()
}

func TestAllNodesKilledAtOnceReturnWithTheirDisks(t *testing.T) {
	tr := begin(t, setup{})
	for range 3 {
		together(tr.cluster.Nodes(), (*cluster.Node).Kill)
		tr.mend()
		tr.awaitWrites(tr.cluster.Nodes()...)
		tr.carryOn()
	}
	tr.end()
}

// killWithUnflushedWrites kills every node while their disks hold confirmed
// writes that the bucket lacks.
func (tr *trial) killWithUnflushedWrites() {
	tr.Helper()
	tr.setBucket(func(s *emulator.Settings) { s.Outage = emulator.OutageErrors })
	tr.awaitWrites(tr.cluster.Nodes()...)
	together(tr.cluster.Nodes(), (*cluster.Node).Kill)
	tr.setBucket(func(*emulator.Settings) {})
}

func TestAllNodesKilledAtOnceSurviveOneRolledBackDisk(t *testing.T) {
	tr := begin(t, setup{})
	// With a follower paused, the newest writes are on two disks only.
	leader, behind := tr.leader(), tr.follower()
	tr.setBucket(func(s *emulator.Settings) { s.Outage = emulator.OutageErrors })
	behind.Pause()
	// The copy pauses the leader, perhaps for long. One follower alone cannot depose it.
	tr.must(leader.BackUpDisk())
	tr.awaitWrites(tr.cluster.Others(behind)...)
	together(tr.cluster.Nodes(), (*cluster.Node).Kill)
	tr.must(leader.RollBackDisk())
	tr.setBucket(func(*emulator.Settings) {})
	// The two that lack those writes are a majority, and have time to try.
	tr.must(leader.Start())
	tr.must(behind.Start())
	time.Sleep(shortLease)
	tr.end()
}

func TestLosingAMajorityOfDisksStopsWritesUntilTheyReturn(t *testing.T) {
	tr := begin(t, setup{})
	tr.killWithUnflushedWrites()
	before, lost := tr.head(), tr.cluster.Nodes()[:2]
	for _, n := range lost {
		tr.must(n.BackUpDisk())
		tr.must(n.WipeDisk())
	}
	from := tr.load.Now()
	for _, n := range tr.cluster.Nodes() {
		tr.must(n.Start())
	}
	time.Sleep(before.Lease * 5 / 4)
	if h := tr.head(); h.Epoch != before.Epoch {
		t.Errorf("%v took over with one disk of three", h.Holder)
	}
	until := tr.load.Now()
	together(lost, (*cluster.Node).Kill)
	for _, n := range lost {
		tr.must(n.RollBackDisk())
	}
	tr.requireNoWrites(tr.end(), from, until)
}

// requireNoWrites requires that no write was both sent and confirmed within a span.
func (tr *trial) requireNoWrites(rec record.Record, from, until record.Time) {
	tr.Helper()
	for _, op := range rec.Writes(from, until) {
		if op.Return < until {
			tr.Fatalf("nothing could be confirmed from %v to %v, but this was: %v", from, until, op)
		}
	}
}

func TestRollingRestartFailsNoRequestOnTheNodesThatStayUp(t *testing.T) {
	tr := begin(t, setup{})
	type span struct{ from, until record.Time }
	downtime := map[string][]span{}
	for _, n := range append([]*cluster.Node{tr.leader()}, tr.cluster.Nodes()...) {
		from := tr.load.Now()
		tr.must(n.Stop(tr.patience()))
		if h := tr.head(); h.Holder.Name == n.Name && !h.Released {
			t.Errorf("%s exited without handing over epoch %d", n, h.Epoch)
		}
		tr.must(n.Start())
		tr.must(n.AwaitReady(tr.patience()))
		downtime[n.ClientAddress] = append(downtime[n.ClientAddress], span{from, tr.load.Now()})
	}
	tr.requireNoFailures(tr.end(), func(op *record.Op) bool {
		return slices.ContainsFunc(downtime[op.Endpoint], func(s span) bool { return op.Call <= s.until && s.from <= op.Return })
	})
}

func TestTwoTrustedDisksGoOnAfterAllThreeNodesAreKilled(t *testing.T) {
	tr := begin(t, setup{flags: []string{"--trust-disks"}})
	rest := tr.cluster.Others(tr.leader())
	together(tr.cluster.Nodes(), (*cluster.Node).Kill)
	for _, n := range rest {
		tr.must(n.Start())
	}
	tr.awaitWrites(rest...)
	tr.end()
}
