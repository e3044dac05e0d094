package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"weak"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A stockedLog is a leader's states, and beside each the one that a Stock made of the same entries.
type stockedLog struct{ plain, stocked []*State }

// newStockedLog plays runs of updates among other commands, and now and then goes back to an earlier state.
func newStockedLog(t *testing.T, seed uint64) (log stockedLog) {
	l, random := newLeader(), rand.New(rand.NewPCG(seed, 0))
	stock := Stock{Stock: entry.Stock{Neighbours: entry.NeighboursMax}, SpareBytes: int64(seed%2) << 20}
	state := Empty()
	var series []entry.Record
	longest := 0
	endSeries := func(last *State) {
		for n := 1; n < len(series); n++ {
			log.stocked = append(log.stocked, last.Before(series, n))
			if keys := last.KeySet().Before(len(series) - n).State(); keys.Get(series[n].Changes[0].Key) != series[n].Previous[0] || keys.Revision() != series[n-1].Revision {
				t.Fatalf("seed %d: the keys before %v are wrong", seed, series[n].Position)
			}
		}
		if len(series) > 0 {
			log.stocked, longest, series = append(log.stocked, last), max(longest, len(series)), nil
		}
	}
	for i := range 4000 {
		key := fmt.Sprint(random.IntN(600))
		if i < 600 {
			key = fmt.Sprint(i)
		}
		c := put(key, strings.Repeat(key, random.IntN(200)))
		switch n := random.IntN(200); {
		case n == 0:
			c = DeleteRange(&pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(key + "9")})
		case n == 1:
			c = grant(int64(i+1), 60)
		case n == 2 && i > 100:
			stock.Seal()
			endSeries(state)
			earlier := len(log.plain) - 1 - random.IntN(40)
			l.State, state = log.plain[earlier], log.stocked[earlier]
		}
		l.records = nil
		l.pass(random.Int64N(2))
		l.propose(Proposal{Command: c, ID: l.newID(i)})
		for _, want := range l.records {
			next, got := stock.Apply(state, want.Entry)
			if next != state {
				endSeries(state)
			}
			if !slices.EqualFunc(got.Previous, want.Previous, (*entry.KeyValue).Equal) {
				t.Fatalf("seed %d: entry %v replaced %v, not %v", seed, want.Position, got.Previous, want.Previous)
			}
			log.plain, state, series = append(log.plain, l.State), next, append(series, got)
		}
	}
	if endSeries(state); longest < 50 {
		t.Fatalf("seed %d: the longest series has %d entries", seed, longest)
	}
	return log
}

// numbersOf returns every number in a state, whichever it has by now, but for those that tell how it is laid out.
func numbersOf(s *State) (numbers []string) {
	var walk func(path string, v reflect.Value)
	walk = func(path string, v reflect.Value) {
		switch {
		case path == ".keys" || path == ".requests.open.from" || path == ".requests.open.to":
		case v.Kind() == reflect.Struct:
			for i := range v.NumField() {
				walk(path+"."+v.Type().Field(i).Name, v.Field(i))
			}
		case v.CanInt() || v.CanUint():
			numbers = append(numbers, fmt.Sprint(path, v))
		}
	}
	walk("", reflect.ValueOf(*s))
	return numbers
}

func TestAStocksStatesAreAndStayWhatApplyMakes(t *testing.T) {
	all := func(s *State) (kvs []*entry.KeyValue) {
		s.keys.ascend(entry.KeyRange{}, func(kv *entry.KeyValue) bool { kvs = append(kvs, kv); return true })
		return kvs
	}
	for seed := range uint64(2) {
		log := newStockedLog(t, seed)
		runtime.GC()
		for i, got := range log.stocked {
			want := log.plain[i]
			if !slices.Equal(numbersOf(got), numbersOf(want)) ||
				i%7 == 0 && (!slices.EqualFunc(all(got), all(want), (*entry.KeyValue).Equal) || !bytes.Equal(got.AppendMeta(nil), want.AppendMeta(nil))) {
				t.Fatalf("seed %d: the states at %v differ", seed, want.Position())
			}
		}
	}
}

func TestAStocksStateKeepsAliveNoOthersKeys(t *testing.T) {
	type keys struct {
		versions weak.Pointer[generation]
		order    weak.Pointer[node[slot]]
	}
	var all []keys
	var held []*State
	for i, s := range newStockedLog(t, 3).stocked {
		all = append(all, keys{weak.Make(s.keys.versions.generation), weak.Make(s.keys.order.root)})
		if i%97 == 0 {
			held = append(held, s)
		}
	}
	runtime.GC()
	for i, k := range all {
		g, root := k.versions.Value(), k.order.Value()
		if g != nil && !slices.ContainsFunc(held, func(s *State) bool { return s.keys.versions.generation == g }) ||
			root != nil && !slices.ContainsFunc(held, func(s *State) bool { return s.keys.order.root == root }) {
			t.Fatalf("the keys of state %d are still alive", i)
		}
	}
}
