package grpcserver

import (
	"context"
	"slices"
	"time"
)

// A goroutine, a context and a timer cost several times what a small write does. So the calls of
// a prompt method get none unless they need them:
//
//  1. Before a connection's reader waits for more bytes, it passes all the small requests that it has
//     read to the server's begin function. That starts what it can without waiting, and suspends those calls.
//  2. Whoever learns that some are ready passes them to Resume, which writes their responses.
//
// Whenever that will not do, the call gets a goroutine: for its ordinary handler if it was not suspended, and else for
// Pending.Finish. That is also how a suspended call hears of its cancellation or its deadline.

const (
	// begunAtOnce bounds the calls that wait for their reader to run out of bytes.
	begunAtOnce = 256
	// While a reader has such calls, so many frames count as one for its pacing. They start
	// few goroutines, and giving way wakes another processor, which costs as much as three calls.
	promptFramesPerFrame = 4
	// Most of what a lone refusal costs is the read and the write. So a reader that has refused fewer than refusedAtOnce lets more arrive for refusalPause.
	refusedAtOnce = 64
	refusalPause  = 5 * time.Millisecond
	// requestGrace is how long a call waits without a goroutine for a request that did not come with its headers.
	requestGrace = 100 * time.Millisecond
	// A connection looks for suspended calls that are overdue no more often than
	// this allows, which is about ten times what the look costs.
	sweepPauseMin     = time.Millisecond
	sweepPausePerCall = 500 * time.Nanosecond
)

// A Pending is the rest of a suspended call.
type Pending interface {
	// Finish returns the response: a proto.Message, or Encoded. No interceptor sees it.
	//
	// Resume calls it with a hurried context, and if it fails then, it is called again with the call's
	// own. It is called only with that if the call ends or is overdue before it is resumed.
	Finish(context.Context) (response any, err error)
}

// Encoded is a response that needs no encoding.
type Encoded []byte

// Prompt has calls of these unary methods offered to begin before their handlers, unless their accounts are anonymous.
// begin must not wait, nor keep the slice. Prompt follows the methods' RegisterService, and is called once.
func (s *Server) Prompt(begin func([]*Call), paths ...string) {
	s.begin = begin
	for _, path := range paths {
		s.methods[path].prompt = true
	}
}

// Request returns the encoded request of a call that is being begun. Its memory is used again afterwards.
func (c *Call) Request() []byte { return c.request.bytes }

// Suspend takes over a call that is being begun. It is overdue at until, or at its own deadline if that is sooner.
func (c *Call) Suspend(p Pending, until time.Time) { c.pending, c.overdueAt = p, until }

// Refuse ends a call that is being begun, or whose hurried Finish is about to fail, with no goroutine. No interceptor sees the error.
func (c *Call) Refuse(err error) { c.refusedWith = err }

// promptCalls is a connection's part in this.
type promptCalls struct {
	// These are the reader's.
	unbegun   []*Call // have neither a goroutine nor anything to wait for
	offered   []*Call
	listeners []Listener // that have taken messages
	refused   int        // since it last read

	// The connection's lock guards these.
	sweeper *time.Timer
	sweepAt time.Time // is zero unless sweeper is set
}

// beforeReading is called when the reader has run out of bytes.
func (c *conn) beforeReading(drained bool) {
	c.pacing.noteRead(drained)
	if c.beginCalls(); drained && c.refused > 0 && c.refused < refusedAtOnce {
		time.Sleep(refusalPause)
	}
	c.refused = 0
}

// beginCalls sees to the calls that the reader has gathered. It must not have the lock.
func (c *conn) beginCalls() {
	if c.tellListeners(); len(c.unbegun) == 0 {
		return
	}
	c.mu.Lock()
	for _, call := range c.unbegun {
		switch {
		case call.ended || call.refusal != nil:
			c.server.start(call)
		case len(call.inbox) == 1 && call.inbox[0].len() <= frameBytesMax:
			call.request, c.offered = call.inbox[0], append(c.offered, call)
		case call.overdueAt.IsZero() && len(call.inbox) == 0 && call.prefixed == 0 && !call.halfClosed:
			call.overdueAt = time.Now().Add(requestGrace)
			c.suspend(call)
		default:
			c.server.start(call)
		}
	}
	c.mu.Unlock()
	clear(c.unbegun)
	if c.unbegun = c.unbegun[:0]; len(c.offered) == 0 {
		return
	}

	c.server.begin(c.offered)

	c.mu.Lock()
	defer c.mu.Unlock()
	refused, now := 0, c.server.age()
	for _, call := range c.offered {
		if call.pending == nil && call.refusedWith == nil {
			call.request = nil
			c.server.start(call)
			continue
		}
		call.request.free()
		call.request, call.inbox = nil, slices.Delete(call.inbox, 0, 1)
		if call.pending != nil { // which Resume may have, and may have refused
			c.suspend(call)
		} else {
			call.finish(call.refusedWith, now)
			refused++
		}
	}
	if refused > 0 {
		c.flush()
		c.handlers.Add(-refused)
		c.refused += refused
	}
	clear(c.offered)
	c.offered = c.offered[:0]
}

// suspend leaves a call without a goroutine until it is resumed or interrupted. It needs the lock.
func (c *conn) suspend(call *Call) {
	call.suspended = true
	if !call.deadline.IsZero() && call.deadline.Before(call.overdueAt) {
		call.overdueAt = call.deadline
	}
	if call.ended {
		call.interrupt()
	} else {
		c.sweepBy(call.overdueAt)
	}
}

// interrupt gives a suspended call a goroutine, unless Resume has it. It needs the connection's lock.
func (c *Call) interrupt() {
	if c.suspended && !c.claimed.Swap(true) {
		c.conn.server.start(c)
	}
	c.suspended = false
}

// noteRequest is called, with the connection's lock, when more of a call's request has come.
func (c *Call) noteRequest() {
	if c.suspended && c.pending == nil {
		c.suspended, c.conn.unbegun = false, append(c.conn.unbegun, c)
	}
}

// sweepBy needs the lock. Calls mostly come with ever later deadlines, so it seldom touches the timer.
func (c *conn) sweepBy(at time.Time) {
	if !c.sweepAt.IsZero() && !at.Before(c.sweepAt) {
		return
	}
	if c.sweepAt = at; c.sweeper == nil {
		c.sweeper = time.AfterFunc(time.Until(at), c.sweep)
	} else {
		c.sweeper.Reset(time.Until(at))
	}
}

// sweep interrupts the calls that are overdue.
func (c *conn) sweep() {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, interrupted := time.Now(), 0
	c.sweepAt = time.Time{}
	var next time.Time
	for _, call := range c.calls {
		switch {
		case !call.suspended:
		case !call.overdueAt.After(now):
			call.interrupt()
			interrupted++
			c.giveWayAfter(interrupted)
		case next.IsZero() || call.overdueAt.Before(next):
			next = call.overdueAt
		}
	}
	if !next.IsZero() {
		if earliest := now.Add(sweepPauseMin + time.Duration(len(c.calls))*sweepPausePerCall); next.Before(earliest) {
			next = earliest
		}
		c.sweepBy(next)
	}
}
