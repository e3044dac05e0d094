package archive

import (
	"fmt"
	"os"
	"testing"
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
