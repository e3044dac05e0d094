package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/deque"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/format/parcel"
)

// A node need not send a peer bytes that the peer has sent it. It can quote them: say which frame had them, and where.
//
// A quote must never miss, since all that follows it on the stream would have to wait. So the author of a frame
// says that it keeps it, gives it a number, and keeps it until the peer releases it. Quotes and releases travel
// on one stream, in order. An author that is out of room just sends its frames without keeping them.

// Quoting says where to look for bytes that a peer has. The bytes themselves are
// compared, so a wrong answer can only cost traffic. The zero value quotes nothing.
type Quoting struct {
	// BytesMax bounds the frames that are kept for one peer, and again those that are held of all peers together.
	BytesMax int64
	// Subject returns what a quotable frame is about, or 0.
	Subject func(frame []byte) uint64
	// NewFinder is called for each stream.
	NewFinder func() Finder
}

// A Finder returns the subject of the frame that this one may quote, or 0, and the parts that may be from there or are dense.
// They are in order, and are good until the next call.
type Finder func(frame []byte) (subject uint64, parts []parcel.Part)

// quotableTime is how long a peer's frame is held if nothing quotes it.
const quotableTime = 2 * time.Second

// ledgers has a ledger for each process that this one has a stream to or from.
type ledgers struct {
	Quoting
	everKept  atomic.Uint64 // so that no two ledgers for one process give out the same number
	heldBytes atomic.Int64

	mu   sync.Mutex // guards open, and each one's streams
	open map[head.Member]*ledger
}

// use returns the ledger for a process, which lasts at least until done is called.
func (s *ledgers) use(peer head.Member) (l *ledger, done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if l = s.open[peer]; l == nil {
		l = &ledger{all: s, firstKept: s.everKept.Load(), places: map[uint64]int{}}
		s.open[peer] = l
	}
	l.streams++
	return l, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if l.streams--; l.streams == 0 {
			delete(s.open, peer)
		}
	}
}

// A ledger is what this process and one other may quote of each other. It outlasts either
// of their two streams, since each breaks by itself.
type ledger struct {
	all     *ledgers
	streams int

	mu sync.Mutex // guards the rest

	// This process's frames, which the peer may quote.
	kept      deque.Deque[[]byte]
	firstKept uint64 // the number of the first
	keptBytes int64

	// The peer's frames, which this process may quote.
	held      deque.Deque[heldFrame]
	dropped   int            // from the front of held
	places    map[uint64]int // by subject: the place in held, plus dropped
	spanBytes int64          // what the peer keeps for them, quoted or not
	next      uint64         // the number of the peer's next frame
	writers   int            // streams to the peer; with none, nothing is held
}

type heldFrame struct {
	number, subject uint64
	frame           []byte // nil once it has been quoted
	bytes           int64
	at              time.Time
}

// nextKept returns the number that the next frame to be kept will have.
func (l *ledger) nextKept() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.firstKept + uint64(l.kept.Len())
}

// keep keeps a frame under that number, if there is room. The number is taken
// only if a stream that has just broken is still being written to.
func (l *ledger) keep(number uint64, frame []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.keptBytes+int64(len(frame)) > l.all.BytesMax || number != l.firstKept+uint64(l.kept.Len()) {
		return false
	}
	l.kept.Push(frame)
	l.keptBytes += int64(len(frame))
	l.all.everKept.Add(1)
	return true
}

// quoted returns the kept frame of that number, or nil.
func (l *ledger) quoted(number uint64) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	if number < l.firstKept || number-l.firstKept >= uint64(l.kept.Len()) {
		return nil
	}
	return *l.kept.At(int(number - l.firstKept))
}

// settle takes in the end of a peer's batch: the number of its next frame, and the least that it may still quote.
func (l *ledger) settle(next, quotable uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.next = next
	for ; l.firstKept < quotable && l.kept.Len() > 0; l.firstKept++ {
		l.keptBytes -= int64(len(*l.kept.At(0)))
		l.kept.DropFront(1)
	}
}

// hold notes a frame that the peer keeps.
func (l *ledger) hold(number uint64, frame []byte, now time.Time) {
	bytes := int64(len(frame))
	if l.all.heldBytes.Load()+bytes >= l.all.BytesMax {
		return
	}
	subject := l.all.Subject(frame)
	l.mu.Lock()
	defer l.mu.Unlock()
	if subject == 0 || l.writers == 0 {
		return
	}
	l.places[subject] = l.dropped + l.held.Len()
	l.held.Push(heldFrame{number, subject, frame, bytes, now})
	l.spanBytes += bytes
	l.all.heldBytes.Add(bytes)
}

// holdsAny reports whether there may be anything to quote.
func (l *ledger) holdsAny() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.places) > 0
}

// take returns the peer's last frame about a subject, or nil. It returns each at most once.
func (l *ledger) take(subject uint64) (number uint64, frame []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	place, ok := l.places[subject]
	if !ok {
		return 0, nil
	}
	h := l.held.At(place - l.dropped)
	delete(l.places, subject)
	l.all.heldBytes.Add(-h.bytes)
	frame, h.frame = h.frame, nil
	return h.number, frame
}

// leastQuotable gives up the oldest frames if they are quoted, stale or in the way of the
// peer's newer ones, and returns the least number that may be quoted from now on.
func (l *ledger) leastQuotable(now time.Time) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	for ; l.held.Len() > 0; l.dropOldest() {
		if h := l.held.At(0); h.frame != nil && now.Sub(h.at) < quotableTime && l.spanBytes <= l.all.BytesMax/2 {
			return h.number
		}
	}
	return l.next
}

// dropOldest needs mu to be held.
func (l *ledger) dropOldest() {
	if h := l.held.At(0); h.frame != nil {
		l.all.heldBytes.Add(-h.bytes)
		if l.places[h.subject] == l.dropped {
			delete(l.places, h.subject)
		}
	}
	l.spanBytes -= l.held.At(0).bytes
	l.held.DropFront(1)
	l.dropped++
}

// startHolding lets the peer's frames be held until stop is called.
func (l *ledger) startHolding() (stop func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writers++
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		for l.writers--; l.held.Len() > 0; {
			l.dropOldest()
		}
	}
}
