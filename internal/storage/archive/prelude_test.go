package archive

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

var resting = Policy{IndexChunks: 4, SnapshotChunks: 10, Retention: 20 * time.Second}

// rest lets that many seconds pass, each with an entry that changes no key.
func (l *leader) rest(seconds int) {
	l.t.Helper()
	for range seconds {
		l.append(entry.Body{})
		l.run(1, 0)
	}
}

// rested returns a leader with a prelude, whose revision deleted values of every age, and omits them all.
func rested(t *testing.T, puts int) (l *leader, deleted []*entry.KeyValue) {
	l = newLeader(t, small, resting)
	l.omit = true
	for i := range puts {
		l.put(fmt.Sprint("doomed", i), 1000)
		l.run(1, 1)
	}
	l.do(store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte("doomed"), RangeEnd: []byte("e")}))
	deleted = slices.Clone(l.records[len(l.records)-1].Previous)
	if l.rest(80); !l.head.Prelude.Exists() || len(deleted) != puts {
		t.Fatalf("%d were deleted, and the head is %+v", len(deleted), l.head.Manifest)
	}
	return l, deleted
}

func TestTheCompactionRevisionAndWhatItReplacedOutlastAnyRest(t *testing.T) {
	for _, puts := range []int{3, 45} { // before the first snapshot, and after several
		l, deleted := rested(t, puts)
		check := func() {
			t.Helper()
			l.wantReadable()
			l.wantRestorable(nil)
			l.wantSound()
			if _, err := l.readValues(l.reader(), l.head.Manifest, deleted); err != nil {
				t.Fatal(err)
			}
		}
		for range 4 {
			check()
			l.takeOver()
			if l.rest(100); len(l.names("")) > 150 {
				t.Fatalf("the bucket holds %d objects", len(l.names("")))
			}
		}
		l.run(5, 3)
		check()
		old := l.head.Manifest
		if l.run(60, 3); l.head.Prelude.Exists() || l.contents(ChunkName(old.Prelude.Chunk)) != nil {
			t.Fatalf("compaction has passed %+v", l.head.Prelude)
		}
		if _, err := l.readValues(l.reader(), head.Manifest{Prelude: old.Prelude}, deleted[puts-1:]); !errors.Is(err, ErrGone) {
			t.Errorf("by an old head: %v", err)
		}
	}
}

func TestTheBucketOfAClusterThatNeverHadAKeyLevelsOff(t *testing.T) {
	l := newLeader(t, small, resting)
	if l.rest(400); len(l.names("")) > 100 {
		t.Fatalf("the bucket holds %d objects", len(l.names("")))
	}
	l.run(3, 3)
	l.wantReadable()
	l.wantSound()
}

func TestARestIsRestorableForTheRetentionAndTheRestorePeriod(t *testing.T) {
	for _, period := range []time.Duration{0, time.Minute} {
		policy := resting
		policy.RestorePeriod = period
		l := newLeader(t, small, policy)
		l.run(5, 4)
		for range 200 {
			if l.rest(1); l.head.Floor.Index > 0 && l.now.Sub(time.UnixMilli(l.head.Snapshots[0].Wall)) < max(period, policy.Retention) {
				t.Fatalf("at %v the floor is %+v", l.now, l.head.Snapshots[0])
			}
		}
	}
}

func TestDamageToAPreludeIsNamedAndCostsNoOtherObject(t *testing.T) {
	l, deleted := rested(t, 45)
	chunks := must(l.reader().wholePrelude(l.ctx, l.head.Prelude)).Chunks
	lost := ChunkName(chunks[len(chunks)-2])
	data := l.contents(lost)
	l.replace(lost, nil)
	l.takeOver()
	floor := l.head.Floor
	if l.rest(60); l.head.Floor == floor {
		t.Error("the floor has stayed")
	}
	if _, err := l.readValues(l.reader(), l.head.Manifest, deleted); !isDamage(err) || len(must(l.reader().Verify(l.ctx)).Damaged) != 1 {
		t.Errorf("with a chunk lost: %v", err)
	}
	l.replace(lost, data)
	must(l.readValues(l.reader(), l.head.Manifest, deleted))
	l.wantSound()
}

func TestAHeadIsRebuiltThoughAPreludeLiesApartFromTheRest(t *testing.T) {
	l, _ := rested(t, 45)
	l.replace(headName, nil)
	remains := must(l.reader().FindSurvivors(l.ctx, l.head.Cluster, head.Version{}))
	if remains.Last != l.head.Tip || remains.Lost != (Trace{}) || remains.Superseded != (Trace{}) {
		t.Fatalf("it would keep %v of %v, and warn of %v and %v", remains.Last, l.head.Tip, remains.Lost, remains.Superseded)
	}
	must(l.reader().Rebuild(l.ctx, remains, l.head.Head))
	l.wantSound()
}

func TestAPreludeWaitsUntilItsInlineChunksAreObjects(t *testing.T) {
	l := newLeader(t, small, Policy{})
	for _, l.inline = range []bool{true, false} {
		l.put("key", 10)
		l.flush()
	}
	if _, possible, err := l.archive.preludeFor(l.ctx, l.head.Manifest, head.Snapshot{At: l.head.Tip}); possible || err != nil {
		t.Errorf("possible: %t, %v", possible, err)
	}
}

func TestAPreludeIsWholeThoughSomeOfItsChunksWereInsideTheHead(t *testing.T) {
	policy := resting
	policy.IndexChunks = 100 // so that the floor could rise before a fold
	l := newLeader(t, small, policy)
	for _, l.inline = range []bool{true, false} {
		l.put("key", 10)
		l.flush()
	}
	if l.rest(200); !l.head.Prelude.Exists() {
		t.Fatalf("the head is %+v", l.head.Manifest)
	}
	l.wantSound()
	l.wantReadable()
	l.wantRestorable(nil)
}

func TestVerifyNamesEachDamagedObjectOfAPrelude(t *testing.T) {
	l, _ := rested(t, 45)
	chunks := must(l.reader().wholePrelude(l.ctx, l.head.Prelude)).Chunks
	gaps := []head.Chunk{chunks[1], chunks[len(chunks)-2]}
	want := []string{snapshotObjects(l.head.Prelude.Snapshot)[0], ChunkName(l.head.Prelude.Chunk)}
	for _, name := range want {
		l.replace(name, nil)
	}
	for _, c := range gaps { // whose names nothing else has
		l.replace(ChunkName(c), nil)
		first, _, _ := strings.Cut(ChunkName(c), "-")
		want = append(want, first+"-*")
	}
	var got []string
	for _, damage := range must(l.reader().Verify(l.ctx)).Damaged {
		got = append(got, damage.Object)
	}
	slices.Sort(got)
	if slices.Sort(want); !slices.Equal(got, want) {
		t.Errorf("verify named %v, not %v", got, want)
	}
}
