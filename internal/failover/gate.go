package failover

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/fair"
	"github.com/cairn-kv/cairn/internal/base/quota"
)

const (
	// ungatedMax writes of a client may be under way before any passes its gate. Most clients never have one.
	ungatedMax = 512
	// Writes have stopped if none has been answered for stoppedAfter.
	stoppedAfter = 150 * time.Millisecond
)

// A clientGate has a client's writes wait their turn as they do at a proxy. A program that makes more than its own
// processors can send would otherwise have them all wait inside gRPC, and each end in doubt. The zero value is ready.
type clientGate struct {
	underWay   atomic.Int64
	answeredAt atomic.Int64 // in Unix nanoseconds

	mu          sync.Mutex // guards what follows
	gate        *quota.Gate
	users       int
	stopTending context.CancelFunc
}

// enter returns what to call when the write is over, or nil if it is refused.
func (c *clientGate) enter(ctx context.Context, requestBytes int, voterless *atomic.Bool, isContested func() bool) (leave func(answered bool)) {
	contested := isContested()
	if c.underWay.Add(1) <= ungatedMax || voterless.Load() {
		return leavingIf(contested, c.leaveUngated)
	}
	c.underWay.Add(-1)
	gate, cost := c.use(voterless), 1+int64(requestBytes/fair.BytesPerCost)
	ticket := &quota.Ticket{Claim: fair.Claim{Caller: quota.CallerFor("", "", cost), Cost: cost}}
	if contested {
		ticket.Caller = quota.Express(ticket.Caller)
	}
	if deadline, ok := ctx.Deadline(); ok {
		ticket.Left = quota.Useful(time.Until(deadline))
	}
	if refused := gate.Refuses(ticket.Caller, false); refused || !gate.Await(ctx, ticket) {
		if c.endUse(); !refused && gate.WasHeldUp(ticket) { // which takes a deadline
			<-ctx.Done()
		}
		return nil
	}
	return leavingIf(isContested(), func(answered bool) {
		if answered {
			c.answeredAt.Store(time.Now().UnixNano())
		}
		gate.Leave(answered, ticket)
		c.endUse()
	})
}

// leavingIf has a write that may wait as a loser leave at once.
func leavingIf(contested bool, leave func(answered bool)) func(bool) {
	if !contested {
		return leave
	}
	leave(false)
	return func(bool) {}
}

func (c *clientGate) leaveUngated(bool) { c.underWay.Add(-1) }

// use returns the gate, which is tended only while it is in use.
func (c *clientGate) use(voterless *atomic.Bool) *quota.Gate {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.gate == nil {
		c.gate = quota.NewGate(quota.GateOptions{State: func() quota.GateState {
			return quota.GateState{Stopped: time.Since(time.Unix(0, c.answeredAt.Load())) > stoppedAfter, Voterless: voterless.Load()}
		}})
	}
	if c.users++; c.users == 1 {
		var ctx context.Context
		ctx, c.stopTending = context.WithCancel(context.Background())
		c.answeredAt.Store(time.Now().UnixNano())
		go c.gate.Tend(ctx, slog.New(slog.DiscardHandler))
	}
	return c.gate
}

func (c *clientGate) endUse() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.users--; c.users == 0 {
		c.stopTending()
	}
}
