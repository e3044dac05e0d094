package history_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/history"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

var everything = entry.KeyRange{Start: []byte{0}}

// list returns at most limit keys of r, and how many there are.
func list(v store.View, r entry.KeyRange, limit int) (kvs []*entry.KeyValue, count int, err error) {
	err = v.Ascend(r, func(kv *entry.KeyValue) bool {
		kvs = append(kvs, kv)
		return len(kvs) < limit
	})
	if err == nil {
		count, err = v.Count(r)
	}
	return kvs, count, err
}

// expected returns what list should, with the values that were written.
func expected(n *historytest.Node, revision int64, r entry.KeyRange, limit int) []*entry.KeyValue {
	kvs, _, _ := list(n.States[revision], r, limit)
	for i, kv := range kvs {
		kvs[i] = n.Loaded(kv)
	}
	return kvs
}

func read(t *testing.T, n *historytest.Node, revision int64, r entry.KeyRange, limit int) error {
	t.Helper()
	view, err := n.History.At(t.Context(), revision)
	if err != nil {
		return err
	}
	got, count, err := list(view, r, limit)
	if err == nil {
		err = n.History.Load(t.Context(), got)
	}
	if err != nil {
		return err
	}
	want := expected(n, revision, r, limit)
	wantCount, _ := n.States[revision].Count(r)
	if view.Revision() != revision || count != wantCount || !reflect.DeepEqual(got, want) {
		t.Fatalf("%q at %d of %d: got %d keys at %d, %v; want %d, %v", r, revision, n.Revision(), count, view.Revision(), got, wantCount, want)
	}
	return nil
}

func mustRead(t *testing.T, n *historytest.Node, revision int64, r entry.KeyRange, limit int) {
	t.Helper()
	if err := read(t, n, revision, r, limit); err != nil {
		t.Fatalf("%q at %d of %d: %v", r, revision, n.Revision(), err)
	}
}

func TestEveryRetainedRevisionReadsAsItWasWhateverTheBudgets(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := rand.New(rand.NewPCG(seed, 0))
				n := historytest.Start(t, historytest.Options{
					RecentBytes: 1 << (8 + r.IntN(14)), BlockBytes: 1 << (6 + r.IntN(8)), IndexBytes: [...]int64{0, 0, 1, 2 << 10}[seed%4],
					LongValues: seed%3 == 2, WholeChunks: seed%6 == 2,
				})
				var compacted int64 = 1
				for range 1000 {
					revision := compacted + r.Int64N(n.Revision()-compacted+1)
					switch step := r.IntN(200); {
					case step < 1:
						n.Restart()
					case step < 2:
						n.Away(func() { n.Scribble(r); n.Scribble(r) })
					case step < 3 && revision > compacted:
						compacted = revision
						n.Compact(compacted)
						n.Expire(compacted)
					case step < 10:
						time.Sleep(time.Duration(r.IntN(2000)) * time.Millisecond)
					case step < 20:
						n.Flush()
					case step < 50:
						for range 3 {
							mustRead(t, n, revision, historytest.Range(r), 1+r.IntN(50))
						}
					default:
						n.Scribble(r)
					}
				}
			})
		})
	}
}

// fill writes each of some keys once a round, with a flush after each round.
func fill(n *historytest.Node, keys, rounds int) {
	for round := range rounds {
		for key := range keys {
			n.Put(fmt.Sprintf("key/%04d", key), fmt.Sprint(round, "/", key))
		}
		n.Flush()
	}
}

func TestTheIndexKeepsToItsBudgetAndOldRevisionsStayReadable(t *testing.T) {
	const indexBytes = 32 << 10
	n := historytest.Start(t, historytest.Options{RecentBytes: 1, IndexBytes: indexBytes})
	first := n.Put("a", "1")
	for i := range 2000 {
		if n.Put(fmt.Sprintf("%0200d", i), ""); i%20 == 0 {
			n.Flush()
		}
	}
	n.Put("a", "2")
	n.Flush()
	for range 2 {
		mustRead(t, n, first, everything, 10)
		mustRead(t, n, first+1000, everything, 2000)
		if size := n.History.Memory().Index; size > 2*indexBytes {
			t.Errorf("the index takes %d bytes, with a budget of %d", size, indexBytes)
		}
		n.Restart()
	}
}

func TestReadersOfOldRevisionsKeepOneStateAliveBetweenThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1})
		fill(n, 10, 2)
		bases := map[*store.State]bool{}
		for revision := int64(2); revision < 10; revision++ {
			view, err := n.History.At(t.Context(), revision)
			if err != nil {
				t.Fatal(err)
			}
			bases[history.BaseOf(view)] = true
			fill(n, 10, 1)
			mustRead(t, n, revision, everything, 10)
		}
		if len(bases) != 1 {
			t.Errorf("they keep %d", len(bases))
		}
	})
}

func TestRecordsStayInMemoryUntilAHeadCoversThem(t *testing.T) {
	n := historytest.Start(t, historytest.Options{RecentBytes: 1})
	first := n.Put("a", "1")
	n.Put("a", "2")
	if records, ok := n.History.Recent(first); !ok || records[0].Revision != first {
		t.Fatal("an unflushed record was dropped")
	}
	n.Flush()
	if _, ok := n.History.Recent(first); ok {
		t.Fatal("a flushed record was kept over budget")
	}
}

func TestReplacedValuesAreFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{RecentBytes: 64 << 10, Forgetful: true})
		revision := n.Put("a", strings.Repeat("x", entry.SmallValueBytesMax))
		value := weak.Make(&n.History.Current().Get([]byte("a")).Value.Bytes()[0])
		fill(n, 30, 1)
		if _, err := n.History.At(t.Context(), revision); err != nil { // keeps a view
			t.Fatal(err)
		}
		n.Put("a", "")
		fill(n, 100, 2)
		time.Sleep(time.Second)
		if runtime.GC(); value.Value() != nil {
			t.Fatal("a value is still in memory, long after the budget ran out")
		}
	})
}

func TestAPagedListNeedsNoBucketAfterItsRevisionHasLeftMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{RecentBytes: 256 << 10})
		fill(n, 30, 1)
		revision := n.Revision()
		for range 10 {
			fill(n, 30, 1)
			time.Sleep(time.Second)
			mustRead(t, n, revision, everything, 30)
		}
		if _, inMemory := n.History.Recent(revision + 1); inMemory || n.Bucket.Reads.Load() > 0 {
			t.Fatalf("in memory: %v; %d reads of the bucket", inMemory, n.Bucket.Reads.Load())
		}
	})
}

func TestAnOldCountReadsNoValuesAndAnOldKeyOneBlock(t *testing.T) {
	n := historytest.Start(t, historytest.Options{RecentBytes: 1, BlockBytes: 256})
	fill(n, 200, 5)
	n.Restart()
	view, err := n.History.At(t.Context(), 101)
	if err != nil {
		t.Fatal(err)
	}
	before := n.Bucket.Reads.Load()
	if count, err := view.Count(everything); count != 100 || err != nil || n.Bucket.Reads.Load() != before {
		t.Fatalf("counted %d (%v) by %d reads", count, err, n.Bucket.Reads.Load()-before)
	}
	mustRead(t, n, 101, entry.RangeOf([]byte("key/0050"), nil), 1)
	if reads := n.Bucket.Reads.Load() - before; reads != 1 {
		t.Fatalf("one key took %d reads", reads)
	}
}

func TestRevisionsOutsideHistoryAreRefused(t *testing.T) {
	n := historytest.Start(t, historytest.Options{RecentBytes: 1})
	fill(n, 10, 5)
	if err := read(t, n, n.Revision()+1, everything, 10); !errors.Is(err, store.FutureRevision) {
		t.Errorf("the future: %v", err)
	}
	mustRead(t, n, 5, everything, 10)
	n.Expire(30) // a head that this node has not seen
	if err := read(t, n, 5, everything, 10); !errors.Is(err, store.Compacted) {
		t.Errorf("deleted history: %v", err)
	}
	before := n.Revision()
	n.Jump(1000)
	n.Put("after", "the jump")
	n.Put("after", "that")
	n.Put("and", "more")
	n.Flush()
	mustRead(t, n, 1000, everything, 20)
	if err := read(t, n, before, everything, 10); !errors.Is(err, store.Compacted) {
		t.Errorf("before a jump: %v", err)
	}
	view, err := n.History.AtCompacted(t.Context(), before)
	if err == nil {
		_, err = view.Count(everything)
	}
	if !errors.Is(err, store.Compacted) {
		t.Errorf("before a jump, in spite of its compaction: %v", err)
	}
}

func TestALostChunkIsAnErrorThatNamesIt(t *testing.T) {
	for _, restart := range []bool{false, true} {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1})
		fill(n, 10, 5)
		mustRead(t, n, 45, everything, 10)
		n.Lose(n.Chunks()[1])
		if restart {
			n.Restart()
		}
		err := read(t, n, 11, everything, 10)
		if damage := new(archive.DamageError); !errors.As(err, &damage) || damage.Object != objname.Chunk(n.Chunks()[1]) {
			t.Errorf("restart %v: got %v", restart, err)
		}
	}
}

func TestOldRevisionsCanBeReadAgainOnceTheDamageIsMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1})
		r := rand.New(rand.NewPCG(1, 0))
		scribble := func() {
			for range 10 {
				for range 20 {
					n.Scribble(r)
				}
				n.Flush()
			}
		}
		scribble()
		lost := n.Chunks()[5]
		object, _, err := n.Bucket.Get(t.Context(), objname.Chunk(lost))
		if err != nil {
			t.Fatal(err)
		}
		n.Lose(lost)
		n.Restart()
		if err := read(t, n, 2, everything, 10); !errors.As(err, new(*archive.DamageError)) {
			t.Fatal(err)
		}
		scribble()
		time.Sleep(5 * time.Minute)
		if _, err := n.Bucket.Put(t.Context(), objname.Chunk(lost), object, bucket.Condition{}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Minute)
		for revision := range n.Revision() {
			mustRead(t, n, revision+1, everything, 50)
		}
	})
}

func TestALostChunkRefusesOnlyTheRevisionsBeforeItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1})
		for i := range 40 {
			n.Put(fmt.Sprint("k", i%3), fmt.Sprint(i))
			n.Flush()
		}
		early, late := n.Chunks()[5], n.Chunks()[37]
		n.Lose(early)
		n.Lose(late)
		n.Restart()
		if err := read(t, n, late.After.Revision, everything, 10); !errors.As(err, new(*archive.DamageError)) {
			t.Error(err)
		}
		mustRead(t, n, late.Last.Revision, everything, 10)
	})
}

func TestTheIndexIsRightAfterLoadsThatFailHalfway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1})
		fill(n, 10, 100)
		recovers := time.Now().Add(time.Minute)
		n.Bucket.Disturb(func() error {
			if n.Bucket.Reads.Load() > 70 && time.Now().Before(recovers) {
				return errors.New("outage")
			}
			return nil
		})
		n.Restart()
		if err := read(t, n, 11, everything, 10); err == nil {
			t.Fatal("read through an outage")
		}
		time.Sleep(2 * time.Minute)
		s, ok := n.History.Select(t.Context(), []entry.KeyRange{entry.RangeOf([]byte("key/0000"), nil)}, 2, 100)
		var want []int64
		for round := range int64(100) {
			want = append(want, 2+10*round)
		}
		if !ok || !slices.EqualFunc(s.Query.Picks, want, func(p chunk.Pick, revision int64) bool { return p.Revision == revision }) || s.Through != n.Revision() {
			t.Fatalf("selected %v (%v)", s, ok)
		}
	})
}

func TestAScanReadsABoundedWayAheadOfItsReader(t *testing.T) {
	// A chunk holds a value and the one that it replaced.
	const chunks, valueBytes, chunkBytes, aheadBytesMax = 200, 1 << 20, 2 << 20, 240 << 20
	if testing.Short() {
		t.Skip("it writes 400 MB")
	}
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1, ReadAheadBytes: 224 << 20, Forgetful: true})
		noise := make([]byte, valueBytes+chunks)
		_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
		first := n.Revision() + 1
		for i := range chunks {
			n.Put("a", string(noise[i:][:valueBytes]))
			n.Flush()
		}
		// A slow bucket makes the scan read as far ahead as it ever will.
		n.Bucket.Disturb(func() error { time.Sleep(time.Second); return nil })
		n.Bucket.BytesRead.Store(0)
		var visited int64
		_, err := n.History.Scan(t.Context(), first, nil, func(records []entry.Record) func() bool {
			return func() bool {
				if r := records[0]; r.Revision != first+visited || !bytes.Equal(r.Changes[0].Value.Bytes(), noise[visited:][:valueBytes]) {
					t.Fatalf("record %d is wrong", visited)
				}
				if visited++; visited == chunks/5 {
					time.Sleep(time.Hour)
					if read := n.Bucket.BytesRead.Load(); read > visited*chunkBytes+aheadBytesMax {
						t.Fatalf("%d bytes were read for a reader that has had %d", read, visited*chunkBytes)
					}
				}
				if mapped := n.History.MappedBytes(); mapped > aheadBytesMax {
					t.Fatalf("%d bytes are mapped at record %d", mapped, visited)
				}
				return true
			}
		})
		if err != nil || visited < chunks-1 || n.History.MappedBytes() != 0 {
			t.Fatalf("visited %d records, and kept %d bytes: %v", visited, n.History.MappedBytes(), err)
		}
	})
}
