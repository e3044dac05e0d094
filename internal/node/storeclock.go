package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

const (
	// storeClockInterval is how often the store's clock is read. Two clocks drift apart by far less than a second in that time.
	storeClockInterval = 10 * time.Minute
	// storeClockGrain allows for a store that rounds its times to a second, in either direction.
	storeClockGrain = time.Second
	// storeClockTripMax is the most by which a reading may be vague. A vaguer one would let a wrong clock pass for right.
	storeClockTripMax = 3 * time.Second
)

// A storeClock reads the object store's clock from the time that it gives this node's record.
// Each entry says whether its stamp agrees with that, so `cairn restore --time` need not trust a leader's clock.
type storeClock struct {
	reading atomic.Pointer[clockReading] // nil until there is one
	busy    atomic.Bool

	puts      atomic.Int64 // of the record, that are under way
	lastEnded atomic.Int64 // when one last did

	headKnown atomic.Int64 // a moment by which the newest head had been stored: see putagain.go
}

// A clockReading says that the store's clock showed that Unix time at some moment between from and to.
type clockReading struct {
	showed   time.Duration
	from, to protocol.MonoTime
}

// put makes an attempt to put the record, and returns when it was sent.
func (c *storeClock) put(ctx context.Context, attempt func(context.Context) error) (sent protocol.MonoTime, err error) {
	c.puts.Add(1)
	defer c.puts.Add(-1)
	sent = monotonic()
	err = attempt(ctx)
	c.lastEnded.Store(int64(monotonic()))
	return sent, err
}

// read lists an object whose put was sent at that moment and has landed, unless the last reading will still do.
// If it fails, the next put brings another attempt.
func (c *storeClock) read(ctx context.Context, b bucket.Bucket, name string, sent protocol.MonoTime) {
	if !c.isDue(sent) || c.busy.Swap(true) {
		return
	}
	defer c.busy.Store(false)
	listed, _ := b.List(ctx, name)
	landed := monotonic()
	if c.puts.Load() == 0 { // so the time that the listing took adds no doubt
		landed = protocol.MonoTime(c.lastEnded.Load())
	}
	if len(listed) > 0 && listed[0].Name == name && landed-sent <= storeClockTripMax {
		c.reading.Store(&clockReading{showed: time.Duration(listed[0].Modified.UnixNano()), from: sent, to: landed})
	}
}

// isDue reports whether to read the clock again. That comes sooner if the last reading disagrees with this machine's.
func (c *storeClock) isDue(at protocol.MonoTime) bool {
	last, interval := c.reading.Load(), storeClockInterval
	if c.compared(protocol.Now{Instant: at, Wall: time.Now().UnixMilli()}).Skew.Seconds != 0 {
		interval /= 20
	}
	return last == nil || at >= last.to+interval
}

// after returns by how much a time that the store gave is surely later than that moment, or 0.
func (c *storeClock) after(given time.Time, moment protocol.MonoTime) time.Duration {
	r := c.reading.Load()
	if r == nil {
		return 0
	}
	return max(given.Sub(time.Unix(0, int64(r.showed+moment-r.from+storeClockGrain))), 0)
}

// compared returns now with its Skew.
func (c *storeClock) compared(now protocol.Now) protocol.Now {
	if r := c.reading.Load(); r != nil {
		ahead := r.showed + now.Instant - time.Duration(now.Wall)*time.Millisecond
		now.Skew = entry.SkewOf(ahead-r.to-storeClockGrain, ahead-r.from+storeClockGrain)
	}
	return now
}
