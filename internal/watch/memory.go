package watch

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

// An outbox takes a whole revision however large that is, and there may be a million
// outboxes. So their memory is also bounded as a whole. Once their events, or their lists of
// them, take Options.QueuedBytes, more come out of a reserve of which each client has a
// share. A stream that can get none has its watchers parked until it can.
//
// The values that streams load in order to send have a reserve to themselves, so that full
// outboxes can always be emptied. Half of it is open to all, and the rest goes by shares.

const (
	// Beside the event itself, which streams share, each has a pointer to it in a
	// slice that may be half empty, and a slice header while it is being sent.
	listedEventBytes = 40
	// responseBytes is a Response in a queue that may be half empty.
	responseBytes = 320

	// Small revisions have a reserve of their own, so that large ones cannot hold them up.
	smallRevisionBytes = 32 << 10
	// Each reserve is QueuedBytes/reserveDivisor, and has room for reserveClients greedy ones.
	reserveDivisor = 2
	reserveClients = 8
	// A response's first piece of values takes 1/firstPieceDivisor of what is left of their reserve's
	// open half, which is 1 MiB by default if nobody has any. Pieces then double as the client
	// reads them, up to 1/pieceDivisor, since each may cost a round of requests to the bucket.
	firstPieceDivisor = 64
	pieceDivisor      = 8
	// A stream gets nothing from a reserve once one response has taken it stuckAfter to send.
	stuckAfter = 100 * time.Millisecond
	// While memory is short, a stream's requests wait once it holds this much: 16 answers.
	shortOutboxBytes = 16 * overheadBytes

	// A stream that waits for memory looks again after retryMin, and up to retryPerStream
	// more for each that waits. Together they look at most 20,000 times a second.
	retryMin       = 10 * time.Millisecond
	retryPerStream = 100 * time.Microsecond
)

// A sizeClass says which reserve a revision's events come out of.
type sizeClass int

const (
	small sizeClass = iota
	large
	sizeClasses
	// pieces is the reserve for loaded values, whatever their size.
	pieces = sizeClasses
)

func classOf(size int64) sizeClass {
	if size > smallRevisionBytes {
		return large
	}
	return small
}

// outboxMemory counts what all outboxes hold.
type outboxMemory struct {
	limit int64
	// events counts each once, however many outboxes have it. lists is the rest. They are
	// apart so that one huge revision does not keep more streams from sharing it.
	events, lists atomic.Int64
	waiting       atomic.Int64 // streams

	mu       sync.Mutex // guards reserves
	reserves [pieces + 1]reserve
}

type reserve struct {
	used     int64
	byClient map[*quota.Account]int64
}

func (m *outboxMemory) add(events, lists int64) {
	if events != 0 {
		m.events.Add(events)
	}
	m.lists.Add(lists)
}

// A memoryRequest is what a stream asks for, to take a revision.
type memoryRequest struct {
	size int64
	// anyNew says that some of the events are in no outbox yet.
	anyNew bool
}

func (m *outboxMemory) short(n memoryRequest) bool {
	return m.lists.Load() > m.limit || n.anyNew && m.events.Load() > m.limit
}

func (m *outboxMemory) clientShare() int64 { return m.limit / reserveDivisor / reserveClients }

func (m *outboxMemory) canGrow(client *quota.Account, class sizeClass) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.hasShare(client, class)
}

// hasShare is canLend for a caller that has the lock.
func (m *outboxMemory) hasShare(client *quota.Account, class sizeClass) bool {
	r := &m.reserves[class]
	return r.used <= m.limit/reserveDivisor && r.byClient[client] <= m.clientShare()
}

// grow takes n bytes from a reserve, or gives them back if n is negative.
func (m *outboxMemory) grow(client *quota.Account, class sizeClass, n int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.reserves[class].grow(client, n)
}

func (r *reserve) grow(client *quota.Account, n int64) {
	if r.byClient == nil {
		r.byClient = map[*quota.Account]int64{}
	}
	r.used += n
	if r.byClient[client] += n; r.byClient[client] == 0 {
		delete(r.byClient, client)
	}
}

// openBytes returns what is left of the open half of the pieces' reserve. It needs the lock.
func (m *outboxMemory) openBytes() int64 { return m.limit/reserveDivisor/2 - m.reserves[pieces].used }

// valueBatchBytesMax returns the size of a piece that follows one of so many bytes, or none.
// It is negative if the open half is overdrawn.
func (m *outboxMemory) valueBatchBytesMax(before int64) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return min(max(m.openBytes()/firstPieceDivisor, 2*before), m.openBytes()/pieceDivisor)
}

// awaitValueBytes takes n bytes from the pieces' reserve, unless ctx ends first.
func (m *outboxMemory) awaitValueBytes(ctx context.Context, client *quota.Account, n int64) error {
	m.waiting.Add(1)
	defer m.waiting.Add(-1)
	for !m.takeValueBytes(client, n) {
		if err := wait.Sleep(ctx, m.retryDelay()); err != nil {
			return err
		}
	}
	return nil
}

func (m *outboxMemory) takeValueBytes(client *quota.Account, n int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.openBytes() < 0 && !m.hasShare(client, pieces) {
		return false
	}
	m.reserves[pieces].grow(client, n)
	return true
}

// retryDelay is for a stream that is counted as waiting.
func (m *outboxMemory) retryDelay() time.Duration {
	return retryMin + rand.N(time.Duration(m.waiting.Load())*retryPerStream)
}

// ShortOfMemory reports whether the streams hold all that they may. The hub cannot end a
// stream whose client has stopped reading, so its caller should.
func (h *Hub) ShortOfMemory() bool {
	return h.memory.short(memoryRequest{anyNew: true}) || h.memory.valueBatchBytesMax(0) < 0
}

// mayTake is findMemory for a caller that does not have the stream's lock.
func (s *Stream) mayTake(n memoryRequest) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.findMemory(n)
}

// The methods below need the stream's lock.

func (s *Stream) hasMemory(n memoryRequest) bool {
	m := &s.hub.memory
	return !m.short(n) || (s.sendingSince.IsZero() || time.Since(s.sendingSince) < stuckAfter) && m.canGrow(s.Account, classOf(n.size))
}

// findMemory reports whether there is memory for a revision's events. If not, the caller
// must park their watcher, and the stream's parked watchers stay so until there is.
func (s *Stream) findMemory(n memoryRequest) bool {
	if s.hasMemory(n) {
		return true
	}
	if !s.awaitsMemory {
		s.awaitsMemory = true
		s.hub.memory.waiting.Add(1)
		s.retryLater(n)
	}
	return false
}

func (s *Stream) retryLater(n memoryRequest) {
	m := &s.hub.memory
	time.AfterFunc(m.retryDelay(), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if !s.closed && !s.hasMemory(n) {
			s.retryLater(n)
			return
		}
		s.awaitsMemory = false
		m.waiting.Add(-1)
		wait.Wake(s.wake)
	})
}

// growReserved counts a revision's events against a reserve, if that is where they come from.
// A huge one uses up its own client's share, and no more.
func (s *Stream) growReserved(n memoryRequest) {
	if m, class := &s.hub.memory, classOf(n.size); m.short(n) {
		bytes := min(n.size, m.clientShare()+1)
		s.reserved[class] += bytes
		m.grow(s.Account, class, bytes)
	}
}

// shrinkReserved gives back what the stream has borrowed beyond what it still holds.
func (s *Stream) shrinkReserved() {
	for class := range sizeClasses {
		if excess := s.reserved[class] - s.queued; excess > 0 {
			s.reserved[class] -= excess
			s.hub.memory.grow(s.Account, class, -excess)
		}
	}
}

// mayAnswer reports whether there is room for a response without events.
func (s *Stream) mayAnswer() bool {
	return !s.full(liveShare) && (s.queued < shortOutboxBytes || !s.hub.memory.short(memoryRequest{}))
}
