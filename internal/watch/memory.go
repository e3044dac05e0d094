package watch

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/base/memory"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

// The limit on each outbox is not enough: an outbox takes a whole revision however large it is, and
// there may be a million outboxes. So outboxMemory also bounds them all together. The events have
// one limit, and the lists that refer to them have another. Once either is reached, further events
// are charged to a reserve, of which each client may use only a share. A stream that can get
// nothing from the reserve has its watchers parked until it can.
//
// The previous values that streams load in order to send have a reserve of their own, so that full
// outboxes can always be emptied. Any client may use the first half of that reserve, which is
// called its open half. The second half is divided into shares like the other reserves.

const (
	// listedEventBytes is what an outbox spends on one event, apart from the shared event itself: a
	// pointer in a slice that may be half empty, and a slice header while it is being sent.
	listedEventBytes = 40
	// responseBytes is the size of a Response in a queue that may be half empty.
	responseBytes = 320

	// Small revisions have a reserve of their own, so that large ones cannot hold them up.
	smallRevisionBytes = 32 << 10
	// Each reserve holds limit/reserveDivisor bytes, and one client's share is 1/reserveClients of
	// that.
	reserveDivisor = 2
	reserveClients = 8
	// A response's first valueBatch may take 1/firstValueBatchDivisor of what is left of the open
	// half of the values' reserve. By default that is 1 MiB when the reserve is unused. Each batch
	// may cost a round of requests to the bucket, so the size then doubles as the client reads, up
	// to 1/valueBatchDivisor of what is left.
	firstValueBatchDivisor = 64
	valueBatchDivisor      = 8
	// A stream that has spent stuckAfter on sending one response gets nothing from a reserve, since
	// its client has probably stopped reading.
	stuckAfter = 100 * time.Millisecond
	// While memory is short, a stream's requests wait once its outbox holds shortOutboxBytes, which
	// is 16 responses without events.
	shortOutboxBytes = 16 * overheadBytes

	// A stream that waits for memory tries again after retryMin, plus a random time of up to
	// retryPerStream for each waiting stream. So all of them together try at most about 20,000
	// times a second.
	retryMin       = 10 * time.Millisecond
	retryPerStream = 100 * time.Microsecond
)

// A sizeClass says which reserve a revision's events come out of.
type sizeClass int

const (
	small sizeClass = iota
	large
	sizeClasses
	// loadedValues is the index of the reserve for previous values that streams have loaded.
	loadedValues = sizeClasses
)

func classOf(size int64) sizeClass {
	if size > smallRevisionBytes {
		return large
	}
	return small
}

// outboxMemory counts what all outboxes hold.
type outboxMemory struct {
	limit atomic.Int64
	// events counts the bytes of each event once, however many outboxes hold it. lists counts the
	// responses and their lists of events. The two are limited separately, so that one huge
	// revision does not stop more streams from sharing its events, which costs only their lists.
	events, lists atomic.Int64
	waiting       atomic.Int64 // the number of streams that wait for memory

	mu       sync.Mutex // guards reserves
	reserves [loadedValues + 1]reserve
}

type reserve struct {
	used     int64
	byClient map[*admission.Client]int64
}

func (m *outboxMemory) add(events, lists int64) {
	if events != 0 {
		m.events.Add(events)
	}
	m.lists.Add(lists)
}

// A memoryRequest describes one watcher's events of one revision, for which a stream needs memory.
type memoryRequest struct {
	size int64
	// anyNew says that some of the events are in no outbox yet, so that they would add to
	// outboxMemory.events.
	anyNew bool
}

// short reports whether a limit that applies to n has been reached, so that n must use a reserve.
func (m *outboxMemory) short(n memoryRequest) bool {
	return m.lists.Load() > m.limit.Load() || n.anyNew && m.events.Load() > m.limit.Load()
}

func (m *outboxMemory) clientShare() int64 { return m.limit.Load() / reserveDivisor / reserveClients }

// canGrow reports whether the reserve has room, and the client has not used up its share.
func (m *outboxMemory) canGrow(client *admission.Client, class sizeClass) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.hasShare(client, class)
}

// hasShare is canGrow for a caller that holds m.mu.
func (m *outboxMemory) hasShare(client *admission.Client, class sizeClass) bool {
	r := &m.reserves[class]
	return r.used <= m.limit.Load()/reserveDivisor && r.byClient[client] <= m.clientShare()
}

// grow charges n bytes to the client's share of a reserve. A negative n shrinks the charge.
func (m *outboxMemory) grow(client *admission.Client, class sizeClass, n int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.reserves[class].grow(client, n)
}

func (r *reserve) grow(client *admission.Client, n int64) {
	if r.byClient == nil {
		r.byClient = map[*admission.Client]int64{}
	}
	r.used += n
	r.byClient[client] += n
	if r.byClient[client] == 0 {
		delete(r.byClient, client)
	}
}

// openBytes returns what is left of the open half of the values' reserve. The caller must hold
// m.mu.
func (m *outboxMemory) openBytes() int64 {
	return m.limit.Load()/reserveDivisor/2 - m.reserves[loadedValues].used
}

// valueBatchBytesMax returns the size limit for a stream's next valueBatch. before is the size of
// its previous batch, or 0. The result is negative if more than the open half is in use.
func (m *outboxMemory) valueBatchBytesMax(before int64) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return min(max(m.openBytes()/firstValueBatchDivisor, 2*before), m.openBytes()/valueBatchDivisor)
}

// awaitValueBytes waits until it can take n bytes from the values' reserve, or ctx ends.
func (m *outboxMemory) awaitValueBytes(ctx context.Context, client *admission.Client, n int64) error {
	m.waiting.Add(1)
	defer m.waiting.Add(-1)
	for !m.takeValueBytes(client, n) {
		if err := wait.Sleep(ctx, m.retryDelay()); err != nil {
			return err
		}
	}
	return nil
}

func (m *outboxMemory) takeValueBytes(client *admission.Client, n int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.openBytes() < 0 && !m.hasShare(client, loadedValues) {
		return false
	}
	m.reserves[loadedValues].grow(client, n)
	return true
}

// retryDelay returns how long to wait before trying again. The caller must be counted in m.waiting.
func (m *outboxMemory) retryDelay() time.Duration {
	return retryMin + rand.N(time.Duration(m.waiting.Load())*retryPerStream)
}

// Charge sets account to the memory that the streams hold, and replaces Options.QueuedBytes with a
// limit that fits in the account. The node calls it periodically, since charging the account for
// each event would slow delivery.
func (h *Hub) Charge(account *memory.Account) {
	// In halves of the limit: events and lists take two each, and each of the three reserves takes
	// 2/reserveDivisor.
	const halfLimits = 2*2 + 3*2/reserveDivisor
	account.Set(h.memory.held())
	h.memory.limit.Store((account.Used() + account.Room()) * 2 / halfLimits)
}

func (m *outboxMemory) held() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.events.Load() + m.lists.Load() + m.reserves[loadedValues].used
}

// ShortOfMemory reports whether the streams hold as much memory as they may. The caller should then
// end the streams whose clients have stopped reading, which the hub cannot do itself.
func (h *Hub) ShortOfMemory() bool {
	return h.memory.short(memoryRequest{anyNew: true}) || h.memory.valueBatchBytesMax(0) < 0
}

// mayTake is findMemory for a caller that does not have the stream's lock.
func (s *Stream) mayTake(n memoryRequest) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.findMemory(n)
}

// The caller of each method below must hold the stream's lock.

func (s *Stream) hasMemory(n memoryRequest) bool {
	m := &s.hub.memory
	if !m.short(n) {
		return true
	}
	stuck := !s.sendingSince.IsZero() && time.Since(s.sendingSince) >= stuckAfter
	return !stuck && m.canGrow(s.Client, classOf(n.size))
}

// findMemory reports whether there is memory for a revision's events. If not, the caller must park
// their watcher. findMemory then starts a timer, and the stream's parked watchers stay parked until
// the timer finds that there is memory.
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

// growReserved charges a revision's events to a reserve, if memory is short. The charge is capped
// just above one share, so that a huge revision uses up its own client's share and no one else's.
func (s *Stream) growReserved(n memoryRequest) {
	m := &s.hub.memory
	if m.short(n) {
		class := classOf(n.size)
		bytes := min(n.size, m.clientShare()+1)
		s.reserved[class] += bytes
		m.grow(s.Client, class, bytes)
	}
}

// shrinkReserved reduces the stream's charge on each reserve to what its outbox still holds.
func (s *Stream) shrinkReserved() {
	for class := range sizeClasses {
		if excess := s.reserved[class] - s.queued; excess > 0 {
			s.reserved[class] -= excess
			s.hub.memory.grow(s.Client, class, -excess)
		}
	}
}

// mayAnswer reports whether there is room for a response without events.
func (s *Stream) mayAnswer() bool {
	return !s.full(liveShare) && (s.queued < shortOutboxBytes || !s.hub.memory.short(memoryRequest{}))
}
