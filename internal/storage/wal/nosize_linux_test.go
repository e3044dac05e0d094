package wal_test

import (
	"testing"

	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// Like ramfs, /proc has no blocks.
func TestAFileSystemThatReportsNoSizeIsNotFull(t *testing.T) {
	if free, err := wal.OS.FreeBytes("/proc"); err != nil || free < 1<<40 {
		t.Errorf("%d bytes are free: %v", free, err)
	}
}
