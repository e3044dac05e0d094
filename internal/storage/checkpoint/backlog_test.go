package checkpoint

import (
	"path/filepath"
	"testing"

	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

// spillFor writes files of a backlog to a disk, and has the log trimmed of them.
func (r *rig) spillFor(files int, disk *memfs.FS) {
	r.ReopenSpill(disk)
	for range files {
		r.must(r.Spill())
		r.follow()
		r.must(r.keeper.Hold(r.log).Trim(r.logged))
		r.step()
	}
}

func (r *rig) cutSpilled(n int, disk *memfs.FS) {
	dir := filepath.Join("data", archive.SpillDir)
	disk.WriteFile(filepath.Join(dir, archivetest.Must(disk.List(dir))[n]), nil)
	r.ReopenSpill(disk)
}

// The longest outage makes the keeper give up its trail, and begin another base.
func TestACheckpointLeadsPastADamagedFileOfTheBacklog(t *testing.T) {
	for _, files := range []int{3, 30, 250} {
		r, disk := newRig(t, nil), memfs.New()
		r.settle(5)
		r.spillFor(files, disk)
		r.cutSpilled(1, disk)
		for range 2 {
			r.open()
			state, _, err := r.keeper.Restore(r.Ctx, r.Archive, r.Latest.Manifest, nil)
			r.must(err)
			r.WantState(state, r.logged)
			r.restored = true
			r.step()
		}
	}
}

func TestTheCheckpointOfAnotherHistoryDoesNotLeadPastADamagedFile(t *testing.T) {
	r, other, disk := newRig(t, nil), newRig(t, nil), memfs.New()
	other.Put("only here", 1)
	other.spillFor(3, memfs.New())
	r.spillFor(4, disk)
	r.cutSpilled(1, disk)
	other.open()
	if state, _, err := other.keeper.Restore(r.Ctx, r.Archive, r.Latest.Manifest, nil); err == nil {
		t.Error("it has restored", state.Position())
	}
}
