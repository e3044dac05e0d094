package values

import (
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
			if _, ok := c.GetAtHand(id, nil); ok {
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
