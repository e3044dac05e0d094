package faults

import (
	"context"
	"errors"
	"flag"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/etcdapi"
	"github.com/cairn-kv/cairn/internal/head"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/faults/record"
)

var older = flag.String("older", "", "path of an older cairn binary, to upgrade from and go back to")

// beginUpgrade starts a cluster of the older build, and returns this build's binary.
func beginUpgrade(t *testing.T) (_ *trial, newer string) {
	if *older == "" {
		t.Skip("give -older")
	}
	tr := begin(t, setup{binary: *older})
	newer, err := cluster.Build()
	tr.must(err)
	return tr, newer
}

func TestRollingUpgradeAndDowngradeFailNoRequestOnTheNodesThatStayUp(t *testing.T) {
	tr, newer := beginUpgrade(t)
	type span struct{ from, until record.Time }
	downtime := map[string][]span{}
	for _, binary := range []string{newer, *older} {
		for _, n := range tr.cluster.Nodes() {
			from := tr.load.Now()
			tr.must(n.Stop(tr.patience()))
			n.Binary = binary
			tr.must(n.Start())
			tr.must(n.AwaitReady(tr.patience()))
			downtime[n.ClientAddress] = append(downtime[n.ClientAddress], span{from, tr.load.Now()})
			tr.carryOn()
		}
	}
	tr.requireNoFailures(tr.end(), func(op *record.Op) bool {
		return slices.ContainsFunc(downtime[op.Endpoint], func(s span) bool { return op.Call <= s.until && s.from <= op.Return })
	})
}

// Each leader is killed, and returns as the build that its successor is not, until
// each build has taken over from the other.
func TestEachBuildTakesOverFromTheOther(t *testing.T) {
	tr, newer := beginUpgrade(t)
	other := map[string]string{newer: *older, *older: newer}
	for replacedByTheOther, kills := map[string]bool{}, 0; len(replacedByTheOther) < 2; kills++ {
		if kills == 20 {
			t.Fatal("the builds did not take turns to lead:", replacedByTheOther)
		}
		victim := tr.leader()
		victim.Kill()
		tr.awaitSuccessor(victim)
		if tr.leader().Binary != victim.Binary {
			replacedByTheOther[victim.Binary] = true
		}
		victim.Binary = other[tr.leader().Binary]
		tr.mend()
		tr.awaitAllVote()
		tr.carryOn()
	}
	tr.end()
}

// A message that the other build cannot read would be repeated until the leader
// changes, which in the stories above is too soon for any client to notice.
func TestEachBuildServesEveryKindOfRequestUnderTheOther(t *testing.T) {
	tr, newer := beginUpgrade(t)
	follower := tr.follower()
	tr.must(follower.Stop(tr.patience()))
	follower.Binary = newer
	tr.mend()
	tr.awaitAllVote()
	for range 2 {
		leader := tr.leader()
		c := clustertest.Client(t, follower.ClientAddress)
		lease, err := c.Grant(tr.patience(), 60)
		tr.must(err)
		soon, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		_, renewErr := c.KeepAliveOnce(soon, lease.ID)
		_, askErr := c.TimeToLive(soon, lease.ID)
		cancel()
		tr.must(errors.Join(renewErr, askErr))
		tr.carryOn()

		_, err = clustertest.Client(t, leader.ClientAddress).MoveLeader(tr.patience(), etcdapi.MemberID(follower.Name))
		tr.must(err)
		follower = leader
	}
	tr.end()
	for _, n := range tr.cluster.Nodes() {
		if strings.Contains(n.Log(), "cannot be read") {
			t.Errorf("%s could not read a message", n)
		}
	}
}

func TestThisBuildFindsTheOlderBuildsBucketSound(t *testing.T) {
	tr, newer := beginUpgrade(t)
	tr.awaitHead("a snapshot", func(h head.Head) bool { return len(h.Snapshots) > 0 })
	if said, err := exec.CommandContext(tr.patience(), newer, "verify", "--bucket", tr.cluster.BucketURL()).CombinedOutput(); err != nil {
		t.Errorf("cairn verify: %v\n%s", err, said)
	}
	tr.end()
}
