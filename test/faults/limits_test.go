package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/faults/load"
	"github.com/cairn-kv/cairn/test/faults/record"
)

// These stories keep the recorded clients running while the cluster is short of
// quota, memory, bandwidth or disk, and take its leader away meanwhile.

const (
	// largeKeys is more than a node decides or applies inside a step.
	largeKeys = 2100
	// batchTTL is long enough that a busy machine does not lose a batch while filling it.
	batchTTL = 10 * time.Second
)

// failures are the ways in which these stories lose a leader.
var failures = []func(*cluster.Node){(*cluster.Node).Kill, (*cluster.Node).Pause}

// fill writes a batch of keys, or as many as the quota has room for.
func (tr *trial) fill(keys, valueBytes int) *load.Batch {
	tr.Helper()
	batch, err := tr.load.NewBatch(tr.patience(), batchTTL)
	tr.must(err)
	tr.must(batch.Fill(tr.patience(), keys, valueBytes))
	return batch
}

// failOver fails the leader, and brings it back as a voter once it has a successor.
func (tr *trial) failOver(leader *cluster.Node, fail func(*cluster.Node)) {
	tr.Helper()
	fail(leader)
	tr.awaitSuccessor(leader)
	tr.load.Burst(leader.ClientAddress)
	if leader.Paused() {
		leader.Resume()
	} else {
		tr.must(leader.Start())
	}
	tr.must(tr.cluster.AwaitReady(tr.patience()))
	tr.awaitAllVote()
}

// removeAndFailOver fails the leader before, while or just after it removes a batch.
func (tr *trial) removeAndFailOver(batch *load.Batch, remove func(*load.Batch, string), fail func(*cluster.Node)) {
	tr.Helper()
	leader, endpoints := tr.leader(), tr.cluster.Endpoints()
	remove(batch, endpoints[rand.N(len(endpoints))])
	time.Sleep(rand.N(sized(8*time.Millisecond, 100*time.Millisecond)))
	tr.failOver(leader, fail)
	tr.must(batch.AwaitGone(tr.patience()))
}

func (tr *trial) requireNoSpace(rec record.Record) {
	tr.Helper()
	if !slices.ContainsFunc(rec.Ops, func(op *record.Op) bool { return op.NoSpace && op.Lease == 0 }) {
		tr.Error("the quota refused none of the ordinary writes")
	}
}

// The ordinary clients' own puts and deletions take the store to and fro across its quota.
func TestAStoreAtItsQuotaRefusesOnlyWhileItIsFullThroughFailovers(t *testing.T) {
	quotaBytes := sized(1<<20, 100<<20)
	tr := begin(t, setup{quotaBytes: quotaBytes, keys: sized(0, 5000)})
	for _, fail := range slices.Repeat(failures, sized(1, 2)) {
		batch := tr.fill(quotaBytes, sized(100, 5000))
		tr.failOver(tr.leader(), fail)
		tr.must(batch.Fill(tr.patience(), quotaBytes, 100))
		tr.removeAndFailOver(batch, (*load.Batch).Delete, fail)
	}
	tr.requireNoSpace(tr.end())
}

func TestALargeDeletionIsWholeOrAbsentThoughItsLeaderFails(t *testing.T) {
	parallel(t)
	for name, remove := range map[string]func(*load.Batch, string){
		"by range":      (*load.Batch).Delete,
		"by revocation": (*load.Batch).Revoke,
		"by expiry": func(b *load.Batch, _ string) {
			b.Abandon()
			time.Sleep(batchTTL - rand.N(time.Second/2))
		},
	} {
		t.Run(name, func(t *testing.T) {
			tr := begin(t, setup{keys: sized(0, 5000)})
			for _, fail := range slices.Repeat(failures, sized(1, 2)) {
				tr.removeAndFailOver(tr.fill(sized(largeKeys, 60_000), 20), remove, fail)
			}
			tr.end()
			if !slices.ContainsFunc(tr.reader.History, func(c record.Commit) bool { return len(c.Changes) >= largeKeys }) {
				t.Error("no revision was large")
			}
		})
	}
}

// The backlog stays full, so writes queue at the leader and a returning voter needs the log pinned.
func TestWritesThatQueueForASlowLinkToTheBucketSurviveFailovers(t *testing.T) {
	linkRate := sized(500_000, 8_000_000)
	tr := begin(t, setup{keys: sized(0, 5000), flags: []string{"--backlog-bytes", fmt.Sprint(4 * linkRate)}})
	tr.setBucket(func(s *emulator.Settings) { s.BytesPerSecond = linkRate })
	stop := tr.keepFilling(sized(4_000_000, 50_000_000))
	for _, fail := range failures {
		tr.carryOn()
		leader := tr.leader()
		fail(leader)
		tr.awaitSuccessor(leader)
		tr.carryOn()
		tr.mend()
		tr.awaitAllVote()
		tr.setBucket(func(s *emulator.Settings) { s.BytesPerSecond = linkRate })
	}
	stop()
	tr.end()
}

// keepFilling writes one batch of so many bytes after another, a second apart, and deletes each.
func (tr *trial) keepFilling(bytes int) (stop func()) {
	const valueBytes = 50_000
	ctx, cancel := context.WithCancel(tr.Context())
	var filling sync.WaitGroup
	filling.Go(func() {
		for endpoints := tr.cluster.Endpoints(); ctx.Err() == nil; time.Sleep(time.Second) {
			if batch, err := tr.load.NewBatch(ctx, batchTTL); err == nil {
				_ = batch.Fill(ctx, bytes/valueBytes, valueBytes) // the record has whatever went wrong
				batch.Delete(endpoints[rand.N(len(endpoints))])
			}
		}
	})
	stop = func() {
		cancel()
		filling.Wait()
	}
	tr.Cleanup(stop)
	return stop
}

func TestNodesKilledWithReallyFullDisksKeepEveryPromise(t *testing.T) {
	diskBytes := sized(40_000_000, 200_000_000)
	// The lease must outlast the outage, for the writes to go on.
	tr := begin(t, setup{diskBytes: diskBytes, keys: sized(0, 5000), flags: []string{"--lease", "10m"}})
	nodes := tr.cluster.Nodes()
	tr.setBucket(func(s *emulator.Settings) { s.Outage = emulator.OutageErrors })
	stop := tr.keepFilling(2 * diskBytes)
	// A leader and one follower are enough to confirm writes, so the last disk may never fill.
	tr.must(cluster.Await(tr.patience(), "two disks to fill", func(context.Context) error {
		if roomy := slices.DeleteFunc(slices.Clone(nodes), ranOutOfSpace); len(roomy) > 1 {
			return fmt.Errorf("%v have room", roomy)
		}
		return nil
	}))
	stop()
	tr.carryOn()
	together(nodes, (*cluster.Node).Kill)
	tr.mend()
	tr.awaitAllVote()
	tr.failOver(tr.leader(), (*cluster.Node).Kill)
	tr.end()
}

func TestSmallNodesKeepEveryPromiseWithinTheirMemory(t *testing.T) {
	const mebibytes = 512
	tr := begin(t, setup{keys: sized(0, 5000), flags: []string{"--memory-bytes", fmt.Sprint(mebibytes, "MiB")}})
	for _, fail := range failures {
		// At full size this reaches the quota.
		batch := tr.fill(sized(largeKeys, 15_000), sized(5000, 10_000))
		behind := tr.follower()
		behind.Pause()
		tr.carryOn()
		behind.Resume()
		tr.awaitWrites(behind)
		tr.awaitAllVote()
		clustertest.RequirePeak(t, mebibytes, tr.cluster.Nodes()...)
		tr.removeAndFailOver(batch, (*load.Batch).Delete, fail)
	}
	tr.end()
	clustertest.RequirePeak(t, mebibytes, tr.cluster.Nodes()...)
}
