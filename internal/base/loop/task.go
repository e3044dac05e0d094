package loop

import (
	"fmt"
	"iter"
	"runtime/debug"
	"sync/atomic"
	"time"
)

const (
	// turnMax is how long a reader may go on reading while others wait. That is a few times what stepping aside costs it.
	turnMax = 500 * time.Microsecond
	// A reader is heavy while its last turnsAveraged or so took over heavyTurn on average.
	heavyTurn     = time.Millisecond
	turnsAveraged = 8
)

// These are a task's states.
const (
	waiting = iota
	claimed
	claimedAgain // there has been news since it last looked
)

// A pause is why a coroutine has yielded.
type pause int

const (
	forNews pause = iota
	toStepAside
)

// A task is a reader as a coroutine. Whoever claims it resumes it, or has its own goroutine do so.
type task struct {
	state atomic.Int32
	own   chan struct{} // passes a claim to its own goroutine
	load  *load         // is charged the time of its turns, unless it is heavy

	// These belong to whoever has the claim.
	next        func() (pause, bool)
	yield       func(pause) bool
	onLoop      bool
	ended       bool
	blocksAside bool      // so its time off the loop says nothing of its work
	began       time.Time // the present turn
	meanTurn    time.Duration
}

// newTask returns a task that is claimed for run.
func newTask(l *load) *task {
	t := &task{own: make(chan struct{}, 1), load: l}
	t.state.Store(claimed)
	return t
}

// run makes the caller the task's own goroutine, until reader returns.
func (t *task) run(reader func()) {
	t.next, _ = iter.Pull(func(yield func(pause) bool) {
		defer func() {
			if cause := recover(); cause != nil { // which goes on in the resumer, without this stack
				panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack()))
			}
		}()
		t.yield = yield
		reader()
	})
	for !t.ended {
		t.resume(false)
		<-t.own
	}
}

// claim reports whether the caller must see that the task is resumed. If not, it will look again before it waits.
func (t *task) claim() bool {
	for {
		if t.state.CompareAndSwap(waiting, claimed) {
			return true
		}
		if t.state.CompareAndSwap(claimed, claimedAgain) || t.state.Load() == claimedAgain {
			return false
		}
	}
}

// handOver passes a claim on. It never waits, since there is only one.
func (t *task) handOver() { t.own <- struct{}{} }

func (t *task) isHeavy() bool { return t.meanTurn > heavyTurn }

// resume runs one turn, and gives up the claim.
func (t *task) resume(onLoop bool) {
	for t.onLoop = onLoop; ; t.state.Store(claimed) {
		t.began = time.Now()
		why, goesOn := t.next()
		took := time.Since(t.began)
		if t.blocksAside && !onLoop {
			took = 0
		}
		if t.meanTurn += (took - t.meanTurn) / turnsAveraged; onLoop || !t.isHeavy() {
			t.load.add(took)
		}
		if t.ended = !goesOn; t.ended || why == toStepAside {
			t.handOver()
			return
		}
		if t.state.CompareAndSwap(claimed, waiting) {
			return
		}
	}
}

// The methods below are for the coroutine.

// await returns after the next news, or sooner.
func (t *task) await() { t.yield(forNews) }

func (t *task) stepAside() {
	if t.onLoop {
		t.yield(toStepAside)
	}
}

func (t *task) keepsTurn() bool {
	if t.onLoop && time.Since(t.began) > turnMax {
		t.stepAside()
	}
	return t.onLoop
}
