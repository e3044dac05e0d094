package values

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

const (
	// A marking is due when a sixth of what is held is new, and Sweep leaves garbage of
	// half of what is live. So the files stay within about 1.7 times the live records.
	// On a disk too small for that, room is worth more than work, and both shares fall as far as a sixteenth:
	// a marking is due when half of the room is gone. Of the space that is not live, garbage keeps a quarter, or three
	// quarters of what is beyond spaceReserveBytes.
	// See journal/1072-cleaning-evenly.md.
	dueDivisor, garbageDivisor = 6, 2
	shortDivisor               = 16
	spaceReserveBytes          = 2 << 30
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
	k := m.cache.keyOf(id)
	m.readIfDoubted(k, id)
	return m.cache.keep(k)
}

func (m *Marking) readIfDoubted(k key, id entry.ValueID) {
	if c := m.cache; len(m.doubted) > 0 && m.doubted[c.index.mark(k).segment] {
		c.disk.Try(func() { c.Get(id) })
	}
}

// Sweep forgets what was put before Mark and not kept, and reclaims the space.
func (m *Marking) Sweep(ctx context.Context) {
	c := m.cache
	c.sweeping.Lock()
	defer c.sweeping.Unlock()
	c.drain()
	c.writing.Lock()
	c.sealWriters()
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
	c.rewrite(ctx, c.worthCleaning(sealed, live), live)
}

// worthCleaning returns the segments to rewrite, the emptiest first. It chooses by the garbage that each copied byte frees,
// and prefers old segments: what is live in a young one is still dying fast, so that one will soon be cheaper.
func (c *Cache) worthCleaning(segments []*segment, live map[uint32]int64) (chosen []*segment) {
	garbage := func(s *segment) int64 { return s.diskBytes.Load() - live[s.number] }
	yield := func(s *segment) float64 { return float64(garbage(s)) / float64(1+live[s.number]) }
	now := c.clock.Load() + c.dueBytes()/2
	worth := func(s *segment) float64 { return yield(s) * math.Sqrt(float64(now-s.sealedAt.Load())) }
	var excess, liveBytes int64
	for _, s := range segments {
		excess, liveBytes = excess+garbage(s), liveBytes+live[s.number]
	}
	space := excess + min(c.roomBytes.Load(), math.MaxInt64/2) // that is not live
	allowed := min(liveBytes/garbageDivisor, max(space/4, (space-spaceReserveBytes)/4*3))
	if c.diskUnusable.Load() {
		allowed = 0
	}
	excess -= max(allowed, liveBytes/shortDivisor, c.slackBytes()/2)
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(worth(b), worth(a)) })
	for _, s := range segments {
		if excess > 0 || live[s.number] < liveBytesMin || s.spoiled.Load() {
			chosen = append(chosen, s)
			excess -= garbage(s)
		}
	}
	slices.SortFunc(chosen, func(a, b *segment) int { return cmp.Compare(yield(b), yield(a)) })
	return chosen
}
