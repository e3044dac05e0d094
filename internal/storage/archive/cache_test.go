package archive_test

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
)

func TestADiskThatHangsCostsReadersOneTimeoutAndNoAnswer(t *testing.T) {
	l := NewLeader(t, Small, Policy{})
	l.Run(5, 4)
	synctest.Test(t, func(t *testing.T) {
		thaw, o, began := make(chan struct{}), l.Opts, time.Now()
		o.CacheDir, o.CacheBytes, o.DiskTimeout = t.TempDir(), 1<<30, time.Second
		o.DiskFreeBytes = func() (int64, error) { <-thaw; return 1 << 40, nil }
		a := New(l.Bucket, o)
		fetchAll := func() {
			for _, c := range l.Latest.Chunks {
				Must(a.FetchChunk(t.Context(), c))
			}
		}
		time.AfterFunc(time.Hour, func() { close(thaw) })
		if fetchAll(); time.Since(began) != o.DiskTimeout {
			t.Errorf("it took %v", time.Since(began))
		}
		time.Sleep(2 * time.Hour)
		fetchAll()
		if requests := l.Bucket.Count(fetchAll); len(requests) > 0 {
			t.Errorf("once the disk is back, it makes %v", requests)
		}
	})
}

func TestTheCacheDropsWhatHasLeftTheHistory(t *testing.T) {
	l := NewLeader(t, Small, Policy{})
	l.Run(5, 4)
	o, chunks := l.Opts, l.Latest.Chunks
	o.CacheDir, o.CacheBytes = t.TempDir(), 1<<30
	a := New(l.Bucket, o)
	for _, c := range chunks {
		Must(a.FetchChunk(t.Context(), c))
	}
	m := l.Latest.Manifest
	m.Floor, m.Prelude.Snapshot.At, m.Prelude.Chunk = chunks[2].Last, chunks[1].Last, chunks[2]
	a.DropCachedBelow(m)
	files, _ := os.ReadDir(o.CacheDir)
	requests := l.Bucket.Count(func() {
		for _, c := range chunks[2:] {
			Must(a.FetchChunk(t.Context(), c))
		}
	})
	if len(files) != len(chunks)-2 || len(requests) > 0 {
		t.Errorf("%d of %d chunks are cached, and reading the prelude and the history takes %v", len(files), len(chunks), requests)
	}
}
