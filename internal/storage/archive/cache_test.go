package archive

import (
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheCacheLeavesRoomForTheLogAndShrinksAsTheLogGrows(t *testing.T) {
	const fileBytes, roomFor = 100_000, 10
	dir := t.TempDir()
	cached := func() int64 {
		files, _ := os.ReadDir(dir)
		return int64(len(files))
	}
	var logBytes int64
	a := New(nil, Options{CacheDir: dir, CacheBytes: 1 << 30, DiskFreeBytes: func() (int64, error) {
		return diskHeadroomBytes + (roomFor-cached())*(fileBytes+diskBlockBytes) - logBytes, nil
	}})
	for i := range 3 * roomFor {
		a.cache.write(extent{fmt.Sprint(i), 0, fileBytes}, make([]byte, fileBytes))
	}
	if got := cached(); got != roomFor {
		t.Errorf("%d files are cached, and there is room for %d", got, roomFor)
	}
	for want := int64(roomFor - 1); want >= 0; want-- {
		logBytes += fileBytes + diskBlockBytes
		a.TrimCache()
		if got := cached(); got != want {
			t.Fatalf("%d files are cached, and there is room for %d", got, want)
		}
	}
}

func TestADiskThatHangsCostsReadersOneTimeoutAndNoAnswer(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.run(5, 4)
	synctest.Test(t, func(t *testing.T) {
		thaw, o, began := make(chan struct{}), l.opts, time.Now()
		o.CacheDir, o.CacheBytes, o.DiskTimeout = t.TempDir(), 1<<30, time.Second
		o.DiskFreeBytes = func() (int64, error) { <-thaw; return 1 << 40, nil }
		a := New(l.bucket, o)
		fetchAll := func() {
			for _, c := range l.head.Chunks {
				must(a.FetchChunk(t.Context(), c))
			}
		}
		time.AfterFunc(time.Hour, func() { close(thaw) })
		if fetchAll(); time.Since(began) != o.DiskTimeout {
			t.Errorf("it took %v", time.Since(began))
		}
		time.Sleep(2 * time.Hour)
		fetchAll()
		if requests := l.bucket.count(fetchAll); len(requests) > 0 {
			t.Errorf("once the disk is back, it makes %v", requests)
		}
	})
}

func TestTheCacheDropsWhatHasLeftTheHistory(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.run(5, 4)
	o, chunks := l.opts, l.head.Chunks
	o.CacheDir, o.CacheBytes = t.TempDir(), 1<<30
	a := New(l.bucket, o)
	for _, c := range chunks {
		must(a.FetchChunk(t.Context(), c))
	}
	m := l.head.Manifest
	m.Floor, m.Prelude.Snapshot.At, m.Prelude.Chunk = chunks[2].Last, chunks[1].Last, chunks[2]
	a.DropCachedBelow(m)
	files, _ := os.ReadDir(o.CacheDir)
	requests := l.bucket.count(func() {
		for _, c := range chunks[2:] {
			must(a.FetchChunk(t.Context(), c))
		}
	})
	if len(files) != len(chunks)-2 || len(requests) > 0 {
		t.Errorf("%d of %d chunks are cached, and reading the prelude and the history takes %v", len(files), len(chunks), requests)
	}
}
