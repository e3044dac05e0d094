package archive

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"pgregory.net/rapid"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// slowSnapshots returns a leader whose snapshots have 40 parts, each of which takes so long to upload.
func slowSnapshots(t *testing.T, partTime time.Duration) *leader {
	l := newLeader(t, Options{PartBytes: 1, Parallelism: 1}, Policy{SnapshotBytes: 1, DeleteGrace: DefaultDeleteGrace})
	for i := range 40 {
		l.put(string(key(i)), 1000)
	}
	l.bucket.intercept(func(verb, name string) error {
		if verb == "put" && strings.HasPrefix(name, snapshotsPrefix) {
			l.now = l.now.Add(partTime)
		}
		return nil
	})
	return l
}

func (l *leader) wantSnapshotThroughEpochsOf(tenure time.Duration) {
	for range 10 {
		l.leadAgain()
		for began := l.now; l.now.Sub(began) < tenure; {
			l.run(1, 0)
		}
	}
	if len(l.head.Snapshots) == 0 {
		l.t.Error("no snapshot was finished")
	}
}

func TestASnapshotThatTakeoversKeepCuttingShortIsFinished(t *testing.T) {
	slowSnapshots(t, 100*time.Millisecond).wantSnapshotThroughEpochsOf(8 * time.Second)
}

func TestASnapshotIsTakenThoughNoEpochLastsForItsUpload(t *testing.T) {
	slowSnapshots(t, time.Second).wantSnapshotThroughEpochsOf(8 * time.Second)
}

// takeTurns gives each process an epoch of 8 s, so many times or until there is a snapshot. A nil one is new each time.
func (l *leader) takeTurns(rounds int, processes ...*Archive) {
	for turn := 0; turn < rounds*len(processes) && len(l.head.Snapshots) == 0; turn++ {
		l.keeper.Close()
		if l.takeOver(); processes[turn%len(processes)] != nil {
			l.archive = processes[turn%len(processes)]
			l.keeper = NewMaintainer(l.archive, l, l.policy)
		}
		for began := l.now; l.now.Sub(began) < 8*time.Second; {
			l.run(1, 1)
		}
	}
}

func TestASnapshotIsTakenThoughTheLeaseGoesRoundAndTheOthersCollectGarbage(t *testing.T) {
	l := slowSnapshots(t, time.Second)
	l.policy.DeleteGrace = 10 * time.Second
	processes := []*Archive{l.reader(), l.reader(), l.reader()}
	if l.takeTurns(12, processes...); len(l.head.Snapshots) == 0 || l.head.Snapshots[0].Epoch == l.head.Epoch {
		t.Fatalf("the snapshots in epoch %d are %v", l.head.Epoch, l.head.Snapshots)
	}
	l.policy.SnapshotBytes = 1 << 30
	l.leadAgain()
	l.run(60, 0)
	l.wantSound()
	l.wantRestorable(nil)
	if left := l.names(snapshotsPrefix); len(left) != 1+l.head.Snapshots[0].Parts || l.retained != 0 {
		t.Errorf("%d are in progress, and the bucket holds %v", l.retained, left)
	}
}

func TestASnapshotIsTakenThoughNoEpochLastsForAListing(t *testing.T) {
	l := slowSnapshots(t, time.Second)
	for epoch := 0; len(l.head.Snapshots) == 0; epoch++ {
		if epoch == 20 {
			t.Fatal("no snapshot was finished")
		}
		l.leadAgain()
		l.run(1, 0)
	}
	l.wantSound()
}

func TestASnapshotIsTakenThoughNoProcessLastsForItsUpload(t *testing.T) {
	l := slowSnapshots(t, time.Second)
	if l.takeTurns(40, nil); len(l.head.Snapshots) == 0 {
		t.Error("no snapshot was finished")
	}
	l.wantSound()
}

// halfDraft returns a leader that has written a few of its draft's parts.
func halfDraft(t *testing.T) (*leader, head.Draft) {
	l := slowSnapshots(t, 0)
	l.policy.DeleteGrace = 0
	if l.run(4, 1); len(l.head.Snapshots) > 0 || len(l.names(l.head.Draft.Name)) != 3*partsInFlight {
		t.Fatalf("the bucket holds %v", l.names(snapshotsPrefix))
	}
	return l, l.head.Draft
}

func TestASuccessorWritesOnlyThePartsThatAreLeft(t *testing.T) {
	l, d := halfDraft(t)
	written := l.names(d.Name)
	l.bucket.intercept(func(verb, name string) error {
		if slices.Contains(written, name) {
			t.Errorf("a %s of %s", verb, name)
		}
		return nil
	})
	if l.takeTurns(2, nil); len(l.head.Snapshots) == 0 || SnapshotName(l.head.Snapshots[0]) != d.Name {
		t.Fatalf("the snapshots are %v", l.head.Snapshots)
	}
	l.bucket.intercept(nil)
	l.wantSound()
}

func TestAFormerLeaderKeepsNothingForItsDraft(t *testing.T) {
	l, _ := halfDraft(t)
	if l.keeper.Close(); l.retained != 0 {
		t.Error("it still retains the values")
	}
}

// repack returns a part as a build with another compressor would make it.
func repack(name string, part []byte, l partLayout) (object []byte) {
	var table []byte
	blocks := must(decodeValueBlocks(must(splitSections(name, l.tableAt, part[l.tableAt:l.keysAt]))[0]))
	for i, s := range must(splitSections(name, 0, part)) {
		raw, start := must(s.unpack(nil)), len(object)
		if i == len(blocks) {
			raw = table
		}
		var pieces [][]byte
		for piece := range slices.Chunk(raw, 3) {
			pieces = append(pieces, s2.Encode(nil, piece))
		}
		if object = appendPacked(object, name, must(s2.ConcatBlocks(nil, pieces...))); i < len(blocks) {
			table = appendNumbers(codec.AppendBytes(table, blocks[i].firstKey), int64(len(object)-start))
		}
	}
	return object
}

func TestADeadLeadersPutsOfOtherBytesHarmNoDraftWheneverTheyLand(t *testing.T) {
	// A rehearsal shows what the dead leader was about to put.
	rehearsal, _ := halfDraft(t)
	rehearsal.run(10, 0)
	s, late := rehearsal.head.Snapshots[0], map[string][]byte{}
	for _, p := range partsOf(s, must(rehearsal.archive.contents(t.Context(), s)))[3*partsInFlight:][:partsInFlight] {
		late[p.name] = repack(p.name, rehearsal.contents(p.name), p.partLayout)
	}

	l, d := halfDraft(t)
	for name, object := range late {
		l.replace(name, object)
	}
	if l.takeTurns(2, nil); len(l.head.Snapshots) == 0 || SnapshotName(l.head.Snapshots[0]) != d.Name {
		t.Fatalf("the snapshots are %v", l.head.Snapshots)
	}
	for name, object := range late {
		if !slices.Equal(l.contents(name), object) {
			t.Errorf("the later put of %s replaced the earlier", name)
		}
	}
	l.wantSound()
	l.wantReadable()
}

func TestADraftThatCannotBeFinishedIsReplacedAndNeverTakenUpAgain(t *testing.T) {
	lost := &DamageError{"chunks/lost", bucket.ErrNotFound}
	for name, spoil := range map[string]func(*leader, head.Draft){
		"its outline's meta is lost":   func(l *leader, d head.Draft) { l.replace(metaName(d.Outline), nil) },
		"its outline's keys are wrong": func(l *leader, d head.Draft) { l.flipByte(partName(d.Outline, 0), 100) },
		"its progress is wrong":        func(l *leader, d head.Draft) { l.flipByte(slices.Max(l.names(progressPrefix(d.Outline))), 7) },
		"its next part is another's": func(l *leader, d head.Draft) {
			name := partName(d.Snapshot(), 3*partsInFlight)
			l.replace(name, appendSection(nil, name, []byte("x")))
		},
		"it has no outline":             func(l *leader, d head.Draft) { l.head.Draft = head.Draft{Name: d.Name, Epoch: d.Epoch} },
		"its parts are too large":       func(l *leader, _ head.Draft) { l.head.Draft.PartBytes++ },
		"there has been a recovery":     func(l *leader, _ head.Draft) { l.head.Recovered = l.head.Epoch + 1 },
		"a value that it needs is lost": func(l *leader, _ head.Draft) { l.failLoad = lost },
	} {
		t.Run(name, func(t *testing.T) {
			l, d := halfDraft(t)
			first := l.archive
			l.keeper.Close()
			spoil(l, d)
			l.takeOver()
			for step := 0; l.head.Draft.Name == d.Name; step++ {
				if _ = l.keeper.Step(l.ctx); step == 2 {
					t.Fatal("it is still the draft")
				}
			}
			l.failLoad = nil
			if l.takeTurns(12, first, nil); len(l.head.Snapshots) == 0 || SnapshotName(l.head.Snapshots[0]) == d.Name {
				t.Fatalf("the snapshots are %v", l.head.Snapshots)
			}
			if left := slices.Concat(l.names(d.Name), l.names(SnapshotName(d.Outline))); len(left) > 0 && l.head.Recovered == 0 {
				t.Errorf("%v are left", left)
			}
			l.wantSound()
		})
	}
}

func TestARestoreStartsFromTheOutlineAndDoesWithoutADamagedOne(t *testing.T) {
	l, d := halfDraft(t)
	l.bucket.intercept(func(_, name string) error {
		if o, _ := parseName(name); o.kind == chunksPrefix && o.last <= d.Outline.At.Index {
			t.Errorf("it read %s", name)
		}
		return nil
	})
	l.wantRestorable(nil)
	l.bucket.intercept(nil)
	l.wantReadable()

	l.flipByte(partName(d.Outline, 0), 100)
	l.wantRestorable(nil)
	if report := must(l.reader().Verify(l.ctx)); len(report.Damaged) != 1 || report.Damaged[0].Object != partName(d.Outline, 0) {
		t.Errorf("verify found %v", report.Damaged)
	}
}

// A coldLeader has no value on its disk.
type coldLeader struct{ *leader }

func (l coldLeader) Retain(*store.State) (Loader, func(int)) {
	m := l.head.Manifest
	return func(ctx context.Context, kvs []*entry.KeyValue, _ []byte) error {
		if m.Draft.Name == "" {
			l.load(kvs)
		}
		return l.archive.LoadValues(ctx, must(l.archive.CurrentHead(ctx)).Manifest, kvs)
	}, func(int) {}
}

func TestADraftIsSoundHoweverItsLeadersDie(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		draw := func(name string, options ...int) int { return rapid.SampledFrom(options).Draw(r, name) }
		l := newLeader(t, Options{
			Parallelism: 1, BlockBytes: draw("block", 1, 0), PartBytes: draw("part", 1, 700),
			TransferBytes: int64(draw("transfer, for the outline's parts", 64, 4096, 0)),
		}, Policy{SnapshotBytes: 1, Retention: time.Second})
		for i := range 30 {
			l.put(string(key(2*i)), 30*i)
		}
		for epoch := 0; len(l.head.Snapshots) < 2; epoch++ {
			if epoch == 1000 {
				t.Fatal("no snapshot was finished")
			}
			l.takeOver()
			l.keeper = NewMaintainer(l.archive, coldLeader{l}, l.policy)
			for range 5 {
				l.write()
			}
			l.flush()
			puts := 0
			life := rapid.IntRange(0, 12).Draw(r, "puts") + 100*(epoch%5/4)
			dying := bucket.WithGuard(l.ctx, func() error {
				if puts++; puts > life {
					return fmt.Errorf("%w: it died", bucket.ErrAbandoned)
				}
				return nil
			})
			for range 3 {
				_ = l.keeper.Step(dying)
			}
			l.wantRestorable(nil)
		}
		l.wantSound()
	})
}
