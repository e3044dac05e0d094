package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

const benchKeys = 600_000

// BenchmarkSwap is a leader's work for a compare-and-set of a random key, with a
// small value, so that copying it doesn't hide the store's own cost.
func BenchmarkSwap(b *testing.B) {
	for _, name := range []string{"anonymous", "identified"} {
		b.Run(name, func(b *testing.B) {
			l, keys := newLeader(), manyKeys(benchKeys, make([]byte, 64), 0)
			l.load(scattered(keys))
			revisions := make([]int64, benchKeys)
			p := Proposal{Command: swap(nil, 0, keys[0].Value.Bytes())}
			compare, put := p.Command.Txn.Compare[0], p.Command.Txn.Success[0].GetRequestPut()
			seen := compare.TargetUnion.(*pb.Compare_ModRevision)
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				k := rand.N(benchKeys)
				compare.Key, put.Key, seen.ModRevision = keys[k].Key, keys[k].Key, max(revisions[k], 1)
				if name == "identified" {
					p.ID = l.newID(i)
				}
				revisions[k] = l.propose(p).RevisionAfter()
				l.pass(0)
				l.records = l.records[:0]
			}
		})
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
	for i := range requestsMax {
		l.requests.add(dedupRecord{nonce: l.newID(i).Nonce, revision: int64(i + 1)})
	}
	for i := requestsMax; b.Loop(); i++ {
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
	for i := range requestsMax {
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
