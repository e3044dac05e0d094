package history_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
	"github.com/cairn-kv/cairn/internal/storage/history"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/internal/storage/values"
)

// noting returns a Visitor that appends each revision to *visited, and then calls after.
func noting(visited *[]int64, after func()) history.Visitor {
	return func(records []entry.Record) func() bool {
		return func() bool {
			for _, r := range records {
				*visited = append(*visited, r.Revision)
			}
			after()
			return true
		}
	}
}

func revisionsBetween(from, through int64) (revisions []int64) {
	for ; from <= through; from++ {
		revisions = append(revisions, from)
	}
	return revisions
}

// Flushes end inside spilled chunks, as they do on a follower, so the bucket and the spill overlap.
func TestHistoryIsExactWhileItIsSpilledAndDrained(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := rand.New(rand.NewPCG(seed, 0))
				n := historytest.Start(t, historytest.Options{RecentBytes: 1 << 10, BlockBytes: 1 << (6 + r.IntN(8)), IndexBytes: int64(seed % 2), LongValues: seed%4 >= 2})
				for range 600 {
					revision := 1 + r.Int64N(n.Revision())
					switch step := r.IntN(100); {
					case step < 3:
						n.FlushSome(r.IntN(30))
					case step < 10:
						n.Spill()
					case step < 20:
						mustRead(t, n, revision, historytest.Range(r), 1+r.IntN(50))
					case step < 25:
						var visited []int64
						through, err := n.History.Scan(t.Context(), revision+1, nil, noting(&visited, func() {}))
						if err != nil || !slices.Equal(visited, revisionsBetween(revision+1, through)) {
							t.Fatalf("a scan from %d through %d visited %v: %v", revision+1, through, visited, err)
						}
					default:
						n.Scribble(r)
					}
				}
			})
		})
	}
}

func spillMany(t *testing.T) *historytest.Node {
	n := historytest.Start(t, historytest.Options{RecentBytes: 1 << 10, BlockBytes: 64})
	for i := range 1000 {
		n.Put(fmt.Sprint("key", i%7), fmt.Sprintf("%0400d", i))
		if i%50 == 49 {
			n.Spill()
		}
	}
	return n
}

func TestSpilledRevisionsLeaveMemoryAndNeedNoBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := spillMany(t)
		n.Bucket.Disturb(func() error { return errors.New("the bucket is down") })
		if _, inMemory := n.History.Recent(900); inMemory {
			t.Error("a spilled revision is still in memory")
		}
		for revision := int64(1); revision <= n.Revision(); revision += 97 {
			mustRead(t, n, revision, everything, 10)
		}
	})
}

func TestAFetchGoesOnFromTheBucketWhenTheSpillIsTrimmedUnderIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := spillMany(t)
		var visited []int64
		want := revisionsBetween(2, 900)
		var picks []chunk.Pick
		for _, revision := range want {
			picks = append(picks, chunk.Pick{Revision: revision})
		}
		err := n.History.Fetch(t.Context(), chunk.Picking(picks...), noting(&visited, func() {
			if len(visited) == 1 {
				n.Flush()
			}
		}))
		if err != nil || !slices.Equal(visited, want) {
			t.Errorf("visited %v: %v", visited, err)
		}
	})
}

// The index and the cache of values take records in a moment after they are published.
func TestWhatLeftMemoryJustBeforeAnOutageIsNotReadBackFromTheBucket(t *testing.T) {
	for name, valueBytes := range map[string]int{"the index": 1, "the cache": 400} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := historytest.Start(t, historytest.Options{RecentBytes: 1, Values: values.Options{MemoryBytes: 1 << 20}})
				time.Sleep(time.Second) // it has started up
				n.Put("a", fmt.Sprintf("%0*d", valueBytes, 1))
				n.Put("b", fmt.Sprintf("%0*d", valueBytes, 2))
				n.Flush()
				n.Bucket.Disturb(func() error { return errors.New("the bucket is down") })
				then := n.Put("c", "1")
				for i := range 10 {
					n.Put("a", fmt.Sprint(i))
				}
				n.Spill()
				n.Put("c", "2")
				mustRead(t, n, then, everything, 10)
				time.Sleep(time.Minute)
				mustRead(t, n, then+1, everything, 10)
			})
		})
	}
}

func TestTheSpillGivesAnotherNodeEveryValueThatAnOutageHasReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1 << 10, BlockBytes: 64, Values: values.Options{MemoryBytes: 1 << 20}})
		var asked []*entry.KeyValue
		for round := range 4 {
			for i := range 20 {
				key := fmt.Sprint("key", i)
				if kv := n.History.Current().Get([]byte(key)); kv != nil {
					asked = append(asked, kv.Unloaded())
				}
				n.Put(key, fmt.Sprintf("%0*d", 400+i*i*20, n.Revision()))
			}
			if time.Sleep(time.Second); round == 0 {
				n.Flush()
				n.Bucket.Disturb(func() error { return errors.New("the bucket is down") })
			} else {
				n.Spill()
			}
		}
		for i, value := range n.History.SpilledValues(t.Context(), asked) {
			if !asked[i].ValueID().Matches(value) {
				t.Errorf("it has %d bytes for %s of revision %d", len(value), asked[i].Key, asked[i].ModRevision)
			}
		}
	})
}
