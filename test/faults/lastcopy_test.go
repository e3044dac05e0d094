package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// A quiet cluster has no load, so no client leads it to any damage.
type quiet struct {
	*trial
	values map[string]string
	env    []string
}

// forgetful nodes keep only their newest entry in memory, and so cannot put a chunk back.
var forgetful = []string{"--recent-bytes", "1000"}

func beginQuiet(t *testing.T, flags ...string) quiet { return beginQuietWith(t, nil, flags...) }

// beginQuietWith gives variables to the nodes and the tools.
func beginQuietWith(t *testing.T, env []string, flags ...string) quiet {
	parallel(t)
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Env: env, Flags: append([]string{"--snapshot-bytes", "1GiB", "--leader-timeout", "5s"}, flags...)})
	q := quiet{&trial{T: t, cluster: c}, map[string]string{}, env}
	q.awaitAllVote()
	return q
}

// put gives each key a large value, and returns once the bucket has them.
func (q quiet) put(valueBytes int, keys ...string) {
	client := clustertest.Client(q.T, q.cluster.Endpoints()...)
	var revision int64
	for _, key := range keys {
		value := make([]byte, valueBytes)
		rand.Read(value)
		put, err := client.Put(q.patience(), key, string(value))
		q.must(err)
		q.values[key], revision = string(value), put.Header.Revision
	}
	q.awaitHead("a flush", func(h head.Head) bool { return h.Tip.Revision >= revision && h.InlineBytes() == 0 })
}

// files returns those of the objects that hold data.
func (q quiet) files() (files []string) {
	for _, folder := range []string{"chunks", "indexes", "snapshots"} {
		found, _ := filepath.Glob(q.cluster.ObjectPath(folder) + "*")
		files = append(files, found...)
	}
	if len(files) == 0 {
		q.Fatal("the bucket has no data")
	}
	return files
}

// expire does what a lifecycle rule would.
func (q quiet) expire() {
	for _, file := range q.files() {
		q.must(os.Remove(file))
	}
}

// rot damages a key's value wherever the bucket has it, so that no listing shows a change.
func (q quiet) rot(key string) {
	rotted := false
	for _, file := range q.files() {
		data, _ := os.ReadFile(file)
		if at := strings.Index(string(data), q.values[key][100:132]); at >= 0 {
			info, err := os.Stat(file)
			q.must(err)
			q.must(errors.Join(overwrite(file, at, []byte{^data[at]}), os.Chtimes(file, time.Time{}, info.ModTime())))
			rotted = true
		}
	}
	if !rotted {
		q.Fatal("no object has the value of", key)
	}
}

// stopAll stops the running nodes together, and returns how many did not exit with 0.
func (q quiet) stopAll() int64 {
	var unclean atomic.Int64
	together(q.cluster.Nodes(), func(n *cluster.Node) {
		if n.Running() && n.Stop(q.patience()) != nil {
			unclean.Add(1)
		}
	})
	return unclean.Load()
}

// requireAllInBucket starts the nodes on empty disks, and reads every value.
func (q quiet) requireAllInBucket() {
	together(q.cluster.Nodes(), (*cluster.Node).Kill)
	for _, n := range q.cluster.Nodes() {
		q.must(errors.Join(n.WipeDisk(), n.Start()))
	}
	q.must(q.cluster.AwaitReady(q.patience()))
	client := clustertest.Client(q.T, q.cluster.Endpoints()...)
	for key, value := range q.values {
		if got, err := client.Get(q.patience(), key); err != nil || len(got.Kvs) != 1 || string(got.Kvs[0].Value) != value {
			q.Fatalf("%s has lost its value: %v", key, err)
		}
	}
}

func (q quiet) cairn(ctx context.Context, args ...string) error {
	command := exec.CommandContext(ctx, q.cluster.Nodes()[0].Binary, args...)
	command.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID=tool", "AWS_SECRET_ACCESS_KEY=none", "AWS_EC2_METADATA_DISABLED=true")
	command.Env = append(command.Env, q.env...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func TestAQuietClusterReplacesWhatALifecycleRuleDeleted(t *testing.T) {
	q := beginQuiet(t, forgetful...)
	q.put(8000, "a", "b", "c")
	q.expire()
	q.awaitHead("a snapshot past the damage", func(h head.Head) bool { return len(h.Snapshots) > 0 })
	if q.stopAll() > 0 {
		t.Error("the stop was not clean")
	}
	q.requireAllInBucket()
}

func TestLostHistoryIsPutBackFromAFollowersMemory(t *testing.T) {
	q := beginQuiet(t)
	q.put(8000, "a", "b", "a")
	q.put(8000, "b")
	// A node that has restored has none of those entries.
	restarted := q.follower()
	q.must(errors.Join(restarted.Stop(q.patience()), restarted.Start()))
	q.awaitAllVote()
	q.must(cluster.Await(q.patience(), "it to lead", func(ctx context.Context) error {
		_, err := clustertest.Client(t, q.leader().ClientAddress).MoveLeader(ctx, etcdapi.MemberID(restarted.Name))
		return err
	}))
	q.leader()
	q.expire()
	ctx := q.patience() // one attempt's own time is too short for a command that makes dozens of requests
	q.must(cluster.Await(ctx, "the bucket to be whole", func(context.Context) error {
		if !strings.Contains(restarted.Log(), "put back a damaged chunk") {
			return errors.New("no chunk has been put back")
		}
		return q.cairn(ctx, "verify", "--bucket", q.cluster.BucketURL())
	}))
}

func TestNodesThatStopFirstRepairDamageThatNobodyHadNoticed(t *testing.T) {
	parallel(t)
	for name, story := range map[string]func(quiet){
		"deleted, and together": quiet.expire,
		"deleted with the identity": func(q quiet) {
			q.expire()
			files, _ := filepath.Glob(q.cluster.ObjectPath("identity/") + "*")
			if len(files) == 0 {
				q.Fatal("the bucket has no identity")
			}
			for _, file := range files {
				q.must(os.Remove(file))
			}
		},
		"rotten, and in turn": func(q quiet) {
			q.rot("a")
			q.must(q.leader().Stop(q.patience()))
			q.must(q.leader().Stop(q.patience()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			q := beginQuiet(t, forgetful...)
			q.put(8000, "a", "b", "c")
			if story(q); q.stopAll() > 0 {
				t.Error("the stop was not clean")
			}
			q.requireAllInBucket()
		})
	}
}

func TestTheOnlyNodeWithAValueRepairsItsRotBeforeItIsReplaced(t *testing.T) {
	q := beginQuiet(t, append([]string{"--memory-bytes", "512MiB"}, forgetful...)...)
	roomy := q.cluster.Nodes()[0]
	for _, n := range q.cluster.Others(roomy) {
		q.must(errors.Join(os.RemoveAll(valuesDir(n)), os.WriteFile(valuesDir(n), nil, 0o600)))
	}
	var ballast []string // fills the memory that their caches have left
	for i := range 40 {
		ballast = append(ballast, fmt.Sprint("ballast/", i))
	}
	q.put(1<<20, ballast...)
	q.put(8000, "a", "b", "c")
	q.rot("a")
	q.must(errors.Join(roomy.Stop(q.patience()), roomy.WipeDisk()))
	if len(q.head().Snapshots) == 0 {
		t.Fatal("it has left with the only copy")
	}
	q.stopAll()
	q.requireAllInBucket()
}

func TestNodesThatCannotRepairTheBucketSaySoAndSaveTheirKeys(t *testing.T) {
	q := beginQuiet(t, forgetful...)
	q.put(8000, "a", "b", "c")
	q.setBucket(func(s *emulator.Settings) { s.LatePutRate, s.LatePutDelay = 1, emulator.Exactly(time.Hour) })
	q.expire()
	q.requireSavedAtStop()
}

func TestWhatEncryptedNodesSaveIsEncryptedAndCanBeImported(t *testing.T) {
	q := beginQuietWith(t, []string{"CAIRN_ENCRYPTION_KEY_FILE=" + crypttest.File(t, "a")}, forgetful...)
	q.put(8000, "a", "b", "c")
	q.setBucket(func(s *emulator.Settings) { s.LatePutRate, s.LatePutDelay = 1, emulator.Exactly(time.Hour) })
	q.expire()
	if strings.Contains(string(q.requireSavedAtStop()), q.values["a"][100:132]) {
		t.Error("the file shows a value")
	}
}

func TestNodesSaveTheirKeysIfTheHeadHasGoneWithTheData(t *testing.T) {
	q := beginQuiet(t, forgetful...)
	q.put(8000, "a", "b", "c")
	q.expire()
	q.must(cluster.Await(q.patience(), "a node to halt", func(context.Context) error {
		_ = os.Remove(q.cluster.ObjectPath("head")) // again, in case a put was landing
		if !slices.ContainsFunc(q.cluster.Nodes(), func(n *cluster.Node) bool { return strings.Contains(n.Log(), head.Missing.Error()) }) {
			return errors.New("none has")
		}
		return nil
	}))
	q.requireSavedAtStop()
}

// requireSavedAtStop stops the nodes, and makes a new cluster of what one has saved, which it returns.
func (q quiet) requireSavedAtStop() (contents []byte) {
	if unclean := q.stopAll(); unclean != 3 {
		q.Errorf("only %d nodes failed", unclean)
	}
	var saved string
	for _, n := range q.cluster.Nodes() {
		if files, _ := filepath.Glob(filepath.Join(n.DataDir, "last-copy-*.db")); len(files) == 1 && strings.Contains(n.Log(), files[0]) {
			saved = files[0]
		}
	}
	if saved == "" {
		q.Fatal("no node has saved its keys, and said where")
	}
	contents, err := os.ReadFile(saved)
	q.must(err)
	q.setBucket(func(*emulator.Settings) {})
	anew := strings.Replace(q.cluster.BucketURL(), "/"+cluster.Prefix, "/anew", 1)
	q.must(q.cairn(q.patience(), "import", saved, "--bucket", anew))
	for _, n := range q.cluster.Nodes() {
		n.Flags = append(n.Flags, "--bucket", anew)
	}
	q.requireAllInBucket()
	return contents
}

func TestNoNodeIsReadyWhileTheBucketLacksWhatNoSnapshotCanReplace(t *testing.T) {
	q := beginQuiet(t, forgetful...)
	q.put(8000, "a", "b", "c")
	q.rot("a")
	for _, n := range q.cluster.Nodes() {
		q.must(os.RemoveAll(valuesDir(n)))
	}
	for _, n := range q.cluster.Nodes() {
		q.must(cluster.Await(q.patience(), "it to say what the bucket lacks", func(ctx context.Context) error {
			if _, err := n.Get(ctx, "/readyz"); !strings.Contains(fmt.Sprint(err), "no snapshot has been taken past it") {
				return fmt.Errorf("/readyz gives %v", err)
			}
			return nil
		}))
	}
	q.put(8000, "a", "b", "c") // they shared the block that rotted
	q.must(q.cluster.AwaitReady(q.patience()))
	q.stopAll()
	q.requireAllInBucket()
}

func TestTheLastNodeExitsCleanlyOnlyOnceItHasReadAllOfASlowBucket(t *testing.T) {
	parallel(t)
	for _, rotten := range []bool{false, true} {
		t.Run(fmt.Sprint("rotten: ", rotten), func(t *testing.T) {
			q := beginQuiet(t, forgetful...)
			for _, key := range []string{"a", "b", "c"} {
				q.put(1<<20, key)
			}
			last := q.leader()
			for _, n := range q.cluster.Others(last) {
				q.must(n.Stop(q.patience()))
			}
			if rotten {
				q.rot("c")
			}
			q.setBucket(func(s *emulator.Settings) { s.BytesPerSecond = 300_000 })
			err := last.Stop(q.patience())
			q.setBucket(func(*emulator.Settings) {})
			if err == nil {
				q.requireAllInBucket()
			} else if saved, _ := filepath.Glob(filepath.Join(last.DataDir, "last-copy-*.db")); !rotten || len(saved) != 1 {
				t.Errorf("it ended with %v, and saved %v", err, saved)
			}
		})
	}
}

func TestNodesThatAreKilledBeforeTheyNoticeDamageComeBackWithTheirKeys(t *testing.T) {
	q := beginQuiet(t, forgetful...)
	q.put(8000, "a", "b", "c")
	together(q.cluster.Nodes(), (*cluster.Node).Kill)
	q.expire()
	for _, n := range q.cluster.Nodes() {
		q.must(n.Start())
	}
	ctx, cancel := context.WithTimeout(q.patience(), 30*time.Second)
	defer cancel()
	q.must(q.cluster.AwaitReady(ctx))
}
