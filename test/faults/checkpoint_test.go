package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/checkpoint"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// smallAndForgetful nodes move entries from their logs to their checkpoints after 2 MiB.
var smallAndForgetful = append([]string{"--memory-bytes", "256MiB"}, forgetful...)

func checkpointFiles(n *cluster.Node, pattern string) []string {
	files, _ := filepath.Glob(filepath.Join(n.DataDir, checkpoint.Dir, pattern))
	return files
}

// outgrowLogs writes until no node's log has the first keys any more.
func (q quiet) outgrowLogs() {
	q.put(8000, "a", "b", "c")
	q.put(512<<10, slices.Repeat([]string{"ballast/0", "ballast/1", "ballast/2"}, 8)...)
	q.put(40, "small")
	q.must(cluster.Await(q.patience(), "every checkpoint to have a base and a trail", func(context.Context) error {
		for _, n := range q.cluster.Nodes() {
			if len(checkpointFiles(n, "*.meta")) == 0 || len(checkpointFiles(n, "*.trail")) == 0 {
				return fmt.Errorf("%s has %v", n, checkpointFiles(n, "*"))
			}
		}
		return nil
	}))
}

func (q quiet) killAll() { together(q.cluster.Nodes(), (*cluster.Node).Kill) }

// startAll returns once every node shows every value.
func (q quiet) startAll() {
	for _, n := range q.cluster.Nodes() {
		q.must(n.Start())
	}
	q.must(q.cluster.AwaitReady(q.patience()))
	for _, n := range q.cluster.Nodes() {
		client := clustertest.Client(q.T, n.ClientAddress)
		for key, value := range q.values {
			if got, err := client.Get(q.patience(), key); err != nil || len(got.Kvs) != 1 || string(got.Kvs[0].Value) != value {
				q.Fatalf("%s has lost the value of %s: %v", n, key, err)
			}
		}
	}
}

// requireMended waits for a snapshot past the damage, and then does without the disks.
func (q quiet) requireMended() {
	q.awaitHead("a snapshot", func(h head.Head) bool { return len(h.Snapshots) > 0 })
	q.must(q.cluster.AwaitReady(q.patience()))
	if q.stopAll() > 0 {
		q.Error("the stop was not clean")
	}
	q.requireAllInBucket()
}

func TestKilledNodesMendABucketThatHasLostEveryObject(t *testing.T) {
	parallel(t)
	for name, kill := range map[string]func(quiet){
		"just after a small write": func(q quiet) {
			q.put(10, "last")
			q.killAll()
		},
		"under load": func(q quiet) {
			confirmed := q.writeUntil(q.killAll)
			for key, value := range confirmed {
				q.values[key] = value
			}
		},
		"the leader first": func(q quiet) {
			q.leader().Kill()
			q.leader()
			q.put(8000, "a", "after")
			q.killAll()
		},
		"the leader's disk is lost too": func(q quiet) {
			leader := q.leader()
			for _, n := range q.cluster.Others(leader) { // each then has all that was written
				_, err := clustertest.Client(q.T, n.ClientAddress).Get(q.patience(), "a")
				q.must(err)
			}
			q.killAll()
			q.must(leader.WipeDisk())
		},
		"a second time": func(q quiet) {
			q.killAll()
			q.startAll()
			q.put(8000, "b", "after")
			q.killAll()
		},
	} {
		t.Run(name, func(t *testing.T) {
			q := beginQuiet(t, smallAndForgetful...)
			q.outgrowLogs()
			kill(q)
			q.expire()
			q.startAll()
			q.requireMended()
		})
	}
}

// writeUntil puts new keys of mixed sizes, calls stop amid them, and returns those that were confirmed.
func (q quiet) writeUntil(stop func()) map[string]string {
	ctx, cancel := context.WithCancel(q.patience())
	client, confirmed, enough := clustertest.Client(q.T, q.cluster.Endpoints()...), map[string]string{}, make(chan struct{})
	var mu sync.Mutex
	var writers sync.WaitGroup
	for w := range 8 {
		writers.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				key := fmt.Sprintf("load/%d/%d", w, i)
				value := strings.Repeat(key, 1+i%2*2000)
				if _, err := client.Put(ctx, key, value); err == nil {
					mu.Lock()
					if confirmed[key] = value; len(confirmed) == 600 {
						close(enough)
					}
					mu.Unlock()
				}
			}
		})
	}
	select {
	case <-enough:
	case <-ctx.Done():
		q.Error("too few writes were confirmed")
	}
	stop()
	cancel()
	writers.Wait()
	return confirmed
}

func TestAnEncryptedCheckpointKeepsLeasesAndUsersAndShowsNoKey(t *testing.T) {
	const secret = "a-key-of-which-nobody-must-know"
	q := beginQuietWith(t, []string{"CAIRN_ENCRYPTION_KEY_FILE=" + crypttest.File(t, "a")}, smallAndForgetful...)
	client := clustertest.Client(t, q.cluster.Endpoints()...)
	lease, err := client.Grant(q.patience(), 3600)
	q.must(err)
	_, putErr := client.Put(q.patience(), secret, "", clientv3.WithLease(lease.ID))
	_, roleErr := client.RoleAdd(q.patience(), "reader")
	_, userErr := client.UserAdd(q.patience(), "ann", "password")
	_, grantErr := client.UserGrantRole(q.patience(), "ann", "reader")
	q.must(errors.Join(putErr, roleErr, userErr, grantErr))
	q.outgrowLogs()
	q.killAll()
	for _, file := range checkpointFiles(q.cluster.Nodes()[0], "*") {
		if data, _ := os.ReadFile(file); strings.Contains(string(data), secret[:12]) {
			t.Error(file, "shows a key")
		}
	}
	q.expire()
	q.startAll()
	client = clustertest.Client(t, q.cluster.Endpoints()...)
	if left, err := client.TimeToLive(q.patience(), lease.ID, clientv3.WithAttachedKeys()); err != nil || left.TTL <= 0 || len(left.Keys) != 1 {
		t.Errorf("the lease is %v: %v", left, err)
	}
	if user, err := client.UserGet(q.patience(), "ann"); err != nil || len(user.Roles) != 1 {
		t.Errorf("the user is %v: %v", user, err)
	}
	q.requireMended()
}

func TestACheckpointThatRotsHangsOrIsAnotherClustersCostsNoAnswer(t *testing.T) {
	q := beginQuiet(t, smallAndForgetful...)
	other := quiet{&trial{T: t, cluster: clustertest.Start(t, cluster.Config{Nodes: 1, Flags: smallAndForgetful})}, map[string]string{}, nil}
	other.outgrowLogs()
	other.killAll()
	q.outgrowLogs()
	q.put(8000, "a")
	q.killAll()
	nodes := q.cluster.Nodes()
	for _, file := range checkpointFiles(nodes[0], "*.trail") {
		q.must(overwrite(file, 20, []byte("rot")))
	}
	for _, file := range checkpointFiles(nodes[1], "*.meta") { // nobody ever writes to these pipes
		q.must(errors.Join(os.Remove(file), syscall.Mkfifo(file, 0o600)))
	}
	folder := filepath.Join(nodes[2].DataDir, checkpoint.Dir)
	q.must(errors.Join(os.RemoveAll(folder), os.CopyFS(folder, os.DirFS(filepath.Join(other.cluster.Nodes()[0].DataDir, checkpoint.Dir)))))
	began := time.Now()
	q.startAll()

	// Each has soon written a sound one.
	q.must(cluster.Await(q.patience(), "new checkpoints", func(context.Context) error {
		for _, n := range nodes {
			for _, file := range checkpointFiles(n, "*.meta") {
				if info, err := os.Stat(file); err != nil || info.ModTime().Before(began) {
					return fmt.Errorf("%s is still there", file)
				}
			}
		}
		return nil
	}))
	q.put(8000, "b")
	q.killAll()
	q.expire()
	q.startAll()
}

func TestANodeThatIsStoppedAsItStartsDoesNotExitCleanlyWithTheOnlyCheckpoint(t *testing.T) {
	q := beginQuiet(t, forgetful...)
	q.put(40, "a", "b", "c") // so that no disk has a cache of values
	holder := q.follower()
	q.must(holder.Stop(q.patience()))
	q.killAll()
	q.expire()
	q.must(q.cluster.Emulator().SetClient(q.patience(), holder.Name, emulator.Settings{Latency: emulator.Exactly(200 * time.Millisecond)}))
	earlier := len(holder.Log())
	q.must(holder.Start())
	q.must(cluster.Await(q.patience(), "it to start", func(context.Context) error {
		if !strings.Contains(holder.Log()[earlier:], "dividing the memory") {
			return errors.New("it has not")
		}
		return nil
	}))
	if holder.Stop(q.patience()) == nil {
		t.Error("it has exited with 0, though the bucket has lost the keys that its disk has")
	}
}
