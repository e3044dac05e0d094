package watch

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/yield"
)

const (
	turnsCouriers = 3
	// Each tick gives a turn to one in turnsRound of the streams that wait, and each
	// courier gives at least turnsPerTickMin.
	turnsTick       = time.Millisecond
	turnsRound      = 64
	turnsPerTickMin = 3
	// A stream that has only a long pass's events lets up to turnsSkippedMax turns go by, until it has worthWritingBytes.
	// Otherwise the writes to thousands of sockets would cost the same however slowly the pass goes.
	turnsSkippedMax   = 7
	worthWritingBytes = 96 << 10
	// turnsMax bounds the streams that wait. Any more are woken at once.
	turnsMax = 1 << 16
)

// turns is the queue of streams that have replayed events to send.
//
// A pass gives each of thousands of streams a little at a time. Writing each event
// by itself costs more than the event does, and waking the streams together makes
// writes queue behind them all. So a few couriers serve them in turn.
type turns struct {
	streams chan *Stream
	// longPasses counts those that are bulk work. While there are any, turns
	// come at an even rate, so that events add up between them.
	longPasses atomic.Int32
}

// join reports false if there is no room.
func (t *turns) join(s *Stream) bool {
	if s.awaitsTurn.Load() || s.awaitsTurn.Swap(true) {
		return true
	}
	select {
	case t.streams <- s:
		return true
	default:
		s.awaitsTurn.Store(false)
		return false
	}
}

// serve is one courier.
func (t *turns) serve(ctx context.Context) {
	for next := time.Now(); ; {
		paced := t.longPasses.Load() > 0
		for range max(turnsPerTickMin, len(t.streams)/(turnsRound*turnsCouriers)) {
			select {
			case s := <-t.streams:
				s.awaitsTurn.Store(false)
				if paced && s.skipsTurn() && t.join(s) {
					continue
				}
				s.turnsSkipped.Store(0)
				if sendAll([]*Stream{s}, nil); paced {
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
		time.Sleep(time.Until(next))
		next = time.Now().Add(turnsTick)
	}
}

// skipsTurn reports whether s should wait for more events.
func (s *Stream) skipsTurn() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.queued < min(worthWritingBytes, s.hub.options.StreamBytes/8) && s.turnsSkipped.Add(1) <= turnsSkippedMax
}
