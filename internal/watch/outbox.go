package watch

import (
	"context"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/base/yield"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A Response is etcd's WatchResponse, without the fields that the transport fills in. A Response
// that has no events, and is neither Created nor Canceled, is a progress notification.
type Response struct {
	ID       int64
	Revision int64
	// Events are all the watch's events of one or more revisions. Stream.AppendEvents returns their
	// encodings, whose memory is reused once the response has been sent.
	Events []Event
	// Range is the watch's key range. It is set only if there are events.
	Range *entry.KeyRange
	// MayFragment says that the watch asked for large responses in parts.
	MayFragment       bool
	Created, Canceled bool
	// Checkpoint says that every watch of the stream has had its events through Revision.
	Checkpoint bool
	// CompactRevision or Reason says why the watch was canceled or refused.
	CompactRevision int64
	Reason          string
	// Damage, if not nil, says that the watch was canceled because the history that it needs is
	// damaged.
	Damage error

	watcher       *watcher // nil if it answers a request, or is for the whole stream
	firstRevision int64    // the revision of the first event
	needsValues   bool     // some event's previous value needs loading
	cached        bool     // those values have been brought to the local disk, if it had room
	withdrawn     bool     // it is a progress notification that must no longer be sent
	bytes         int64
}

// isDropped reports whether r must be skipped, because it was withdrawn or its watch's cancellation
// has already been sent. The caller must hold Stream.sending.
func (r *Response) isDropped() bool { return r.withdrawn || r.watcher != nil && r.watcher.endSent }

// overheadBytes is charged for each event in addition to its encoding, and for each response that
// has no events.
const overheadBytes = 64

// bulkBytes is how much a stream's goroutine sends before it yields, so that a long backlog does
// not delay requests.
const bulkBytes = 96 << 10

// An outbox keeps capacity for responsesKeptMin responses, plus two for each of its watches, and
// gives any more back to the garbage collector.
const responsesKeptMin = 16

// A share says how far the hub or a pass may fill an outbox, as a multiple of Options.StreamBytes.
// The hub has the largest share and faster passes have larger ones than slower, so that a replay
// cannot leave a stream's live watchers without room.
type share int64

const liveShare share = 4

// An outbox holds a stream's responses, in order, until they are sent.
type outbox struct {
	queue []Response
	// first is the sequence number of queue[0].
	first uint64
	// open is the sequence number of the first response into which later events may be merged.
	// Events must not overtake a progress notification, which would then go back in time.
	open uint64
	// queued counts the bytes that wait or are being sent, and sent counts those that have been
	// sent.
	queued, sent int64
	// sendingSince is when the sending of the current response began, or zero if none is being
	// sent.
	sendingSince time.Time
	// parked has the watchers that found no room in the outbox. They hold no events.
	parked []*watcher
	// awaitsMemory says that the stream was refused memory, and is waiting to try again. reserved
	// is how much it holds from each of outboxMemory's reserves.
	awaitsMemory bool
	reserved     [sizeClasses]int64

	wake   chan struct{} // wakes Send
	shrunk chan struct{} // if not nil, is closed when a response has been sent
}

func newOutbox() outbox { return outbox{first: 1, open: 1, wake: make(chan struct{}, 1)} }

// Send passes the stream's responses to send, in order, until send fails or ctx ends. The events
// that are queued for a watch while send is running are merged into fewer responses.
func (s *Stream) Send(ctx context.Context, send func(*Response) error) error {
	// This loop may run for every write, and waiting on one channel is cheaper than a select.
	defer context.AfterFunc(ctx, func() { wait.Wake(s.wake) })()
	for {
		<-s.wake
		s.sending.Lock()
		err := s.sendPending(ctx, send)
		s.sendEnded = err != nil
		s.sending.Unlock()
		s.flush()
		if err != nil {
			return err
		}
	}
}

// sendPending sends the rest of the batch, for which the DirectSender had no room, and then the
// responses that are queued. The caller must hold s.sending.
func (s *Stream) sendPending(ctx context.Context, send func(*Response) error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	s.resumeParked()
	defer s.unpinValues()
	taken := false
	var bytes int64 // sent since the last yield
	for s.done < len(s.batch) || !taken {
		if s.done == len(s.batch) {
			s.take()
			taken = true
			continue
		}
		if err := s.sendNext(ctx, send); err != nil {
			return err
		}
		bytes += s.batch[s.done].bytes
		s.finish()
		if bytes > bulkBytes && s.DirectSender != nil {
			bytes = 0
			s.DirectSender.Flush()
			yield.Yield()
		}
	}
	return nil
}

// resumeParked returns the parked watchers to the hub, if the outbox has drained to
// Options.StreamBytes and the stream is not waiting for memory.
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

// take makes the queued responses the new batch. The old batch must have been sent, and its memory
// becomes the new queue. The caller must hold s.sending.
func (s *Stream) take() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cap(s.batch) > responsesKeptMin+2*len(s.watchers) {
		s.batch = nil
	}
	s.batch, s.queue = s.queue, s.batch[:0]
	s.done = 0
	s.first += uint64(len(s.batch))
	s.open = s.first
	if len(s.batch) > 0 {
		s.sendingSince = time.Now()
	}
}

// finish releases the batch's next response, which has been sent. After the last one it wakes Send
// if there are parked watchers to resume. The caller must hold s.sending.
func (s *Stream) finish() {
	r := &s.batch[s.done]
	s.forget(r)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.uncharge(r.bytes)
	*r = Response{}
	s.sendingSince = time.Time{}
	s.done++
	if s.done < len(s.batch) {
		s.sendingSince = time.Now()
	} else if len(s.parked) > 0 {
		wait.Wake(s.wake)
	}
}

// forget frees the events of a response that has left the outbox.
func (s *Stream) forget(r *Response) {
	s.hub.memory.add(-dequeue(r.Events), -responseBytes-listedEventBytes*int64(len(r.Events)))
}

// queueEvents queues w's events of one revision. It reports false if the outbox is full for that
// share, or memory is short. The caller must arrange for the events to be sent.
func (s *Stream) queueEvents(w *watcher, revision int64, events []Event, share share) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pushEvents(w, revision, events, share)
}

// pushEvents is queueEvents for a caller that has the stream's lock.
func (s *Stream) pushEvents(w *watcher, revision int64, events []Event, share share) bool {
	switch {
	case w.ended.Load():
		return true
	case s.full(share):
		return false
	case len(events) == 0:
		return true
	}
	size, needsValues := int64(0), false
	for _, e := range events {
		size += int64(e.Len()) + overheadBytes
		needsValues = needsValues || e.previous != nil
	}
	needed := memoryRequest{size, slices.ContainsFunc(events, Event.isNew)}
	if !s.findMemory(needed) {
		return false
	}
	s.growReserved(needed)
	lists := listedEventBytes * int64(len(events))
	if w.last < s.open || s.queue[w.last-s.first].bytes+size > s.hub.options.StreamBytes/4 {
		w.last = s.first + uint64(len(s.queue))
		s.queue = append(s.queue, Response{ID: w.ID, Range: &w.Range, MayFragment: w.Fragment, watcher: w, firstRevision: revision})
		lists += responseBytes
	}
	s.hub.memory.add(enqueue(events), lists)
	r := &s.queue[w.last-s.first]
	r.Revision = revision
	r.Events = append(r.Events, events...)
	r.needsValues = r.needsValues || needsValues
	s.charge(r, size)
	w.quiet = false
	return true
}

// notifySoon arranges for replayed events to be sent. If they fill a response it wakes the stream's
// goroutine, and otherwise it lets them add up while the stream waits for a sender.
func (s *Stream) notifySoon() {
	s.mu.Lock()
	enough := s.queued > s.hub.options.StreamBytes/4
	s.mu.Unlock()
	if enough {
		wait.Wake(s.wake)
	} else {
		s.hub.sendQueues[replayPriority].add(s)
	}
}

// park sets w aside until the client has read what is queued. The client was too slow for w's rate
// class, so w will continue in the next slower one.
func (s *Stream) park(w *watcher) {
	w.rateClass = w.rateClass.slower()
	s.setLive(w, false)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !w.ended.Load() {
		s.parked = append(s.parked, w)
		wait.Wake(s.wake)
	}
}

// The caller of each method below must hold the stream's lock.

// push queues a response without events.
func (s *Stream) push(r Response) {
	s.charge(&r, overheadBytes)
	s.hub.memory.add(0, responseBytes)
	s.queue = append(s.queue, r)
	if !r.Created && !r.Canceled {
		s.open = s.first + uint64(len(s.queue))
	}
	wait.Wake(s.wake)
}

// full reports whether the outbox is full for that share. While all the outboxes together hold more
// than the hub's limit, each is full at a sixteenth of its usual size.
func (s *Stream) full(share share) bool {
	limit := s.hub.options.StreamBytes * int64(share)
	return s.queued > limit || s.queued > limit/16 && s.hub.queued.Load() > s.hub.memory.limit.Load()
}

func (s *Stream) charge(r *Response, size int64) {
	r.bytes += size
	s.queued += size
	s.hub.queued.Add(size)
}

// uncharge notes that size bytes have left the outbox, and wakes those who wait for room.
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
