package values

import (
	"context"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

// A sweep's work is counted in bytes that are copied.
const (
	// freeWork is done at once, and idleWorkPerSecond if nothing is put.
	freeWork          = 8 * segmentBytes
	idleWorkPerSecond = 2 * segmentBytes
	// However late it is, a sweep rests as long as it has worked, once that is workMin.
	workMin = time.Millisecond
	// paceInterval is how often one that is early looks again.
	paceInterval = 5 * time.Millisecond
	// With less room than this, the disk cannot wait.
	roomBytesMin = 16 * segmentBytes
)

// deletionWork stands for freeing a segment's blocks and pages, which syncs may have to wait for.
func deletionWork(s *segment) int64 { return s.diskBytes.Load() / 2 }

// A pace spreads a sweep over three quarters of the writes that make the next marking due. Every node counts the same
// bytes, so sweeps that went as fast as they could would slow the logs of a whole quorum at once.
type pace struct {
	cache            *Cache
	total, done      int64
	began, resumedAt time.Time
}

// rest counts some work, and returns when more is due.
func (p *pace) rest(ctx context.Context, work int64) {
	p.done += work
	worked := time.Since(p.resumedAt)
	if worked < workMin && !p.isEarly() {
		return
	}
	for pause := worked; wait.Sleep(ctx, pause) == nil && p.isEarly(); pause = paceInterval {
	}
	p.resumedAt = time.Now()
}

func (p *pace) isEarly() bool {
	c := p.cache
	byWrites := float64(p.total) * float64(c.putBytes.Load()) / (0.75 * float64(c.dueBytes()))
	byTime := time.Since(p.began).Seconds() * idleWorkPerSecond
	return float64(p.done-freeWork) > max(byWrites, byTime) && !c.Due() && !c.isShortOfRoom()
}

func (c *Cache) isShortOfRoom() bool {
	return c.diskUnusable.Load() || c.roomBytes.Load() < roomBytesMin
}
