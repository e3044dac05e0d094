package rebuild_test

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
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	. "github.com/cairn-kv/cairn/internal/storage/archive/rebuild"
)

// stranded returns a leader, and the entries that it has yet to flush.
func stranded(t *testing.T) (l *Leader, tail []*entry.Entry) {
	l = NewLeader(t, Small, archive.Policy{})
	l.Run(3, 10)
	for range 50 {
		l.Write()
	}
	for _, r := range l.Records[l.Latest.Tip.Index:] {
		tail = append(tail, r.Entry)
	}
	return l, tail
}

// isJump reports whether revision is as far beyond l's last as a jump goes.
func isJump(l *Leader, revision int64) bool { return revision >= l.State().Revision()+entry.JumpMin }

// wantJumpFrom checks that a recovery kept all through last, which the jump's revision does not show.
func wantJumpFrom(l *Leader, h head.Head, last entry.Position) {
	l.T.Helper()
	if jump := h.Chunks[len(h.Chunks)-1]; jump.After != last || jump.Last != h.Tip || h.Tip.Index != last.Index+1 {
		l.T.Errorf("the recovery jumps from %v to %v, and the tail ends at %v", jump.After, h.Tip, last)
	}
}

// mute is a bucket that loses the reply to each put that replaces an object.
type mute struct{ bucket.Bucket }

func (m mute) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	etag, err := m.Bucket.Put(ctx, name, data, cond)
	if err == nil && cond.ETag != "" {
		return "", ErrFlaky
	}
	return etag, err
}

func TestRecoveryKeepsTheTailEvenIfItsReplyIsLost(t *testing.T) {
	l, tail := stranded(t)
	h := Must(Recover(l.Ctx, archive.New(mute{l.Bucket}, l.Opts), l.Latest, tail))

	old := l.State()
	state, v, err := l.Reader().Restore(l.Ctx, nil)
	if err != nil || v.Tip != h.Tip || v.Recovered != l.Latest.Epoch+1 || !v.Released {
		t.Fatalf("the head is %+v, with error %v", v, err)
	}
	if want := state.Revision(); !isJump(l, want) || state.Compacted() != want || state.Bytes() != old.Bytes() {
		t.Errorf("recovered to revision %d, compacted at %d", state.Revision(), state.Compacted())
	}
	wantJumpFrom(l, v.Head, tail[len(tail)-1].Position)
	l.WantSound()
}

func TestRecoveryLosesToALeaderThatComesBack(t *testing.T) {
	l, tail := stranded(t)
	l.Bucket.Intercept(func(verb, name string) error {
		if verb == "put" && name == objname.Head {
			l.PutHead()
		}
		return nil
	})
	if _, err := Recover(l.Ctx, l.Reader(), l.Latest, tail); !errors.Is(err, archive.ErrHeadMoved) {
		t.Fatalf("got %v", err)
	}
	l.WantRestorable(nil)
}

func TestARecoveryThatLosesToAnotherFails(t *testing.T) {
	l, tail := stranded(t)
	var once sync.Once
	l.Bucket.Intercept(func(verb, _ string) error {
		if verb == "put" {
			once.Do(func() { Must(Recover(l.Ctx, archive.New(l.Bucket.Bucket, l.Opts), l.Latest, nil)) })
		}
		return nil
	})
	if _, err := Recover(l.Ctx, l.Reader(), l.Latest, tail); !errors.Is(err, archive.ErrHeadMoved) {
		t.Fatalf("its tail is lost, and it ended with %v", err)
	}
}

// The command as a whole is interrupted in test/recovery, but there with no survivor's log.
func TestARecoveryOfATailCanBeInterruptedAtEachRequest(t *testing.T) {
	for allowed := 0; ; allowed++ {
		l, tail := stranded(t)
		ctx, interrupt := context.WithCancel(l.Ctx)
		var requests atomic.Int64
		l.Bucket.Intercept(func(string, string) error {
			if requests.Add(1) > int64(allowed) {
				interrupt()
			}
			return ctx.Err()
		})
		_, err := Recover(ctx, l.Reader(), l.Latest, tail)
		interrupted := ctx.Err() != nil
		interrupt()
		l.Bucket.Intercept(nil)

		a := l.Reader()
		if v := Must(a.CheckedHead(l.Ctx)); v.Recovered == 0 {
			if err == nil || v.ETag != l.Latest.ETag {
				t.Fatalf("after %d requests the recovery ended with %v, and the head is %+v", allowed, err, v)
			}
			// What was uploaded is found again, and must not outrank the log that it came from.
			if left := Must(UploadedTail(l.Ctx, a, &v.Head)); len(left) > len(tail) || len(left) > 0 && left[len(left)-1].Position != tail[len(left)-1].Position {
				t.Fatalf("after %d requests the bucket has entries that the log has not", allowed)
			}
			Must(Recover(l.Ctx, a, v, tail))
		}
		state, recovered, err := a.Restore(l.Ctx, nil)
		if want := l.State(); err != nil || !isJump(l, state.Revision()) || state.Bytes() != want.Bytes() {
			t.Fatalf("after %d requests, not all was kept: %v", allowed, err)
		}
		wantJumpFrom(l, recovered.Head, tail[len(tail)-1].Position)
		if l.WantSound(); !interrupted {
			return
		}
	}
}

func TestEveryJumpPassesTheRevisionsOfAllThatWereMadeBeforeIt(t *testing.T) {
	l, _ := stranded(t)
	l.Opts.URL, l.Opts.Open = "source", func(context.Context, string) (bucket.Bucket, error) { return l.Bucket, nil }
	backup, first, second := l.Latest, archive.New(memory.New(time.Now), l.Opts), archive.New(memory.New(time.Now), l.Opts)
	fork := func(from, to *archive.Archive) head.Head {
		_, h, err := bootstrap.Fork(l.Ctx, from, to, archive.RestorePoint{}, 99)
		return Must(h, err)
	}
	recoverBackup := func() head.Head {
		l.Replace(objname.Head, backup.Encode())
		return Must(Recover(l.Ctx, l.Reader(), Must(l.Reader().CurrentHead(l.Ctx)), nil))
	}
	used := l.State().Revision()
	for i, jump := range []func() head.Head{
		func() head.Head { return fork(l.Reader(), first) },
		func() head.Head { return fork(first, second) },
		func() head.Head { return fork(l.Reader(), archive.New(memory.New(time.Now), l.Opts)) },
		recoverBackup,
		recoverBackup,
	} {
		h := jump()
		if h.Tip.Revision <= used {
			t.Errorf("jump %d goes to revision %d, and %d has been used", i, h.Tip.Revision, used)
		}
		l.Now, used = l.Now.Add(10*time.Second), max(used, h.Tip.Revision+10*30_000)
	}
}

func TestASourceThatHadJustJumpedAndStaysInUseForDaysUsesNoRevisionOfItsRestore(t *testing.T) {
	const writesPerDay = 3000 * 24 * 60 * 60
	l, _ := stranded(t)
	source, restored := archive.New(memory.New(time.Now), l.Opts), archive.New(memory.New(time.Now), l.Opts)
	_, jumped, err := bootstrap.Fork(l.Ctx, l.Reader(), source, archive.RestorePoint{}, 98)
	Must(jumped, err)
	l.Now = l.Now.Add(10 * time.Minute)
	_, h, err := bootstrap.Fork(l.Ctx, source, restored, archive.RestorePoint{}, 99)
	if used := jumped.Tip.Revision + 3*writesPerDay; Must(h, err).Tip.Revision <= used {
		t.Errorf("the restore starts at revision %d, and the source has reached %d", h.Tip.Revision, used)
	}
}

// It would outrank every log.
func TestTheJumpOfARecoveryThatWasUndoneIsNoPartOfTheTail(t *testing.T) {
	l, _ := stranded(t)
	before := l.Contents(objname.Head)
	Must(Recover(l.Ctx, l.Reader(), l.Latest, nil))
	l.Replace(objname.Head, before)
	for range 2 { // the next bid has the jump's own epoch
		if tail := Must(UploadedTail(l.Ctx, l.Reader(), &l.Latest.Head)); len(tail) > 0 {
			t.Errorf("in epoch %d the tail ends at %v", l.Latest.Epoch, tail[len(tail)-1].Position)
		}
		l.Latest.Epoch++
	}
}

// undo runs a recovery, puts the head before it back, and has the cluster go on. It returns the recovery's head.
func undo(l *Leader, goOn, recover func()) (undone []byte) {
	l.PutRecord()
	before := l.Contents(objname.Head)
	recover()
	undone = l.Contents(objname.Head)
	l.Replace(objname.Head, before)
	l.Latest = Must(l.Reader().CurrentHead(l.Ctx))
	goOn()
	l.Run(3, 3)
	l.Latest.Written = l.Now.UnixMilli()
	l.PutHead()
	l.PutRecord()
	return undone
}

func TestARebuildPassesOverARecoveryOfVotersThatWasUndone(t *testing.T) {
	l := NewLeader(t, Small, archive.Policy{DeleteGrace: archive.DefaultDeleteGrace})
	l.Run(3, 3)
	undo(l, l.TakeOver, func() { Must(Recover(l.Ctx, l.Reader(), l.Latest, nil)) })
	l.Replace(objname.Head, nil)
	l.WantRebuilt(head.Missing, l.Latest.Tip.Index)
}

func TestTheHeadOfARebuildThatWasUndoneIsAnOlderOne(t *testing.T) {
	for _, paused := range []bool{false, true} { // a leader that slept through it all goes on in its own epoch
		l := NewLeader(t, Small, archive.Policy{})
		l.Latest.Holder = head.Member{Name: "a"}
		l.Run(3, 3)
		goOn := l.TakeOver
		if paused {
			goOn = func() {}
		}
		undone := undo(l, goOn, func() { rebuildHead(l) })
		l.Replace(objname.Head, undone)
		l.WantRebuilt(head.RolledBack, l.Latest.Tip.Index)
	}
}

func TestTheHeadOfARecoveryOfVotersThatWasUndoneIsAnOlderOneThoughTheLeaderSlept(t *testing.T) {
	l := NewLeader(t, Small, archive.Policy{})
	l.Latest.Holder = head.Member{Name: "a"}
	l.Run(3, 3)
	undone := undo(l, func() { wake(l) }, func() { Must(Recover(l.Ctx, l.Reader(), l.Latest, nil)) })
	l.Replace(objname.Head, undone)
	l.WantRebuilt(head.RolledBack, l.Latest.Tip.Index)
}

// wake goes on in the same epoch after the lease has lapsed, as every recovery waits for it to.
func wake(l *Leader) { l.Latest.Lapses++ }

func TestARecoveryGivesUpTheLapsesBeforeIt(t *testing.T) {
	for name, recover := range map[string]func(*Leader) head.Head{
		"rebuild": rebuildHead,
		"voters":  func(l *Leader) head.Head { return Must(Recover(l.Ctx, l.Reader(), l.Latest, nil)) },
	} {
		l := NewLeader(t, Small, archive.Policy{})
		l.Latest.Holder = head.Member{Name: "a"}
		l.Run(3, 3)
		givenUp := l.Latest.Mark() // unseen, by an earlier recovery
		givenUp.Lapses = 9
		if err := l.Reader().PutNode(l.Ctx, head.Node{Member: head.Member{Name: "late"}, Seen: givenUp}); err != nil {
			t.Fatal(err)
		}
		l.TakeOver()
		wake(l)
		l.Run(3, 3)
		l.PutRecord()
		h, before := recover(l), l.Latest.Mark()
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
	l := NewLeader(t, Small, archive.Policy{})
	l.Latest.Holder = head.Member{Name: "a"}
	l.Run(3, 3)
	l.PutRecord()
	h := rebuildHead(l)
	bid := l.Latest.Mark()
	bid.Counter, bid.Epoch = bid.Counter+1, bid.Epoch+1
	recovery := bid
	recovery.Holder, recovery.Tip.Epoch = head.Member{}, bid.Epoch
	if err := errors.Join(bid.Check(&h), recovery.Check(&h)); err != nil {
		t.Error(err)
	}
}

func TestTheHeadOfASecondRebuildThatWasUndoneIsAnOlderOneThoughItsClockWasAhead(t *testing.T) {
	l := NewLeader(t, Small, archive.Policy{})
	l.Latest.Holder = head.Member{Name: "a"}
	l.Run(3, 3)
	undo(l, func() {}, func() { rebuildHead(l) }) // which leaves a jump in a far later epoch
	undoARebuildByAClockThatIsAhead(l, l.TakeOver)
}

// Its own epoch is above that of a log which it passed over, and so above the next leader's.
func TestTheHeadOfARecoveryOfVotersThatWasUndoneIsAnOlderOneThoughItSkippedAnEpoch(t *testing.T) {
	l := NewLeader(t, Small, archive.Policy{})
	l.Latest.Holder = head.Member{Name: "a"}
	l.Run(3, 3)
	undone := undo(l, l.TakeOver, func() {
		over := l.Latest
		over.Epoch++
		Must(Recover(l.Ctx, l.Reader(), over, nil))
	})
	l.Replace(objname.Head, undone)
	l.WantRebuilt(head.RolledBack, l.Latest.Tip.Index)
}

func rebuildHead(l *Leader) head.Head {
	l.Replace(objname.Head, nil)
	return Must(Head(l.Ctx, l.Reader(), Must(FindSurvivors(l.Ctx, l.Reader(), l.Latest.Cluster, head.Version{})), l.Latest.Head))
}

// The whole bucket was put back while that node was paused.
func TestNodesStartAfterARebuildThoughOneOfAnEpochThatLeftNoTraceHasWoken(t *testing.T) {
	l := NewLeader(t, Small, archive.Policy{})
	l.Latest.Holder = head.Member{Name: "a"}
	l.Run(3, 3)
	l.PutRecord()
	rebuildHead(l)
	l.Latest.Epoch, l.Latest.Tip.Epoch, l.Latest.Written = l.Latest.Epoch+1, l.Latest.Epoch+1, l.Now.Add(-time.Second).UnixMilli()
	woken := l.Reader()
	halt := func() (err error) {
		for range 3 { // the first finds that the record is not the one that it left
			err = woken.ReplaceNode(head.Node{Member: l.Latest.Holder, Seen: l.Latest.Mark()})(l.Ctx)
		}
		return errors.Join(err, woken.SaveLog(l.Ctx, head.SavedLog{Node: "a", Seen: l.Latest.Mark(), Base: l.Latest.Tip, Last: l.Latest.Tip}, nil))
	}
	if err := halt(); !errors.Is(err, archive.ErrWrongBucket) {
		t.Errorf("the node is told %v", err)
	}
	if _, err := l.Reader().CheckedHead(l.Ctx); err != nil {
		t.Error("no node can start:", err)
	}
	l.Replace(objname.Head, nil)
	if err := halt(); err != nil {
		t.Error("with the head moved away, it still cannot save its log:", err)
	}
}

func TestARebuildGivesUpAllThatCameBeforeIt(t *testing.T) {
	l := NewLeader(t, Small, archive.Policy{})
	l.Latest.Holder = head.Member{Name: "a"}
	l.Run(3, 3)
	unseen := l.Latest.Head // of which the bucket has no trace
	unseen.Epoch, unseen.Tip.Epoch, unseen.Written = unseen.Epoch+1, unseen.Epoch+1, l.Now.UnixMilli()
	l.Latest.Written = l.Now.Add(time.Hour).UnixMilli() // by a clock that is ahead of the command's
	l.PutRecord()
	h := rebuildHead(l)
	later := l.Latest.Head // than its record, but in the same epoch
	later.Counter, later.Written = later.Counter+1, l.Now.UnixMilli()
	if err := errors.Join(later.Mark().Check(&h), l.Latest.Mark().Check(&h)); err != nil {
		t.Error(err)
	}
	if err := unseen.Mark().Check(&h); !errors.Is(err, head.RolledBack) { // only the clocks could tell it from a leader since
		t.Errorf("before any node has gone on from it: %v", err)
	}
	h.Counter, h.Epoch, unseen.Written = h.Counter+1, h.Epoch+1, l.Now.Add(2*time.Hour).UnixMilli()
	if err := unseen.Mark().Check(&h); err != nil {
		t.Errorf("once a node has gone on from it: %v", err)
	}
}

func TestTheHeadOfARebuildThatWasUndoneIsAnOlderOneThoughTheCommandsClockWasAhead(t *testing.T) {
	l := NewLeader(t, Small, archive.Policy{})
	undoARebuildByAClockThatIsAhead(l, l.TakeOver)
}

func TestTheHeadOfARebuildThatWasUndoneIsAnOlderOneThoughItsClockWasAheadAndTheLeaderSlept(t *testing.T) {
	l := NewLeader(t, Small, archive.Policy{})
	undoARebuildByAClockThatIsAhead(l, func() { wake(l) })
}

func undoARebuildByAClockThatIsAhead(l *Leader, goOn func()) {
	l.Latest.Holder = head.Member{Name: "a"}
	l.Run(3, 3)
	undone := undo(l, goOn, func() {
		l.Now = l.Now.Add(time.Hour)
		rebuildHead(l)
		l.Now = l.Now.Add(-time.Hour)
	})
	l.Replace(objname.Head, undone)
	l.WantRebuilt(head.RolledBack, l.Latest.Tip.Index)
}

func TestRecoveryFromAnOlderHeadKeepsTheChunksThatFollowIt(t *testing.T) {
	l := NewLeader(t, Small, archive.Policy{})
	l.Run(2, 3)
	older, data := l.Latest, l.Contents(objname.Head)
	l.Run(2, 3)
	l.TakeOver()
	l.Run(2, 3)
	l.Replace(objname.Head, data)
	a := l.Reader()
	older.ETag = Must(a.ReadHead(l.Ctx)).ETag
	h := Must(Recover(l.Ctx, a, older, Must(UploadedTail(l.Ctx, a, &older.Head))))
	if err := l.Latest.Mark().Check(&h); err != nil || h.Tip.Index != l.Latest.Tip.Index+1 {
		t.Fatalf("recovered to %v, after %v: %v", h.Tip, l.Latest.Tip, err)
	}
	l.WantSound()
}

// A recovery's jump that no node has gone on from is passed over. A leader's own may have confirmed writes behind it.
func TestALeadersOwnJumpIsPartOfTheTail(t *testing.T) {
	l := NewLeader(t, Small, archive.Policy{})
	l.Run(2, 3)
	before := l.Latest.Head
	l.Append(entry.Body{JumpTo: entry.JumpMin})
	l.Flush()
	if tail := Must(UploadedTail(l.Ctx, l.Reader(), &before)); len(tail) == 0 || tail[len(tail)-1].JumpTo == 0 {
		t.Errorf("the tail is %v", tail)
	}
}

func TestARecoveryReadsNoSavedBacklogIntoMemory(t *testing.T) {
	l, _ := NewSpillingLeader(t)
	for range UncommittedChunksMax {
		if err := l.Spill(); err != nil {
			t.Fatal(err)
		}
	}
	spilled := l.Archive.Spilled()
	log := head.SavedLog{Node: "a", Seen: l.Latest.Mark(), Base: spilled.Tip, Last: spilled.Tip, Sealed: true}
	if err := l.Archive.SaveLog(l.Ctx, log, nil); err != nil {
		t.Fatal(err)
	}
	if m := Must(WithBacklog(l.Ctx, l.Reader(), &l.Latest.Head, nil)); m.Tip != spilled.Chunks[2].Last {
		t.Errorf("without the log, the backlog is taken to be committed through %v", m.Tip)
	}
	over := l.Latest
	over.Manifest = Must(WithBacklog(l.Ctx, l.Reader(), &l.Latest.Head, []head.SavedLog{log}))

	h := Must(Recover(l.Ctx, l.Reader(), over, nil))
	if kinship := Must(l.Reader().Kinship(l.Ctx, h.Manifest, spilled.Tip)); kinship != archive.OnHistory || len(h.Chunks) > 1 {
		t.Errorf("the recovered head has the backlog: %v; it names %d chunks", kinship == archive.OnHistory, len(h.Chunks))
	}
}
