package recovery

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/tool/recovery"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// oldFormats is a commit from before objects had their cluster's id in their names.
const oldFormats = "e9d9fb2"

func TestAnOldBucketOrDiskIsRefusedUnchangedAndASnapshotCarriesTheDataAcross(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles another commit")
	}
	t.Parallel()
	older, err := cluster.BuildCommit(oldFormats)
	if errors.Is(err, cluster.ErrNoOlderBuild) {
		t.Skip(err)
	}
	if err != nil {
		t.Fatal(err)
	}
	old := newLossScene(t, cluster.Config{Nodes: 1, Replicas: 1, Binary: older, EmulatorFlags: quickBucket})
	oldNode := old.Nodes()[0]
	old.writeSome("old")
	snapshot := old.saveSnapshot()
	old.must(oldNode.Stop(old.ctx))

	s := newLossScene(t, cluster.Config{Replicas: 1, EmulatorFlags: quickBucket})
	n, err := s.NewNode()
	s.must(err)
	requireRefused := func(bucket *lossScene, args ...string) {
		t.Helper()
		objects, files := bucket.download(), s.readFiles(oldNode.DataDir)
		said, err := s.command(s.ctx, append(args, "--bucket", bucket.BucketURL())...).CombinedOutput()
		if err == nil || !strings.Contains(string(said), "snapshot save") || !strings.Contains(string(said), "cairn import") {
			t.Errorf("cairn %s ended with %v, having said:\n%s", args, err, said)
		}
		if !maps.EqualFunc(objects, bucket.download(), slices.Equal) || !maps.EqualFunc(files, s.readFiles(oldNode.DataDir), slices.Equal) {
			t.Errorf("cairn %s changed the bucket or the old disk", args)
		}
	}
	serve := func(flags ...string) []string { return slices.Concat([]string{"serve"}, n.Flags, flags) }
	withOldDisk := serve("--data-dir", oldNode.DataDir)
	requireRefused(s, withOldDisk...)
	requireRefused(s, append(withOldDisk, "--read-only")...)
	for range 2 { // with its head, and without
		for _, args := range [][]string{
			withOldDisk, serve("--data-dir", t.TempDir()), serve("--data-dir", t.TempDir(), "--read-only"),
			{"recover", "--yes"}, {"import", snapshot}, {"restore", "--revision", "2", "--to", s.BucketURL()}, {"verify"}, {"status"},
		} {
			requireRefused(old, args...)
		}
		old.replaceHead(nil)
	}

	_, err = s.cairn("", "import", snapshot)
	s.must(err)
	s.must(n.Start())
	s.confirmed = old.confirmed
	s.requireAllKept()
}

// saveSnapshot does what `etcdctl snapshot save` does, and returns the file's path.
func (s *lossScene) saveSnapshot() string {
	var data []byte
	s.must(cluster.Await(s.ctx, "a snapshot", func(ctx context.Context) error {
		stream, err := clustertest.Client(s.t, s.Endpoints()...).Snapshot(ctx)
		if err != nil {
			return err
		}
		defer stream.Close()
		data, err = io.ReadAll(stream)
		return err
	}))
	path := filepath.Join(s.t.TempDir(), "snapshot.db")
	s.must(os.WriteFile(path, data, 0o600))
	return path
}

func (s *scene) readFiles(dir string) map[string][]byte {
	files := map[string][]byte{}
	s.must(filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if files[path] = nil; err == nil && !d.IsDir() {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}

// A rebuild would pass over the saved logs, and put a head of its own format on objects that it may misread.
func TestABucketOfAnotherFormatIsRefusedThoughItsHeadIsLost(t *testing.T) {
	s := startQuick(t, 1)
	n := s.Nodes()[0]
	s.writeSome("early")
	s.replaceHead(nil)
	s.awaitSavedLogs()
	n.Kill()
	ours := s.download()
	for _, sound := range []string{"", "logs/", "nodes/"} {
		old, objects := newLossScene(t, cluster.Config{Replicas: 1, EmulatorFlags: quickBucket}), map[string][]byte{}
		for name, data := range ours {
			if rest, ok := bytes.CutPrefix(data, []byte(`{"format":`)); ok && (sound == "" || !strings.HasPrefix(name, sound)) {
				data = slices.Concat([]byte(`{"format":9`), rest)
			}
			objects[name] = data
		}
		old.upload(objects)
		if sound != "" { // then the rest is damage
			if _, err := archive.New(old.objects, archive.Options{}).CheckedHead(old.ctx); !errors.Is(err, head.Missing) {
				t.Errorf("with sound objects under %s: %v", sound, err)
			}
			continue
		}
		for _, damaged := range [][]byte{nil, []byte("damaged")} {
			old.replaceHead(damaged)
			before := old.download()
			commands := [][]string{{"recover", "--yes", "--accept-loss"}, append([]string{"serve"}, n.Flags...), {"status"}, {"verify"}}
			if damaged != nil { // which the others report as such
				commands = commands[:2]
			}
			for _, args := range commands {
				if said, err := old.cairn("", args...); err == nil || !strings.Contains(said, "only the build that wrote") {
					t.Errorf("cairn %s ended with %v", args, err)
				}
			}
			if !maps.EqualFunc(before, old.download(), slices.Equal) {
				t.Error("the bucket has changed")
			}
		}
	}
}

// earlierFormat is a commit whose objects are named as today's are, in a bucket of another format.
const earlierFormat = "785a99f"

func TestABucketOfAnotherFormatIsRefusedThoughItsRecordsAreLostWithItsHead(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it compiles another commit")
	}
	older, err := cluster.BuildCommit(earlierFormat)
	if errors.Is(err, cluster.ErrNoOlderBuild) {
		t.Skip(err)
	}
	if err != nil {
		t.Fatal(err)
	}
	s := newLossScene(t, cluster.Config{Nodes: 1, Replicas: 1, Binary: older, EmulatorFlags: quickBucket})
	s.writeSome("old")
	s.must(s.Nodes()[0].Stop(s.ctx))
	s.putBack(nil)
	s.replaceHead(nil)
	objects := s.download()
	if said, err := s.cairn("", append([]string{"serve"}, s.Nodes()[0].Flags...)...); err == nil || !strings.Contains(said, "only the build that wrote") {
		t.Errorf("a node on the old disk ended with %v", err)
	}
	if !maps.EqualFunc(objects, s.download(), slices.Equal) {
		t.Error("the bucket has changed")
	}
	synctest.Test(t, func(t *testing.T) { // since a recovery waits for a lease
		b := memory.New(time.Now)
		for name, data := range objects {
			if _, err := b.Put(t.Context(), name, data, bucket.Condition{}); err != nil {
				t.Fatal(err)
			}
		}
		plan, err := recovery.NewPlan(t.Context(), archive.New(b, archive.Options{}), recovery.Options{AcceptLoss: true, Logger: slog.New(slog.DiscardHandler)})
		if err == nil {
			_, err = plan.Apply(t.Context())
		}
		if err == nil {
			t.Error("it was rebuilt")
		}
	})
}
