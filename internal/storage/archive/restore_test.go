package archive

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// busy returns a bucket with a floor, several snapshots, indexes of two levels,
// and chunks that the head names itself. A restore needs some of each.
func busy(t testing.TB) *leader {
	l := newLeader(t, small, Policy{Retention: 18 * time.Second, SnapshotChunks: 8, IndexChunks: 3})
	l.run(34, 4)
	if m := l.head.Manifest; m.Floor.Index == 0 || len(m.Snapshots) < 3 || len(m.Chunks) == 0 ||
		m.Index.Last.Index <= m.Snapshots[len(m.Snapshots)-1].At.Index || len(must(l.archive.indexes(l.ctx, m))) < 2 {
		t.Fatalf("the fixture lacks something: %+v", m)
	}
	return l
}

func TestEmptyBucketHoldsTheEmptyState(t *testing.T) {
	state, v, err := New(memory.New(time.Now), Options{}).Restore(t.Context(), nil)
	if err != nil || state.Position() != entry.Origin || v.Counter != 0 {
		t.Fatal(state, v, err)
	}
}

func TestRestoreGoesOnFromAStateOnlyIfThatIsCheaper(t *testing.T) {
	l := newLeader(t, Options{}, Policy{SnapshotChunks: 20})
	l.run(25, 4)
	at := l.head.Snapshots[0].At.Index
	for from, wantSnapshot := range map[entry.Index]bool{1: true, at - 1: false, at + 1: false} {
		var loaded atomic.Bool
		l.bucket.intercept(func(_, name string) error {
			loaded.CompareAndSwap(false, strings.HasPrefix(name, snapshotsPrefix))
			return nil
		})
		if l.wantRestorable(l.states[from]); loaded.Load() != wantSnapshot {
			t.Errorf("from entry %d, with a snapshot at %d: loaded it: %t", from, at, loaded.Load())
		}
	}
}

func TestRestoreIgnoresAStateOfAnotherHistory(t *testing.T) {
	for _, l := range []*leader{busy(t), newLeader(t, small, Policy{})} {
		l.takeOver()
		l.run(1, 4)
		stray := store.Empty()
		for range l.head.Tip.Index + 3 {
			stray, _ = stray.Apply(entry.Next(stray.Position(), 1, entry.Stamp{}, entry.Body{}))
			l.wantRestorable(stray)
		}
	}
}

func TestRestoreFollowsAFloorThatRisesUnderIt(t *testing.T) {
	for _, prefix := range []string{snapshotsPrefix, indexesPrefix, chunksPrefix} {
		l := busy(t)
		l.opts.Parallelism = 1
		l.bucket.intercept(func(_, name string) error {
			if strings.HasPrefix(name, prefix) {
				l.bucket.intercept(nil)
				l.run(60, 4)
			}
			return nil
		})
		tip := l.head.Tip
		a := l.reader()
		state, _, err := a.Restore(l.ctx, nil)
		if err != nil || l.head.Floor.Index < tip.Index || !reflect.DeepEqual(a.damage.harm, damageSet{}) {
			t.Fatalf("%s: error %v, floor %v, damage %v", prefix, err, l.head.Floor, a.damage.harm)
		}
		l.wantState(state, l.head.Tip.Index)
	}
}

func TestRestoreOutlastsAnOutage(t *testing.T) {
	l := busy(t)
	var requests atomic.Int64
	l.bucket.intercept(func(string, string) error {
		if n := requests.Add(1); n > 3 && n < 20*attemptsMax {
			return errFlaky
		}
		return nil
	})
	l.wantRestorable(nil)
}

func TestRestoreRefusesATimeThatTheBucketMayNotReach(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.run(3, 3)
	older, lastWrite := l.contents(headName), l.now
	l.now = l.now.Add(time.Minute)
	check := func(then time.Time, want error) {
		t.Helper()
		if _, _, err := l.reader().RestoreAt(l.ctx, RestorePoint{Time: then}); !errors.Is(err, want) {
			t.Errorf("%v after the last write: got %v, want %v", then.Sub(lastWrite), err, want)
		}
	}
	check(l.now, nil) // without voters the bucket has all that is confirmed
	check(l.now.Add(time.Hour), ErrNotRetained)

	l.head.Voters, l.head.Flushed = head.Voters{{Name: "a"}}, lastWrite.Add(10*time.Second).UnixMilli()
	l.head.Written = l.now.UnixMilli()
	l.putHead()
	check(lastWrite.Add(-time.Second), nil)
	check(lastWrite.Add(9*time.Second), nil)
	check(lastWrite.Add(11*time.Second), ErrNotRetained)
	l.head.Flushed = l.now.Add(time.Hour).UnixMilli() // by a clock that has been put right since
	l.putHead()
	check(lastWrite.Add(11*time.Second), ErrNotRetained)

	l.run(1, 3)
	l.putRecord()
	l.replace(headName, older)
	check(l.now, head.RolledBack)
}

func TestRestoreStopsAtAnyRetainedMoment(t *testing.T) {
	l := busy(t)
	l.append(entry.Body{JumpTo: l.State().Revision() + 100})
	l.write()
	l.flush()
	check := func(at RestorePoint, includes func(*store.State) bool) {
		t.Helper()
		index := entry.Index(len(l.states) - 1)
		for index > 0 && !includes(l.states[index]) {
			index--
		}
		retained := index >= l.head.Floor.Index && (at.Revision == 0 || at.Revision == l.states[index].Revision())
		if state, _, err := l.reader().RestoreAt(l.ctx, at); retained && err == nil {
			l.wantState(state, index)
		} else if retained || !errors.Is(err, ErrNotRetained) {
			t.Fatalf("%+v, retained: %t: %v", at, retained, err)
		}
	}
	for revision := int64(1); revision <= l.head.Tip.Revision+1; revision++ {
		check(RestorePoint{Revision: revision}, func(s *store.State) bool { return s.Revision() <= revision })
	}
	for ago := -time.Second; ago < 35*time.Second; ago += 500 * time.Millisecond {
		then := l.now.Add(-ago)
		check(RestorePoint{Time: then}, func(s *store.State) bool { return !s.Stamp().Time().After(then) })
	}
}

func TestRecordsAreAllOfTheRetainedHistory(t *testing.T) {
	l := busy(t)
	var kept []entry.Record
	err := l.reader().Records(l.ctx, l.head.Manifest, func(r entry.Record) error {
		kept = append(kept, r)
		return nil
	})
	if err != nil || len(kept) != int(l.head.Tip.Index-l.head.Floor.Index) {
		t.Fatalf("%d records: %v", len(kept), err)
	}
	for _, r := range kept {
		l.wantRecord(r)
	}
}

func TestForkIsANewClusterHoweverOftenItIsInterrupted(t *testing.T) {
	l := busy(t)
	at := RestorePoint{Revision: l.head.Floor.Revision + 1} // compacted, but retained
	target := &spy{Bucket: memory.New(time.Now), requests: map[string]int{}}
	to := New(target, l.opts)
	var (
		forked *store.State
		h      head.Head
	)
	l.bucket.intercept(func(verb, name string) error {
		if verb == "put" && name != ledgerName {
			t.Errorf("the source's %s is put", name)
		}
		return nil
	})
	requests := l.bucket.count(func() {
		for allowed, err := int64(0), errFlaky; err != nil; allowed++ {
			if !errors.Is(err, errFlaky) || slices.ContainsFunc(must(target.Bucket.List(l.ctx, "")), func(o bucket.Object) bool { return o.Name == headName }) {
				t.Fatalf("after %d requests: %v", allowed, err)
			}
			var made atomic.Int64
			target.intercept(func(string, string) error {
				if made.Add(1) > allowed {
					return errFlaky
				}
				return nil
			})
			forked, h, err = l.reader().Fork(l.ctx, to, at, 99)
		}
	})
	target.intercept(nil)
	if requests["delete"] > 0 {
		t.Errorf("the source got %v", requests)
	}
	if forked.Revision() != at.Revision || h.Cluster != 99 || !h.Released || len(h.Voters) > 0 || h.Tip.Revision < l.head.Tip.Revision+largeBlock {
		t.Errorf("forked at %v: %+v", forked.Position(), h)
	}
	state, _, err := to.Restore(l.ctx, nil)
	if err != nil || state.Compacted() != h.Tip.Revision || state.Bytes() != l.states[forked.Position().Index].Bytes() {
		t.Fatal(state, err)
	}
	if _, err := l.readValues(to, h.Manifest, allKeys(state)); err != nil {
		t.Error(err)
	}
	if report := must(to.Verify(l.ctx)); len(report.Damaged) > 0 {
		t.Error(report.Damaged)
	}
	if _, _, err := l.reader().Fork(l.ctx, to, at, 100); !errors.Is(err, ErrClusterExists) {
		t.Errorf("forking over a cluster: %v", err)
	}
}

func TestFoundingSurvivesALostReply(t *testing.T) {
	target := &spy{Bucket: memory.New(time.Now), requests: map[string]int{}}
	l := newLeader(t, small, Policy{})
	found := func(b bucket.Bucket, cluster uint64) error {
		h := l.head.Head
		h.Cluster = cluster
		_, err := New(b, l.opts).Bootstrap(l.ctx, h, l.State(), entry.Body{})
		return err
	}
	var once sync.Once
	target.intercept(func(_, name string) (err error) {
		if name == headName {
			once.Do(func() { err = errors.Join(errFlaky, found(target.Bucket, 1)) })
		}
		return err
	})
	if err := found(target, 1); err != nil {
		t.Error(err)
	}
	if err := found(target, 2); !errors.Is(err, ErrClusterExists) {
		t.Error(err)
	}
}

func TestALongReplayIsAppliedInSeveralRuns(t *testing.T) {
	l := newLeader(t, Options{}, Policy{SnapshotBytes: 1 << 40})
	for i := range 3 * l.archive.opts.decodeAhead() {
		l.do(store.Put(&pb.PutRequest{Key: append(key(100+i%25), make([]byte, runBytesMin/10)...)}))
		l.run(1, 20)
	}
	l.wantRestorable(nil)
}

// Without voters the bucket has all that has been confirmed so far, but not what will be by then.
func TestARestoreToAMomentThatIsAboutToComeWaitsForIt(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.run(3, 3)
	soon, o := l.now.Add(900*time.Millisecond), l.opts
	var meanwhile sync.Once
	pass := func() {
		l.now = l.now.Add(500 * time.Millisecond)
		l.put("by then", 10)
		l.flush()
		l.now = l.now.Add(500 * time.Millisecond)
	}
	o.Sleep = func(context.Context, time.Duration) error { meanwhile.Do(pass); return nil }
	state, _, err := New(l.bucket, o).RestoreAt(l.ctx, RestorePoint{Time: soon})
	if meanwhile.Do(pass); err != nil || state.Get([]byte("by then")) == nil {
		t.Errorf("it lacks a write from before that moment: %v", err)
	}
}

// The keys went on changing in the source, of which the fork knows nothing.
func TestAForkIsNotRestoredToATimeBeforeItWasMade(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.run(3, 3)
	between := l.now.Add(time.Minute)
	l.now = between.Add(time.Minute)
	fork := New(memory.New(time.Now), l.opts)
	if _, _, err := l.reader().Fork(l.ctx, fork, RestorePoint{Revision: 2}, 99); err != nil {
		t.Fatal(err)
	}
	for then, want := range map[time.Time]error{between: ErrNotRetained, l.now: nil} {
		if _, _, err := fork.RestoreAt(l.ctx, RestorePoint{Time: then}); !errors.Is(err, want) {
			t.Errorf("%v before the fork: got %v, want %v", l.now.Sub(then), err, want)
		}
	}
}
