package history_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/history"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/internal/storage/values"
)

// voters have the same writes, and each other as peers.
type voters struct {
	nodes [3]*historytest.Node
	up    atomic.Bool
}

func (v *voters) Names() []string {
	if !v.up.Load() {
		return nil
	}
	return []string{"0", "1", "2"}
}

func (v *voters) Values(ctx context.Context, name string, kvs []*entry.KeyValue) ([][]byte, error) {
	return v.nodes[name[0]-'0'].History.LocalValues(ctx, kvs), nil
}

func TestVotersWithRoomForHalfOfTheValuesHaveAllBetweenThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys, valueBytes = 800, 10 << 10
		var v voters
		for i := range v.nodes {
			v.nodes[i] = historytest.Start(t, historytest.Options{RecentBytes: 1, Audit: true, Peers: &v, Values: values.Options{MemoryBytes: keys * valueBytes / 2}})
			v.nodes[i].History.SetSeat(history.Seat{Index: i, Of: len(v.nodes)})
		}
		v.up.Store(true)
		noise := rand.NewChaCha8([32]byte{})
		write := func(keys int) {
			for key := range keys {
				value := make([]byte, valueBytes)
				_, _ = noise.Read(value)
				for _, n := range v.nodes {
					if n.Put(fmt.Sprintf("key/%04d", key), string(value)); key%50 == 49 {
						n.Flush()
						time.Sleep(100 * time.Millisecond)
					}
				}
			}
		}
		requireNoBucket := func(when string) {
			time.Sleep(30 * time.Second)
			for i, n := range v.nodes {
				var kvs []*entry.KeyValue
				_ = n.History.Current().Ascend(entry.KeyRange{}, func(kv *entry.KeyValue) bool { kvs = append(kvs, kv); return true })
				err := n.History.Load(t.Context(), slices.Clone(kvs))
				if stats := n.History.ValueStats(); err != nil || stats.FromBucket > 0 || stats.Lacking {
					t.Fatalf("%s, voter %d: %v, %+v", when, i, err, stats)
				}
			}
		}
		write(keys)
		requireNoBucket("after the load")
		write(keys / 2)
		requireNoBucket("after more writes")

		for _, n := range v.nodes {
			n.Delete("key/0200", "key0")
			n.Flush()
		}
		write(200)
		time.Sleep(time.Minute)
		for i, n := range v.nodes {
			if !n.History.HasEveryValue(t.Context()) {
				t.Errorf("voter %d has not taken back the rest: %+v", i, n.History.ValueStats())
			}
		}
	})
}
