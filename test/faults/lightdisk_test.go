package faults

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func (q quiet) awaitLogged(n *cluster.Node, text string, times int) {
	q.Helper()
	q.must(cluster.Await(q.patience(), fmt.Sprintf("%s to log %q", n, text), func(context.Context) error {
		if strings.Count(n.Log(), text) < times {
			return errors.New("it has not")
		}
		return nil
	}))
}

// The cluster moves to three empty disks, and then an old one comes back with --light. It has the only sound copy
// of one value. Another is on no disk, so that the bucket stays damaged until the test writes that key again.
func TestAFullNodesDiskThatIsStartedLightKeepsItsLastCopiesUntilTheBucketIsMended(t *testing.T) {
	clustertest.SkipIfShort(t)
	q := beginQuiet(t, append([]string{"--lease", "2s", "--leader-timeout", "1s"}, forgetful...)...)
	q.put(8000, "only-there", "sound")
	old := q.follower()
	q.must(old.Stop(q.patience()))
	q.put(8000, "nowhere")
	if q.stopAll() > 0 {
		t.Fatal("the stop was not clean")
	}
	q.rot("only-there")
	q.rot("nowhere")
	for _, n := range q.cluster.Others(old) {
		q.must(errors.Join(n.WipeDisk(), n.Start()))
	}
	voter, err := q.cluster.AddNode()
	q.must(err)
	q.awaitHead("three new voters", func(h head.Head) bool { return len(h.Voters) == 3 && votes(h, voter) })

	old.Flags = append(old.Flags, "--light")
	q.must(old.Start())
	q.awaitLogged(old, "keeps what a full one left", 1)
	if len(checkpointFiles(old, "*.meta")) == 0 {
		t.Error("it has deleted its checkpoint")
	}
	client := clustertest.Client(t, voter.ClientAddress)
	q.must(cluster.Await(q.patience(), "a voter to get the value from the light node", func(ctx context.Context) error {
		_, err := client.Get(ctx, "only-there")
		return err
	}))

	q.put(8000, "nowhere")
	q.awaitLogged(old, "has given up the checkpoint", 1)
	if files := checkpointFiles(old, "*"); len(files) > 0 {
		t.Error("it still has", files)
	}
	if q.stopAll() > 0 {
		t.Error("the last stop was not clean")
	}
	q.requireAllInBucket()
}

func TestALightNodeDoesNotExitCleanlyWithTheOnlyCheckpoint(t *testing.T) {
	q := beginQuiet(t, forgetful...)
	q.put(40, "a", "b", "c")
	old := q.follower()
	q.must(old.Stop(q.patience()))
	q.killAll()
	q.expire()
	old.Flags = append(old.Flags, "--light")
	q.must(old.Start())
	q.awaitLogged(old, "msg=listening", 2)
	if old.Stop(q.patience()) == nil {
		t.Error("it has exited with 0, though the bucket has lost the keys that its disk has")
	}
}
