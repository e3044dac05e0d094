package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/s3"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/wal"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/known"
)

func TestMain(m *testing.M) {
	// The tests reach the emulator themselves, and must not look for real credentials.
	os.Setenv("AWS_ACCESS_KEY_ID", "operator")
	os.Setenv("AWS_SECRET_ACCESS_KEY", "none")
	os.Exit(m.Run())
}

// A lossScene is a cluster whose head a test takes away, and the writes that it has confirmed.
type lossScene struct {
	*scene
	objects bucket.Bucket

	mu        sync.Mutex       // guards confirmed
	confirmed map[string]int64 // revisions, by key

	headDelay time.Duration // of each request for the head that comes by the name of startBehindAName
}

func startLoss(t *testing.T, replicas int, flags ...string) *lossScene {
	t.Parallel()
	return newLossScene(t, cluster.Config{Nodes: replicas, Replicas: replicas, Flags: flags})
}

func newLossScene(t *testing.T, config cluster.Config) *lossScene {
	s := &lossScene{scene: &scene{t: t}, confirmed: map[string]int64{}}
	config.Flags = append([]string{"--lease", "3s"}, config.Flags...)
	s.begin(config)
	var err error
	s.objects, err = s3.Open(s.ctx, s.BucketURL())
	s.must(err)
	return s
}

func (s *lossScene) write(ctx context.Context, c *clientv3.Client, key string) error {
	response, err := c.Put(ctx, key, strings.Repeat("v", 100))
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.confirmed[key] = response.Header.Revision
	}
	return err
}

func (s *lossScene) writeSome(prefix string) {
	c := clustertest.Client(s.t, s.Endpoints()...)
	for i := range 10 {
		s.must(cluster.Await(s.ctx, "a write", func(ctx context.Context) error { return s.write(ctx, c, fmt.Sprint(prefix, i)) }))
	}
}

// keepWriting has clients write to every node until it is told to stop.
func (s *lossScene) keepWriting() (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	var writers sync.WaitGroup
	for _, n := range s.Nodes() {
		c := clustertest.Client(s.t, n.ClientAddress)
		writers.Go(func() {
			for i, pace := 0, time.Tick(5*time.Millisecond); ctx.Err() == nil; i++ {
				<-pace
				_ = s.write(ctx, c, fmt.Sprint(n.Name, "/", i)) // only what is confirmed must be kept
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
	}
}

// requireAllKept checks each confirmed write, and that no revision confirmed two.
func (s *lossScene) requireAllKept() {
	s.t.Helper()
	s.writeSome("after")
	response, err := clustertest.Client(s.t, s.Endpoints()...).Get(s.ctx, "", clientv3.WithPrefix())
	s.must(err)
	stored, used := map[string]int64{}, map[int64]string{}
	for _, kv := range response.Kvs {
		stored[string(kv.Key)] = kv.ModRevision
	}
	for key, revision := range s.confirmed {
		if stored[key] != revision || used[revision] != "" {
			s.t.Fatalf("%s was confirmed at revision %d, and is at %d; also confirmed there: %q", key, revision, stored[key], used[revision])
		}
		used[revision] = key
	}
	s.verify()
}

// The emulator fails some requests, the test's own among them.

func (s *lossScene) readHead() (data []byte) {
	s.must(cluster.Await(s.ctx, "a read of the head", func(ctx context.Context) (err error) {
		if data, _, err = s.objects.Get(ctx, "head"); errors.Is(err, bucket.ErrNotFound) {
			return nil
		}
		return err
	}))
	return data
}

// replaceHead deletes it, given nil.
func (s *lossScene) replaceHead(data []byte) {
	s.must(cluster.Await(s.ctx, "the head to be replaced", func(ctx context.Context) error {
		if data == nil {
			return s.objects.Delete(ctx, "head")
		}
		_, err := s.objects.Put(ctx, "head", data, bucket.Condition{})
		return err
	}))
}

func (s *lossScene) awaitHalt(loss head.Loss) {
	s.t.Helper()
	for _, n := range s.Nodes() {
		s.must(cluster.Await(s.ctx, n.Name+" to say that "+string(loss), func(ctx context.Context) error {
			_, err := n.Get(ctx, "/readyz")
			if !strings.Contains(fmt.Sprint(err), string(loss)) || !strings.Contains(n.Log(), string(loss)) {
				return fmt.Errorf("/readyz says %v", err)
			}
			return nil
		}))
	}
}

func (s *lossScene) requireNoStart(n *cluster.Node, loss head.Loss) {
	s.t.Helper()
	before := len(n.Log())
	s.must(n.Start())
	if err, said := n.AwaitExit(s.ctx), n.Log()[before:]; err == nil || !strings.Contains(said, string(loss)) || !strings.Contains(said, "cairn recover") {
		s.t.Fatalf("%s ended with %v, having said:\n%s", n, err, said)
	}
}

func (s *lossScene) startAll() {
	for _, n := range s.Nodes() {
		s.must(n.Start())
	}
}

// eachLoss runs a story for each way to lose the head, with voters and without.
func eachLoss(t *testing.T, story func(s *lossScene, loss head.Loss, lose func())) {
	t.Parallel()
	for name, loss := range map[string]head.Loss{"missing": head.Missing, "rolled back": head.RolledBack} {
		for _, replicas := range []int{1, 3} {
			t.Run(fmt.Sprint(name, " of ", replicas), func(t *testing.T) {
				s := startLoss(t, replicas)
				s.writeSome("early")
				var old []byte
				if loss == head.RolledBack {
					old = s.readHead()
				}
				s.writeSome("late")
				s.awaitFlush()
				story(s, loss, func() { s.replaceHead(old) })
			})
		}
	}
}

// awaitFlush waits for two more heads, so that the nodes know of the first.
func (s *lossScene) awaitFlush() {
	flushed, err := s.AwaitHead(s.ctx, "a flush", func(h head.Head) bool { return h.Tip.Revision > int64(len(s.confirmed)) })
	s.must(err)
	_, err = s.AwaitHead(s.ctx, "a renewal", func(h head.Head) bool { return h.Counter > flushed.Counter })
	s.must(err)
}

func TestRunningNodesStopForALostHeadAndRecoveryLosesNothing(t *testing.T) {
	eachLoss(t, func(s *lossScene, loss head.Loss, lose func()) {
		stop := s.keepWriting()
		s.writeSome("busy")
		lose()
		s.awaitHalt(loss)
		stop()
		stranger, err := s.NewNode()
		s.must(err)
		s.requireNoStart(stranger, loss)
		s.recover(string(loss), "n0 saved its log")
		s.must(stranger.Start())
		s.requireAllKept()
	})
}

func TestRestartedNodesRefuseALostHeadAndRecoveryLosesNothing(t *testing.T) {
	eachLoss(t, func(s *lossScene, loss head.Loss, lose func()) {
		s.writeSome("unflushed")
		for _, n := range s.Nodes() {
			n.Kill()
		}
		lose()
		for _, n := range s.Nodes() {
			s.requireNoStart(n, loss)
		}
		if said, _ := s.cairn("", "verify"); !strings.Contains(said, string(loss)) {
			s.t.Error("cairn verify did not say so")
		}
		s.recover(string(loss), "n0 saved its log")
		s.startAll()
		s.requireAllKept()
	})
}

func TestNodesGoOnWhenTheNewestHeadIsPutBack(t *testing.T) {
	s := startLoss(t, 3)
	s.writeSome("early")
	s.awaitFlush()
	var newest []byte
	// A put that lands between the read and the damage would make this an older one.
	s.must(cluster.Await(s.ctx, "the head to stand still", func(ctx context.Context) error {
		data, etag, err := s.objects.Get(ctx, "head")
		if newest = data; err == nil {
			_, err = s.objects.Put(ctx, "head", data[1:], bucket.Condition{ETag: etag})
		}
		return err
	}))
	s.awaitHalt(head.Damaged)
	s.replaceHead(newest)
	s.requireAllKept()
}

// A disk remembers a bounded number of processes. A supervisor may restart a node
// thousands of times before the head is put back, and a takeover then needs the disk
// to remember the process that voted.
func TestAStartThatIsRefusedTakesNoPlaceAmongTheProcessesThatADiskRemembers(t *testing.T) {
	s := startLoss(t, 1)
	n := s.Nodes()[0]
	s.writeSome("early")
	voter, err := s.Head(s.ctx)
	s.must(err)
	n.Kill()
	s.replaceHead(nil)
	s.requireNoStart(n, head.Missing)
	s.requireNoStart(n, head.Missing)
	log, found, err := wal.Open(wal.OS, n.DataDir, wal.Options{Node: n.Name, Incarnation: 1})
	s.must(err)
	s.must(log.Close())
	if want := []entry.Incarnation{voter.Holder.Incarnation, 1}; !slices.Equal(found.Incarnations, want) {
		t.Errorf("the disk remembers %v, not %v", found.Incarnations, want)
	}
}

func TestAHeadIsRebuiltFromTheObjectsAloneAndNoClusterIsFoundedOverThem(t *testing.T) {
	s := startLoss(t, 1, "--snapshot-bytes", "1")
	n := s.Nodes()[0]
	for i := range 4 {
		s.writeSome(fmt.Sprint(i, "/"))
	}
	s.must(n.Stop(s.ctx))
	s.must(n.WipeDisk())
	s.replaceHead(nil)
	s.requireNoStart(n, head.Missing)
	if s.readHead() != nil {
		t.Fatal("a cluster was founded")
	}
	s.recover("from the bucket alone")
	s.startAll()
	s.requireAllKept()
}

// The guide advises an empty node under the name of one that is gone. This one had only hung.
func TestANodeThatWasReplacedUnderItsOwnNameServesNothingOnAHeadThatIsPutBack(t *testing.T) {
	s := startLoss(t, 1)
	old := s.Nodes()[0]
	s.writeSome("early")
	old.Pause()
	heir, err := s.NewNode("--name", old.Name)
	s.must(err)
	last := s.readHead()
	s.must(heir.Start())
	toHeir := clustertest.Client(t, heir.ClientAddress)
	s.must(cluster.Await(s.ctx, "a write", func(ctx context.Context) error { return s.write(ctx, toHeir, "by the heir") }))
	heir.Kill()
	s.replaceHead(last)

	old.Resume()
	toOld := clustertest.Client(t, old.ClientAddress)
	s.must(cluster.Await(s.ctx, "a halt", func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if r, err := toOld.Get(ctx, "by the heir"); err == nil {
			t.Fatalf("it answered a read at revision %d", r.Header.Revision)
		}
		if s.write(ctx, toOld, "by the old one") == nil {
			t.Fatal("it confirmed a write")
		}
		if !strings.Contains(old.Log(), string(head.RolledBack)) {
			return errors.New("it has not halted")
		}
		return nil
	}))
	if said, _ := s.cairn("", "verify"); !strings.Contains(said, string(head.RolledBack)) {
		t.Errorf("the bucket no longer shows the loss: %s", said)
	}
}

// Without voters nobody can say whether a head that has been stored again is the newest.
func TestALeaderWithoutVotersServesNothingOnAHeadThatIsPutAgainWithTheRecords(t *testing.T) {
	known.SlowBug(t, "unshown-N11", "it answered a read")
	s := startLoss(t, 1)
	old := s.Nodes()[0]
	s.writeSome("early")
	old.Pause()
	older := s.download()
	maps.DeleteFunc(older, func(name string, _ []byte) bool { return name != "head" && !strings.HasPrefix(name, "nodes/") })
	heir, err := s.AddNode("--name", old.Name)
	s.must(err)
	toHeir := clustertest.Client(t, heir.ClientAddress)
	s.must(cluster.Await(s.ctx, "a write", func(ctx context.Context) error { return s.write(ctx, toHeir, "by the heir") }))
	heir.Kill()
	s.upload(older)

	old.Resume()
	ctx, cancel := context.WithTimeout(s.ctx, 20*time.Second)
	defer cancel()
	if r, err := clustertest.Client(t, old.ClientAddress).Get(ctx, "by the heir"); err == nil && r.Count == 0 {
		t.Errorf("it answered a read at revision %d", r.Header.Revision)
	}
}
