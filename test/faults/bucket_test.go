package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/faults/record"
)

func TestSlowBucketHoldsUpNoWriteAndItsUnflushedTailSurvivesTheLeader(t *testing.T) {
	const putLatency = 2 * time.Second
	// A shared machine stalls a leader for longer than the default timeout. One that waited for a put would still be replaced.
	tr := begin(t, setup{flags: sized([]string{"--leader-timeout", "1500ms"}, nil)})
	leader, before := tr.leader(), tr.head()
	calm := tr.load.Now()
	time.Sleep(sized(3*time.Second, 20*time.Second))
	slow := tr.load.Now()
	tr.setBucket(func(s *emulator.Settings) { s.PutLatency = emulator.Exactly(putLatency) })
	time.Sleep(sized(before.Lease+putLatency, time.Minute))
	if h := tr.head(); h.Epoch != before.Epoch {
		t.Fatalf("the lease passed from %v to %v", before.Holder, h.Holder)
	}
	memory := tr.peakMemory(leader)

	killed, confirmed := tr.load.Now(), tr.load.Revision()
	leader.Kill()
	tr.must(leader.WipeDisk())
	if flushed := tr.head().Tip.Revision; flushed >= confirmed {
		t.Errorf("the bucket had revision %d of %d: writes waited for it", flushed, confirmed)
	}
	tr.awaitSuccessor(leader)
	rec := tr.end()

	was, is := paceOf(rec, calm, slow), paceOf(rec, slow, killed)
	t.Logf("calm: %+v; with slow puts: %+v, and the leader's memory peaked at %d MB", was, is, memory>>20)
	// Only a machine that the run has to itself can be held to figures.
	const writesPerSecond, noise, memoryMax = 3000, 10 * time.Millisecond, 4 << 30
	if *full && (is.PerSecond < writesPerSecond || is.Median > 2*was.Median || is.P99 > 2*was.P99+noise || memory > memoryMax) {
		t.Error("slow puts held up writes, or let memory grow")
	}
}

type pace struct {
	PerSecond   int
	Median, P99 time.Duration
}

func paceOf(rec record.Record, from, until record.Time) pace {
	latencies := []time.Duration{0}
	for _, op := range rec.Writes(from, until) {
		latencies = append(latencies, op.Return-op.Call)
	}
	slices.Sort(latencies)
	n := len(latencies)
	return pace{int(float64(n) / (until - from).Seconds()), latencies[n/2], latencies[n*99/100]}
}

func (tr *trial) peakMemory(n *cluster.Node) (bytes int64) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
	tr.must(err)
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(peak, &bytes)
	tr.must(err)
	return bytes << 10
}

func TestWithoutTheBucketWritesStopWhenTheLeaseLapsesAndReadsGoOn(t *testing.T) {
	parallel(t)
	for _, outage := range []emulator.Outage{emulator.OutageErrors, emulator.OutageSilence} {
		t.Run(string(outage), func(t *testing.T) {
			tr := begin(t, setup{flags: []string{"--lease", shortLease.String(), "--outage-lease", "0"}})
			tr.setBucket(func(s *emulator.Settings) { s.Outage = outage })
			lapsed := tr.load.Now() + shortLease
			time.Sleep(shortLease)
			for _, address := range tr.cluster.Endpoints() {
				tr.load.Burst(address)
			}
			tr.carryOn()
			tr.requireReadsAndWatches()
			back := tr.load.Now()
			tr.requireNoWrites(tr.end(), lapsed, back)
		})
	}
}

func TestWithoutTheBucketWritesStopWhenTheBacklogFillsAndReadsGoOn(t *testing.T) {
	tr := begin(t, setup{flags: []string{"--lease", "10m", "--outage-lease", "0", "--backlog-bytes", sized("300000", "200000000")}})
	tr.setBucket(func(s *emulator.Settings) { s.Outage = emulator.OutageErrors })
	tr.must(cluster.Await(tr.patience(), "writes to stop", func(context.Context) error {
		was := tr.load.Revision()
		time.Sleep(2 * time.Second)
		if is := tr.load.Revision(); is != was {
			return fmt.Errorf("the revision went from %d to %d", was, is)
		}
		return nil
	}))
	tr.requireReadsAndWatches()
	tr.end()
}

// requireReadsAndWatches needs each node to serve a linearizable read, and a
// new watch of the change that it read at.
func (tr *trial) requireReadsAndWatches() {
	tr.Helper()
	for _, n := range tr.cluster.Nodes() {
		client := clustertest.Client(tr.T, n.ClientAddress)
		read, err := client.Get(tr.patience(), "/")
		tr.must(err)
		watched := <-client.Watch(tr.patience(), "/", clientv3.WithPrefix(), clientv3.WithRev(read.Header.Revision))
		if len(watched.Events) == 0 {
			tr.Fatalf("%s delivered nothing of revision %d: %v", n, read.Header.Revision, watched.Err())
		}
	}
}

func TestCopyOfALiveBucketServesAnExactPrefixAndIsLeftUntouched(t *testing.T) {
	tr := begin(t, setup{})
	var copies []string
	takeCopy := func() {
		time.Sleep(rand.N(4 * time.Second))
		copies = append(copies, tr.copyBucket())
	}
	takeCopy()
	tr.leader().Kill()
	takeCopy()
	tr.mend()
	time.Sleep(sized(8*time.Second, 25*time.Second)) // until there has been a compaction
	takeCopy()
	tr.settle()

	for _, dir := range copies {
		c := clustertest.Start(t, cluster.Config{Nodes: 1, Flags: []string{"--read-only"}, BucketFrom: dir})
		tr.must(tr.inspectCopy(tr.patience(), c))
		if _, err := clustertest.Client(t, c.Endpoints()...).Put(tr.patience(), "key", "value"); err == nil || !strings.Contains(err.Error(), "read-only") {
			t.Errorf("a put to a read-only node: %v", err)
		}
		tr.must(c.Nodes()[0].Stop(tr.patience()))
		usage, err := c.Emulator().Counters(tr.patience())
		tr.must(err)
		if usage.Total[emulator.Put].Requests+usage.Total[emulator.Delete].Requests > 0 {
			t.Errorf("a read-only node wrote to the bucket: %+v", usage.Total)
		}
	}
	tr.judge()
}

func (tr *trial) copyBucket() string {
	tr.Helper()
	dir := filepath.Join(tr.TempDir(), "copy")
	tr.must(tr.cluster.CopyBucket(dir))
	return dir
}

// inspectCopy records all that the node on a copy of the bucket shows, which
// must reach the copy's tip.
func (tr *trial) inspectCopy(ctx context.Context, c *cluster.Cluster) error {
	h, err := c.Head(ctx)
	if err != nil {
		return err
	}
	revision, err := tr.load.Inspect(ctx, c.Endpoints()[0], true)
	if err == nil && revision != h.Tip.Revision {
		tr.Errorf("a node serves revision %d of a bucket that has %d", revision, h.Tip.Revision)
	}
	return err
}
