package quota

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

// A response waits for room where a request would be refused. It waits only with empty hands,
// so no two can wait for each other. But requests hold bytes too, until they are answered, and
// may fill a client's share. So the first in each client's line may overdraw: it gets room that
// is beyond the limit, and counts against nobody. A line has one overdraft at a time, and all
// together have one share of them. It thus moves as long as its client reads what it is sent.
//
// A client may be many processes, and one of those may be paused. So once an overdraft has lasted
// long, the responses for other connections go over to the client's next line.

const (
	// roomInterval is how often the first in a line looks for room that other clients have made.
	roomInterval = 20 * time.Millisecond
	// An overdraft is stuck after overdraftStuckAfter. A client has linesMax lines.
	overdraftStuckAfter = 2 * time.Second
	linesMax            = 4
)

// responses is an Account's part in this.
type responses struct {
	admitting sync.Mutex                             // is held from finding room to taking it, or two responses might take the same
	bytes     atomic.Int64                           // that its Rooms have, but for an overdraft
	lines     [linesMax]atomic.Pointer[responseLine] // are made when they are first needed
}

type responseLine struct {
	wait.Line
	freed chan struct{} // wakes the first
	moved time.Time     // when the first last got room; is the first's

	mu         sync.Mutex    // guards what follows
	overdraft  *time.Timer   // is nil unless there is one
	connection any           // that it is for
	stuck      chan struct{} // is closed while it is
}

func (r *responses) line(i int) *responseLine {
	if r.lines[i].Load() == nil {
		r.lines[i].CompareAndSwap(nil, &responseLine{Line: wait.NewLine(), freed: make(chan struct{}, 1), stuck: make(chan struct{})})
	}
	return r.lines[i].Load()
}

// beginOverdraft reports false if l has one already.
func (l *responseLine) beginOverdraft(connection any) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.overdraft != nil {
		return false
	}
	stuck := l.stuck
	l.connection, l.overdraft = connection, time.AfterFunc(overdraftStuckAfter, func() { close(stuck) })
	return true
}

func (l *responseLine) endOverdraft() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.overdraft.Stop() {
		l.stuck = make(chan struct{})
	}
	l.connection, l.overdraft = nil, nil
}

// stuckFor returns a channel that is closed once the overdraft is stuck, or nil if that is the connection's own.
func (l *responseLine) stuckFor(connection any) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.overdraft != nil && l.connection == connection {
		return nil
	}
	return l.stuck
}

// A Room is the bytes in flight of one response. It is for one goroutine at a time.
type Room struct {
	account   *Account
	bytes     int64
	overdrawn *responseLine // or nil
}

// A NoRoomError ends a read before its response has been taken in. The read can be made again once it has a Room of that size.
type NoRoomError struct{ Bytes int64 }

func (e NoRoomError) Error() string {
	return fmt.Sprintf("no room for a response of %d bytes", e.Bytes)
}

// Room returns a Room of no size.
func (a *Account) Room() Room { return Room{account: a} }

// Line returns the one in which a's responses wait for room.
func (a *Account) Line() wait.Line { return a.responses.line(0).Line }

// Share returns the most that one client may hold of r.
func (a *Account) Share(r Resource) int64 { return a.ledger.limits[r] - a.ledger.limits[r]/4 }

// Bytes returns r's size.
func (r *Room) Bytes() int64 { return r.bytes }

// Max returns the most that TryGrow can ever give. A client's responses get half
// of the limit, which leaves a quarter for its next requests.
func (r *Room) Max() int64 { return r.account.ledger.limits[Bytes] / 2 }

// TryGrow makes r as large as bytes, if there is room now.
func (r *Room) TryGrow(bytes int64) bool {
	r.account.responses.admitting.Lock()
	defer r.account.responses.admitting.Unlock()
	before := r.bytes
	if !r.fits(bytes, bytes-before) { // even a moment beyond a limit could have a request refused
		return false
	}
	if r.Resize(bytes); !r.fits(bytes, 0) { // another client was as quick
		r.Resize(before)
	}
	return r.bytes == bytes
}

// fits reports whether r may be as large as bytes, of which uncounted have yet to be counted.
func (r *Room) fits(bytes, uncounted int64) bool {
	a, l := r.account, r.account.ledger
	if r.overdrawn != nil {
		// What is forced on a ledger has no bound but that no more responses are made.
		return l.overdrafts.Load()+uncounted <= max(a.Share(Bytes), bytes) && l.held[Bytes].Load() < l.limits[Bytes]
	}
	return a.responses.bytes.Load()+uncounted <= r.Max() &&
		a.check(Bytes, a.held[Bytes].Load()+uncounted, l.held[Bytes].Load()+uncounted, bytes, 1) == nil
}

// Await lets go of r, and waits behind its client's earlier responses until it can be as large
// as bytes. The caller must hold nothing that they may wait for. It fails if ctx ends, or if it
// has waited for patience and the line has not moved in that time. connection is equal for the responses that go the same way.
func (r *Room) Await(ctx context.Context, bytes int64, patience time.Duration, connection any) error {
	r.Release()
	for i, began := 0, time.Now(); ; {
		l := r.account.responses.line(i)
		var stuck <-chan struct{}
		if i+1 < linesMax {
			stuck = l.stuckFor(connection)
		}
		if served, err := r.awaitIn(ctx, l, stuck, bytes, began.Add(patience), patience, connection); served || err != nil {
			return err
		}
		if l.stuckFor(connection) != nil {
			i++
		}
	}
}

// awaitIn is Await in one line, which it leaves unserved if stuck is closed.
func (r *Room) awaitIn(ctx context.Context, l *responseLine, stuck <-chan struct{}, bytes int64, until time.Time, patience time.Duration, connection any) (served bool, _ error) {
	if first, err := l.JoinUnless(ctx, stuck); !first {
		return false, err
	}
	defer l.Leave()
	for !r.TryGrow(bytes) && !r.tryOverdraw(l, bytes, connection) {
		if time.Now().After(until) && time.Since(l.moved) > patience {
			r.account.ledger.refused[Bytes].Add(1)
			return false, fmt.Errorf("too many %v: other responses have left no room for %v (--%s)", Bytes, patience, Bytes.Flag())
		}
		select {
		case <-l.freed:
		case <-time.After(roomInterval):
		case <-stuck:
			return false, nil
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	l.moved = time.Now()
	return true, nil
}

func (r *Room) tryOverdraw(l *responseLine, bytes int64, connection any) bool {
	if !l.beginOverdraft(connection) {
		return false
	}
	if r.overdrawn = l; !r.TryGrow(bytes) {
		r.overdrawn = nil
		l.endOverdraft()
	}
	return r.overdrawn != nil
}

// Resize makes r as large as bytes, whether or not there is room.
func (r *Room) Resize(bytes int64) {
	if a, more := r.account, bytes-r.bytes; r.overdrawn != nil {
		a.ledger.overdrafts.Add(more)
	} else {
		a.responses.bytes.Add(more)
		a.Force(Bytes, more)
	}
	r.bytes = bytes
}

// Release gives back all of r, which may be nil.
func (r *Room) Release() {
	if r == nil || r.bytes == 0 && r.overdrawn == nil {
		return
	}
	r.Resize(0)
	l := r.account.responses.lines[0].Load()
	if r.overdrawn != nil {
		l, r.overdrawn = r.overdrawn, nil
		l.endOverdraft()
	}
	if l != nil {
		wait.Wake(l.freed)
	}
}

// Borrow is Reserve for a response that has been made already, and so cannot wait. If it
// does not fit, it may still join the overdrafts. It returns what gives the bytes back.
//
// A read can be asked for again, but to refuse a write's response hides its outcome. So reads
// leave a quarter of the limit, and half of the overdrafts, to requests and to writes.
func (a *Account) Borrow(bytes int64, forRead bool) (release func(), _ error) {
	spared, overdraftsMax := int64(0), a.Share(Bytes)
	if forRead {
		spared, overdraftsMax = a.ledger.limits[Bytes]/4, overdraftsMax/2
	}
	a.responses.admitting.Lock()
	defer a.responses.admitting.Unlock()
	if a.HasRoom(Bytes, bytes+spared) {
		a.Force(Bytes, bytes)
		return func() { a.Release(Bytes, bytes) }, nil
	}
	release = func() { a.ledger.overdrafts.Add(-bytes) }
	if a.ledger.overdrafts.Add(bytes) > max(overdraftsMax, bytes) {
		release()
		return nil, a.Refuse(Bytes)
	}
	return release, nil
}
