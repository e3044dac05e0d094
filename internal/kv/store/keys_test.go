package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A keyedPair is a table beside its oracle: a plain tree of versions, of which every edit copies a path.
type keyedPair struct {
	table  keyTable
	oracle tree[*entry.KeyValue]
}

// keyPool returns keys that are prefixes of each other, or differ in one bit, early or late.
func keyPool(random *rand.Rand, n int) (pool [][]byte) {
	pieces, distinct := []string{"\x00", "\x01", "\x7f", "\x80", "\xff", "/registry/"}, map[string]bool{}
	for len(distinct) < n {
		var key strings.Builder
		for range random.IntN(7) {
			key.WriteString(pieces[random.IntN(len(pieces))])
		}
		distinct[key.String()] = true
	}
	for _, key := range slices.Sorted(maps.Keys(distinct)) {
		pool = append(pool, []byte(key))
	}
	return pool
}

func randomEdits(random *rand.Rand, pool [][]byte) (edits []keyEdit) {
	n := 1
	if random.IntN(8) == 0 {
		n = 1 + random.IntN([]int{3, 3, 30, 30, 30, 200, 200, 2 * walkEditsMin}[random.IntN(8)])
	}
	from, isRange, removeOneIn := random.IntN(len(pool)), random.IntN(2) == 0, []int{1, 2, 10, 1000, 1000}[random.IntN(5)]
	for i := range n {
		key := pool[(from+i)%len(pool)]
		if !isRange {
			key = pool[random.IntN(1+random.IntN(len(pool)))]
		}
		edits = append(edits, keyEdit{&entry.KeyValue{Key: key}, random.IntN(removeOneIn) == 0})
	}
	return edits
}

// with returns p after edits, and an error if the two do not report the same changes.
func (p keyedPair) with(edits []keyEdit) (keyedPair, error) {
	var got, want [][2]*entry.KeyValue
	p.oracle = p.oracle.with(slices.Clone(edits), byKey, func(old, kv *entry.KeyValue) { want = append(want, [2]*entry.KeyValue{old, kv}) })
	p.table.edit(lastKeyEdits(edits), 0, func(old, kv *entry.KeyValue) { got = append(got, [2]*entry.KeyValue{old, kv}) })
	if !slices.Equal(got, want) {
		return p, fmt.Errorf("%d edits reported other changes than the oracle's", len(edits))
	}
	return p, nil
}

func (p keyedPair) viewWith(edits []keyEdit) keyedPair {
	return keyedPair{oracle: p.oracle.with(slices.Clone(edits), byKey, nil), table: p.table.viewWith(edits)}
}

// check compares the two at some keys, and in the range between the first and the last of those.
func (p keyedPair) check(keys [][]byte) error {
	if p.table.len() != p.oracle.len() {
		return fmt.Errorf("%d keys, want %d", p.table.len(), p.oracle.len())
	}
	for _, key := range keys {
		want, _ := p.oracle.get(seekKey(key))
		if _, got := p.table.find(key); got != want {
			return fmt.Errorf("%q has version %p, want %p", key, got, want)
		}
		var one []*entry.KeyValue
		p.table.ascend(entry.RangeOf(key, nil), func(kv *entry.KeyValue) bool { one = append(one, kv); return true })
		if want == nil && len(one) > 0 || want != nil && !slices.Equal(one, []*entry.KeyValue{want}) {
			return fmt.Errorf("the range of %q alone has %v, want %p", key, one, want)
		}
		if got, want := p.table.rank(key), p.oracle.rank(seekKey(key)); got != want {
			return fmt.Errorf("%d keys are before %q, want %d", got, key, want)
		}
	}
	var got, want []*entry.KeyValue
	r := entry.KeyRange{Start: keys[0], End: keys[len(keys)-1]}
	p.table.ascend(r, func(kv *entry.KeyValue) bool { got = append(got, kv); return true })
	ascendKeys(p.oracle, r, func(kv *entry.KeyValue) bool { want = append(want, kv); return true })
	if !slices.Equal(got, want) {
		return fmt.Errorf("the %d versions in %q are not the oracle's %d", len(got), r, len(want))
	}
	return nil
}

func someKeys(random *rand.Rand, pool [][]byte) [][]byte {
	from := random.IntN(len(pool))
	return pool[from:min(from+1+random.IntN(20), len(pool))]
}

// Several goroutines write to the newest table, to old ones and to views of them, and read them all meanwhile.
// With one goroutine the run is the seed's alone.
func TestEveryKeyTableAgreesWithAPlainTreeWhateverIsWrittenLater(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			pool := keyPool(rand.New(rand.NewPCG(seed, 0)), []int{5, 300, 3000}[seed%3])
			var loaded []*entry.KeyValue
			for _, key := range pool[:len(pool)*int(seed/6)] {
				loaded = append(loaded, &entry.KeyValue{Key: key})
			}
			var mu sync.Mutex // guards all
			all := []keyedPair{{newKeyTable(loaded, 0), newTree(slices.Clone(loaded))}}
			work := func(random *rand.Rand, steps int) {
				for range steps {
					mu.Lock()
					newest, old := all[len(all)-1], all[len(all)-1-random.IntN(1+random.IntN(len(all)))]
					mu.Unlock()
					if random.IntN(100) == 0 {
						newest = old
					}
					next, err := newest.with(randomEdits(random, pool))
					mu.Lock()
					all = append(all, next)
					mu.Unlock()
					if random.IntN(20) == 0 {
						old = old.viewWith(randomEdits(random, pool)).viewWith(randomEdits(random, pool))
					}
					for _, err := range []error{err, next.check(someKeys(random, pool)), old.check(someKeys(random, pool))} {
						if err != nil {
							t.Error(err)
							return
						}
					}
				}
			}
			var workers sync.WaitGroup
			n := 1 + 2*(seed%2)
			for i := range n {
				workers.Go(func() { work(rand.New(rand.NewPCG(seed, 1+i)), 1500/int(n)) })
			}
			workers.Wait()
			for i := 0; i < len(all); i += 1 + len(pool)/30 {
				if err := all[i].check(pool); err != nil {
					t.Fatalf("table %d: %v", i, err)
				}
			}
		})
	}
}

// The table may lack some of the keys that are deleted, and have others between them.
func TestLongRangesAreDeletedWithOrWithoutGaps(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	pool := keyPool(random, 3*walkEditsMin)
	editsOf := func(keys [][]byte, remove bool) (edits []keyEdit) {
		gaps := []int{0, 0, 1, 50}[random.IntN(4)]
		for _, key := range keys {
			if random.IntN(len(keys)) >= gaps {
				edits = append(edits, keyEdit{&entry.KeyValue{Key: key}, remove})
			}
		}
		return edits
	}
	var p keyedPair
	for range 40 {
		from, end := max(0, random.IntN(walkEditsMin)-200), min(len(pool), len(pool)+200-random.IntN(walkEditsMin))
		full, errFilling := p.with(editsOf(pool, false))
		rest, err := full.with(editsOf(pool[from:end], true))
		if err := errors.Join(errFilling, err, full.check(pool), rest.check(pool)); err != nil {
			t.Fatal(err)
		}
		p = rest
	}
}

func TestReadersOfAStateSeeNoneOfTheWritesThatShareItsGeneration(t *testing.T) {
	const keys = 4
	l, states := newLeader(), make(chan *State, 64)
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for s := range states {
				for _, kv := range slices.Concat(allKeys(s), allKeys(s)) {
					if kv.ModRevision > s.Revision() || kv.ModRevision <= s.Revision()-keys || s.Get(kv.Key) != kv {
						t.Errorf("the state at %d has a version from %d", s.Revision(), kv.ModRevision)
					}
				}
			}
		})
	}
	for i := range 20_000 {
		l.do(put(fmt.Sprint(i%keys), "v"))
		states <- l.State
	}
	close(states)
	readers.Wait()
}

func TestATableCanBeWrittenToWhileItsSuccessorIsBeingMade(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	pool := keyPool(random, 300)
	for p := (keyedPair{}); p.table.len() < 150; {
		first, second := p, p
		edit := []keyEdit{{item: &entry.KeyValue{Key: pool[random.IntN(len(pool))]}}}
		first.oracle = p.oracle.with(edit, byKey, nil)
		var err error
		first.table.edit(edit, 0, func(_, _ *entry.KeyValue) { second, err = p.with(randomEdits(random, pool)) })
		if err := errors.Join(err, p.check(pool), first.check(pool), second.check(pool)); err != nil {
			t.Fatal(err)
		}
		p = first
	}
}

func liveBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestAStateTakesWhatItEstimatesAndAHeldOneNoMoreHoweverMuchIsWrittenLater(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for _, c := range []struct{ keys, hotKeys, keyBytes, valueBytes int }{
		{20_000, 20_000, 30, 200}, {20_000, 20_000, 10, 0}, {20_000, 1, 30, 200}, {200, 200, 20_000, 0},
	} {
		empty, l, value := liveBytes(), newLeader(), strings.Repeat("v", c.valueBytes)
		write := func(writes, keys int) {
			for i := range writes {
				l.do(put(fmt.Sprintf("%0*d", c.keyBytes, i%keys), value))
				l.records = nil
			}
		}
		write(c.keys, c.keys)
		write(c.keys/2, c.hotKeys)
		held, estimate := l.State, l.MemoryBytes()
		t.Logf("%+v: %d bytes of an estimated %d", c, liveBytes()-empty, estimate)
		if used := liveBytes() - empty; used > estimate*11/10 {
			t.Errorf("%+v: a state takes %d bytes, and estimates %d", c, used, estimate)
		}
		write(5*c.keys, c.hotKeys)
		l = nil
		if used := liveBytes() - empty; used > estimate*5/4 {
			t.Errorf("%+v: a held state of %d bytes keeps %d alive", c, estimate, used)
		}
		runtime.KeepAlive(held)
	}
}

func TestKeysThatComeAndGoUseTheSameSlotsAgain(t *testing.T) {
	l := newLeader()
	for i := range int64(300) {
		l.do(grant(i+1, 60))
		for j := range 1 + i%7 {
			l.do(putLeased(fmt.Sprint(i, j), "v", i+1))
		}
		l.do(Command{Kind: KindRevoke, Lease: i})
	}
	if l.keys.slots > 14 {
		t.Errorf("14 keys at a time took %d slots", l.keys.slots)
	}
}

// Keys and an end that share 19 KB would let one transaction have the leader compare 19 GB.
func TestAWalkDoesNotCompareEachKeyWithItsEnd(t *testing.T) {
	l := newLeader()
	var keys [][]byte
	for i := range 300 {
		key := fmt.Sprintf("k%03d", i)
		l.propose(Proposal{Command: put(key, "")})
		keys = append(keys, l.Get([]byte(key)).Key)
	}
	walked := 0
	l.keys.ascend(entry.KeyRange{Start: []byte("k050"), End: []byte("k250")}, func(*entry.KeyValue) bool {
		for _, key := range keys {
			key[0] = 'z' // which a walk that read the keys would take for its end
		}
		walked++
		return true
	})
	if walked != 200 {
		t.Errorf("it passed over %d keys of 200", walked)
	}
}
