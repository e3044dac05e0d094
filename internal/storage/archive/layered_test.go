package archive_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
	"github.com/cairn-kv/cairn/internal/storage/archive/layers"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/verify"
)

var oneAtATime = Options{BlockBytes: 300, PartBytes: 600, Parallelism: 1}

// layered returns a leader whose floor has passed the first layers of both lines, so that only they have the oldest values.
func layered(t *testing.T, o Options) *Leader {
	l := NewLayeredLeader(t, o, Policy{Retention: time.Second})
	for slices.ContainsFunc(l.Latest.Snapshots, func(s head.Snapshot) bool { return s.Inherited == 0 }) {
		l.RunLayered(1)
	}
	settle(l)
	return l
}

// settle lets the keeper finish what it has begun.
func settle(l *Leader) {
	for l.Run(3, 0); l.Retained > 0; {
		l.Run(1, 0)
	}
	l.Run(2, 0)
}

func runUntilASnapshot(l *Leader) head.Snapshot {
	for last := l.Latest.NewestSnapshot(); l.Latest.NewestSnapshot() == last; {
		l.RunLayered(1)
	}
	return l.Latest.NewestSnapshot()
}

func snapshotObjects(snapshots ...head.Snapshot) (names []string) {
	for _, s := range head.WithLayers(snapshots) {
		names = append(names, objname.SnapshotObjects(s)...)
	}
	return slices.Sorted(slices.Values(names))
}

func TestASnapshotWritesOnlyWhatHasChangedSinceTheLastOfItsLine(t *testing.T) {
	l := NewLeader(t, Options{PartBytes: 50_000}, Policy{SnapshotChunks: 4})
	for i := range 100 {
		l.Put(fmt.Sprint("/cold/first/", i), 10_000)
	}
	first, second := runUntilASnapshot(l), runUntilASnapshot(l)
	for i := range 4 {
		s := runUntilASnapshot(l)
		var stored int
		for _, name := range objname.SnapshotObjects(s) {
			stored += len(l.Contents(name))
		}
		if line := []head.Snapshot{first, second}[i%2]; !s.Chain()[0].Is(line) || stored > 20_000 || first.Shares(second) {
			t.Fatalf("snapshot %d takes %d bytes: %+v", i+3, stored, s)
		}
	}
	l.WantSound()
	l.WantReadable()
}

func TestLayersStayAsLongAsTheyAreNeededAndNoLonger(t *testing.T) {
	l := layered(t, oneAtATime)
	depths := map[int]bool{}
	for second := range 120 {
		if l.RunLayered(1); second%17 == 0 {
			leadAgain(l)
		}
		if second == 80 { // which leaves the layers less than half live
			for _, kv := range AllKeys(l.State()) {
				l.Put(string(kv.Key), 10)
			}
		}
		l.WantReadable()
		depths[len(l.Latest.NewestSnapshot().Layers.List())] = true
		if !layers.HaveTwoCopies(l.Latest.Snapshots) {
			t.Fatalf("the snapshots %+v all share a layer", l.Latest.Snapshots)
		}
	}
	settle(l)
	l.WantSound()
	if wantNoOtherSnapshotObjects(l); len(depths) != 1+head.LayersMax {
		t.Errorf("snapshots had only %v layers", depths)
	}
}

func wantNoOtherSnapshotObjects(l *Leader) {
	l.T.Helper()
	needed := snapshotObjects(slices.Concat(l.Latest.Snapshots, l.Latest.Outlines())...)
	if left := slices.DeleteFunc(l.Names(objname.SnapshotsPrefix), func(name string) bool { return slices.Contains(needed, name) }); len(left) > 0 {
		l.T.Errorf("%v are left", left)
	}
}

func TestADeletedValueLeavesTheBucketThoughItsLayerStaysMostlyLive(t *testing.T) {
	l := layered(t, oneAtATime)
	deleted := l.State().Get([]byte("/cold/first/0"))
	l.Do(store.DeleteRange(&pb.DeleteRangeRequest{Key: deleted.Key}))
	isKept := func() bool {
		l.RunLayered(40)
		settle(l)
		return slices.ContainsFunc(l.Names(""), func(name string) bool { return bytes.Contains(l.Contents(name), l.ValueOf(deleted)[100:300]) })
	}
	if !isKept() {
		t.Fatal("no layer has kept it")
	}
	if l.Now = l.Now.Add(layers.AgeMax); isKept() {
		t.Error("it is still there")
	}
}

func TestABucketThatHasASizeGetsNoLayersOrOutlines(t *testing.T) {
	l := NewLeader(t, oneAtATime, Policy{SnapshotChunks: 4, OutlineEntries: 1})
	l.Keeper.FitIn(func() Room { return Room{PutBytes: 1 << 30, FitsSnapshot: true} })
	for len(l.Latest.Snapshots) < 6 {
		if l.RunLayered(1); l.Latest.NewestSnapshot().Inherited > 0 || l.Latest.Outline.Outline {
			t.Fatalf("the head has %+v", l.Latest.Manifest)
		}
	}
}

// A head may drop a snapshot while the next of its line is being written, which is not a draft if its values are few.
func TestTheLayersOfASnapshotInProgressAreNotDeleted(t *testing.T) {
	l := layered(t, oneAtATime)
	leadAgain(l) // so that the layers are an earlier epoch's
	settle(l)
	for i := range 200 {
		l.Put(fmt.Sprint("/small/", i), 100)
	}
	for l.Retained == 0 {
		l.RunLayered(1)
	}
	newest := l.Latest.NewestSnapshot()
	Must(0, l.Amend(l.Ctx, head.Amendment{Snapshots: []head.Snapshot{newest}, Floor: newest.At}))
	l.Keeper.ListAgain()
	if l.Latest.Draft.Name != "" {
		t.Fatal("it is a draft")
	}
	if s := runUntilASnapshot(l); s.Inherited == 0 {
		t.Fatalf("%+v builds on nothing", s)
	}
	l.WantSound()
}

func TestASuccessorFinishesADraftOnItsLayers(t *testing.T) {
	l := layered(t, oneAtATime)
	for i := range 20 {
		l.Put(fmt.Sprint("/large/", i), 3000)
	}
	for l.Latest.Draft.Name == "" {
		l.RunLayered(1)
	}
	d, newest := l.Latest.Draft, l.Latest.NewestSnapshot()
	Must(0, l.Amend(l.Ctx, head.Amendment{Snapshots: []head.Snapshot{newest}, Floor: newest.At})) // only the draft names its layers now
	// The first successor collects the garbage, and cannot take the draft up.
	l.Keeper.Close()
	l.TakeOver()
	l.Bucket.Intercept(func(_, name string) error {
		if name == objname.Meta(d.Outline) {
			return ErrFlaky
		}
		return nil
	})
	for range 3 {
		_ = l.Keeper.Step(l.Ctx)
	}
	l.Bucket.Intercept(nil)
	for l.Latest.NewestSnapshot() == newest {
		l.Keeper.Close()
		l.TakeOver()
		l.Run(1, 0)
	}
	if s := l.Latest.NewestSnapshot(); objname.Snapshot(s) != d.Name || s.Inherited == 0 || s.Epoch == l.Latest.Epoch {
		t.Fatalf("the draft %+v has become %+v", d, s)
	}
	l.WantSound()
	l.WantReadable()
}

func TestNoOneObjectOfALayerHasTheLastCopyAndVerifyNamesIt(t *testing.T) {
	l := layered(t, oneAtATime)
	for _, name := range snapshotObjects(l.Latest.Snapshots...) {
		sound := l.Contents(name)
		for _, offset := range []int{8, len(sound) - 1, -1, len(sound)} {
			switch offset {
			case -1:
				l.Replace(name, nil)
			case len(sound):
				l.Replace(name, append(bytes.Clone(sound), 0))
			default:
				l.FlipByte(name, int64(offset))
			}
			l.WantRestorable(nil)
			if _, err := l.ReadValues(l.Reader(), l.Latest.Manifest, AllKeys(l.State())); err != nil {
				t.Fatalf("with %s spoiled at %d: %v", name, offset, err)
			}
			if report := Must(verify.Archive(l.Ctx, l.Reader())); len(report.Damaged) != 1 || report.Damaged[0].Object != name {
				t.Fatalf("with %s spoiled at %d, verify finds %v", name, offset, report.Damaged)
			}
			l.Replace(name, sound)
		}
	}
}

func TestARepairBuildsOnNothingSinceTheOtherLineMayBeLostToo(t *testing.T) {
	for _, midway := range []bool{false, true} {
		l := layered(t, oneAtATime)
		for i := 0; midway && (i < 20 || l.Latest.Draft.Name == ""); i++ {
			if l.Put(fmt.Sprint("/large/", i), 3000); i >= 20 {
				l.Run(1, 0)
			}
		}
		damaged := l.Latest.NewestSnapshot()
		for _, s := range l.Latest.Snapshots {
			l.Replace(objname.Part(s.Chain()[0], 0), nil)
		}
		l.Archive.ReportDamage(objname.Part(damaged.Chain()[0], 0))
		for step := 0; l.Latest.NewestSnapshot() == damaged; step++ {
			if l.Run(1, 0); step == 100 {
				t.Fatal("it is not repaired")
			}
		}
		if _, err := l.ReadValues(l.Reader(), l.Latest.Manifest, AllKeys(l.State())); err != nil {
			t.Errorf("with a snapshot under way (%t), the repair lacks a value: %v", midway, err)
		}
	}
}

func TestALayerThatRotsUnseenIsReplacedWithinADay(t *testing.T) {
	l := layered(t, oneAtATime)
	l.Policy.RestorePeriod = 2 * layers.AgeMax // so that the floor's reading finds nothing
	leadAgain(l)
	for _, s := range l.Latest.Snapshots[len(l.Latest.Snapshots)-2:] {
		rot(l, objname.Part(s.Chain()[0], 0))
	}
	l.Now = l.Now.Add(layers.AgeMax)
	for range 2 {
		s := runUntilASnapshot(l)
		if _, err := l.ReadValues(l.Reader(), head.Manifest{Floor: s.At, Tip: s.At, Snapshots: []head.Snapshot{s}}, AllKeys(l.States[s.At.Index])); err != nil {
			t.Error(err)
		}
	}
}

func TestADamagedLineIsBegunAgainAndItsLayersAreFoundByTheChecks(t *testing.T) {
	for how, damage := range map[string]func(*Leader, string){"rot": rot, "deletion": visibleDamages["deleted"]} {
		for line := range 2 {
			l := layered(t, oneAtATime)
			c := NewChecker(l.Archive)
			root := l.Latest.Snapshots[len(l.Latest.Snapshots)-1-line].Chain()[0]
			for round := 0; slices.ContainsFunc(l.Latest.Snapshots, root.Shares); round++ {
				l.Now = l.Now.Add(CheckInterval)
				if Must(0, c.Step(l.Ctx, l.Latest.Head)); round == 0 {
					damage(l, objname.Part(root, root.Parts-1))
				}
				if l.Run(3, 1); round == 100 {
					t.Fatalf("the %s of a layer in line %d is not mended", how, line)
				}
			}
			l.Run(5, 1)
			settle(l)
			l.WantSound()
			if !layers.HaveTwoCopies(l.Latest.Snapshots) {
				t.Errorf("after the %s in line %d, there is one copy", how, line)
			}
		}
	}
}

func TestARebuiltHeadHasTheLayersButBuildsOnNone(t *testing.T) {
	l := layered(t, oneAtATime)
	l.Replace(objname.Head, nil)
	l.WantRebuilt(head.Missing, l.Latest.Tip.Index)
	rebuilt := Must(l.Reader().CurrentHead(l.Ctx))
	if _, err := l.ReadValues(l.Reader(), rebuilt.Manifest, AllKeys(l.State())); err != nil || !layers.HaveTwoCopies(rebuilt.Snapshots) {
		t.Fatalf("%v, in %+v", err, rebuilt.Snapshots)
	}

	// A leader of the lost head may have condemned any of them, and its deletions may yet land.
	l = layered(t, oneAtATime)
	l.Latest.Recovered = l.Latest.Epoch + 1
	leadAgain(l)
	for i := range 4 {
		if s := runUntilASnapshot(l); s.Chain()[0].Epoch < l.Latest.Recovered || i >= 2 && s.Inherited == 0 {
			t.Errorf("snapshot %d after the recovery is %+v", i, s)
		}
	}
}

func TestARebuildPassesOverASnapshotWhoseLayerHasGone(t *testing.T) {
	l := layered(t, oneAtATime)
	lost := l.Latest.NewestSnapshot()
	l.Replace(objname.Part(lost.Chain()[0], 0), nil)
	found, _, err := l.Reader().FindSnapshots(l.Ctx, l.Latest.Cluster, Must(l.Archive.ListData(l.Ctx, l.Latest.Cluster)))
	if err != nil || len(found) == 0 || slices.ContainsFunc(found, lost.Shares) {
		t.Errorf("it finds %+v: %v", found, err)
	}
}

func TestAnyRetainedMomentIsRestoredFromLayersUnderANewKey(t *testing.T) {
	o := oneAtATime
	o.Keys = crypttest.Ring(t, "old", "new")
	l := NewLeader(t, o, Policy{SnapshotChunks: 4, Retention: 12 * time.Second})
	l.Latest.Encryption = o.Keys.Needed()
	l.PutHead()
	l.RunLayered(45)
	nameKeys(l, "new", "old")
	Must(0, l.Archive.Rekey(l.Ctx, l.Latest.Head))
	nameKeys(l, "new")
	l.Opts.Keys = crypttest.Ring(t, "new")
	if l.WantSound(); l.Latest.Snapshots[0].Inherited == 0 {
		t.Fatalf("the floor is at %+v", l.Latest.Snapshots[0])
	}
	for revision := l.Latest.Floor.Revision; revision <= l.Latest.Tip.Revision; revision += 3 {
		to := New(memory.New(l.Opts.Now), l.Opts)
		state, h, err := bootstrap.Fork(l.Ctx, l.Reader(), to, RestorePoint{Revision: revision}, 8)
		if err != nil {
			t.Fatal(err)
		}
		l.WantState(state, state.Position().Index)
		if _, err := l.ReadValues(to, h.Manifest, AllKeys(state)); err != nil {
			t.Fatal(err)
		}
	}
}

// outlined returns a leader that takes no snapshot but its first, and has just named an outline.
func outlined(t *testing.T) *Leader {
	l := NewLeader(t, oneAtATime, Policy{SnapshotBytes: 100_000, OutlineEntries: 30})
	for i := range 10 {
		l.Put(fmt.Sprint("/cold/", i), 20_000)
	}
	for len(l.Latest.Snapshots) == 0 || !l.Latest.Outline.Outline {
		l.Run(1, 5)
	}
	return l
}

func TestARestoreReplaysOnlyWhatFollowsTheNewestOutline(t *testing.T) {
	l := outlined(t)
	for range 30 {
		l.Run(1, 5)
		outline := l.Latest.Outline
		if behind := l.Latest.Tip.Index - outline.At.Index; behind > 40 || len(l.Latest.Snapshots) != 1 {
			t.Fatalf("%d entries follow the outline, and there are %d snapshots", behind, len(l.Latest.Snapshots))
		}
		l.Bucket.Intercept(func(_, name string) error {
			if o, _ := objname.Parse(name); o.Kind != objname.IndexesPrefix && o.Kind != "" && o.Last <= outline.At.Index && !objname.InSnapshot(outline, name) {
				t.Errorf("it read %s", name)
			}
			return nil
		})
		l.WantRestorable(nil)
		l.Bucket.Intercept(nil)
	}
	l.Run(3, 0)
	l.WantSound()
	l.WantReadable()
	wantNoOtherSnapshotObjects(l)
	before := l.Latest.Outline.At.Revision - 1
	if state, _, err := l.Reader().RestoreAt(l.Ctx, RestorePoint{Revision: before}); err != nil || state.Revision() != before {
		t.Errorf("a restore to before the outline: %v", err)
	}
}

func TestADamagedOutlineIsPassedOverAndReplaced(t *testing.T) {
	l := outlined(t)
	name := objname.Part(l.Latest.Outline, 0)
	l.FlipByte(name, 100)
	l.WantRestorable(nil)
	if report := Must(verify.Archive(l.Ctx, l.Reader())); len(report.Damaged) != 1 || report.Damaged[0].Object != name {
		t.Errorf("verify finds %v", report.Damaged)
	}
	l.Archive.ReportDamage(name)
	if l.Run(3, 0); !l.Latest.Outline.Outline || strings.HasPrefix(name, objname.Snapshot(l.Latest.Outline)) {
		t.Errorf("the outline is %+v", l.Latest.Outline)
	}
	l.WantSound()
}

func TestAnOutlineInProgressIsNotDeletedAndGoesOnceASnapshotHasPassedIt(t *testing.T) {
	o := oneAtATime
	o.TransferBytes = 1024 // so that an outline has many parts
	l := NewLeader(t, o, Policy{SnapshotChunks: 30, OutlineEntries: 1})
	for i := range 30 {
		l.Put(fmt.Sprint("/cold/", i), 2000)
	}
	for !l.Latest.Outline.Outline {
		l.Keeper.ListAgain()
		l.Run(1, 1)
	}
	l.WantSound()
	for l.Latest.Draft.Name == "" {
		l.Run(1, 1)
	}
	if l.Latest.Outline.Outline {
		t.Errorf("the outline %+v is kept beside the draft %+v", l.Latest.Outline, l.Latest.Draft)
	}
}

// A fickleLeader has its values plain at first, and packed from then on.
type fickleLeader struct {
	*Leader
	packs *bool
}

func (l fickleLeader) Retain(*store.State) (Loader, func(int)) {
	return func(_ context.Context, kvs []*entry.KeyValue, _ []byte) error {
		for i, kv := range kvs {
			if kvs[i] = kv.WithValue(l.ValueOf(kv)); *l.packs {
				kvs[i] = kv.WithValue(entry.AppendPacked(nil, l.ValueOf(kv)))
			}
		}
		return nil
	}, func(int) {}
}

// A lateBucket fails the puts of parts while it holds, and keeps them to land later.
type lateBucket struct {
	bucket.Bucket
	holds *bool
	late  *[]func()
}

func (b lateBucket) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	if data := bytes.Clone(data); *b.holds && strings.HasPrefix(name, objname.SnapshotsPrefix) {
		*b.late = append(*b.late, func() { _, _ = b.Bucket.Put(context.Background(), name, data, cond) })
		return "", ErrFlaky
	}
	return b.Bucket.Put(ctx, name, data, cond)
}

func TestAFailedPutOfAPartHarmsNoSnapshotWheneverItLands(t *testing.T) {
	for _, landsFirst := range []bool{false, true} {
		l := NewLeader(t, Options{Parallelism: 1}, Policy{SnapshotBytes: 1})
		l.Do(store.Put(&pb.PutRequest{Key: []byte("k"), Value: bytes.Repeat([]byte("value "), 1000)}))
		l.Flush()
		holds, packs, late := true, false, []func(){}
		l.Archive.SetBucket(lateBucket{l.Bucket, &holds, &late})
		l.Keeper = NewMaintainer(l.Archive, fickleLeader{l, &packs}, l.Policy)
		if l.Keeper.Step(l.Ctx) == nil || len(late) == 0 {
			t.Fatal("no put has failed")
		}
		if holds, packs = false, true; landsFirst {
			late[0]()
		}
		if l.Run(1, 0); len(l.Latest.Snapshots) != 1 {
			t.Fatal("no snapshot was taken")
		}
		late[0]()
		l.WantSound()
	}
}
