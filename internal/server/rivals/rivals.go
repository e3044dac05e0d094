// Package rivals has the losers of a contested key hear of their loss one at a time.
//
// A client whose compare-and-set fails tries again at once, with the whole value. Of n rivals one wins each round, so
// they make n²/2 attempts. A key takes one write for each round trip. So if that is slow for a while, rivals pile up on
// the busiest keys, and their attempts then keep it slow for good. Told in turn, they make two attempts each, and the
// key is written as often as before.
//
// The turn is with the node whose attempt has won: it tells one loser, who wins next. The other nodes tell one too
// while they can spare the attempts, and otherwise only once the key is quiet. See journal/1520-one-turn-for-each-key.md.
//
// It decides only when an answer is given, and never what it says.
package rivals

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/deque"
	"github.com/cairn-kv/cairn/internal/format/extension"
)

const (
	// Losers wait once more than losersFree have lost to one version. While attempts take under slowAttempt, and no crowd waits, that needs a crowd.
	slowAttempt       = 10 * time.Millisecond
	losersFree, crowd = 2, 64
	// If the key is quiet for too long, those who were told may not be trying again. Then more are told, so that
	// they are impatience times as many. To tell all would start a stampede whenever one retry is slow.
	impatience = 4
	// A line is kept for lingering after its last loser.
	lingering = time.Second
	// A loser holds waiterBytes beside its request.
	waiterBytes = 2 << 10
)

// Lines holds a line for each contested key. It is safe for concurrent use.
type Lines struct {
	// Version returns the revision at which a key last changed, or 0 if it does not exist.
	Version func(key []byte) int64
	// Told is given the owners of losers whose wait is over. It must not wait.
	Told func(owners []any)
	// BytesMax bounds what all that wait hold.
	BytesMax int64

	waiting atomic.Int64

	mu    sync.Mutex // guards the rest, and each line and waiter
	lines map[string]*line
	pace  pace
	due   agenda      // each line, all that wait, and some that are past
	timer *time.Timer // for tend
	told  []any       // for Told
	bytes int64
}

type line struct {
	key     []byte
	waiters deque.Deque[*waiter] // with some that have been told
	waiting int
	lostAt  time.Time // when it last had a loser
	lookAt  time.Time
	// keepsTurn is set from when the key was quiet until an attempt comes here, since its losers may be winning at nodes that have none to tell.
	keepsTurn bool

	version int64
	told    int       // losers, since the key has had that version
	toldAt  time.Time // of the first of them
	movedAt time.Time // when the key changed, or a loser was told
	held    bool      // some of them had waited
	ahead   int64     // the version that the attempt which went Ahead compares, until that ends
}

type waiter struct {
	owner any // is nil once it has been told
	gone  *atomic.Bool
	bytes int64
	base  int64
}

// A Loss is a compare-and-set that has failed, or has stood Aside.
type Loss struct {
	Key   []byte
	Base  int64 // the version that it compares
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
	l.mu.Lock()
	defer l.unlock()
	now, limit := time.Now(), extension.LoserWaitMax
	if !loss.Deadline.IsZero() {
		limit = min(limit, (loss.Deadline.Sub(now)-loss.Took)/2)
	}
	n := l.lineFor(loss, now)
	if n == nil {
		return false
	}
	w := &waiter{owner, loss.Gone, loss.Bytes + waiterBytes, loss.Base}
	n.waiters.Push(w)
	l.plan(event{now.Add(limit), n, w})
	l.bytes += w.bytes
	l.waiting.Add(1)
	if n.waiting++; n.waiting == 1 {
		l.planLook(n, now)
	}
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
	// Aside is one that has lost, or will if the one that is Ahead wins. It should join the line without troubling the leader,
	// and be submitted only if it has not lost by its turn.
	Aside
)

// PlaceOf places an attempt at that version of the key.
func (l *Lines) PlaceOf(key []byte, base int64) Place {
	if l.waiting.Load() == 0 {
		return Usual
	}
	l.mu.Lock()
	defer l.unlock()
	n := l.lines[string(key)]
	if n == nil || n.waiting == 0 {
		return Usual
	}
	now := time.Now()
	n.keepsTurn = false
	if l.follow(n, now); base < n.version || base == n.ahead {
		return Aside
	}
	if n.ahead != n.version { // which a client that knows more than this node, or is mistaken, does not displace
		n.ahead = base
	}
	return Ahead
}

// Ended is told of each attempt that has been to the leader.
func (l *Lines) Ended(key []byte, base int64, began time.Time, won bool) {
	if won && l.waiting.Load() == 0 {
		return
	}
	l.mu.Lock()
	defer l.unlock()
	now, n := time.Now(), l.lines[string(key)]
	if l.pace.attempt = now.Sub(began); n == nil {
		return
	}
	n.keepsTurn = false
	if l.follow(n, now); won && n.told == 0 {
		l.tellNext(n, 1, now)
	}
	if base == n.ahead {
		l.giveUpAhead(n)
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

// lineFor returns the line that the loser must join, or nil.
func (l *Lines) lineFor(loss Loss, now time.Time) *line {
	n := l.lines[string(loss.Key)]
	if n == nil {
		n = l.open(loss.Key, now)
	}
	n.lostAt = now
	free := losersFree
	if loss.Took < slowAttempt && l.waiting.Load() < crowd {
		free = crowd
	}
	switch l.follow(n, now); {
	case l.bytes+loss.Bytes > l.BytesMax:
	case loss.Base == n.ahead:
		return n
	case loss.Base >= n.version: // it may yet win, or the key has gone
	case n.waiting == 0 && n.told < free:
		n.noteTold(1, now)
	default:
		return n
	}
	return nil
}

func (l *Lines) open(key []byte, now time.Time) *line {
	if l.lines == nil {
		l.lines = map[string]*line{}
	}
	n := &line{key: []byte(string(key))}
	l.lines[string(key)] = n
	l.planLook(n, now)
	return n
}

// follow begins a new round, if the key has changed.
func (l *Lines) follow(n *line, now time.Time) {
	version := l.Version(n.key)
	if version == n.version {
		return
	}
	if n.told > 0 && n.held {
		l.pace.noteRound(now.Sub(n.toldAt))
	}
	n.version, n.told, n.held, n.movedAt = version, 0, false, now
	if n.ahead < version || version == 0 {
		n.ahead = 0
	}
	if n.waiting > 0 && (n.keepsTurn || l.pace.spares(now)) {
		l.tellNext(n, 1, now)
	}
}

// giveUpAhead ends the wait of those who stood aside for an attempt that has not changed the key.
func (l *Lines) giveUpAhead(n *line) {
	for i := 0; i < n.waiters.Len() && n.ahead != 0; i++ {
		if w := *n.waiters.At(i); w.base == n.ahead {
			l.tell(n, w)
		}
	}
	n.ahead = 0
}

// tellNext tells up to so many losers.
func (l *Lines) tellNext(n *line, most int, now time.Time) {
	told := 0
	for told < most && n.waiters.Len() > 0 {
		w := *n.waiters.At(0)
		if n.waiters.DropFront(1); l.tell(n, w) {
			told++
		}
	}
	if told > 0 {
		n.held = true
		n.noteTold(told, now)
	}
}

func (n *line) noteTold(told int, now time.Time) {
	if n.told == 0 {
		n.toldAt = now
	}
	n.told, n.movedAt = n.told+told, now
}

// tell ends a wait, and reports whether that is news to a client.
func (l *Lines) tell(n *line, w *waiter) bool {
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
	n.waiting--
	l.waiting.Add(-1)
	return news
}
