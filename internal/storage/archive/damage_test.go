package archive_test

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/verify"
)

func wantNilOrBlames(t *testing.T, err error, name string) {
	t.Helper()
	if damage, ok := errors.AsType[*DamageError](err); err != nil && (!ok || damage.Object != name) {
		t.Fatalf("with %s damaged: %v", name, err)
	}
}

func TestDamageIsNamedAndNeverGivesAWrongAnswer(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	l := Busy(t)
	m := l.Latest.Manifest
	names := slices.Sorted(maps.Keys(Must(l.Archive.LiveObjects(l.Ctx, m))))
	for i, name := range names {
		sound := l.Contents(name)
		flipped := func(at int) []byte { return slices.Concat(sound[:at], []byte{^sound[at]}, sound[at+1:]) }
		lastSection := len(sound) - len(AppendSection(nil, nil, name, nil))
		label, _ := objname.Parse(name)
		needed := strings.HasPrefix(name, objname.ChunksPrefix) && label.Last > m.Snapshots[len(m.Snapshots)-1].At.Index

		for _, bad := range [][]byte{
			nil, {}, sound[:len(sound)/2], sound[:lastSection], l.Contents(names[(i+1)%len(names)]),
			flipped(0), flipped(l.Random.IntN(len(sound))), flipped(len(sound) - 9), flipped(len(sound) - 1),
		} {
			l.Replace(name, bad)
			for _, from := range []entry.Index{0, m.Floor.Index + 3} {
				state, _, err := l.Reader().Restore(l.Ctx, l.States[from])
				if wantNilOrBlames(t, err, name); err == nil {
					l.WantState(state, m.Tip.Index)
				} else if !needed {
					t.Fatalf("did not work around it: %v", err)
				}
			}
			wantNilOrBlames(t, l.ReadHistory(l.Reader(), m, m.FirstRevision(), m.Tip.Revision), name)
			_, err := l.ReadValues(l.Reader(), m, l.RetainedVersions())
			wantNilOrBlames(t, err, name)
			if report, err := verify.Archive(l.Ctx, l.Reader()); err != nil || len(report.Damaged) != 1 || report.Damaged[0].Object != name {
				t.Fatalf("with %s damaged, verify found %v: %v", name, report.Damaged, err)
			}
		}
		l.Replace(name, sound)
	}
}

func TestKeeperReplacesADamagedSnapshot(t *testing.T) {
	l := NewLeader(t, Small, Policy{SnapshotChunks: 5})
	l.Run(5, 4)
	l.Run(3, 0)
	bad := objname.Part(l.Latest.Snapshots[0], 0)
	l.FlipByte(bad, int64(len(l.Contents(bad))-20))
	if _, _, err := l.Archive.Restore(l.Ctx, nil); err != nil {
		t.Fatal(err)
	}
	l.Run(5, 0)
	l.WantSound()
	if requests := l.Bucket.Count(func() { l.Run(5, 0) }); len(requests) > 0 || len(l.Latest.Snapshots) != 1 {
		t.Errorf("went on to make %v, with %v", requests, l.Latest.Snapshots)
	}
}

func TestTheFloorDoesNotRiseToASnapshotThatIsKnownToBeDamaged(t *testing.T) {
	for _, snapshots := range []int{2, 3} { // when the second is found to be damaged
		const period = time.Minute
		l := NewLeader(t, Small, Policy{SnapshotChunks: 20, Retention: 5 * time.Second, RestorePeriod: period})
		for len(l.Latest.Snapshots) < 2 {
			l.Run(1, 4)
		}
		bad := l.Latest.Snapshots[1]
		l.Run(15, 4)
		moment, then := l.Latest.Tip, l.Now
		for len(l.Latest.Snapshots) < snapshots {
			l.Run(1, 4)
		}
		l.FlipByte(objname.Meta(bad), 10)
		l.Archive.ReportDamage(objname.Meta(bad))
		l.Run(10, 4)
		l.TakeOver() // by a leader that has had no report
		for l.Now.Sub(then) < period-time.Second {
			l.Run(1, 4)
		}
		if _, _, err := l.Reader().RestoreAt(l.Ctx, RestorePoint{Revision: moment.Revision}); err != nil {
			t.Fatalf("with the floor at %v and the damaged snapshot at %v: %v", l.Latest.Floor, bad.At, err)
		}
		l.WantSound()
	}
}

func TestTheFloorDoesNotRiseToADamagedSnapshotThatNobodyHasRead(t *testing.T) {
	const period = time.Minute
	l := NewLeader(t, Small, Policy{SnapshotChunks: 20, Retention: 5 * time.Second, RestorePeriod: period})
	for len(l.Latest.Snapshots) < 2 {
		l.Run(1, 4)
	}
	bad := l.Latest.Snapshots[1]
	l.Run(15, 4)
	moment, then := l.Latest.Tip, l.Now
	l.FlipByte(objname.Meta(bad), 10)
	restore := func(when string) {
		if _, _, err := l.Reader().RestoreAt(l.Ctx, RestorePoint{Revision: moment.Revision}); err != nil {
			t.Fatalf("%s: %v", when, err)
		}
	}
	restore("the damage is not worked around")
	for l.Now.Sub(then) < period-time.Second {
		l.Run(1, 4)
	}
	restore("a moment within the period cannot be restored")
}

// threeLongSnapshots returns a leader whose floor may rise to the second, which takes several steps to read.
func threeLongSnapshots(t *testing.T) *Leader {
	l := NewLeader(t, Options{PartBytes: 1}, Policy{SnapshotChunks: 15, DeleteGrace: time.Hour})
	for i := range 40 {
		l.Put(string(Key(i)), 1000)
	}
	for len(l.Latest.Snapshots) < 3 {
		l.Put("clock", 1000)
		l.Run(1, 0)
	}
	_ = l.Compact(l.Ctx, l.State().Revision())
	return l
}

func TestTheFloorPassesOverASnapshotWhicheverOfItsObjectsIsDamaged(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for _, place := range []int{0, 1, 20, 41} {
		for how, spoil := range map[string]func(*Leader, string){
			"missing":          func(l *Leader, name string) { l.Replace(name, nil) },
			"wrong at first":   func(l *Leader, name string) { l.FlipByte(name, 10) },
			"short of its end": func(l *Leader, name string) { l.Replace(name, l.Contents(name)[:len(l.Contents(name))-1]) },
		} {
			l := threeLongSnapshots(t)
			first := l.Latest.Snapshots[0]
			spoil(l, objname.SnapshotObjects(l.Latest.Snapshots[1])[place])
			if l.Run(30, 0); l.Latest.Floor != first.At {
				t.Fatalf("with object %d %s the floor is at %v, want %v", place, how, l.Latest.Floor, first.At)
			}
			l.WantSound()
		}
	}
}

func TestTheFloorRisesThoughNoEpochLastsForTheReadingOfItsSnapshot(t *testing.T) {
	l := threeLongSnapshots(t)
	second := l.Latest.Snapshots[1]
	if l.Run(1, 0); l.Latest.Floor.Index != 0 {
		t.Fatal("one step has read it all")
	}
	for range 10 {
		leadAgain(l)
		l.Run(1, 0)
	}
	if l.Latest.Floor != second.At {
		t.Errorf("the floor is at %v, want %v", l.Latest.Floor, second.At)
	}
}

func TestKeeperStepsOverALostChunk(t *testing.T) {
	l := NewLeader(t, Small, Policy{IndexChunks: 5})
	l.Run(3, 4)
	lost := l.Latest.Chunks[1]
	l.Replace(objname.Chunk(lost), nil)
	l.TakeOver()
	l.Run(20, 4)

	l.WantRestorable(nil)
	m := l.Latest.Manifest
	if len(m.Chunks) >= 5 {
		t.Errorf("the head names %d chunks", len(m.Chunks))
	}
	if err := l.ReadHistory(l.Reader(), m, lost.Last.Revision+1, m.Tip.Revision); err != nil {
		t.Errorf("after the lost chunk: %v", err)
	}
	if err := l.ReadHistory(l.Reader(), m, 2, m.Tip.Revision); err == nil || strings.Count(err.Error(), objname.Chunk(lost)) != 3 {
		t.Errorf("across the lost chunk: %v", err)
	}
}

func TestKeeperRebuildsLostIndexesFromTheChunksThatWereNamed(t *testing.T) {
	l := Busy(t)
	// A leader uploads a chunk and a stray successor to it, names neither, and dies.
	l.Write()
	pending := l.Records[l.Latest.Tip.Index:]
	orphan := Must(l.Archive.PutChunk(l.Ctx, l.Latest.Cluster, l.Latest.Epoch, l.Latest.Tip, pending))
	Must(l.Archive.PutChunk(l.Ctx, l.Latest.Cluster, l.Latest.Epoch, orphan.Last, []entry.Record{{Entry: entry.Next(orphan.Last, l.Latest.Epoch, entry.Stamp{}, entry.Body{})}}))
	l.Policy = Policy{IndexChunks: 3, DeleteGrace: DefaultDeleteGrace}
	l.Latest.Epoch++
	l.Flush()
	l.TakeOver()
	l.Run(4, 4)
	want := Must(l.Archive.AllChunks(l.Ctx, l.Latest.Manifest))

	for _, name := range l.Names(objname.IndexesPrefix) {
		l.Replace(name, nil)
	}
	l.TakeOver()
	if err := l.Keeper.Step(l.Ctx); !IsDamage(err) {
		t.Fatal(err)
	}
	l.Run(1, 0)
	if got := Must(l.Reader().AllChunks(l.Ctx, l.Latest.Manifest)); !slices.Equal(got[:len(want)], want) {
		t.Errorf("got %v, want %v", got, want)
	}
	l.WantSound()
	l.WantReadable()
}

// loseIndexAndChunk deletes the oldest index and one of its chunks, and lets a new leader find that out.
func loseIndexAndChunk(l *Leader, chunk head.Chunk) {
	l.Replace(objname.Chunk(chunk), nil)
	l.Replace(objname.Index(Must(l.Reader().Indexes(l.Ctx, l.Latest.Manifest))[0]), nil)
	l.TakeOver()
	l.Flush()
	_ = l.Keeper.Step(l.Ctx)
}

func TestHousekeepingOutlivesTheLossOfAnIndexAndOneOfItsChunks(t *testing.T) {
	for lost := range 4 {
		l := NewLeader(t, Small, Policy{IndexChunks: 4, SnapshotChunks: 20, Retention: 30 * time.Second})
		l.Run(10, 4)
		chunks := Must(l.Reader().AllChunks(l.Ctx, l.Latest.Manifest))
		loseIndexAndChunk(l, chunks[lost])
		l.Run(3, 1)
		for i, c := range chunks {
			if err := l.ReadHistory(l.Reader(), l.Latest.Manifest, c.After.Revision+1, c.Last.Revision); IsDamage(err) != (i == lost) {
				t.Fatalf("with chunk %d lost, reading chunk %d gives %v", lost, i, err)
			}
		}
		l.WantRestorable(nil)
		l.Run(90, 1)
		l.WantSound()
	}
}

// The lost chunk is the first of its epoch, so nothing shows which of the chunks before it were named.
func TestAGapIsNotFilledByGuessingAndClosesWhenItsChunkIsBack(t *testing.T) {
	l := NewLeader(t, Small, Policy{IndexChunks: 4})
	l.Run(2, 4)
	before := l.State()
	_, stray := before.Apply(entry.Next(before.Position(), l.Latest.Epoch, entry.Stamp{}, entry.Body{}))
	l.TakeOver()
	l.Run(8, 4)
	chunks := Must(l.Reader().AllChunks(l.Ctx, l.Latest.Manifest))
	Must(l.Archive.PutChunk(l.Ctx, l.Latest.Cluster, 1, before.Position(), []entry.Record{stray}))
	sound := l.Contents(objname.Chunk(chunks[2]))
	loseIndexAndChunk(l, chunks[2])
	l.Run(5, 1)
	for _, c := range Must(l.Reader().AllChunks(l.Ctx, l.Latest.Manifest)) {
		if c.Last != l.States[c.Last.Index].Position() {
			t.Fatalf("%s is of another history", objname.Chunk(c))
		}
	}

	l.Replace(objname.Chunk(chunks[2]), sound)
	l.Run(int(RebuildPause/time.Second), 1)
	l.WantSound()
	l.WantReadable()
}

// Only the newest index leads to the others, and the lost chunk is the first of its epoch.
func TestHistoryBeforeTheNewestIndexOutlivesTheLossOfThatAndItsFirstChunk(t *testing.T) {
	l := NewLeader(t, Small, Policy{IndexChunks: 4})
	for l.Run(4, 4); len(l.Latest.Chunks) > 0; {
		l.Run(1, 4)
	}
	earlier := l.Latest.Index
	l.TakeOver()
	for l.Latest.Index == earlier {
		l.Run(1, 4)
	}
	chunks := Must(l.Reader().AllChunks(l.Ctx, l.Latest.Manifest))
	first := chunks[slices.IndexFunc(chunks, func(c head.Chunk) bool { return c.After == l.Latest.Index.After })]
	if first.After != earlier.Last || first.Last.Epoch == earlier.Last.Epoch {
		t.Fatalf("the newest index begins with %s", objname.Chunk(first))
	}
	l.Replace(objname.Chunk(first), nil)
	l.Replace(objname.Index(l.Latest.Index), nil)
	l.TakeOver()
	l.Flush()
	_ = l.Keeper.Step(l.Ctx)
	l.Run(3, 1)
	if err := l.ReadHistory(l.Reader(), l.Latest.Manifest, 2, earlier.Last.Revision); err != nil {
		t.Error(err)
	}
}

// An attempt at a chunk that no head named is garbage, until it is all that is left of its entries.
func TestAChunkThatRebuiltIndexesNameIsNotDeletedAsTheGarbageThatItWas(t *testing.T) {
	l := NewLeader(t, Small, Policy{IndexChunks: 4, DeleteGrace: 30 * time.Second})
	l.Run(10, 4)
	chunks := Must(l.Reader().AllChunks(l.Ctx, l.Latest.Manifest))
	after, lost := chunks[1].After, chunks[2]
	Must(l.Archive.PutChunk(l.Ctx, l.Latest.Cluster, l.Latest.Epoch, after, l.Records[after.Index:lost.Last.Index-1]))
	l.TakeOver()
	l.Run(1, 1) // which lists the bucket

	index := objname.Index(Must(l.Reader().Indexes(l.Ctx, l.Latest.Manifest))[0])
	l.Replace(objname.Chunk(lost), nil)
	l.Replace(index, nil)
	l.Archive.ForgetTables()
	l.Archive.ReportDamage(index)
	l.Run(90, 1)
	if err := l.ReadHistory(l.Reader(), l.Latest.Manifest, after.Revision+1, chunks[1].Last.Revision); err != nil {
		t.Fatalf("a chunk that was sound is gone: %v", err)
	}
}

// Whatever range an attempt that no head named has, its delete hangs if one is sent, and lands after the rebuild.
func TestNoSoundChunkIsLostToADeleteThatLandsAfterTheIndexesAreRebuilt(t *testing.T) {
	for shape, span := range map[string]func(sound, lost head.Chunk) (after, last entry.Index){
		"into the lost chunk": func(s, l head.Chunk) (_, _ entry.Index) { return s.After.Index, l.Last.Index - 1 },
		"to its end":          func(s, l head.Chunk) (_, _ entry.Index) { return s.After.Index, l.Last.Index },
		"within the sound":    func(s, _ head.Chunk) (_, _ entry.Index) { return s.After.Index, s.Last.Index - 1 },
		"within the lost":     func(_, l head.Chunk) (_, _ entry.Index) { return l.After.Index, l.Last.Index - 1 },
	} {
		t.Run(shape, func(t *testing.T) {
			l := NewLeader(t, Small, Policy{IndexChunks: 4, DeleteGrace: 30 * time.Second})
			l.Run(10, 4)
			chunks := Must(l.Reader().AllChunks(l.Ctx, l.Latest.Manifest))
			sound, lost := chunks[1], chunks[2]
			after, last := span(sound, lost)
			attempt := objname.Chunk(Must(l.Archive.PutChunk(l.Ctx, l.Latest.Cluster, l.Latest.Epoch, l.States[after].Position(), l.Records[after:last])))
			l.TakeOver()
			l.Run(1, 1) // which lists the bucket
			var sent atomic.Bool
			l.Bucket.Intercept(func(verb, name string) error {
				if verb == "delete" && name == attempt {
					sent.Store(true)
					return ErrFlaky // it hangs, and lands below
				}
				return nil
			})
			l.Now = l.Now.Add(time.Minute)
			if err := l.Keeper.Step(l.Ctx); !sent.Load() && strings.HasPrefix(shape, "within") {
				t.Fatal("the delete was not sent:", err)
			}
			l.Bucket.Intercept(nil)

			l.TakeOver()
			index := objname.Index(Must(l.Reader().Indexes(l.Ctx, l.Latest.Manifest))[0])
			l.Replace(objname.Chunk(lost), nil)
			l.Replace(index, nil)
			l.Archive.ReportDamage(index)
			if l.Run(2, 1); sent.Load() {
				l.Replace(attempt, nil)
			}
			l.Run(90, 1)
			if err := l.ReadHistory(l.Reader(), l.Latest.Manifest, sound.After.Revision+1, sound.Last.Revision); err != nil {
				t.Fatalf("a chunk that was sound is gone: %v", err)
			}
		})
	}
}

// A leader leaves an upload of some entries, and its successor cuts them otherwise. One of those chunks is lost with its index.
func TestNoLeftoverUploadCostsARebuildASoundChunk(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	const entries = 9 // in three chunks
	for after := range entry.Index(entries) {
		for last := after + 1; last <= entries; last++ {
			for lost := range 3 {
				l := NewLeader(t, Small, Policy{IndexChunks: 5, DeleteGrace: 2 * time.Second})
				l.Flush()
				for i := range entries {
					l.Put(string(Key(i)), 10)
				}
				Must(l.Archive.PutChunk(l.Ctx, l.Latest.Cluster, 1, l.States[1+after].Position(), l.Records[1+after:1+last]))
				// It is known that the history goes through these, as it is after a snapshot.
				l.Latest.Snapshots = []head.Snapshot{Must(l.Archive.PutSnapshot(l.Ctx, l.Latest.Head, l.State(), func(context.Context, []*entry.KeyValue, []byte) error { return nil }))}
				l.TakeOver()
				for records := range slices.Chunk(l.Records[1:1+entries], 3) {
					l.Latest.Manifest = l.Latest.Extend([]head.Chunk{Must(l.Archive.PutChunk(l.Ctx, l.Latest.Cluster, 2, l.Latest.Tip, records))})
				}
				chunks := slices.Clone(l.Latest.Chunks[1:])
				l.Run(1, 1)
				loseIndexAndChunk(l, chunks[lost])
				l.Run(10, 1)
				for i, c := range chunks {
					if err := l.ReadHistory(l.Reader(), l.Latest.Manifest, c.After.Revision+1, c.Last.Revision); i != lost && err != nil {
						t.Errorf("with a leftover of %d to %d, and chunk %d lost, chunk %d gives %v", after+1, last, lost, i, err)
					}
				}
			}
		}
	}
}

func TestAnAttemptThatSpansTwoChunksGoesOnceTheFloorHasPassedIt(t *testing.T) {
	l := NewLeader(t, Small, Policy{SnapshotChunks: 5, Retention: 20 * time.Second})
	l.Run(3, 4)
	after := l.Latest.Chunks[1].After
	attempt := objname.Chunk(Must(l.Archive.PutChunk(l.Ctx, l.Latest.Cluster, l.Latest.Epoch, after, l.Records[after.Index:])))
	l.TakeOver()
	if l.Run(10, 4); !slices.Contains(l.Names(objname.ChunksPrefix), attempt) {
		t.Fatal("it was deleted above the floor")
	}
	if l.Run(40, 4); slices.Contains(l.Names(objname.ChunksPrefix), attempt) {
		t.Fatalf("it is still there, with the floor at %v", l.Latest.Floor)
	}
}

func TestALeftoverChunkThatCannotBeReadStaysAndHoldsUpNoOtherDeletion(t *testing.T) {
	l := NewLeader(t, Small, Policy{})
	l.Run(3, 4)
	leave := func(after, last entry.Position) string {
		return objname.Chunk(Must(l.Archive.PutChunk(l.Ctx, l.Latest.Cluster, l.Latest.Epoch, after, l.Records[after.Index:last.Index])))
	}
	second := l.Latest.Chunks[1]
	unreadable, garbage := leave(second.After, l.Latest.Tip), leave(second.After, l.Records[second.After.Index].Position)
	l.TakeOver()
	l.Bucket.Intercept(func(verb, name string) error {
		if verb == "get" && name == unreadable {
			return ErrFlaky
		}
		return nil
	})
	var reported bool
	for range 10 {
		l.Now = l.Now.Add(l.Keeper.Policy().DeleteGrace)
		reported = errors.Is(l.Keeper.Step(l.Ctx), ErrFlaky) || reported
	}
	if left := l.Names(objname.ChunksPrefix); !reported || !slices.Contains(left, unreadable) || slices.Contains(left, garbage) {
		t.Errorf("reported: %t; %s should stay and %s go, of %v", reported, unreadable, garbage, left)
	}
}

func TestAChunkThatIsPutBackIsReadAgainWithinAMinuteThoughItWasIndexedAsUnreadable(t *testing.T) {
	for _, withItsIndex := range []bool{false, true} {
		l := NewLeader(t, Small, Policy{IndexChunks: 5, DeleteGrace: DefaultDeleteGrace})
		l.Run(3, 4)
		chunk := l.Latest.Chunks[1]
		sound := l.Contents(objname.Chunk(chunk))
		l.Replace(objname.Chunk(chunk), nil)
		l.TakeOver()
		if l.Run(10, 4); withItsIndex {
			l.Replace(objname.Chunk(chunk), sound)
			loseIndexAndChunk(l, chunk)
		}
		l.Run(120, 0)
		if err := l.ReadHistory(l.Reader(), l.Latest.Manifest, chunk.After.Revision+1, chunk.Last.Revision); !IsDamage(err) {
			t.Fatalf("while it is away: %v", err)
		}
		l.Replace(objname.Chunk(chunk), sound)
		l.Run(60, 0)
		l.WantReadable()
		if requests := l.Bucket.Count(func() { l.Run(60, 0) }); len(requests) > 0 {
			t.Errorf("went on to make %v", requests)
		}
	}
}

// Nodes look for the new indexes every 20 s, so this leaves them time to notice within a minute.
func TestAChunkThatIsPutBackJustAfterARebuildDoesNotWaitForThePauseBetweenRebuilds(t *testing.T) {
	l := NewLeader(t, Small, Policy{IndexChunks: 5, DeleteGrace: DefaultDeleteGrace})
	l.Run(10, 4)
	chunk := Must(l.Archive.AllChunks(l.Ctx, l.Latest.Manifest))[1]
	sound := l.Contents(objname.Chunk(chunk))
	loseIndexAndChunk(l, chunk)
	l.Run(2, 1)
	l.Replace(objname.Chunk(chunk), sound)
	l.Run(25, 0)
	l.WantReadable()
}

func TestFoldingGoesOnWhileADeleteHangs(t *testing.T) {
	l := NewLeader(t, Small, Policy{IndexChunks: 2, DeleteGrace: time.Second})
	l.Run(3, 4)
	junk := objname.Index(head.Index{Cluster: l.Latest.Cluster, Epoch: 1, Last: l.Latest.Tip})
	l.Replace(junk, []byte("x"))
	l.TakeOver()
	hangs, folded := make(chan struct{}), make(chan struct{})
	hang, fold := sync.OnceFunc(func() { close(hangs) }), sync.OnceFunc(func() { close(folded) })
	patience, cancel := context.WithTimeout(l.Ctx, time.Minute)
	defer cancel()
	l.Bucket.Intercept(func(verb, name string) error {
		if verb == "delete" && name == junk {
			hang()
			select {
			case <-folded:
			case <-patience.Done():
			}
		}
		return nil
	})
	// The keeper sleeps on the goroutine that owns the leader, which goes on flushing meanwhile.
	l.Archive.Tune().Sleep = func(ctx context.Context, _ time.Duration) error {
		select {
		case <-hangs:
			if before := len(l.Latest.Chunks); before == 0 && l.Latest.Index.Serial > 0 && l.State().Get([]byte("meanwhile")) != nil {
				fold()
			} else {
				l.Put("meanwhile", 10)
				l.Flush()
			}
		default:
			runtime.Gosched()
		}
		return ctx.Err()
	}
	l.Run(4, 0)
	if patience.Err() != nil || slices.Contains(l.Names(objname.IndexesPrefix), junk) {
		t.Errorf("nothing was folded while it hung, or it was never deleted: %v", patience.Err())
	}
}

// The read may hang, and nothing is folded meanwhile.
func TestALeftoverChunkThatCannotBeReadIsTriedOnceInAStep(t *testing.T) {
	l := NewLeader(t, Small, Policy{})
	l.Run(3, 4)
	after := l.Latest.Chunks[1].After
	unreadable := objname.Chunk(Must(l.Archive.PutChunk(l.Ctx, l.Latest.Cluster, l.Latest.Epoch, after, l.Records[after.Index:l.Latest.Tip.Index])))
	l.TakeOver()
	var reads atomic.Int64
	l.Bucket.Intercept(func(verb, name string) error {
		if verb == "get" && name == unreadable {
			reads.Add(1)
			return ErrFlaky
		}
		return nil
	})
	if err := l.Keeper.Step(l.Ctx); !errors.Is(err, ErrFlaky) || reads.Load() != 1 {
		t.Errorf("after %d reads the step ended with %v", reads.Load(), err)
	}
}

func TestAnObjectThatCannotBeDeletedHoldsUpNoOtherAndGoesOnceItCan(t *testing.T) {
	l := NewLeader(t, Small, Policy{SnapshotChunks: 5, Retention: 20 * time.Second, DeleteGrace: 2 * time.Second})
	l.Run(3, 4)
	held := l.Names(objname.ChunksPrefix)[0]
	l.Bucket.Intercept(func(verb, name string) error {
		if verb == "delete" && name == held {
			return ErrFlaky
		}
		return nil
	})
	var reported bool
	for range 150 {
		l.Now = l.Now.Add(time.Second)
		l.Put("key", 10)
		l.Flush()
		reported = errors.Is(l.Keeper.Step(l.Ctx), ErrFlaky) || reported
	}
	if left := l.Names(objname.ChunksPrefix); !reported || left[0] != held || len(left) > 50 {
		t.Errorf("reported: %t; %d chunks are left, from %s", reported, len(left), left[0])
	}
	l.Bucket.Intercept(nil)
	if l.Run(10, 0); slices.Contains(l.Names(objname.ChunksPrefix), held) {
		t.Error("it is still there")
	}
}

// rewriteSnapshot writes the second one again, with every key changed by spoil.
func rewriteSnapshot(l *Leader, spoil func(*entry.KeyValue)) string {
	s := l.Latest.Snapshots[1]
	w := l.Archive.NewSnapshotWriter(l.States[s.At.Index], func(_ context.Context, kvs []*entry.KeyValue, _ []byte) error {
		l.Load(kvs)
		return nil
	}, s.Cluster, s.Epoch, s.Serial)
	for i, kv := range w.Keys() {
		w.Keys()[i] = kv.Clone()
		spoil(w.Keys()[i])
	}
	Must(w.Write(l.Ctx, s.Weight+1))
	return objname.Snapshot(s)
}

// These objects have good checksums: they are what a bug in the writer would leave.
func TestVerifyCatchesObjectsThatDisagreeWithHistory(t *testing.T) {
	for name, spoil := range map[string]func(*Leader) string{
		"previous value": func(l *Leader) string {
			l.Append(entry.Body{Changes: []entry.KeyValue{{Key: []byte("new"), Version: 1}}})
			l.Records[len(l.Records)-1].Previous[0] = &entry.KeyValue{Version: 1}
			l.Flush()
			return objname.Chunk(l.Latest.Chunks[len(l.Latest.Chunks)-1])
		},
		"large previous value": func(l *Leader) string {
			l.Put("large", 300)
			l.Put("large", 300)
			previous := l.Records[len(l.Records)-1].Previous
			previous[0] = previous[0].WithValue(make([]byte, 300))
			l.Flush()
			return objname.Chunk(l.Latest.Chunks[len(l.Latest.Chunks)-1])
		},
		"snapshot's key": func(l *Leader) string {
			return rewriteSnapshot(l, func(kv *entry.KeyValue) { kv.CreateRevision++ })
		},
		"snapshot's revision": func(l *Leader) string {
			return rewriteSnapshot(l, func(kv *entry.KeyValue) {
				if !kv.Value.Large() {
					kv.ModRevision--
				}
			})
		},
		"snapshot's value": func(l *Leader) string {
			return rewriteSnapshot(l, func(kv *entry.KeyValue) {
				if kv.Value.Large() {
					*kv = *kv.WithValue(make([]byte, kv.Value.Len()))
				}
			})
		},
		"index": func(l *Leader) string {
			x := &l.Latest.Index
			data := AppendSection(nil, l.Contents(objname.Index(*x))[:x.Keys], objname.Index(*x), KeysOf(l.Records[x.After.Index+2:x.Last.Index]))
			x.Bytes = int64(len(data))
			l.Replace(objname.Index(*x), data)
			l.PutHead()
			return objname.Index(*x)
		},
	} {
		l := Busy(t)
		want := spoil(l)
		if report := Must(verify.Archive(l.Ctx, l.Reader())); len(report.Damaged) != 1 || report.Damaged[0].Object != want {
			t.Errorf("%s: found %v", name, report.Damaged)
		}
	}
}

func TestUnknownVersionIsRefusedAndNotTakenForDamage(t *testing.T) {
	l := Busy(t)
	name := objname.Meta(l.Latest.Snapshots[len(l.Latest.Snapshots)-1])
	data := l.Contents(name)
	data = data[:SectionHeaderBytes+binary.LittleEndian.Uint32(data[1:])] // the first section, less its checksum
	data[0]++
	l.Replace(name, binary.LittleEndian.AppendUint64(data, SectionChecksum(name, 0, data)))
	if _, _, err := l.Reader().Restore(l.Ctx, nil); !errors.Is(err, codec.ErrUnknownVersion) || IsDamage(err) {
		t.Fatal(err)
	}
}

// The other decoders see only what has passed a checksum, which a fuzzer cannot
// make, so they are fed directly.

func FuzzTables(f *testing.F) {
	l := Busy(f)
	FeedTables(f, l.Archive, l.Latest.Index, l.Records[:20])
}

func FuzzKeys(f *testing.F) {
	records := Busy(f).Records
	f.Add([]byte(KeysOf(records[:20])), []byte(KeysOf(records[20:40])))
	f.Fuzz(func(_ *testing.T, older, newer []byte) { _, _ = MergeKeys([]KeyList{older, newer}) })
}
