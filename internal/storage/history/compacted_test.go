package history_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/history"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

// changedBetween reports whether a key in r changed from one revision until just before another.
func changedBetween(records []entry.Record, r entry.KeyRange, from, until int64) bool {
	return slices.ContainsFunc(records, func(record entry.Record) bool {
		return from <= record.Revision && record.Revision < until &&
			slices.ContainsFunc(record.Changes, func(kv entry.KeyValue) bool { return r.Contains(kv.Key) })
	})
}

func TestACompactionIsSkippedOnlyIfItTookNoChangeAndNoJump(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	skips := 0
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := rand.New(rand.NewPCG(seed, 0))
				n := historytest.Start(t, historytest.Options{RecentBytes: 1 << (10 + r.IntN(14))})
				var jumped, lease int64
				for range 1000 {
					compacted := n.History.Current().Compacted()
					switch step := r.IntN(200); {
					case step < 1:
						n.Restart()
					case step < 2:
						n.Away(func() { n.Scribble(r); n.Scribble(r) })
					case step < 3:
						jumped = n.Revision() + 2 + r.Int64N(3)
						n.Jump(jumped)
					case step < 5:
						time.Sleep(time.Duration(r.IntN(70)) * time.Second)
					case step < 10:
						n.Flush()
					case step < 15:
						lease++
						n.Do(store.Command{Kind: store.KindGrant, Lease: lease, TTL: 60})
						n.Do(store.Put(&pb.PutRequest{Key: []byte(historytest.Key(r)), Lease: lease}))
						n.Scribble(r)
						n.Do(store.Command{Kind: store.KindRevoke, Lease: lease})
					case step < 30:
						if revision := n.Revision() - r.Int64N(3); revision > max(compacted, jumped, 1) {
							n.Compact(revision)
						}
					case step < 110:
						keys, from := historytest.Range(r), max(1, compacted+2-r.Int64N(1<<r.IntN(7)))
						cursors := []history.Cursor{{Range: historytest.Range(r), Next: max(1, compacted-r.Int64N(200))}, {Range: keys, Next: from}}
						if _, err := n.History.SkipCompacted(t.Context(), cursors); err != nil {
							t.Fatal(err)
						}
						to := cursors[1].Next
						if to == from {
							if max(jumped, 1) < from && from < compacted && !changedBetween(n.Records(), keys, from, compacted) {
								t.Fatalf("%q stayed at %d, and has missed nothing before the compaction at %d", keys, from, compacted)
							}
							continue
						}
						if skips++; to != compacted || to < from || from <= jumped && jumped <= to || changedBetween(n.Records(), keys, from, to) {
							t.Fatalf("%q skipped from %d to %d, with a compaction at %d and a jump to %d", keys, from, to, compacted, jumped)
						}
					default:
						n.Scribble(r)
					}
				}
			})
		})
	}
	if skips < 100 {
		t.Errorf("only %d watches skipped a compaction", skips)
	}
}
