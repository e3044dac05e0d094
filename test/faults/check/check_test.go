package check

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/test/faults/record"
)

const (
	a, b, leased = record.Registers + "a", "/b", "/leased"
	lease        = 7
)

// A story is a small honest run, with names for the parts that a test corrupts.
// Its times count seconds.
type story struct {
	record.Record
	history record.History

	put, swap, lostSwap, refused, read, pastRead, staleRead, failedSwap *record.Op
	renew, noSpace, compact, compactedRead                              *record.Op
	watch, compactedWatch                                               *record.Watch
}

func newStory() *story {
	// The store is full at revision 5 alone.
	s := &story{Record: record.Record{QuotaBytes: 100, ValueBytes: map[record.Digest]int{50: 100}}}
	a2 := record.KV{Key: a, Value: 20, Create: 2, Mod: 2, Version: 1}
	a3 := record.KV{Key: a, Value: 30, Create: 2, Mod: 3, Version: 2}
	b4 := record.KV{Key: b, Value: 40, Create: 4, Mod: 4, Version: 1}
	c4 := record.KV{Key: "/c", Value: 41, Create: 4, Mod: 4, Version: 1}
	l5 := record.KV{Key: leased, Value: 50, Create: 5, Mod: 5, Version: 1, Lease: lease}
	s.history = record.History{
		{Revision: 2, Epoch: 1, Changes: []record.KV{a2}, Previous: []record.KV{{}}},
		{Revision: 3, Epoch: 1, Changes: []record.KV{a3}, Previous: []record.KV{a2}},
		{Revision: 4, Epoch: 2, Changes: []record.KV{b4, c4}, Previous: []record.KV{{}, {}}},
		{Revision: 5, Epoch: 2, Changes: []record.KV{l5}, Previous: []record.KV{{}}},
		{Revision: 6, Epoch: 2, Changes: []record.KV{{Key: leased, Mod: 6}}, Previous: []record.KV{l5}},
		{Revision: 7, Epoch: 2, Changes: []record.KV{{Key: b, Mod: 7}}, Previous: []record.KV{b4}},
	}
	add := func(second time.Duration, outcome record.Outcome, op record.Op) *record.Op {
		op.Call, op.Return, op.Outcome = second*time.Second, second*time.Second+time.Millisecond, outcome
		op.Succeeded = outcome == record.Confirmed && op.Else == nil
		s.Ops = append(s.Ops, &op)
		return &op
	}
	getA := []record.Step{{Kind: record.Get, Range: record.Range{Key: a}}}
	s.put = add(1, record.Confirmed, record.Op{Kind: record.Put, Then: puts(a2), Revision: 2, Results: found()})
	s.swap = add(2, record.Confirmed, record.Op{Kind: record.Txn, If: []record.Compare{{Key: a, Mod: 2}}, Then: puts(a3), Revision: 3, Results: found(a2)})
	s.Depositions = []record.Deposition{{Epoch: 1, At: 3 * time.Second}}
	s.failedSwap = add(4, record.Confirmed, record.Op{Kind: record.Txn, If: s.swap.If, Then: puts(record.KV{Key: a, Value: 31}), Else: getA, Revision: 3, Results: found(a3)})
	s.read = add(5, record.Confirmed, record.Op{Kind: record.Get, Then: getA, Revision: 3, Results: found(a3)})
	s.pastRead = add(6, record.Confirmed, record.Op{Kind: record.Get, Then: getA, At: 2, Stale: true, Revision: 3, Results: found(a2)})
	s.staleRead = add(7, record.Confirmed, record.Op{Kind: record.Get, Then: getA, Stale: true, Revision: 2, Results: found(a2)})
	s.lostSwap = add(8, record.Unknown, record.Op{Kind: record.Txn, If: []record.Compare{{Key: b}}, Then: puts(b4, c4)})
	s.refused = add(9, record.Refused, record.Op{Kind: record.Put, Then: puts(record.KV{Key: b, Value: 42})})
	add(10, record.Confirmed, record.Op{Kind: record.Grant, Lease: lease, TTL: 3 * time.Second})
	add(11, record.Confirmed, record.Op{Kind: record.Put, Lease: lease, Then: puts(l5), Revision: 5, Results: found()})
	s.renew = add(12, record.Confirmed, record.Op{Kind: record.Renew, Lease: lease, TTL: 3 * time.Second})
	s.noSpace = add(13, record.Refused, record.Op{Kind: record.Put, Then: puts(record.KV{Key: "/d", Value: 51}), NoSpace: true})
	add(16, record.Unknown, record.Op{Kind: record.Delete, Then: []record.Step{{Kind: record.Delete, Range: record.Range{Key: b}}}})
	s.compact = add(20, record.Confirmed, record.Op{Kind: record.Compact, At: 3})
	s.compactedRead = add(21, record.Compacted, record.Op{Kind: record.Get, Then: getA, At: 2})

	s.watch = &record.Watch{Range: record.Range{Key: "/", End: "0"}, Start: 3, Previous: true}
	for i, second := range []time.Duration{3, 9, 12, 16, 17} {
		commit, d := s.history[i+1], record.Delivery{At: second * time.Second}
		for j, kv := range commit.Changes {
			d.Events = append(d.Events, record.Event{Revision: kv.Mod, KV: kv.Digest(), Previous: commit.Previous[j].Digest()})
		}
		s.watch.Deliveries = append(s.watch.Deliveries, d)
	}
	s.compactedWatch = &record.Watch{Range: record.Range{Key: a}, Start: 2, Doomed: true, Deliveries: []record.Delivery{{At: 22 * time.Second, Compacted: 3}}}
	s.Watches = []*record.Watch{s.watch, s.compactedWatch}
	return s
}

func puts(kvs ...record.KV) (steps []record.Step) {
	for _, kv := range kvs {
		steps = append(steps, record.Step{Kind: record.Put, Range: record.Range{Key: kv.Key}, Value: kv.Value, Lease: kv.Lease})
	}
	return steps
}

func found(kvs ...record.KV) []record.Result {
	return []record.Result{{KVs: kvs, Count: int64(len(kvs))}}
}

// tell inserts a delivery in the watch.
func (s *story) tell(i int, d record.Delivery) {
	d.At = s.watch.Deliveries[i-1].At
	s.watch.Deliveries = slices.Insert(s.watch.Deliveries, i, d)
}

func TestHonestRunBreaksNoPromise(t *testing.T) {
	if s := newStory(); Run(s.Record, s.history) != nil {
		t.Error(Run(s.Record, s.history))
	}
}

// lies holds, for each promise, ways to break it.
var lies = map[string]map[string]func(*story){
	"the history is sound": {
		"a gap":                  func(s *story) { s.history = slices.Delete(s.history, 2, 3) },
		"an epoch goes back":     func(s *story) { s.history[3].Epoch = 1 },
		"a wrong previous value": func(s *story) { s.history[1].Previous[0].Value++ },
	},
	"confirmed writes are kept": {
		"the tail is lost":             func(s *story) { s.history = s.history[:3] },
		"a write is overwritten":       func(s *story) { s.history[1].Changes[0].Value++ },
		"a revision is given twice":    func(s *story) { s.Ops = append(s.Ops, new(*s.swap)) },
		"a false value compare passes": func(s *story) { s.swap.If = []record.Compare{{Key: a, Mod: 2, Value: s.swap.Then[0].Value}} },
		"a false compare passes":       func(s *story) { s.swap.If = []record.Compare{{Key: a, Mod: 1}} },
		"resolved to the wrong revision": func(s *story) {
			s.lostSwap.Resolved, s.lostSwap.Outcome, s.lostSwap.Revision = true, record.Confirmed, 3
		},
	},
	"writes apply whole and once": {
		"half a transaction": func(s *story) { s.history[2].Changes = s.history[2].Changes[:1] },
		"a write in doubt applies twice": func(s *story) {
			s.put.Outcome, s.put.Results = record.Unknown, nil
			again := record.KV{Key: a, Value: 20, Create: 2, Mod: 8, Version: 3}
			s.history = append(s.history, record.Commit{Revision: 8, Epoch: 2, Changes: []record.KV{again}, Previous: s.history[1].Changes})
		},
		"a write in doubt ignores its compare": func(s *story) { s.lostSwap.If[0].Mod = 1 },
		"a key vanishes":                       func(s *story) { s.history[5].Changes[0].Key = "/c" },
	},
	"refusals are true": {
		"a refused write applies":  func(s *story) { s.lostSwap.Outcome = record.Refused },
		"a failed compare applies": func(s *story) { s.history[1].Changes[0].Value = 31 },
	},
	"answers match the history": {
		"a wrong value":                 func(s *story) { s.read.Results = s.pastRead.Results },
		"a wrong past value":            func(s *story) { s.pastRead.Results = s.read.Results },
		"a wrong count":                 func(s *story) { s.read.Results[0].Count++ },
		"no results":                    func(s *story) { s.failedSwap.Results = nil },
		"a true value compare fails":    func(s *story) { s.failedSwap.If = []record.Compare{{Key: a, Value: s.swap.Then[0].Value}} },
		"a true compare fails":          func(s *story) { s.failedSwap.If = []record.Compare{{Key: a, Mod: 3}} },
		"a revision that was then lost": func(s *story) { s.staleRead.Revision = 8 },
	},
	"order respects real time": {
		"a stale read":                   func(s *story) { s.staleRead.Stale = false },
		"a write slips into the past":    func(s *story) { s.put.Call, s.put.Return = 3*time.Second, 4*time.Second },
		"an event before its write":      func(s *story) { s.lostSwap.Call = 10 * time.Second },
		"a read behind a watcher":        func(s *story) { s.read.Call, s.read.Return = 10*time.Second, 11*time.Second },
		"a known revision is the future": func(s *story) { s.compactedRead.Outcome = record.Future },
	},
	"registers are linearizable": {
		"a stale read under a fresh revision": func(s *story) { s.read.Results = s.pastRead.Results },
		"a lost update":                       func(s *story) { s.swap.Results = found() },
	},
	"watches are exact": {
		"a missing event":      func(s *story) { s.watch.Deliveries = slices.Delete(s.watch.Deliveries, 2, 3) },
		"a missing first one":  func(s *story) { s.watch.Start = 2 },
		"one before the start": func(s *story) { s.watch.Start = 4 },
		"a repeat":             func(s *story) { s.tell(2, s.watch.Deliveries[1]) },
		"two swapped":          func(s *story) { slices.Reverse(s.watch.Deliveries[1].Events) },
		"one out of range":     func(s *story) { s.watch.Key = "/c" },
		"a wrong value":        func(s *story) { s.watch.Deliveries[0].Events[0].KV++ },
		"no previous value":    func(s *story) { s.watch.Deliveries[0].Events[0].Previous = 0 },
		"a transaction is split": func(s *story) {
			events := s.watch.Deliveries[1].Events
			s.watch.Deliveries[1].Events = events[:1]
			s.tell(2, record.Delivery{Events: events[1:]})
		},
		"progress ahead of an event": func(s *story) { s.tell(1, record.Delivery{Progress: 4}) },
		"progress goes back":         func(s *story) { s.tell(2, record.Delivery{Progress: 3}) },
	},
	"compaction is explicit": {
		"a compacted read is answered": func(s *story) { s.pastRead.Stale, s.pastRead.Call = false, 21*time.Second },
		"a kept revision is refused":   func(s *story) { s.compactedRead.At = 3 },
		"a compacted watch is silent":  func(s *story) { s.compactedWatch.Deliveries = nil },
		"a kept start is refused":      func(s *story) { s.compactedWatch.Start = 3 },
		"a refused compaction applies": func(s *story) { s.compact.Outcome = record.Refused },
	},
	"key leases last": {
		"a renewal is forgotten": func(s *story) { s.watch.Deliveries[3].At = 14 * time.Second },
		"a live lease is denied": func(s *story) { s.renew.Outcome = record.NoLease },
		"a key outlives revocation": func(s *story) {
			s.renew.Kind, s.renew.TTL, s.renew.Revision = record.Revoke, 0, 5
		},
	},
	"the quota is kept": {
		"a full store grows":         func(s *story) { s.QuotaBytes = 1 },
		"refused before it is full":  func(s *story) { s.refused.NoSpace = true },
		"refused once there is room": func(s *story) { s.noSpace.Call, s.noSpace.Return = 18*time.Second, 19*time.Second },
		"a deletion is refused":      func(s *story) { s.noSpace.Then[0].Kind = record.Delete },
	},
	"deposed leaders commit nothing": {
		"it commits on waking": func(s *story) { s.history[2].Epoch = 1 },
	},
}

func TestEachLieIsCaughtByThePromiseThatItBreaks(t *testing.T) {
	for _, promise := range promises {
		if len(lies[promise.name]) == 0 {
			t.Errorf("nothing shows that %q can fail", promise.name)
		}
		for name, lie := range lies[promise.name] {
			s := newStory()
			lie(s)
			violations := Run(s.Record, s.history)
			if !slices.ContainsFunc(violations, func(v Violation) bool { return v.Promise == promise.name }) {
				t.Errorf("%q missed %q; the violations were %v", promise.name, name, violations)
			}
		}
	}
}
