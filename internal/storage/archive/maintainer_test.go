package archive

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

func TestSizesAndFailuresNeverChangeAnAnswer(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		draw := func(name string, options ...int) int { return rapid.SampledFrom(options).Draw(r, name) }
		seconds := func(name string) time.Duration { return time.Duration(draw(name, 0, 3, 15)) * time.Second }
		l := newLeader(t, Options{
			Parallelism: draw("parallelism", 1, 2, 0),
			BlockBytes:  draw("block", 1, 500, 0),
			PartBytes:   draw("part", 100, 1000, 0),
		}, Policy{
			Retention: seconds("retention"), RestorePeriod: seconds("restore period"), DeleteGrace: seconds("grace"),
			SnapshotBytes:  int64(draw("snapshot bytes", 1, 5000, 0)),
			SnapshotChunks: draw("snapshot chunks", 2, 0),
			IndexChunks:    draw("fold", 1, 3, 0),
		})
		var mu sync.Mutex
		dice := rand.New(rand.NewPCG(rapid.Uint64().Draw(r, "seed"), 0))
		l.bucket.intercept(func(string, string) error {
			mu.Lock()
			defer mu.Unlock()
			if dice.IntN(50) == 0 {
				return errFlaky
			}
			return nil
		})
		for range 3 {
			l.inline, l.omit = draw("inline", 0, 1) == 1, draw("omit", 0, 1) == 1
			l.run(draw("seconds", 1, 7, 25), draw("writes", 0, 1, 4))
			l.rest(draw("seconds of rest", 0, 20))
			if draw("takeover", 0, 1) == 1 {
				l.takeOver()
			}
			l.flush()
			l.wantRestorable(l.states[rapid.IntRange(0, int(l.head.Tip.Index)).Draw(r, "from")])
			l.wantReadable()
		}
		l.wantRestorable(nil)
		l.wantSound()
	})
}

func TestHeadStaysSmallAndHistoryTakesFewRequests(t *testing.T) {
	l := newLeader(t, Options{}, Policy{SnapshotChunks: 50})
	for range 2000 {
		l.run(1, 1)
		if size := len(l.head.Encode()); size > 8<<10 {
			t.Fatalf("the head has %d bytes at %v", size, l.head.Tip)
		}
	}
	requests := l.bucket.count(func() {
		if err := l.reader().Keys(l.ctx, l.head.Manifest, 2, l.head.Tip.Revision, func([]byte, []Change) {}); err != nil {
			t.Fatal(err)
		}
	})
	if requests["get"] > 60 {
		t.Errorf("the keys of 2,000 chunks took %v", requests)
	}
	l.wantReadable()
}

func TestChoresDoNotKeepReadingAHistoryWhoseIndexesOutgrowTheMemory(t *testing.T) {
	l := newLeader(t, Options{TransferBytes: 1 << 20}, Policy{RestorePeriod: 2 * time.Hour, SnapshotChunks: 200, DeleteGrace: 2 * time.Hour})
	l.run(objectsPerRound+150, 2)
	_ = l.Compact(l.ctx, l.State().Revision())
	checker := NewChecker(l.archive)
	round := func() {
		if l.run(int(checkInterval/time.Second), 0); checker.Step(l.ctx, l.head.Head) != nil {
			t.Fatal("the check failed")
		}
	}
	round() // which lists everything
	l.run(1, 0)
	var reads atomic.Int64
	l.bucket.intercept(func(verb, name string) error {
		if o, _ := parseName(name); verb == "get" && o.kind == indexesPrefix && o.last < newestSnapshot(l.head.Manifest).At.Index {
			reads.Add(1)
		}
		return nil
	})
	if round(); reads.Load() > 0 {
		t.Errorf("they read %d indexes from before the newest snapshot in half a minute", reads.Load())
	}
}

func TestBucketLevelsOffUnderRetention(t *testing.T) {
	l := newLeader(t, Options{}, Policy{Retention: 100 * time.Second, DeleteGrace: 5 * time.Second, SnapshotChunks: 4, IndexChunks: 4})
	for range 40 {
		l.run(25, 2)
		if n := len(l.names("")); n > 220 {
			t.Fatalf("%d objects at %v", n, l.head.Tip)
		}
	}
	compacted := l.records[slices.IndexFunc(l.records, func(r entry.Record) bool { return r.Revision == l.State().Compacted() })]
	if age := l.now.Sub(compacted.Time()); age < 100*time.Second || age > 110*time.Second {
		t.Errorf("compacted to %v ago", age)
	}
	l.wantReadable()
}

func TestIdleKeeperMakesNoRequests(t *testing.T) {
	l := newLeader(t, small, Policy{Retention: 20 * time.Second, DeleteGrace: 5 * time.Second, SnapshotBytes: 1, IndexChunks: 3})
	l.run(30, 5)
	l.run(60, 0)
	counter := l.head.Counter
	if requests := l.bucket.count(func() { l.run(600, 0) }); len(requests) > 0 || l.head.Counter != counter {
		t.Errorf("made %v and %d heads", requests, l.head.Counter-counter)
	}
	named := slices.Sorted(maps.Keys(must(l.archive.liveObjects(l.ctx, l.head.Manifest))))
	if left := slices.DeleteFunc(l.names(""), func(name string) bool { return name == headName }); !slices.Equal(left, named) {
		t.Errorf("the bucket holds %v, want only %v", left, named)
	}
}

func TestFloorWaitsForBothCompactionAndTheRestorePeriod(t *testing.T) {
	l := newLeader(t, Options{}, Policy{RestorePeriod: time.Minute, SnapshotChunks: 5})
	l.run(20, 3)
	first := l.head.Snapshots[0]
	_ = l.Compact(l.ctx, first.At.Revision)
	if l.run(120, 0); l.head.Floor.Index != 0 {
		t.Fatalf("dropped the compaction revision itself: the floor is %v", l.head.Floor)
	}
	l.run(10, 3)
	recent := l.State().Revision()
	l.run(20, 3)
	_ = l.Compact(l.ctx, l.State().Revision())
	compaction := l.State().Position()
	if err := l.keeper.Step(l.ctx); err != nil || l.head.Floor.Index == 0 || l.head.Tip != compaction {
		t.Fatalf("floor %v, tip %v, error %v: want the floor to rise with the compaction flushed", l.head.Floor, l.head.Tip, err)
	}
	l.run(5, 0)
	if _, _, err := l.reader().RestoreAt(l.ctx, RestorePoint{Revision: recent}); err != nil {
		t.Fatalf("within the restore period: %v", err)
	}
	l.run(60, 0)
	if _, _, err := l.reader().RestoreAt(l.ctx, RestorePoint{Revision: recent}); !errors.Is(err, ErrNotRetained) {
		t.Fatalf("after the restore period: %v", err)
	}
}

func TestKeeperDeletesOnlyWhatNoHeadCanName(t *testing.T) {
	l := newLeader(t, Options{}, Policy{DeleteGrace: 10 * time.Second})
	l.run(3, 3)
	l.takeOver()
	l.flush()
	tip := l.head.Tip
	// upload puts a sound chunk that goes on from state and ends at last, and names it in no head.
	upload := func(state *store.State, epoch entry.Epoch, last entry.Index) (string, *store.State) {
		after, records := state.Position(), make([]entry.Record, last-state.Position().Index)
		for i := range records {
			state, records[i] = state.Apply(entry.Next(state.Position(), epoch, entry.Stamp{Wall: 1}, entry.Body{}))
		}
		return ChunkName(must(l.archive.PutChunk(l.ctx, l.head.Cluster, epoch, after, records))), state
	}
	// A deposed leader went on from the first chunk, to before the tip and then past it.
	short, deposed := upload(l.states[l.head.Chunks[0].Last.Index], 1, tip.Index-1)
	long, _ := upload(deposed, 1, tip.Index+5)
	doomed := []string{short, long}
	upload(l.State(), 2, tip.Index+5) // this leader is about to name it
	junk := []string{
		ChunkName(head.Chunk{Cluster: l.head.Cluster, Epoch: 2, Last: tip}),
		IndexName(head.Index{Cluster: l.head.Cluster, Epoch: 1, Last: tip}),
		partName(head.Snapshot{Cluster: l.head.Cluster, Epoch: 1, At: l.records[1].Position}, 3),
	}
	spared := append(slices.DeleteFunc(l.names(""), func(name string) bool { return slices.Contains(doomed, name) }),
		ChunkName(head.Chunk{Cluster: l.head.Cluster, Epoch: 3, Last: tip}),
		metaName(head.Snapshot{Cluster: l.head.Cluster, Epoch: 3, At: tip}),
		folder(chunksPrefix, l.head.Cluster)+"notes.txt", NodeName(l.head.Cluster, "a"))
	doomed = append(doomed, junk...)
	for _, name := range slices.Concat(junk, spared[len(spared)-4:]) {
		l.replace(name, []byte("x"))
	}
	l.now = l.now.Add(time.Hour) // the objects' ages must not count

	if requests := l.bucket.count(func() { l.run(10, 0) }); requests["delete"] > 0 {
		t.Fatal("deleted within the grace period")
	}
	l.now = l.now.Add(time.Second)
	lapsed := errors.New("lease lapsed")
	if err := l.keeper.Step(bucket.WithGuard(l.ctx, func() error { return lapsed })); !errors.Is(err, lapsed) || len(l.names("")) != len(doomed)+len(spared) {
		t.Fatalf("without the lease: %v, leaving %v", err, l.names(""))
	}
	l.run(1, 0)
	if slices.Sort(spared); !slices.Equal(l.names(""), spared) {
		t.Errorf("left %v, want %v", l.names(""), spared)
	}
}

func TestLongSnapshotIsSparedAndDoesNotHoldUpFolding(t *testing.T) {
	l := newLeader(t, Options{PartBytes: 1}, Policy{SnapshotChunks: 30, IndexChunks: 2})
	l.run(30, 10)
	steps := 0
	for ; len(l.head.Snapshots) == 0; steps++ {
		if l.run(1, 10); len(l.head.Chunks) > 2 {
			t.Fatalf("the head names %d chunks", len(l.head.Chunks))
		}
	}
	if steps < 5 {
		t.Fatalf("the snapshot took only %d steps", steps)
	}
	l.run(3, 0)
	l.wantSound()
}

func TestSlowListingDoesNotHoldUpFolding(t *testing.T) {
	l := newLeader(t, Options{}, Policy{IndexChunks: 2})
	folded := make(chan struct{})
	l.bucket.intercept(func(verb, name string) error {
		if verb == "list" {
			<-folded
		} else if strings.HasPrefix(name, indexesPrefix) {
			close(folded)
		}
		return nil
	})
	l.archive.opts.Sleep = func(ctx context.Context, _ time.Duration) error {
		if l.head.Index == (head.Index{}) {
			l.append(entry.Body{})
			l.flush()
		}
		return ctx.Err()
	}
	l.run(1, 0)
	l.bucket.intercept(nil)
	l.run(3, 0)
	l.wantSound()
}

func TestKeeperDoesNothingElseWhileAnAmendmentIsInDoubt(t *testing.T) {
	l := newLeader(t, small, Policy{SnapshotBytes: 1, IndexChunks: 1})
	l.run(5, 5)
	l.write()
	l.flush()
	l.failAmend = context.DeadlineExceeded
	_ = l.keeper.Step(l.ctx)
	if requests := l.bucket.count(func() { _ = l.keeper.Step(l.ctx) }); len(requests) > 0 {
		t.Errorf("made %v", requests)
	}
	l.failAmend = nil
	l.run(10, 5)
	l.wantSound()
}

// A laggard confirms amendments, but goes on showing the head from before them.
type laggard struct {
	*leader
	shown head.Head
}

func (l *laggard) Head() head.Head { return l.shown }

func TestKeeperDeletesNothingByAHeadThatLacksItsAmendment(t *testing.T) {
	l := newLeader(t, Options{Parallelism: 1}, Policy{})
	l.run(3, 5)
	holder := &laggard{l, l.Head()}
	k := NewMaintainer(l.archive, holder, Policy{IndexChunks: 1})
	for range 3 {
		_ = k.Step(l.ctx)
		holder.shown = l.Head()
	}
	l.wantSound()
}

// A fickle bucket fails every third put of data, and holds on to its bytes.
type fickle struct {
	bucket.Bucket
	puts       int
	held, were [][]byte
}

func (f *fickle) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	if f.puts++; f.puts%3 > 0 {
		return f.Bucket.Put(ctx, name, data, cond)
	}
	f.held, f.were = append(f.held, data), append(f.were, slices.Clone(data))
	return "", errFlaky
}

func TestTheBytesOfAFailedPutAreNeverUsedAgain(t *testing.T) {
	l := newLeader(t, Options{BlockBytes: 100, PartBytes: 100, Parallelism: 1}, Policy{SnapshotChunks: 4})
	f := &fickle{Bucket: l.bucket}
	l.archive.bucket = f
	l.run(30, 10)
	if len(l.head.Snapshots) == 0 || !reflect.DeepEqual(f.held, f.were) {
		t.Fatalf("with %d snapshots, a put that landed late could have stored other bytes", len(l.head.Snapshots))
	}
}

// leadAgain starts a new epoch in the same process.
func (l *leader) leadAgain() {
	a := l.archive
	l.keeper.Close()
	l.takeOver()
	l.archive, l.keeper = a, NewMaintainer(a, l, l.policy)
}

func TestGarbageIsDeletedThoughNoEpochLastsForTheGracePeriod(t *testing.T) {
	l := newLeader(t, Options{}, Policy{DeleteGrace: 10 * time.Second})
	junk := IndexName(head.Index{Cluster: l.head.Cluster, Epoch: 1})
	l.replace(junk, []byte("x"))
	for epoch := range 5 {
		l.leadAgain()
		if l.run(1, 1); slices.Contains(l.names(""), junk) != (epoch < 4) {
			t.Fatalf("after %v the bucket holds %v", l.now.Sub(birth), l.names(indexesPrefix))
		}
		l.run(2, 1)
	}
}

// Renewals of key leases are such entries.
func TestTheFloorRisesThoughNoEntryChangesAKey(t *testing.T) {
	l := newLeader(t, small, Policy{IndexChunks: 4, SnapshotChunks: 10, Retention: 20 * time.Second})
	l.run(5, 4)
	rest := func() entry.Position {
		for range 200 {
			l.append(entry.Body{})
			l.run(1, 0)
		}
		return l.head.Floor
	}
	if before := rest(); rest() == before {
		t.Errorf("the floor has stayed at %v, with the tip at %v", before, l.head.Tip)
	}
}

func TestSnapshotsGoOnWhileADeleteHangs(t *testing.T) {
	l := newLeader(t, small, Policy{SnapshotChunks: 10, DeleteGrace: time.Second})
	l.run(3, 4)
	junk := IndexName(head.Index{Cluster: l.head.Cluster, Epoch: 1, Last: l.head.Tip})
	l.replace(junk, []byte("x"))
	l.takeOver()
	var hangs atomic.Bool
	answer, seconds := make(chan struct{}), 0
	l.bucket.intercept(func(verb, name string) error {
		if verb == "delete" && name == junk {
			hangs.Store(true)
			<-answer
		}
		return nil
	})
	// The keeper sleeps on the goroutine that owns the leader, which goes on flushing meanwhile.
	l.archive.opts.Sleep = func(ctx context.Context, d time.Duration) error {
		if hangs.Load() && seconds < 100 {
			l.midStep.Lock()
			l.now = l.now.Add(d)
			l.write()
			l.midStep.Unlock()
			l.flush()
			if seconds++; seconds == 100 {
				if len(l.head.Snapshots) == 0 {
					t.Error("no snapshot was taken in the 100 s that it hung")
				}
				close(answer)
			}
		}
		runtime.Gosched()
		return ctx.Err()
	}
	l.run(4, 0)
	if l.run(60, 1); len(l.head.Snapshots) == 0 {
		t.Fatal("none was due")
	}
}

func TestOtherGarbageGoesWhileSeveralDeletesHang(t *testing.T) {
	const objects, hung = 1000, 10
	l := newLeader(t, Options{}, Policy{})
	hangs := map[string]bool{}
	for i := range uint64(objects) {
		name := IndexName(head.Index{Cluster: l.head.Cluster, Epoch: 1, Serial: i})
		l.replace(name, []byte("x"))
		hangs[name] = i%(objects/hung) == 0
	}
	l.takeOver()
	waiting, answer := context.WithTimeout(l.ctx, time.Minute)
	defer answer()
	var deleted atomic.Int64
	l.bucket.intercept(func(verb, name string) error {
		if verb == "delete" && hangs[name] {
			<-waiting.Done()
		} else if verb == "delete" && deleted.Add(1) == objects-hung {
			answer()
		}
		return nil
	})
	if l.run(2, 0); !errors.Is(waiting.Err(), context.Canceled) {
		t.Error("the other garbage waited")
	}
}

func TestVerifyNamesADamagedChunkThoughItsIndexIsLost(t *testing.T) {
	l := busy(t)
	name := ChunkName(must(l.archive.AllChunks(l.ctx, l.head.Manifest))[1])
	l.flipByte(name, int64(len(l.contents(name))-1))
	l.replace(IndexName(l.head.Index), nil)
	if report := must(l.reader().Verify(l.ctx)); !slices.ContainsFunc(report.Damaged, func(d *DamageError) bool { return d.Object == name }) {
		t.Errorf("%s is not among %v", name, report.Damaged)
	}
}
