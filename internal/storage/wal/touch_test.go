package wal

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

// Like a full volume that has been taken away, that device refuses each write for want of space, and keeps nothing.
func TestWantOfSpaceDoesNotShowThatTheDiskIsThere(t *testing.T) {
	full, err := os.OpenFile("/dev/full", os.O_RDWR, 0)
	if err != nil {
		t.Skip(err)
	}
	defer full.Close()
	if log := (&Log{lock: osLock{File: full}}); log.Touch(1) == nil {
		t.Error("the touch succeeded, though it reached no disk")
	}
}

// A fullFile takes no write, even in place, as on a file system that copies on write.
type fullFile struct {
	stampFile
	syncErr error
}

func (fullFile) WriteAt([]byte, int64) (int, error) { return 0, syscall.ENOSPC }
func (f fullFile) Sync() error                      { return f.syncErr }

func TestAFullDiskIsTouchedWhileItTakesASync(t *testing.T) {
	log, _, err := Open(OS, t.TempDir(), Options{Incarnation: 1, SegmentBytes: 1 << 10})
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	lock := log.lock.(osLock)
	if err := errors.Join(log.Touch(1), writeStamp(fullFile{lock, nil}, 2)); err != nil || log.Stamp() != 0 {
		t.Errorf("got %v, and the stamp %d", err, log.Stamp())
	}
	if err := writeStamp(fullFile{lock, syscall.EIO}, 2); !errors.Is(err, syscall.EIO) {
		t.Errorf("without the disk: got %v", err)
	}
}
