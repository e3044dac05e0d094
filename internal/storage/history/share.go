package history

import (
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// Voters whose disks are too small would all lack the same values, the newest, and could not help each other. So the values are
// dealt into as many parts as there are seats, and a voter without room for all keeps as many as fit, beginning with its seat's.
// Each value is then on some voter for as long as each has room for one part. See journal/1051-peers-before-the-bucket.md.

const (
	// narrowAfter is how long a cache must have stayed full, and lacked one value in lackingShare, before it gives up a part.
	narrowAfter  = 5 * time.Second
	lackingShare = 100
	// widenInterval is how often it looks whether another part would fit again, with a third to spare.
	widenInterval = 5 * time.Second
)

// A Seat is a node's place among the voters.
type Seat struct{ Index, Of int }

// A share is the parts that a cache keeps. A nil one is all.
type share struct {
	Seat
	parts int
}

func (s *share) has(kv *entry.KeyValue) bool {
	if s == nil {
		return true
	}
	part := int(uint64(kv.ModRevision+int64(kv.ValueID().Ordinal)) * 0x9E3779B97F4A7C15 >> 33 % uint64(s.Of))
	return (part-s.Index+s.Of)%s.Of < s.parts
}

// sharing decides the share. Only tendValues changes it, but for seat.
type sharing struct {
	seat  atomic.Pointer[Seat]
	share atomic.Pointer[share] // nil for all

	fullSince  time.Time // is zero unless the last refill ran out of room
	fullSweeps int64     // how many sweeps had ended by then
	sweeps     atomic.Int64
	filled     bool // a refill has had room for the present share, so the cache's size is the share's
	widenAt    time.Time
}

// SetSeat says which of the voters this node is. It keeps the last seat that it had.
func (h *History) SetSeat(s Seat) {
	if old := h.sharing.seat.Load(); old == nil || *old != s {
		h.sharing.seat.Store(&s)
	}
}

// narrowShare follows a refill that found so many of the live values missing, and that may have run out of room.
func (h *History) narrowShare(full bool, missing, all int) {
	s := &h.sharing
	switch {
	case !full:
		s.fullSince, s.filled = time.Time{}, true
		return
	case s.fullSince.IsZero():
		s.fullSince, s.fullSweeps = time.Now(), s.sweeps.Load()
	}
	seat, parts := s.seat.Load(), 0
	if seat == nil || all == 0 || missing*lackingShare < all {
		return
	}
	if parts = seat.Of; s.share.Load() != nil {
		parts = s.share.Load().parts
	}
	if parts == 1 || h.audit.unreadable.Load() > 0 { // if the bucket is damaged or away, every copy counts
		return
	}
	h.refillDue.Store(true) // a full cache asks for no marking
	if time.Since(s.fullSince) >= narrowAfter && s.sweeps.Load() > s.fullSweeps+1 {
		s.fullSince = time.Time{}
		h.setShare(*seat, max(1, min(parts-1, (all-missing)*seat.Of/all)))
	}
}

// widenShare takes another part if there is room for it, and follows a change of seat.
func (h *History) widenShare() {
	s := &h.sharing
	old := s.share.Load()
	if old == nil || time.Now().Before(s.widenAt) {
		return
	}
	s.widenAt = time.Now().Add(widenInterval)
	parts, stats := old.parts, h.options.Values.Stats()
	if h.options.Values.RoomBytes() > (stats.DiskBytes+stats.MemoryBytes)/int64(parts)*4/3 && s.fullSince.IsZero() && s.filled {
		parts++
	}
	if seat := *s.seat.Load(); parts != old.parts || seat != old.Seat {
		h.setShare(seat, parts)
	}
}

func (h *History) setShare(seat Seat, parts int) {
	s, next := &h.sharing, &share{seat, parts}
	if parts >= seat.Of {
		next = nil
		h.options.Logger.Info("the local disk has room for all the values again")
	} else {
		h.options.Logger.Warn("the local disk has no room for all the values, so this node keeps a share and asks the other voters for the rest", "parts", parts, "of", seat.Of)
	}
	s.share.Store(next)
	s.filled = false
	h.refillDue.Store(true)
}
