package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/server/status"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/faults/record"
)

func reportOf(t *testing.T, n *cluster.Node) (r status.Report) {
	t.Helper()
	text, err := n.Get(clustertest.Context(t), status.ReportPath)
	if err == nil {
		err = json.Unmarshal(text, &r)
	}
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// valuesFrom returns how many values a node has had from its "peers", or from the "bucket".
func valuesFrom(t *testing.T, n *cluster.Node, source string) int {
	t.Helper()
	metrics, err := n.Get(clustertest.Context(t), "/metrics")
	found := regexp.MustCompile(`(?m)^cairn_values_from_` + source + `_total (.*)`).FindSubmatch(metrics)
	if found == nil {
		t.Fatalf("%s has no such metric: %v", n, err)
	}
	count, _ := strconv.ParseFloat(string(found[1]), 64)
	return int(count)
}

func (tr *trial) requireLight(nodes ...*cluster.Node) {
	tr.Helper()
	for _, n := range nodes {
		if r := reportOf(tr.T, n); r.Role != status.Light || votes(tr.head(), n) {
			tr.Errorf("%s is a %s", n, r.Role)
		}
	}
}

func TestLightNodesServeThroughAFailoverASilentVoterAnOutageAndARestart(t *testing.T) {
	tr := begin(t, setup{lights: 2, zones: []string{"a", "b", "c", "a", "b"}, flags: []string{"--recent-bytes", "10000", "--lease", "1m"}})
	lights := tr.cluster.Nodes()[3:]
	tr.keepRotting(lights...) // or they would soon have all the values of so few keys

	old := tr.leader()
	old.Kill()
	tr.awaitSuccessor(old)
	tr.must(old.Start())
	tr.awaitAllVote()
	tr.must(tr.cluster.AwaitReady(tr.patience()))

	paused := tr.cluster.Others(tr.leader())[0] // the full node of a light one's zone
	paused.Pause()
	tr.carryOn()
	tr.awaitWrites(lights...)
	paused.Resume()
	tr.awaitAllVote()
	tr.must(tr.cluster.AwaitReady(tr.patience()))

	outage := tr.load.Now()
	tr.setBucket(func(s *emulator.Settings) { s.Outage = emulator.OutageErrors })
	tr.carryOn()
	tr.awaitWrites(lights...)
	tr.mend()
	outageEnd := tr.load.Now()
	for _, n := range lights {
		if valuesFrom(t, n, "peers") == 0 {
			t.Errorf("%s had every value at hand", n)
		}
		if logs, _ := filepath.Glob(filepath.Join(n.DataDir, "checkpoint", "*")); len(logs) > 0 {
			t.Errorf("%s has a checkpoint", n)
		}
	}

	lights[0].Kill()
	tr.must(lights[1].Stop(tr.patience()))
	tr.must(lights[1].WipeDisk())
	rec := tr.end()
	tr.requireLight(lights...)
	tr.requireNoFailures(rec, func(op *record.Op) bool { return op.Call < outage || op.Return > outageEnd || op.At > 0 })
}

func TestLightNodesTakeTheSeatsOfLostVotersAndKeepThemThroughACrash(t *testing.T) {
	tr := begin(t, setup{lights: 3, flags: []string{"--lease", "2s"}})
	lost, lights := tr.cluster.Nodes()[:2], tr.cluster.Nodes()[3:]
	var recruits []*cluster.Node
	for _, n := range lost {
		n.Kill()
		tr.must(n.WipeDisk())
		h := tr.awaitHead("a voter in place of "+n.Name, func(h head.Head) bool { return len(h.Voters) == 3 && !votes(h, n) })
		recruits = slices.DeleteFunc(slices.Clone(lights), func(n *cluster.Node) bool { return !votes(h, n) })
		for _, n := range recruits {
			tr.must(n.AwaitReady(tr.patience()))
		}
	}
	tr.requireLight(slices.DeleteFunc(slices.Clone(lights), func(n *cluster.Node) bool { return slices.Contains(recruits, n) })...)

	voters := append(recruits, tr.cluster.Nodes()[2])
	together(voters, (*cluster.Node).Kill)
	for _, n := range voters {
		tr.must(n.Start())
	}
	tr.awaitWrites(slices.Concat(lights, voters)...)
	tr.end()
}

func TestLightNodesAloneSayWhatTheyLackAndCountAsNoCopy(t *testing.T) {
	parallel(t)
	c, ctx := clustertest.Start(t, cluster.Config{}), clustertest.Context(t)
	light, err := c.AddNode("--light")
	if err == nil {
		err = cluster.Await(ctx, "its complaint", func(ctx context.Context) error {
			if text, _ := light.Get(ctx, status.ReportPath); !strings.Contains(string(text), "a node without --light") {
				return fmt.Errorf("it says %s", text)
			}
			return nil
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	full, err := c.AddNode()
	if err == nil {
		err = c.AwaitReady(ctx)
	}
	if err == nil {
		_, err = clustertest.Client(t, light.ClientAddress).Put(ctx, "key", strings.Repeat("large", 100))
	}
	if err == nil {
		err = full.Stop(ctx)
	}
	if err != nil {
		t.Fatal(err)
	}
	if h, err := c.Head(ctx); err != nil || !h.Released {
		t.Errorf("the full node did not stop as the last one: %v", err)
	}
	if err := light.Stop(ctx); err != nil {
		t.Error(err)
	}
}

// Each page goes to another node. Meanwhile every key changes, and the bucket refuses all reads.
func TestAListMovesAmongLightAndFullNodesWithoutTheBucket(t *testing.T) {
	const keys, pageKeys = 200, 10
	parallel(t)
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{"--recent-bytes", "10000", "--flush-interval", "100ms", "--lease", "1m"}}), clustertest.Context(t)
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	for range 2 {
		_, err := c.AddNode("--light")
		must(err)
	}
	must(c.AwaitReady(ctx))
	var clients []*clientv3.Client
	for _, n := range c.Nodes() {
		clients = append(clients, clustertest.Client(t, n.ClientAddress))
	}
	value := func(round, key int) string { return strings.Repeat(fmt.Sprint(round, " ", key, ","), 200) }
	write := func(round int) {
		var revision int64
		for key := range keys {
			r, err := clients[0].Put(ctx, fmt.Sprintf("key/%03d", key), value(round, key))
			must(err)
			revision = r.Header.Revision
		}
		_, err := c.AwaitHead(ctx, "a flush", func(h head.Head) bool { return h.Tip.Revision >= revision })
		must(err)
	}
	write(0)
	var revision int64
	for page := range keys / pageKeys {
		if page == 1 {
			time.Sleep(time.Second) // these nodes keep only some dozens of revisions in memory
			write(1)
			write(2)
			must(c.Emulator().Set(ctx, emulator.Settings{Outage: emulator.OutageErrors}))
		}
		r, err := clients[(page+3)%len(clients)].Get(ctx, fmt.Sprintf("key/%03d", page*pageKeys), clientv3.WithRange("key0"), clientv3.WithLimit(pageKeys), clientv3.WithRev(revision))
		must(err)
		if page == 0 {
			revision = r.Header.Revision
		}
		for i := range pageKeys {
			if len(r.Kvs) != pageKeys || string(r.Kvs[i].Value) != value(0, page*pageKeys+i) {
				t.Fatalf("page %d is wrong: %v", page, r.Kvs)
			}
		}
	}

	// An empty node fills from its peers.
	must(c.Emulator().Set(ctx, emulator.Settings{}))
	empty := c.Nodes()[2]
	must(empty.Stop(ctx))
	must(os.RemoveAll(empty.DataDir))
	must(empty.Start())
	must(empty.AwaitReady(ctx))
	if fetched := valuesFrom(t, empty, "peers"); fetched < keys {
		t.Errorf("the empty node had %d values from its peers", fetched)
	}
}
