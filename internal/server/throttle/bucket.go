package throttle

import (
	"context"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/limit"
)

const (
	// burstSeconds of a rate may be spent at once, after as long a rest.
	burstSeconds = 1.0
	// A call that can be refused finds no place behind so many others, or so many bytes of writes.
	waitingMax, waitingBytesMax = 1024, 32 << 20
	// recheckInterval is how soon the first in a line learns that its limit has changed.
	recheckInterval = 200 * time.Millisecond
	// recentSeconds whole seconds make the rate that is shown.
	recentSeconds = 3
)

// A bucket is the account of one rate. A call may go while there is no debt, and pays afterwards. So one
// of any size gets through, and those that follow it wait for as long as it should have taken.
type bucket struct {
	key
	throttle *Throttle
	turn     chan struct{} // is held by the first in the line
	trying   sync.Mutex    // is held from a call's look at its rates until it has paid

	mu    sync.Mutex // guards the rest
	given limit.Bound
	bound limit.Bound // is given, or what follows it
	// paidAt is when all that has been spent is made up for, in the throttle's seconds.
	paidAt       float64
	waiting      int
	waitingBytes int64
	hasNews      bool  // since this node last told the others, it has spent, or a call has met a debt
	untold       int64 // what it has spent
	recent       [recentSeconds + 1]struct{ second, spent int64 }
}

type key struct {
	limit.Subject
	measure limit.Measure
}

// setBound forgives the debt if the rate changes. The zero Bound lets everything go.
func (b *bucket) setBound(bound limit.Bound) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.given = bound
	b.enforce(bound)
}

// enforce needs the lock.
func (b *bucket) enforce(bound limit.Bound) {
	if bound.Amount != b.bound.Amount {
		b.paidAt = -burstSeconds
	}
	b.bound = bound
}

// debt returns the seconds until a call may go, if it is the first in the line. It needs the lock.
func (b *bucket) debt(now float64) float64 {
	// The leader ends a bound. A node goes by its own clock, which may be wrong, only while it has none.
	if b.given.Until != 0 && (b.paidAt > now || b.bound != b.given) {
		if time.Now().UnixMilli() >= b.given.Until && b.throttle.source.Load().IsLeaderless() {
			b.enforce(limit.Bound{Amount: b.given.Then})
		} else {
			b.enforce(b.given)
		}
	}
	if b.paidAt > now {
		b.noteNews()
	}
	return b.paidAt - now
}

func (b *bucket) noteNews() {
	if !b.hasNews {
		b.hasNews = true
		wait.Wake(b.throttle.spent)
	}
}

// isOpen reports whether a call may go without a turn. It passes those that wait only if the line leaves much unspent.
func (b *bucket) isOpen(now float64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	debt := b.debt(now)
	return debt <= 0 && b.waiting == 0 || debt < -burstSeconds/2
}

func (b *bucket) isBehindBy(seconds float64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.debt(b.throttle.now()) > seconds
}

// spend needs the lock. The amount was spent so many seconds ago.
func (b *bucket) spend(amount int64, now, ago float64) {
	if b.bound.Amount > 0 {
		b.paidAt = max(b.paidAt, now-ago-burstSeconds) + float64(amount)/float64(b.bound.Amount)
	}
	r := &b.recent[int(now)%len(b.recent)]
	if r.second != int64(now) {
		r.second, r.spent = int64(now), 0
	}
	r.spent += amount
}

func (b *bucket) pay(amount int64, now float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.noteNews()
	b.untold += amount
	b.spend(amount, now, 0)
}

func (b *bucket) recentRate(now float64) (rate int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, r := range b.recent {
		if age := int64(now) - r.second; age > 0 && age <= recentSeconds {
			rate += r.spent
		}
	}
	return (rate + recentSeconds/2) / recentSeconds
}

// join reports false if a call that can be refused finds the line full.
func (b *bucket) join(bytes int64, mayRefuse bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if mayRefuse && (b.waiting >= waitingMax || b.waitingBytes >= waitingBytesMax) {
		return false
	}
	b.waiting, b.waitingBytes = b.waiting+1, b.waitingBytes+bytes
	return true
}

func (b *bucket) leave(bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting, b.waitingBytes = b.waiting-1, b.waitingBytes-bytes
}

// await returns once a call is the first in the line and there is no debt. Unless it fails, the caller must end its turn.
func (b *bucket) await(ctx context.Context) error {
	select {
	case b.turn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	for {
		b.throttle.Rates() // which brings the bound up to date
		b.mu.Lock()
		debt := b.debt(b.throttle.now())
		b.mu.Unlock()
		if debt <= 0 {
			return nil
		}
		if err := wait.Sleep(ctx, time.Microsecond+time.Duration(min(debt, recheckInterval.Seconds())*float64(time.Second))); err != nil {
			<-b.turn
			return err
		}
	}
}

func (b *bucket) exceeded() error {
	b.throttle.counts[b.measure].refused.Add(1)
	b.mu.Lock()
	defer b.mu.Unlock()
	return Exceeded{b.Subject, b.measure, b.bound.Amount}
}
