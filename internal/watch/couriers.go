package watch

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// A Shortcut is a way to a client that never waits. Live events take it whenever it
// has room, which saves waking the stream's goroutine for each.
type Shortcut interface {
	// TrySend sends all of r, or nothing. It is never concurrent with Send's function.
	TrySend(r *Response) bool
	// Flush follows each run of responses, however they were sent. Any goroutine may call it.
	Flush()
}

const (
	// ownMax is how many streams the hub serves itself before it looks for newer revisions.
	ownMax = 8
	// promptMax is how many of a revision's watchers are served before the crowd.
	promptMax = 32

	promptCouriers = 8
	// crowdCouriers leave processors idle. Go polls the network only on an idle one,
	// so serving thousands at full speed would hold up replication until it was done.
	crowdCouriers = 2

	// satchelMax is how many streams a courier serves between flushes.
	satchelMax = 8
	// routeMax bounds the streams that wait for couriers. Any more have their own goroutines woken.
	routeMax = 1 << 16
)

// A route is the streams that have live events, and wait for one of some couriers
// to send them. What a stream gets meanwhile shares that one write.
type route struct {
	streams chan *Stream
	waiting func(*Stream) *atomic.Bool
}

func newRoute(waiting func(*Stream) *atomic.Bool) route {
	return route{make(chan *Stream, routeMax), waiting}
}

func (r route) join(s *Stream) {
	if r.waiting(s).Swap(true) {
		return
	}
	select {
	case r.streams <- s:
	default:
		r.waiting(s).Store(false)
		rouse(s.wake)
	}
}

// staff starts couriers, who work until the route's channel is closed.
func (r route) staff(couriers *sync.WaitGroup, n int) {
	for range n {
		couriers.Go(r.serve)
	}
}

func (r route) serve() {
	satchel := make([]*Stream, 0, satchelMax)
	for first := range r.streams {
		for s := first; s != nil; {
			r.waiting(s).Store(false)
			if satchel, s = append(satchel, s), nil; len(satchel) < satchelMax {
				select {
				case s = <-r.streams:
				default:
				}
			}
		}
		if satchel = carry(satchel); len(r.streams) > 0 {
			runtime.Gosched()
		}
	}
}

// carry sends what the streams have, and returns the slice emptied. Streams that
// share a connection share a write.
func carry(streams []*Stream) []*Stream {
	for _, s := range streams {
		if !s.trySending() {
			rouse(s.wake)
		}
	}
	for _, s := range streams {
		if s.Shortcut != nil {
			s.Shortcut.Flush()
		}
	}
	clear(streams)
	return streams[:0]
}

// trySending reports false if it leaves anything for the stream's own goroutine.
func (s *Stream) trySending() bool {
	if s.Shortcut == nil || !s.sending.TryLock() {
		return false
	}
	defer s.sending.Unlock()
	if s.over || s.done < len(s.batch) {
		return false
	}
	for s.take(); s.done < len(s.batch) && s.Shortcut.TrySend(&s.batch[s.done]); {
		s.finish()
	}
	return s.done == len(s.batch)
}
