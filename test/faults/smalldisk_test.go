package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/known"
)

// beginQuietOnDisks leaves each node so many bytes of its disk.
func beginQuietOnDisks(t *testing.T, freeBytes int64) quiet {
	parallel(t)
	flags := append([]string{"--snapshot-bytes", "1GiB", "--leader-timeout", "5s", "--quota-backend-bytes", "1GiB"}, smallAndForgetful...)
	q := quiet{&trial{T: t, cluster: startOnDisks(t, cluster.Config{Nodes: 3, Flags: flags}, 400<<20)}, map[string]string{}, nil}
	for _, n := range q.cluster.Nodes() {
		q.leaveRoom(n, freeBytes)
	}
	return q
}

func (q quiet) awaitTrouble(n *cluster.Node, text string) {
	q.Helper()
	q.must(cluster.Await(q.patience(), fmt.Sprintf("%s to be ready, and to report %q", n, text), func(context.Context) error {
		if r := reportOf(q.T, n); r.NotReady != "" || !strings.Contains(strings.Join(r.Trouble, "; "), text) {
			return fmt.Errorf("it says %q and %q", r.NotReady, r.Trouble)
		}
		return nil
	}))
}

func TestNodesWhoseValuesHaveFilledTheirDisksKeepTheirKeys(t *testing.T) {
	q := beginQuietOnDisks(t, 190<<20)
	q.put(8000, "large")
	for _, n := range q.cluster.Nodes() {
		q.awaitTrouble(n, "does not take all the values")
		if len(checkpointFiles(n, "*.meta")) == 0 {
			t.Errorf("%s has no checkpoint", n)
		}
	}
}

func TestANodeWithNoRoomForACheckpointSaysSoAndStopsNoRollout(t *testing.T) {
	q := beginQuietOnDisks(t, 100<<20)
	for _, n := range q.cluster.Nodes() {
		q.awaitTrouble(n, "no checkpoint can be kept")
	}
}

func TestAValueThatNoDiskHasRoomForOutlivesRotInTheBucket(t *testing.T) {
	known.SlowBug(t, "unshown-N4", "is damaged")
	q := beginQuietOnDisks(t, 100<<20)
	q.put(8000, "a")
	q.put(1<<20, slices.Repeat([]string{"ballast"}, 80)...) // so that no log has it any more
	q.put(40, "ballast")
	q.killAll()
	q.rot("a")
	for _, n := range q.cluster.Nodes() {
		q.must(n.Start())
	}
	q.awaitAllVote()
	_, err := clustertest.Client(t, q.cluster.Endpoints()...).Get(q.patience(), "a")
	q.must(err)
}
