package faults

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/transport"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/faults/record"
)

// A rollout restarts nodes one at a time, and remembers when each was down.
type rollout struct {
	*trial
	downtime []downtime
}

type downtime struct {
	endpoint    string
	from, until record.Time
}

// restart stops each node cleanly, starts it with the flags added, and waits until it is ready.
func (r *rollout) restart(nodes []*cluster.Node, flags ...string) {
	r.Helper()
	for _, n := range nodes {
		from := r.load.Now()
		r.must(n.Stop(r.waitContext()))
		n.Flags = append(n.Flags, flags...)
		r.must(n.Start())
		r.must(n.AwaitReady(r.waitContext()))
		r.downtime = append(r.downtime, downtime{n.ClientAddress, from, r.load.Now()})
	}
}

// finish ends the trial, and requires that no request failed on a node that was up.
func (r *rollout) finish() {
	r.Helper()
	r.requireNoFailures(r.end(), func(op *record.Op) bool {
		return slices.ContainsFunc(r.downtime, func(d downtime) bool {
			return op.Endpoint == d.endpoint && op.Call <= d.until && d.from <= op.Return
		})
	})
}

func (tr *trial) awaitReplicas(replicas int) {
	tr.Helper()
	tr.awaitHead("the new number of voters", func(h head.Head) bool { return len(h.Voters) == replicas && h.Replicas == replicas })
	tr.awaitWrites(tr.cluster.Nodes()...)
}

func TestReplicasChangeOnceARollingRestartReachesTheLastNode(t *testing.T) {
	parallel(t)
	type change struct{ from, to int }
	changes := []change{{3, 5}, {5, 3}}
	if *full {
		changes = append(changes, change{1, 3}, change{3, 1})
	}
	for _, c := range changes {
		t.Run(fmt.Sprintf("from %d to %d", c.from, c.to), func(t *testing.T) {
			r := &rollout{trial: begin(t, setup{nodes: max(c.from, c.to), replicas: c.from})}
			last, rest := r.cluster.Nodes()[:1], r.cluster.Nodes()[1:]
			r.restart(rest, "--replicas", strconv.Itoa(c.to))
			r.must(cluster.Await(r.waitContext(), "the status to show the disagreement", func(ctx context.Context) error {
				status, err := rest[0].Get(ctx, "/status")
				if err == nil && !strings.Contains(string(status), `"flag":"--replicas"`) {
					err = fmt.Errorf("it is %s", status)
				}
				return err
			}))
			if h := r.head(); h.Replicas != c.from {
				t.Fatalf("the head has %d replicas while %s disagrees", h.Replicas, last)
			}
			r.restart(last, "--replicas", strconv.Itoa(c.to))
			r.awaitReplicas(c.to)
			r.finish()
		})
	}
}

func TestReplicasChangeAfterACleanStop(t *testing.T) {
	tr := begin(t, setup{nodes: 5})
	for _, replicas := range []int{5, 3} {
		together(tr.cluster.Nodes(), func(n *cluster.Node) {
			n.Flags = append(n.Flags, "--replicas", strconv.Itoa(replicas))
			if err := n.Stop(tr.waitContext()); err != nil {
				t.Error(err)
			}
		})
		tr.heal()
		tr.awaitReplicas(replicas)
	}
	tr.end()
}

// With -full the CA is then replaced, and turned off again.
func TestAPeerCAIsTurnedOnByRollingRestarts(t *testing.T) {
	r := &rollout{trial: begin(t, setup{})}
	nodes := r.cluster.Nodes()
	show := func(ca *certstest.CA) {
		for i, n := range nodes {
			cert := ca.Issue(n.Name)
			r.restart(nodes[i:i+1], "--peer-cert-file", cert.CertFile, "--peer-key-file", cert.KeyFile)
		}
	}
	require := func(caFile string) { r.restart(nodes, "--peer-trusted-ca-file", caFile) }

	first := certstest.NewCA(t)
	r.startIntruder("uncertified", transport.Files{})
	cert := first.Issue("certified")
	r.startIntruder("certified", transport.Files{Cert: cert.CertFile, Key: cert.KeyFile})
	show(first)
	require(first.CertFile)
	if *full {
		second := certstest.NewCA(t)
		require(r.concatenate(first.CertFile, second.CertFile))
		show(second)
		require(second.CertFile)
		require("")
		r.restart(nodes, "--peer-cert-file", "", "--peer-key-file", "")
	}
	r.finish()
}

func (tr *trial) concatenate(files ...string) (path string) {
	var all []byte
	for _, file := range files {
		data, err := os.ReadFile(file)
		tr.must(err)
		all = append(all, data...)
	}
	path = filepath.Join(tr.TempDir(), "all")
	tr.must(os.WriteFile(path, all, 0o600))
	return path
}

// startIntruder starts a peer that can read the bucket, but has published no key. It dials every
// node again and again, and fails the test if one lets it in.
func (tr *trial) startIntruder(name string, files transport.Files) {
	credentials, err := transport.NewCredentials(files)
	tr.must(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	tr.must(err)
	id, reader := tr.head().Cluster, archive.New(emulatorDisk{cluster: tr.cluster}, archive.Options{})
	var greeted atomic.Int64 // it looks up each new key, and only after it has sent its hello
	intruder := transport.Start(transport.Config{
		Self:     transport.Identity{Member: head.Member{Name: name, Incarnation: 1}, Address: listener.Addr().String()},
		Listener: listener, Cluster: id, Credentials: credentials, Logger: slog.New(slog.DiscardHandler),
		Lookup: func(ctx context.Context, node string) (head.Node, error) {
			greeted.Add(1)
			return reader.ReadNode(ctx, id, node)
		},
		Up:      func(node string) { tr.Errorf("%s let the %s intruder in", node, name) },
		Receive: func(head.Member, [][]byte) {}, Hello: func(transport.Identity) {},
		Alive: func(string) {}, Sending: func(string) {}, Down: func(string, bool) {},
	})
	tr.Cleanup(func() {
		intruder.Close()
		if n := greeted.Load(); n < 2*int64(len(tr.cluster.Nodes())) {
			tr.Errorf("the %s intruder saw only %d keys, so it did not try each node with and without a certificate", name, n)
		}
	})
	for _, n := range tr.cluster.Nodes() {
		intruder.Meet(n.Name, n.PeerAddress)
	}
}
