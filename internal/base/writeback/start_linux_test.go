package writeback

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

// The null device takes every write, and fails every attempt to hand one to a disk.
func TestAWriteFailsIfItsPiecesCannotBeHandedToTheDisk(t *testing.T) {
	f, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if err := WriteAt(f, make([]byte, 2*PieceBytes), 0); !errors.As(err, new(syscall.Errno)) {
		t.Errorf("it returns %v", err)
	}
}

func TestACallThatTheSystemRefusesIsNoFailedWrite(t *testing.T) {
	f, err := os.CreateTemp(t.TempDir(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if err := Start(f, -1, 0); err != nil { // EINVAL
		t.Error(err)
	}
}
