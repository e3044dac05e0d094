package grpcserver

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/memory"
)

const (
	// WindowBytesMin is the window that every stream of a Client has without a charge to its Credit. Most responses
	// and events fit in it, and so never wait for memory.
	WindowBytesMin = 16 << 10
	// While memory is plentiful, even a quiet stream's window has roomyWindowBytes more. Then few responses have to
	// wait a round trip for credit, and one frame returns the credit for many.
	roomyWindowBytes = 256 << 10
	// fastWindowBytes is the most that a fast stream's window grows by. It allows 160 MB/s at a round trip of 100 ms.
	fastWindowBytes = 16 << 20
	// rateInterval is the period over which a stream's rate is measured. It must be longer than a round trip under
	// load, or the windows would shrink steadily.
	rateInterval = 250 * time.Millisecond
	// spareIntervalsMax is how many rateIntervals unused credit stays charged for. It outlasts the pauses in a watch's
	// replay.
	spareIntervalsMax = int(10 * time.Second / rateInterval)

	// largeResponseBytes is more than a node puts in a watch response of several revisions. Larger responses, which
	// are mostly lists, wait for memory in an account of their own, so that they do not hold up events.
	largeResponseBytes = 1 << 20
	// A wait for memory that lasts starvedAfter suggests that some callers have stopped reading.
	starvedAfter = time.Second
	// groupTimeout bounds a wait for memory by a stream that already holds part of a group (see Forward.Route). Such
	// streams could otherwise wait for each other for ever.
	groupTimeout = 10 * time.Second
)

// errNoMemory is Unavailable so that the proxy drops what the stream has buffered, and resumes it.
var errNoMemory = status.Error(codes.Unavailable, "cairn: the proxy had no memory for a response (--memory-bytes)")

// A Credit is the memory for the responses that a proxy's Clients receive. HTTP/2's flow control lets a
// node send only what the proxy has granted, and the proxy grants only what it has reserved here:
//
//  1. A stream's window is WindowBytesMin, plus as much as its receiver consumed in the last rateInterval. So
//     the window doubles with each round trip while the receiver keeps up, and shrinks behind a slow one.
//  2. No window grows by more than the memory that is still free for windows. So the streams share that
//     memory evenly when it is short.
//  3. A response that does not fit in its window gets a reservation for its whole size. The reservation is
//     made only once the receiver is waiting for the response, and reservations are served in order.
//  4. HTTP/2 cannot take credit back, so credit that a stream has left unused for a long time stops being
//     charged. If the node then uses it and there is no memory for it, the stream ends as Unavailable.
type Credit struct {
	windows, small, large *memory.Account

	streams atomic.Int64
	starved atomic.Int32 // the waits that have lasted starvedAfter, plus the streams that a node has recently aborted
}

// NewCredit opens accounts under parent for the given number of bytes. Whenever the Credit is Starved, its owner
// must end the calls whose callers do not read.
func NewCredit(parent *memory.Account, bytes int64) (*Credit, error) {
	var failure error
	open := func(parent *memory.Account, name string, sixthsReserved, sixthsMax int64) *memory.Account {
		account, err := parent.Child(name, memory.Limits{Reserve: bytes / 6 * sixthsReserved, Max: bytes / 6 * sixthsMax})
		failure = cmp.Or(failure, err)
		return cmp.Or(account, parent)
	}
	c := &Credit{windows: open(parent, "windows", 1, 1)}
	responses := open(parent, "responses", 5, 5)
	c.small, c.large = open(responses, "small responses", 1, 4), open(responses, "large responses", 1, 4)
	return c, failure
}

// Starved reports whether some response has been waiting long for memory, here or in a node.
func (c *Credit) Starved() bool { return c.starved.Load() > 0 }

// noteAbort records that a node has aborted a stream for not being read, which a node does only when it is short
// of memory. The node's other streams are then waiting for memory that unread streams hold, and the node needs
// StallTimeout to find each batch of those. So the Credit counts as Starved for twice that long.
func (c *Credit) noteAbort() {
	c.starved.Add(1)
	time.AfterFunc(2*StallTimeout, func() { c.starved.Add(-1) })
}

// grow reserves n bytes of account, and marks the Credit as Starved while that takes longer than starvedAfter.
func (c *Credit) grow(ctx context.Context, account *memory.Account, n int64) error {
	if account.TryGrow(n) {
		return nil
	}
	late := time.AfterFunc(starvedAfter, func() { c.starved.Add(1) })
	err := account.Grow(ctx, n)
	if !late.Stop() {
		c.starved.Add(-1)
	}
	return err
}

// adjustWindows measures every stream's rate and adjusts its window once in each rateInterval, until done is
// closed.
func (c *Client) adjustWindows(done <-chan struct{}) {
	ticks := time.NewTicker(rateInterval)
	defer ticks.Stop()
	for {
		select {
		case <-done:
			return
		case <-ticks.C:
		}
		c.conn.mu.Lock()
		for _, s := range c.streams {
			s.taken, s.takenBefore = 0, s.taken
			s.spareIntervals++
			if s.credit <= s.targetWindow() {
				s.spareIntervals = 0
			}
			s.adjustWindow()
		}
		c.conn.flush()
		c.conn.mu.Unlock()
	}
}

// The methods below must be called with the Client's lock held.

// targetWindow returns the window that the stream should have if there is memory for it.
func (s *clientStream) targetWindow() int {
	c := s.client.credit
	quiet := min(roomyWindowBytes, c.windows.Max()/2/max(1, c.streams.Load()))
	return WindowBytesMin + min(max(int(quiet), s.taken, s.takenBefore), fastWindowBytes)
}

// adjustWindow gives the node any credit that is due, or else releases memory that the window no longer needs. It
// reports whether it appended a frame.
func (s *clientStream) adjustWindow() (wrote bool) {
	target := s.targetWindow()
	window := min(target, WindowBytesMin+int(max(0, s.client.credit.windows.Room())))
	if s.held+s.credit <= window/4*3 && s.err == nil {
		if !s.charge(window) {
			window = WindowBytesMin + s.charged
		}
		if due := window - s.held - s.credit; due > 0 {
			s.client.conn.writeUint32s(http2.FrameWindowUpdate, s.sender.id, uint32(due))
			s.credit += due
			s.spareIntervals = 0
			return true
		}
	}
	counted := s.held + s.credit
	if s.spareIntervals > spareIntervalsMax {
		counted = s.held + min(s.credit, target)
	}
	if s.err == nil {
		counted = max(counted, window) // otherwise every response would have to update the account
	}
	if spare := s.charged - max(0, counted-WindowBytesMin); spare > 0 {
		s.client.credit.windows.Shrink(int64(spare))
		s.charged -= spare
	}
	return false
}

// charge tries to make the stream's charge cover a window of n bytes, and reports whether it does.
func (s *clientStream) charge(n int) bool {
	lacking := n - WindowBytesMin - s.charged
	if lacking > 0 && s.client.credit.windows.TryGrow(int64(lacking)) {
		s.charged, lacking = s.charged+lacking, 0
	}
	return lacking <= 0
}

// spend records that n bytes have arrived within the window. It resets the stream if they cannot be charged.
func (s *clientStream) spend(n int) {
	s.credit, s.held = s.credit-n, s.held+n
	if !s.charge(s.held) {
		s.reset(errNoMemory)
	}
}

// release frees the reservation or the part of the window that r took, and counts r towards the stream's rate.
func (s *clientStream) release(r response) {
	s.taken += prefixBytes + r.size
	if r.account != nil {
		r.account.Shrink(int64(r.size))
	} else {
		s.held -= prefixBytes + r.size
	}
}

func (s *clientStream) exceedsWindow() bool { return s.partial.account == nil && s.missing > s.credit }

// reserveForPartial reserves memory for the whole of the arriving response, and gives the node the credit to send
// the rest.
func (s *clientStream) reserveForPartial() {
	account, size := s.client.credit.small, s.partial.size
	if size > largeResponseBytes || len(s.inUse) > 0 {
		account = s.client.credit.large
	}
	if !s.reserve(account, size) {
		return
	}
	if len(s.inbox) > 0 { // the window grew during the wait, and the response has arrived within it
		account.Shrink(int64(size))
		return
	}
	whole := getBuffer(size)
	whole.bytes = append(whole.bytes, s.partial.buffer.bytes...)
	s.held -= prefixBytes + len(whole.bytes)
	s.partial.buffer.free()
	s.partial.buffer, s.partial.account = whole, account
	s.client.conn.writeUint32s(http2.FrameWindowUpdate, s.sender.id, uint32(s.missing))
	s.client.conn.flush()
}

// reserveForKept moves the last response in use from the window to a reservation, because the rest of its group
// needs the window.
func (s *clientStream) reserveForKept() {
	account, last := s.client.credit.large, len(s.inUse)-1
	if size := s.inUse[last].size; s.reserve(account, size) {
		s.inUse[last].account = account
		s.held -= prefixBytes + size
	}
}

// reserve waits for n bytes of account, and releases the Client's lock meanwhile. If it reports false, the stream
// has ended.
func (s *clientStream) reserve(account *memory.Account, n int) bool {
	ctx, total := s.sender.ctx, int64(n)
	for _, r := range s.inUse {
		if r.account != nil {
			total += int64(r.size)
		}
	}
	if total > int64(n) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, groupTimeout)
		defer cancel()
	}
	err := status.Errorf(codes.ResourceExhausted, "cairn: a response of %d bytes is too large for the proxy's --memory-bytes", total)
	if total <= s.client.credit.large.Max() && n < math.MaxInt32-2*fastWindowBytes { // HTTP/2 allows no larger window
		s.client.conn.mu.Unlock()
		refusal := s.client.credit.grow(ctx, account, int64(n))
		s.client.conn.mu.Lock()
		if refusal == nil && s.err == nil {
			return true
		} else if refusal == nil {
			account.Shrink(int64(n))
		}
		err = errNoMemory
	}
	s.reset(err)
	s.client.conn.flush()
	return false
}
