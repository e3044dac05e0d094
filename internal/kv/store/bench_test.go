package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

const benchKeys = 600_000

// BenchmarkSwap is a leader's work, and then a follower's, for a compare-and-set of a random key under a request id.
func BenchmarkSwap(b *testing.B) {
	for _, role := range []string{"leader", "follower"} {
		b.Run(role, func(b *testing.B) {
			const batch = 256
			l, keys, value := newLeader(), manyKeys(benchKeys, make([]byte, 200), 0), make([]byte, 200)
			l.load(scattered(keys))
			for _, kv := range keys {
				l.Get(kv.Key)
			}
			revisions, chosen := make([]int64, benchKeys), make([]int, batch)
			proposals, entries := make([]*Proposal, batch), make([]*entry.Entry, batch)
			for i := range proposals {
				proposals[i] = &Proposal{Command: swap(nil, 0, value)}
			}
			var operands Operands
			stock := Stock{Stock: entry.Stock{Neighbours: entry.NeighboursMax}}
			b.ReportAllocs()
			b.ResetTimer()
			for n := 0; n < b.N; n += batch {
				b.StopTimer()
				l.pass(0)
				after := l.Position()
				for i := range proposals {
					chosen[i] = rand.N(benchKeys)
					kv, txn := keys[chosen[i]], proposals[i].Command.Txn
					key := slices.Clone(kv.Key)
					txn.Compare[0].Key, txn.Success[0].GetRequestPut().Key = key, key
					txn.Compare[0].TargetUnion.(*pb.Compare_ModRevision).ModRevision = max(revisions[chosen[i]], 1)
					revisions[chosen[i]], proposals[i].ID = l.Revision()+int64(i)+1, l.newID(n+i)
					if role == "follower" {
						fx := effects{id: proposals[i].ID, verdict: Result{Revision: after.Revision, Wrote: true, Succeeded: true}}
						change := entry.KeyValue{Key: key, Value: entry.ValueOf(value), CreateRevision: 1, Version: 2}
						entries[i] = entry.Next(after, l.epoch, l.now, entry.Body{Changes: []entry.KeyValue{change}, Effects: fx.append(nil)})
						after = entries[i].Position
					}
				}
				b.StartTimer()
				for i, e := range entries {
					if i%prefetchBatch == 0 {
						prefetcher := l.Prefetcher()
						if role == "leader" {
							prefetcher.Proposals(proposals[i : i+prefetchBatch])
						} else {
							prefetcher.Entries(entries[i : i+prefetchBatch])
						}
						prefetcher.Flush()
					}
					if role == "leader" {
						_, body := l.DecideWithin(Quota{MemoryBytes: 1 << 40}, &operands, *proposals[i], l.now)
						e = stock.Next(l.Position(), l.epoch, l.now, body, nil)
					}
					l.State, _ = stock.Apply(l.State, e)
				}
			}
		})
	}
}

// BenchmarkManyPuts is a leader's work for a transaction of 128 puts to random keys.
func BenchmarkManyPuts(b *testing.B) {
	l, keys := newLeader(), manyKeys(benchKeys, make([]byte, 64), 0)
	l.load(scattered(keys))
	for _, kv := range keys {
		l.Get(kv.Key)
	}
	c := Command{Kind: KindTxn, Txn: new(pb.TxnRequest)}
	for range 128 {
		c.Txn.Success = append(c.Txn.Success, put("", "value").Txn.Success...)
	}
	for b.Loop() {
		for _, op := range c.Txn.Success {
			op.GetRequestPut().Key = keys[rand.N(benchKeys)].Key
		}
		l.do(c)
		l.records = l.records[:0]
	}
}

// BenchmarkRangeOfOneKey is a read of a random key.
func BenchmarkRangeOfOneKey(b *testing.B) {
	l, keys := newLeader(), manyKeys(benchKeys, make([]byte, 64), 0)
	l.load(scattered(keys))
	for _, kv := range keys {
		l.Get(kv.Key)
	}
	for b.Loop() {
		_ = l.Ascend(entry.RangeOf(keys[rand.N(benchKeys)].Key, nil), func(*entry.KeyValue) bool { return true })
	}
}

// BenchmarkLeasedPut is a leader's work for a put of a random key under its own lease, with a value of another size.
func BenchmarkLeasedPut(b *testing.B) {
	const leases = 12_000
	l, keys := newLeader(), manyKeys(benchKeys, make([]byte, 64), leases)
	for id := range int64(leases) {
		l.do(grant(id+1, 60))
	}
	l.load(scattered(keys))
	for _, kv := range keys {
		l.Get(kv.Key)
	}
	value := make([]byte, 200)
	for b.Loop() {
		kv := keys[rand.N(benchKeys)]
		l.do(Put(&pb.PutRequest{Key: kv.Key, Value: value[:rand.N(len(value))], Lease: kv.Lease}))
		l.records = l.records[:0]
	}
}

// BenchmarkUndo rebuilds a state that is 256 updates old.
func BenchmarkUndo(b *testing.B) {
	l, keys := newLeader(), manyKeys(benchKeys, make([]byte, 64), 0)
	l.load(scattered(keys))
	for range 256 {
		l.do(Put(&pb.PutRequest{Key: keys[rand.N(benchKeys)].Key}))
	}
	for b.Loop() {
		l.Undo(l.records)
	}
}

// BenchmarkApplyRun is a restore's work for entries that create every key, and then for ones that update every key.
func BenchmarkApplyRun(b *testing.B) {
	keys, runs, after := manyKeys(benchKeys, make([]byte, 64), 0), [2]*Run{}, entry.Origin
	for i := range runs {
		runs[i] = NewShortRun(after)
		for part := range slices.Chunk(keys, 1000) {
			var body entry.Body
			for _, kv := range part {
				body.Changes = append(body.Changes, *kv)
			}
			runs[i].Add(entry.Next(runs[i].Last(), 1, entry.Stamp{}, body))
		}
		runs[i].Sort()
		after = runs[i].Last()
	}
	for b.Loop() {
		Empty().ApplyRun(runs[0]).ApplyRun(runs[1])
	}
}

// BenchmarkAscend passes over every key.
func BenchmarkAscend(b *testing.B) {
	l := newLeader()
	l.load(scattered(manyKeys(benchKeys, make([]byte, 64), 0)))
	for b.Loop() {
		_ = l.Ascend(entry.KeyRange{End: []byte("~")}, func(*entry.KeyValue) bool { return true })
	}
}

// BenchmarkCreateAndDelete is a leader's work for a new key in a random place, and for its deletion.
func BenchmarkCreateAndDelete(b *testing.B) {
	l, keys := newLeader(), manyKeys(benchKeys, make([]byte, 64), 0)
	l.load(scattered(keys))
	for b.Loop() {
		key := append(slices.Clip(keys[rand.N(benchKeys)].Key), 'x')
		l.do(Put(&pb.PutRequest{Key: key}))
		l.do(DeleteRange(&pb.DeleteRangeRequest{Key: key}))
		l.records = l.records[:0]
	}
}

// scattered returns copies of keys that lie in memory as writes leave them, in no order.
func scattered(keys []*entry.KeyValue) []*entry.KeyValue {
	copies := make([]*entry.KeyValue, len(keys))
	for _, i := range rand.Perm(len(keys)) {
		copies[i] = keys[i].Unloaded()
	}
	return copies
}

// BenchmarkStaleID looks for an id whose sender last saw the oldest revision.
func BenchmarkStaleID(b *testing.B) {
	l := newLeader()
	for i := range requestsKept {
		l.requests.add(dedupRecord{nonce: l.newID(i).Nonce, revision: int64(i + 1)})
	}
	for i := requestsKept; b.Loop(); i++ {
		l.requests.find(l.newID(i))
	}
}

func BenchmarkCount(b *testing.B) {
	l, keys := newLeader(), manyKeys(benchKeys, nil, 0)
	l.load(keys)
	for b.Loop() {
		_, _ = l.Count(entry.KeyRange{Start: keys[rand.N(benchKeys/2)].Key, End: keys[benchKeys/2+rand.N(benchKeys/2)].Key})
	}
}

// BenchmarkLoad loads the worst case: every key leased, and a full request table.
func BenchmarkLoad(b *testing.B) {
	l, keys := newLeader(), manyKeys(benchKeys, nil, 12_000)
	for i := range requestsKept {
		l.requests.add(dedupRecord{nonce: l.newID(i).Nonce, revision: 1})
	}
	meta := l.AppendMeta(nil)
	for b.Loop() {
		if _, err := Load(meta, [][]*entry.KeyValue{keys}); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(meta)), "meta-bytes")
}

// BenchmarkRenew renews a hundred of 12,000 leases.
func BenchmarkRenew(b *testing.B) {
	const leases = 12_000
	l := newLeader()
	for id := range int64(leases) {
		l.do(grant(id+1, 60))
	}
	ids := make([]int64, 100)
	c := renew(ids...)
	for b.Loop() {
		for i := range ids {
			ids[i] = 1 + rand.Int64N(leases)
		}
		l.now.Clock++
		l.do(c)
		l.records = l.records[:0]
	}
}

// BenchmarkDeleteAll is a leader's work for one deletion of every key.
func BenchmarkDeleteAll(b *testing.B) {
	for name, c := range map[string]Command{
		"range": DeleteRange(&pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}),
		"lease": {Kind: KindRevoke, Lease: 1},
	} {
		b.Run(name, func(b *testing.B) {
			l := newLeader()
			l.do(grant(1, 60))
			l.load(manyKeys(benchKeys, []byte("v"), int(c.Lease)))
			b.ReportAllocs()
			for full := l.State; b.Loop(); l.State, l.records = full, nil {
				if l.do(c); l.Keys() != 0 {
					b.Fatalf("%d keys are left", l.Keys())
				}
			}
		})
	}
}

// BenchmarkApplyAfterTruncation applies an entry to a state that already has a successor, late in a generation.
func BenchmarkApplyAfterTruncation(b *testing.B) {
	l, keys := newLeader(), manyKeys(benchKeys, make([]byte, 64), 0)
	l.load(scattered(keys))
	for range benchKeys / 10 {
		l.do(Put(&pb.PutRequest{Key: keys[rand.N(benchKeys)].Key}))
	}
	_, body := l.decide(Proposal{Command: put("key", "")})
	e := entry.Next(l.Position(), l.epoch, l.now, *body)
	l.Apply(e)
	for b.Loop() {
		l.Apply(e)
	}
}
