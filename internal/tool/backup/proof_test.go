package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/identity"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/verify"
)

// verify does to the backup in b what the command does.
func (w *world) verify(b bucket.Bucket) error {
	stretches, damage, err := must(Open(w.Context(), b, w.opts)).Stretches(w.Context())
	for _, s := range stretches {
		report, err := verify.Archive(w.Context(), s.Archive)
		for _, d := range report.Damaged {
			damage = append(damage, d)
		}
		if !errors.Is(err, ErrExpired) {
			damage = append(damage, err)
		}
	}
	return errors.Join(append(damage, err)...)
}

func (w *world) names(prefix string) (names []string) {
	for _, o := range must(w.target.List(w.Context(), prefix)) {
		names = append(names, o.Name)
	}
	return names
}

func (w *world) remove(b bucket.Bucket, names ...string) {
	for _, name := range names {
		if err := b.Delete(w.Context(), name); err != nil {
			w.Fatal(err)
		}
	}
}

// dropHistory has the source go on, and drop all that it had.
func (w *world) dropHistory() {
	w.write(4)
	s := w.snapshot()
	w.head.Manifest = w.head.Amend(head.Amendment{Floor: s.At, Snapshots: []head.Snapshot{s}})
	w.write(2)
}

// newIdentity does what an adoption does to the source's.
func (w *world) newIdentity() {
	w.remove(w.source, objname.Folder(objname.IdentityPrefix, w.head.Cluster)+"record")
	must(identity.Ensure(w.Context(), archive.New(w.source, w.opts), w.head.Cluster))
}

func TestVerifyNamesEachLostObjectAndNoRestoreFallsShortOfWhatWasReported(t *testing.T) {
	w := newWorld(t)
	for range 3 {
		w.dropHistory() // so that gaps hide nothing either
		w.backUp()
		w.write(2)
		w.snapshot()
		w.write(2)
		w.backUp()
	}
	if err := w.verify(w.target); err != nil {
		t.Fatal(err)
	}
	bases := w.names(finishedPrefix)
	for _, name := range append(w.names(dataPrefix), bases...) {
		data, _, _ := w.target.Get(t.Context(), name)
		w.remove(w.target, name)
		// A snapshot to which chunks lead holds no moment of its own.
		if spare := name == bases[1] || name == bases[3] || name == bases[5]; !archive.IsDamage(w.verify(w.target)) && !spare {
			t.Errorf("verify passes without %s", name)
		}
		if got, err := w.restore(archive.RestorePoint{}); err == nil && got != w.state().Revision() {
			t.Errorf("without %s it restores revision %d of %d", name, got, w.state().Revision())
		}
		must(w.target.Put(t.Context(), name, data, bucket.Condition{}))
	}
}

func TestABackupWithoutNotesIsReadAndContinuedAndAHoleInItIsAnError(t *testing.T) {
	w := newWorld(t)
	w.write(5)
	w.backUp()
	w.remove(w.target, append(w.names(reachedPrefix), w.names(sourcePrefix)...)...)
	w.wantRestore(archive.RestorePoint{}, w.state().Revision())
	if err := w.verify(w.target); err != nil {
		t.Fatal(err)
	}
	w.remove(w.target, w.names(dataPrefix)[2])
	if got, err := w.restore(archive.RestorePoint{}); err == nil || w.verify(w.target) == nil {
		t.Errorf("a hole passes for the end, at revision %d", got)
	}
	w.write(1)
	w.backUp()
	w.wantRevisions(1, w.state().Revision(), true)
}

func TestACopierThatTakesOverABackupWithoutNotesClaimsAllThatItFinds(t *testing.T) {
	w := newWorld(t)
	for range 2 {
		w.dropHistory()
		w.backUp()
		w.write(2)
		w.snapshot()
		w.backUp()
	}
	w.remove(w.target, append(w.names(reachedPrefix), w.names(sourcePrefix)...)...)
	w.write(1)
	w.backUp()
	if err := w.verify(w.target); err != nil {
		t.Fatal(err)
	}
	for _, name := range w.names(dataPrefix + objname.ChunksPrefix) {
		data, _, _ := w.target.Get(t.Context(), name)
		if w.remove(w.target, name); !archive.IsDamage(w.verify(w.target)) {
			t.Errorf("verify passes without %s", name)
		}
		must(w.target.Put(t.Context(), name, data, bucket.Condition{}))
	}
}

func TestABackupOfAClusterWithNoWritesCanBeRestored(t *testing.T) { newWorld(t).backUp() }

func TestAFollowingCopierReplacesWhatTheBackupHasLost(t *testing.T) {
	w := newWorld(t)
	w.write(2)
	s := w.snapshot()
	w.write(4)
	c := must(w.newCopier(w.target))
	if err := errors.Join(c.Once(t.Context()), c.forgetLost(t.Context())); err != nil {
		t.Fatal(err)
	}
	w.write(1)
	newest := w.snapshot()
	if err := c.Once(t.Context()); err != nil {
		t.Fatal(err)
	}
	w.remove(w.target, finishedName(newest), dataPrefix+objname.Chunk(w.head.Chunks[3]))
	if err := c.forgetLost(t.Context()); err == nil {
		t.Error("it did not complain")
	}
	if err := errors.Join(c.Once(t.Context()), w.verify(w.target)); err != nil {
		t.Fatal(err)
	}
	w.wantRevisions(s.At.Revision, w.state().Revision(), true)
}

func TestARunReportsNothingThatRestsOnALostObject(t *testing.T) {
	w := newWorld(t)
	w.write(4)
	w.snapshot()
	w.write(2)
	w.backUp()
	for _, name := range append(w.names(dataPrefix), w.names(finishedPrefix)...) {
		w.remove(w.target, name)
		w.write(1)
		w.backUp()
	}
}

func TestADamagedObjectInTheWayIsCopiedAgain(t *testing.T) {
	for _, part := range []string{"", "meta", "000000"} {
		w := newWorld(t)
		w.write(4)
		s := w.snapshot()
		w.backUp()
		name := finishedName(s)
		if part != "" { // as if the copier had been killed before the snapshot's last put
			w.remove(w.target, name)
			name = dataPrefix + objname.Snapshot(s) + part
		}
		w.flip(w.target, name)
		w.write(1)
		w.backUp()
	}
}

// A watched bucket tells of each request that reads.
type watched struct {
	bucket.Bucket
	before func()
}

func (b watched) Get(ctx context.Context, name string) ([]byte, string, error) {
	b.before()
	return b.Bucket.Get(ctx, name)
}

func (b watched) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	b.before()
	return b.Bucket.GetRange(ctx, name, offset, length)
}

func (b watched) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	b.before()
	return b.Bucket.List(ctx, prefix)
}

func TestWhatExpiresAtAnyPointOfAVerificationIsNoDamage(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for at, expired := 0, true; expired; at++ {
		w := newWorld(t)
		for round := range 4 {
			if w.write(2); round == 1 {
				w.dropHistory()
			} else if round > 0 {
				w.snapshot()
			}
			w.backUp()
		}
		w.now = w.now.Add(time.Hour)
		c := must(w.newCopier(w.target))
		var mu sync.Mutex
		requests := 0
		err := w.verify(watched{w.target, func() {
			mu.Lock()
			defer mu.Unlock()
			if requests++; requests == at+1 {
				if err := c.Expire(t.Context(), time.Minute); err != nil {
					t.Error(err)
				}
			}
		}})
		if expired = requests > at; err != nil {
			t.Fatalf("with an expiry before request %d: %v", at, err)
		}
	}
}

func TestNothingIsGivenUpWhereNothingMayBeDeleted(t *testing.T) {
	w := newWorld(t)
	for range 4 {
		w.write(2)
		w.backUp()
		w.snapshot()
	}
	w.now = w.now.Add(time.Hour)
	if err := w.tryBackup(w.locked(), time.Minute); !errors.Is(err, bucket.ErrDenied) {
		t.Fatal(err)
	}
	w.wantRevisions(1, w.state().Revision(), true)
}

func TestAGapIsNotCrossedToASourceWithAnotherIdentity(t *testing.T) {
	w := newWorld(t)
	w.newIdentity()
	w.write(2)
	w.backUp()
	w.newIdentity() // a move, which the backup sees in time
	w.write(1)
	w.backUp()
	w.dropHistory()
	w.backUp()

	reported := w.state().Revision()
	w.newIdentity()
	w.dropHistory()
	if err := w.tryBackup(w.locked(), 0); !errors.Is(err, ErrDiverged) {
		t.Errorf("it ended with %v", err)
	}
	w.wantRestore(archive.RestorePoint{}, reported)
}

func TestTheLagGrowsUnlessTheSourceIsShownToHaveEveryWrite(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*world)
		lag    float64
		fails  bool
	}{
		"a stopped cluster":  {func(*world) {}, 0, false},
		"voters that stall":  {func(w *world) { w.head.Voters = head.Voters{{Name: "a"}}; w.putHead() }, 60, false},
		"no longer the home": {func(w *world) { w.flip(w.source, objname.Folder(objname.IdentityPrefix, 7)+"record") }, 60, true},
	} {
		w := newWorld(t)
		w.newIdentity()
		w.write(2)
		copier := must(w.newCopier(w.target))
		if err := copier.poll(t.Context()); err != nil || copier.lagSeconds() != 0 {
			t.Fatal(err, copier.lagSeconds())
		}
		c.change(w)
		w.now = w.now.Add(time.Minute)
		if err := copier.poll(t.Context()); copier.lagSeconds() != c.lag || (err != nil) != c.fails {
			t.Errorf("%s: it lags by %v, with %v", name, copier.lagSeconds(), err)
		}
		if err := copier.Once(t.Context()); (err == nil) != (c.lag == 0) {
			t.Errorf("%s: a single run ended with %v", name, err)
		}
	}
}

func TestARestoreOfAnEarlyMomentStartsBeyondAllThatTheBackupHas(t *testing.T) {
	w := newWorld(t)
	w.write(2)
	w.backUp()
	w.dropHistory()
	w.backUp()
	s := must(must(Open(t.Context(), w.target, w.opts)).At(t.Context(), archive.RestorePoint{Revision: 2}))
	data, _, err := s.Bucket().Get(t.Context(), objname.Ledger)
	if next := must(head.DecodeLedger(data)).Next; err != nil || next < w.state().Revision() {
		t.Errorf("it may use revisions from %d on: %v", next, err)
	}
}

func TestAGapIsReportedOnceByTheRunThatLeavesIt(t *testing.T) {
	for _, following := range []bool{false, true} {
		w := newWorld(t)
		run := func() error {
			c := must(w.newCopier(w.target))
			if !following {
				must(0, c.Once(w.Context()))
				return c.NewGap()
			}
			first := c.poll(w.Context())
			must(c.copySnapshot(w.Context()))
			return errors.Join(first, c.poll(w.Context()))
		}
		for i, step := range []func(){w.dropHistory, func() { w.write(2) }, w.dropHistory, func() {}, func() { w.write(2) }} {
			step()
			if err := run(); strings.Contains(fmt.Sprint(err), "has a gap") != (i == 2) {
				t.Errorf("following: %t, run %d ended with %v", following, i, err)
			}
		}
		w.wantRestore(archive.RestorePoint{}, w.state().Revision())
	}
}

func TestALostFirstChunkIsCopiedAgain(t *testing.T) {
	w := newWorld(t)
	w.write(2)
	w.backUp()
	w.write(2)
	w.snapshot()
	w.backUp()
	w.remove(w.target, w.names(dataPrefix + objname.ChunksPrefix)[0])
	w.backUp()
	if err := w.verify(w.target); err != nil {
		t.Error(err)
	}
	w.wantRevisions(1, w.state().Revision(), true)
}

func TestAFollowingCopierBeginsAgainInADestinationThatWasEmptied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.head.Keep = head.Keep{Decided: true, Periods: head.Periods{Retention: 24 * time.Hour}}
		w.dropHistory()
		c := must(w.newCopier(w.target))
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go c.Follow(ctx, 0)
		time.Sleep(5500 * time.Millisecond)
		synctest.Wait()
		failures := c.failures.Load()
		w.remove(w.target, w.names("")...)
		time.Sleep(5 * time.Second)
		if synctest.Wait(); c.failures.Load() == failures || c.Revision() != w.state().Revision() {
			t.Errorf("it has counted %d more failures, and reports revision %d", c.failures.Load()-failures, c.Revision())
		}
		w.wantRestore(archive.RestorePoint{}, w.state().Revision())
		if keep, _, err := c.backup.keep(ctx); keep != w.head.Keep {
			t.Errorf("it has noted the periods %v: %v", keep, err)
		}
	})
}

func TestABackupGoesOnAfterAGapOnlyIfTheSourceHasMovedWhole(t *testing.T) {
	for _, want := range []error{nil, ErrDiverged} {
		w := newWorld(t)
		w.newIdentity()
		w.write(2)
		w.backUp()
		former := must(identity.Lineage(t.Context(), archive.New(w.source, w.opts), w.head.Cluster))
		w.dropHistory()
		if w.newIdentity(); want == nil {
			name := objname.Folder(objname.IdentityPrefix, w.head.Cluster) + "record"
			data, _, _ := w.source.Get(t.Context(), name)
			moved := must(head.DecodeIdentity(data))
			moved.Former = former
			must(w.source.Put(t.Context(), name, moved.Encode(), bucket.Condition{}))
		}
		c, err := w.newCopier(w.target)
		if err == nil {
			err = c.Once(t.Context())
		}
		if !errors.Is(err, want) {
			t.Errorf("got %v, and not %v", err, want)
		}
	}
}

// What is put while a disk is unmounted goes under its mount point, and is hidden when it returns.
func TestAFollowingCopierNoticesThatItsLastPutsHaveGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.opts.Now, w.target = time.Now, memory.New(time.Now) // the world's own clock is not safe beside a copier
		c := must(w.newCopier(w.target))
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go c.Follow(ctx, 0)
		goOn := func() {
			synctest.Wait()
			w.write(2)
			time.Sleep(5100 * time.Millisecond)
		}
		goOn()
		onDisk := w.names("")
		goOn()
		w.remove(w.target, slices.DeleteFunc(w.names(""), func(name string) bool { return slices.Contains(onDisk, name) })...)
		goOn()
		w.wantRestore(archive.RestorePoint{}, w.state().Revision())
	})
}

func TestARunReportsNothingThatRestsOnADamagedObject(t *testing.T) {
	for _, kind := range []string{"chunk", "snapshot"} {
		t.Run(kind, func(t *testing.T) {
			w := newWorld(t)
			w.write(4)
			name := objname.Meta(w.snapshot())
			if w.write(2); kind == "chunk" {
				name = objname.Chunk(w.head.Chunks[4])
			}
			w.backUp()
			w.flip(w.target, dataPrefix+name)
			w.write(1)
			if err := w.tryBackup(w.locked(), 0); err != nil {
				if !strings.Contains(err.Error(), name) {
					t.Errorf("it did not name %s: %v", name, err)
				}
			} else if _, err := w.restore(archive.RestorePoint{}); err != nil {
				t.Errorf("it reported revision %d, which cannot be restored: %v", w.state().Revision(), err)
			}
		})
	}
}
