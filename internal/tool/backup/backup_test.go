package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/verify"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A guarded bucket asks before each put and delete.
type guarded struct {
	bucket.Bucket
	before func(name string, deleting bool) error
}

func (g guarded) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	if err := g.before(name, false); err != nil {
		return "", err
	}
	return g.Bucket.Put(ctx, name, data, cond)
}

func (g guarded) Delete(ctx context.Context, name string) error {
	if err := g.before(name, true); err != nil {
		return err
	}
	return g.Bucket.Delete(ctx, name)
}

// A world writes a cluster's history by hand, and remembers every state.
type world struct {
	*testing.T
	now            time.Time
	random         *rand.Rand
	source, target bucket.Bucket
	opts           archive.Options
	head           head.Head
	states         []*store.State // by index
	values         map[int64][]byte
}

func newWorld(t *testing.T) *world {
	w := &world{T: t, now: time.Unix(1_800_000_000, 0), random: rand.New(rand.NewPCG(1, 2)), states: []*store.State{store.Empty()}, values: map[int64][]byte{}}
	w.opts = archive.Options{BlockBytes: 500, PartBytes: 2000, Now: func() time.Time { return w.now }, Sleep: func(ctx context.Context, _ time.Duration) error { return ctx.Err() }}
	w.source, w.target = memory.New(w.opts.Now), memory.New(w.opts.Now)
	w.head = head.Head{Cluster: 7, Epoch: 1, Lease: time.Second, Replicas: 1, Quorum: 1, Manifest: head.Manifest{Tip: entry.Origin}}
	w.putHead()
	return w
}

func (w *world) state() *store.State { return w.states[len(w.states)-1] }

func (w *world) putHead() {
	w.head.Counter++
	must(w.source.Put(w.Context(), "head", w.head.Encode(), bucket.Condition{}))
}

// write adds chunks, a minute apart. Every third is inline.
func (w *world) write(chunks int) {
	a := archive.New(w.source, w.opts)
	for i := range chunks {
		w.now = w.now.Add(time.Minute)
		var records []entry.Record
		for range 3 {
			stamp := entry.Stamp{Wall: w.now.UnixMilli(), Clock: w.now.UnixMilli() - 1_800_000_000_000}
			stamp.Timing = entry.Timing{Committed: w.state().Position().Index, Skew: entry.Skew{Known: true}}
			value := bytes.Repeat(fmt.Append(nil, w.random.Uint32()), w.random.IntN(60))
			_, body := w.state().Decide(store.Proposal{Command: store.Put(&pb.PutRequest{Key: fmt.Append(nil, "k", w.random.IntN(20)), Value: value})}, stamp)
			state, record := w.state().Apply(entry.Next(w.state().Position(), w.head.Epoch, stamp, *body))
			w.states, records, w.values[state.Revision()] = append(w.states, state), append(records, record), value
		}
		c := a.InlineChunk(w.head.Cluster, w.head.Epoch, w.head.Tip, records)
		if i%3 != 2 {
			c = must(a.PutChunk(w.Context(), w.head.Cluster, w.head.Epoch, w.head.Tip, records))
		}
		w.head.Manifest = w.head.Extend([]head.Chunk{c})
	}
	w.putHead()
}

// snapshot takes one in the middle of the last chunk.
func (w *world) snapshot() head.Snapshot {
	s := must(archive.New(w.source, w.opts).PutSnapshot(w.Context(), w.head, w.states[len(w.states)-2], func(_ context.Context, kvs []*entry.KeyValue, _ []byte) error {
		for i, kv := range kvs {
			if kv.NeedsLoading() {
				kvs[i] = kv.WithValue(w.values[kv.ModRevision])
			}
		}
		return nil
	}))
	w.head.Snapshots = append(w.head.Snapshots, s)
	w.putHead()
	return s
}

func (w *world) newCopier(target bucket.Bucket) (*Copier, error) {
	readOnly := guarded{w.source, func(name string, _ bool) error {
		w.Errorf("the source's %s was written to", name)
		return bucket.ErrDenied
	}}
	return NewCopier(w.Context(), archive.New(readOnly, w.opts), target, w.opts)
}

// locked is the target, as a store that forbids overwriting and deleting.
func (w *world) locked() bucket.Bucket {
	return guarded{w.target, func(name string, _ bool) error {
		if _, _, err := w.target.Get(w.Context(), name); err == nil {
			return bucket.ErrDenied
		}
		return nil
	}}
}

func (w *world) tryBackup(target bucket.Bucket, retention time.Duration) error {
	c, err := w.newCopier(target)
	if err == nil {
		err = c.Once(w.Context())
	}
	if err == nil {
		err = c.Expire(w.Context(), retention)
	}
	return err
}

func (w *world) backUp() {
	w.Helper()
	if err := w.tryBackup(w.locked(), 0); err != nil {
		w.Fatal(err)
	}
	w.wantRestore(archive.RestorePoint{}, w.state().Revision())
}

// restore makes a cluster from the backup, which reads every value, and checks it against the truth.
func (w *world) restore(at archive.RestorePoint) (revision int64, _ error) {
	w.Helper()
	b, err := Open(w.Context(), w.target, w.opts)
	if err != nil {
		return 0, err
	}
	stretch, err := b.At(w.Context(), at)
	if err != nil {
		return 0, err
	}
	got, _, err := bootstrap.Fork(w.Context(), stretch.Archive, archive.New(memory.New(w.opts.Now), w.opts), at, 8)
	if err != nil {
		return 0, err
	}
	want := w.states[got.Position().Index]
	same := got.Position() == want.Position() && got.Keys() == want.Keys()
	_ = want.Ascend(entry.KeyRange{}, func(kv *entry.KeyValue) bool {
		same = same && kv.Equal(got.Get(kv.Key))
		return true
	})
	if !same {
		w.Fatalf("the state restored at %v is not the one that was there", got.Position())
	}
	return got.Revision(), nil
}

func (w *world) wantRestore(at archive.RestorePoint, revision int64) {
	w.Helper()
	if got, err := w.restore(at); err != nil || got != revision {
		w.Fatalf("a restore to %+v gave revision %d, not %d: %v", at, got, revision, err)
	}
}

func (w *world) wantRevisions(from, to int64, restorable bool) {
	w.Helper()
	for revision := from; revision <= to; revision++ {
		if at := (archive.RestorePoint{Revision: revision}); restorable {
			w.wantRestore(at, revision)
		} else if got, err := w.restore(at); !errors.Is(err, archive.ErrNotRetained) {
			w.Fatalf("a restore to revision %d gave %d, %v", revision, got, err)
		}
	}
}

func (w *world) flip(b bucket.Bucket, name string) {
	data, _, _ := b.Get(w.Context(), name)
	data = bytes.Clone(data)
	data[10] ^= 1
	must(b.Put(w.Context(), name, data, bucket.Condition{}))
}

func TestEveryMomentSinceTheFirstSnapshotCanBeRestoredAndNoOther(t *testing.T) {
	w := newWorld(t)
	w.write(4)
	first := w.snapshot().At.Revision
	for range 5 {
		w.write(3)
		w.backUp()
		w.snapshot()
	}
	last := w.state().Revision()
	w.wantRevisions(1, first-1, false)
	w.wantRevisions(first, last, true)
	w.wantRevisions(last+1, last+1, false)
	for _, c := range w.head.Chunks[3 : len(w.head.Chunks)-1] {
		w.wantRestore(archive.RestorePoint{Time: time.UnixMilli(c.Wall + 30_000)}, c.Last.Revision)
	}
	w.write(1)
	if got, err := w.restore(archive.RestorePoint{Time: w.now}); !errors.Is(err, archive.ErrNotRetained) {
		t.Errorf("a time that the backup has not reached gave revision %d, %v", got, err)
	}
}

func TestKilledAtAnyRequestItRestoresAPrefixAndGoesOn(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for allowed, killed := int64(0), true; killed; allowed++ {
		w := newWorld(t)
		var requests atomic.Int64
		dying := guarded{w.target, func(string, bool) error {
			if requests.Add(1) > allowed {
				return errors.New("killed")
			}
			return nil
		}}
		var reported int64
		for range 4 {
			w.write(4)
			w.snapshot()
			w.write(2)
			if killed = w.tryBackup(dying, time.Minute) != nil; killed {
				break
			}
			reported = w.state().Revision()
		}
		got, err := w.restore(archive.RestorePoint{})
		if got < reported || err != nil && !errors.Is(err, ErrEmpty) && !errors.Is(err, bucket.ErrNotFound) {
			t.Fatalf("killed after %d requests it restores revision %d, having reached %d: %v", allowed, got, reported, err)
		}
		w.backUp()
	}
}

func TestDamageInTheSourceIsNotCopied(t *testing.T) {
	w := newWorld(t)
	w.write(2)
	w.backUp()
	w.write(2)
	w.flip(w.source, objname.Snapshot(w.snapshot())+"000000")
	w.backUp() // by the chunks alone

	sound := w.state().Revision()
	w.write(2)
	w.flip(w.source, objname.Chunk(w.head.Chunks[4]))
	if err := w.tryBackup(w.locked(), 0); !archive.IsDamage(err) {
		t.Fatalf("a backup past a damaged chunk ended with %v", err)
	}
	w.wantRestore(archive.RestorePoint{}, sound)

	resumed := w.snapshot().At.Revision
	w.backUp()
	w.wantRevisions(1, sound, true)
	w.wantRevisions(sound+1, resumed-1, false)
	stretches, damaged, err := must(Open(t.Context(), w.target, w.opts)).Stretches(t.Context())
	if len(stretches) != 2 || len(damaged) > 0 || err != nil {
		t.Fatalf("%d stretches, with damage %v: %v", len(stretches), damaged, err)
	}
	for _, s := range stretches {
		if report := must(verify.Archive(t.Context(), s.Archive)); len(report.Damaged) > 0 || report.Chunks == 0 {
			t.Errorf("verify found %+v", report)
		}
	}
}

func TestItGoesOnAfterTheSourceHasDroppedWhatItLacks(t *testing.T) {
	w := newWorld(t)
	w.write(2)
	w.backUp()
	had := w.state().Revision()
	w.write(4)
	s := w.snapshot()
	w.head.Manifest = w.head.Amend(head.Amendment{Floor: s.At})
	w.write(2)
	w.backUp()
	w.wantRevisions(1, had, true)
	w.wantRevisions(had+1, s.At.Revision-1, false)
	if got, err := w.restore(archive.RestorePoint{Time: time.UnixMilli(s.Wall - 90_000)}); !errors.Is(err, archive.ErrNotRetained) {
		t.Errorf("a time in the gap gave revision %d, %v", got, err)
	}
}

func TestAnotherHistoryOrClusterIsRefused(t *testing.T) {
	w := newWorld(t)
	w.write(2)
	old := w.head
	w.write(2)
	w.backUp()
	truth := w.states
	w.head, w.states = old, truth[:old.Tip.Index+1:old.Tip.Index+1]
	w.head.Epoch++
	for range 4 {
		w.write(1)
		if err := w.tryBackup(w.target, 0); !errors.Is(err, ErrDiverged) {
			t.Fatalf("a backup of a second history at %v ended with %v", w.head.Tip, err)
		}
	}
	w.head.Cluster++
	w.putHead()
	if err := w.tryBackup(w.target, 0); err == nil || !strings.Contains(err.Error(), "backup of cluster 7") {
		t.Errorf("a backup of another cluster ended with %v", err)
	}
	if err := w.tryBackup(w.source, 0); !errors.Is(err, bootstrap.ErrClusterExists) {
		t.Errorf("a backup onto a cluster ended with %v", err)
	}
	w.states = truth
	w.wantRestore(archive.RestorePoint{}, w.state().Revision())
}

func TestAnotherHistoryIsRefusedAfterItHasDroppedWhereTheyPart(t *testing.T) {
	for _, how := range []string{"rolled back", "recovered unseen"} {
		t.Run(how, func(t *testing.T) {
			w := newWorld(t)
			w.write(2)
			old := w.head
			w.write(2)
			w.backUp()
			truth := w.states
			w.head, w.states = old, truth[:old.Tip.Index+1:old.Tip.Index+1]
			w.head.Epoch++
			if w.write(1); how == "recovered unseen" {
				w.head.Recovered = w.head.Epoch
			} else if err := w.tryBackup(w.locked(), 0); !errors.Is(err, ErrDiverged) {
				t.Fatalf("at first it ended with %v", err)
			}
			w.write(4)
			floor := w.snapshot().At
			w.head.Manifest = w.head.Amend(head.Amendment{Floor: floor})
			w.write(1)
			if err := w.tryBackup(w.locked(), 0); !errors.Is(err, ErrDiverged) {
				t.Fatalf("later it ended with %v", err)
			}
			w.states = truth
			w.wantRestore(archive.RestorePoint{}, w.state().Revision())
		})
	}
}

func TestItGoesOnOnceTheNewestHeadIsBack(t *testing.T) {
	w := newWorld(t)
	w.write(2)
	old := w.head.Encode()
	w.write(2)
	w.backUp()
	must(w.source.Put(t.Context(), "head", old, bucket.Condition{}))
	if err := w.tryBackup(w.locked(), 0); !errors.Is(err, ErrDiverged) {
		t.Fatalf("under an old head it ended with %v", err)
	}
	w.write(1)
	w.backUp()
	w.write(4)
	floor := w.snapshot().At
	w.head.Manifest = w.head.Amend(head.Amendment{Floor: floor})
	w.write(1)
	w.backUp() // across a gap, as before
}

func TestACopierDeletesNothingThatASlowerOneIsCopying(t *testing.T) {
	w := newWorld(t)
	w.write(4)
	first := w.snapshot()
	w.write(2)
	reported := w.state().Revision()
	overtaken := guarded{w.target, func(name string, _ bool) error {
		if name != finishedName(first) {
			return nil
		}
		w.write(2)
		w.snapshot()
		return w.tryBackup(w.target, time.Hour)
	}}
	if err := w.tryBackup(overtaken, time.Hour); err != nil {
		t.Fatal(err)
	}
	w.wantRevisions(first.At.Revision, reported, true)
}

func TestItKeepsItsOwnPeriodAndDeletesTheRest(t *testing.T) {
	w := newWorld(t)
	w.write(1)
	w.backUp()
	var counts []int
	for range 12 {
		w.write(10)
		w.snapshot()
		if err := w.tryBackup(w.target, 25*time.Minute); err != nil {
			t.Fatal(err)
		}
		counts = append(counts, len(must(w.target.List(t.Context(), ""))))
	}
	floor := w.head.Snapshots[8].At.Revision // copied 30 minutes ago
	w.wantRevisions(floor, w.state().Revision(), true)
	w.wantRevisions(floor-3, floor-1, false)
	if counts[11] > counts[4]+5 {
		t.Errorf("it had so many objects in turn: %v", counts)
	}

	w.now = w.now.Add(1000 * time.Hour)
	if err := w.tryBackup(w.target, 25*time.Minute); err != nil {
		t.Fatal(err)
	}
	w.flip(w.target, dataPrefix+objname.Snapshot(w.head.Snapshots[11])+"meta")
	w.wantRestore(archive.RestorePoint{}, w.state().Revision())
}

func TestTheLagCountsFromWhenItLastHadEverything(t *testing.T) {
	w := newWorld(t)
	w.write(2)
	c := must(w.newCopier(w.target))
	if lag := c.lagSeconds(); !math.IsInf(lag, 1) {
		t.Errorf("an empty backup lags by %v", lag)
	}
	if err := c.Once(t.Context()); err != nil || c.lagSeconds() != 0 {
		t.Errorf("a fresh backup lags by %v: %v", c.lagSeconds(), err)
	}
	w.write(2)
	w.flip(w.source, objname.Chunk(w.head.Chunks[2]))
	if err := c.Once(t.Context()); err == nil || c.lagSeconds() != 120 {
		t.Errorf("a backup that is stuck lags by %v: %v", c.lagSeconds(), err)
	}
	c = must(w.newCopier(w.target))
	if unread := c.lagSeconds(); !math.IsInf(unread, 1) || c.checkFooting(t.Context()) != nil || c.lagSeconds() != 120 {
		t.Errorf("for a new process it lags by %v, and by %v once that has read it", unread, c.lagSeconds())
	}
}
