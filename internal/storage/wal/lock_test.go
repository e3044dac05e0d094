package wal_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

func TestALockKeepsItsIDWhenItsDirectoryIsMovedButNotWhenItIsCopied(t *testing.T) {
	idOf := func(dir string) head.Lock {
		lock, err := wal.OS.Lock(dir)
		if err != nil {
			t.Fatal(err)
		}
		defer lock.Close()
		return lock.ID()
	}
	root := t.TempDir()
	original, moved, copied := filepath.Join(root, "original"), filepath.Join(root, "moved"), filepath.Join(root, "copied")
	first := idOf(original)
	if err := os.Rename(original, moved); err != nil {
		t.Fatal(err)
	}
	if err := os.CopyFS(copied, os.DirFS(moved)); err != nil {
		t.Fatal(err)
	}
	if id := idOf(moved); id != first {
		t.Errorf("the lock was %v, and is now %v", first, id)
	}
	if idOf(copied).File == first.File {
		t.Error("a copy passes for the original")
	}
}
