package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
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
)

func wantNilOrBlames(t *testing.T, err error, name string) {
	t.Helper()
	if damage, ok := errors.AsType[*DamageError](err); err != nil && (!ok || damage.Object != name) {
		t.Fatalf("with %s damaged: %v", name, err)
	}
}

func TestDamageIsNamedAndNeverGivesAWrongAnswer(t *testing.T) {
	l := busy(t)
	m := l.head.Manifest
	names := slices.Sorted(maps.Keys(must(l.archive.liveObjects(l.ctx, m))))
	for i, name := range names {
		sound := l.contents(name)
		flipped := func(at int) []byte { return slices.Concat(sound[:at], []byte{^sound[at]}, sound[at+1:]) }
		lastSection := len(sound) - len(appendSection(nil, name, nil))
		label, _ := parseName(name)
		needed := strings.HasPrefix(name, chunksPrefix) && label.last > m.Snapshots[len(m.Snapshots)-1].At.Index

		for _, bad := range [][]byte{
			nil, {}, sound[:len(sound)/2], sound[:lastSection], l.contents(names[(i+1)%len(names)]),
			flipped(0), flipped(l.random.IntN(len(sound))), flipped(len(sound) - 9), flipped(len(sound) - 1),
		} {
			l.replace(name, bad)
			for _, from := range []entry.Index{0, m.Floor.Index + 3} {
				state, _, err := l.reader().Restore(l.ctx, l.states[from])
				if wantNilOrBlames(t, err, name); err == nil {
					l.wantState(state, m.Tip.Index)
				} else if !needed {
					t.Fatalf("did not work around it: %v", err)
				}
			}
			wantNilOrBlames(t, l.readHistory(l.reader(), m, m.FirstRevision(), m.Tip.Revision), name)
			_, err := l.readValues(l.reader(), m, l.retainedVersions())
			wantNilOrBlames(t, err, name)
			if report, err := l.reader().Verify(l.ctx); err != nil || len(report.Damaged) != 1 || report.Damaged[0].Object != name {
				t.Fatalf("with %s damaged, verify found %v: %v", name, report.Damaged, err)
			}
		}
		l.replace(name, sound)
	}
}

func TestVerifyNamesEachOfManyDamagedObjects(t *testing.T) {
	l := busy(t)
	m := l.head.Manifest
	chunks, snapshot := must(l.archive.AllChunks(l.ctx, m)), snapshotObjects(m.Snapshots[len(m.Snapshots)-1])
	want := func(what string, spoil func([]byte) []byte, unnamed int, names ...string) {
		t.Helper()
		for _, name := range names {
			defer l.replace(name, l.contents(name))
			l.replace(name, spoil(l.contents(name)))
		}
		report, err := l.reader().Verify(l.ctx)
		for _, name := range names[unnamed:] {
			if !slices.ContainsFunc(report.Damaged, func(d *DamageError) bool { return d.Object == name }) {
				t.Errorf("%s: %s is not named", what, name)
			}
		}
		if err != nil || len(report.Damaged) != len(names) {
			t.Errorf("%s: verify found %v: %v", what, report.Damaged, err)
		}
	}
	lost := func([]byte) []byte { return nil }
	want("a whole snapshot", lost, 0, snapshot...)
	want("its parts", func(b []byte) []byte { return b[:len(b)/2] }, 0, snapshot[1:]...)
	want("longer objects", func(b []byte) []byte { return append(slices.Clip(b), 0) }, 0, ChunkName(chunks[1]), IndexName(m.Index), snapshot[1])
	// Only its index knew the first one's name, so the gap that it leaves is named instead.
	want("a chunk and its index", lost, 1, ChunkName(chunks[1]), IndexName(m.Index), ChunkName(chunks[len(chunks)-1]), snapshot[1])
}

func TestKeeperReplacesADamagedSnapshot(t *testing.T) {
	l := newLeader(t, small, Policy{SnapshotChunks: 5})
	l.run(5, 4)
	l.run(3, 0)
	bad := partName(l.head.Snapshots[0], 0)
	l.flipByte(bad, int64(len(l.contents(bad))-20))
	if _, _, err := l.archive.Restore(l.ctx, nil); err != nil {
		t.Fatal(err)
	}
	l.run(5, 0)
	l.wantSound()
	if requests := l.bucket.count(func() { l.run(5, 0) }); len(requests) > 0 || len(l.head.Snapshots) != 1 {
		t.Errorf("went on to make %v, with %v", requests, l.head.Snapshots)
	}
}

func TestTheFloorDoesNotRiseToASnapshotThatIsKnownToBeDamaged(t *testing.T) {
	for _, snapshots := range []int{2, 3} { // when the second is found to be damaged
		const period = time.Minute
		l := newLeader(t, small, Policy{SnapshotChunks: 20, Retention: 5 * time.Second, RestorePeriod: period})
		for len(l.head.Snapshots) < 2 {
			l.run(1, 4)
		}
		bad := l.head.Snapshots[1]
		l.run(15, 4)
		moment, then := l.head.Tip, l.now
		for len(l.head.Snapshots) < snapshots {
			l.run(1, 4)
		}
		l.flipByte(metaName(bad), 10)
		l.archive.ReportDamage(metaName(bad))
		l.run(10, 4)
		l.takeOver() // by a leader that has had no report
		for l.now.Sub(then) < period-time.Second {
			l.run(1, 4)
		}
		if _, _, err := l.reader().RestoreAt(l.ctx, RestorePoint{Revision: moment.Revision}); err != nil {
			t.Fatalf("with the floor at %v and the damaged snapshot at %v: %v", l.head.Floor, bad.At, err)
		}
		l.wantSound()
	}
}

func TestTheFloorDoesNotRiseToADamagedSnapshotThatNobodyHasRead(t *testing.T) {
	const period = time.Minute
	l := newLeader(t, small, Policy{SnapshotChunks: 20, Retention: 5 * time.Second, RestorePeriod: period})
	for len(l.head.Snapshots) < 2 {
		l.run(1, 4)
	}
	bad := l.head.Snapshots[1]
	l.run(15, 4)
	moment, then := l.head.Tip, l.now
	l.flipByte(metaName(bad), 10)
	restore := func(when string) {
		if _, _, err := l.reader().RestoreAt(l.ctx, RestorePoint{Revision: moment.Revision}); err != nil {
			t.Fatalf("%s: %v", when, err)
		}
	}
	restore("the damage is not worked around")
	for l.now.Sub(then) < period-time.Second {
		l.run(1, 4)
	}
	restore("a moment within the period cannot be restored")
}

// threeLongSnapshots returns a leader whose floor may rise to the second, which takes several steps to read.
func threeLongSnapshots(t *testing.T) *leader {
	l := newLeader(t, Options{PartBytes: 1}, Policy{SnapshotChunks: 15, DeleteGrace: time.Hour})
	for i := range 40 {
		l.put(string(key(i)), 1000)
	}
	for len(l.head.Snapshots) < 3 {
		l.put("clock", 1000)
		l.run(1, 0)
	}
	_ = l.Compact(l.ctx, l.State().Revision())
	return l
}

func TestTheFloorPassesOverASnapshotWhicheverOfItsObjectsIsDamaged(t *testing.T) {
	for _, place := range []int{0, 1, 20, 41} {
		for how, spoil := range map[string]func(*leader, string){
			"missing":          func(l *leader, name string) { l.replace(name, nil) },
			"wrong at first":   func(l *leader, name string) { l.flipByte(name, 10) },
			"short of its end": func(l *leader, name string) { l.replace(name, l.contents(name)[:len(l.contents(name))-1]) },
		} {
			l := threeLongSnapshots(t)
			first := l.head.Snapshots[0]
			spoil(l, snapshotObjects(l.head.Snapshots[1])[place])
			if l.run(30, 0); l.head.Floor != first.At {
				t.Fatalf("with object %d %s the floor is at %v, want %v", place, how, l.head.Floor, first.At)
			}
			l.wantSound()
		}
	}
}

func TestTheFloorRisesThoughNoEpochLastsForTheReadingOfItsSnapshot(t *testing.T) {
	l := threeLongSnapshots(t)
	second := l.head.Snapshots[1]
	if l.run(1, 0); l.head.Floor.Index != 0 {
		t.Fatal("one step has read it all")
	}
	for range 10 {
		l.leadAgain()
		l.run(1, 0)
	}
	if l.head.Floor != second.At {
		t.Errorf("the floor is at %v, want %v", l.head.Floor, second.At)
	}
}

func TestKeeperStepsOverALostChunk(t *testing.T) {
	l := newLeader(t, small, Policy{IndexChunks: 5})
	l.run(3, 4)
	lost := l.head.Chunks[1]
	l.replace(ChunkName(lost), nil)
	l.takeOver()
	l.run(20, 4)

	l.wantRestorable(nil)
	m := l.head.Manifest
	if len(m.Chunks) >= 5 {
		t.Errorf("the head names %d chunks", len(m.Chunks))
	}
	if err := l.readHistory(l.reader(), m, lost.Last.Revision+1, m.Tip.Revision); err != nil {
		t.Errorf("after the lost chunk: %v", err)
	}
	if err := l.readHistory(l.reader(), m, 2, m.Tip.Revision); err == nil || strings.Count(err.Error(), ChunkName(lost)) != 3 {
		t.Errorf("across the lost chunk: %v", err)
	}
}

func TestKeeperRebuildsLostIndexesFromTheChunksThatWereNamed(t *testing.T) {
	l := busy(t)
	// A leader uploads a chunk and a stray successor to it, names neither, and dies.
	l.write()
	pending := l.records[l.head.Tip.Index:]
	orphan := must(l.archive.PutChunk(l.ctx, l.head.Cluster, l.head.Epoch, l.head.Tip, pending))
	must(l.archive.PutChunk(l.ctx, l.head.Cluster, l.head.Epoch, orphan.Last, []entry.Record{{Entry: entry.Next(orphan.Last, l.head.Epoch, entry.Stamp{}, entry.Body{})}}))
	l.policy = Policy{IndexChunks: 3, DeleteGrace: DefaultDeleteGrace}
	l.head.Epoch++
	l.flush()
	l.takeOver()
	l.run(4, 4)
	want := must(l.archive.AllChunks(l.ctx, l.head.Manifest))

	for _, name := range l.names(indexesPrefix) {
		l.replace(name, nil)
	}
	l.takeOver()
	if err := l.keeper.Step(l.ctx); !isDamage(err) {
		t.Fatal(err)
	}
	l.run(1, 0)
	if got := must(l.reader().AllChunks(l.ctx, l.head.Manifest)); !slices.Equal(got[:len(want)], want) {
		t.Errorf("got %v, want %v", got, want)
	}
	l.wantSound()
	l.wantReadable()
}

// loseIndexAndChunk deletes the oldest index and one of its chunks, and lets a new leader find that out.
func (l *leader) loseIndexAndChunk(chunk head.Chunk) {
	l.replace(ChunkName(chunk), nil)
	l.replace(IndexName(must(l.reader().indexes(l.ctx, l.head.Manifest))[0]), nil)
	l.takeOver()
	l.flush()
	_ = l.keeper.Step(l.ctx)
}

func TestHousekeepingOutlivesTheLossOfAnIndexAndOneOfItsChunks(t *testing.T) {
	for lost := range 4 {
		l := newLeader(t, small, Policy{IndexChunks: 4, SnapshotChunks: 20, Retention: 30 * time.Second})
		l.run(10, 4)
		chunks := must(l.reader().AllChunks(l.ctx, l.head.Manifest))
		l.loseIndexAndChunk(chunks[lost])
		l.run(3, 1)
		for i, c := range chunks {
			if err := l.readHistory(l.reader(), l.head.Manifest, c.After.Revision+1, c.Last.Revision); isDamage(err) != (i == lost) {
				t.Fatalf("with chunk %d lost, reading chunk %d gives %v", lost, i, err)
			}
		}
		l.wantRestorable(nil)
		l.run(90, 1)
		l.wantSound()
	}
}

// The lost chunk is the first of its epoch, so nothing shows which of the chunks before it were named.
func TestAGapIsNotFilledByGuessingAndClosesWhenItsChunkIsBack(t *testing.T) {
	l := newLeader(t, small, Policy{IndexChunks: 4})
	l.run(2, 4)
	before := l.State()
	_, stray := before.Apply(entry.Next(before.Position(), l.head.Epoch, entry.Stamp{}, entry.Body{}))
	l.takeOver()
	l.run(8, 4)
	chunks := must(l.reader().AllChunks(l.ctx, l.head.Manifest))
	must(l.archive.PutChunk(l.ctx, l.head.Cluster, 1, before.Position(), []entry.Record{stray}))
	sound := l.contents(ChunkName(chunks[2]))
	l.loseIndexAndChunk(chunks[2])
	l.run(5, 1)
	for _, c := range must(l.reader().AllChunks(l.ctx, l.head.Manifest)) {
		if c.Last != l.states[c.Last.Index].Position() {
			t.Fatalf("%s is of another history", ChunkName(c))
		}
	}

	l.replace(ChunkName(chunks[2]), sound)
	l.run(int(rebuildPause/time.Second), 1)
	l.wantSound()
	l.wantReadable()
}

// Only the newest index leads to the others, and the lost chunk is the first of its epoch.
func TestHistoryBeforeTheNewestIndexOutlivesTheLossOfThatAndItsFirstChunk(t *testing.T) {
	l := newLeader(t, small, Policy{IndexChunks: 4})
	for l.run(4, 4); len(l.head.Chunks) > 0; {
		l.run(1, 4)
	}
	earlier := l.head.Index
	l.takeOver()
	for l.head.Index == earlier {
		l.run(1, 4)
	}
	chunks := must(l.reader().AllChunks(l.ctx, l.head.Manifest))
	first := chunks[slices.IndexFunc(chunks, func(c head.Chunk) bool { return c.After == l.head.Index.After })]
	if first.After != earlier.Last || first.Last.Epoch == earlier.Last.Epoch {
		t.Fatalf("the newest index begins with %s", ChunkName(first))
	}
	l.replace(ChunkName(first), nil)
	l.replace(IndexName(l.head.Index), nil)
	l.takeOver()
	l.flush()
	_ = l.keeper.Step(l.ctx)
	l.run(3, 1)
	if err := l.readHistory(l.reader(), l.head.Manifest, 2, earlier.Last.Revision); err != nil {
		t.Error(err)
	}
}

// An attempt at a chunk that no head named is garbage, until it is all that is left of its entries.
func TestAChunkThatRebuiltIndexesNameIsNotDeletedAsTheGarbageThatItWas(t *testing.T) {
	l := newLeader(t, small, Policy{IndexChunks: 4, DeleteGrace: 30 * time.Second})
	l.run(10, 4)
	chunks := must(l.reader().AllChunks(l.ctx, l.head.Manifest))
	after, lost := chunks[1].After, chunks[2]
	must(l.archive.PutChunk(l.ctx, l.head.Cluster, l.head.Epoch, after, l.records[after.Index:lost.Last.Index-1]))
	l.takeOver()
	l.run(1, 1) // which lists the bucket

	index := IndexName(must(l.reader().indexes(l.ctx, l.head.Manifest))[0])
	l.replace(ChunkName(lost), nil)
	l.replace(index, nil)
	l.archive.tables = l.reader().tables
	l.archive.ReportDamage(index)
	l.run(90, 1)
	if err := l.readHistory(l.reader(), l.head.Manifest, after.Revision+1, chunks[1].Last.Revision); err != nil {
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
			l := newLeader(t, small, Policy{IndexChunks: 4, DeleteGrace: 30 * time.Second})
			l.run(10, 4)
			chunks := must(l.reader().AllChunks(l.ctx, l.head.Manifest))
			sound, lost := chunks[1], chunks[2]
			after, last := span(sound, lost)
			attempt := ChunkName(must(l.archive.PutChunk(l.ctx, l.head.Cluster, l.head.Epoch, l.states[after].Position(), l.records[after:last])))
			l.takeOver()
			l.run(1, 1) // which lists the bucket
			var sent atomic.Bool
			l.bucket.intercept(func(verb, name string) error {
				if verb == "delete" && name == attempt {
					sent.Store(true)
					return errFlaky // it hangs, and lands below
				}
				return nil
			})
			l.now = l.now.Add(time.Minute)
			if err := l.keeper.Step(l.ctx); !sent.Load() && strings.HasPrefix(shape, "within") {
				t.Fatal("the delete was not sent:", err)
			}
			l.bucket.intercept(nil)

			l.takeOver()
			index := IndexName(must(l.reader().indexes(l.ctx, l.head.Manifest))[0])
			l.replace(ChunkName(lost), nil)
			l.replace(index, nil)
			l.archive.ReportDamage(index)
			if l.run(2, 1); sent.Load() {
				l.replace(attempt, nil)
			}
			l.run(90, 1)
			if err := l.readHistory(l.reader(), l.head.Manifest, sound.After.Revision+1, sound.Last.Revision); err != nil {
				t.Fatalf("a chunk that was sound is gone: %v", err)
			}
		})
	}
}

// A leader leaves an upload of some entries, and its successor cuts them otherwise. One of those chunks is lost with its index.
func TestNoLeftoverUploadCostsARebuildASoundChunk(t *testing.T) {
	const entries = 9 // in three chunks
	for after := range entry.Index(entries) {
		for last := after + 1; last <= entries; last++ {
			for lost := range 3 {
				l := newLeader(t, small, Policy{IndexChunks: 5, DeleteGrace: 2 * time.Second})
				l.flush()
				for i := range entries {
					l.put(string(key(i)), 10)
				}
				must(l.archive.PutChunk(l.ctx, l.head.Cluster, 1, l.states[1+after].Position(), l.records[1+after:1+last]))
				// It is known that the history goes through these, as it is after a snapshot.
				l.head.Snapshots = []head.Snapshot{must(l.archive.PutSnapshot(l.ctx, l.head.Head, l.State(), func(context.Context, []*entry.KeyValue, []byte) error { return nil }))}
				l.takeOver()
				for records := range slices.Chunk(l.records[1:1+entries], 3) {
					l.head.Manifest = l.head.Extend([]head.Chunk{must(l.archive.PutChunk(l.ctx, l.head.Cluster, 2, l.head.Tip, records))})
				}
				chunks := slices.Clone(l.head.Chunks[1:])
				l.run(1, 1)
				l.loseIndexAndChunk(chunks[lost])
				l.run(10, 1)
				for i, c := range chunks {
					if err := l.readHistory(l.reader(), l.head.Manifest, c.After.Revision+1, c.Last.Revision); i != lost && err != nil {
						t.Errorf("with a leftover of %d to %d, and chunk %d lost, chunk %d gives %v", after+1, last, lost, i, err)
					}
				}
			}
		}
	}
}

func TestAnAttemptThatSpansTwoChunksGoesOnceTheFloorHasPassedIt(t *testing.T) {
	l := newLeader(t, small, Policy{SnapshotChunks: 5, Retention: 20 * time.Second})
	l.run(3, 4)
	after := l.head.Chunks[1].After
	attempt := ChunkName(must(l.archive.PutChunk(l.ctx, l.head.Cluster, l.head.Epoch, after, l.records[after.Index:])))
	l.takeOver()
	if l.run(10, 4); !slices.Contains(l.names(chunksPrefix), attempt) {
		t.Fatal("it was deleted above the floor")
	}
	if l.run(40, 4); slices.Contains(l.names(chunksPrefix), attempt) {
		t.Fatalf("it is still there, with the floor at %v", l.head.Floor)
	}
}

func TestALeftoverChunkThatCannotBeReadStaysAndHoldsUpNoOtherDeletion(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.run(3, 4)
	leave := func(after, last entry.Position) string {
		return ChunkName(must(l.archive.PutChunk(l.ctx, l.head.Cluster, l.head.Epoch, after, l.records[after.Index:last.Index])))
	}
	second := l.head.Chunks[1]
	unreadable, garbage := leave(second.After, l.head.Tip), leave(second.After, l.records[second.After.Index].Position)
	l.takeOver()
	l.bucket.intercept(func(verb, name string) error {
		if verb == "get" && name == unreadable {
			return errFlaky
		}
		return nil
	})
	var reported bool
	for range 10 {
		l.now = l.now.Add(l.keeper.policy.DeleteGrace)
		reported = errors.Is(l.keeper.Step(l.ctx), errFlaky) || reported
	}
	if left := l.names(chunksPrefix); !reported || !slices.Contains(left, unreadable) || slices.Contains(left, garbage) {
		t.Errorf("reported: %t; %s should stay and %s go, of %v", reported, unreadable, garbage, left)
	}
}

func TestAChunkThatIsPutBackIsReadAgainWithinAMinuteThoughItWasIndexedAsUnreadable(t *testing.T) {
	for _, withItsIndex := range []bool{false, true} {
		l := newLeader(t, small, Policy{IndexChunks: 5, DeleteGrace: DefaultDeleteGrace})
		l.run(3, 4)
		chunk := l.head.Chunks[1]
		sound := l.contents(ChunkName(chunk))
		l.replace(ChunkName(chunk), nil)
		l.takeOver()
		if l.run(10, 4); withItsIndex {
			l.replace(ChunkName(chunk), sound)
			l.loseIndexAndChunk(chunk)
		}
		l.run(120, 0)
		if err := l.readHistory(l.reader(), l.head.Manifest, chunk.After.Revision+1, chunk.Last.Revision); !isDamage(err) {
			t.Fatalf("while it is away: %v", err)
		}
		l.replace(ChunkName(chunk), sound)
		l.run(60, 0)
		l.wantReadable()
		if requests := l.bucket.count(func() { l.run(60, 0) }); len(requests) > 0 {
			t.Errorf("went on to make %v", requests)
		}
	}
}

// Nodes look for the new indexes every 20 s, so this leaves them time to notice within a minute.
func TestAChunkThatIsPutBackJustAfterARebuildDoesNotWaitForThePauseBetweenRebuilds(t *testing.T) {
	l := newLeader(t, small, Policy{IndexChunks: 5, DeleteGrace: DefaultDeleteGrace})
	l.run(10, 4)
	chunk := must(l.archive.AllChunks(l.ctx, l.head.Manifest))[1]
	sound := l.contents(ChunkName(chunk))
	l.loseIndexAndChunk(chunk)
	l.run(2, 1)
	l.replace(ChunkName(chunk), sound)
	l.run(25, 0)
	l.wantReadable()
}

func TestFoldingGoesOnWhileADeleteHangs(t *testing.T) {
	l := newLeader(t, small, Policy{IndexChunks: 2, DeleteGrace: time.Second})
	l.run(3, 4)
	junk := IndexName(head.Index{Cluster: l.head.Cluster, Epoch: 1, Last: l.head.Tip})
	l.replace(junk, []byte("x"))
	l.takeOver()
	hangs, folded := make(chan struct{}), make(chan struct{})
	hang, fold := sync.OnceFunc(func() { close(hangs) }), sync.OnceFunc(func() { close(folded) })
	patience, cancel := context.WithTimeout(l.ctx, time.Minute)
	defer cancel()
	l.bucket.intercept(func(verb, name string) error {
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
	l.archive.opts.Sleep = func(ctx context.Context, _ time.Duration) error {
		select {
		case <-hangs:
			if before := len(l.head.Chunks); before == 0 && l.head.Index.Serial > 0 && l.State().Get([]byte("meanwhile")) != nil {
				fold()
			} else {
				l.put("meanwhile", 10)
				l.flush()
			}
		default:
			runtime.Gosched()
		}
		return ctx.Err()
	}
	l.run(4, 0)
	if patience.Err() != nil || slices.Contains(l.names(indexesPrefix), junk) {
		t.Errorf("nothing was folded while it hung, or it was never deleted: %v", patience.Err())
	}
}

// The read may hang, and nothing is folded meanwhile.
func TestALeftoverChunkThatCannotBeReadIsTriedOnceInAStep(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.run(3, 4)
	after := l.head.Chunks[1].After
	unreadable := ChunkName(must(l.archive.PutChunk(l.ctx, l.head.Cluster, l.head.Epoch, after, l.records[after.Index:l.head.Tip.Index])))
	l.takeOver()
	var reads atomic.Int64
	l.bucket.intercept(func(verb, name string) error {
		if verb == "get" && name == unreadable {
			reads.Add(1)
			return errFlaky
		}
		return nil
	})
	if err := l.keeper.Step(l.ctx); !errors.Is(err, errFlaky) || reads.Load() != 1 {
		t.Errorf("after %d reads the step ended with %v", reads.Load(), err)
	}
}

func TestAnObjectThatCannotBeDeletedHoldsUpNoOtherAndGoesOnceItCan(t *testing.T) {
	l := newLeader(t, small, Policy{SnapshotChunks: 5, Retention: 20 * time.Second, DeleteGrace: 2 * time.Second})
	l.run(3, 4)
	held := l.names(chunksPrefix)[0]
	l.bucket.intercept(func(verb, name string) error {
		if verb == "delete" && name == held {
			return errFlaky
		}
		return nil
	})
	var reported bool
	for range 150 {
		l.now = l.now.Add(time.Second)
		l.put("key", 10)
		l.flush()
		reported = errors.Is(l.keeper.Step(l.ctx), errFlaky) || reported
	}
	if left := l.names(chunksPrefix); !reported || left[0] != held || len(left) > 50 {
		t.Errorf("reported: %t; %d chunks are left, from %s", reported, len(left), left[0])
	}
	l.bucket.intercept(nil)
	if l.run(10, 0); slices.Contains(l.names(chunksPrefix), held) {
		t.Error("it is still there")
	}
}

// rewriteSnapshot writes the second one again, with every key changed by spoil.
func (l *leader) rewriteSnapshot(spoil func(*entry.KeyValue)) string {
	s := l.head.Snapshots[1]
	w := l.archive.newSnapshotWriter(l.states[s.At.Index], func(_ context.Context, kvs []*entry.KeyValue, _ []byte) error {
		l.load(kvs)
		for i := range kvs {
			kvs[i] = kvs[i].Clone()
			spoil(kvs[i])
		}
		return nil
	}, s.Cluster, s.Epoch, s.Serial)
	must(w.write(l.ctx, s.Weight+1))
	return SnapshotName(s)
}

// These objects have good checksums: they are what a bug in the writer would leave.
func TestVerifyCatchesObjectsThatDisagreeWithHistory(t *testing.T) {
	for name, spoil := range map[string]func(*leader) string{
		"previous value": func(l *leader) string {
			l.append(entry.Body{Changes: []entry.KeyValue{{Key: []byte("new"), Version: 1}}})
			l.records[len(l.records)-1].Previous[0] = &entry.KeyValue{Version: 1}
			l.flush()
			return ChunkName(l.head.Chunks[len(l.head.Chunks)-1])
		},
		"large previous value": func(l *leader) string {
			l.put("large", 300)
			l.put("large", 300)
			previous := l.records[len(l.records)-1].Previous
			previous[0] = previous[0].WithValue(make([]byte, 300))
			l.flush()
			return ChunkName(l.head.Chunks[len(l.head.Chunks)-1])
		},
		"snapshot's key": func(l *leader) string {
			return l.rewriteSnapshot(func(kv *entry.KeyValue) { kv.CreateRevision++ })
		},
		"snapshot's revision": func(l *leader) string {
			return l.rewriteSnapshot(func(kv *entry.KeyValue) {
				if !kv.Value.Large() {
					kv.ModRevision--
				}
			})
		},
		"snapshot's value": func(l *leader) string {
			return l.rewriteSnapshot(func(kv *entry.KeyValue) {
				if kv.Value.Large() {
					*kv = *kv.WithValue(make([]byte, kv.Value.Len()))
				}
			})
		},
		"index": func(l *leader) string {
			x := &l.head.Index
			data := appendSection(l.contents(IndexName(*x))[:x.Keys], IndexName(*x), keysOf(l.records[x.After.Index+2:x.Last.Index]))
			x.Bytes = int64(len(data))
			l.replace(IndexName(*x), data)
			l.putHead()
			return IndexName(*x)
		},
	} {
		l := busy(t)
		want := spoil(l)
		if report := must(l.reader().Verify(l.ctx)); len(report.Damaged) != 1 || report.Damaged[0].Object != want {
			t.Errorf("%s: found %v", name, report.Damaged)
		}
	}
}

func TestUnknownVersionIsRefusedAndNotTakenForDamage(t *testing.T) {
	l := busy(t)
	name := metaName(l.head.Snapshots[len(l.head.Snapshots)-1])
	data := l.contents(name)
	data = data[:sectionHeaderBytes+binary.LittleEndian.Uint32(data[1:])] // the first section, less its checksum
	data[0]++
	l.replace(name, binary.LittleEndian.AppendUint64(data, sectionChecksum(name, 0, data)))
	if _, _, err := l.reader().Restore(l.ctx, nil); !errors.Is(err, codec.ErrUnknownVersion) || isDamage(err) {
		t.Fatal(err)
	}
}

func FuzzSections(f *testing.F) {
	sound := appendSection(appendSection(nil, "name", []byte("first")), "name", nil)
	f.Add(sound)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := splitSections("name", 0, data); err == nil && !bytes.HasPrefix(sound, data) {
			t.Fatal("forged a section")
		}
	})
}

// The other decoders see only what has passed a checksum, which a fuzzer cannot
// make, so they are fed directly.

func FuzzBlock(f *testing.F) {
	for _, r := range busy(f).records[50:60] {
		f.Add(appendRecord(nil, r))
	}
	f.Fuzz(func(_ *testing.T, raw []byte) { _, _ = (&Scratch{raw: raw}).decodeRecords(true) })
}

func FuzzPart(f *testing.F) {
	f.Add(entry.AppendVersion(codec.AppendBytes(nil, "key"), &entry.KeyValue{Value: entry.ValueOf([]byte("value")), Version: 1}))
	f.Add(appendNumbers(codec.AppendBytes(nil, "key"), 1, 2, 3))
	f.Fuzz(func(_ *testing.T, raw []byte) {
		s := must(splitSections("", 0, appendSection(nil, "", raw)))[0]
		_, _ = decodeKeys([]section{s})
		_, _ = decodeValueBlocks(s)
		_, _ = decodePartLayouts([]section{s, s}, 1)
	})
}

func FuzzTables(f *testing.F) {
	l := busy(f)
	t := must(l.archive.table(l.ctx, source{index: l.head.Index}))
	keys := []byte(keysOf(l.records[:20]))
	f.Add(appendIndexTable(nil, t), keys)
	footer := t.chunks[0].append(entry.AppendPosition(nil, t.chunks[0].After))
	f.Add(footer, keys)
	f.Add(footer, []byte(must(splitSections("", 0, appendSection(nil, "", keys)))[0]))
	f.Fuzz(func(t *testing.T, raw, keys []byte) {
		sections := must(splitSections("", 0, appendSection(appendSection(nil, "", raw), "", keys)))
		if footer, err := decodeFooter(sections, 0); err == nil {
			list := keyList(must(footer.keys.unpack(nil)))
			if !bytes.Equal(list, keys) {
				t.Fatal("a footer's keys changed in a round trip")
			}
			_, _ = mergeKeys([]keyList{list, list.after(footer.chunks[0].After.Revision)})
		}
		// A footer keeps its keys packed, so it is their reader that meets bytes which do not unpack.
		if footer, err := decodeFooter([]section{sections[0], keys}, 0); err == nil && footer.keys.rawBytes() <= wholeBytesMax {
			_, _ = footer.keys.unpack(nil)
		}
		if table, err := decodeIndexTable(raw); err == nil {
			again := must(decodeIndexTable(appendIndexTable(nil, table)))
			if !slices.Equal(again.chunkList(), table.chunkList()) || !slices.Equal(again.earlier, table.earlier) {
				t.Fatal("a table changed in a round trip")
			}
		}
	})
}

func FuzzKeys(f *testing.F) {
	records := busy(f).records
	f.Add([]byte(keysOf(records[:20])), []byte(keysOf(records[20:40])))
	f.Fuzz(func(_ *testing.T, older, newer []byte) { _, _ = mergeKeys([]keyList{older, newer}) })
}

func TestASectionOfAnySizeReadsBack(t *testing.T) {
	for _, size := range []int{0, 1, defaultBlockBytes, wholeBytesMax, wholeBytesMax + 1} {
		var raw []byte
		for len(raw) < size {
			raw = fmt.Append(raw, len(raw)/100)
		}
		sections := must(splitSections("name", 0, appendSection(nil, "name", raw[:size])))
		if !bytes.Equal(must(sections[0].unpack(nil)), raw[:size]) {
			t.Errorf("%d bytes came back changed", size)
		}
	}
}
