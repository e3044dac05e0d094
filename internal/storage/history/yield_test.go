package history_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/internal/storage/values"
)

func TestValuesWaitWhileTheStreamNeedsTheLink(t *testing.T) {
	for _, midway := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const count = 60
			var n *historytest.Node
			var given atomic.Int64
			p := fakePeers{t: t, source: historytest.Start(t, historytest.Options{})}
			p.byName = map[string]func(*entry.KeyValue, []byte) []byte{"a": func(_ *entry.KeyValue, value []byte) []byte {
				if given.Add(1) == 1 && midway {
					n.History.YieldToStream(true)
				}
				return value
			}}
			fillLarge(p.source, count, 300<<10)
			n = historytest.Start(t, historytest.Options{RecentBytes: 1, Peers: &p, Values: values.Options{MemoryBytes: 64 << 20}})
			n.History.YieldToStream(!midway)
			n.Away(func() { fillLarge(n, count, 300<<10) })
			time.Sleep(time.Minute)
			if got := given.Load(); got >= count || (got > 0) != midway {
				t.Errorf("midway: %v: it has asked for %d values of %d", midway, got, count)
			}
			n.History.YieldToStream(false)
			time.Sleep(time.Minute)
			if got := given.Load(); got != count {
				t.Errorf("afterwards it has asked for %d values of %d", got, count)
			}
		})
	}
}
