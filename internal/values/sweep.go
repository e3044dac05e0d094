package values

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/wait"
)

const (
	// A marking is due when a fifth of what is held is new, and Sweep leaves garbage of a
	// quarter of what is live. So the files stay within about 1.5 times the live records.
	// While the disk is unusable, room is worth more than work, and both shares are smaller.
	dueDivisor, garbageDivisor = 5, 4
	shortDivisor               = 16
	// Less than this is not worth a marking, however little is live.
	dueBytesMin, dueValuesMin = 2 * segmentBytes, 1 << 15

	// A segment with less than this in use is always rewritten, so that small files don't pile up.
	liveBytesMin = segmentBytes / 16
	// After each piece or deletion Sweep rests as long as it worked, and at least this long.
	restMin = time.Millisecond
)

// Due reports whether a marking is worth its cost.
func (c *Cache) Due() bool {
	return c.due.Load() || c.putBytes.Load() > c.dueBytes() ||
		c.putValues.Load() > max(dueValuesMin, c.index.values.Load()/dueDivisor)
}

func (c *Cache) dueBytes() int64 {
	if c.diskUnusable.Load() {
		return max(pieceBytes, c.index.recordBytes.Load(), c.options.MemoryBytes) / shortDivisor
	}
	return max(dueBytesMin, c.index.recordBytes.Load()/dueDivisor)
}

// A Marking tells the values that a state needs from garbage. It may be abandoned, and may overlap another.
type Marking struct {
	cache *Cache
	mark  uint8
}

// Mark begins a marking. The caller then takes its current state, and calls Keep for each of its large values.
func (c *Cache) Mark() *Marking {
	c.due.Store(false)
	c.putValues.Store(0)
	c.putBytes.Store(0)
	return &Marking{c, uint8(c.index.markings.Add(1))}
}

// Keep protects a value from Sweep, and reports whether the cache holds it. It does no I/O.
func (m *Marking) Keep(id entry.ValueID) (held bool) { return m.cache.keep(keyOf(id)) }

// Sweep forgets what was put before Mark and not kept, and reclaims the space.
// It also moves to the disk the values that are in memory, if it can.
func (m *Marking) Sweep(ctx context.Context) {
	c := m.cache
	c.sweeping.Lock()
	defer c.sweeping.Unlock()
	c.withWriter((*writer).seal)
	sealed := slices.DeleteFunc(c.allSegments(), func(s *segment) bool { return !s.sealed.Load() })

	memoryBefore := c.index.memoryBytes.Load()
	live := map[uint32]int64{}
	c.index.filter(func(_ key, at slot) bool {
		if int8(at.mark()-m.mark) < 0 {
			return false
		}
		live[at.segment] += int64(at.length) + listingBytes
		return true
	})
	// Room has come back if the sweep freed memory, and a quarter of it is now free.
	if memory := c.index.memoryBytes.Load(); memory < min(memoryBefore, c.options.MemoryBytes/4*3) && c.refused.Swap(false) {
		c.due.Store(true)
	}
	c.rewrite(ctx, c.sparsest(sealed, live))
}

// sparsest returns the segments to rewrite, those with the most garbage first.
func (c *Cache) sparsest(segments []*segment, live map[uint32]int64) (chosen []*segment) {
	divisor := int64(garbageDivisor)
	if c.diskUnusable.Load() {
		divisor = shortDivisor
	}
	garbage := func(s *segment) int64 { return s.diskBytes.Load() - live[s.number] }
	share := func(s *segment) float64 { return float64(live[s.number]) / float64(1+s.diskBytes.Load()) }
	var excess int64
	for _, s := range segments {
		excess += garbage(s) - live[s.number]/divisor
	}
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(share(a), share(b)) })
	for _, s := range segments {
		if excess > 0 || live[s.number] < liveBytesMin {
			chosen = append(chosen, s)
			excess -= garbage(s)
		}
	}
	return chosen
}

type survivor struct {
	key   key
	place place
}

// rewrite moves the live records out of the segments and out of memory. They get segments
// of their own, since a value that has lasted is likely to last longer than a new one.
func (c *Cache) rewrite(ctx context.Context, segments []*segment) {
	survivors := map[uint32][]survivor{}
	for _, s := range segments {
		survivors[s.number] = nil
	}
	if !c.diskUnusable.Load() {
		survivors[inMemory] = nil
	}
	c.index.filter(func(k key, at slot) bool {
		if list, chosen := survivors[at.segment]; chosen {
			survivors[at.segment] = append(list, survivor{k, at.place()})
		}
		return true
	})

	r := rewriter{writer: writer{cache: c, freeBytesMin: sweepFreeBytesMin}, rested: time.Now()}
	defer r.writer.seal()
	for _, s := range segments {
		if !r.move(ctx, survivors[s.number]) {
			return
		}
		c.remove(s)
		r.rest(ctx)
	}
	r.move(ctx, survivors[inMemory])
}

// A rewriter is a writer that leaves the disk to others at least half of the time.
type rewriter struct {
	writer writer
	rested time.Time
	moved  int // bytes since then
	record []byte
}

// move reports whether all the survivors have left their places.
func (r *rewriter) move(ctx context.Context, survivors []survivor) bool {
	c := r.writer.cache
	slices.SortFunc(survivors, func(a, b survivor) int { return cmp.Compare(a.place.offset, b.place.offset) })
	for _, v := range survivors {
		p, record := c.index.find(v.key)
		if p != v.place {
			continue
		}
		if record == nil {
			r.record = slices.Grow(r.record[:0], int(p.length))[:p.length]
			record = r.record
			if c.read(p, record, true) != nil {
				c.lose(v.key, p)
				continue
			}
		}
		if ctx.Err() != nil || !r.writer.append(v.key, record, p) {
			return false
		}
		r.moved += len(record)
		if r.moved >= pieceBytes {
			r.rest(ctx)
		}
	}
	r.writer.flush()
	return ctx.Err() == nil
}

func (r *rewriter) rest(ctx context.Context) {
	_ = wait.Sleep(ctx, max(restMin, time.Since(r.rested)))
	r.rested, r.moved = time.Now(), 0
}
