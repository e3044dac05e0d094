package emulator

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/cairn-kv/cairn/internal/base/writeback"
)

func TestOnlyTheNewestObjectsAreLeftUnwrittenThoughSomeHaveBeenDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const objectBytes = 2*writeback.PieceBytes + 1
		trickle, dir := startTrickle(3*objectBytes), t.TempDir()
		defer trickle.stop()
		for i := range 7 {
			path := filepath.Join(dir, strconv.Itoa(i))
			if i%2 == 0 {
				if err := os.WriteFile(path, make([]byte, objectBytes), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			trickle.add(path, objectBytes)
		}
		synctest.Wait()
		if left := trickle.files; len(left) != 3 || filepath.Base(left[0].path) != "4" {
			t.Errorf("these are left to the kernel: %v", left)
		}
	})
}
