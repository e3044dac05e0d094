package watch

import (
	"context"
	"runtime"
	"time"
)

const (
	// Each tick gives a turn to one in turnsRound of the streams that wait, and to
	// at least turnsPerTickMin.
	turnsTick       = time.Millisecond
	turnsRound      = 64
	turnsPerTickMin = 8
	// turnsMax bounds the streams that wait. Any more are woken at once.
	turnsMax = 1 << 16
)

// turns is the queue of streams that have replayed events to send.
//
// A pass gives each of thousands of streams a little at a time. Waking one for
// each event costs more than the event does, and waking them together makes
// writes queue behind them all. So they take turns, at an even rate.
type turns chan *Stream

// join reports false if there is no room.
func (t turns) join(s *Stream) bool {
	if s.awaitsTurn.Load() || s.awaitsTurn.Swap(true) {
		return true
	}
	select {
	case t <- s:
		return true
	default:
		s.awaitsTurn.Store(false)
		return false
	}
}

func (t turns) run(ctx context.Context) {
	for {
		for range max(turnsPerTickMin, len(t)/turnsRound) {
			select {
			case s := <-t:
				s.awaitsTurn.Store(false)
				rouse(s.wake)
				runtime.Gosched()
			case <-ctx.Done():
				return
			}
		}
		time.Sleep(turnsTick)
	}
}
