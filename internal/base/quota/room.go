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
// is beyond the limit, and counts against nobody. A client has one overdraft at a time, and all
// together have one share of them. Its line thus moves as long as it reads what it is sent.

// roomInterval is how often the first in a line looks for room that other clients have made.
const roomInterval = 20 * time.Millisecond

// responses is an Account's part in this.
type responses struct {
	admitting sync.Mutex   // is held from finding room to taking it, or two responses might take the same
	bytes     atomic.Int64 // that its Rooms have, but for an overdraft
	overdrawn atomic.Bool
	line      wait.Line
	freed     chan struct{} // wakes the first
	moved     time.Time     // when the first last got room; is the first's
}

// A Room is the bytes in flight of one response. It is for one goroutine at a time.
type Room struct {
	account   *Account
	bytes     int64
	overdrawn bool
}

// Room returns a Room of no size.
func (a *Account) Room() Room { return Room{account: a} }

// Line returns the one in which a's responses wait for room.
func (a *Account) Line() wait.Line { return a.responses.line }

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
	if r.overdrawn {
		// What is forced on a ledger has no bound but that no more responses are made.
		return l.overdrafts.Load()+uncounted <= max(a.Share(Bytes), bytes) && l.held[Bytes].Load() < l.limits[Bytes]
	}
	return a.responses.bytes.Load()+uncounted <= r.Max() &&
		a.check(Bytes, a.held[Bytes].Load()+uncounted, l.held[Bytes].Load()+uncounted, bytes, 1) == nil
}

// Await lets go of r, and waits behind its client's earlier responses until it can be as large
// as bytes. The caller must hold nothing that they may wait for. It fails if ctx ends, or if it
// has waited for patience and the line has not moved in that time.
func (r *Room) Await(ctx context.Context, bytes int64, patience time.Duration) error {
	r.Release()
	own, began := &r.account.responses, time.Now()
	if err := own.line.Join(ctx); err != nil {
		return err
	}
	defer own.line.Leave()
	for !r.TryGrow(bytes) && !r.tryOverdraw(bytes) {
		if min(time.Since(began), time.Since(own.moved)) > patience {
			r.account.ledger.refused[Bytes].Add(1)
			return fmt.Errorf("too many %v: other responses have left no room for %v (--%s)", Bytes, patience, Bytes.Flag())
		}
		select {
		case <-own.freed:
		case <-time.After(roomInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	own.moved = time.Now()
	return nil
}

func (r *Room) tryOverdraw(bytes int64) bool {
	if r.account.responses.overdrawn.Swap(true) {
		return false
	}
	if r.overdrawn = true; !r.TryGrow(bytes) {
		r.overdrawn = false
		r.account.responses.overdrawn.Store(false)
	}
	return r.overdrawn
}

// Resize makes r as large as bytes, whether or not there is room.
func (r *Room) Resize(bytes int64) {
	if a, more := r.account, bytes-r.bytes; r.overdrawn {
		a.ledger.overdrafts.Add(more)
	} else {
		a.responses.bytes.Add(more)
		a.Force(Bytes, more)
	}
	r.bytes = bytes
}

// Release gives back all of r, which may be nil.
func (r *Room) Release() {
	if r == nil || r.bytes == 0 && !r.overdrawn {
		return
	}
	r.Resize(0)
	if r.overdrawn {
		r.overdrawn = false
		r.account.responses.overdrawn.Store(false)
	}
	wait.Wake(r.account.responses.freed)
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
