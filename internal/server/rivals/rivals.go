// Package rivals has the losers of a contested key hear of their loss one at a time.
//
// A client whose compare-and-set fails tries again at once, with the whole value. Of n rivals one wins each round, so
// they make n²/2 attempts. A key takes one write for each round trip. So if that is slow for a while, rivals pile up on
// the busiest keys, and their attempts then keep it slow for good. Told in turn, they make a few attempts each, and the
// key is written as often as before. See journal/1073-a-line-for-a-contested-key.md and journal/1110-no-collapse-after-a-stall.md.
//
// It decides only when an answer is given, and never what it says.
package rivals

import (
	"container/heap"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/deque"
)

const (
	// A line forms only if attempts take slowAttempt, and more than losersFree have lost to one version.
	slowAttempt = 10 * time.Millisecond
	losersFree  = 2
	// If the key does not change in patienceFactor attempts' time, those who were told may not be trying
	// again. Then impatience times as many are told. To tell all would start a stampede whenever one retry is slow.
	patienceFactor, impatience = 3, 4
	// waitMax bounds a loser's wait. Each holds waiterBytes beside its request.
	waitMax     = 3 * time.Second
	waiterBytes = 2 << 10
	// The keys are looked at each lookInterval, or so that looking takes a part in lookShare of a core. A look that was
	// held up does not put the next off for over lookIntervalMax.
	lookInterval    = time.Millisecond
	lookShare       = 20
	lookIntervalMax = 50 * time.Millisecond
)

// Lines holds a line for each contested key. It is safe for concurrent use.
type Lines struct {
	// Version returns a number that changes when the key does, and is higher for a later value.
	Version func(key []byte) int64
	// Told is given the owners of losers whose wait is over. It must not wait.
	Told func(owners []any)
	// BytesMax bounds what all that wait hold.
	BytesMax int64

	waiting atomic.Int64

	mu      sync.Mutex // guards the rest, and each line and waiter
	lines   map[string]*line
	due     waiters // all that wait, and some that have been told
	told    []any   // for Told
	bytes   int64
	tending bool // a goroutine runs tend
}

type line struct {
	key     []byte
	version int64
	told    int       // losers, since the key has had that version
	ahead   int       // attempts that have gone ahead since then
	until   time.Time // when more are told, unless the key changes
	attempt time.Duration
	waiters deque.Deque[*waiter]
}

type waiter struct {
	owner any // is nil once it has been told
	gone  *atomic.Bool
	bytes int64
	until time.Time
}

// A Loss is a compare-and-set that has failed.
type Loss struct {
	Key   []byte
	Took  time.Duration
	Bytes int64 // of its request
	// Deadline is its call's, or zero. It waits until half of the call's time has passed at most, since its client's clock began sooner.
	Deadline time.Time
	// Gone is set if its call has been answered meanwhile, so that its turn goes to the next. It may be nil.
	Gone *atomic.Bool
}

// Hold reports whether the loser must wait. Its owner is then passed to Told, once. No goroutine waits for it: thousands that
// woke by turns would stand between the node and its leader in Go's run queue, and so keep the round trip long.
func (l *Lines) Hold(loss Loss, owner any) bool {
	if loss.Took < slowAttempt && l.waiting.Load() == 0 {
		return false
	}
	l.mu.Lock()
	defer l.unlock()
	now := time.Now()
	line := l.lineFor(loss, now)
	if line == nil {
		return false
	}
	limit := waitMax
	if !loss.Deadline.IsZero() {
		limit = min(limit, (loss.Deadline.Sub(now)-loss.Took)/2)
	}
	w := &waiter{owner, loss.Gone, loss.Bytes + waiterBytes, now.Add(limit)}
	line.waiters.Push(w)
	heap.Push(&l.due, w)
	l.bytes += w.bytes
	l.waiting.Add(1)
	return true
}

// Await is Hold for a loser that has a goroutine. It returns when that may be told, and reports whether it has waited.
func (l *Lines) Await(ctx context.Context, loss Loss) (waited bool) {
	turn := make(chan struct{})
	if loss.Gone = new(atomic.Bool); !l.Hold(loss, turn) {
		return false
	}
	select {
	case <-turn:
	case <-ctx.Done():
		loss.Gone.Store(true)
	}
	return true
}

// A Place is how an attempt should go.
type Place uint8

const (
	// Usual is any attempt at a key for which no losers wait.
	Usual Place = iota
	// Ahead is one that they wait for. A key is written once in a round trip, so its line would never shrink while those stood in a long queue.
	Ahead
	// Aside is one that is all but sure to lose. It should join the line without troubling the leader, and be submitted only if it has not lost by its turn.
	Aside
)

// PlaceOf places an attempt at that version of the key.
func (l *Lines) PlaceOf(key []byte, version int64) Place {
	if l.waiting.Load() == 0 {
		return Usual
	}
	l.mu.Lock()
	defer l.unlock()
	n := l.lines[string(key)]
	if n == nil || n.waiters.Len() == 0 {
		return Usual
	}
	switch l.follow(n, time.Now()); {
	case version > n.version: // its client knows more than this node
		return Usual
	case version < n.version, n.ahead >= max(n.told, losersFree):
		return Aside
	}
	n.ahead++
	return Ahead
}

// Won gives the next loser its turn at once, after an attempt that went Ahead has changed the key.
// With thousands of lines the next look may be further off than a round trip.
func (l *Lines) Won(key []byte) {
	l.mu.Lock()
	defer l.unlock()
	if n := l.lines[string(key)]; n != nil {
		l.follow(n, time.Now())
	}
}

// unlock also passes on those that have been told.
func (l *Lines) unlock() {
	told := l.told
	l.told = nil
	if l.mu.Unlock(); len(told) > 0 {
		l.Told(told)
	}
}

// lineFor returns the line that the loser must join. Or it counts the loser as told, and returns nil.
func (l *Lines) lineFor(loss Loss, now time.Time) *line {
	n := l.lines[string(loss.Key)]
	if n == nil {
		if loss.Took < slowAttempt {
			return nil
		}
		n = l.open(loss.Key)
	}
	n.attempt = loss.Took
	l.follow(n, now)
	free := n.waiters.Len() == 0 && (n.told < losersFree || loss.Took < slowAttempt)
	if free || l.bytes+loss.Bytes > l.BytesMax {
		n.told++
		return nil
	}
	return n
}

func (l *Lines) open(key []byte) *line {
	if l.lines == nil {
		l.lines = map[string]*line{}
	}
	n := &line{key: []byte(string(key)), version: -1}
	if l.lines[string(key)] = n; !l.tending {
		l.tending = true
		go l.tend()
	}
	return n
}

// follow gives the next loser its turn, if the key has changed.
func (l *Lines) follow(n *line, now time.Time) {
	version := l.Version(n.key)
	if version == n.version {
		return
	}
	n.version, n.told, n.ahead, n.until = version, 0, 0, now.Add(n.patience())
	if l.tellNext(n, 1) {
		n.told = losersFree
	}
}

func (n *line) patience() time.Duration {
	return min(patienceFactor*max(n.attempt, slowAttempt), waitMax)
}

// tellNext tells up to so many losers, and reports false if none was waiting.
func (l *Lines) tellNext(n *line, most int) bool {
	told := 0
	for told < most && n.waiters.Len() > 0 {
		w := *n.waiters.At(0)
		if n.waiters.DropFront(1); l.tell(w) {
			told++
		}
	}
	return told > 0
}

// tell ends a wait, and reports whether that is news to a client.
func (l *Lines) tell(w *waiter) bool {
	if w.owner == nil {
		return false
	}
	news := w.gone == nil || !w.gone.Load()
	if turn, is := w.owner.(chan struct{}); is {
		close(turn)
	} else {
		l.told = append(l.told, w.owner)
	}
	w.owner, w.gone = nil, nil
	l.bytes -= w.bytes
	l.waiting.Add(-1)
	return news
}

// tend follows the keys, for as long as there are lines. The winner may be another node's client.
func (l *Lines) tend() {
	for pause, more := lookInterval, true; more; {
		time.Sleep(pause)
		l.mu.Lock()
		began := time.Now()
		more = l.look(began)
		pause = min(max(lookInterval, lookShare*time.Since(began)), lookIntervalMax)
		l.unlock()
	}
}

func (l *Lines) look(now time.Time) (more bool) {
	for key, n := range l.lines {
		if n.waiters.Len() > 0 {
			l.follow(n, now)
		}
		if !now.After(n.until) {
			continue
		}
		n.told, n.until = min(impatience*max(n.told, losersFree), int(l.BytesMax/waiterBytes)), now.Add(n.patience())
		if !l.tellNext(n, n.told) {
			delete(l.lines, key)
		}
	}
	for len(l.due) > 0 && !l.due[0].until.After(now) {
		l.tell(heap.Pop(&l.due).(*waiter))
	}
	if more = len(l.lines) > 0; !more {
		l.lines, l.due, l.tending = nil, nil, false
	}
	return more
}

// waiters is a heap.Interface, with the first that is due on top.
type waiters []*waiter

func (h waiters) Len() int           { return len(h) }
func (h waiters) Less(i, j int) bool { return h[i].until.Before(h[j].until) }
func (h waiters) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *waiters) Push(w any)        { *h = append(*h, w.(*waiter)) }

func (h *waiters) Pop() any {
	last := len(*h) - 1
	w := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return w
}
