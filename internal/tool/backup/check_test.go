package backup

import (
	"bytes"
	"context"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

var harms = map[string]func([]byte) []byte{
	"first bit": func(b []byte) []byte { b[0] ^= 1; return b },
	"last bit":  func(b []byte) []byte { b[len(b)-1] ^= 1; return b },
	"cut":       func(b []byte) []byte { return b[:len(b)/2] },
	"emptied":   func([]byte) []byte { return nil },
}

func (w *world) harm(name string, harm func([]byte) []byte) {
	data, _, _ := w.target.Get(w.Context(), name)
	must(w.target.Put(w.Context(), name, harm(bytes.Clone(data)), bucket.Condition{}))
}

// backUpTwoSnapshots leaves chunks before, between and after them.
func (w *world) backUpTwoSnapshots() {
	for range 2 {
		w.write(2)
		w.backUp()
		w.snapshot()
	}
	w.write(2)
	w.backUp()
}

func TestARunMendsAnyDamagedObjectThatTheSourceHasWithoutOverwriting(t *testing.T) {
	for kind, harm := range harms {
		w := newWorld(t)
		w.backUpTwoSnapshots()
		for _, name := range append(w.names(dataPrefix), w.names(finishedPrefix)...) {
			for serial := range 2 { // the replacement is damaged in its turn
				w.harm(storedName(name, serial), harm)
				w.backUp()
				if err := w.verify(w.target); err != nil {
					t.Fatalf("%s of %s: %v", kind, name, err)
				}
			}
		}
		w.wantRevisions(1, w.state().Revision(), true)
	}
}

func TestARunFailsAndNamesADamagedObjectThatTheSourceCannotReplace(t *testing.T) {
	w := newWorld(t)
	w.backUpTwoSnapshots()
	name := objname.Chunk(w.head.Chunks[4])
	w.flip(w.target, dataPrefix+name)
	w.flip(w.source, name)
	w.write(1)
	claims := len(w.names(reachedPrefix))
	if err := w.tryBackup(w.locked(), 0); err == nil || !strings.Contains(err.Error(), dataPrefix+name) || len(w.names(reachedPrefix)) != claims {
		t.Errorf("it ended with %v, and has claimed %v", err, w.names(reachedPrefix))
	}

	w.dropHistory() // the next snapshot needs none of that
	c := must(w.newCopier(w.locked()))
	must(0, c.Once(t.Context()))
	w.wantRestore(archive.RestorePoint{}, c.Revision())
	if damage := c.Findings().Damage; len(damage) != 1 || !strings.Contains(damage[0].Error(), name) {
		t.Errorf("it has found %v", damage)
	}
}

func TestABackupWhoseLastChunkIsDamagedGoesOnAfterTheSourceHasDroppedIt(t *testing.T) {
	w := newWorld(t)
	w.backUpTwoSnapshots()
	w.harm(dataPrefix+objname.Chunk(w.head.Chunks[5]), harms["cut"])
	w.dropHistory()
	w.backUp()
}

// A garbling bucket confirms each put of data, and stores something else.
type garbling struct{ bucket.Bucket }

func (g garbling) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	if strings.Contains(name, dataPrefix) {
		data = harms["first bit"](bytes.Clone(data))
	}
	return g.Bucket.Put(ctx, name, data, cond)
}

func TestNothingIsReportedFromAStoreThatDamagesWhatItIsGiven(t *testing.T) {
	for _, snapshot := range []bool{false, true} {
		w := newWorld(t)
		if w.write(2); snapshot {
			w.snapshot()
		}
		if err := w.tryBackup(garbling{w.target}, 0); err == nil || len(w.names(reachedPrefix)) > 0 {
			t.Errorf("it ended with %v, and has claimed %v", err, w.names(reachedPrefix))
		}
	}
}

func TestReplacementsExpireWithTheirOriginals(t *testing.T) {
	w := newWorld(t)
	w.backUpTwoSnapshots()
	for _, name := range append(w.names(dataPrefix), w.names(finishedPrefix)...) {
		w.flip(w.target, name)
	}
	w.backUp()
	for range 3 {
		w.dropHistory()
		w.backUp()
	}
	w.now = w.now.Add(time.Hour)
	if had := len(w.names(againPrefix)); had == 0 || w.tryBackup(w.target, time.Minute) != nil || len(w.names(againPrefix)) > 0 {
		t.Errorf("of %d replacements, these are left: %v", had, w.names(againPrefix))
	}
}

// follow returns a world whose backup a new process follows, at that rate.
func follow(t *testing.T, rate int64) (*world, *Copier) {
	w := newWorld(t)
	w.opts.Now, w.target = time.Now, memory.New(time.Now) // the world's own clock is not safe beside a copier
	w.backUpTwoSnapshots()
	c := must(w.newCopier(w.locked()))
	if c.CheckRate = rate; c.Revision() != 0 {
		t.Error("it reports a revision before it has read anything")
	}
	go c.Follow(t.Context(), 0)
	pass(2 * time.Second)
	return w, c
}

func pass(d time.Duration) {
	time.Sleep(d + time.Millisecond)
	synctest.Wait()
}

func TestAFollowingCopierFindsAndMendsDamageThatComesLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := follow(t, DefaultCheckRate)
		for _, name := range append(w.names(dataPrefix), w.names(finishedPrefix)...) {
			failures := c.failures.Load()
			w.flip(w.target, name)
			pass(2 * patrolInterval)
			if err := w.verify(w.target); err != nil || c.failures.Load() == failures || c.Revision() != w.state().Revision() {
				t.Fatalf("after damage to %s it reports revision %d, and %d more failures: %v", name, c.Revision(), c.failures.Load()-failures, err)
			}
		}
	})
}

func TestAFollowingCopierWithdrawsItsReportUntilTheDamageIsMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := follow(t, DefaultCheckRate)
		name := objname.Chunk(w.head.Chunks[4])
		w.flip(w.target, dataPrefix+name)
		w.flip(w.source, name)
		pass(2 * patrolInterval)
		w.write(1)
		if pass(2 * time.Second); c.Revision() != 0 || !math.IsInf(c.lagSeconds(), 1) {
			t.Errorf("it reports revision %d, and a lag of %v", c.Revision(), c.lagSeconds())
		}
		w.flip(w.source, name)
		pass(2 * damagePause)
		w.wantRestore(archive.RestorePoint{}, w.state().Revision())
		if c.Revision() != w.state().Revision() {
			t.Errorf("it reports revision %d", c.Revision())
		}
	})
}

func TestReadingTheBackupAgainKeepsToItsRate(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	synctest.Test(t, func(t *testing.T) {
		const rate, seconds = objectBytesMin / 100, 10_000
		_, c := follow(t, rate)
		var largest int64
		for _, o := range must(c.backup.list(t.Context(), dataPrefix)) {
			largest = max(largest, o.Bytes)
		}
		before := c.checkedBytes.Load()
		pass(seconds * time.Second)
		if read, most := c.checkedBytes.Load()-before, (rate*seconds/objectBytesMin+4)*largest; read == 0 || read > most {
			t.Errorf("it has read %d bytes, and may read %d", read, most)
		}
	})
}
