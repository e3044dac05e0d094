package watch

import (
	"context"
	"runtime"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/base/yield"
)

// One revision can concern thousands of streams. Waking each stream's own goroutine would put
// thousands of goroutines in the scheduler's queues, ahead of those that serve writes. So a stream
// that has new events is put in a sendQueue, and a few sender goroutines write for all of them.
// A stream's own goroutine is woken only for what cannot be sent without waiting.
// journal/03-the-slowest-writes.md has the measurements.

// A DirectSender writes to a client without waiting. The hub and the senders use it whenever the
// connection has room, which saves waking the stream's goroutine for each event.
type DirectSender interface {
	// TrySend sends all of r, or sends nothing and reports false. It is never called at the same
	// time as the function that was passed to Stream.Send. For the responses that TrySend is
	// given, one call of Stream.AppendEvents encodes all the events, without waiting or failing.
	TrySend(r *Response) bool
	// Flush is called after each run of responses, however they were sent. Any goroutine may call it.
	Flush()
}

const (
	// hubStreamsMax is how many streams the hub's goroutine writes to itself, which is quickest,
	// before it looks for newer revisions. It leaves any more to the senders.
	hubStreamsMax = 8
	// largeFanout is how many of a revision's watchers are served with high priority. The rest get
	// low priority, so that a revision with very many watchers does not delay the next revisions.
	largeFanout = 32

	// sendBatchMax is how many streams a sender of live events writes to between flushes.
	sendBatchMax = 8
	// sendQueueMax bounds each sendQueue. A stream that finds it full has its own goroutine woken.
	sendQueueMax = 1 << 16

	// While replay is paced, the senders together serve one in replayTicksPerRound of the waiting
	// streams in each replayTick, and each serves at least replayStreamsPerTickMin.
	replayTick              = time.Millisecond
	replayTicksPerRound     = 64
	replayStreamsPerTickMin = 3
)

// A priority names one of the hub's send queues. Each queue has its own senders, so a stream never
// waits behind one of a lower priority.
type priority int

const (
	highPriority   priority = iota // live events, for the first largeFanout watchers of a revision
	lowPriority                    // live events, for the other watchers
	replayPriority                 // events from replay
	priorities
)

// senderCount is the number of senders for each queue. The lower priorities have few, so that they
// leave some processors idle: Go polls the network promptly only on an idle processor.
var senderCount = [priorities]int{highPriority: 8, lowPriority: 4, replayPriority: 3}

// A sendQueue holds the streams that have events to send and are waiting for a sender. The events
// that a stream gets while it waits go out in the same write.
type sendQueue struct {
	priority priority
	streams  chan *Stream
}

// add puts s in the queue, unless it is there already. It never waits.
func (q sendQueue) add(s *Stream) {
	// The Load spares a write to shared memory in the usual case during replay.
	if queued := &s.waitsIn[q.priority]; queued.Load() || queued.Swap(true) {
		return
	}
	select {
	case q.streams <- s:
	default:
		s.waitsIn[q.priority].Store(false)
		wait.Wake(s.wake)
	}
}

// serveLive is one sender of live events. It sends as fast as it can, until the queue is closed.
func (q sendQueue) serveLive() {
	batch := make([]*Stream, 0, sendBatchMax)
	for s := range q.streams {
		for ; s != nil; s = q.poll(len(batch)) {
			s.waitsIn[q.priority].Store(false)
			batch = append(batch, s)
		}
		batch = sendAll(batch)
		if len(q.streams) > 0 {
			runtime.Gosched()
		}
	}
}

// poll returns the next stream for a batch that has batchLen so far. It returns nil if the batch
// is full or no stream is waiting.
func (q sendQueue) poll(batchLen int) *Stream {
	if batchLen == sendBatchMax {
		return nil
	}
	select {
	case s := <-q.streams:
		return s
	default:
		return nil
	}
}

// serveReplay is one sender of replayed events. It runs until ctx ends.
//
// A pass gives each of thousands of streams a little at a time, and a write for each event would
// cost more than the event does. So while isPaced reports true, streams are served at an even
// rate, and their events add up between writes. Live events must never be delayed like that, which
// is why the two kinds of sender share the queue's type but not this loop.
func (q sendQueue) serveReplay(ctx context.Context, isPaced func() bool) {
	nextTick := time.Now()
	for {
		paced := isPaced()
		for range max(replayStreamsPerTickMin, len(q.streams)/(replayTicksPerRound*senderCount[q.priority])) {
			select {
			case s := <-q.streams:
				s.waitsIn[q.priority].Store(false)
				sendAll([]*Stream{s})
				if paced {
					yield.Yield()
				}
			case <-ctx.Done():
				return
			}
		}
		if !paced {
			runtime.Gosched()
			continue
		}
		time.Sleep(time.Until(nextTick))
		nextTick = time.Now().Add(replayTick)
	}
}

// sendAll sends what the streams have queued, and returns the slice emptied for reuse. It flushes
// only at the end, so that streams on one connection share a write.
func sendAll(streams []*Stream) []*Stream {
	for _, s := range streams {
		sent := s.trySend()
		if !sent {
			wait.Wake(s.wake)
		}
	}
	for _, s := range streams {
		s.flush()
	}
	clear(streams)
	return streams[:0]
}

func (s *Stream) flush() {
	if s.DirectSender != nil {
		s.DirectSender.Flush()
	}
}

// trySend sends the queued responses through the DirectSender, as far as that needs no waiting.
// It reports false if it leaves anything for the stream's own goroutine.
func (s *Stream) trySend() bool {
	if s.DirectSender == nil || !s.sending.TryLock() {
		return false
	}
	defer s.sending.Unlock()
	if s.sendEnded || s.done < len(s.batch) {
		return false
	}
	s.take()
	for s.done < len(s.batch) {
		r := &s.batch[s.done]
		if r.needsValues || r.isDropped() {
			return false
		}
		if sent := s.DirectSender.TrySend(r); !sent {
			return false
		}
		s.finish()
	}
	return true
}
