package failover

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	// turnsMax of a client's writes may be sent again at a time, once an overloaded cluster has refused them. If all
	// were, a client that goes on making new ones would soon leave the nodes time for nothing but refusals.
	turnsMax = 32
	// A client is a flood until the cluster has refused it nothing for floodCalm.
	floodCalm = time.Second
	// Meanwhile it sends sentPerAnswer times as many writes as are answered, and sentMin more. It forgets half of both counts each halfLife.
	sentPerAnswer, sentMin = 1.5, 100
	halfLife               = 250 * time.Millisecond
)

// refusedWrites are those of a client that an overloaded cluster has refused. As many as etcd would let wait are sent again by turns.
// With more, the client is the flood, and waiting would only end at their deadlines. It then passes refusals on, and
// makes most of them itself, since each costs a node a good part of what a write does. The zero value is ready.
type refusedWrites struct {
	floodsUntil atomic.Int64 // in Unix nanoseconds, or 0
	waiting     atomic.Int64

	mu      sync.Mutex // guards what follows
	turns   chan struct{}
	flooded chan struct{} // is closed, and replaced, as a flood begins
	// These count writes during one.
	made, answered float64
	halvedAt       time.Time
}

func (r *refusedWrites) floods() bool {
	until := r.floodsUntil.Load()
	if until != 0 && time.Now().UnixNano() >= until {
		r.floodsUntil.CompareAndSwap(until, 0)
		return false
	}
	return until != 0
}

// maySend reports whether a new write is to be sent at all.
func (r *refusedWrites) maySend() bool {
	if !r.floods() {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if now := time.Now(); now.Sub(r.halvedAt) >= halfLife {
		r.made, r.answered, r.halvedAt = r.made/2, r.answered/2, now
	}
	r.made++
	return rand.Float64()*r.made < sentPerAnswer*r.answered+sentMin
}

func (r *refusedWrites) noteAnswer() {
	if r.floodsUntil.Load() != 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.answered++
	}
}

// noteRefusal reports whether the client is a flood.
func (r *refusedWrites) noteRefusal() (floods bool) {
	was := r.floods()
	if floods = was || r.waiting.Load() >= quota.PatientWritesMax; floods {
		r.floodsUntil.Store(time.Now().Add(floodCalm).UnixNano())
	}
	if floods && !was {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.made, r.answered = 0, 0
		close(r.flooded)
		r.flooded = make(chan struct{})
	}
	return floods
}

// awaitTurn waits for a pause, and then until a refused write may be sent again. Call end once that write is over.
// It returns nil if the write's caller should be told of the refusal instead, which is in good time for its deadline.
func (r *refusedWrites) awaitTurn(ctx context.Context, pause time.Duration) (end func()) {
	r.mu.Lock()
	if r.turns == nil {
		r.turns, r.flooded = make(chan struct{}, turnsMax), make(chan struct{})
	}
	flooded := r.flooded
	r.mu.Unlock()
	r.waiting.Add(1)
	defer r.waiting.Add(-1)
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, quota.Useful(time.Until(deadline)-pause))
		defer cancel()
	}
	if wait.Sleep(ctx, pause) != nil || r.floods() {
		return nil
	}
	select {
	case r.turns <- struct{}{}:
		return func() { <-r.turns }
	case <-flooded:
	case <-ctx.Done():
	}
	return nil
}
