// Package rivals has the losers of a contested key hear of their loss one at a time.
//
// A client whose compare-and-set fails tries again at once, with the whole value. Of n rivals one wins each round, so
// they make n²/2 attempts. A key takes one write for each round trip. So if that is slow for a while, rivals pile up on
// the busiest keys, and their attempts then keep it slow for good. Told in turn, they make a few attempts each, and the
// key is written as often as before. See journal/1073-a-line-for-a-contested-key.md.
//
// It decides only when an answer is given, and never what it says.
package rivals

import (
	"context"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/deque"
)

const (
	// A line forms only if attempts take slowAttempt, and more than losersFree have lost to one version.
	slowAttempt = 10 * time.Millisecond
	losersFree  = 2
	// If the key does not change in patienceFactor attempts' time, losers are not trying again, and the rest need not wait.
	patienceFactor = 3
	// waitMax bounds a loser's wait, and bytesMax what all that wait hold. Each counts waiterBytes beside its request.
	waitMax     = time.Second
	bytesMax    = 128 << 20
	waiterBytes = 8 << 10
	// The keys are looked at each lookInterval, or so that looking takes a part in lookShare of a core.
	lookInterval = time.Millisecond
	lookShare    = 10
)

// Lines holds a line for each contested key. It is safe for concurrent use.
type Lines struct {
	// Version returns a number that changes when the key does.
	Version func(key []byte) int64

	mu      sync.Mutex // guards the rest, and each line
	lines   map[string]*line
	bytes   int64
	tending bool // a goroutine runs tend
}

type line struct {
	key     []byte
	version int64
	told    int       // losers, since the key has had that version
	until   time.Time // when the line is given up, unless the key changes
	attempt time.Duration
	waiters deque.Deque[*waiter]
}

type waiter struct {
	turn chan struct{}
	gone bool
}

// A Loss is a compare-and-set that has failed.
type Loss struct {
	Key   []byte
	Took  time.Duration
	Bytes int64 // of its request
}

// TryPass reports whether the loser may be told now. If not, it has done nothing.
func (l *Lines) TryPass(loss Loss) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lineFor(loss) == nil
}

// Await returns when the loser may be told, or has waited for half of the time that ctx has left.
func (l *Lines) Await(ctx context.Context, loss Loss) {
	l.mu.Lock()
	defer l.mu.Unlock()
	line := l.lineFor(loss)
	if line == nil {
		return
	}
	w, limit := &waiter{turn: make(chan struct{})}, waitMax
	if deadline, ok := ctx.Deadline(); ok {
		limit = min(limit, time.Until(deadline)/2)
	}
	line.waiters.Push(w)
	l.bytes += loss.Bytes + waiterBytes
	l.mu.Unlock()

	timer := time.NewTimer(limit)
	defer timer.Stop()
	select {
	case <-w.turn:
	case <-timer.C:
	case <-ctx.Done():
	}

	l.mu.Lock()
	w.gone = true
	l.bytes -= loss.Bytes + waiterBytes
}

// lineFor returns the line that the loser must join. Or it counts the loser as told, and returns nil.
func (l *Lines) lineFor(loss Loss) *line {
	n, now := l.lines[string(loss.Key)], time.Now()
	if n == nil {
		if loss.Took < slowAttempt {
			return nil
		}
		n = l.open(loss.Key)
	}
	n.attempt = loss.Took
	n.follow(l.Version(n.key), now)
	free := n.waiters.Len() == 0 && (n.told < losersFree || loss.Took < slowAttempt)
	if free || l.bytes+loss.Bytes > bytesMax {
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
func (n *line) follow(version int64, now time.Time) {
	if version == n.version {
		return
	}
	n.version, n.told, n.until = version, 0, now.Add(min(patienceFactor*max(n.attempt, slowAttempt), waitMax))
	if n.tellNext() {
		n.told = losersFree
	}
}

// tellNext reports false if nobody waits.
func (n *line) tellNext() bool {
	for n.waiters.Len() > 0 {
		w := *n.waiters.At(0)
		if n.waiters.DropFront(1); !w.gone {
			close(w.turn)
			return true
		}
	}
	return false
}

// tend follows the keys, for as long as there are lines. The winner may be another node's client.
func (l *Lines) tend() {
	for pause, more := lookInterval, true; more; {
		time.Sleep(pause)
		l.mu.Lock()
		now := time.Now()
		for key, n := range l.lines {
			if n.waiters.Len() > 0 {
				n.follow(l.Version(n.key), now)
			}
			if now.After(n.until) {
				for n.tellNext() {
				}
				delete(l.lines, key)
			}
		}
		if more = len(l.lines) > 0; !more {
			l.lines, l.tending = nil, false
		}
		l.mu.Unlock()
		pause = max(lookInterval, lookShare*time.Since(now))
	}
}
