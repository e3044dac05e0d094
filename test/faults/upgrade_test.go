package faults

import (
	"context"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/faults/record"
)

var (
	// -upgrades finds a change to a format that lacks a new version. It is off because it compiles a second build, from git's history.
	// Give it after a change to a format or a message. The gain was not measured. See journal/186-no-older-builds.md.
	upgrades  = flag.Bool("upgrades", false, "run the rolling upgrades too, as -full and -older do")
	olderFlag = flag.String("older", "", "the cairn binary to upgrade from and go back to (default: the oldest commit of this build's formats)")
)

// builds returns the binaries to upgrade from and to. It skips the test unless upgrades
// were asked for, since compiling another commit takes long on a small machine.
func builds(t *testing.T) (older, newer string) {
	if !*upgrades && !*full && *olderFlag == "" {
		t.Skip("give -upgrades")
	}
	newer, err := cluster.Build()
	if err != nil {
		t.Fatal(err)
	}
	if *olderFlag != "" {
		return *olderFlag, newer
	}
	older, err = cluster.BuildOldestCompatible()
	if errors.Is(err, cluster.ErrNoOlderBuild) {
		t.Logf("%v, so this build is upgraded to itself, which shows nothing about mixed builds", err)
		older = filepath.Join(t.TempDir(), "cairn") // the tests tell builds apart by their paths
		err = os.Symlink(newer, older)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Log("the older build is", older)
	return older, newer
}

// beginUpgrade starts a cluster of the older build.
func beginUpgrade(t *testing.T) (_ *trial, older, newer string) {
	older, newer = builds(t)
	return begin(t, setup{binary: older}), older, newer
}

func TestRollingUpgradeAndDowngradeFailNoRequestOnTheNodesThatStayUp(t *testing.T) {
	tr, older, newer := beginUpgrade(t)
	type span struct{ from, until record.Time }
	downtime := map[string][]span{}
	for _, binary := range []string{newer, older} {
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
	tr, older, newer := beginUpgrade(t)
	other := map[string]string{newer: older, older: newer}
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
	tr, _, newer := beginUpgrade(t)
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
	tr, _, newer := beginUpgrade(t)
	tr.awaitHead("a snapshot", func(h head.Head) bool { return len(h.Snapshots) > 0 })
	if said, err := exec.CommandContext(tr.patience(), newer, "verify", "--bucket", tr.cluster.BucketURL()).CombinedOutput(); err != nil {
		t.Errorf("cairn verify: %v\n%s", err, said)
	}
	tr.end()
}
