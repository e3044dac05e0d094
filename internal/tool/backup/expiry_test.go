package backup

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A wrongClock is a true one with an error that jumps.
type wrongClock struct {
	truth func() time.Time
	ahead atomic.Int64
}

func (c *wrongClock) now() time.Time { return c.truth().Add(time.Duration(c.ahead.Load())) }

func (c *wrongClock) jump(random *rand.Rand) {
	c.ahead.Store(int64(time.Duration(random.IntN(5)-2) * 100 * time.Hour))
}

// restorable returns those of the revisions that can be restored.
func (w *world) restorable(revisions []int64) []int64 {
	return slices.DeleteFunc(slices.Clone(revisions), func(revision int64) bool {
		_, err := w.restore(archive.RestorePoint{Revision: revision})
		return err != nil
	})
}

func TestNoExpiryCostsARetainedRevisionWhateverRotsAndHoweverTheClocksJump(t *testing.T) {
	const keep = 5 * time.Minute
	var expiries int
	for seed := range uint64(6) {
		w := newWorld(t)
		random := rand.New(rand.NewPCG(seed, 0))
		copiers, stores := &wrongClock{truth: w.opts.Now}, &wrongClock{truth: w.opts.Now}
		w.target, w.opts.Now = memory.New(stores.now), copiers.now
		var c *Copier
		for step := range 12 {
			w.write(1 + random.IntN(2))
			s := w.snapshot()
			if c == nil || random.IntN(2) == 0 { // or else it is one that follows, and knows what it has read
				c = must(w.newCopier(w.target))
			}
			if c.Once(t.Context()) != nil {
				continue
			}
			w.head.Manifest = w.head.Amend(head.Amendment{Floor: s.At, Snapshots: []head.Snapshot{s}}) // so that little can be mended
			w.putHead()
			if older := slices.DeleteFunc(w.names(dataPrefix+objname.SnapshotsPrefix), func(name string) bool {
				return name >= dataPrefix+objname.Snapshot(s)
			}); len(older) > 0 && random.IntN(3) > 0 {
				w.harm(older[random.IntN(len(older))], harms["last bit"])
			}
			for _, clock := range []*wrongClock{copiers, stores} {
				if random.IntN(4) == 0 {
					clock.jump(random)
				}
			}
			var young []int64
			for _, state := range slices.Backward(w.states) {
				if w.now.Sub(state.Stamp().Time()) < keep && state.Revision()%2 == 0 {
					young = append(young, state.Revision())
				}
			}
			young, floor := w.restorable(young), must(c.backup.expired(t.Context()))
			must(0, c.Expire(t.Context(), keep))
			if must(c.backup.expired(t.Context())) > floor {
				expiries++
			}
			if left := w.restorable(young); !slices.Equal(left, young) {
				t.Fatalf("seed %d, step %d: of revisions %v, an expiry has left %v", seed, step, young, left)
			}
		}
	}
	if expiries < 10 {
		t.Errorf("only %d runs deleted anything", expiries)
	}
}

func TestTheFloorWaitsBeforeADamagedSnapshotAndThenPassesIt(t *testing.T) {
	const keep = 15 * time.Minute
	for _, object := range []string{"000000", "meta"} {
		w := newWorld(t)
		var taken []head.Snapshot
		step := func(retention time.Duration) {
			w.write(10)
			s := w.snapshot()
			must(0, w.tryBackup(w.target, retention))
			taken, w.head.Manifest = append(taken, s), w.head.Amend(head.Amendment{Floor: s.At, Snapshots: []head.Snapshot{s}})
		}
		for range 3 {
			step(0)
		}
		w.harm(dataPrefix+objname.Snapshot(taken[1])+object, harms["last bit"])
		step(keep)
		w.wantRestore(archive.RestorePoint{Revision: taken[2].At.Revision - 1}, taken[2].At.Revision-1)
		step(keep)
		if err := w.verify(w.target); err != nil {
			t.Error(err)
		}
		w.wantRevisions(taken[2].At.Revision-1, taken[2].At.Revision-1, false)
	}
}

func TestAKnownDamagedSnapshotIsNotOneOfTheTwoThatAreKept(t *testing.T) {
	w := newWorld(t)
	var taken []head.Snapshot
	for range 4 {
		w.write(4)
		s := w.snapshot()
		w.backUp()
		taken, w.head.Manifest = append(taken, s), w.head.Amend(head.Amendment{Floor: s.At, Snapshots: []head.Snapshot{s}})
	}
	w.putHead()
	w.flip(w.target, dataPrefix+objname.Meta(taken[2]))
	must(0, w.tryBackup(w.target, time.Second))
	w.flip(w.target, dataPrefix+objname.Meta(taken[3]))
	if c := must(Open(t.Context(), w.target, w.opts)); must(c.expired(t.Context())) != taken[1].At.Index {
		t.Errorf("it has kept %v", w.names(finishedPrefix))
	}
}

func TestALayerStaysForASnapshotThatAnotherCopierHasFinished(t *testing.T) {
	w := newWorld(t)
	c := must(w.newCopier(w.target))
	for range 4 {
		w.write(4)
		w.snapshot()
		must(0, c.Once(t.Context()))
	}
	first, other := w.head.Snapshots[0], w.head.Snapshots[3]
	other.At.Index, other.Layers[0] = other.At.Index+1, first.AsLayer()
	must(0, c.backup.put(t.Context(), finishedName(other), head.EncodeForBackup(other)))
	must(0, c.Expire(t.Context(), time.Second))
	if len(w.names(finishedName(first))) > 0 || len(w.names(dataPrefix+objname.Snapshot(first))) == 0 {
		t.Errorf("it has left %v", w.names(""))
	}
}
