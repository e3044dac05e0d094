package faults

import (
	"flag"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/test/cluster"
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
