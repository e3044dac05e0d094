package recovery

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/etcdsnap"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// In these stories an operator follows the guides, and more than one thing goes wrong.

// spoilHead damages the newest head, and returns it as it was.
func (s *lossScene) spoilHead() (newest []byte) {
	s.must(cluster.Await(s.ctx, "the head to stand still", func(ctx context.Context) error {
		data, etag, err := s.objects.Get(ctx, "head")
		if err != nil || data[0] != '{' { // a put that failed may have landed
			return err
		}
		newest = data
		_, err = s.objects.Put(ctx, "head", data[1:], bucket.Condition{ETag: etag})
		return err
	}))
	return newest
}

func (s *lossScene) awaitSavedLogs() {
	for _, n := range s.Nodes() {
		s.must(cluster.Await(s.ctx, n.Name+" to save its log", func(context.Context) error { return mustMention(n.Log(), "saved the log") }))
	}
}

func TestSavedLogsAreKeptThoughTheHeadHasBeenPutBack(t *testing.T) {
	s := startQuick(t, 3, "--flush-interval", "1h", "--leader-timeout", "2s")
	s.awaitThreeVoters()
	s.writeSome("unflushed")
	newest := s.spoilHead()
	s.awaitHalt(head.Damaged)
	s.awaitSavedLogs()
	for _, n := range s.Nodes() {
		n.Kill()
		s.must(n.WipeDisk())
	}
	s.replaceHead(newest)
	s.recoverWithout(s.Nodes())
	s.startAll()
	s.requireAllKept()
}

// A copy that has been recovered looks just as the cluster's own bucket would after a recovery.
func TestALogThatACopyOfTheBucketDisplacesIsSetAside(t *testing.T) {
	s := startQuick(t, 3)
	s.writeSome("early")
	s.strandWrites()
	onCopy := newLossScene(t, cluster.Config{Replicas: 1, EmulatorFlags: quickBucket})
	objects := s.download()
	maps.DeleteFunc(objects, func(name string, _ []byte) bool { return strings.HasPrefix(name, "nodes/") })
	onCopy.upload(objects)
	if said, err := onCopy.cairn("", "recover", "--yes"); err == nil || !strings.Contains(said, "cairn adopt") {
		t.Fatalf("a recovery of a copy, where waiting nodes would seem gone, ended with %v", err)
	}
	s.must(onCopy.Adopt(s.ctx, onCopy.BucketURL()))
	onCopy.recoverWithout(s.Nodes(), "from the bucket alone")
	for _, n := range s.Nodes() {
		s.must(os.RemoveAll(filepath.Join(n.DataDir, "set-aside"))) // of earlier starts
		flags := n.Flags
		n.Flags = append(slices.Clip(flags), "--bucket", onCopy.BucketURL())
		s.must(n.Start())
		n.Flags = flags
	}
	for _, n := range s.Nodes() {
		s.must(n.AwaitReady(s.ctx))
	}
	for _, n := range s.Nodes() {
		n.Kill()
	}

	for _, n := range s.Nodes() {
		aside, err := filepath.Glob(filepath.Join(n.DataDir, "set-aside", "*"))
		s.must(err)
		if len(aside) == 0 { // as for a follower that lagged
			s.must(n.WipeDisk())
		} else {
			n.Flags = append(n.Flags, "--data-dir", aside[0])
		}
	}
	s.startAll()
	s.requireAllKept()
}

func TestIfTheBucketIsEmptiedTheDataCanBeSavedFromTheHaltedNodes(t *testing.T) {
	s := startQuick(t, 3, "--recent-bytes", "1") // as if they had run for long
	s.awaitThreeVoters()
	large := strings.Repeat("large", 1000)
	s.confirmed["large"] = s.put(s.Nodes()[0], "large", large)
	s.writeSome("early")
	s.awaitFlush()
	asRoot := func(endpoints ...string) *clientv3.Client {
		var c *clientv3.Client
		s.must(cluster.Await(s.ctx, "root to sign in", func(context.Context) (err error) {
			c, err = clientv3.New(clientv3.Config{Context: s.ctx, Endpoints: endpoints, Username: "root", Password: "secret", Logger: zap.NewNop()})
			return err
		}))
		t.Cleanup(func() { c.Close() })
		return c
	}
	c := clustertest.Client(t, s.Endpoints()...)
	_, err := c.UserAdd(s.ctx, "root", "secret")
	s.must(err)
	_, err = c.UserGrantRole(s.ctx, "root", "root")
	s.must(err)
	_, err = c.AuthEnable(s.ctx)
	s.must(err)
	for _, n := range s.Nodes() {
		_, err := asRoot(n.ClientAddress).Get(s.ctx, "large") // so that it has caught up
		s.must(err)
	}

	s.replaceHead(nil)
	s.awaitHalt(head.Missing)
	s.awaitSavedLogs()
	for name := range s.download() {
		if !strings.HasPrefix(name, "nodes/") {
			s.must(cluster.Await(s.ctx, "a deletion", func(ctx context.Context) error { return s.objects.Delete(ctx, name) }))
		}
	}
	if said, err := s.cairn("", "recover", "--yes"); err == nil || !strings.Contains(said, "snapshot save") {
		t.Fatalf("recover did not refuse: %v", err)
	}

	var clients []*clientv3.Client
	for _, n := range s.Nodes() {
		clients = append(clients, asRoot(n.ClientAddress))
	}
	if kv := s.awaitWholeSnapshot(clients...).Get([]byte("large")); kv == nil || string(kv.Value.Bytes()) != large {
		t.Errorf("the large value is saved as %v", kv)
	}
}

func TestARestoreToATimeRefusesUnlessTheBucketHasAllThatWasConfirmedByThen(t *testing.T) {
	s := startQuick(t, 3)
	restoreNow := func(prefix string) (string, error) {
		to := strings.Replace(s.BucketURL(), "/"+cluster.Prefix+"?", "/"+prefix+"?", 1)
		return s.cairn("", "restore", "--to", to, "--time", time.Now().Format(time.RFC3339Nano))
	}
	s.awaitThreeVoters()
	s.writeSome("early")
	// No later entry shows that an idle cluster has flushed everything. Only its head can.
	s.must(cluster.Await(s.ctx, "a restore", func(context.Context) error {
		said, err := restoreNow("idle")
		if err == nil && !strings.Contains(said, "holds 10 keys") {
			t.Error("the restore of an idle cluster lacks keys")
		}
		return err
	}))

	s.strandWrites()
	if said, err := restoreNow("stranded"); err == nil || !strings.Contains(said, "only the disks of") {
		t.Errorf("the restore was not refused, though the bucket lacks confirmed writes: %v", err)
	}
	for _, command := range []string{"restore", "backup"} {
		if said, err := s.cairn("", command, "--to", "file://"+t.TempDir()); err == nil || !strings.Contains(said, "only the disks of") {
			t.Errorf("cairn %s with no moment did not fail: %v", command, err)
		}
	}
	if said, err := s.cairn("", "restore", "--to", "file://"+t.TempDir(), "--accept-loss"); err != nil || !strings.Contains(said, "holds 10 keys") {
		t.Errorf("with --accept-loss it ended with %v", err)
	}
}

func TestRecoverRefusesWhileAnEmptyNodeUnderTheMissingNameWouldDo(t *testing.T) {
	s := startQuick(t, 3, "--flush-interval", "1h", "--leader-timeout", "2s")
	s.awaitThreeVoters()
	s.writeSome("unflushed")
	for _, n := range s.Nodes() {
		n.Pause() // lest it take over
	}
	for _, n := range s.Nodes() {
		n.Kill()
	}
	last, err := s.Head(s.ctx)
	s.must(err)
	gone := s.Nodes()[slices.IndexFunc(s.Nodes(), func(n *cluster.Node) bool { return last.Voters.Names(n.Name) })]
	s.must(gone.WipeDisk())
	for _, n := range s.Others(gone) {
		s.must(n.Start())
	}
	// A node that is slow to start has saved no log, so the command is run until both have, and never confirmed.
	s.must(cluster.Await(s.ctx, "both nodes to save their logs", func(context.Context) error {
		said, _ := s.cairn("no\n", "recover", assumeStopped, giveUp(gone))
		if strings.Contains(said, "Type yes") {
			t.Fatal("recover did not refuse")
		}
		return mustMention(said, "--name of each of ["+gone.Name+"]")
	}))
	s.must(gone.Start())
	s.requireAllKept()
	if h, err := s.Head(s.ctx); err != nil || h.Recovered != 0 {
		t.Errorf("there was a recovery: %v", err)
	}
}

var consentFile = regexp.MustCompile(`create the file (\S+)`)

// saveFrom returns the state in a snapshot that c's node saves.
func (s *lossScene) saveFrom(c *clientv3.Client) (*store.State, error) {
	stream, err := c.Snapshot(s.ctx)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(stream)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(s.t.TempDir(), "snapshot.db")
	s.must(os.WriteFile(path, data, 0o600))
	return etcdsnap.Read(s.ctx, path, etcdsnap.ReadOptions{Logger: slog.New(slog.DiscardHandler)})
}

// awaitWholeSnapshot asks each client in turn until one saves a snapshot, which must have every confirmed write.
func (s *lossScene) awaitWholeSnapshot(clients ...*clientv3.Client) (saved *store.State) {
	s.must(cluster.Await(s.ctx, "a snapshot", func(context.Context) (err error) {
		saved, err = s.saveFrom(clients[0])
		clients = append(clients[1:], clients[0])
		return err
	}))
	for key, revision := range s.confirmed {
		if kv := saved.Get([]byte(key)); kv == nil || kv.ModRevision != revision {
			s.t.Errorf("%s was confirmed at revision %d, and is saved as %v", key, revision, kv)
		}
	}
	return saved
}

func TestAHaltedNodeThatMayLackConfirmedWritesSavesNoSnapshotUnlessToldTo(t *testing.T) {
	t.Parallel()
	s := newLossScene(t, cluster.Config{Nodes: 3, Proxies: true, EmulatorFlags: quickBucket, Flags: []string{"--leader-timeout", "2s"}})
	s.awaitThreeVoters()
	leader, err := s.Leader(s.ctx)
	s.must(err)
	laggard := s.Others(leader)[0]
	behind := clustertest.Client(t, laggard.ClientAddress)
	s.must(cluster.Await(s.ctx, "a write", func(ctx context.Context) error { return s.write(ctx, behind, "early") }))
	s.Isolate(laggard)
	s.must(s.Emulator().SetClient(s.ctx, laggard.Name, emulator.Settings{Outage: emulator.OutageErrors}))
	others := s.Others(laggard)
	ahead := []*clientv3.Client{clustertest.Client(t, others[0].ClientAddress), clustertest.Client(t, others[1].ClientAddress)}
	s.must(cluster.Await(s.ctx, "a write", func(ctx context.Context) error { return s.write(ctx, ahead[0], "late") }))
	s.spoilHead()
	s.must(s.Emulator().ResetClient(s.ctx, laggard.Name))
	s.awaitHalt(head.Damaged)
	awaitRefusal := func(reason string) (refusal string) {
		s.must(cluster.Await(s.ctx, "a refusal", func(context.Context) error {
			saved, err := s.saveFrom(behind)
			if err == nil {
				t.Fatalf("the snapshot has the last confirmed write as %v", saved.Get([]byte("late")))
			}
			refusal = err.Error()
			return mustMention(refusal, reason)
		}))
		return refusal
	}
	unheard := awaitRefusal("cannot tell")
	s.Heal()
	awaitRefusal("reaches further")
	s.awaitWholeSnapshot(ahead...)

	for _, n := range others {
		n.Kill()
	}
	consent := consentFile.FindStringSubmatch(unheard)
	s.must(os.WriteFile(consent[1], nil, 0o600))
	delete(s.confirmed, "late")
	s.awaitWholeSnapshot(behind)
}

func TestANodeThatHaltsBeforeItHasHadALeaderStillSavesASnapshot(t *testing.T) {
	s := startQuick(t, 3)
	s.writeSome("early")
	s.strandWrites()
	// After a crash the other two wait for it.
	gone, logged := s.Nodes()[0], map[*cluster.Node]int{}
	awaitLogs := func(line string) {
		for n, before := range logged {
			s.must(cluster.Await(s.ctx, line, func(context.Context) error { return mustMention(n.Log()[before:], line) }))
		}
	}
	for _, n := range s.Others(gone) {
		logged[n] = len(n.Log())
		s.must(n.Start())
	}
	awaitLogs("restored from the bucket")
	for name := range s.download() {
		if !strings.HasPrefix(name, "nodes/") {
			s.must(cluster.Await(s.ctx, "a deletion", func(ctx context.Context) error { return s.objects.Delete(ctx, name) }))
		}
	}
	awaitLogs("this node has stopped serving")

	var c *clientv3.Client
	survivors := s.Others(gone)
	s.must(cluster.Await(s.ctx, "a node that doubts only "+gone.Name, func(context.Context) error {
		slices.Reverse(survivors)
		c = clustertest.Client(t, survivors[0].ClientAddress)
		_, err := s.saveFrom(c)
		if refusal := fmt.Sprint(err); strings.Contains(refusal, "cannot tell what ["+gone.Name+"]") {
			return os.WriteFile(consentFile.FindStringSubmatch(refusal)[1], nil, 0o600)
		}
		return fmt.Errorf("got %v", err)
	}))
	s.awaitWholeSnapshot(c)
	ctx, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	if _, err := c.Get(ctx, "early0", clientv3.WithSerializable()); err == nil {
		t.Error("it answered a read without having caught up")
	}
}

// The bucket alone had the last write, and the node that knows of it never got to restore it.
func TestAHaltedNodeSavesNoSnapshotThatFallsShortOfAHeadThatAnotherHasSeen(t *testing.T) {
	t.Parallel()
	s := newLossScene(t, cluster.Config{Nodes: 2, Replicas: 1, Proxies: true, EmulatorFlags: quickBucket, Flags: []string{"--leader-timeout", "2s"}})
	leader, err := s.Leader(s.ctx)
	s.must(err)
	laggard := s.Others(leader)[0]
	behind, ahead := clustertest.Client(t, laggard.ClientAddress), clustertest.Client(t, leader.ClientAddress)
	s.must(cluster.Await(s.ctx, "a write", func(ctx context.Context) error { return s.write(ctx, behind, "early") }))
	s.must(s.Emulator().SetClient(s.ctx, laggard.Name, emulator.Settings{Outage: emulator.OutageErrors}))
	s.Isolate(laggard)
	s.must(cluster.Await(s.ctx, "a write", func(ctx context.Context) error { return s.write(ctx, ahead, "late") }))
	s.must(leader.Stop(s.ctx))
	s.must(leader.WipeDisk())
	for name := range s.download() {
		if strings.HasPrefix(name, "chunks/") || strings.HasPrefix(name, "snapshots/") {
			s.must(cluster.Await(s.ctx, "a deletion", func(ctx context.Context) error { return s.objects.Delete(ctx, name) }))
		}
	}
	logged := len(leader.Log())
	s.must(leader.Start())
	s.must(cluster.Await(s.ctx, "a start", func(context.Context) error { return mustMention(leader.Log()[logged:], "msg=starting") }))
	s.spoilHead()
	s.Heal()
	s.must(s.Emulator().ResetClient(s.ctx, laggard.Name))
	s.must(cluster.Await(s.ctx, "a refusal", func(context.Context) error {
		saved, err := s.saveFrom(behind)
		if err == nil && saved.Get([]byte("late")) == nil {
			t.Fatal("the snapshot lacks a confirmed write")
		}
		if refusal := fmt.Sprint(err); !strings.Contains(refusal, "may lack confirmed writes") || strings.Contains(refusal, "cannot tell") {
			return fmt.Errorf("got %v", err)
		}
		return nil
	}))
}

// A recordHider stands before the bucket, and fails the reads of one node's record until the head is next put.
type recordHider struct {
	bucket http.Handler
	node   atomic.Pointer[cluster.Node]
	also   atomic.Pointer[cluster.Node] // another, for as long
}

func (h *recordHider) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	isOf := func(n *cluster.Node) bool { return n != nil && strings.HasSuffix(r.URL.Path, "/"+n.Name) }
	if n := h.node.Load(); n != nil && r.Method == http.MethodGet && (isOf(n) || isOf(h.also.Load())) {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	h.bucket.ServeHTTP(w, r)
}

func (s *lossScene) newRecordHider() (_ *recordHider, bucketURL string) {
	target, err := url.Parse(s.EmulatorURL())
	s.must(err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	h := &recordHider{bucket: proxy}
	proxy.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.Method == http.MethodPut && strings.HasSuffix(r.Request.URL.Path, "/head") && r.StatusCode == http.StatusOK {
			h.node.Store(nil)
		}
		return nil
	}
	server := httptest.NewServer(h)
	s.t.Cleanup(func() {
		server.Listener.Close()
		server.CloseClientConnections()
	})
	return h, strings.Replace(s.BucketURL(), s.EmulatorURL(), server.URL, 1)
}

// A bid lands on a head that was put back. Its winner halts before it confirms anything, but its log ends in a later epoch than the true one.
func TestNeitherASnapshotNorARecoveryKeepsABranchThatBeganOnAHeadThatWasPutBack(t *testing.T) {
	t.Parallel()
	s := newLossScene(t, cluster.Config{Replicas: 3, Proxies: true, EmulatorFlags: append([]string{"--failure-rate", "0"}, quickBucket...), Flags: []string{"--leader-timeout", "2s"}})
	hider, bucketURL := s.newRecordHider()
	for range 3 {
		_, err := s.AddNode("--bucket", bucketURL)
		s.must(err)
	}
	s.awaitThreeVoters()
	s.writeSome("early")
	leader, err := s.Leader(s.ctx)
	s.must(err)
	others := s.Others(leader)
	for _, n := range others {
		s.must(s.Emulator().SetClient(s.ctx, n.Name, emulator.Settings{Outage: emulator.OutageErrors}))
	}
	leader.Pause()
	s.Isolate(leader)
	older := s.readHead()
	leader.Resume()
	alone := clustertest.Client(t, leader.ClientAddress)
	s.must(cluster.Await(s.ctx, "a write", func(ctx context.Context) error { return s.write(ctx, alone, "late") }))

	leader.Pause()
	s.replaceHead(older)
	hider.node.Store(leader)
	defer time.AfterFunc(15*time.Second, func() { hider.node.Store(nil) }).Stop() // a node that has stalled reads the records first
	for _, n := range others {
		s.must(s.Emulator().ResetClient(s.ctx, n.Name))
	}
	for _, n := range others {
		s.must(cluster.Await(s.ctx, n.Name+" to halt", func(context.Context) error { return mustMention(n.Log(), string(head.RolledBack)) }))
	}
	leader.Resume()
	s.Heal()
	s.awaitHalt(head.RolledBack)
	s.awaitWholeSnapshot(clustertest.Client(t, others[0].ClientAddress), clustertest.Client(t, others[1].ClientAddress), alone)
	s.recover()
	s.requireAllKept()
}

// As above, but the leader has found a new voter, and dies before that has heard that their write is committed.
func TestAHaltedNodeWithAConfirmedWriteDoesNotSendTheOperatorToASecondWinner(t *testing.T) {
	t.Parallel()
	s := newLossScene(t, cluster.Config{Replicas: 3, Proxies: true, EmulatorFlags: append([]string{"--failure-rate", "0"}, quickBucket...), Flags: []string{"--leader-timeout", "2s"}})
	hider, bucketURL := s.newRecordHider()
	for range 3 {
		_, err := s.AddNode("--bucket", bucketURL)
		s.must(err)
	}
	s.awaitThreeVoters()
	s.writeSome("early")
	s.awaitFlush()
	leader, err := s.Leader(s.ctx)
	s.must(err)
	others := s.Others(leader)
	voter, err := s.AddNode()
	s.must(err)
	s.must(voter.AwaitReady(s.ctx))
	for _, n := range others {
		s.must(s.Emulator().SetClient(s.ctx, n.Name, emulator.Settings{Outage: emulator.OutageErrors}))
	}
	leader.Pause()
	s.Isolate(leader, voter)
	older := s.readHead()
	leader.Resume()
	pair, err := s.AwaitHead(s.ctx, "two voters", func(h head.Head) bool { return len(h.Voters) == 2 && h.Voters.Names(voter.Name) })
	s.must(err)
	_, err = s.AwaitHead(s.ctx, "a renewal", func(h head.Head) bool { return h.Counter > pair.Counter })
	s.must(err)

	toLeader, confirmed := clustertest.Client(t, leader.ClientAddress), make(chan error)
	_, err = toLeader.Get(s.ctx, "early0")
	s.must(err)
	s.must(s.Emulator().SetClient(s.ctx, leader.Name, emulator.Settings{Outage: emulator.OutageErrors}))
	voter.Pause()
	ctx, cancel := context.WithTimeout(s.ctx, 10*time.Second)
	defer cancel()
	go func() { confirmed <- s.write(ctx, toLeader, "late") }()
	time.Sleep(300 * time.Millisecond)
	s.Cut(leader, voter)
	voter.Resume()
	if err := <-confirmed; err != nil {
		t.Skipf("this machine was too slow to send the write before the link was cut: %v", err)
	}
	s.replaceHead(older)
	leader.Kill()

	hider.also.Store(voter)
	hider.node.Store(leader)
	defer time.AfterFunc(15*time.Second, func() { hider.node.Store(nil) }).Stop()
	for _, n := range others {
		s.must(s.Emulator().ResetClient(s.ctx, n.Name))
	}
	left := append(others, voter)
	for _, n := range left {
		s.must(cluster.Await(s.ctx, n.Name+" to halt", func(context.Context) error { return mustMention(n.Log(), string(head.RolledBack)) }))
	}
	s.Heal()

	// The operator accepts the loss of what the leader had, on each node that finds no other fault.
	for _, n := range left {
		c, refusal := clustertest.Client(t, n.ClientAddress), ""
		s.must(cluster.Await(s.ctx, "the others to answer", func(context.Context) error {
			_, err := s.saveFrom(c)
			if refusal = fmt.Sprint(err); strings.Contains(refusal, "cannot tell") {
				return mustMention(refusal, "what ["+leader.Name+"] have")
			}
			return mustMention(refusal, "may lack confirmed writes")
		}))
		if !strings.Contains(refusal, "cannot tell") {
			if n == voter {
				t.Errorf("the node that has the write says: %s", refusal)
			}
			continue
		}
		_, path, _ := strings.Cut(refusal, "create the file ")
		s.must(os.WriteFile(strings.Fields(path)[0], nil, 0o600))
		s.awaitWholeSnapshot(c)
	}
}

func TestIfAChunkIsLostWithTheHeadTheKeysBeyondItCanBeSavedFromTheHaltedNodes(t *testing.T) {
	s := startQuick(t, 3, "--recent-bytes", "1") // as if they had run for long
	s.awaitThreeVoters()
	s.writeSome("early")
	s.awaitFlush()
	before := s.download()
	s.writeSome("in the gap")
	s.awaitFlush()
	gap := s.download()
	s.writeSome("late")
	s.awaitFlush()

	s.replaceHead(nil)
	s.awaitHalt(head.Missing)
	s.awaitSavedLogs()
	for name := range gap {
		if before[name] == nil && strings.Contains(name, "chunks/") {
			s.must(cluster.Await(s.ctx, "a deletion", func(ctx context.Context) error { return s.objects.Delete(ctx, name) }))
		}
	}
	if said, err := s.cairn("", "recover", "--yes"); err == nil || !strings.Contains(said, "snapshot save") {
		t.Fatalf("recover did not refuse: %v", err)
	}
	var clients []*clientv3.Client
	for _, n := range s.Nodes() {
		clients = append(clients, clustertest.Client(t, n.ClientAddress))
	}
	s.awaitWholeSnapshot(clients...)
}

func TestARestoreOfTheLastMomentWarnsUnlessItsSourceWasAtRestThroughout(t *testing.T) {
	s := startQuick(t, 1)
	node := s.Nodes()[0]
	// The destination is first written to once the source has been read.
	var meanwhile atomic.Pointer[func()]
	emulator, err := url.Parse(s.EmulatorURL())
	s.must(err)
	forward := httputil.NewSingleHostReverseProxy(emulator)
	gate := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if do := meanwhile.Load(); r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/head") && do != nil && meanwhile.CompareAndSwap(do, nil) {
			(*do)()
		}
		forward.ServeHTTP(w, r)
	}))
	defer gate.Close()
	restore := func(source string, warns bool, steps ...func() error) {
		do := func() {
			for _, step := range steps {
				if err := step(); err != nil {
					t.Error(err)
				}
			}
		}
		meanwhile.Store(&do)
		to := strings.NewReplacer("/"+cluster.Prefix+"?", "/"+source+"?", s.EmulatorURL(), gate.URL).Replace(s.BucketURL())
		if said, err := s.cairn("", "restore", "--to", to); err != nil || strings.Contains(said, "later writes stay there") != warns {
			t.Errorf("from a source that is %s: %v: %s", source, err, said)
		}
	}
	client := clustertest.Client(t, node.ClientAddress)
	write := func() error {
		return cluster.Await(s.ctx, "a write", func(ctx context.Context) error { return s.write(ctx, client, "late") })
	}
	stop := func() error { return node.Stop(s.ctx) }

	s.writeSome("early")
	restore("running", true, write)
	restore("stopping", true, write, stop)
	restore("started", true, node.Start, write, stop)
	restore("stopped", false)
}

func TestAHaltedNodeThatMayNotSaveItsLogDoesNotSayThatItHasLeft(t *testing.T) {
	s := startQuick(t, 1)
	s.writeSome("early")
	foreign, err := head.Decode(s.readHead())
	s.must(err)
	foreign.Cluster++
	s.replaceHead(foreign.Encode())
	s.awaitHalt(head.Replaced)
	if n := s.Nodes()[0]; n.Stop(s.ctx) == nil || !strings.Contains(n.Log(), "may need this node's disk") {
		t.Error("it stopped as if its disk could be thrown away")
	}
}

func TestAHaltedNodeWhosePrefixWasEmptiedDoesNotSayThatItHasLeft(t *testing.T) {
	s := startQuick(t, 1)
	s.writeSome("early")
	for name := range s.download() {
		s.must(cluster.Await(s.ctx, "a deletion", func(ctx context.Context) error { return s.objects.Delete(ctx, name) }))
	}
	s.replaceHead(nil)
	s.awaitHalt(head.Missing)
	if n := s.Nodes()[0]; n.Stop(s.ctx) == nil || !strings.Contains(n.Log(), "may need this node's disk") {
		t.Error("it stopped as if the bucket alone were enough")
	}
}

func TestAHaltedNodeDoesNotWaitForARecoveryThatWasKilled(t *testing.T) {
	s := startQuick(t, 1)
	n := s.Nodes()[0]
	s.writeSome("early")
	h, err := s.Head(s.ctx)
	s.must(err)
	s.must(n.Stop(s.ctx))
	left := head.Node{Member: head.Member{Name: "_recovery", Incarnation: 1}, PeerAddress: "127.0.0.1:1", Serial: 1, Seen: head.Mark{Cluster: h.Cluster}}
	a := archive.New(s.objects, archive.Options{})
	s.must(a.Retry(s.ctx, func() error { return a.PutNode(s.ctx, left) }))
	s.must(n.Start())
	s.writeSome("late")
	s.replaceHead(nil)
	s.awaitHalt(head.Missing)
	s.saveSnapshot()
}

// The bucket may refuse the nodes, and not the operator. A node that starts then waits, with its port open.
func TestNoRecoveryGoesOnWithoutANodeThatHasOnlyItsPortOpen(t *testing.T) {
	s := startQuick(t, 3)
	s.awaitThreeVoters()
	s.writeSome("early")
	for _, n := range s.Nodes() {
		n.Pause()
	}
	s.requireRefusal(unheard, "", "--yes")
	newest := s.readHead()
	s.replaceHead(nil)
	if said, err := s.cairn("", "recover", "--yes"); err == nil || !strings.Contains(said, unheard) {
		t.Fatalf("the head was rebuilt, or not for that reason: %v", err)
	}
	s.replaceHead(newest)
	for _, n := range s.Nodes() {
		n.Resume()
	}
	s.requireAllKept()
}
