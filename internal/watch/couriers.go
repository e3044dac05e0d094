package watch

import (
	"runtime"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/base/yield"
)

// A DirectSender is a way to a client that never waits. Live events take it whenever it
// has room, which saves waking the stream's goroutine for each.
type DirectSender interface {
	// TrySend sends all of r, or nothing. It is never concurrent with Send's function.
	// One call of Stream.AppendEvents encodes all of r's events, without waiting or failing.
	TrySend(r *Response) bool
	// Flush follows each run of responses, however they were sent. Any goroutine may call it.
	Flush()
}

const (
	// ownMax is how many streams the hub serves itself, if it has no newer revisions to see to. Waking a courier costs as much as a few writes.
	ownMax = 16
	// promptMax is how many watchers a revision may have before they are a crowd, which other revisions need not wait behind.
	promptMax = 32

	// satchelMax is how many streams a courier serves between flushes.
	satchelMax = 16
	// backlogMax is how many streams may wait for each courier at work before another is woken.
	backlogMax = 32
	// flushesPerOffer is how many of a crowd's streams a courier flushes between offers of its core, which is about 100 µs of work.
	flushesPerOffer = 4
)

// A priority is a kind of route. See journal/03-the-slowest-writes.md.
type priority int

const (
	promptLane priority = iota
	crowdLane
	lanes
)

// couriers leave processors idle for a crowd, since Go polls the network only on an idle one.
var couriers = [lanes]int{promptLane: 8, crowdLane: 4}

// A route is the streams that have live events, and wait for one of some couriers
// to send them. What a stream gets meanwhile shares that one write. A stream is in it at most once.
type route struct {
	lane priority
	call chan struct{} // has a token for each courier that is to begin work

	mu      sync.Mutex // guards the next two
	streams []*Stream
	working int // couriers that have been called, and have yet to find nothing to do
}

// startCouriers returns what stops them.
func (h *Hub) startCouriers() (stop func()) {
	for lane := range lanes {
		r := &h.routes[lane]
		r.lane, r.call = lane, make(chan struct{}, couriers[lane])
		for range couriers[lane] {
			h.background.Go(r.serve)
		}
	}
	return func() {
		for lane := range lanes {
			close(h.routes[lane].call)
		}
	}
}

// dispatch has the streams that are due served, up to own of them by the hub itself.
func (h *Hub) dispatch(own int) {
	prompt, crowd := h.due[promptLane], h.due[crowdLane]
	own = min(own, len(prompt))
	h.routes[promptLane].join(prompt[own:])
	h.routes[crowdLane].join(crowd)
	h.routes[promptLane].send(prompt[:own], nil)
	clear(prompt)
	clear(crowd)
	h.due = [lanes][]*Stream{promptLane: prompt[:0], crowdLane: crowd[:0]}
}

func (r *route) join(streams []*Stream) {
	if len(streams) == 0 {
		return
	}
	r.mu.Lock()
	r.streams = append(r.streams, streams...)
	more := max(0, min(couriers[r.lane], 1+(len(r.streams)-1)/backlogMax)-r.working)
	r.working += more
	r.mu.Unlock()
	for range more {
		r.call <- struct{}{}
	}
}

// serve is one courier, who works until the route's channel is closed.
func (r *route) serve() {
	satchel := make([]*Stream, 0, satchelMax)
	for range r.call {
		var offers *coreOffers
		if r.lane == crowdLane {
			offers = &coreOffers{began: time.Now(), yield: yield.Yield}
		}
		for served := 0; ; served += len(satchel) {
			if satchel = r.take(satchel[:0]); len(satchel) == 0 {
				break
			}
			if r.send(satchel, offers); served >= backlogMax {
				served = 0
				runtime.Gosched()
			}
		}
	}
}

// take fills a courier's satchel. If it stays empty, that courier has stopped working.
func (r *route) take(satchel []*Stream) []*Stream {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := min(len(r.streams), satchelMax)
	if n == 0 {
		r.working--
	}
	satchel = append(satchel, r.streams[:n]...)
	clear(r.streams[:n])
	r.streams = r.streams[n:]
	return satchel
}

// send serves streams that have left the route.
func (r *route) send(streams []*Stream, offers *coreOffers) {
	for _, s := range streams {
		s.waitsIn[r.lane].Store(false)
	}
	sendAll(streams, offers)
}

// sendAll sends what the streams have, and clears the slice. Streams that
// share a connection share a write.
func sendAll(streams []*Stream, offers *coreOffers) {
	for _, s := range streams {
		if !s.trySend() {
			wait.Wake(s.wake)
		}
	}
	for _, s := range streams {
		s.flush()
		offers.afterFlush()
	}
	clear(streams)
}

// coreOffers lets other threads use the core of a courier that serves a crowd. Linux often wakes a thread on a busy core although
// others are idle, and a write would then wait there for milliseconds. See journal/1220-the-slowest-writes-again.md.
type coreOffers struct {
	began   time.Time
	yield   func()
	flushes int
	given   time.Duration
}

// afterFlush gives away about half of the courier's time at most, which is less than bulk work does. With nil it does nothing.
func (o *coreOffers) afterFlush() {
	if o == nil {
		return
	}
	if o.flushes++; o.flushes%flushesPerOffer != 0 {
		return
	}
	if now := time.Now(); 2*o.given < now.Sub(o.began) {
		o.yield()
		o.given += time.Since(now)
	}
}

func (s *Stream) flush() {
	if s.Shortcut != nil {
		s.Shortcut.Flush()
	}
}

// trySend reports false if it leaves anything for the stream's own goroutine.
func (s *Stream) trySend() bool {
	if s.Shortcut == nil || !s.sending.TryLock() {
		return false
	}
	defer s.sending.Unlock()
	if s.over || s.done < len(s.batch) {
		return false
	}
	for s.take(); s.done < len(s.batch); s.finish() {
		if r := &s.batch[s.done]; r.needsValues || r.isDropped() || r.fillGaps() != nil || !s.Shortcut.TrySend(r) {
			return false
		}
	}
	return true
}
