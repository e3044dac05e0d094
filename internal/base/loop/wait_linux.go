package loop

import (
	"runtime"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

// The loop waits in up to three ways, each slower to end and cheaper to keep up than the last:
//
//  1. It polls, if it is busy and the machine has cores to spare. No thread needs waking then.
//  2. It naps in the kernel, and keeps its processor. A packet wakes one thread.
//  3. It sleeps in Go's poller. A packet wakes two. This is the only way while Go lacks idle processors.
const (
	pollMax = time.Millisecond
	// napMax is also how long a goroutine that the loop has woken may wait, if the other processors fill up meanwhile.
	napMax = 2 * time.Millisecond

	// coresMin is the fewest cores of which one may go to polling.
	coresMin = 8
	// A poll that takes over slowPoll has waited for its core, which a thread that slept would have got back sooner.
	// Once a tenth of the time has gone that way, and at least lostMax, it stops for pollPause.
	// If that happens again at once the pause doubles, since each try costs a node on a crowded machine a few slices.
	slowPoll     = 2 * time.Millisecond
	lostMax      = 10 * time.Millisecond
	pollPause    = time.Second
	pollPauseMax = time.Minute

	// crowdInterval is the time between two looks at whether Go has idle processors.
	crowdInterval = time.Millisecond
	// A wait of under briefWait has found events at once.
	briefWait = 20 * time.Microsecond
)

// hasSpareCores is false under a container's limit, for which Go starts with fewer processors than there are cores.
var hasSpareCores = runtime.NumCPU() >= coresMin && runtime.GOMAXPROCS(0) >= runtime.NumCPU()

// A waiter chooses among those ways.
type waiter struct {
	handedOver bool // a task since the last wait, which is next to run on this processor
	lastWait   time.Duration
	waitedAt   time.Duration // since epoch: the end of the last wait that was not brief

	lost                time.Duration // to slow polls, lately
	pause               time.Duration // the last
	lostAt, pausedUntil time.Duration // since epoch

	crowded    bool
	crowdSince time.Time
	processors [2]metrics.Sample
}

// wait returns no events only once e has been interrupted.
func (w *waiter) wait(e *epoll, l *load) (events []unix.EpollEvent) {
	began := time.Now()
	workingSince.Store(0)
	l.review(began)
	if w.mayKeepProcessor(began) && !l.isOver() {
		if hasSpareCores && l.isBusy() {
			events = w.poll(e)
		}
		if len(events) == 0 {
			events = e.poll(napMax)
		}
	}
	if len(events) == 0 {
		events = e.sleep()
	}
	w.lastWait = time.Since(began)
	if w.lastWait >= briefWait {
		w.waitedAt = began.Sub(epoch) + w.lastWait
	}
	if len(events) > 0 {
		workingSince.Store(int64(w.waitedAt))
	}
	return events
}

func (w *waiter) poll(e *epoll) (events []unix.EpollEvent) {
	began := time.Since(epoch)
	for at := began; at >= w.pausedUntil && at-began < pollMax; {
		if events = e.poll(0); len(events) > 0 {
			break
		}
		yieldCore()
		before := at
		at = time.Since(epoch)
		w.notePoll(at, at-before)
	}
	return events
}

func (w *waiter) notePoll(now, took time.Duration) {
	if took <= slowPoll {
		return
	}
	// One long wait may have been the host's doing.
	w.lost, w.lostAt = max(0, w.lost-(now-w.lostAt)/10)+min(took, lostMax/2), now
	if w.lost < lostMax {
		return
	}
	if now-w.pausedUntil > pollPause {
		w.pause = 0
	}
	w.pause = min(max(2*w.pause, pollPause), pollPauseMax)
	w.pausedUntil = now + w.pause
}

// mayKeepProcessor is asked before each wait. It gives other goroutines their turn, if they lack one.
func (w *waiter) mayKeepProcessor(now time.Time) bool {
	handedOver := w.handedOver
	if w.handedOver = false; handedOver || w.lastWait >= napMax {
		return false
	}
	if now.Sub(w.crowdSince) >= crowdInterval {
		// A loop that always has events never sleeps.
		if w.crowded, w.crowdSince = w.isCrowded(), now; w.crowded && w.lastWait < briefWait {
			runtime.Gosched()
		}
	}
	return !w.crowded
}

// isCrowded reports whether fewer than two of Go's processors are idle.
func (w *waiter) isCrowded() bool {
	w.processors[0].Name, w.processors[1].Name = "/sched/goroutines/running:goroutines", "/sched/gomaxprocs:threads"
	metrics.Read(w.processors[:])
	return w.processors[0].Value.Uint64()+2 > w.processors[1].Value.Uint64()
}
