package archive_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/verify"
)

func atHome(context.Context, *head.Head) error { return nil }

func TestAMissingHeadIsNeitherAnEmptyStateNorADeletion(t *testing.T) {
	l := Busy(t)
	stored := l.Contents(objname.Head)
	l.Replace(objname.Head, nil)
	for _, at := range []RestorePoint{{}, {Revision: 1}} {
		if state, _, err := l.Reader().ConfirmedAt(l.Ctx, at); err == nil {
			t.Errorf("%+v gave %d keys", at, state.Keys())
		}
		if state, _, err := l.Reader().RestoreAt(l.Ctx, at); err == nil {
			t.Errorf("%+v gave %d keys", at, state.Keys())
		}
	}
	if err := New(memory.New(time.Now), Options{}).AwaitTime(l.Ctx, l.Now, atHome); err == nil {
		t.Error("an empty bucket has every write")
	}

	l.Replace(objname.Head, stored)
	l.Replace(objname.Meta(l.Latest.Snapshots[0]), nil)
	l.Bucket.Intercept(func(_, name string) error {
		if name == objname.Meta(l.Latest.Snapshots[0]) {
			return errors.Join(l.Bucket.Bucket.Delete(l.Ctx, objname.Head), bucket.ErrNotFound)
		}
		return nil
	})
	if report, err := verify.Archive(l.Ctx, l.Reader()); err == nil && len(report.Damaged) == 0 {
		t.Errorf("verify passed, and took %d objects for deleted", report.Gone)
	}
}

func TestThePresentIsProvedWhateverTheLeadersClockSays(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, 0, time.Hour} {
		for _, alive := range []bool{false, true} {
			l := NewLeader(t, Small, Policy{})
			l.Run(2, 3)
			l.Latest.Voters = head.Voters{{Name: "a"}}
			renew := func() {
				l.Now = l.Now.Add(time.Second)
				l.Latest.Counter++
				l.Latest.Flushed, l.Latest.Written = l.Now.UnixMilli()-1, l.Now.UnixMilli()
				l.PutHead()
			}
			renew()
			o, renewals := l.Reader().Options(), 0
			o.Now = func() time.Time { return l.Now.Add(-skew) }
			o.Sleep = func(context.Context, time.Duration) error {
				if alive {
					renewals++
					renew()
				}
				return nil
			}
			// The first renewal may have been on its way, and a clock that is a little behind looks right.
			err := New(l.Bucket, o).AwaitPresent(l.Ctx, atHome)
			if alive && (err != nil || renewals < 2) || !alive && !errors.Is(err, ErrNotRetained) {
				t.Errorf("with a leader %v ahead, and alive: %t, it ended after %d renewals with %v", skew, alive, renewals, err)
			}
		}
	}
}

func TestTheRevisionBeforeEtcdsCompactionIsNotRestored(t *testing.T) {
	for revision, want := range map[int64]error{1: nil, 5: ErrNotRetained} {
		a := New(memory.New(time.Now), Options{})
		state := Must((&store.Seed{Revision: revision, Source: 77}).State())
		Must(bootstrap.ImportHistory(t.Context(), a, head.Head{Cluster: 1, Lease: time.Second, Replicas: 1, Quorum: 1}, state, func(yield func(entry.Record) error) error {
			_, record := state.Apply(entry.Next(state.Position(), 1, state.Stamp(), entry.Body{JumpTo: revision + 1}))
			return yield(record)
		}))
		if _, _, err := a.ConfirmedAt(t.Context(), RestorePoint{Revision: revision}); !errors.Is(err, want) {
			t.Errorf("revision %d gave %v", revision, err)
		}
		if _, _, err := a.ConfirmedAt(t.Context(), RestorePoint{Revision: revision + 1}); err != nil {
			t.Error(err)
		}
	}
}

// awaitPresent has l renew its head each second, after a call of each.
func awaitPresent(l *Leader, each func(second int)) error {
	l.Latest.Voters = head.Voters{{Name: "a"}}
	l.PutHead()
	o, second := l.Reader().Options(), 0
	o.Sleep = func(context.Context, time.Duration) error {
		second, l.Now = second+1, l.Now.Add(time.Second)
		l.Latest.SetWritten(l.Now.Add(l.Skew).UnixMilli())
		each(second)
		l.PutHead()
		return nil
	}
	return New(l.Bucket, o).AwaitPresent(l.Ctx, atHome)
}

func TestNoStampOfAClockThatWasAheadProvesThePresent(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		for _, rightAt := range []int{1, 4} {
			l := NewLeader(t, Small, Policy{})
			l.Skew, l.Latest.Lease = 40*time.Second, 15*time.Second
			l.Run(2, 3)
			l.Put("confirmed", 10)
			confirmed := l.State().Revision()
			err := awaitPresent(l, func(second int) {
				if second == rightAt {
					l.Skew = 0
					if l.Latest.SetWritten(l.Now.UnixMilli()); newLeader {
						l.TakeOver()
					}
				}
				if l.Put("later", 10); second == 6 {
					l.Flush()
				}
			})
			if err != nil || l.Latest.Tip.Revision < confirmed {
				t.Errorf("with a new leader: %t, and a right clock after %d s, it ended at revision %d of %d: %v", newLeader, rightAt, l.Latest.Tip.Revision, confirmed, err)
			}
		}
	}
}

func TestALeaderThatRenewsItsHeadHasLongerThanALeaseToFlush(t *testing.T) {
	for flushAt, want := range map[int]error{120: nil, 3600: ErrNotRetained} {
		l := NewLeader(t, Small, Policy{})
		l.Run(2, 3)
		if err := awaitPresent(l, func(second int) {
			if second == flushAt {
				l.Put("later", 10)
				l.Flush()
			}
		}); !errors.Is(err, want) || err != nil && strings.Contains(err.Error(), "recover") {
			t.Errorf("with a flush after %d s: %v", flushAt, err)
		}
	}
}

func TestTheToolsWaitForALeaderThatFlushesEveryQuarterOfAnHour(t *testing.T) {
	l := NewLeader(t, Small, Policy{})
	l.Run(2, 3)
	l.Latest.Holder = head.Member{Name: "a", Incarnation: 1}
	Must(0, l.Archive.PutNode(l.Ctx, head.Node{Member: l.Latest.Holder, Seen: l.Latest.Mark(), FlushInterval: 15 * time.Minute}))
	if err := awaitPresent(l, func(second int) {
		if second == 15*60 {
			l.Put("later", 10)
			l.Flush()
		}
	}); err != nil {
		t.Error(err)
	}
}
