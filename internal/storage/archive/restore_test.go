package archive_test

import (
	"context"
	"errors"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

func TestEmptyBucketHoldsTheEmptyState(t *testing.T) {
	state, v, err := New(memory.New(time.Now), Options{}).Restore(t.Context(), nil)
	if err != nil || state.Position() != entry.Origin || v.Counter != 0 {
		t.Fatal(state, v, err)
	}
}

func TestRestoreGoesOnFromAStateOnlyIfThatIsCheaper(t *testing.T) {
	l := NewLeader(t, Options{}, Policy{SnapshotChunks: 20})
	l.Run(25, 4)
	at := l.Latest.Snapshots[0].At.Index
	for from, wantSnapshot := range map[entry.Index]bool{1: true, at - 1: false, at + 1: false} {
		var loaded atomic.Bool
		l.Bucket.Intercept(func(_, name string) error {
			loaded.CompareAndSwap(false, strings.HasPrefix(name, objname.SnapshotsPrefix))
			return nil
		})
		if l.WantRestorable(l.States[from]); loaded.Load() != wantSnapshot {
			t.Errorf("from entry %d, with a snapshot at %d: loaded it: %t", from, at, loaded.Load())
		}
	}
}

func TestRestoreIgnoresAStateOfAnotherHistory(t *testing.T) {
	for _, l := range []*Leader{Busy(t), NewLeader(t, Small, Policy{})} {
		l.TakeOver()
		l.Run(1, 4)
		stray := store.Empty()
		for range l.Latest.Tip.Index + 3 {
			stray, _ = stray.Apply(entry.Next(stray.Position(), 1, entry.Stamp{}, entry.Body{}))
			l.WantRestorable(stray)
		}
	}
}

func TestRestoreFollowsAFloorThatRisesUnderIt(t *testing.T) {
	for _, prefix := range []string{objname.SnapshotsPrefix, objname.IndexesPrefix, objname.ChunksPrefix} {
		l := Busy(t)
		l.Opts.Parallelism = 1
		l.Bucket.Intercept(func(_, name string) error {
			if strings.HasPrefix(name, prefix) {
				l.Bucket.Intercept(nil)
				l.Run(60, 4)
			}
			return nil
		})
		tip := l.Latest.Tip
		a := l.Reader()
		state, _, err := a.Restore(l.Ctx, nil)
		if err != nil || l.Latest.Floor.Index < tip.Index || !reflect.DeepEqual(a.Harm(), DamageSet{}) {
			t.Fatalf("%s: error %v, floor %v, damage %v", prefix, err, l.Latest.Floor, a.Harm())
		}
		l.WantState(state, l.Latest.Tip.Index)
	}
}

func TestRestoreOutlastsAnOutage(t *testing.T) {
	l := Busy(t)
	var requests atomic.Int64
	l.Bucket.Intercept(func(string, string) error {
		if n := requests.Add(1); n > 3 && n < 20*AttemptsMax {
			return ErrFlaky
		}
		return nil
	})
	l.WantRestorable(nil)
}

func TestRestoreRefusesATimeThatTheBucketMayNotReach(t *testing.T) {
	l := NewLeader(t, Small, Policy{})
	l.Run(3, 3)
	older, lastWrite := l.Contents(objname.Head), l.Now
	l.Now = l.Now.Add(time.Minute)
	check := func(then time.Time, want error) {
		t.Helper()
		if _, _, err := l.Reader().RestoreAt(l.Ctx, RestorePoint{Time: then}); !errors.Is(err, want) {
			t.Errorf("%v after the last write: got %v, want %v", then.Sub(lastWrite), err, want)
		}
	}
	check(l.Now, nil) // without voters the bucket has all that is confirmed
	check(l.Now.Add(time.Hour), ErrNotRetained)

	l.Latest.Voters, l.Latest.Flushed = head.Voters{{Name: "a"}}, lastWrite.Add(10*time.Second).UnixMilli()
	l.Latest.Written = l.Now.UnixMilli()
	l.PutHead()
	check(lastWrite.Add(-time.Second), nil)
	check(lastWrite.Add(9*time.Second), nil)
	check(lastWrite.Add(11*time.Second), ErrNotRetained)
	l.Latest.Flushed = l.Now.Add(time.Hour).UnixMilli() // by a clock that has been put right since
	l.PutHead()
	check(lastWrite.Add(11*time.Second), ErrNotRetained)

	l.Run(1, 3)
	l.PutRecord()
	l.Replace(objname.Head, older)
	check(l.Now, head.RolledBack)
}

func TestRestoreStopsAtAnyRetainedMoment(t *testing.T) {
	l := Busy(t)
	l.Append(entry.Body{JumpTo: l.State().Revision() + 100})
	l.Write()
	l.Flush()
	check := func(at RestorePoint, includes func(*store.State) bool) {
		t.Helper()
		index := entry.Index(len(l.States) - 1)
		for index > 0 && !includes(l.States[index]) {
			index--
		}
		retained := index >= l.Latest.Floor.Index && (at.Revision == 0 || at.Revision == l.States[index].Revision())
		if state, _, err := l.Reader().RestoreAt(l.Ctx, at); retained && err == nil {
			l.WantState(state, index)
		} else if retained || !errors.Is(err, ErrNotRetained) {
			t.Fatalf("%+v, retained: %t: %v", at, retained, err)
		}
	}
	for revision := int64(1); revision <= l.Latest.Tip.Revision+1; revision++ {
		check(RestorePoint{Revision: revision}, func(s *store.State) bool { return s.Revision() <= revision })
	}
	for ago := -time.Second; ago < 35*time.Second; ago += 500 * time.Millisecond {
		then := l.Now.Add(-ago)
		check(RestorePoint{Time: then}, func(s *store.State) bool { return !s.Stamp().Time().After(then) })
	}
}

func TestRecordsAreAllOfTheRetainedHistory(t *testing.T) {
	l := Busy(t)
	var kept []entry.Record
	err := l.Reader().Records(l.Ctx, l.Latest.Manifest, func(r entry.Record) error {
		kept = append(kept, r)
		return nil
	})
	if err != nil || len(kept) != int(l.Latest.Tip.Index-l.Latest.Floor.Index) {
		t.Fatalf("%d records: %v", len(kept), err)
	}
	for _, r := range kept {
		l.WantRecord(r)
	}
}

func TestALongReplayIsAppliedInSeveralRuns(t *testing.T) {
	l := NewLeader(t, Options{}, Policy{SnapshotBytes: 1 << 40})
	for i := range 3 * l.Archive.Tune().DecodeAhead() {
		l.Do(store.Put(&pb.PutRequest{Key: append(Key(100+i%25), make([]byte, RunBytesMin/10)...)}))
		l.Run(1, 20)
	}
	l.WantRestorable(nil)
}

// Without voters the bucket has all that has been confirmed so far, but not what will be by then.
func TestARestoreToAMomentThatIsAboutToComeWaitsForIt(t *testing.T) {
	l := NewLeader(t, Small, Policy{})
	l.Run(3, 3)
	soon, o := l.Now.Add(900*time.Millisecond), l.Opts
	var meanwhile sync.Once
	pass := func() {
		l.Now = l.Now.Add(500 * time.Millisecond)
		l.Put("by then", 10)
		l.Flush()
		l.Now = l.Now.Add(500 * time.Millisecond)
	}
	o.Sleep = func(context.Context, time.Duration) error { meanwhile.Do(pass); return nil }
	state, _, err := New(l.Bucket, o).RestoreAt(l.Ctx, RestorePoint{Time: soon})
	if meanwhile.Do(pass); err != nil || state.Get([]byte("by then")) == nil {
		t.Errorf("it lacks a write from before that moment: %v", err)
	}
}
