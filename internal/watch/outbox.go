package watch

import (
	"context"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A Response is etcd's WatchResponse, less what the transport adds. One that has
// no events, and is neither Created nor Canceled, is a progress notice.
type Response struct {
	ID       int64
	Revision int64
	// Start is the first revision that a watch is owed, in the response that says it was created.
	Start int64
	// Events are all that the watch gets of one or more revisions. Stream.AppendEvents
	// has their encodings, whose memory is used again once the response is sent.
	Events []Event
	// Range is the watch's, if there are events.
	Range *entry.KeyRange
	// MayFragment says that the watch asked for large responses in parts.
	MayFragment       bool
	Created, Canceled bool
	// Checkpoint says that every watch of the stream has had its events through Revision.
	Checkpoint bool
	// CompactRevision or Reason says why the watch was canceled or refused.
	CompactRevision int64
	Reason          string
	// Damage says that history which the watch needs cannot be read.
	Damage error

	watcher       *watcher // nil if it refuses a watch, answers a cancellation, or is for the whole stream
	firstRevision int64    // of the events
	needsValues   bool     // some event's previous value needs loading
	cached        bool     // those values have been brought to the local disk, if it had room
	withdrawn     bool     // it is a notice that must no longer be sent
	bytes         int64
}

// isDropped reports whether r is withdrawn, or its watch has ended before it. It is for whoever sends.
func (r *Response) isDropped() bool { return r.withdrawn || r.watcher != nil && r.watcher.endSent }

// overheadBytes is charged for each response and event, beside its encoding.
const overheadBytes = 64

func chargeFor(events []Event) (bytes int64) {
	for _, e := range events {
		bytes += int64(e.Len()) + overheadBytes
	}
	return bytes
}

// bulkBytes is how much a stream sends between offers of its core.
const bulkBytes = 96 << 10

// An outbox keeps room for responsesKeptMin responses, and two more for each of its watches.
const responsesKeptMin = 16

// A share is how many times Options.StreamBytes a sender may fill an outbox to.
// Faster senders have larger shares, so that a slower one cannot shut them out.
type share int64

const liveShare share = 4

// An outbox holds a stream's responses, in order, until they are sent.
type outbox struct {
	queue []Response
	// first is the sequence number of queue[0].
	first uint64
	// Later events may join a queued response from this sequence number on. They
	// must not overtake a progress notice, which would then go back in time.
	open uint64
	// queued counts the bytes that wait or are being sent, and sent all before.
	queued, sent int64
	// sendingSince is when the response being sent was begun; zero if none is.
	sendingSince time.Time
	// busy is how long the earlier ones took in all.
	busy time.Duration
	// parked are watchers that found the outbox full. They cost no buffer.
	parked []*watcher
	// awaitsMemory says that it was refused some, and borrowed is what it has from the reserves.
	awaitsMemory bool
	reserved     [sizeClasses]int64

	wake   chan struct{} // wakes Send
	shrunk chan struct{} // if not nil, is closed when a response has been sent
}

func newOutbox() outbox { return outbox{first: 1, open: 1, wake: make(chan struct{}, 1)} }

// Send passes the stream's responses to send, in order, until that fails or ctx
// ends. What queues up for a watch meanwhile is merged into fewer responses.
func (s *Stream) Send(ctx context.Context, send func(*Response) error) error {
	// Waiting on one channel is cheaper than a select, and happens for each write.
	defer context.AfterFunc(ctx, func() { wait.Wake(s.wake) })()
	for {
		<-s.wake
		s.sending.Lock()
		err := s.sendPending(ctx, send)
		s.over = err != nil
		s.sending.Unlock()
		s.flush()
		if err != nil {
			return err
		}
	}
}

// sendPending sends what the shortcut had no room for, and then what is queued.
func (s *Stream) sendPending(ctx context.Context, send func(*Response) error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	s.resumeParked()
	defer s.unpinValues()
	for taken, bytes := false, int64(0); s.done < len(s.batch) || !taken; {
		if s.done == len(s.batch) {
			s.take()
			taken = true
		} else if err := s.sendNext(ctx, send); err != nil {
			return err
		} else {
			bytes += s.batch[s.done].bytes
			s.finish()
		}
		if bytes > bulkBytes && s.Shortcut != nil {
			bytes = 0
			s.Shortcut.Flush()
			yield.Yield()
		}
	}
	return nil
}

// resumeParked sends parked watchers on their way again, if the client has read most of what it had.
func (s *Stream) resumeParked() {
	var resumed []*watcher
	s.mu.Lock()
	if !s.full(1) && !s.awaitsMemory {
		resumed, s.parked = s.parked, nil
	}
	s.mu.Unlock()
	for _, w := range resumed {
		s.hub.post(task{place: w})
	}
}

// take swaps the queue for the batch, which is spent.
func (s *Stream) take() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cap(s.batch) > responsesKeptMin+2*len(s.watchers) {
		s.batch = nil
	}
	s.batch, s.queue, s.done = s.queue, s.batch[:0], 0
	s.first += uint64(len(s.batch))
	s.open = s.first
	if len(s.batch) > 0 {
		s.sendingSince = time.Now()
	}
}

// finish accounts for the batch's next response, which has been sent, and frees it.
func (s *Stream) finish() {
	r := &s.batch[s.done]
	s.forget(r)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.uncharge(r.bytes)
	if w := r.watcher; w != nil && r.Created {
		w.told = r.Start - 1
	} else if w != nil {
		w.told, w.heard = r.Revision, true
	}
	*r = Response{}
	s.busy, s.sendingSince = s.timeSending(), time.Time{}
	if s.done++; s.done < len(s.batch) {
		s.sendingSince = time.Now()
	} else if len(s.parked) > 0 {
		wait.Wake(s.wake)
	}
}

// forget frees a response that has left the outbox.
func (s *Stream) forget(r *Response) {
	s.hub.memory.add(-dequeue(r.Events), -responseBytes-listedEventBytes*int64(len(r.Events)))
}

// queueEvents queues a parcel for w, unless the outbox is full for a
// sender with that share. The caller must see that they are sent.
func (s *Stream) queueEvents(w *watcher, p parcel, share share) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	events := p.events
	switch {
	case w.ended.Load():
		return true
	case s.full(share):
		return false
	case len(events) == 0:
		return true
	}
	size := chargeFor(events)
	needed := memoryRequest{size, slices.ContainsFunc(events, Event.isNew)}
	if !s.findMemory(needed) {
		return false
	}
	s.growReserved(needed)
	lists := listedEventBytes * int64(len(events))
	if w.last < s.open || s.queue[w.last-s.first].bytes+size > s.hub.options.responseBytes() {
		w.last = s.first + uint64(len(s.queue))
		s.queue = append(s.queue, Response{ID: w.ID, Range: &w.Range, MayFragment: w.Fragment, watcher: w, firstRevision: p.first})
		lists += responseBytes
	}
	s.hub.memory.add(enqueue(events), lists)
	r := &s.queue[w.last-s.first]
	r.Revision, r.Events = p.last, append(r.Events, events...)
	r.needsValues = r.needsValues || slices.ContainsFunc(events, Event.needsValue)
	s.charge(r, size)
	w.quiet, w.offered = false, p.last
	return true
}

// notifySoon has what is queued sent at the stream's next turn, or at once if it
// fills a response. If it may wait, that can be a later turn.
func (s *Stream) notifySoon(mayWait bool) {
	if !mayWait {
		s.turnsSkipped.Store(turnsSkippedMax)
	}
	s.mu.Lock()
	enough := s.queued > s.hub.options.responseBytes()
	s.mu.Unlock()
	if enough || !s.hub.replay.turns.join(s) {
		wait.Wake(s.wake)
	}
}

// park sets w aside until the client has read what it has. Having been too slow
// for one pace, it will go on at the next.
func (s *Stream) park(w *watcher) {
	w.pace = w.pace.slower()
	s.setLive(w, false)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !w.ended.Load() {
		s.parked = append(s.parked, w)
		wait.Wake(s.wake)
	}
}

// The methods below need the stream's lock.

// timeSending returns how long the stream has spent on sending since it was opened.
func (s *Stream) timeSending() time.Duration {
	if s.sendingSince.IsZero() {
		return s.busy
	}
	return s.busy + time.Since(s.sendingSince)
}

// push queues a response without events, and has it sent.
func (s *Stream) push(r Response) {
	s.add(r)
	wait.Wake(s.wake)
}

// answer queues the response to a request.
func (s *Stream) answer(r Response) {
	if s.add(r); !s.HoldsAnswers {
		wait.Wake(s.wake)
	}
}

func (s *Stream) add(r Response) {
	s.charge(&r, overheadBytes)
	s.hub.memory.add(0, responseBytes)
	s.queue = append(s.queue, r)
	if !r.Created && !r.Canceled {
		s.open = s.first + uint64(len(s.queue))
	}
}

// full reports whether a sender with that share must wait. While the hub as a
// whole holds too much, every stream makes do with a sixteenth.
func (s *Stream) full(share share) bool {
	limit := s.hub.options.StreamBytes * int64(share)
	if share == liveShare {
		limit -= s.hub.options.responseBytes() // which is the most that a parcel of several revisions has
	}
	return s.queued > limit || s.queued > limit/16 && s.hub.queued.Load() > s.hub.options.QueuedBytes
}

func (s *Stream) charge(r *Response, size int64) {
	r.bytes += size
	s.queued += size
	s.hub.queued.Add(size)
}

func (s *Stream) uncharge(size int64) {
	s.queued -= size
	s.sent += size
	s.hub.queued.Add(-size)
	s.shrinkReserved()
	if s.shrunk != nil {
		close(s.shrunk)
		s.shrunk = nil
	}
}

// nextSent returns a channel that is closed when the outbox next shrinks.
func (s *Stream) nextSent() chan struct{} {
	if s.shrunk == nil {
		s.shrunk = make(chan struct{})
	}
	return s.shrunk
}
