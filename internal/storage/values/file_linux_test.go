package values

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAValueIsAtHandOnlyWhileThePageCacheHasIt(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	var fs unix.Statfs_t
	if unix.Statfs(dir, &fs) != nil || fs.Type != unix.EXT4_SUPER_MAGIC && fs.Type != unix.XFS_SUPER_MAGIC {
		t.Skip("this needs ext4 or XFS")
	}
	const count = 500
	c, _ := start(t, Options{Dir: dir})
	atHand := func() (found int) {
		for n := range count {
			id, _ := sample(n)
			if _, ok := c.GetNoWait(id, nil); ok {
				found++
			}
		}
		return found
	}
	put(t, c, 0, count)
	c.drain()
	if got := atHand(); got != count || c.Stats().MemoryBytes != 0 {
		t.Fatalf("%d values are at hand; %+v", got, c.Stats())
	}
	for _, s := range c.allSegments() {
		_ = s.file.Sync()
		_ = unix.Fadvise(int(s.file.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
	if atHand() == count {
		t.Error("every value is still at hand")
	}
	wantHits(t, c, 0, count, count)
}

func TestSegmentsBeyondTheShareOfOpenFilesAreClosedAndStillRead(t *testing.T) {
	const filesMax, segments, each = 2, 6, 10
	dir, _ := filepath.EvalSymlinks(t.TempDir())
	for process := range 2 {
		c, stop := start(t, Options{Dir: dir, FilesMax: filesMax})
		for i := 0; process == 0 && i < segments; i++ {
			put(t, c, i*each, (i+1)*each)
			c.drain()
			c.writing.Lock()
			c.sealWriters()
			c.writing.Unlock()
		}
		wantHits(t, c, 0, segments*each, segments*each)
		descriptors, _ := filepath.Glob("/proc/self/fd/*")
		if open := slices.DeleteFunc(descriptors, func(descriptor string) bool {
			path, _ := os.Readlink(descriptor)
			return filepath.Dir(path) != dir
		}); len(open) > filesMax {
			t.Fatalf("%d files are open", len(open))
		}
		if process == 1 {
			collect(c, 0, segments*each, 2)
			wantHits(t, c, 0, segments*each, segments*each/2)
		}
		if stop(); c.Stats().Lost > 0 {
			t.Fatalf("%+v", c.Stats())
		}
	}
}
