package watch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

const heartbeatKeys = 1_000_000

func heartbeatKey(i int) []byte { return fmt.Appendf(nil, "/fleet/machines/%07d/health", i) }

// heartbeatAudiences are ways to watch a million keys. Each gives the range of its i-th watcher.
var heartbeatAudiences = []struct {
	name              string
	watchers, streams int
	keys              func(i int) entry.KeyRange
}{
	{"everything", 3, 3, func(int) entry.KeyRange { return entry.RangeOf([]byte("/fleet/"), []byte("/fleet0")) }},
	{"prefixes", 10_000, 300, func(i int) entry.KeyRange {
		start := heartbeatKey(100 * i)[:len("/fleet/machines/00000")]
		return entry.RangeOf(start, append(start[:len(start)-1:len(start)-1], start[len(start)-1]+1))
	}},
	{"ranges", 10_000, 300, func(i int) entry.KeyRange { return entry.RangeOf(heartbeatKey(100*i), heartbeatKey(100*i+100)) }},
	{"keys", heartbeatKeys, 300, func(i int) entry.KeyRange { return entry.RangeOf(heartbeatKey(i), nil) }},
}

// A copier is a client that copies its events, as a connection would.
type copier struct {
	*Stream
	parts  [][]byte
	copied []byte
	tally  *tally
}

type tally struct{ events, responses, flushes atomic.Int64 }

func (c *copier) TrySend(r *Response) bool {
	c.parts, _, _ = c.AppendEvents(context.Background(), c.parts[:0], r.Events)
	c.copied = c.copied[:0]
	for _, part := range c.parts {
		c.copied = append(c.copied, part...)
	}
	c.tally.responses.Add(1)
	c.tally.events.Add(int64(len(r.Events)))
	return true
}

func (c *copier) Flush() { c.tally.flushes.Add(1) }

func processTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkHeartbeats plays the hub's goroutine, for batches of 200 events of 100 to 600 bytes. It lets the clients
// have each batch before it brings the next. Run it with -benchtime=2000x.
func BenchmarkHeartbeats(b *testing.B) {
	const batch = 200
	for _, audience := range heartbeatAudiences {
		b.Run(audience.name, func(b *testing.B) {
			hub := NewHub(historytest.Start(b, historytest.Options{}).History, Options{})
			hub.begin(2)
			b.Cleanup(hub.startCouriers())
			var got tally
			streams := make([]*Stream, audience.streams)
			for i := range streams {
				c := &copier{Stream: hub.NewStream(), tally: &got}
				c.Shortcut, streams[i] = c, c.Stream
				historytest.Background(b, func(ctx context.Context) {
					_ = c.Send(ctx, func(r *Response) error { c.TrySend(r); return nil })
				})
			}
			began := time.Now()
			for _, i := range rand.Perm(audience.watchers) {
				hub.live.add(&watcher{Request: Request{ID: int64(i), Range: audience.keys(i)}, stream: streams[i%len(streams)], next: 2})
			}
			adding := time.Since(began)
			runtime.GC()

			var inHub, inAll time.Duration
			value, owed := make([]byte, 600), int64(0)
			for b.Loop() {
				records := make([]entry.Record, batch)
				for i := range records {
					e := new(entry.Entry)
					e.Revision = hub.live.next + int64(i)
					e.Changes = []entry.KeyValue{{
						Key: heartbeatKey(rand.N(heartbeatKeys)), Value: entry.ValueOf(value[:100+rand.N(500)]), CreateRevision: 1, ModRevision: e.Revision, Version: 2,
					}}
					records[i] = entry.Record{Entry: e, Previous: make([]*entry.KeyValue, 1)}
				}
				if owed += batch; audience.watchers == audience.streams {
					owed += batch * int64(audience.watchers-1)
				}
				used, began := processTime(), time.Now()
				hub.deliver(records, 0)
				hub.dispatch(ownMax)
				inHub += time.Since(began)
				for got.events.Load() < owed {
					time.Sleep(50 * time.Microsecond)
				}
				inAll += processTime() - used
			}
			events := float64(b.N * batch)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(inHub)/events, "hub-ns/event")
			b.ReportMetric(float64(inAll)/events, "cpu-ns/event")
			b.ReportMetric(float64(got.responses.Load())/events, "responses/event")
			b.ReportMetric(float64(got.flushes.Load())/events, "flushes/event")
			b.ReportMetric(float64(adding)/float64(audience.watchers), "ns/watcher-added")
		})
	}
}
