package archive_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

func TestAnyRangeOfRevisionsCanBeRead(t *testing.T) {
	l := Busy(t)
	l.Append(entry.Body{JumpTo: l.State().Revision() + 10})
	l.Policy.Retention, l.Policy.RestorePeriod = 0, time.Hour
	l.TakeOver()
	l.Run(4, 4)
	a, m := l.Reader(), l.Latest.Manifest
	for from := m.FirstRevision(); from <= m.Tip.Revision; from++ {
		if err := l.ReadHistory(a, m, from, min(from+l.Random.Int64N(20), m.Tip.Revision)); err != nil {
			t.Fatal(err)
		}
	}
	for _, outside := range []int64{m.FirstRevision() - 1, m.Tip.Revision + 1} {
		if _, err := a.Chunks(l.Ctx, m, outside, outside); !errors.Is(err, ErrNotRetained) {
			t.Errorf("revision %d: %v", outside, err)
		}
	}
}

func TestReaderOfAnOldHeadIsToldToReadItAgain(t *testing.T) {
	l := Busy(t)
	old := l.Latest.Manifest
	l.Run(60, 4)
	if err := l.ReadHistory(l.Reader(), old, old.FirstRevision(), old.Tip.Revision); !errors.Is(err, ErrGone) || IsDamage(err) {
		t.Fatal(err)
	}
}

func TestCacheSavesRequestsAndMayRotOrVanish(t *testing.T) {
	l := Busy(t)
	l.Opts.CacheDir, l.Opts.CacheBytes = filepath.Join(t.TempDir(), "cache"), 1<<30
	a, m := l.Reader(), l.Latest.Manifest
	gets := func() int {
		return l.Bucket.Count(func() {
			if err := l.ReadHistory(a, m, m.FirstRevision(), m.Tip.Revision); err != nil {
				t.Fatal(err)
			}
		})["get"]
	}
	eachFile := func(do func(path string) error) {
		for _, path := range Must(filepath.Glob(filepath.Join(l.Opts.CacheDir, "*"))) {
			if err := do(path); err != nil {
				t.Fatal(err)
			}
		}
	}
	for name, spoil := range map[string]func(string) error{
		"zeroed":    func(path string) error { return os.WriteFile(path, make([]byte, 1<<16), 0) },
		"truncated": func(path string) error { return os.Truncate(path, 10) },
		"gone":      func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
	} {
		eachFile(spoil)
		if first, second := gets(), gets(); first == 0 || second != 0 {
			t.Errorf("%s: %d requests, then %d", name, first, second)
		}
	}

	l.Opts.CacheBytes = 5 * DiskBlockBytes
	a = l.Reader()
	gets()
	if files := len(Must(os.ReadDir(l.Opts.CacheDir))); files == 0 || files > 5 {
		t.Errorf("the cache holds %d files", files)
	}
}

func TestCachedChunkServesItsBlocks(t *testing.T) {
	l := Busy(t)
	l.Opts.CacheDir, l.Opts.CacheBytes = t.TempDir(), 1<<30
	a := l.Reader()
	for _, p := range Must(a.FetchChunk(l.Ctx, l.Latest.Chunks[0])) {
		x := Must(a.Excerpts(l.Ctx, l.Latest.Manifest, chunk.Picking(chunk.Pick{Revision: p.Last})))
		if requests := l.Bucket.Count(func() { Must(a.FetchExcerpt(l.Ctx, x[0])) }); len(requests) > 0 {
			t.Errorf("made %v", requests)
		}
	}
}

func TestConcurrentReadersShareADownloadThatOutlivesItsStarter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := Busy(t)
		a, gate := l.Reader(), make(chan error)
		l.Bucket.Intercept(func(string, string) error { return <-gate })
		requests := l.Bucket.Count(func() {
			first, cancel := context.WithCancel(l.Ctx)
			var readers sync.WaitGroup
			readers.Go(func() { _, _ = a.FetchChunk(first, l.Latest.Chunks[0]) })
			synctest.Wait()
			for range 100 {
				readers.Go(func() { Must(a.FetchChunk(l.Ctx, l.Latest.Chunks[0])) })
			}
			synctest.Wait()
			cancel()
			gate <- context.Canceled
			synctest.Wait()
			close(gate)
			readers.Wait()
		})
		if requests["get"] != 2 {
			t.Errorf("made %v", requests)
		}
	})
}

func TestHeadIsReplacedOnlyFromItsLatestVersion(t *testing.T) {
	l := NewLeader(t, Options{}, Policy{})
	stale := l.Latest.ETag
	l.PutHead()
	for _, over := range []string{"", stale} {
		if _, err := l.Archive.PutHead(l.Ctx, l.Latest.Head, over); !errors.Is(err, bucket.ErrConditionFailed) {
			t.Errorf("over %q: %v", over, err)
		}
	}
}

func TestReadNodesFindsNewcomersAndSkipsWhatItCannotRead(t *testing.T) {
	l := NewLeader(t, Options{}, Policy{})
	nodes := []head.Node{{Member: head.Member{Name: "a"}, Seen: l.Latest.Mark()}, {Member: head.Member{Name: "b"}, Seen: l.Latest.Mark()}}
	for _, n := range nodes {
		if err := l.Archive.PutNode(l.Ctx, n); err != nil {
			t.Fatal(err)
		}
	}
	l.Replace(objname.Node(l.Latest.Cluster, "corrupt"), []byte("{"))
	l.Replace(objname.Node(l.Latest.Cluster, "impostor"), nodes[0].Encode())
	if got, err := l.Archive.ReadNodes(l.Ctx, l.Latest.Cluster); err != nil || !reflect.DeepEqual(got, nodes) {
		t.Fatal(got, err)
	}
	l.Bucket.Intercept(func(string, string) error { return ErrFlaky })
	if _, err := l.Archive.ReadNodes(l.Ctx, l.Latest.Cluster); err == nil {
		t.Fatal("an outage passed for an empty directory")
	}
}

func TestNoOneRecordStopsTheOthersFromBeingRead(t *testing.T) {
	var log strings.Builder
	l := NewLeader(t, Options{Parallelism: 1, Logger: slog.New(slog.NewTextHandler(&log, nil))}, Policy{})
	put := func(name string) string {
		if err := l.Archive.PutNode(l.Ctx, head.Node{Member: head.Member{Name: name}, Seen: l.Latest.Mark()}); err != nil {
			t.Fatal(err)
		}
		return objname.Node(l.Latest.Cluster, name)
	}
	archived := put("archived")
	l.Now = l.Now.Add(24 * time.Hour)
	flipped := put("flipped")
	data, _, _ := l.Bucket.Get(l.Ctx, flipped)
	l.Replace(flipped, bytes.Replace(data, []byte(`"format":`), []byte(`"format":1`), 1))
	const sound = 1000
	for i := range sound {
		put(fmt.Sprint("n", i))
	}
	requests := 0
	l.Bucket.Intercept(func(_, name string) error {
		if requests++; name == archived || requests%100 == 0 {
			return ErrFlaky
		}
		return nil
	})
	if got, err := l.Archive.ReadNodes(l.Ctx, l.Latest.Cluster); err != nil || len(got) != sound {
		t.Fatal(len(got), err)
	}
	if said := log.String(); !strings.Contains(said, archived) || !strings.Contains(said, flipped) {
		t.Errorf("the log does not name both records:\n%s", said)
	}

	// This one may be all that tells of a later head.
	recent := put("recent")
	l.Bucket.Intercept(func(_, name string) error {
		if name == recent {
			return ErrFlaky
		}
		return nil
	})
	if _, err := l.Archive.ReadNodes(l.Ctx, l.Latest.Cluster); err == nil || !strings.Contains(err.Error(), recent) {
		t.Errorf("a recent record that cannot be read: %v", err)
	}
}

// Keys with a long common ending take almost no room in the bucket, and all their length in memory.
func TestKeysThatCompressWellAreBudgetedByTheirLength(t *testing.T) {
	const keyBytes, chunks, transferBytes = 100_000, 100, 1 << 20
	l := NewLeader(t, Options{TransferBytes: transferBytes}, Policy{IndexChunks: 1, SnapshotBytes: 1 << 30})
	var picks []chunk.Pick
	for i := range chunks {
		l.Do(store.Put(&pb.PutRequest{Key: append(Key(i), make([]byte, keyBytes)...)}))
		l.Flush()
		picks = append(picks, chunk.Pick{Revision: l.Latest.Tip.Revision})
	}

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	Must(l.Reader().Excerpts(l.Ctx, l.Latest.Manifest, chunk.Picking(picks...)))
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > chunks*keyBytes/4 {
		t.Errorf("finding the blocks took %d bytes", after.TotalAlloc-before.TotalAlloc)
	}

	// The reader is held up at the first list, and must not unpack all the others meanwhile.
	synctest.Test(t, func(t *testing.T) {
		l.Bucket.Intercept(func(_, name string) error {
			if name == objname.Chunk(l.Latest.Chunks[0]) {
				synctest.Wait()
				return ErrGone
			}
			return nil
		})
		defer l.Bucket.Intercept(nil)
		requests := l.Bucket.Count(func() { _ = l.Reader().Keys(t.Context(), l.Latest.Manifest, 2, l.Latest.Tip.Revision, nil) })
		if requests["get"]*keyBytes > transferBytes {
			t.Errorf("%d lists were read at once", requests["get"])
		}
	})

	for len(l.Latest.Chunks) > 0 {
		l.Run(1, 0)
		if keys := Must(l.Archive.IndexKeys(l.Ctx, l.Latest.Index)); len(keys) > transferBytes/2 {
			t.Fatalf("one fold took in %d bytes of keys", len(keys))
		}
	}
	l.WantSound()
}
