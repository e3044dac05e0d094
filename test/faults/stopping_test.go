package faults

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// No follower can vouch for the values, so the leader reads the slow bucket for 7 s before it leaves.
func TestAnAbandonedKeyLeaseEndsWhileAStoppingLeaderChecksTheBucket(t *testing.T) {
	q := beginQuiet(t, forgetful...)
	for _, key := range []string{"a", "b", "c", "d", "e", "f"} {
		q.put(1<<20, key)
	}
	leader := q.leader()
	others := q.cluster.Others(leader)
	client := clustertest.Client(t, others[0].ClientAddress)
	for _, n := range others {
		files, _ := filepath.Glob(filepath.Join(n.DataDir, "values", "*"))
		for _, file := range files {
			q.must(os.Truncate(file, 0))
		}
	}
	q.setBucket(func(s *emulator.Settings) { s.BytesPerSecond = 500_000 })
	lease, err := client.Grant(q.patience(), 2)
	q.must(err)
	leader.MayExit()
	go leader.Stop(t.Context())
	q.must(cluster.Await(q.patience(), "the leader to leave with the bucket partly read", func(context.Context) error {
		if !strings.Contains(leader.Log(), "reading the bucket to be sure") {
			return errors.New("it has not")
		}
		return nil
	}))
	left, err := client.TimeToLive(q.patience(), lease.ID)
	q.must(err)
	if left.TTL >= 0 {
		t.Errorf("a lease of 2 s has outlasted the check, with %d s left", left.TTL)
	}
}
