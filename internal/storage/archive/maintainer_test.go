package archive_test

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
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

func TestSizesAndFailuresNeverChangeAnAnswer(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	rapid.Check(t, func(r *rapid.T) {
		draw := func(name string, options ...int) int { return rapid.SampledFrom(options).Draw(r, name) }
		seconds := func(name string) time.Duration { return time.Duration(draw(name, 0, 3, 15)) * time.Second }
		l := NewLeader(t, Options{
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
		l.Bucket.Intercept(func(string, string) error {
			mu.Lock()
			defer mu.Unlock()
			if dice.IntN(50) == 0 {
				return ErrFlaky
			}
			return nil
		})
		for range 3 {
			l.Inline, l.Omit = draw("inline", 0, 1) == 1, draw("omit", 0, 1) == 1
			l.Run(draw("seconds", 1, 7, 25), draw("writes", 0, 1, 4))
			rest(l, draw("seconds of rest", 0, 20))
			if draw("takeover", 0, 1) == 1 {
				l.TakeOver()
			}
			l.Flush()
			l.WantRestorable(l.States[rapid.IntRange(0, int(l.Latest.Tip.Index)).Draw(r, "from")])
			l.WantReadable()
		}
		l.WantRestorable(nil)
		l.WantSound()
	})
}

func TestHeadStaysSmallAndHistoryTakesFewRequests(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	l := NewLeader(t, Options{}, Policy{SnapshotChunks: 50})
	for range 2000 {
		l.Run(1, 1)
		if size := len(l.Latest.Encode()); size > 8<<10 {
			t.Fatalf("the head has %d bytes at %v", size, l.Latest.Tip)
		}
	}
	requests := l.Bucket.Count(func() {
		if err := l.Reader().Keys(l.Ctx, l.Latest.Manifest, 2, l.Latest.Tip.Revision, func([]byte, []Change) {}); err != nil {
			t.Fatal(err)
		}
	})
	if requests["get"] > 60 {
		t.Errorf("the keys of 2,000 chunks took %v", requests)
	}
	l.WantReadable()
}

func TestChoresDoNotKeepReadingAHistoryWhoseIndexesOutgrowTheMemory(t *testing.T) {
	l := NewLeader(t, Options{TransferBytes: 1 << 20}, Policy{RestorePeriod: 2 * time.Hour, SnapshotChunks: 200, DeleteGrace: 2 * time.Hour})
	l.Run(ObjectsPerRound+150, 2)
	_ = l.Compact(l.Ctx, l.State().Revision())
	checker := NewChecker(l.Archive)
	round := func() {
		if l.Run(int(CheckInterval/time.Second), 0); checker.Step(l.Ctx, l.Latest.Head) != nil {
			t.Fatal("the check failed")
		}
	}
	round() // which lists everything
	l.Run(1, 0)
	var reads atomic.Int64
	l.Bucket.Intercept(func(verb, name string) error {
		if o, _ := objname.Parse(name); verb == "get" && o.Kind == objname.IndexesPrefix && o.Last < NewestSnapshot(l.Latest.Manifest).At.Index {
			reads.Add(1)
		}
		return nil
	})
	if round(); reads.Load() > 0 {
		t.Errorf("they read %d indexes from before the newest snapshot in half a minute", reads.Load())
	}
}

func TestBucketLevelsOffUnderRetention(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	l := NewLeader(t, Options{}, Policy{Retention: 100 * time.Second, DeleteGrace: 5 * time.Second, SnapshotChunks: 4, IndexChunks: 4})
	for range 40 {
		l.Run(25, 2)
		if n := len(l.Names("")); n > 220 {
			t.Fatalf("%d objects at %v", n, l.Latest.Tip)
		}
	}
	compacted := l.Records[slices.IndexFunc(l.Records, func(r entry.Record) bool { return r.Revision == l.State().Compacted() })]
	if age := l.Now.Sub(compacted.Time()); age < 100*time.Second || age > 110*time.Second {
		t.Errorf("compacted to %v ago", age)
	}
	l.WantReadable()
}

func TestIdleKeeperMakesNoRequests(t *testing.T) {
	l := NewLeader(t, Small, Policy{Retention: 20 * time.Second, DeleteGrace: 5 * time.Second, SnapshotBytes: 1, IndexChunks: 3})
	l.Run(30, 5)
	l.Run(60, 0)
	counter := l.Latest.Counter
	if requests := l.Bucket.Count(func() { l.Run(600, 0) }); len(requests) > 0 || l.Latest.Counter != counter {
		t.Errorf("made %v and %d heads", requests, l.Latest.Counter-counter)
	}
	named := slices.Sorted(maps.Keys(Must(l.Archive.LiveObjects(l.Ctx, l.Latest.Manifest))))
	if left := slices.DeleteFunc(l.Names(""), func(name string) bool { return name == objname.Head }); !slices.Equal(left, named) {
		t.Errorf("the bucket holds %v, want only %v", left, named)
	}
}

func TestFloorWaitsForBothCompactionAndTheRestorePeriod(t *testing.T) {
	l := NewLeader(t, Options{}, Policy{RestorePeriod: time.Minute, SnapshotChunks: 5})
	l.Run(20, 3)
	first := l.Latest.Snapshots[0]
	_ = l.Compact(l.Ctx, first.At.Revision)
	if l.Run(120, 0); l.Latest.Floor.Index != 0 {
		t.Fatalf("dropped the compaction revision itself: the floor is %v", l.Latest.Floor)
	}
	l.Run(10, 3)
	recent := l.State().Revision()
	l.Run(20, 3)
	_ = l.Compact(l.Ctx, l.State().Revision())
	compaction := l.State().Position()
	if err := l.Keeper.Step(l.Ctx); err != nil || l.Latest.Floor.Index == 0 || l.Latest.Tip != compaction {
		t.Fatalf("floor %v, tip %v, error %v: want the floor to rise with the compaction flushed", l.Latest.Floor, l.Latest.Tip, err)
	}
	l.Run(5, 0)
	if _, _, err := l.Reader().RestoreAt(l.Ctx, RestorePoint{Revision: recent}); err != nil {
		t.Fatalf("within the restore period: %v", err)
	}
	l.Run(60, 0)
	if _, _, err := l.Reader().RestoreAt(l.Ctx, RestorePoint{Revision: recent}); !errors.Is(err, ErrNotRetained) {
		t.Fatalf("after the restore period: %v", err)
	}
}

func TestKeeperDeletesOnlyWhatNoHeadCanName(t *testing.T) {
	l := NewLeader(t, Options{}, Policy{DeleteGrace: 10 * time.Second})
	l.Run(3, 3)
	l.TakeOver()
	l.Flush()
	tip := l.Latest.Tip
	// upload puts a sound chunk that goes on from state and ends at last, and names it in no head.
	upload := func(state *store.State, epoch entry.Epoch, last entry.Index) (string, *store.State) {
		after, records := state.Position(), make([]entry.Record, last-state.Position().Index)
		for i := range records {
			state, records[i] = state.Apply(entry.Next(state.Position(), epoch, entry.Stamp{Wall: 1}, entry.Body{}))
		}
		return objname.Chunk(Must(l.Archive.PutChunk(l.Ctx, l.Latest.Cluster, epoch, after, records))), state
	}
	// A deposed leader went on from the first chunk, to before the tip and then past it.
	short, deposed := upload(l.States[l.Latest.Chunks[0].Last.Index], 1, tip.Index-1)
	long, _ := upload(deposed, 1, tip.Index+5)
	doomed := []string{short, long}
	upload(l.State(), 2, tip.Index+5) // this leader is about to name it
	junk := []string{
		objname.Chunk(head.Chunk{Cluster: l.Latest.Cluster, Epoch: 2, Last: tip}),
		objname.Index(head.Index{Cluster: l.Latest.Cluster, Epoch: 1, Last: tip}),
		objname.Part(head.Snapshot{Cluster: l.Latest.Cluster, Epoch: 1, At: l.Records[1].Position}, 3),
	}
	spared := append(slices.DeleteFunc(l.Names(""), func(name string) bool { return slices.Contains(doomed, name) }),
		objname.Chunk(head.Chunk{Cluster: l.Latest.Cluster, Epoch: 3, Last: tip}),
		objname.Meta(head.Snapshot{Cluster: l.Latest.Cluster, Epoch: 3, At: tip}),
		objname.Folder(objname.ChunksPrefix, l.Latest.Cluster)+"notes.txt", objname.Node(l.Latest.Cluster, "a"))
	doomed = append(doomed, junk...)
	for _, name := range slices.Concat(junk, spared[len(spared)-4:]) {
		l.Replace(name, []byte("x"))
	}
	l.Now = l.Now.Add(time.Hour) // the objects' ages must not count

	if requests := l.Bucket.Count(func() { l.Run(10, 0) }); requests["delete"] > 0 {
		t.Fatal("deleted within the grace period")
	}
	l.Now = l.Now.Add(time.Second)
	lapsed := errors.New("lease lapsed")
	if err := l.Keeper.Step(bucket.WithGuard(l.Ctx, func() error { return lapsed })); !errors.Is(err, lapsed) || len(l.Names("")) != len(doomed)+len(spared) {
		t.Fatalf("without the lease: %v, leaving %v", err, l.Names(""))
	}
	l.Run(1, 0)
	if slices.Sort(spared); !slices.Equal(l.Names(""), spared) {
		t.Errorf("left %v, want %v", l.Names(""), spared)
	}
}

func TestLongSnapshotIsSparedAndDoesNotHoldUpFolding(t *testing.T) {
	// The snapshot goes on beside a slow collection, by as many shares as the scheduler allows. So only quick ones fix its steps.
	for name, quick := range map[string]bool{"quick collections": true, "slow collections": false} {
		t.Run(name, func(t *testing.T) {
			l := NewLeader(t, Options{PartBytes: 1}, Policy{SnapshotChunks: 30, IndexChunks: 2})
			if quick {
				l.Archive.Tune().Sleep = func(job context.Context, _ time.Duration) error { <-job.Done(); return job.Err() }
			}
			l.Run(30, 10)
			steps := 0
			for ; len(l.Latest.Snapshots) == 0; steps++ {
				if l.Run(1, 10); len(l.Latest.Chunks) > 2 {
					t.Fatalf("the head names %d chunks", len(l.Latest.Chunks))
				}
			}
			if quick && steps < 5 {
				t.Fatalf("the snapshot took only %d steps", steps)
			}
			l.Run(3, 0)
			l.WantSound()
		})
	}
}

func TestSlowListingDoesNotHoldUpFolding(t *testing.T) {
	l := NewLeader(t, Options{}, Policy{IndexChunks: 2})
	folded := make(chan struct{})
	l.Bucket.Intercept(func(verb, name string) error {
		if verb == "list" {
			<-folded
		} else if strings.HasPrefix(name, objname.IndexesPrefix) {
			close(folded)
		}
		return nil
	})
	l.Archive.Tune().Sleep = func(ctx context.Context, _ time.Duration) error {
		if l.Latest.Index == (head.Index{}) {
			l.Append(entry.Body{})
			l.Flush()
		}
		return ctx.Err()
	}
	l.Run(1, 0)
	l.Bucket.Intercept(nil)
	l.Run(3, 0)
	l.WantSound()
}

func TestKeeperDoesNothingElseWhileAnAmendmentIsInDoubt(t *testing.T) {
	l := NewLeader(t, Small, Policy{SnapshotBytes: 1, IndexChunks: 1})
	l.Run(5, 5)
	l.Write()
	l.Flush()
	l.FailAmend = context.DeadlineExceeded
	_ = l.Keeper.Step(l.Ctx)
	if requests := l.Bucket.Count(func() { _ = l.Keeper.Step(l.Ctx) }); len(requests) > 0 {
		t.Errorf("made %v", requests)
	}
	l.FailAmend = nil
	l.Run(10, 5)
	l.WantSound()
}

// A laggard confirms amendments, but goes on showing the head from before them.
type laggard struct {
	*Leader
	shown head.Head
}

func (l *laggard) Head() head.Head { return l.shown }

func TestKeeperDeletesNothingByAHeadThatLacksItsAmendment(t *testing.T) {
	l := NewLeader(t, Options{Parallelism: 1}, Policy{})
	l.Run(3, 5)
	holder := &laggard{l, l.Head()}
	k := NewMaintainer(l.Archive, holder, Policy{IndexChunks: 1})
	for range 3 {
		_ = k.Step(l.Ctx)
		holder.shown = l.Head()
	}
	l.WantSound()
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
	return "", ErrFlaky
}

func TestTheBytesOfAFailedPutAreNeverUsedAgain(t *testing.T) {
	l := NewLeader(t, Options{BlockBytes: 100, PartBytes: 100, Parallelism: 1}, Policy{SnapshotChunks: 4})
	f := &fickle{Bucket: l.Bucket}
	l.Archive.SetBucket(f)
	l.Run(30, 10)
	if len(l.Latest.Snapshots) == 0 || !reflect.DeepEqual(f.held, f.were) {
		t.Fatalf("with %d snapshots, a put that landed late could have stored other bytes", len(l.Latest.Snapshots))
	}
}

// leadAgain starts a new epoch in the same process.
func leadAgain(l *Leader) {
	a := l.Archive
	l.Keeper.Close()
	l.TakeOver()
	l.Archive, l.Keeper = a, NewMaintainer(a, l, l.Policy)
}

func TestGarbageIsDeletedThoughNoEpochLastsForTheGracePeriod(t *testing.T) {
	l := NewLeader(t, Options{}, Policy{DeleteGrace: 10 * time.Second})
	junk := objname.Index(head.Index{Cluster: l.Latest.Cluster, Epoch: 1})
	l.Replace(junk, []byte("x"))
	for epoch := range 5 {
		leadAgain(l)
		if l.Run(1, 1); slices.Contains(l.Names(""), junk) != (epoch < 4) {
			t.Fatalf("after %v the bucket holds %v", l.Now.Sub(Birth), l.Names(objname.IndexesPrefix))
		}
		l.Run(2, 1)
	}
}

// Renewals of key leases are such entries.
func TestTheFloorRisesThoughNoEntryChangesAKey(t *testing.T) {
	l := NewLeader(t, Small, Policy{IndexChunks: 4, SnapshotChunks: 10, Retention: 20 * time.Second})
	l.Run(5, 4)
	rest := func() entry.Position {
		for range 200 {
			l.Append(entry.Body{})
			l.Run(1, 0)
		}
		return l.Latest.Floor
	}
	if before := rest(); rest() == before {
		t.Errorf("the floor has stayed at %v, with the tip at %v", before, l.Latest.Tip)
	}
}

func TestSnapshotsGoOnWhileADeleteHangs(t *testing.T) {
	l := NewLeader(t, Small, Policy{SnapshotChunks: 10, DeleteGrace: time.Second})
	l.Run(3, 4)
	junk := objname.Index(head.Index{Cluster: l.Latest.Cluster, Epoch: 1, Last: l.Latest.Tip})
	l.Replace(junk, []byte("x"))
	l.TakeOver()
	var hangs atomic.Bool
	answer, seconds := make(chan struct{}), 0
	l.Bucket.Intercept(func(verb, name string) error {
		if verb == "delete" && name == junk {
			hangs.Store(true)
			<-answer
		}
		return nil
	})
	// The keeper sleeps on the goroutine that owns the leader, which goes on flushing meanwhile.
	l.Archive.Tune().Sleep = func(ctx context.Context, d time.Duration) error {
		if hangs.Load() && seconds < 100 {
			l.MidStep.Lock()
			l.Now = l.Now.Add(d)
			l.Write()
			l.MidStep.Unlock()
			l.Flush()
			if seconds++; seconds == 100 {
				if len(l.Latest.Snapshots) == 0 {
					t.Error("no snapshot was taken in the 100 s that it hung")
				}
				close(answer)
			}
		}
		runtime.Gosched()
		return ctx.Err()
	}
	l.Run(4, 0)
	if l.Run(60, 1); len(l.Latest.Snapshots) == 0 {
		t.Fatal("none was due")
	}
}

func TestOtherGarbageGoesWhileSeveralDeletesHang(t *testing.T) {
	const objects, hung = 1000, 10
	l := NewLeader(t, Options{}, Policy{})
	hangs := map[string]bool{}
	for i := range uint64(objects) {
		name := objname.Index(head.Index{Cluster: l.Latest.Cluster, Epoch: 1, Serial: i})
		l.Replace(name, []byte("x"))
		hangs[name] = i%(objects/hung) == 0
	}
	l.TakeOver()
	waiting, answer := context.WithTimeout(l.Ctx, time.Minute)
	defer answer()
	var deleted atomic.Int64
	l.Bucket.Intercept(func(verb, name string) error {
		if verb == "delete" && hangs[name] {
			<-waiting.Done()
		} else if verb == "delete" && deleted.Add(1) == objects-hung {
			answer()
		}
		return nil
	})
	if l.Run(2, 0); !errors.Is(waiting.Err(), context.Canceled) {
		t.Error("the other garbage waited")
	}
}
