package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-kv/cairn/internal/storage/wal"
)

func TestTheRoomForAFolderIsThatOfTheDiskItLeadsTo(t *testing.T) {
	dir := t.TempDir()
	folder := filepath.Join(dir, "values")
	if free, err := freeBytesFor(dir, folder); err != nil || free == 0 {
		t.Errorf("a folder that does not exist yet has room for %d bytes: %v", free, err)
	}
	if err := os.Symlink("/proc", folder); err != nil { // whose room is that of no real disk
		t.Fatal(err)
	}
	want, _ := wal.OS.FreeBytes("/proc")
	if free, err := freeBytesFor(dir, folder); err != nil || free != want {
		t.Errorf("a link to another file system has room for %d bytes, and not %d: %v", free, want, err)
	}
}
