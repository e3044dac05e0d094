package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/kv/limit"
)

// Keys are put, moved and deleted at random, in and between all parts of the reserve, while the store stays full.
func TestNoWritesTakeAFullStoreBeyondItsReserve(t *testing.T) {
	reserves := map[string]int64{"a/": 3000, "a/inner/": 1000, "b/": 500}
	homes := []string{"", "a/", "a/inner/", "b/"}
	for seed := range uint64(20) {
		random, l, q := rand.New(rand.NewPCG(seed, 0)), newLeader(), Quota{Bytes: 1000}
		l.follows(t, q, limitStep{"a lease", grant(10, 60), "ok"}, limitStep{"most", ofSize("junk/1", 900), "ok"}, limitStep{"the rest", ofSize("junk/2", 900), "ok"})
		for prefix, bytes := range reserves {
			l.follows(t, q, limitStep{"a reserve", limiting(prefix, limit.Reserve, bytes, 0), "ok"})
		}
		full, added := l.Bytes(), 0
		for step := range 500 {
			var ops []Command
			onlyDeletes := true
			for n := range 1 + random.IntN(3) {
				key, value := fmt.Sprint(homes[random.IntN(len(homes))], n, "-", random.IntN(3), "/a"), strings.Repeat("x", random.IntN(600))
				op := random.IntN(3)
				ops, onlyDeletes = append(ops, []Command{deleting(key), put(key, value), putLeased(key, value, 10)}[op]), onlyDeletes && op == 0
			}
			before := l.Bytes()
			if got := l.outcome(q, together(ops...)); onlyDeletes && got != "ok" {
				t.Fatalf("seed %d, step %d: a deletion gets %s", seed, step, got)
			} else if l.Bytes() > before {
				added++
			}
			held := map[string]int64{} // by the innermost home, and without the places
			for _, kv := range allKeys(l.State) {
				if key := string(kv.Key); kv.Lease == 0 {
					held[key[:strings.LastIndex(key[:len(key)-2], "/")+1]] += keyValueBytes(kv)
				}
			}
			over := func(bytes int64, prefix string) int64 { return max(bytes-reserves[prefix], 0) }
			if held[""]+over(held["a/"], "a/")+over(held["a/inner/"], "a/")+over(held["b/"], "b/") > full {
				t.Fatalf("seed %d, step %d: a store that was full at %d bytes holds %v", seed, step, full, held)
			}
		}
		if added < 20 {
			t.Errorf("seed %d: the reserve took only %d writes", seed, added)
		}
	}
}

func TestRoomThatIsFreedOutsideTheReservePaysForAnyKey(t *testing.T) {
	l, q := newLeader(), Quota{Bytes: 1000}
	l.follows(t, Quota{}, limitStep{"a reserve", limiting("r/", limit.Reserve, 10, 0), "ok"},
		limitStep{"far beyond it", ofSize("r/1", 2000), "ok"}, limitStep{"another key", ofSize("junk", 500), "ok"})
	l.follows(t, q, limitStep{"too much", together(deleting("junk"), ofSize("r/2", 501)), NoSpace.Error()},
		limitStep{"no more than is freed", together(deleting("junk"), ofSize("r/2", 500)), "ok"})
}

func TestNobodyElseUsesUpTheMemoryOfAReservedPrefix(t *testing.T) {
	q := Quota{MemoryBytes: 1 << 20}
	fill := func(l *leader, next func(i int) Command) {
		for i := 0; l.outcome(q, next(i)) == "ok"; i++ {
		}
	}
	keysUnder := func(prefix string) func(int) Command {
		return func(i int) Command { return put(fmt.Sprint(prefix, i), "") }
	}
	for name, c := range map[string]struct {
		held  int // keys of the prefix, from before the store was full
		other func(i int) Command
	}{
		"locks":           {1000, func(i int) Command { return putLeased(fmt.Sprint("lock/", i, "/a"), "", 10) }},
		"leases":          {1000, func(i int) Command { return grant(int64(100+i), 60) }},
		"another reserve": {10, keysUnder("other/")},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeader()
			l.follows(t, q, limitStep{"a lease", grant(10, 60), "ok"},
				limitStep{"a reserve", limiting("mine/", limit.Reserve, 1<<20, 0), "ok"}, limitStep{"another", limiting("other/", limit.Reserve, 1<<20, 0), "ok"})
			for i := range c.held {
				l.follows(t, q, limitStep{"an early key", keysUnder("mine/early/")(i), "ok"})
			}
			fill(l, keysUnder("junk/"))
			fill(l, c.other)
			for i := range 20 {
				l.follows(t, q, limitStep{"a reserved key", keysUnder("mine/")(i), "ok"})
			}
			fill(l, keysUnder("other/more/"))
			if fill(l, keysUnder("mine/more/")); !q.admitsUsers(l.State) {
				t.Errorf("the reserve has taken the memory to %.3f of its bound, which leaves root no room", q.Used(l.State))
			}
		})
	}
}
