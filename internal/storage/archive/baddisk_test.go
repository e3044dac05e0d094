package archive_test

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// A hungDisk neither reads nor deletes until it is thawed.
type hungDisk struct {
	wal.FS
	thawed chan struct{}
}

func (d hungDisk) ReadRange(path string, offset, bytes int64) ([]byte, error) {
	<-d.thawed
	return d.FS.ReadRange(path, offset, bytes)
}

func (d hungDisk) Remove(path string) error {
	<-d.thawed
	return d.FS.Remove(path)
}

// The upload's failure is what makes a leader give way, and an empty spill what lets it take snapshots.
func TestABacklogOnADiskThatHangsFailsItsUploadsAndIsStillTrimmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, sound := NewSpillingLeader(t)
		disk, o := hungDisk{sound, make(chan struct{})}, l.Opts
		o.Spill = NewSpill(disk, "data", nil)
		o.Spill.SetTimeout(time.Second)
		if err := o.Spill.Load(); err != nil {
			t.Fatal(err)
		}
		a, chunks := New(l.Bucket, o), o.Spill.Chunks()
		if _, err := a.PutSpilled(l.Ctx, 1, chunks[0].After, chunks[0]); err == nil || IsDamage(err) {
			t.Errorf("the upload ended with %v", err)
		}
		for _, c := range chunks {
			if o.Spill.Trim(c.Last.Index) == nil {
				t.Error("a deletion that hangs was no error")
			}
		}
		if a.SpilledRevision() != 0 {
			t.Error("flushed chunks are still in the spill")
		}
		close(disk.thawed)
		synctest.Wait()
		files, err := sound.List(spillDir)
		if err = errors.Join(err, o.Spill.Trim(0)); err != nil || len(files) == 0 || len(Must(sound.List(spillDir))) > 0 {
			t.Errorf("the files were not deleted after the thaw: %v", err)
		}
	})
}

func TestARestoreWorksAroundASnapshotOnABadSector(t *testing.T) {
	l := NewLeader(t, Small, Policy{SnapshotChunks: 5})
	for len(l.Latest.Snapshots) == 0 {
		l.Run(1, 4)
	}
	bad := objname.SnapshotObjects(l.Latest.Snapshots[0])[1]
	l.Bucket.Intercept(func(_, name string) error {
		if name == bad {
			return syscall.EIO
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(l.Ctx, 20*time.Second)
	defer cancel()
	state, _, err := l.Reader().Restore(ctx, nil)
	if err != nil {
		t.Fatal(err)
	}
	l.WantState(state, l.Latest.Tip.Index)
}
