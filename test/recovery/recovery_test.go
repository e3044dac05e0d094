// Package recovery checks `cairn recover` with real processes.
package recovery

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// A scene is a cluster whose bucket holds the key "flushed", and will get no
// other while a quorum lasts.
type scene struct {
	*cluster.Cluster
	t                       *testing.T
	ctx                     context.Context
	env                     []string // of the nodes and the commands
	leader, other, survivor *cluster.Node
}

func start(t *testing.T, flags ...string) *scene {
	t.Parallel()
	s := &scene{t: t}
	s.begin(cluster.Config{Nodes: 1, Flags: append([]string{"--lease", "3s", "--flush-interval", "1h", "--leader-timeout", "2s"}, flags...)})
	// Alone, a node confirms through the bucket.
	s.put(s.Nodes()[0], "flushed", "")
	for range 2 {
		_, err := s.AddNode()
		s.must(err)
	}
	s.must(s.AwaitReady(s.ctx))
	var err error
	s.leader, err = s.Leader(s.ctx)
	s.must(err)
	s.other, s.survivor = s.Others(s.leader)[0], s.Others(s.leader)[1]
	return s
}

// begin starts the cluster, and only then the test's deadline: the first to get here builds the binary.
func (s *scene) begin(config cluster.Config) {
	s.Cluster, s.env = clustertest.Start(s.t, config), config.Env
	s.ctx = clustertest.Context(s.t)
}

func (s *scene) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *scene) put(n *cluster.Node, key, value string) (revision int64) {
	s.t.Helper()
	response, err := clustertest.Client(s.t, n.ClientAddress).Put(s.ctx, key, value)
	s.must(err)
	return response.Header.Revision
}

func (s *scene) command(ctx context.Context, args ...string) *exec.Cmd {
	binary, err := cluster.Build()
	s.must(err)
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Env = append([]string{"AWS_ACCESS_KEY_ID=operator", "AWS_SECRET_ACCESS_KEY=none"}, s.env...)
	return cmd
}

// cairn runs a command on the cluster's bucket, with typed as its input.
func (s *scene) cairn(typed string, args ...string) (string, error) {
	cmd := s.command(s.ctx, append(args, "--bucket", s.BucketURL())...)
	cmd.Stdin = strings.NewReader(typed)
	said, err := cmd.CombinedOutput()
	s.t.Logf("cairn %s:\n%s", args, said)
	return string(said), err
}

func (s *scene) recover(mentions ...string) {
	s.t.Helper()
	s.recoverWith(nil, mentions...)
}

// recoverWithout gives up what only those nodes have.
func (s *scene) recoverWithout(gone []*cluster.Node, mentions ...string) {
	s.t.Helper()
	s.recoverWith([]string{giveUp(gone...), assumeStopped}, mentions...)
}

// assumeStopped spares a test the wait for the outage lease.
const assumeStopped = "--assume-stopped"

func giveUp(gone ...*cluster.Node) (flag string) {
	return "--give-up=" + strings.Join(names(gone), ",")
}

func names(nodes []*cluster.Node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}

// unheard is how a recovery refuses to take silence for death.
const unheard = "have saved no current log"

func (s *scene) recoverWith(flags []string, mentions ...string) {
	s.t.Helper()
	said, err := s.cairn("yes\n", append([]string{"recover"}, flags...)...)
	s.must(err)
	for _, want := range mentions {
		if !strings.Contains(said, want) {
			s.t.Errorf("the operator was not told %q", want)
		}
	}
}

func (s *scene) requireRefusal(reason, typed string, flags ...string) {
	s.t.Helper()
	said, err := s.cairn(typed, append([]string{"recover"}, flags...)...)
	if err == nil || !strings.Contains(said, reason) {
		s.t.Fatalf("recover did not fail with %q: %v", reason, err)
	}
	h, err := s.Head(s.ctx)
	s.must(err)
	if h.Recovered != 0 {
		s.t.Fatal("a refused recovery wrote the head")
	}
}

func (s *scene) keys(ctx context.Context, c *clientv3.Client) (keys []string, err error) {
	response, err := c.Get(ctx, "", clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return nil, err
	}
	for _, kv := range response.Kvs {
		keys = append(keys, string(kv.Key))
	}
	return keys, nil
}

// requireKeys checks the first answer that n gives to a linearizable read.
func (s *scene) requireKeys(n *cluster.Node, want ...string) {
	s.t.Helper()
	var got []string
	c := clustertest.Client(s.t, n.ClientAddress)
	s.must(cluster.Await(s.ctx, "a read", func(ctx context.Context) (err error) {
		got, err = s.keys(ctx, c)
		return err
	}))
	if !slices.Equal(got, want) {
		s.t.Fatalf("%s has the keys %q, not %q", n, got, want)
	}
}

// watch returns a watch of everything on n, once it is established.
func (s *scene) watch(n *cluster.Node, options ...clientv3.OpOption) clientv3.WatchChan {
	events := clustertest.Client(s.t, n.ClientAddress).Watch(s.ctx, "", append(options, clientv3.WithPrefix(), clientv3.WithCreatedNotify())...)
	created := <-events
	s.must(created.Err())
	return events
}

func (s *scene) requireCompacted(events clientv3.WatchChan, lastOld int64) {
	s.t.Helper()
	for response := range events {
		if errors.Is(response.Err(), rpctypes.ErrCompacted) {
			return
		}
		for _, e := range response.Events {
			if e.Kv.ModRevision > lastOld {
				s.t.Fatalf("a watch from before the recovery went on to %v", e)
			}
		}
	}
	s.t.Fatal("a watch from before the recovery was not told of the compaction")
}

func (s *scene) verify() {
	s.t.Helper()
	_, err := s.cairn("", "verify")
	s.must(err)
}

func TestTheSurvivorsLogIsKept(t *testing.T) {
	s := start(t)
	events := s.watch(s.survivor)
	flushed := func() int64 {
		h, err := s.Head(s.ctx)
		s.must(err)
		return h.Tip.Revision
	}
	// Many blocks of a saved log. A leader flushes a write whose quorum is late, and the count then starts again.
	want := []string{"flushed"}
	var last int64
	for i := 0; last < flushed()+12; i++ {
		want = append(want, fmt.Sprintf("tail-%02d", i))
		value := make([]byte, 1<<20)
		_, _ = rand.Read(value) // or it would be packed to a few bytes
		last = s.put(s.survivor, want[i+1], string(value))
	}
	s.other.Pause() // lest it take over
	s.leader.Kill()
	s.other.Kill()
	if flushed() >= last {
		t.Fatal("the bucket has every write, so there is nothing to keep")
	}

	s.requireRefusal("not confirmed", "no\n", assumeStopped, giveUp(s.leader, s.other))
	s.recoverWithout(s.Others(s.survivor), fmt.Sprintf("the bucket reaches revision %d,", flushed()), fmt.Sprintf("through revision %d,", last),
		s.leader.Name+" is given up", s.other.Name+" is given up", s.survivor.Name+" saved its log")
	s.requireKeys(s.survivor, want...)
	if revision := s.put(s.survivor, "new", ""); revision < last+1e9 {
		t.Errorf("the revision went only from %d to %d", last, revision)
	}
	s.requireCompacted(events, last)
	s.verify()

	// A request from before may have been among the lost.
	resolver, err := client.New(clientv3.Config{Endpoints: []string{s.survivor.ClientAddress}, Logger: zap.NewNop()})
	s.must(err)
	defer resolver.Close()
	id := client.ID(requestid.FormatID(store.RequestID{Nonce: [16]byte{1}, Since: last}))
	if _, err := resolver.Resolve(s.ctx, id); !errors.Is(err, client.ErrTooOld) {
		t.Errorf("resolving a request from before the recovery: %v", err)
	}
}

func TestARecoveryDoesNotGoOnWithoutANodeThatIsRunning(t *testing.T) {
	s := start(t)
	s.put(s.survivor, "tail", "")
	s.must(s.Emulator().SetClient(s.ctx, s.survivor.Name, emulator.Settings{Outage: emulator.OutageErrors}))
	s.other.Pause() // lest it take over
	s.leader.Kill()
	s.other.Kill()
	s.requireRefusal("["+s.survivor.Name+"] "+unheard, "", "--yes", "--accept-loss", giveUp(s.leader, s.other))
	s.must(s.Emulator().ResetClient(s.ctx, s.survivor.Name))

	// The refusal ends with the command to run.
	said, err := s.cairn("", "recover", "--yes")
	_, advice, _ := strings.Cut(said, "\n  cairn ")
	if err == nil || !strings.HasSuffix(advice, "--give-up "+strings.Join(names(s.Others(s.survivor)), ",")+"\n") {
		t.Fatalf("recover ended with %v, and advised %q", err, advice)
	}
	cairn := s.command(s.ctx)
	shell := exec.CommandContext(s.ctx, "sh", "-c", cairn.Path+" "+strings.TrimSpace(advice)+" "+assumeStopped)
	shell.Env = cairn.Env
	if said, err := shell.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	s.requireKeys(s.survivor, "flushed", "tail")
}

func TestWhatWasGivenUpNeverComesBack(t *testing.T) {
	s := start(t)
	mirror, err := s.AddNode("--read-only")
	s.must(err)
	s.must(mirror.AwaitReady(s.ctx))
	watches := []clientv3.WatchChan{s.watch(s.leader), s.watch(s.other), s.watch(mirror, clientv3.WithRev(3))} // all after "flushed"
	s.survivor.Kill()
	s.must(s.survivor.WipeDisk())
	var last int64
	for range 20 { // so that the old log is the longer
		last = s.put(s.other, "lost", "")
	}
	s.other.Pause()
	s.leader.Pause()
	if h, _ := s.Head(s.ctx); h.Tip.Revision != 2 {
		t.Fatalf("the bucket has reached %v, so there is nothing to lose", h.Tip)
	}

	s.recoverWithout([]*cluster.Node{s.leader, s.other, s.survivor}, "from the bucket alone")
	s.must(s.survivor.Start())
	s.put(s.survivor, "new", "")
	// One at a time: together they are a quorum of the old history, which answers
	// reads until one of them learns better.
	for _, n := range []*cluster.Node{s.other, s.leader} {
		n.Resume()
		s.requireKeys(n, "flushed", "new")
	}
	for _, events := range watches {
		s.requireCompacted(events, last)
	}
	_, err = s.AwaitHead(s.ctx, "three voters", func(h head.Head) bool { return len(h.Voters) == 3 })
	s.must(err)
	s.verify()
}

func TestOldDisksAreHarmless(t *testing.T) {
	s := start(t)
	s.put(s.leader, "lost", "")
	s.other.Pause()
	s.survivor.Pause()
	for _, n := range []*cluster.Node{s.leader, s.other, s.survivor} {
		n.Kill()
	}
	s.recoverWithout(s.Nodes(), "from the bucket alone")
	if said, err := s.cairn("", "recover", "--yes"); err == nil || !strings.Contains(said, "nothing to recover") {
		t.Errorf("a second recovery was not refused: %v", err)
	}
	for _, n := range s.Nodes() {
		s.must(n.Start())
	}
	for _, n := range s.Nodes() {
		s.requireKeys(n, "flushed")
	}
}

func TestALiveClusterIsLeftAlone(t *testing.T) {
	s := start(t)
	s.put(s.leader, "unflushed", "")
	s.requireRefusal("the cluster is alive", "", "--yes")
	s.requireKeys(s.survivor, "flushed", "unflushed")
}
