package checkpoint

import (
	"errors"
	"math"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"
)

func (r *rig) wantLack(want error) {
	if r.T.Helper(); !errors.Is(r.keeper.Lack(r.now), want) {
		r.T.Fatalf("it says %v, and not %v", r.keeper.Lack(r.now), want)
	}
}

// idle steps for a time, with no writes.
func (r *rig) idle(d time.Duration) {
	for range d / stepInterval {
		r.step()
	}
}

func TestAKeeperSaysWhetherARestartCouldUseItsCheckpoint(t *testing.T) {
	r := newRig(t, nil)
	r.wantLack(ErrPending)
	r.settle(5)
	r.wantLack(nil)

	r.restart()
	r.step()
	r.wantLack(nil)

	r.keeper.tail.doubt()
	r.wantLack(ErrPending)
	r.now = r.now.Add(2 * stallTime)
	r.wantLack(errHangs)

	r.spare = -1
	r.step()
	r.wantLack(errNoRoom)
	r.spare = math.MaxInt64
	r.failFolder(2, syscall.EIO)
	r.idle(2 * restInterval)
	r.wantLack(syscall.EIO)
	r.disk.Inject(nil)
	r.idle(2 * restInterval)
	r.wantLack(nil)
}

func TestRotInAnyFileIsFoundWhileTheNodeRuns(t *testing.T) {
	for i, files := 0, 1; i < files; i++ {
		r := newRig(t, nil)
		r.settle(8)
		r.idle(2 * batchInterval)
		names := r.names("")
		if files = len(names); len(r.names(trailFile)) == 0 {
			t.Fatal("too few files:", names)
		}
		name := names[i%files]
		data := r.contents(name)
		data[r.Random.IntN(len(data))] ^= 1
		r.disk.WriteFile(filepath.Join(folderPath, name), data)
		r.idle(readBackRest + batchInterval)
		if r.wantLack(nil); !r.restart() {
			t.Fatalf("after rot in %s, %v", name, errNoObject)
		}
	}
}

func TestSoundFilesAreReadBackAndKept(t *testing.T) {
	r := newRig(t, nil)
	r.settle(8)
	r.idle(2 * batchInterval)
	names, read := r.names(""), map[string]bool{}
	r.keeper.options.ReadBack = func(path string) { read[filepath.Base(path)] = true }
	if r.idle(3 * readBackRest); len(read) != len(names) || !slices.Equal(names, r.names("")) {
		t.Errorf("it had %v, has read %v, and has %v", names, read, r.names(""))
	}
}

func TestAFolderThatCouldNotBeListedIsNotTakenForEmpty(t *testing.T) {
	r := newRig(t, nil)
	r.settle(5)
	r.open()
	r.failFolder(0, syscall.EIO)
	r.step()
	if r.keeper.candidate(r.Ctx, r.Latest.Manifest) != nil {
		t.Fatal("the fault had no effect")
	}
	r.disk.Inject(nil)
	if state := r.keeper.candidate(r.Ctx, r.Latest.Manifest); state == nil || state.Position() != r.Latest.Tip {
		t.Error("the next restore does not find the checkpoint")
	}
}

func TestEntriesThatALogLosesByBeingWrittenAfreshGoToTheTrailAtOnce(t *testing.T) {
	r := newRig(t, nil)
	r.settle(1)
	r.idle(batchInterval)
	for range 2 { // the first begins a pause between batches
		r.Put("key", 10)
		r.Flush()
		r.follow()
		r.step()
	}
	r.must(r.keeper.Hold(r.log).Replace(r.Latest.Tip, nil))
	if r.step(); !r.restart() {
		t.Error(errNoObject)
	}
}
