package archive

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// stranded returns a leader, and the entries that it has yet to flush.
func stranded(t *testing.T) (l *leader, tail []*entry.Entry) {
	l = newLeader(t, small, Policy{})
	l.run(3, 10)
	for range 50 {
		l.write()
	}
	for _, r := range l.records[l.head.Tip.Index:] {
		tail = append(tail, r.Entry)
	}
	return l, tail
}

// isJump reports whether revision is as far beyond l's last as a jump goes.
func (l *leader) isJump(revision int64) bool { return revision >= l.State().Revision()+largeBlock }

// wantJumpFrom checks that a recovery kept all through last, which the jump's revision does not show.
func (l *leader) wantJumpFrom(h head.Head, last entry.Position) {
	l.t.Helper()
	if jump := h.Chunks[len(h.Chunks)-1]; jump.After != last || jump.Last != h.Tip || h.Tip.Index != last.Index+1 {
		l.t.Errorf("the recovery jumps from %v to %v, and the tail ends at %v", jump.After, h.Tip, last)
	}
}

// mute is a bucket that loses the reply to each put that replaces an object.
type mute struct{ bucket.Bucket }

func (m mute) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	etag, err := m.Bucket.Put(ctx, name, data, cond)
	if err == nil && cond.ETag != "" {
		return "", errFlaky
	}
	return etag, err
}

func TestRecoveryKeepsTheTailEvenIfItsReplyIsLost(t *testing.T) {
	l, tail := stranded(t)
	h := must(New(mute{l.bucket}, l.opts).Recover(l.ctx, l.head, tail))

	old := l.State()
	state, v, err := l.reader().Restore(l.ctx, nil)
	if err != nil || v.Tip != h.Tip || v.Recovered != l.head.Epoch+1 || !v.Released {
		t.Fatalf("the head is %+v, with error %v", v, err)
	}
	if want := state.Revision(); !l.isJump(want) || state.Compacted() != want || state.Bytes() != old.Bytes() {
		t.Errorf("recovered to revision %d, compacted at %d", state.Revision(), state.Compacted())
	}
	l.wantJumpFrom(v.Head, tail[len(tail)-1].Position)
	l.wantSound()
}

func TestRecoveryLosesToALeaderThatComesBack(t *testing.T) {
	l, tail := stranded(t)
	l.bucket.intercept(func(verb, name string) error {
		if verb == "put" && name == headName {
			l.putHead()
		}
		return nil
	})
	if _, err := l.reader().Recover(l.ctx, l.head, tail); !errors.Is(err, ErrHeadMoved) {
		t.Fatalf("got %v", err)
	}
	l.wantRestorable(nil)
}

func TestARecoveryThatLosesToAnotherFails(t *testing.T) {
	l, tail := stranded(t)
	var once sync.Once
	l.bucket.intercept(func(verb, _ string) error {
		if verb == "put" {
			once.Do(func() { must(New(l.bucket.Bucket, l.opts).Recover(l.ctx, l.head, nil)) })
		}
		return nil
	})
	if _, err := l.reader().Recover(l.ctx, l.head, tail); !errors.Is(err, ErrHeadMoved) {
		t.Fatalf("its tail is lost, and it ended with %v", err)
	}
}

// The command as a whole is interrupted in test/recovery, but there with no survivor's log.
func TestARecoveryOfATailCanBeInterruptedAtEachRequest(t *testing.T) {
	for allowed := 0; ; allowed++ {
		l, tail := stranded(t)
		ctx, interrupt := context.WithCancel(l.ctx)
		var requests atomic.Int64
		l.bucket.intercept(func(string, string) error {
			if requests.Add(1) > int64(allowed) {
				interrupt()
			}
			return ctx.Err()
		})
		_, err := l.reader().Recover(ctx, l.head, tail)
		interrupted := ctx.Err() != nil
		interrupt()
		l.bucket.intercept(nil)

		a := l.reader()
		if v := must(a.CheckedHead(l.ctx)); v.Recovered == 0 {
			if err == nil || v.ETag != l.head.ETag {
				t.Fatalf("after %d requests the recovery ended with %v, and the head is %+v", allowed, err, v)
			}
			// What was uploaded is found again, and must not outrank the log that it came from.
			if left := must(a.UploadedTail(l.ctx, &v.Head)); len(left) > len(tail) || len(left) > 0 && left[len(left)-1].Position != tail[len(left)-1].Position {
				t.Fatalf("after %d requests the bucket has entries that the log has not", allowed)
			}
			must(a.Recover(l.ctx, v, tail))
		}
		state, recovered, err := a.Restore(l.ctx, nil)
		if want := l.State(); err != nil || !l.isJump(state.Revision()) || state.Bytes() != want.Bytes() {
			t.Fatalf("after %d requests, not all was kept: %v", allowed, err)
		}
		l.wantJumpFrom(recovered.Head, tail[len(tail)-1].Position)
		if l.wantSound(); !interrupted {
			return
		}
	}
}

func TestEveryJumpPassesTheRevisionsOfAllThatWereMadeBeforeIt(t *testing.T) {
	l, _ := stranded(t)
	l.opts.URL, l.opts.Open = "source", func(context.Context, string) (bucket.Bucket, error) { return l.bucket, nil }
	backup, first, second := l.head, New(memory.New(time.Now), l.opts), New(memory.New(time.Now), l.opts)
	fork := func(from, to *Archive) head.Head {
		_, h, err := from.Fork(l.ctx, to, RestorePoint{}, 99)
		return must(h, err)
	}
	recoverBackup := func() head.Head {
		l.replace(headName, backup.Encode())
		return must(l.reader().Recover(l.ctx, must(l.reader().CurrentHead(l.ctx)), nil))
	}
	used := l.State().Revision()
	for i, jump := range []func() head.Head{
		func() head.Head { return fork(l.reader(), first) },
		func() head.Head { return fork(first, second) },
		func() head.Head { return fork(l.reader(), New(memory.New(time.Now), l.opts)) },
		recoverBackup,
		recoverBackup,
	} {
		h := jump()
		if h.Tip.Revision <= used {
			t.Errorf("jump %d goes to revision %d, and %d has been used", i, h.Tip.Revision, used)
		}
		l.now, used = l.now.Add(10*time.Second), max(used, h.Tip.Revision+10*30_000)
	}
}

func TestASourceThatHadJustJumpedAndStaysInUseForDaysUsesNoRevisionOfItsRestore(t *testing.T) {
	const writesPerDay = 3000 * 24 * 60 * 60
	l, _ := stranded(t)
	source, restored := New(memory.New(time.Now), l.opts), New(memory.New(time.Now), l.opts)
	_, jumped, err := l.reader().Fork(l.ctx, source, RestorePoint{}, 98)
	must(jumped, err)
	l.now = l.now.Add(10 * time.Minute)
	_, h, err := source.Fork(l.ctx, restored, RestorePoint{}, 99)
	if used := jumped.Tip.Revision + 3*writesPerDay; must(h, err).Tip.Revision <= used {
		t.Errorf("the restore starts at revision %d, and the source has reached %d", h.Tip.Revision, used)
	}
}

// It would outrank every log.
func TestTheJumpOfARecoveryThatWasUndoneIsNoPartOfTheTail(t *testing.T) {
	l, _ := stranded(t)
	before := l.contents(headName)
	must(l.reader().Recover(l.ctx, l.head, nil))
	l.replace(headName, before)
	for range 2 { // the next bid has the jump's own epoch
		if tail := must(l.reader().UploadedTail(l.ctx, &l.head.Head)); len(tail) > 0 {
			t.Errorf("in epoch %d the tail ends at %v", l.head.Epoch, tail[len(tail)-1].Position)
		}
		l.head.Epoch++
	}
}

// undo runs a recovery, puts the head before it back, and has the cluster go on. It returns the recovery's head.
func (l *leader) undo(goOn, recover func()) (undone []byte) {
	l.putRecord()
	before := l.contents(headName)
	recover()
	undone = l.contents(headName)
	l.replace(headName, before)
	l.head = must(l.reader().CurrentHead(l.ctx))
	goOn()
	l.run(3, 3)
	l.head.Written = l.now.UnixMilli()
	l.putHead()
	l.putRecord()
	return undone
}

func TestARebuildPassesOverARecoveryOfVotersThatWasUndone(t *testing.T) {
	l := newLeader(t, small, Policy{DeleteGrace: DefaultDeleteGrace})
	l.run(3, 3)
	l.undo(l.takeOver, func() { must(l.reader().Recover(l.ctx, l.head, nil)) })
	l.replace(headName, nil)
	l.wantRebuilt(head.Missing, l.head.Tip.Index)
}

func TestTheHeadOfARebuildThatWasUndoneIsAnOlderOne(t *testing.T) {
	for _, paused := range []bool{false, true} { // a leader that slept through it all goes on in its own epoch
		l := newLeader(t, small, Policy{})
		l.head.Holder = head.Member{Name: "a"}
		l.run(3, 3)
		goOn := l.takeOver
		if paused {
			goOn = func() {}
		}
		undone := l.undo(goOn, func() { l.rebuild() })
		l.replace(headName, undone)
		l.wantRebuilt(head.RolledBack, l.head.Tip.Index)
	}
}

func TestTheHeadOfARecoveryOfVotersThatWasUndoneIsAnOlderOneThoughTheLeaderSlept(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.head.Holder = head.Member{Name: "a"}
	l.run(3, 3)
	undone := l.undo(l.wake, func() { must(l.reader().Recover(l.ctx, l.head, nil)) })
	l.replace(headName, undone)
	l.wantRebuilt(head.RolledBack, l.head.Tip.Index)
}

// wake goes on in the same epoch after the lease has lapsed, as every recovery waits for it to.
func (l *leader) wake() { l.head.Lapses++ }

func TestARecoveryGivesUpTheLapsesBeforeIt(t *testing.T) {
	for name, recover := range map[string]func(*leader) head.Head{
		"rebuild": (*leader).rebuild,
		"voters":  func(l *leader) head.Head { return must(l.reader().Recover(l.ctx, l.head, nil)) },
	} {
		l := newLeader(t, small, Policy{})
		l.head.Holder = head.Member{Name: "a"}
		l.run(3, 3)
		givenUp := l.head.Mark() // unseen, by an earlier recovery
		givenUp.Lapses = 9
		if err := l.reader().PutNode(l.ctx, head.Node{Member: head.Member{Name: "late"}, Seen: givenUp}); err != nil {
			t.Fatal(err)
		}
		l.takeOver()
		l.wake()
		l.run(3, 3)
		l.putRecord()
		h, before := recover(l), l.head.Mark()
		if err := errors.Join(before.Check(&h), givenUp.Check(&h)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if before.Lapses++; !errors.Is(before.Check(&h), head.RolledBack) {
			t.Errorf("%s: a later lapse passes", name)
		}
	}
}

// Only an epoch in which a leader has flushed can have come after the recovery, and only a head with a holder tells of one.
func TestARebuildGivesUpTheBidsAndRecoveriesOfWhichItFoundNoTrace(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.head.Holder = head.Member{Name: "a"}
	l.run(3, 3)
	l.putRecord()
	h := l.rebuild()
	bid := l.head.Mark()
	bid.Counter, bid.Epoch = bid.Counter+1, bid.Epoch+1
	recovery := bid
	recovery.Holder, recovery.Tip.Epoch = head.Member{}, bid.Epoch
	if err := errors.Join(bid.Check(&h), recovery.Check(&h)); err != nil {
		t.Error(err)
	}
}

func TestTheHeadOfASecondRebuildThatWasUndoneIsAnOlderOneThoughItsClockWasAhead(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.head.Holder = head.Member{Name: "a"}
	l.run(3, 3)
	l.undo(func() {}, func() { l.rebuild() }) // which leaves a jump in a far later epoch
	l.undoARebuildByAClockThatIsAhead(l.takeOver)
}

// Its own epoch is above that of a log which it passed over, and so above the next leader's.
func TestTheHeadOfARecoveryOfVotersThatWasUndoneIsAnOlderOneThoughItSkippedAnEpoch(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.head.Holder = head.Member{Name: "a"}
	l.run(3, 3)
	undone := l.undo(l.takeOver, func() {
		over := l.head
		over.Epoch++
		must(l.reader().Recover(l.ctx, over, nil))
	})
	l.replace(headName, undone)
	l.wantRebuilt(head.RolledBack, l.head.Tip.Index)
}

func (l *leader) rebuild() head.Head {
	l.replace(headName, nil)
	return must(l.reader().Rebuild(l.ctx, must(l.reader().FindSurvivors(l.ctx, l.head.Cluster, head.Version{})), l.head.Head))
}

// The whole bucket was put back while that node was paused.
func TestNodesStartAfterARebuildThoughOneOfAnEpochThatLeftNoTraceHasWoken(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.head.Holder = head.Member{Name: "a"}
	l.run(3, 3)
	l.putRecord()
	l.rebuild()
	l.head.Epoch, l.head.Tip.Epoch, l.head.Written = l.head.Epoch+1, l.head.Epoch+1, l.now.Add(-time.Second).UnixMilli()
	woken := l.reader()
	halt := func() (err error) {
		for range 3 { // the first finds that the record is not the one that it left
			err = woken.ReplaceNode(head.Node{Member: l.head.Holder, Seen: l.head.Mark()})(l.ctx)
		}
		return errors.Join(err, woken.SaveLog(l.ctx, head.SavedLog{Node: "a", Seen: l.head.Mark(), Base: l.head.Tip, Last: l.head.Tip}, nil))
	}
	if err := halt(); !errors.Is(err, ErrWrongBucket) {
		t.Errorf("the node is told %v", err)
	}
	if _, err := l.reader().CheckedHead(l.ctx); err != nil {
		t.Error("no node can start:", err)
	}
	l.replace(headName, nil)
	if err := halt(); err != nil {
		t.Error("with the head moved away, it still cannot save its log:", err)
	}
}

func TestARebuildGivesUpAllThatCameBeforeIt(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.head.Holder = head.Member{Name: "a"}
	l.run(3, 3)
	unseen := l.head.Head // of which the bucket has no trace
	unseen.Epoch, unseen.Tip.Epoch, unseen.Written = unseen.Epoch+1, unseen.Epoch+1, l.now.UnixMilli()
	l.head.Written = l.now.Add(time.Hour).UnixMilli() // by a clock that is ahead of the command's
	l.putRecord()
	h := l.rebuild()
	later := l.head.Head // than its record, but in the same epoch
	later.Counter, later.Written = later.Counter+1, l.now.UnixMilli()
	if err := errors.Join(later.Mark().Check(&h), l.head.Mark().Check(&h)); err != nil {
		t.Error(err)
	}
	if err := unseen.Mark().Check(&h); !errors.Is(err, head.RolledBack) { // only the clocks could tell it from a leader since
		t.Errorf("before any node has gone on from it: %v", err)
	}
	h.Counter, h.Epoch, unseen.Written = h.Counter+1, h.Epoch+1, l.now.Add(2*time.Hour).UnixMilli()
	if err := unseen.Mark().Check(&h); err != nil {
		t.Errorf("once a node has gone on from it: %v", err)
	}
}

func TestTheHeadOfARebuildThatWasUndoneIsAnOlderOneThoughTheCommandsClockWasAhead(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.undoARebuildByAClockThatIsAhead(l.takeOver)
}

func TestTheHeadOfARebuildThatWasUndoneIsAnOlderOneThoughItsClockWasAheadAndTheLeaderSlept(t *testing.T) {
	l := newLeader(t, small, Policy{})
	l.undoARebuildByAClockThatIsAhead(l.wake)
}

func (l *leader) undoARebuildByAClockThatIsAhead(goOn func()) {
	l.head.Holder = head.Member{Name: "a"}
	l.run(3, 3)
	undone := l.undo(goOn, func() {
		l.now = l.now.Add(time.Hour)
		l.rebuild()
		l.now = l.now.Add(-time.Hour)
	})
	l.replace(headName, undone)
	l.wantRebuilt(head.RolledBack, l.head.Tip.Index)
}
