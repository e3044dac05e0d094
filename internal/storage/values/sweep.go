package values

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

const (
	// A marking is due when a fifth of what is held is new, and Sweep leaves garbage of a
	// quarter of what is live. So the files stay within about 1.5 times the live records.
	// On a disk too small for that, room is worth more than work, and both shares fall as far as a
	// sixteenth: a marking is due when half of the room is gone, and garbage keeps a quarter of it.
	dueDivisor, garbageDivisor = 5, 4
	shortDivisor               = 16
	// Less than this is not worth a marking, however little is live.
	dueBytesMin, dueValuesMin = 2 * segmentBytes, 1 << 15
	// The work of a marking and its sweep follows what is live, so with those shares alone each write would
	// pay for five lookups and two copies. Where there is room, new values may therefore come to
	// slackBytesMax, and garbage to half of that. Most of a segment is then dead before it is swept.
	slackBytesMax = 1 << 30
	// The slack takes at most one part in slackShare of the disk's room.
	slackShare = 8

	// A segment with less than this in use is always rewritten, so that small files don't pile up.
	liveBytesMin = segmentBytes / 16
	// Sweep rests as long as it has worked, after each deletion and after this much copying.
	workMin = time.Millisecond
)

// Due reports whether a marking is worth its cost.
func (c *Cache) Due() bool {
	return c.due.Load() || c.putBytes.Load() > c.dueBytes() ||
		c.putValues.Load() > max(dueValuesMin, c.index.values.Load()/dueDivisor, c.slackBytes()/slackBytesPerValue)
}

// slackBytesPerValue keeps the index of the slack to about a tenth of Options.MemoryBytes, however well values compress.
const slackBytesPerValue = 400

func (c *Cache) slackBytes() int64 {
	if c.diskUnusable.Load() {
		return 0
	}
	return min(slackBytesMax, c.options.MemoryBytes, c.roomBytes.Load()/slackShare)
}

func (c *Cache) dueBytes() int64 {
	if c.diskUnusable.Load() {
		return max(pieceBytes, c.index.recordBytes.Load(), c.options.MemoryBytes) / shortDivisor
	}
	held := c.index.recordBytes.Load()
	return max(dueBytesMin, held/shortDivisor, min(held/dueDivisor, c.roomBytes.Load()), c.slackBytes())
}

// SpareBytes is Options.DiskFreeBytes for a cache that matters less, and that leaves the log the same
// headroom. It leaves out what this one needs to take values from one marking to the next.
func (c *Cache) SpareBytes() (int64, error) {
	free, err := c.options.DiskFreeBytes()
	if held := c.index.recordBytes.Load(); held > 0 {
		free -= putFreeBytesMin + segmentBytes - headroomBytes + held/dueDivisor
	}
	return free, err
}

// A Marking tells the values that a state needs from garbage. It may be abandoned, and may overlap another.
type Marking struct {
	cache   *Cache
	mark    uint32
	doubted map[uint32]bool // the segments whose records Keep reads
}

// Mark begins a marking. The caller then takes its current state, and calls Keep for each of its large values.
// That includes any value that it has put and that the state does not have yet.
func (c *Cache) Mark() *Marking {
	c.due.Store(false)
	c.putValues.Store(0)
	c.putBytes.Store(0)
	m := &Marking{c, c.index.markings.Add(1), map[uint32]bool{}}
	for _, s := range c.allSegments() {
		if s.doubted.Swap(false) {
			m.doubted[s.number] = true
		}
	}
	return m
}

// Keep protects a value from Sweep, and reports whether the cache holds it.
// It reads the value only if its segment has lost another, and the disk does not hang.
func (m *Marking) Keep(id entry.ValueID) (held bool) {
	c, k := m.cache, m.cache.keyOf(id)
	if len(m.doubted) > 0 && m.doubted[c.index.mark(k).segment] {
		c.disk.Try(func() { c.Get(id) })
	}
	return c.keep(k)
}

// Sweep forgets what was put before Mark and not kept, and reclaims the space.
func (m *Marking) Sweep(ctx context.Context) {
	c := m.cache
	c.sweeping.Lock()
	defer c.sweeping.Unlock()
	c.drain()
	c.writing.Lock()
	c.writer.seal()
	c.writing.Unlock()
	sealed := slices.DeleteFunc(c.allSegments(), func(s *segment) bool { return !s.sealed.Load() })

	memoryBefore := c.index.memoryBytes.Load()
	live := map[uint32]int64{}
	// A slot has only eight bits of its mark, so ages are counted back from the newest marking.
	// They can only come out too young, which leaves garbage to a later sweep.
	c.index.filter(func(_ key, at slot) bool {
		if newest := c.index.markings.Load(); uint32(uint8(newest)-at.mark()) > newest-m.mark {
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
	garbage := func(s *segment) int64 { return s.diskBytes.Load() - live[s.number] }
	share := func(s *segment) float64 { return float64(live[s.number]) / float64(1+s.diskBytes.Load()) }
	var excess, liveBytes int64
	for _, s := range segments {
		excess, liveBytes = excess+garbage(s), liveBytes+live[s.number]
	}
	allowed := min(liveBytes/garbageDivisor, excess/garbageDivisor+c.roomBytes.Load()/garbageDivisor)
	if c.diskUnusable.Load() {
		allowed = 0
	}
	excess -= max(allowed, liveBytes/shortDivisor, c.slackBytes()/2)
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(share(a), share(b)) })
	for _, s := range segments {
		if excess > 0 || live[s.number] < liveBytesMin {
			chosen = append(chosen, s)
			excess -= garbage(s)
		}
	}
	return chosen
}

// rewrite moves the live records out of the segments, and removes those. The records get segments
// of their own, since a value that has lasted is likely to last longer than a new one.
func (c *Cache) rewrite(ctx context.Context, segments []*segment) {
	if len(segments) == 0 {
		return
	}
	survivors := map[uint32][]keyLocation{}
	for _, s := range segments {
		survivors[s.number] = nil
	}
	c.index.filter(func(k key, at slot) bool {
		if list, chosen := survivors[at.segment]; chosen {
			survivors[at.segment] = append(list, keyLocation{k, at.location()})
		}
		return true
	})

	r := rewriter{writer: writer{cache: c, freeBytesMin: sweepFreeBytesMin}, resumedAt: time.Now()}
	defer r.writer.seal()
	for _, s := range segments {
		if !r.move(ctx, survivors[s.number]) {
			return
		}
		c.syncFiles()
		c.remove(s)
		r.pause(ctx)
	}
}

// A rewriter is a writer that leaves the disk to others at least half of the time.
type rewriter struct {
	writer    writer
	resumedAt time.Time
	buffer    []byte
}

// move reports whether all the survivors, which are in one segment, have left it.
func (r *rewriter) move(ctx context.Context, survivors []keyLocation) bool {
	c := r.writer.cache
	slices.SortFunc(survivors, func(a, b keyLocation) int { return cmp.Compare(a.place.offset, b.place.offset) })
	for len(survivors) > 0 && ctx.Err() == nil {
		// One read takes all the records that start within a piece of the first.
		span, n := survivors[0].place, 0
		for ; n < len(survivors) && survivors[n].place.offset-span.offset < pieceBytes; n++ {
			span.length = max(span.length, survivors[n].place.offset-span.offset+survivors[n].place.length)
		}
		r.buffer = slices.Grow(r.buffer[:0], int(span.length))[:span.length]
		spanErr := c.read(span, r.buffer, true)
		for _, v := range survivors[:n] {
			record, err := r.buffer[v.place.offset-span.offset:][:v.place.length], spanErr
			if err != nil { // one bad sector fails the whole span
				err = c.read(v.place, record, true)
			}
			if err != nil && err != errWouldWait {
				c.lose(v.key, v.place)
			} else if err != nil || !r.writer.add(v.key, v.place, record) {
				return false
			}
		}
		survivors = survivors[n:]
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
