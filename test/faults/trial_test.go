package faults

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/faults/check"
	"github.com/cairn-kv/cairn/test/faults/load"
	"github.com/cairn-kv/cairn/test/faults/record"
	"github.com/cairn-kv/cairn/test/faults/truth"
)

// -full tries the customer's rate, and sees stalls of under 1.5 s that the small runs allow. It is off because it takes long and
// needs a quiet machine. Give it before a release. What else it finds was not measured. See
// journal/bugs/bug-M8-tests-on-a-starved-machine.md.
var full = flag.Bool("full", false, "run at 3,000 writes a second, for longer, one story at a time")

// -node-flags tells the stories of another setting, such as --succession. Those that count on the default then fail.
var nodeFlags = flag.String("node-flags", "", "more flags for every node")

// -bucket-profile tells the stories that have the usual load on a store like a real one. Their limits stay as they are.
var bucketProfile emulator.Profile

func init() { flag.TextVar(&bucketProfile, emulator.ProfileFlag, bucketProfile, emulator.ProfileUsage) }

// storiesAtOnce is the default -parallel on a big machine. All their clients
// share this process, which under the race detector starves with many more.
const storiesAtOnce = 8

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), storiesAtOnce))); err != nil {
		panic(err)
	}
	m.Run()
}

// sized picks by the size of the run.
func sized[T any](small, large T) T {
	if *full {
		return large
	}
	return small
}

// parallel lets small stories share the machine.
func parallel(t *testing.T) {
	if !*full {
		t.Parallel()
	}
}

// shortLease is for stories that wait for a leader lease to run out.
const shortLease = 5 * time.Second

// A setup is the cluster and the load of a story.
type setup struct {
	nodes, replicas int // 0 means 3
	lights          int // more nodes, with --light
	flags           []string
	zones           []string // of each node
	keepHistory     bool     // no client compacts
	cold            bool     // values are seldom at hand, and some writes compare them
	binary          string   // if not this build
	evenIfShort     bool     // it is part of `go test -short`
	// routes, if not nil, gives the clients their ways to the cluster, in place of one node each.
	routes     func(*trial) []load.Route
	keys       int // of the load, if not as many as its size has
	quotaBytes int
	diskBytes  int // of a file system for each node, if they are to have one
}

// A trial is a cluster under load, on the record.
type trial struct {
	*testing.T
	cluster    *cluster.Cluster
	load       *load.Load
	routes     []load.Route // nil if each client has one node
	quotaBytes int

	reader     *truth.Reader // not to be touched before settle
	readerDone func() error
	// The revision that the reader has reached, and that at which it is to stop.
	readerAt, readerGoal atomic.Int64
}

// begin returns once every node has been confirming writes for a while.
func begin(t *testing.T, s setup) *trial {
	parallel(t)
	// Small budgets make even a short run snapshot, delete, and serve from the bucket.
	flags := slices.Concat(
		[]string{"--restore-period", "5s", "--delete-grace", "2s", "--watch-progress-notify-interval", "1s"},
		sized([]string{"--snapshot-bytes", "100000", "--recent-bytes", "100000"}, nil), s.flags, strings.Fields(*nodeFlags))
	if s.cold = s.cold || *cold; s.cold {
		flags = append(flags, "--recent-bytes", "10000")
	}
	if s.quotaBytes != 0 {
		flags = append(flags, "--quota-backend-bytes", strconv.Itoa(s.quotaBytes))
	}
	if !s.evenIfShort {
		clustertest.SkipIfShort(t)
	}
	c := startOnDisks(t, cluster.Config{Nodes: max(s.nodes, 3), Replicas: s.replicas, Zones: s.zones, Flags: flags, Proxies: true, Binary: s.binary,
		EmulatorFlags: bucketProfile.Args()}, s.diskBytes)
	tr := &trial{T: t, cluster: c, quotaBytes: s.quotaBytes, reader: truth.NewReader(emulatorDisk{cluster: c})}
	tr.awaitAllVote()
	for range s.lights {
		_, err := c.AddNode("--light")
		tr.must(err)
	}
	if s.lights > 0 {
		tr.must(c.AwaitReady(tr.patience()))
	}

	size := sized(load.Small, load.Full)
	size.Keys = cmp.Or(s.keys, size.Keys)
	if s.keepHistory {
		size.CompactBehind = 0
	}
	if s.cold {
		size.ValueSwaps = size.Writes / 3
		tr.keepRotting(c.Nodes()...)
	}
	var err error
	if s.routes == nil {
		tr.load, err = load.Start(c.Endpoints(), size)
	} else {
		tr.routes = s.routes(tr)
		tr.load, err = load.StartOnRoutes(tr.patience(), tr.routes, size)
	}
	tr.must(err)
	done := make(chan error, 1)
	go func() {
		done <- tr.reader.Follow(t.Context(), func(revision int64) bool {
			tr.readerAt.Store(revision)
			goal := tr.readerGoal.Load()
			return goal != 0 && revision >= goal
		})
	}()
	tr.readerDone = sync.OnceValue(func() error { return <-done })
	t.Cleanup(tr.keepEvidence)
	tr.awaitWrites(c.Nodes()...)
	tr.carryOn()
	return tr
}

// end settles the trial and judges it.
func (tr *trial) end() record.Record {
	tr.Helper()
	tr.settle()
	return tr.judge()
}

// settle ends all faults, and requires the cluster to pay all that it owes.
func (tr *trial) settle() {
	tr.Helper()
	tr.mend()
	tr.awaitAllVote()
	tr.awaitWrites(tr.cluster.Nodes()...)
	tr.carryOn()
	tr.must(tr.load.Finish(tr.patience()))
	goal := tr.load.Revision()
	tr.awaitHead("the last flush", func(h head.Head) bool { return h.Tip.Revision >= goal })
	tr.readerGoal.Store(goal)
	tr.must(tr.readerDone())
}

func (tr *trial) judge() record.Record {
	tr.Helper()
	rec := tr.closeRecord()
	for _, violation := range check.Run(rec, tr.reader.History) {
		tr.Error(violation)
	}
	return rec
}

func (tr *trial) closeRecord() record.Record {
	rec := tr.load.Close()
	rec.QuotaBytes = int64(tr.quotaBytes)
	return rec
}

// keepEvidence puts a failed trial's record among its logs, for cmd/witness.
func (tr *trial) keepEvidence() {
	rec := tr.closeRecord()
	tr.Log(rec.Summary())
	if err := tr.readerDone(); err != nil && !errors.Is(err, context.Canceled) {
		tr.Error(err)
	}
	if tr.Failed() {
		path := filepath.Join(tr.cluster.LogDir(), "record")
		if err := errors.Join(record.Save(path, rec), record.Save(path+".history", tr.reader.History)); err != nil {
			tr.Error(err)
		}
	}
}

// mend ends every fault, and waits for the nodes to say that they are ready.
func (tr *trial) mend() {
	tr.Helper()
	tr.cluster.Heal()
	tr.setBucket(func(*emulator.Settings) {})
	for _, n := range tr.cluster.Nodes() {
		tr.must(tr.cluster.Emulator().ResetClient(tr.patience(), n.Name))
		switch {
		case n.Paused():
			n.Resume()
		case n.Running():
			tr.must(n.SetDiskFull(false))
		default:
			tr.must(n.Start())
		}
	}
	tr.must(tr.cluster.AwaitReady(tr.patience()))
}

// setBucket makes the emulator depart from its profile, for some nodes or else for all.
func (tr *trial) setBucket(change func(*emulator.Settings), nodes ...*cluster.Node) {
	tr.Helper()
	settings := bucketProfile.Settings()
	change(&settings)
	if len(nodes) == 0 {
		tr.must(tr.cluster.Emulator().Set(tr.patience(), settings))
	}
	for _, n := range nodes {
		tr.must(tr.cluster.Emulator().SetClient(tr.patience(), n.Name, settings))
	}
}

// carryOn lets the load run. It is part of a story's script: nothing waits on it.
func (tr *trial) carryOn() { time.Sleep(sized(2*time.Second, 5*time.Second)) }

func (tr *trial) patience() context.Context { return clustertest.Context(tr.T) }

func (tr *trial) must(err error) {
	tr.Helper()
	if err != nil {
		tr.Fatalf("at %s: %v", time.Now().Format("15:04:05.000"), err)
	}
}

func (tr *trial) leader() *cluster.Node {
	tr.Helper()
	leader, err := tr.cluster.Leader(tr.patience())
	tr.must(err)
	return leader
}

func (tr *trial) follower() *cluster.Node {
	tr.Helper()
	others := tr.cluster.Others(tr.leader())
	return others[slices.IndexFunc(others, (*cluster.Node).Running)]
}

// roles are the ways to pick a story's victim.
var roles = map[string]func(*trial) *cluster.Node{"leader": (*trial).leader, "follower": (*trial).follower}

func (tr *trial) head() head.Head {
	tr.Helper()
	h, err := tr.cluster.Head(tr.patience())
	tr.must(err)
	return h
}

func (tr *trial) awaitHead(what string, wanted func(head.Head) bool) head.Head {
	tr.Helper()
	h, err := tr.cluster.AwaitHead(tr.patience(), what, wanted)
	tr.must(err)
	return h
}

func (tr *trial) awaitAllVote() head.Head {
	tr.Helper()
	voters := min(len(tr.cluster.Nodes()), tr.cluster.Replicas())
	return tr.awaitHead("a full set of voters", func(h head.Head) bool { return len(h.Voters) == voters || voters == 1 })
}

// awaitSuccessor waits until another node leads, and all others confirm writes.
func (tr *trial) awaitSuccessor(old *cluster.Node) {
	tr.Helper()
	tr.awaitHead("a successor to "+old.Name, func(h head.Head) bool { return h.Holder.Name != old.Name })
	tr.awaitWrites(tr.cluster.Others(old)...)
}

func (tr *trial) awaitWrites(nodes ...*cluster.Node) {
	tr.Helper()
	tr.must(tr.load.AwaitWrites(tr.patience(), tr.endpoints(nodes...)...))
}

// endpoints returns those of the load that lead to some nodes. Every route leads to them all.
func (tr *trial) endpoints(nodes ...*cluster.Node) (names []string) {
	for _, route := range tr.routes {
		names = append(names, route.Name)
	}
	if names == nil {
		for _, n := range nodes {
			names = append(names, n.ClientAddress)
		}
	}
	return names
}

// votes reports whether some process of a node is among the head's voters.
func votes(h head.Head, n *cluster.Node) bool {
	return slices.ContainsFunc(h.Voters, func(m head.Member) bool { return m.Name == n.Name })
}

// together does something to several nodes at once.
func together(nodes []*cluster.Node, do func(*cluster.Node)) {
	var wg sync.WaitGroup
	for _, n := range nodes {
		wg.Go(func() { do(n) })
	}
	wg.Wait()
}

// requireNoFailures requires a plain answer to every request that has no excuse.
func (tr *trial) requireNoFailures(rec record.Record, excused func(*record.Op) bool) {
	tr.Helper()
	failed := slices.DeleteFunc(slices.Clone(rec.Ops), func(op *record.Op) bool {
		failed := op.Outcome == record.Unknown || op.Outcome == record.Refused && !op.CalledOff
		return !failed || excused(op)
	})
	if len(failed) > 0 {
		tr.Errorf("%d requests failed on nodes that were up, the first being %v", len(failed), failed[0])
	}
}

// emulatorDisk reads objects behind the emulator's back, where no fault reaches.
// It is only as much of a bucket as reading history takes.
type emulatorDisk struct {
	bucket.Bucket
	cluster *cluster.Cluster
}

func (d emulatorDisk) Get(_ context.Context, name string) ([]byte, string, error) {
	data, err := os.ReadFile(d.cluster.ObjectPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		err = bucket.ErrNotFound
	}
	return data, "unused", err
}

func (d emulatorDisk) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, _, err := d.Get(ctx, name)
	size := int64(len(data))
	return data[min(offset, size):min(offset+length, size)], err
}
