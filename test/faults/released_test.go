package faults

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// -released tries an upgrade from a crash under load, which the fixtures of test/upgrade cannot. It is off because it needs
// a second binary. Give it after a change to the names of chunks. See journal/970-trying-the-stores.md.
var released = flag.String("released", "", "the cairn binary of v0.4.0, whose chunks are in no folders")

// crashRelease kills a cluster of v0.4.0 once it has put chunks, on both sides of a folder's boundary, that no head names.
// It returns the last entry in them, and leaves the nodes ready to start as this build.
func crashRelease(t *testing.T, s setup, first ...func(*trial)) (_ *trial, uploaded entry.Index) {
	if *released == "" {
		t.Skip("give -released")
	}
	binary, err := cluster.Build()
	s.binary = filepath.Join(t.TempDir(), "cairn") // the release, but for its emulator, which lacks settings that a trial sends
	script := fmt.Sprintf("#!/bin/sh\n[ $1 = emulator ] && exec %q \"$@\"\nexec %q \"$@\"\n", binary, *released)
	if err = errors.Join(err, os.WriteFile(s.binary, []byte(script), 0o700)); err != nil {
		t.Fatal(err)
	}
	s.flags = append(s.flags, "--chunk-bytes", "8192", "--lease", "15s")
	tr := begin(t, s)
	for _, do := range first {
		do(tr)
	}
	for tries := 0; ; tries++ {
		tr.awaitHead("the end of a folder", func(h head.Head) bool { return h.Tip.Index%objname.FolderEntries > 650 })
		// Only the head, and nodes' records, are written twice.
		tr.setBucket(func(s *emulator.Settings) { s.NameInterval = emulator.Exactly(time.Hour) })
		crossed := func() bool {
			return tr.lastChunk().First/objname.FolderEntries > (tr.head().Tip.Index+1)/objname.FolderEntries
		}
		for began := time.Now(); !crossed() && time.Since(began) < 8*time.Second; {
			time.Sleep(100 * time.Millisecond)
		}
		together(tr.cluster.Nodes(), (*cluster.Node).Pause)
		tip, last := tr.head().Tip.Index, tr.lastChunk()
		if crossed() {
			t.Logf("the head ends at entry %d, and the chunks at %d", tip, last.Last)
			uploaded = last.Last
			break
		}
		if tr.mend(); tries == 3 {
			t.Fatalf("the head ends at entry %d, and the last chunk is %+v", tip, last)
		}
	}
	for _, n := range tr.cluster.Nodes() {
		n.Kill()
		n.Binary = binary
	}
	tr.setBucket(func(*emulator.Settings) {})
	return tr, uploaded
}

// objects returns the names that match a pattern of [path.Match], in order.
func (tr *trial) objects(pattern string) (names []string) {
	files, err := os.ReadDir(filepath.Dir(tr.cluster.ObjectPath(objname.Head)))
	tr.must(err)
	for _, file := range files {
		key, _ := url.PathUnescape(file.Name())
		name := strings.TrimPrefix(key, cluster.Prefix+"/")
		if matches, _ := path.Match(pattern, name); matches {
			names = append(names, name)
		}
	}
	return names
}

func (tr *trial) flatChunks() []string { return tr.objects(objname.ChunksPrefix + "*/*") }

func (tr *trial) lastChunk() (last objname.Parsed) {
	if names := tr.flatChunks(); len(names) > 0 {
		last, _ = objname.Parse(names[len(names)-1])
	}
	return last
}

// runTool runs a tool of the nodes' build, on the cluster's bucket unless args name another.
func (tr *trial) runTool(tool string, args ...string) {
	tr.Helper()
	cmd := exec.CommandContext(tr.patience(), tr.cluster.Nodes()[0].Binary, append([]string{tool, "--bucket", tr.cluster.BucketURL()}, args...)...)
	cmd.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID=tool", "AWS_SECRET_ACCESS_KEY=none", "AWS_SESSION_TOKEN=")
	if said, err := cmd.CombinedOutput(); err != nil {
		tr.Fatalf("cairn %s %s: %v\n%s", tool, args, err, said)
	}
}

func (tr *trial) requireSameKeys(other *cluster.Cluster, revision int64) {
	tr.Helper()
	want, err := clustertest.Client(tr.T, tr.cluster.Endpoints()...).Get(tr.patience(), "", clientv3.WithPrefix(), clientv3.WithRev(revision))
	tr.must(err)
	got, err := clustertest.Client(tr.T, other.Endpoints()...).Get(tr.patience(), "", clientv3.WithPrefix())
	tr.must(err)
	leased := func(kv *mvccpb.KeyValue) bool { return kv.Lease != 0 } // which may have expired in the copy
	got.Kvs, want.Kvs = slices.DeleteFunc(got.Kvs, leased), slices.DeleteFunc(want.Kvs, leased)
	if len(want.Kvs) == 0 || fmt.Sprint(got.Kvs) != fmt.Sprint(want.Kvs) {
		tr.Errorf("revision %d has %d keys, and its copy has %d others", revision, len(want.Kvs), len(got.Kvs))
	}
}

func TestAReleaseThatCrashedUnderLoadIsUpgradedAndItsChunksAreDeletedInTime(t *testing.T) {
	tr, _ := crashRelease(t, setup{})
	tr.mend()
	tr.awaitAllVote()
	tr.awaitHead("a tail in folders", func(h head.Head) bool { return h.TailFoldered })
	leader := tr.leader()
	leader.Kill()
	tr.awaitSuccessor(leader)
	tr.must(leader.WipeDisk())
	tr.mend()
	tr.must(cluster.Await(tr.patience(), "the deletion of the old chunks", func(context.Context) error {
		if left := tr.flatChunks(); len(left) > 0 {
			return fmt.Errorf("%d are left", len(left))
		}
		return nil
	}))
	tr.end()
	tr.runTool("verify")
}

func TestAHistoryInBothLayoutsIsRepairedBackedUpAndRestored(t *testing.T) {
	backup := "file://" + filepath.Join(t.TempDir(), "backup")
	tr, _ := crashRelease(t, setup{keepHistory: true, flags: []string{"--restore-period", "1h"}}, func(tr *trial) { tr.runTool("backup", "--to", backup) })
	before := tr.head().Tip.Revision
	flat := tr.flatChunks()
	tr.end()
	foldered := tr.objects(objname.ChunksPrefix + "*/*/*")
	for _, name := range []string{flat[len(flat)/2], foldered[len(foldered)/2]} {
		path := tr.cluster.ObjectPath(name)
		tr.must(os.Remove(path))
		tr.must(cluster.Await(tr.patience(), "a repair", func(context.Context) error { return errorOf(os.Stat(path)) }))
	}
	tr.runTool("backup", "--to", backup)
	tr.runTool("verify")
	tr.runTool("verify", "--bucket", backup)
	for _, revision := range []int64{before, before + 100, tr.load.Revision()} {
		restored := clustertest.Start(t, cluster.Config{Replicas: 1})
		tr.runTool("restore", "--bucket", backup, "--revision", fmt.Sprint(revision), "--to", restored.BucketURL())
		n, err := restored.AddNode()
		tr.must(err)
		tr.must(n.AwaitReady(tr.patience()))
		tr.requireSameKeys(restored, revision)
	}
}

func TestARecoveryFindsTheChunksThatAReleaseLeftUnnamed(t *testing.T) {
	tr, uploaded := crashRelease(t, setup{keepHistory: true, flags: []string{"--restore-period", "1h"}})
	tr.readerGoal.Store(1) // the reader would object to a recovery
	tr.must(tr.readerDone())
	tr.must(os.Remove(tr.cluster.ObjectPath(objname.Head)))
	tr.runTool("recover", "--yes", "--give-up", "n0,n1,n2", "--assume-stopped")
	if tip := tr.head().Tip; tip.Index < uploaded {
		t.Errorf("the chunks reached entry %d, and the recovery only %v", uploaded, tip)
	}
	tr.runTool("verify")
}

func TestAReleasesHeadThatIsPutBackOverChunksInFoldersIsNoticedByEmptyNodes(t *testing.T) {
	tr, _ := crashRelease(t, setup{keepHistory: true, flags: []string{"--restore-period", "1h"}})
	old, err := os.ReadFile(tr.cluster.ObjectPath(objname.Head))
	tr.must(err)
	tr.end()
	tip := tr.head().Tip
	for _, n := range tr.cluster.Nodes() {
		tr.must(n.Stop(tr.patience()))
		tr.must(n.WipeDisk())
	}
	// Without the nodes' records, only chunks and indexes tell of the later head.
	tr.must(os.WriteFile(tr.cluster.ObjectPath(objname.Head), old, 0o600))
	for _, name := range tr.objects(objname.NodesPrefix + "*/*") {
		tr.must(os.Remove(tr.cluster.ObjectPath(name)))
	}
	n := tr.cluster.Nodes()[0]
	tr.must(n.Start())
	n.MayExit()
	tr.must(cluster.Await(tr.patience(), "a halt", func(context.Context) error {
		if !strings.Contains(n.Log(), string(head.RolledBack)) {
			return errors.New("it has not noticed")
		}
		return nil
	}))
	n.Kill()
	tr.runTool("recover", "--yes", "--give-up", "n0,n1,n2", "--assume-stopped", "--accept-loss") // with no records, it cannot know that nothing is lost
	if got := tr.head().Tip; got.Index < tip.Index {
		t.Errorf("the history reached %v, and the recovery only %v", tip, got)
	}
	tr.runTool("verify")
}
