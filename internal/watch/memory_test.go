package watch

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

// outboxBytes looks at what the outboxes have, and does not go by the hub's own count.
func outboxBytes(clients []*client) (bytes int) {
	seen := map[Event]bool{}
	for _, c := range clients {
		c.Stream.mu.Lock()
		for _, responses := range [][]Response{c.batch, c.queue} {
			for _, r := range responses {
				bytes += 100 + 8*cap(r.Events)
				for _, e := range r.Events {
					if !seen[e] {
						seen[e], bytes = true, bytes+cap(e.bytes)
					}
				}
			}
		}
		c.Stream.mu.Unlock()
	}
	return bytes
}

func TestStreamsThatNeverReadStayWithinTheLimitAndStopNobody(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	const streams, limit = 300, 256 << 10
	watchAll := func(deaf []*client, start int64) {
		for _, c := range deaf {
			c.watch(Request{Range: prefix("a"), Start: start})
		}
		time.Sleep(time.Second)
	}
	for name, attack := range map[string]func(rig, []*client){
		"one large transaction": func(r rig, deaf []*client) {
			watchAll(deaf, 0)
			putAll(r.Node, descending("a", 1000)...)
		},
		"a large value, encoded for each": func(r rig, deaf []*client) { watchAll(deaf, r.Put("a", strings.Repeat("v", 40<<10))) },
		"many small writes": func(r rig, deaf []*client) {
			watchAll(deaf, 0)
			for range 500 {
				r.Put("a", "")
			}
		},
		"progress requests": func(r rig, deaf []*client) {
			watchAll(deaf, 0)
			for _, c := range deaf {
				ctx, cancel := context.WithTimeout(r.t.Context(), time.Millisecond)
				for n := 0; n < 200 && c.RequestProgress(ctx) == nil; n++ {
					time.Sleep(time.Microsecond)
				}
				cancel()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, historytest.Options{}, Options{QueuedBytes: limit}, func(r rig) {
				ledger := quota.NewLedger(quota.Limits{})
				var deaf []*client
				for range streams {
					c := r.connect()
					c.Account = ledger.User("mallory")
					c.setReading(false)
					deaf = append(deaf, c)
				}
				neighbour, other := r.connect(), r.connect()
				neighbour.Account, other.Account = ledger.User("mallory"), ledger.User("other")
				neighbour.watch(Request{Range: prefix("b")})
				other.watch(Request{Range: prefix("c")})

				attack(r, deaf)
				time.Sleep(time.Second)
				for i := range 3 {
					r.Put("b", "small")
					putAll(r.Node, descending(fmt.Sprint("c", i), 1000)...)
				}
				time.Sleep(time.Second)
				if bytes := outboxBytes(deaf); bytes > 3*limit {
					r.t.Errorf("the outboxes hold %d bytes", bytes)
				}
				neighbour.verify()
				other.verify()

				for _, c := range deaf {
					c.setReading(true)
				}
				settle()
				for _, c := range deaf[:20] {
					c.verify()
				}
				m := &r.hub.memory
				if stats := r.hub.Stats(); stats.Lagging != 0 || m.held() != 0 || m.waiting.Load() != 0 || !m.canGrow(deaf[0].Account, large) {
					r.t.Errorf("left over: %+v, and %d bytes", stats, m.held())
				}
			})
		})
	}
}

func (m *outboxMemory) held() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.events.Load() + m.lists.Load() + m.reserves[pieces].used
}
