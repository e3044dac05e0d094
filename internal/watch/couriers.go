package watch

import (
	"runtime"

	"github.com/cairn-kv/cairn/internal/base/wait"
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
	// ownMax is how many streams the hub serves itself before it looks for newer revisions.
	ownMax = 8
	// promptMax is how many of a revision's watchers are served before the rest, its crowd.
	promptMax = 32

	// satchelMax is how many streams a courier serves between flushes.
	satchelMax = 8
	// routeMax bounds the streams that wait for couriers. Any more have their own goroutines woken.
	routeMax = 1 << 16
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
// to send them. What a stream gets meanwhile shares that one write.
type route struct {
	lane    priority
	streams chan *Stream
}

// startCouriers returns what stops them.
func (h *Hub) startCouriers() (stop func()) {
	for lane := range lanes {
		h.routes[lane] = route{lane, make(chan *Stream, routeMax)}
		for range couriers[lane] {
			h.background.Go(h.routes[lane].serve)
		}
	}
	return func() {
		for _, r := range h.routes {
			close(r.streams)
		}
	}
}

func (r route) join(s *Stream) {
	if s.waitsIn[r.lane].Swap(true) {
		return
	}
	select {
	case r.streams <- s:
	default:
		s.waitsIn[r.lane].Store(false)
		wait.Wake(s.wake)
	}
}

// serve is one courier, who works until the route's channel is closed.
func (r route) serve() {
	satchel := make([]*Stream, 0, satchelMax)
	for first := range r.streams {
		for s := first; s != nil; {
			s.waitsIn[r.lane].Store(false)
			if satchel, s = append(satchel, s), nil; len(satchel) < satchelMax {
				select {
				case s = <-r.streams:
				default:
				}
			}
		}
		if satchel = sendAll(satchel); len(r.streams) > 0 {
			runtime.Gosched()
		}
	}
}

// sendAll sends what the streams have, and returns the slice emptied. Streams that
// share a connection share a write.
func sendAll(streams []*Stream) []*Stream {
	for _, s := range streams {
		if !s.trySend() {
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
		if r := &s.batch[s.done]; r.needsValues || r.isDropped() || !s.Shortcut.TrySend(r) {
			return false
		}
	}
	return true
}
