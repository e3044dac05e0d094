package watch

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

// outboxBytes measures what the outboxes hold, without trusting the hub's own count.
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
	const streams, limit = 300, 256 << 10
	watchAll := func(stalled []*client, start int64) {
		for _, c := range stalled {
			c.watch(Request{Range: prefix("a"), Start: start})
		}
		time.Sleep(time.Second)
	}
	for name, attack := range map[string]func(fixture, []*client){
		"one large transaction": func(r fixture, stalled []*client) {
			watchAll(stalled, 0)
			putAll(r.Node, descending("a", 1000)...)
		},
		"a large value, encoded for each": func(r fixture, stalled []*client) { watchAll(stalled, r.Put("a", strings.Repeat("v", 40<<10))) },
		"many small writes": func(r fixture, stalled []*client) {
			watchAll(stalled, 0)
			for range 500 {
				r.Put("a", "")
			}
		},
		"progress requests": func(r fixture, stalled []*client) {
			watchAll(stalled, 0)
			for _, c := range stalled {
				ctx, cancel := context.WithTimeout(r.t.Context(), time.Millisecond)
				for n := 0; n < 200 && c.RequestProgress(ctx) == nil; n++ {
					time.Sleep(time.Microsecond)
				}
				cancel()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, historytest.Options{}, Options{QueuedBytes: limit}, func(r fixture) {
				limiter := admission.New(admission.Config{})
				var stalled []*client
				for range streams {
					c := r.connect()
					c.Client = limiter.User("mallory")
					c.setReading(false)
					stalled = append(stalled, c)
				}
				neighbour, other := r.connect(), r.connect()
				neighbour.Client, other.Client = limiter.User("mallory"), limiter.User("other")
				neighbour.watch(Request{Range: prefix("b")})
				other.watch(Request{Range: prefix("c")})

				attack(r, stalled)
				time.Sleep(time.Second)
				for i := range 3 {
					r.Put("b", "small")
					putAll(r.Node, descending(fmt.Sprint("c", i), 1000)...)
				}
				time.Sleep(time.Second)
				if bytes := outboxBytes(stalled); bytes > 3*limit {
					r.t.Errorf("the outboxes hold %d bytes", bytes)
				}
				neighbour.verify()
				other.verify()

				for _, c := range stalled {
					c.setReading(true)
				}
				settle()
				for _, c := range stalled[:20] {
					c.verify()
				}
				m := &r.hub.memory
				if stats := r.hub.Stats(); stats.Lagging != 0 || m.held() != 0 || m.waiting.Load() != 0 || !m.canGrow(stalled[0].Client, large) {
					r.t.Errorf("left over: %+v, and %d bytes", stats, m.held())
				}
			})
		})
	}
}
