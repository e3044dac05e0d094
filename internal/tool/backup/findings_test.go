package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

func TestARunAndVerifyAgreeOnAnyObjectThatIsLostOrDamagedForGood(t *testing.T) {
	w := newWorld(t)
	w.backUpTwoSnapshots()
	names := append(w.names(dataPrefix), w.names(finishedPrefix)...)
	w.write(2)
	w.snapshot()
	w.backUp()
	w.dropHistory()
	w.backUp()
	following := must(w.newCopier(w.target))
	for _, name := range names {
		data, _, _ := w.target.Get(t.Context(), name)
		for _, lost := range []bool{false, true} {
			if w.flip(w.target, name); lost {
				w.remove(w.target, name)
			}
			c := must(w.newCopier(w.target))
			must(0, c.Once(t.Context()))
			if found, verified := c.Findings().Damage, w.verify(w.target); (len(found) > 0) != (verified != nil) {
				t.Errorf("%s, lost: %t. A run finds %v, and verify %v", name, lost, found, verified)
			}
		}
		if strings.Contains(name, "chunks/") {
			if _ = following.forgetLost(t.Context()); len(following.remainingDamage()) == 0 {
				t.Errorf("one that follows has forgotten %s", name)
			}
		}
		must(w.target.Put(t.Context(), name, data, bucket.Condition{}))
	}
}

func TestADamagedSpareIsNamedAndALostOneIsPutAgain(t *testing.T) {
	w := newWorld(t)
	w.backUp()
	w.flip(w.target, spareMarkerName)
	c := must(w.newCopier(w.locked()))
	if err := c.Once(t.Context()); err != nil || !strings.Contains(fmt.Sprint(c.Findings().Damage), spareMarkerName) {
		t.Errorf("it ended with %v, and found %v", err, c.Findings().Damage)
	}
	w.remove(w.target, spareMarkerName)
	w.backUp()
	must(0, c.backup.CheckSpare(t.Context()))
}

func TestNothingIsReportedBeforeTheSwitchFromEtcd(t *testing.T) {
	w := newWorld(t)
	seed := must((&store.Seed{Revision: 1, Source: 5}).State())
	w.states, w.head.Tip, w.head.Epoch = append(w.states, seed, seed), seed.Position(), seed.Position().Epoch+1
	w.head.Floor = w.snapshot().At
	w.states = w.states[:2]
	follow := func(im store.Import) {
		im.Source, im.After = 5, w.state().Revision()
		_, body := w.state().Decide(store.Proposal{Command: store.Command{Kind: store.KindImport, Import: &im}}, entry.Stamp{})
		state, record := w.state().Apply(entry.Next(w.state().Position(), w.head.Epoch, entry.Stamp{}, *body))
		chunk := must(archive.New(w.source, w.opts).PutChunk(t.Context(), w.head.Cluster, w.head.Epoch, w.head.Tip, []entry.Record{record}))
		w.states, w.head.Manifest = append(w.states, state), w.head.Extend([]head.Chunk{chunk})
		w.putHead()
	}
	follow(store.Import{Revisions: [][]entry.KeyValue{{{Key: []byte("key"), CreateRevision: 2, Version: 1}}}})
	c := must(w.newCopier(w.target))
	if err := c.Once(t.Context()); !errors.Is(err, ErrImporting) || c.Revision() != 0 || len(w.names(reachedPrefix)) > 0 {
		t.Errorf("it ended with %v, and reports revision %d", err, c.Revision())
	}
	follow(store.Import{Switch: true, Keys: 1})
	must(0, c.Once(t.Context()))
	w.wantRestore(archive.RestorePoint{}, c.Revision())
	w.backUp()
}

func TestTheLagIsTrueThoughTheLeadersClockIsAhead(t *testing.T) {
	w := newWorld(t)
	w.opts.Now = func() time.Time { return w.now.Add(-time.Hour) }
	w.head.Voters = head.Voters{{Name: "a"}}
	w.write(2)
	w.now = w.now.Add(time.Minute) // for which the chunk was on its way
	w.head.Written = w.now.UnixMilli()
	w.putHead()
	c := must(w.newCopier(w.target))
	if err := c.poll(t.Context()); err != nil || c.lagSeconds() != 60 {
		t.Errorf("it lags by %v: %v", c.lagSeconds(), err)
	}
	if c = must(w.newCopier(w.target)); c.checkFooting(t.Context()) != nil || c.lagSeconds() != 60 {
		t.Errorf("for a new process it lags by %v", c.lagSeconds())
	}
}

func TestAFollowingCopierMakesRoomInABackupThatIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		for range 4 {
			w.write(2)
			w.snapshot()
			w.backUp()
		}
		room := len(w.names(dataPrefix))
		w.write(2)
		c := must(w.newCopier(guarded{w.target, func(name string, deleting bool) error {
			if !deleting && strings.HasPrefix(name, dataPrefix) && len(w.names(dataPrefix)) >= room {
				return errors.New("no space left")
			}
			return nil
		}}))
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go c.Follow(ctx, time.Second)
		if pass(5 * time.Second); c.Revision() != w.state().Revision() {
			t.Errorf("it reports revision %d of %d", c.Revision(), w.state().Revision())
		}
	})
}

func TestAKeyThatWasGivenUpIsNoDamageAndNoObstacleToLaterRevisions(t *testing.T) {
	w := newWorld(t)
	useKeys := func(names ...string) {
		w.opts.Keys = crypttest.Ring(t, names...)
		w.head.Encryption = []crypt.ID{w.opts.Keys.Wanted()}
		must(0, w.opts.Keys.Follow(&w.head))
		w.putHead()
	}
	for _, names := range [][]string{{"old"}, {"new", "old"}} {
		useKeys(names...)
		w.write(2)
		w.snapshot()
		w.write(2)
		w.backUp()
	}
	useKeys("new")
	c := must(w.newCopier(w.target))
	if err := c.Once(t.Context()); !errors.Is(err, crypt.ErrWrongKey) || len(c.Findings().Damage)+len(w.names(againPrefix)) > 0 {
		t.Errorf("it ended with %v, and found %v", err, c.Findings().Damage)
	}
	w.wantRestore(archive.RestorePoint{}, w.state().Revision())
}
