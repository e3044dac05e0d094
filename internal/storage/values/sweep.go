package values

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	// A marking is due when 1/dueDivisor of the cached bytes are new, and Sweep leaves garbage of
	// up to 1/garbageDivisor of the live bytes. So the files stay within about 1.5 times the live
	// records.
	//
	// On a disk that is too small for that, space matters more than work, and both fractions fall
	// as far as 1/shortDivisor. A marking is then due when half of the free room has been used, and
	// garbage may keep a quarter of that room.
	dueDivisor, garbageDivisor = 5, 4
	shortDivisor               = 16
	// Fewer new bytes or values than this are not worth a marking, however little is live.
	dueBytesMin, dueValuesMin = 2 * segmentBytes, 1 << 15

	// A segment with less than liveBytesMin in use is always rewritten, so that small files do not
	// pile up.
	liveBytesMin = segmentBytes / 16
	// Sweep pauses for as long as it has worked. It does so after each deletion, and after workMin
	// of copying.
	workMin = time.Millisecond
)

// Due reports whether a marking is worth its cost.
func (c *Cache) Due() bool {
	return c.due.Load() || c.putBytes.Load() > c.dueBytes() ||
		c.putValues.Load() > max(dueValuesMin, c.index.values.Load()/dueDivisor)
}

// Full reports whether a value has been refused, and room has not come back since.
func (c *Cache) Full() bool { return c.refused.Load() }

// dueBytes returns how many bytes must be put before a marking is due.
func (c *Cache) dueBytes() int64 {
	if c.diskUnusable.Load() {
		return max(writeBytes, c.index.recordBytes.Load(), c.options.Memory.Used()+c.options.Memory.Room()) / shortDivisor
	}
	held := c.index.recordBytes.Load()
	return max(dueBytesMin, held/shortDivisor, min(held/dueDivisor, c.roomBytes.Load()))
}

// SpareBytes returns the free disk space as a less important cache on the same disk should see it.
// It is Options.DiskFreeBytes, minus the room that this cache needs for new values between two
// markings. The other cache must itself leave headroomBytes for the local log.
func (c *Cache) SpareBytes() (int64, error) {
	free, err := c.options.DiskFreeBytes()
	if held := c.index.recordBytes.Load(); held > 0 {
		free -= putFreeBytesMin + segmentBytes - headroomBytes + held/dueDivisor
	}
	return free, err
}

// A Marking is one round of garbage collection. It may be abandoned without a Sweep, and may
// overlap another.
type Marking struct {
	cache *Cache
	mark  uint8
}

// Mark begins a marking. After Mark returns, the caller must take its current state and call
// Cache.Keep for each large value in it. It must also keep any value that it put before Mark and
// that the state does not have yet.
func (c *Cache) Mark() *Marking {
	c.due.Store(false)
	c.putValues.Store(0)
	c.putBytes.Store(0)
	return &Marking{c, uint8(c.index.markings.Add(1))}
}

// Sweep forgets the values that were put before Mark and have not been kept since, and reclaims
// their space.
func (m *Marking) Sweep(ctx context.Context) {
	c := m.cache
	c.sweeping.Lock()
	defer c.sweeping.Unlock()
	c.drain()
	c.writing.Lock()
	c.writer.seal()
	c.writing.Unlock()
	sealed := slices.DeleteFunc(c.allSegments(), func(s *segment) bool { return !s.sealed.Load() })

	memoryBefore := c.options.Memory.Used()
	live := map[uint32]int64{}
	c.index.filter(func(_ key, at slot) bool {
		if int8(at.mark()-m.mark) < 0 {
			return false
		}
		live[at.segment] += int64(at.length) + listingBytes
		return true
	})
	// Room has come back if the sweep freed memory, and a quarter of it is now free.
	if used := c.options.Memory.Used(); used < min(memoryBefore, 3*c.options.Memory.Room()) && c.refused.Swap(false) {
		c.due.Store(true)
	}
	c.rewrite(ctx, c.sparsest(sealed, live))
}

// sparsest returns the segments to rewrite, those with the most garbage first.
func (c *Cache) sparsest(segments []*segment, live map[uint32]int64) (chosen []*segment) {
	garbage := func(s *segment) int64 { return s.diskBytes.Load() - live[s.number] }
	share := func(s *segment) float64 { return float64(live[s.number]) / float64(1+s.diskBytes.Load()) }
	var excess, liveBytes int64
	for _, s := range segments {
		excess += garbage(s)
		liveBytes += live[s.number]
	}
	allowed := min(liveBytes/garbageDivisor, excess/garbageDivisor+c.roomBytes.Load()/garbageDivisor)
	if c.diskUnusable.Load() {
		allowed = 0
	}
	excess -= max(allowed, liveBytes/shortDivisor)
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(share(a), share(b)) })
	for _, s := range segments {
		if excess > 0 || live[s.number] < liveBytesMin {
			chosen = append(chosen, s)
			excess -= garbage(s)
		}
	}
	return chosen
}

// rewrite copies the live records out of the segments, and removes the segments. The copies go into
// segments of their own, apart from new records, since a value that has lasted is likely to outlast
// a new one.
func (c *Cache) rewrite(ctx context.Context, segments []*segment) {
	if len(segments) == 0 {
		return
	}
	live := map[uint32][]keyLocation{}
	for _, s := range segments {
		live[s.number] = nil
	}
	c.index.filter(func(k key, at slot) bool {
		if list, chosen := live[at.segment]; chosen {
			live[at.segment] = append(list, keyLocation{k, at.location()})
		}
		return true
	})

	r := rewriter{writer: writer{cache: c, freeBytesMin: sweepFreeBytesMin}, resumedAt: time.Now()}
	defer r.writer.seal()
	for _, s := range segments {
		moved := r.move(ctx, live[s.number])
		if !moved {
			return
		}
		c.remove(s)
		r.pause(ctx)
	}
}

// A rewriter is a writer that pauses, so that it leaves the disk to others at least half of the
// time.
type rewriter struct {
	writer    writer
	resumedAt time.Time
	buffer    []byte
}

// move copies the live records of one segment, and reports whether none of them is left there. A
// record that cannot be read is forgotten.
func (r *rewriter) move(ctx context.Context, live []keyLocation) bool {
	c := r.writer.cache
	slices.SortFunc(live, func(a, b keyLocation) int { return cmp.Compare(a.location.offset, b.location.offset) })
	for len(live) > 0 && ctx.Err() == nil {
		// One read covers all the records that start within writeBytes of the first.
		span, n := live[0].location, 0
		for ; n < len(live) && live[n].location.offset-span.offset < writeBytes; n++ {
			span.length = max(span.length, live[n].location.offset-span.offset+live[n].location.length)
		}
		r.buffer = slices.Grow(r.buffer[:0], int(span.length))[:span.length]
		err := c.read(span, r.buffer, true)
		for _, v := range live[:n] {
			if err != nil {
				c.lose(v.key, v.location)
				continue
			}
			record := r.buffer[v.location.offset-span.offset:][:v.location.length]
			if ok := r.writer.add(v.key, v.location, record); !ok {
				return false
			}
		}
		live = live[n:]
		if time.Since(r.resumedAt) >= workMin {
			r.pause(ctx)
		}
	}
	return r.writer.flush() && ctx.Err() == nil
}

func (r *rewriter) pause(ctx context.Context) {
	_ = wait.Sleep(ctx, time.Since(r.resumedAt))
	r.resumedAt = time.Now()
}
