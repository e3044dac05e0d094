package backup

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/verify"
)

// A layeredWorld has a source whose maintainer builds snapshots on layers.
type layeredWorld struct {
	*archivetest.Leader
	target *archivetest.Spy
}

func newLayeredWorld(t *testing.T) layeredWorld {
	l := archivetest.NewLayeredLeader(t, archivetest.Small, archive.Policy{Retention: 20 * time.Second})
	return layeredWorld{l, &archivetest.Spy{Bucket: memory.New(l.Opts.Now), Requests: map[string]int{}}}
}

func (w layeredWorld) newCopier() *Copier {
	return must(NewCopier(w.Ctx, w.Reader(), w.target, w.Opts))
}

func (w layeredWorld) run(c *Copier, retention time.Duration) {
	w.T.Helper()
	must(0, c.catchUp(w.Ctx))
	must(0, c.Expire(w.Ctx, retention))
}

func (w layeredWorld) takeSnapshots(n int) head.Snapshot {
	for range n {
		for last := w.Latest.NewestSnapshot(); w.Latest.NewestSnapshot() == last; {
			w.RunLayered(1)
		}
	}
	return w.Latest.NewestSnapshot()
}

// wantRestore makes a cluster from the backup, and reads all its values.
func (w layeredWorld) wantRestore() {
	w.T.Helper()
	stretch := must(must(Open(w.Ctx, w.target, w.Opts)).At(w.Ctx, archive.RestorePoint{}))
	to := archive.New(memory.New(w.Opts.Now), w.Opts)
	state, h, err := bootstrap.Fork(w.Ctx, stretch.Archive, to, archive.RestorePoint{}, 8)
	if err == nil {
		_, err = w.ReadValues(to, h.Manifest, archive.AllKeys(state))
	}
	if err != nil {
		w.T.Fatal(err)
	}
	w.WantState(state, w.Latest.Tip.Index)
}

// wantSound returns the backup's snapshots.
func (w layeredWorld) wantSound() (snapshots []head.Snapshot) {
	w.T.Helper()
	all, damage, err := must(Open(w.Ctx, w.target, w.Opts)).Stretches(w.Ctx)
	if err != nil || len(damage) > 0 {
		w.T.Fatal(err, damage)
	}
	for _, s := range all {
		if report := must(verify.Archive(w.Ctx, s.Archive)); len(report.Damaged) > 0 || report.Gone > 0 {
			w.T.Fatalf("%+v", report.Damaged)
		}
		snapshots = append(snapshots, s.Snapshots...)
	}
	return snapshots
}

func TestALayerIsCopiedAndReadBackOnce(t *testing.T) {
	w := newLayeredWorld(t)
	c := w.newCopier()
	for range 2 {
		w.takeSnapshots(1)
		w.run(c, 0)
	}
	for range 4 {
		s := w.takeSnapshots(1)
		untouched := func(verb, name string) error {
			if verb != "list" && strings.Contains(name, objname.Snapshot(s.Chain()[0])) {
				t.Errorf("a %s of %s", verb, name)
			}
			return nil
		}
		w.Bucket.Intercept(untouched)
		w.target.Intercept(untouched)
		w.run(c, 0)
		w.Bucket.Intercept(nil)
		w.target.Intercept(nil)
		w.wantRestore()
	}
	w.wantSound()
}

func TestALayerExpiresWithTheLastSnapshotThatBuildsOnIt(t *testing.T) {
	w := newLayeredWorld(t)
	first := w.Latest.NewestSnapshot().Chain()[0]
	for range 12 {
		w.run(w.newCopier(), 10*time.Second)
		w.wantSound()
		w.takeSnapshots(1)
	}
	w.run(w.newCopier(), 10*time.Second)
	w.wantRestore()
	needed := head.WithLayers(slices.Concat(w.wantSound(), w.Latest.Snapshots))
	for _, o := range must(w.target.List(w.Ctx, dataPrefix+objname.SnapshotsPrefix)) {
		if !slices.ContainsFunc(needed, func(s head.Snapshot) bool { return strings.HasPrefix(o.Name, dataPrefix+objname.Snapshot(s)) }) {
			t.Errorf("%s is left", o.Name)
		}
	}
	if !slices.ContainsFunc(needed, first.Is) {
		t.Error("no layer has outlasted the period")
	}
}

func TestRunsThatAlwaysMeetOneLineStillLeaveTwoCopies(t *testing.T) {
	w := newLayeredWorld(t)
	for range 5 {
		w.takeSnapshots(2)
		w.run(w.newCopier(), time.Second)
	}
	if kept := w.wantSound(); len(kept) > 3 {
		t.Errorf("%d snapshots are kept", len(kept))
	}
	must(0, w.target.Delete(w.Ctx, dataPrefix+objname.Part(w.Latest.NewestSnapshot().Chain()[0], 0)))
	w.wantRestore()
}

func TestALostOrDamagedLayerIsCopiedAgain(t *testing.T) {
	for _, lost := range []bool{false, true} {
		for _, restarts := range []bool{false, true} {
			w := newLayeredWorld(t)
			c := w.newCopier()
			w.run(c, 0)
			name := dataPrefix + objname.Part(w.Latest.NewestSnapshot().Chain()[0], 0)
			if lost {
				must(0, w.target.Delete(w.Ctx, name))
			} else {
				(&world{T: t}).flip(w.target, name)
			}
			if restarts {
				c = w.newCopier()
			} else if must(0, c.checkAll(w.Ctx, c.catalog.footing())); c.Revision() != 0 {
				t.Error("it still reports a revision")
			}
			w.run(c, 0)
			if w.wantRestore(); c.Revision() != w.Latest.Tip.Revision || len(c.Findings().Damage) > 0 {
				t.Errorf("lost: %t; it reports revision %d, and %v", lost, c.Revision(), c.Findings().Damage)
			}
			w.wantSound()
		}
	}
}

func TestASnapshotThatExpiresWhileItIsCheckedAndStaysAsALayerIsNoDamage(t *testing.T) {
	w := newLayeredWorld(t)
	c := w.newCopier()
	for range 10 {
		w.takeSnapshots(1)
		w.run(c, 0)
	}
	pieces := snapshotPieces(c.catalog.bases)
	w.run(w.newCopier(), time.Second)
	if must(0, c.checkAll(w.Ctx, pieces)); len(c.Findings().Damage) > 0 {
		t.Error(c.Findings().Damage)
	}
}
