package archive_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/verify"
)

// slowSnapshots returns a leader whose snapshots have 40 parts, each of which takes so long to upload.
func slowSnapshots(t *testing.T, partTime time.Duration) *Leader {
	l := NewLeader(t, Options{PartBytes: 1, Parallelism: 1}, Policy{SnapshotBytes: 1, DeleteGrace: DefaultDeleteGrace})
	for i := range 40 {
		l.Put(string(Key(i)), 1000)
	}
	l.Bucket.Intercept(func(verb, name string) error {
		if verb == "put" && strings.HasPrefix(name, objname.SnapshotsPrefix) {
			l.Now = l.Now.Add(partTime)
		}
		return nil
	})
	return l
}

func wantSnapshotThroughEpochsOf(l *Leader, tenure time.Duration) {
	for range 10 {
		leadAgain(l)
		for began := l.Now; l.Now.Sub(began) < tenure; {
			l.Run(1, 0)
		}
	}
	if len(l.Latest.Snapshots) == 0 {
		l.T.Error("no snapshot was finished")
	}
}

func TestASnapshotThatTakeoversKeepCuttingShortIsFinished(t *testing.T) {
	wantSnapshotThroughEpochsOf(slowSnapshots(t, 100*time.Millisecond), 8*time.Second)
}

func TestASnapshotIsTakenThoughNoEpochLastsForItsUpload(t *testing.T) {
	wantSnapshotThroughEpochsOf(slowSnapshots(t, time.Second), 8*time.Second)
}

// takeTurns gives each process an epoch of 8 s, so many times or until there is a snapshot. A nil one is new each time.
func takeTurns(l *Leader, rounds int, processes ...*Archive) {
	for turn := 0; turn < rounds*len(processes) && len(l.Latest.Snapshots) == 0; turn++ {
		l.Keeper.Close()
		if l.TakeOver(); processes[turn%len(processes)] != nil {
			l.Archive = processes[turn%len(processes)]
			l.Keeper = NewMaintainer(l.Archive, l, l.Policy)
		}
		for began := l.Now; l.Now.Sub(began) < 8*time.Second; {
			l.Run(1, 1)
		}
	}
}

func TestASnapshotIsTakenThoughTheLeaseGoesRoundAndTheOthersCollectGarbage(t *testing.T) {
	l := slowSnapshots(t, time.Second)
	l.Policy.DeleteGrace = 10 * time.Second
	processes := []*Archive{l.Reader(), l.Reader(), l.Reader()}
	if takeTurns(l, 12, processes...); len(l.Latest.Snapshots) == 0 || l.Latest.Snapshots[0].Epoch == l.Latest.Epoch {
		t.Fatalf("the snapshots in epoch %d are %v", l.Latest.Epoch, l.Latest.Snapshots)
	}
	l.Policy.SnapshotBytes = 1 << 30
	leadAgain(l)
	l.Run(60, 0)
	l.WantSound()
	l.WantRestorable(nil)
	if left := l.Names(objname.SnapshotsPrefix); len(left) != 1+l.Latest.Snapshots[0].Parts || l.Retained != 0 {
		t.Errorf("%d are in progress, and the bucket holds %v", l.Retained, left)
	}
}

func TestASnapshotIsTakenThoughNoEpochLastsForAListing(t *testing.T) {
	l := slowSnapshots(t, time.Second)
	for epoch := 0; len(l.Latest.Snapshots) == 0; epoch++ {
		if epoch == 20 {
			t.Fatal("no snapshot was finished")
		}
		leadAgain(l)
		l.Run(1, 0)
	}
	l.WantSound()
}

func TestASnapshotIsTakenThoughNoProcessLastsForItsUpload(t *testing.T) {
	l := slowSnapshots(t, time.Second)
	if takeTurns(l, 40, nil); len(l.Latest.Snapshots) == 0 {
		t.Error("no snapshot was finished")
	}
	l.WantSound()
}

// halfDraft returns a leader that has written a few of its draft's parts.
func halfDraft(t *testing.T) (*Leader, head.Draft) {
	l := slowSnapshots(t, 0)
	l.Policy.DeleteGrace = 0
	if l.Run(4, 1); len(l.Latest.Snapshots) > 0 || len(l.Names(l.Latest.Draft.Name)) != 3*PartsInFlight {
		t.Fatalf("the bucket holds %v", l.Names(objname.SnapshotsPrefix))
	}
	return l, l.Latest.Draft
}

func TestASuccessorWritesOnlyThePartsThatAreLeft(t *testing.T) {
	l, d := halfDraft(t)
	written := l.Names(d.Name)
	l.Bucket.Intercept(func(verb, name string) error {
		if slices.Contains(written, name) {
			t.Errorf("a %s of %s", verb, name)
		}
		return nil
	})
	if takeTurns(l, 2, nil); len(l.Latest.Snapshots) == 0 || objname.Snapshot(l.Latest.Snapshots[0]) != d.Name {
		t.Fatalf("the snapshots are %v", l.Latest.Snapshots)
	}
	l.Bucket.Intercept(nil)
	l.WantSound()
}

func TestAFormerLeaderKeepsNothingForItsDraft(t *testing.T) {
	l, _ := halfDraft(t)
	if l.Keeper.Close(); l.Retained != 0 {
		t.Error("it still retains the values")
	}
}

func TestADeadLeadersPutsOfOtherBytesHarmNoDraftWheneverTheyLand(t *testing.T) {
	// A rehearsal shows what the dead leader was about to put.
	rehearsal, _ := halfDraft(t)
	rehearsal.Run(10, 0)
	s := rehearsal.Latest.Snapshots[0]
	late := RepackedParts(t.Context(), rehearsal.Archive, s, 3*PartsInFlight, PartsInFlight, rehearsal.Contents)

	l, d := halfDraft(t)
	for name, object := range late {
		l.Replace(name, object)
	}
	if takeTurns(l, 2, nil); len(l.Latest.Snapshots) == 0 || objname.Snapshot(l.Latest.Snapshots[0]) != d.Name {
		t.Fatalf("the snapshots are %v", l.Latest.Snapshots)
	}
	for name, object := range late {
		if !slices.Equal(l.Contents(name), object) {
			t.Errorf("the later put of %s replaced the earlier", name)
		}
	}
	l.WantSound()
	l.WantReadable()
}

func TestADraftThatCannotBeFinishedIsReplacedAndNeverTakenUpAgain(t *testing.T) {
	lost := &DamageError{"chunks/lost", bucket.ErrNotFound}
	for name, spoil := range map[string]func(*Leader, head.Draft){
		"its outline's meta is lost":   func(l *Leader, d head.Draft) { l.Replace(objname.Meta(d.Outline), nil) },
		"its outline's keys are wrong": func(l *Leader, d head.Draft) { l.FlipByte(objname.Part(d.Outline, 0), 100) },
		"its progress is wrong":        func(l *Leader, d head.Draft) { l.FlipByte(slices.Max(l.Names(objname.ProgressPrefix(d.Outline))), 7) },
		"its next part is another's": func(l *Leader, d head.Draft) {
			name := objname.Part(d.Snapshot(), 3*PartsInFlight)
			l.Replace(name, AppendSection(nil, nil, name, []byte("x")))
		},
		"it has no outline":             func(l *Leader, d head.Draft) { l.Latest.Draft = head.Draft{Name: d.Name, Epoch: d.Epoch} },
		"its parts are too large":       func(l *Leader, _ head.Draft) { l.Latest.Draft.PartBytes++ },
		"there has been a recovery":     func(l *Leader, _ head.Draft) { l.Latest.Recovered = l.Latest.Epoch + 1 },
		"a value that it needs is lost": func(l *Leader, _ head.Draft) { l.FailLoad = lost },
	} {
		t.Run(name, func(t *testing.T) {
			l, d := halfDraft(t)
			first := l.Archive
			l.Keeper.Close()
			spoil(l, d)
			l.TakeOver()
			for step := 0; l.Latest.Draft.Name == d.Name; step++ {
				if _ = l.Keeper.Step(l.Ctx); step == 2 {
					t.Fatal("it is still the draft")
				}
			}
			l.FailLoad = nil
			if takeTurns(l, 12, first, nil); len(l.Latest.Snapshots) == 0 || objname.Snapshot(l.Latest.Snapshots[0]) == d.Name {
				t.Fatalf("the snapshots are %v", l.Latest.Snapshots)
			}
			if left := slices.Concat(l.Names(d.Name), l.Names(objname.Snapshot(d.Outline))); len(left) > 0 && l.Latest.Recovered == 0 {
				t.Errorf("%v are left", left)
			}
			l.WantSound()
		})
	}
}

func TestARestoreStartsFromTheOutlineAndDoesWithoutADamagedOne(t *testing.T) {
	l, d := halfDraft(t)
	l.Bucket.Intercept(func(_, name string) error {
		if o, _ := objname.Parse(name); o.Kind == objname.ChunksPrefix && o.Last <= d.Outline.At.Index {
			t.Errorf("it read %s", name)
		}
		return nil
	})
	l.WantRestorable(nil)
	l.Bucket.Intercept(nil)
	l.WantReadable()

	l.FlipByte(objname.Part(d.Outline, 0), 100)
	l.WantRestorable(nil)
	if report := Must(verify.Archive(l.Ctx, l.Reader())); len(report.Damaged) != 1 || report.Damaged[0].Object != objname.Part(d.Outline, 0) {
		t.Errorf("verify found %v", report.Damaged)
	}
}

// A coldLeader has no value on its disk.
type coldLeader struct{ *Leader }

func (l coldLeader) Retain(*store.State) (Loader, func(int)) {
	m := l.Latest.Manifest
	return func(ctx context.Context, kvs []*entry.KeyValue, _ []byte) error {
		if m.Draft.Name == "" {
			l.Load(kvs)
		}
		return l.Archive.LoadValues(ctx, Must(l.Archive.CurrentHead(ctx)).Manifest, kvs)
	}, func(int) {}
}

func TestADraftIsSoundHoweverItsLeadersDie(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	rapid.Check(t, func(r *rapid.T) {
		draw := func(name string, options ...int) int { return rapid.SampledFrom(options).Draw(r, name) }
		l := NewLeader(t, Options{
			Parallelism: 1, BlockBytes: draw("block", 1, 0), PartBytes: draw("part", 1, 700),
			TransferBytes: int64(draw("transfer, for the outline's parts", 64, 4096, 0)),
		}, Policy{SnapshotBytes: 1, Retention: time.Second})
		for i := range 30 {
			l.Put(string(Key(2*i)), 30*i)
		}
		for epoch := 0; len(l.Latest.Snapshots) < 2; epoch++ {
			if epoch == 1000 {
				t.Fatal("no snapshot was finished")
			}
			l.TakeOver()
			l.Keeper = NewMaintainer(l.Archive, coldLeader{l}, l.Policy)
			for range 5 {
				l.Write()
			}
			l.Flush()
			puts := 0
			life := rapid.IntRange(0, 12).Draw(r, "puts") + 100*(epoch%5/4)
			dying := bucket.WithGuard(l.Ctx, func() error {
				if puts++; puts > life {
					return fmt.Errorf("%w: it died", bucket.ErrAbandoned)
				}
				return nil
			})
			for range 3 {
				_ = l.Keeper.Step(dying)
			}
			l.WantRestorable(nil)
		}
		l.WantSound()
	})
}

func TestADraftIsNotFinishedWithADamagedMetaThatADeadLeaderHasLeft(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		rehearsal, d := halfDraft(t)
		rehearsal.Run(10, 0)
		meta := objname.Meta(d.Snapshot())

		l, _ := halfDraft(t)
		if l.Replace(meta, rehearsal.Contents(meta)); damaged {
			l.FlipByte(meta, 7)
		}
		l.Keeper.Close()
		l.TakeOver()
		for step := 0; step < 100 && len(l.Latest.Snapshots) == 0; step++ {
			l.Now = l.Now.Add(time.Second)
			_ = l.Keeper.Step(l.Ctx) // the step that meets the damage fails
		}
		if len(l.Latest.Snapshots) == 0 || (objname.Snapshot(l.Latest.Snapshots[0]) == d.Name) == damaged {
			t.Fatalf("damaged: %t, and the snapshots are %v", damaged, l.Latest.Snapshots)
		}
		l.WantSound()
	}
}
