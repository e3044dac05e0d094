package node

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheRoomForAFolderIsThatOfTheDiskItLeadsTo(t *testing.T) {
	dir := t.TempDir()
	folder := filepath.Join(dir, "values")
	if free, err := freeBytesFor(dir, folder); err != nil || free == 0 {
		t.Errorf("a folder that does not exist yet has room for %d bytes: %v", free, err)
	}
	if err := os.Symlink("/proc", folder); err != nil { // which has no room
		t.Fatal(err)
	}
	if free, err := freeBytesFor(dir, folder); err != nil || free != 0 {
		t.Errorf("a link to a full file system has room for %d bytes: %v", free, err)
	}
}
