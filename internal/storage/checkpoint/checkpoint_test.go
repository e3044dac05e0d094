package checkpoint

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
)

func TestARestartAtAnyMomentNeedsNoObject(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for skipped := range 6 { // each count gives other draws
		t.Run(fmt.Sprint(skipped), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, nil)
			for range skipped {
				r.Random.Uint64()
			}
			restartAtManyMoments(t, r)
		})
	}
}

func restartAtManyMoments(t *testing.T, r *rig) {
	r.settle(1)
	bases := map[string]bool{}
	for cut := range 300 {
		for range r.Random.IntN(6) {
			r.round()
		}
		for _, name := range r.names(metaFile) {
			bases[name] = true
		}
		// The process dies in the middle of a step, with writes that are not flushed.
		r.Write()
		r.follow()
		r.failFolder(r.Random.IntN(12), syscall.EIO)
		if r.step(); cut%2 == 0 {
			r.disk.Crash(r.Random)
		}
		if !r.restart() {
			t.Fatalf("cut %d: %v, though the disk has %v", cut, errNoObject, r.names(""))
		}
	}
	if len(bases) < 10 || len(r.names(metaFile)) > 2 {
		t.Errorf("it has written %d bases, and keeps %v", len(bases), r.names(metaFile))
	}
}

func TestAYoungBaseIsReplacedLessOftenAndARestartStillNeedsNoObject(t *testing.T) {
	written := func(youngAge time.Duration) int {
		r, bases := newRig(t, nil), map[string]bool{}
		r.keeper.options.YoungAge = youngAge
		for range 300 {
			r.round()
			for _, name := range r.names(metaFile) {
				bases[name] = true
			}
		}
		if !r.restart() {
			t.Errorf("%v, though the disk has %v", errNoObject, r.names(""))
		}
		return len(bases)
	}
	if usual, young := written(0), written(1000*time.Hour); young < 2 || young > usual/2 {
		t.Errorf("it has written %d bases, and otherwise %d", young, usual)
	}
}

func TestAnIdleNodeKeepsNoFlushedEntryInMemory(t *testing.T) {
	r := newRig(t, nil)
	r.settle(1)
	r.now = r.now.Add(batchInterval)
	r.step()
	if kept := r.keeper.tail.items.Len(); kept > 0 {
		t.Errorf("it keeps %d entries", kept)
	}
}

func TestARestartWritesNoNewBase(t *testing.T) {
	r := newRig(t, nil)
	r.settle(4)
	before := r.names(metaFile)
	r.restart()
	if r.settle(0); !slices.Equal(r.names(metaFile), before) {
		t.Errorf("it had %v, and has %v", before, r.names(metaFile))
	}
}

func TestTheLogIsTrimmedOnlyOfEntriesWhoseValuesWereKept(t *testing.T) {
	r := newRig(t, nil)
	first := r.logged
	r.settle(40)
	found := r.open()
	if found.Base.Index < r.Flushed()/2 {
		t.Fatalf("the log starts at %v, and the tip is %v", found.Base, r.Latest.Tip)
	}
	for _, record := range r.Records[first:found.Base.Index] {
		if !r.kept[record.Position] {
			t.Fatalf("%v has left the log, and its values were not kept", record.Position)
		}
	}
}

func TestDamageToAnyFileCostsOnlyTime(t *testing.T) {
	sound := newRig(t, nil)
	sound.settle(25)
	if len(sound.names(keysFile)) < 2 || len(sound.names(trailFile)) < 2 {
		t.Fatal("too few files:", sound.names(""))
	}
	for kind, damage := range map[string]func(r *rig, path string, data []byte){
		"deleted": func(r *rig, path string, _ []byte) { r.must(r.disk.Remove(path)) },
		"cut":     func(r *rig, path string, data []byte) { r.disk.WriteFile(path, data[:len(data)/2]) },
		"rotten": func(r *rig, path string, data []byte) {
			data[r.Random.IntN(len(data))] ^= 1
			r.disk.WriteFile(path, data)
		},
		"misplaced": func(r *rig, path string, data []byte) {
			r.disk.WriteFile(path, new(archive.LocalPacker).PackKeys("other", archive.AllKeys(r.States[3])))
		},
	} {
		t.Run(kind, func(t *testing.T) {
			for i := range sound.names("") {
				r := newRig(t, nil)
				r.settle(25)
				names := r.names("")
				name := names[i%len(names)]
				damage(r, filepath.Join(folderPath, name), r.contents(name))
				r.restart()
				r.wantHealed()
			}
		})
	}
}

func TestACheckpointOfAnotherHistoryIsPassedOver(t *testing.T) {
	// The bucket is put back, or recovered, to each distance before and after the disk's files, and goes another way.
	for _, forkAt := range []int{0, 10, 19} {
		for _, grows := range []int{0, 3, 40} {
			r := newRig(t, nil)
			r.settle(forkAt)
			other := r.CopyBucket()
			r.settle(20 - forkAt)
			r.Leader = other
			for range grows {
				r.Put("other", 10)
				r.Write()
				r.Write()
				r.Flush()
			}
			r.Flush()
			r.restart()
			r.wantHealed()
		}
	}
}

func TestEntriesThatWereNeverCommittedAreLeftOut(t *testing.T) {
	r := newRig(t, nil)
	r.settle(10)
	successor := r.CopyBucket()
	r.Put("lost", 10)
	r.Put("lost", 20)
	r.follow()
	r.Leader = successor
	for range 5 {
		r.Put("kept", 10)
	}
	r.Flush()
	r.open()
	state := r.keeper.candidate(r.Ctx, r.Latest.Manifest)
	if state == nil || state.Get([]byte("lost")) != nil || state.Position().Index+6 < r.Flushed() {
		t.Fatalf("the disk gives %v", state)
	}
	r.WantState(state, state.Position().Index)
}

func TestAHeadThatGoesBackDuringARestoreVouchesForNothing(t *testing.T) {
	r := newRig(t, nil)
	r.settle(5)
	earlier := r.CopyBucket()
	r.settle(5)
	r.open()
	state, v, err := r.keeper.Restore(r.Ctx, earlier.Reader(), r.Latest.Manifest, nil)
	r.must(err)
	earlier.WantState(state, v.Tip.Index)
}

func TestFilesThatVanishUnderARunningNodeAreWrittenAgain(t *testing.T) {
	r := newRig(t, nil)
	r.settle(5)
	for _, name := range r.names(keysFile) {
		r.must(r.disk.Remove(filepath.Join(folderPath, name)))
	}
	r.disk.WriteFile(filepath.Join(folderPath, "1-2-3-4-5.of-a-later-release"), []byte("x"))
	r.disk.WriteFile(filepath.Join(folderPath, draftName), []byte("x"))
	r.wantHealed()
}

func TestFilesThatSomebodyElsePutInTheFolderAreLeftAlone(t *testing.T) {
	r := newRig(t, nil)
	r.settle(5)
	others := []string{"2027-01-10.tar", "model.pt", "notes.keys"}
	for _, name := range others {
		r.disk.WriteFile(filepath.Join(folderPath, name), []byte("x"))
	}
	r.settle(25)
	r.spare = -1
	if r.settle(1); !slices.Equal(r.names(""), others) {
		t.Fatalf("the folder has %v", r.names(""))
	}
}

func TestACheckpointThatFallsBehindHoldsOnlySoMuchOfTheLog(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	r := newRig(t, nil)
	r.settle(1)
	var logged strings.Builder
	r.keeper.options.Logger = slog.New(slog.NewTextHandler(&logged, nil))
	for range 2 * holdBytes / entry.OverheadBytes {
		r.Put("key", 10)
		r.Flush()
		if r.follow(); r.keeper.HeldBytes() > holdBytes {
			t.Fatalf("it holds %d bytes", r.keeper.HeldBytes())
		}
	}
	if strings.Count(logged.String(), "too slow") != 1 {
		t.Errorf("it has logged %q", logged.String())
	}
	r.wantHealed()
}

func TestAShortDiskLosesTheCheckpointAndHoldsNoLog(t *testing.T) {
	for name, fill := range map[string]func(*rig){
		"measured": func(r *rig) { r.spare = -1 },
		"met": func(r *rig) {
			r.disk.Inject(func(op, path string) error {
				if op == "WriteAt" && strings.HasPrefix(path, folderPath) {
					return syscall.ENOSPC
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			r.settle(5)
			fill(r)
			if r.settle(10); len(r.names("")) > 0 || r.keeper.DiskBytes() > 0 || r.keeper.HeldBytes() > 0 {
				t.Fatalf("it keeps %v, and %d bytes of the log", r.names(""), r.keeper.HeldBytes())
			}
			r.disk.Inject(nil)
			r.spare = math.MaxInt64
			r.wantHealed()
		})
	}
}

func TestAShortDiskKeepsTheCheckpointUntilTheNodeHasRestored(t *testing.T) {
	r := newRig(t, nil)
	r.settle(5)
	r.open()
	r.spare = -1
	r.step()
	r.step()
	if !r.restart() {
		t.Fatal(errNoObject)
	}
}

func TestTheTrailIsBoundedWhileTheBucketIsAway(t *testing.T) {
	r := newRig(t, nil)
	r.settle(5)
	for range 600 {
		for range 8 {
			r.Put("key", 10)
		}
		r.follow()
		r.must(r.keeper.Hold(r.log).Trim(r.logged)) // they have been spilled
		if r.step(); len(r.names(trailFile)) > 2*trailOverrun*10 || len(r.names(metaFile)) > 2 {
			t.Fatalf("it keeps %d files of the trail, and %v", len(r.names(trailFile)), r.names(metaFile))
		}
	}
	r.Flush()
	r.wantHealed()
}

func TestALongOutageLeavesTheTrailThatLeadsToTheTip(t *testing.T) {
	r := newRig(t, nil)
	r.settle(5)
	for line := r.keeper.line; r.keeper.line < line+2; r.step() {
		for range 40 {
			r.Put("key", 10)
		}
		r.follow()
		r.must(r.keeper.Hold(r.log).Trim(r.logged)) // they have been spilled
	}
	if !r.restart() {
		t.Fatalf("%v, though the disk has %v", errNoObject, r.names(""))
	}
}

func TestARestoreDoesWithoutADiskThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, nil)
		r.settle(5)
		found, back := r.open(), make(chan struct{})
		defer close(back)
		o := Options{FS: hungFS{r.disk, back}, DataDir: dataDir, DiskTimeout: time.Second}
		k := New(o, found, StartPreload(o, r.Flushed()))
		began := time.Now()
		state, v, err := k.Restore(r.Ctx, r.Reader(), r.Latest.Manifest, nil)
		r.must(err)
		if r.WantState(state, v.Tip.Index); time.Since(began) > time.Second {
			t.Errorf("it waited for %v", time.Since(began))
		}
	})
}

func TestAnEncryptedCheckpointShowsNoKeyAndNeedsItsDirectorysKey(t *testing.T) {
	const secret = "a-key-of-which-nobody-must-know"
	for _, keys := range []*crypt.Ring{nil, archivetest.Must(crypt.Load(crypttest.File(t, "a")))} {
		r := newRig(t, keys)
		r.Put(secret, 10)
		r.settle(30)
		shown := slices.ContainsFunc(r.names(""), func(name string) bool { return bytes.Contains(r.contents(name), []byte(secret[:12])) })
		if shown != (keys == nil) || !r.restart() {
			t.Errorf("encrypted: %v; the files show the key: %v", keys != nil, shown)
		}
		other := New(Options{FS: r.disk, DataDir: dataDir, Key: archivetest.Must(crypt.Load(crypttest.File(t, "b"))).NewKey()}, r.open(), nil)
		if other.candidate(r.Ctx, r.Latest.Manifest) != nil {
			t.Error("another key reads it")
		}
	}
}

// FuzzRestore gives one file any contents, with or without sound checksums around them.
func FuzzRestore(f *testing.F) {
	sound := newRig(f, nil)
	sound.settle(25)
	files := sound.keeper.known()
	for i, file := range files {
		f.Add(uint8(i), false, sound.contents(file.name()))
		f.Add(uint8(i), true, []byte{1, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 7})
	}
	f.Fuzz(func(t *testing.T, which uint8, framed bool, data []byte) {
		r, file := *sound, files[int(which)%len(files)]
		r.T, r.disk = t, sound.disk.Clone()
		r.must(r.disk.Remove(filepath.Join(folderPath, file.name())))
		if framed {
			var base entry.Checksum
			if file.kind == keysFile {
				base = r.States[file.at].Position().Checksum
			}
			data = archive.PackBytes(file.label(base), data)
		}
		file.bytes = int64(len(data))
		r.disk.WriteFile(filepath.Join(folderPath, file.name()), data)
		if r.open(); framed { // it may be a sound file of other keys, and so must only not panic
			r.keeper.candidate(r.Ctx, r.Latest.Manifest)
		} else {
			r.restart()
		}
	})
}
