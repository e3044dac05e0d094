package peers_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/history/peers"
)

const (
	ms         = time.Millisecond
	valueBytes = 64 << 10
)

var stock = [...][]byte{bytes.Repeat([]byte{1}, valueBytes), bytes.Repeat([]byte{2}, valueBytes), bytes.Repeat([]byte{3}, valueBytes)}

func valueOf(revision int64) []byte { return stock[revision%int64(len(stock))] }

func versions(n int) (kvs []*entry.KeyValue) {
	for revision := int64(n); revision > 0; revision-- {
		kvs = append(kvs, (&entry.KeyValue{Version: 1, ModRevision: revision, Value: entry.ValueAt(0, valueOf(revision))}).Unloaded())
	}
	return kvs
}

// A node answers after a while, with what give makes of each revision.
type node struct {
	name      string
	takes     time.Duration
	give      func(revision int64) []byte // nil if it is down
	questions atomic.Int64
}

type nodes []*node

func (all nodes) Names() (names []string) {
	for _, n := range all {
		names = append(names, n.name)
	}
	return names
}

func (all nodes) Values(ctx context.Context, name string, kvs []*entry.KeyValue) (values [][]byte, _ error) {
	n := all[slices.Index(all.Names(), name)]
	n.questions.Add(1)
	if err := wait.Sleep(ctx, n.takes); err != nil || n.give == nil {
		return nil, errors.New("no answer")
	}
	for _, kv := range kvs {
		values = append(values, n.give(kv.ModRevision))
	}
	return values, nil
}

func (all nodes) fetcher() *peers.Fetcher { return peers.New(all, slog.New(slog.DiscardHandler)) }

// fetch checks every value, and returns how many came and how long that took.
func fetch(t *testing.T, f *peers.Fetcher, manner peers.Manner, kvs []*entry.KeyValue) (int, time.Duration) {
	began, times := time.Now(), make([]atomic.Int64, len(kvs))
	rest := f.Fetch(t.Context(), manner, kvs, func(i int, value []byte) {
		if times[i].Add(1); !bytes.Equal(value, valueOf(kvs[i].ModRevision)) {
			t.Errorf("the value of revision %d is wrong", kvs[i].ModRevision)
		}
	})
	came := 0
	for i := range kvs {
		if n := times[i].Load(); n > 1 || (n == 1) != (rest[i] == nil) {
			t.Errorf("value %d came %d times, and %v is left", i, n, rest[i])
		}
		came += int(times[i].Load())
	}
	return came, time.Since(began)
}

func TestABadPeerCostsLittleTimeAndOnlyOnce(t *testing.T) {
	for name, bad := range map[string]*node{
		"silent":    {takes: time.Hour, give: valueOf},
		"slow":      {takes: 500 * ms, give: valueOf},
		"down":      {takes: ms},
		"wrong":     {takes: ms, give: func(revision int64) []byte { return valueOf(revision + 1) }},
		"cut short": {takes: ms, give: func(revision int64) []byte { return valueOf(revision)[1:] }},
	} {
		t.Run(name, func(t *testing.T) {
			for count, limit := range map[int]time.Duration{1: 11 * ms, 100: 101 * ms} {
				synctest.Test(t, func(t *testing.T) {
					bad.name = "bad"
					f := nodes{bad, {name: "good", takes: ms, give: valueOf}}.fetcher()
					for _, limit := range []time.Duration{limit, ms} {
						if came, took := fetch(t, f, peers.Hurried, versions(count)); came != count || took > limit {
							t.Errorf("%d of %d values came in %v", came, count, took)
						}
					}
				})
			}
		})
	}
}

func TestOnlyAPatientCallerWaitsForAPeerThatIsFarTooSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := &node{name: "slow", takes: 4 * time.Second, give: valueOf}
		f := nodes{slow}.fetcher()
		for _, limit := range []time.Duration{time.Second, 0} {
			if came, took := fetch(t, f, peers.Hurried, versions(1)); came != 0 || took > limit {
				t.Errorf("%d values came in %v", came, took)
			}
		}
		if came, _ := fetch(t, f, peers.Patient, versions(1)); came != 1 {
			t.Error("a patient caller got nothing")
		}
		time.Sleep(2 * time.Second)
		synctest.Wait()
		slow.takes = ms
		if came, _ := fetch(t, f, peers.Hurried, versions(1)); came != 1 {
			t.Error("the peer is not asked again")
		}
	})
}

func TestCallersThatWantOneValueShareAFewQuestions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		only := &node{name: "only", takes: ms, give: valueOf}
		f, kvs := nodes{only}.fetcher(), versions(5)
		var callers sync.WaitGroup
		for i := range 1000 {
			callers.Go(func() {
				if came, took := fetch(t, f, peers.Hurried, kvs[i%5:][:1]); came != 1 || took > 2*ms {
					t.Errorf("%d values came in %v", came, took)
				}
			})
		}
		if callers.Wait(); only.questions.Load() > 8 {
			t.Errorf("there were %d questions", only.questions.Load())
		}
	})
}

func TestBulkWorkGoesSideBySideAndHoldsUpNoSmallCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		half := func(parity int64) func(int64) []byte {
			return func(revision int64) []byte { return map[int64][]byte{parity: valueOf(revision)}[revision%2] }
		}
		f := nodes{{name: "a", takes: 2 * ms, give: half(0)}, {name: "b", takes: 2 * ms, give: half(1)}}.fetcher()
		var bulk sync.WaitGroup
		bulk.Go(func() {
			if came, took := fetch(t, f, peers.Hurried, versions(1024)); came != 1024 || took > 32*ms {
				t.Errorf("%d values of 64 MiB came in %v", came, took)
			}
		})
		time.Sleep(5 * ms)
		if came, took := fetch(t, f, peers.Hurried, versions(2)); came != 2 || took > 4*ms {
			t.Errorf("%d values came in %v", came, took)
		}
		bulk.Wait()
	})
}

func TestALargeFillIsLeftToTheBucketIfThePeersHaveNothingOrASlowDisk(t *testing.T) {
	for name, c := range map[string]struct {
		*node
		limit time.Duration
	}{
		"nothing":   {&node{takes: 10 * ms, give: func(int64) []byte { return nil }}, 50 * ms},
		"slow disk": {&node{takes: 900 * ms, give: valueOf}, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if _, took := fetch(t, nodes{c.node}.fetcher(), peers.Hurried, versions(8192)); took > c.limit {
					t.Errorf("it took %v", took)
				}
			})
		})
	}
}

func TestASlowLinkSoonCarriesEachAnswerOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := &node{name: "a", takes: 80 * ms, give: valueOf}, &node{name: "b", takes: 80 * ms, give: valueOf}
		f := nodes{a, b}.fetcher()
		for range 100 {
			fetch(t, f, peers.Hurried, versions(1))
		}
		if asked := a.questions.Load() + b.questions.Load(); asked > 105 {
			t.Errorf("there were %d questions", asked)
		}
	})
}
