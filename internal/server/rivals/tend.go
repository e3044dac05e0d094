package rivals

import (
	"container/heap"
	"time"
)

// What is due is seen to once in a tick at most, and dueAtOnce at a time, since every compare-and-set needs the lock meanwhile.
const (
	tick      = time.Millisecond
	dueAtOnce = 64
)

func (l *Lines) plan(e event) {
	if len(l.due) == 0 || e.at.Before(l.due[0].at) {
		if l.timer == nil {
			l.timer = time.AfterFunc(lingering, l.tend)
		}
		l.timer.Reset(time.Until(e.at))
	}
	heap.Push(&l.due, e)
}

// planLook replaces any look that has been planned.
func (l *Lines) planLook(n *line, now time.Time) {
	if n.lookAt = now.Add(lingering); n.waiting > 0 {
		n.lookAt = now.Add(min(l.patience()/4, betweenLooksMax))
	}
	l.plan(event{n.lookAt, n, nil})
}

func (l *Lines) patience() time.Duration { return l.pace.patience(l.waiting.Load()) }

// tend sees to what is due.
func (l *Lines) tend() {
	l.mu.Lock()
	defer l.unlock()
	now := time.Now()
	for seen := 0; len(l.due) > 0; seen++ {
		if left := l.due[0].at.Sub(now); left > 0 {
			l.timer.Reset(max(left, tick))
			return
		} else if seen == dueAtOnce {
			l.timer.Reset(0)
			return
		}
		if e := heap.Pop(&l.due).(event); e.waiter != nil {
			l.tell(e.line, e.waiter)
		} else if e.at.Equal(e.line.lookAt) {
			l.look(e.line, now)
		}
	}
	l.lines, l.due, l.pace = nil, nil, pace{}
}

// look follows a key, whose winner may be another node's client.
func (l *Lines) look(n *line, now time.Time) {
	if n.lookAt = (time.Time{}); n.waiting > 0 {
		n.lostAt = now
		if l.follow(n, now); now.Sub(n.movedAt) >= l.patience() {
			n.keepsTurn = true
			l.giveUpAhead(n)
			l.tellNext(n, max((impatience-1)*n.told, 1), now)
		}
	} else if now.Sub(n.lostAt) >= lingering {
		delete(l.lines, string(n.key))
		return
	}
	for n.waiters.Len() > 0 && (*n.waiters.At(0)).owner == nil {
		n.waiters.DropFront(1)
	}
	l.planLook(n, now)
}

// An event is the end of a waiter's time, or else a look at its line.
type event struct {
	at     time.Time
	line   *line
	waiter *waiter
}

// An agenda is a heap.Interface, with the first that is due on top.
type agenda []event

func (h agenda) Len() int           { return len(h) }
func (h agenda) Less(i, j int) bool { return h[i].at.Before(h[j].at) }
func (h agenda) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *agenda) Push(e any)        { *h = append(*h, e.(event)) }

func (h *agenda) Pop() any {
	last := len(*h) - 1
	e := (*h)[last]
	(*h)[last], *h = event{}, (*h)[:last]
	return e
}
