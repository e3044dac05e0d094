package archive_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/rebuild"
	"github.com/cairn-kv/cairn/internal/storage/archive/verify"
)

var resting = Policy{IndexChunks: 4, SnapshotChunks: 10, Retention: 20 * time.Second}

// rest lets that many seconds pass, each with an entry that changes no key.
func rest(l *Leader, seconds int) {
	l.T.Helper()
	for range seconds {
		l.Append(entry.Body{})
		l.Run(1, 0)
	}
}

// rested returns a leader with a prelude, whose revision deleted values of every age, and omits them all.
func rested(t *testing.T, puts int) (l *Leader, deleted []*entry.KeyValue) {
	l = NewLeader(t, Small, resting)
	l.Omit = true
	for i := range puts {
		l.Put(fmt.Sprint("doomed", i), 1000)
		l.Run(1, 1)
	}
	l.Do(store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte("doomed"), RangeEnd: []byte("e")}))
	deleted = slices.Clone(l.Records[len(l.Records)-1].Previous)
	if rest(l, 80); !l.Latest.Prelude.Exists() || len(deleted) != puts {
		t.Fatalf("%d were deleted, and the head is %+v", len(deleted), l.Latest.Manifest)
	}
	return l, deleted
}

func TestTheCompactionRevisionAndWhatItReplacedOutlastAnyRest(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for _, puts := range []int{3, 45} { // before the first snapshot, and after several
		l, deleted := rested(t, puts)
		check := func() {
			t.Helper()
			l.WantReadable()
			l.WantRestorable(nil)
			l.WantSound()
			if _, err := l.ReadValues(l.Reader(), l.Latest.Manifest, deleted); err != nil {
				t.Fatal(err)
			}
		}
		for range 4 {
			check()
			l.TakeOver()
			if rest(l, 100); len(l.Names("")) > 150 {
				t.Fatalf("the bucket holds %d objects", len(l.Names("")))
			}
		}
		l.Run(5, 3)
		check()
		old := l.Latest.Manifest
		if l.Run(60, 3); l.Latest.Prelude.Exists() || l.Contents(objname.Chunk(old.Prelude.Chunk)) != nil {
			t.Fatalf("compaction has passed %+v", l.Latest.Prelude)
		}
		if _, err := l.ReadValues(l.Reader(), head.Manifest{Prelude: old.Prelude}, deleted[puts-1:]); !errors.Is(err, ErrGone) {
			t.Errorf("by an old head: %v", err)
		}
	}
}

func TestTheBucketOfAClusterThatNeverHadAKeyLevelsOff(t *testing.T) {
	l := NewLeader(t, Small, resting)
	if rest(l, 400); len(l.Names("")) > 100 {
		t.Fatalf("the bucket holds %d objects", len(l.Names("")))
	}
	l.Run(3, 3)
	l.WantReadable()
	l.WantSound()
}

func TestARestIsRestorableForTheRetentionAndTheRestorePeriod(t *testing.T) {
	for _, period := range []time.Duration{0, time.Minute} {
		policy := resting
		policy.RestorePeriod = period
		l := NewLeader(t, Small, policy)
		l.Run(5, 4)
		for range 200 {
			if rest(l, 1); l.Latest.Floor.Index > 0 && l.Now.Sub(time.UnixMilli(l.Latest.Snapshots[0].Wall)) < max(period, policy.Retention) {
				t.Fatalf("at %v the floor is %+v", l.Now, l.Latest.Snapshots[0])
			}
		}
	}
}

func TestDamageToAPreludeIsNamedAndCostsNoOtherObject(t *testing.T) {
	l, deleted := rested(t, 45)
	chunks := Must(l.Reader().WholePrelude(l.Ctx, l.Latest.Prelude)).Chunks
	lost := objname.Chunk(chunks[len(chunks)-2])
	data := l.Contents(lost)
	l.Replace(lost, nil)
	l.TakeOver()
	floor := l.Latest.Floor
	if rest(l, 60); l.Latest.Floor == floor {
		t.Error("the floor has stayed")
	}
	if _, err := l.ReadValues(l.Reader(), l.Latest.Manifest, deleted); !IsDamage(err) || len(Must(verify.Archive(l.Ctx, l.Reader())).Damaged) != 1 {
		t.Errorf("with a chunk lost: %v", err)
	}
	l.Replace(lost, data)
	Must(l.ReadValues(l.Reader(), l.Latest.Manifest, deleted))
	l.WantSound()
}

func TestAHeadIsRebuiltThoughAPreludeLiesApartFromTheRest(t *testing.T) {
	l, _ := rested(t, 45)
	l.Replace(objname.Head, nil)
	remains := Must(rebuild.FindSurvivors(l.Ctx, l.Reader(), l.Latest.Cluster, head.Version{}))
	if remains.Last != l.Latest.Tip || remains.Lost != (rebuild.Trace{}) || remains.Superseded != (rebuild.Trace{}) {
		t.Fatalf("it would keep %v of %v, and warn of %v and %v", remains.Last, l.Latest.Tip, remains.Lost, remains.Superseded)
	}
	Must(rebuild.Head(l.Ctx, l.Reader(), remains, l.Latest.Head))
	l.WantSound()
}

func TestAPreludeWaitsUntilItsInlineChunksAreObjects(t *testing.T) {
	l := NewLeader(t, Small, Policy{})
	for _, l.Inline = range []bool{true, false} {
		l.Put("key", 10)
		l.Flush()
	}
	if _, possible, err := l.Archive.PreludeFor(l.Ctx, l.Latest.Manifest, head.Snapshot{At: l.Latest.Tip}); possible || err != nil {
		t.Errorf("possible: %t, %v", possible, err)
	}
}

func TestAPreludeIsWholeThoughSomeOfItsChunksWereInsideTheHead(t *testing.T) {
	policy := resting
	policy.IndexChunks = 100 // so that the floor could rise before a fold
	l := NewLeader(t, Small, policy)
	for _, l.Inline = range []bool{true, false} {
		l.Put("key", 10)
		l.Flush()
	}
	if rest(l, 200); !l.Latest.Prelude.Exists() {
		t.Fatalf("the head is %+v", l.Latest.Manifest)
	}
	l.WantSound()
	l.WantReadable()
	l.WantRestorable(nil)
}

func TestVerifyNamesEachDamagedObjectOfAPrelude(t *testing.T) {
	l, _ := rested(t, 45)
	chunks := Must(l.Reader().WholePrelude(l.Ctx, l.Latest.Prelude)).Chunks
	gaps := []head.Chunk{chunks[1], chunks[len(chunks)-2]}
	want := []string{objname.SnapshotObjects(l.Latest.Prelude.Snapshot)[0], objname.Chunk(l.Latest.Prelude.Chunk)}
	for _, name := range want {
		l.Replace(name, nil)
	}
	for _, c := range gaps { // whose names nothing else has
		l.Replace(objname.Chunk(c), nil)
		want = append(want, objname.ChunksFrom(c.Cluster, c.After.Index+1))
	}
	var got []string
	for _, damage := range Must(verify.Archive(l.Ctx, l.Reader())).Damaged {
		got = append(got, damage.Object)
	}
	slices.Sort(got)
	if slices.Sort(want); !slices.Equal(got, want) {
		t.Errorf("verify named %v, not %v", got, want)
	}
}
