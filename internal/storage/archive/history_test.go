package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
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
)

func TestAnyRangeOfRevisionsCanBeRead(t *testing.T) {
	l := busy(t)
	l.append(entry.Body{JumpTo: l.State().Revision() + 10})
	l.policy.Retention, l.policy.RestorePeriod = 0, time.Hour
	l.takeOver()
	l.run(4, 4)
	a, m := l.reader(), l.head.Manifest
	for from := m.FirstRevision(); from <= m.Tip.Revision; from++ {
		if err := l.readHistory(a, m, from, min(from+l.random.Int64N(20), m.Tip.Revision)); err != nil {
			t.Fatal(err)
		}
	}
	for _, outside := range []int64{m.FirstRevision() - 1, m.Tip.Revision + 1} {
		if _, err := a.Chunks(l.ctx, m, outside, outside); !errors.Is(err, ErrNotRetained) {
			t.Errorf("revision %d: %v", outside, err)
		}
	}
}

func TestReaderOfAnOldHeadIsToldToReadItAgain(t *testing.T) {
	l := busy(t)
	old := l.head.Manifest
	l.run(60, 4)
	if err := l.readHistory(l.reader(), old, old.FirstRevision(), old.Tip.Revision); !errors.Is(err, ErrGone) || isDamage(err) {
		t.Fatal(err)
	}
}

func TestCacheSavesRequestsAndMayRotOrVanish(t *testing.T) {
	l := busy(t)
	l.opts.CacheDir, l.opts.CacheBytes = filepath.Join(t.TempDir(), "cache"), 1<<30
	a, m := l.reader(), l.head.Manifest
	gets := func() int {
		return l.bucket.count(func() {
			if err := l.readHistory(a, m, m.FirstRevision(), m.Tip.Revision); err != nil {
				t.Fatal(err)
			}
		})["get"]
	}
	eachFile := func(do func(path string) error) {
		for _, path := range must(filepath.Glob(filepath.Join(l.opts.CacheDir, "*"))) {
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

	l.opts.CacheBytes = 5 * diskBlockBytes
	a = l.reader()
	gets()
	if files := len(must(os.ReadDir(l.opts.CacheDir))); files == 0 || files > 5 {
		t.Errorf("the cache holds %d files", files)
	}
}

func TestCachedChunkServesItsBlocks(t *testing.T) {
	l := busy(t)
	l.opts.CacheDir, l.opts.CacheBytes = t.TempDir(), 1<<30
	a := l.reader()
	for _, p := range must(a.FetchChunk(l.ctx, l.head.Chunks[0])) {
		if requests := l.bucket.count(func() { must(a.FetchBlock(l.ctx, p.Block)) }); len(requests) > 0 {
			t.Errorf("made %v", requests)
		}
	}
}

func TestConcurrentReadersShareADownloadThatOutlivesItsStarter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := busy(t)
		a, gate := l.reader(), make(chan error)
		l.bucket.intercept(func(string, string) error { return <-gate })
		requests := l.bucket.count(func() {
			first, cancel := context.WithCancel(l.ctx)
			var readers sync.WaitGroup
			readers.Go(func() { _, _ = a.FetchChunk(first, l.head.Chunks[0]) })
			synctest.Wait()
			for range 100 {
				readers.Go(func() { must(a.FetchChunk(l.ctx, l.head.Chunks[0])) })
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
	l := newLeader(t, Options{}, Policy{})
	stale := l.head.ETag
	l.putHead()
	for _, over := range []string{"", stale} {
		if _, err := l.archive.PutHead(l.ctx, l.head.Head, over); !errors.Is(err, bucket.ErrConditionFailed) {
			t.Errorf("over %q: %v", over, err)
		}
	}
}

func TestReadNodesFindsNewcomersAndSkipsWhatItCannotRead(t *testing.T) {
	l := newLeader(t, Options{}, Policy{})
	nodes := []head.Node{{Member: head.Member{Name: "a"}, Seen: l.head.Mark()}, {Member: head.Member{Name: "b"}, Seen: l.head.Mark()}}
	for _, n := range nodes {
		if err := l.archive.PutNode(l.ctx, n); err != nil {
			t.Fatal(err)
		}
	}
	l.replace(NodeName(l.head.Cluster, "corrupt"), []byte("{"))
	l.replace(NodeName(l.head.Cluster, "impostor"), nodes[0].Encode())
	if got, err := l.archive.ReadNodes(l.ctx, l.head.Cluster); err != nil || !slices.Equal(got, nodes) {
		t.Fatal(got, err)
	}
	l.bucket.intercept(func(string, string) error { return errFlaky })
	if _, err := l.archive.ReadNodes(l.ctx, l.head.Cluster); err == nil {
		t.Fatal("an outage passed for an empty directory")
	}
}

func TestNoOneRecordStopsTheOthersFromBeingRead(t *testing.T) {
	var log strings.Builder
	l := newLeader(t, Options{Parallelism: 1, Logger: slog.New(slog.NewTextHandler(&log, nil))}, Policy{})
	put := func(name string) string {
		if err := l.archive.PutNode(l.ctx, head.Node{Member: head.Member{Name: name}, Seen: l.head.Mark()}); err != nil {
			t.Fatal(err)
		}
		return NodeName(l.head.Cluster, name)
	}
	archived := put("archived")
	l.now = l.now.Add(24 * time.Hour)
	flipped := put("flipped")
	data, _, _ := l.bucket.Get(l.ctx, flipped)
	l.replace(flipped, bytes.Replace(data, []byte(`"format":`), []byte(`"format":1`), 1))
	const sound = 1000
	for i := range sound {
		put(fmt.Sprint("n", i))
	}
	requests := 0
	l.bucket.intercept(func(_, name string) error {
		if requests++; name == archived || requests%100 == 0 {
			return errFlaky
		}
		return nil
	})
	if got, err := l.archive.ReadNodes(l.ctx, l.head.Cluster); err != nil || len(got) != sound {
		t.Fatal(len(got), err)
	}
	if said := log.String(); !strings.Contains(said, archived) || !strings.Contains(said, flipped) {
		t.Errorf("the log does not name both records:\n%s", said)
	}

	// This one may be all that tells of a later head.
	recent := put("recent")
	l.bucket.intercept(func(_, name string) error {
		if name == recent {
			return errFlaky
		}
		return nil
	})
	if _, err := l.archive.ReadNodes(l.ctx, l.head.Cluster); err == nil || !strings.Contains(err.Error(), recent) {
		t.Errorf("a recent record that cannot be read: %v", err)
	}
}

// Keys with a long common ending take almost no room in the bucket, and all their length in memory.
func TestKeysThatCompressWellAreBudgetedByTheirLength(t *testing.T) {
	const keyBytes, chunks, transferBytes = 100_000, 100, 1 << 20
	l := newLeader(t, Options{TransferBytes: transferBytes}, Policy{IndexChunks: 1, SnapshotBytes: 1 << 30})
	var revisions []int64
	for i := range chunks {
		l.do(store.Put(&pb.PutRequest{Key: append(key(i), make([]byte, keyBytes)...)}))
		l.flush()
		revisions = append(revisions, l.head.Tip.Revision)
	}

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	must(l.reader().Blocks(l.ctx, l.head.Manifest, revisions))
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > chunks*keyBytes/4 {
		t.Errorf("finding the blocks took %d bytes", after.TotalAlloc-before.TotalAlloc)
	}

	// The reader is held up at the first list, and must not unpack all the others meanwhile.
	synctest.Test(t, func(t *testing.T) {
		l.bucket.intercept(func(_, name string) error {
			if name == ChunkName(l.head.Chunks[0]) {
				synctest.Wait()
				return ErrGone
			}
			return nil
		})
		defer l.bucket.intercept(nil)
		requests := l.bucket.count(func() { _ = l.reader().Keys(t.Context(), l.head.Manifest, 2, l.head.Tip.Revision, nil) })
		if requests["get"]*keyBytes > transferBytes {
			t.Errorf("%d lists were read at once", requests["get"])
		}
	})

	for len(l.head.Chunks) > 0 {
		l.run(1, 0)
		if keys := must(l.archive.keys(l.ctx, source{index: l.head.Index})); len(keys) > transferBytes/2 {
			t.Fatalf("one fold took in %d bytes of keys", len(keys))
		}
	}
	l.wantSound()
}
