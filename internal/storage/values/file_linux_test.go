package values

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestGetNoWaitFindsAValueOnlyWhileThePageCacheHasIt(t *testing.T) {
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
	if got := atHand(); got != count || c.options.Memory.Used() != 0 {
		t.Fatalf("%d values can be read without waiting; %+v", got, c.Stats())
	}
	for _, s := range c.allSegments() {
		_ = s.file.Sync()
		_ = unix.Fadvise(int(s.file.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
	if atHand() == count {
		t.Error("every value can still be read without waiting")
	}
	wantHits(t, c, 0, count, count)
}
