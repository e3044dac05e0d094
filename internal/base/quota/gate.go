package quota

import (
	"context"
	"log/slog"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/base/fair"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

// A Gate is where the writes of a node, or of a proxy, wait their turn. All that lies behind it is first come, first served:
// links, logs and disks. So it lets in only what keeps those busy (see window), and the rest waits here, in a fair.Queue.
// A write that is dropped here has gone nowhere. See journal/1060-one-fair-queue.md.
//
// It is safe for concurrent use.
type Gate struct {
	options GateOptions
	// limit is how many writes may wait. It is PatientWritesMax or more, and waitingMax but in an overload.
	limit   atomic.Int64
	waiting atomic.Int64 // is queue's Len

	mu             sync.Mutex
	queue          fair.Queue[*Ticket]
	window         window
	overload       overload
	silence        silence
	lookedAt       time.Time
	company        fair.Company
	born           time.Time
	mixedElsewhere bool
	counted        Ticket // heads the ring of those that count against the window, oldest first
	stats          GateStats
}

// GateOptions configures a Gate.
type GateOptions struct {
	// Slack is the delay that the writes behind the Gate may cause each other, while its callers are mixed (see fair.Company).
	Slack time.Duration
	// Settled is given, on a goroutine of its own, tickets with owners that have waited, and have now passed or been dropped.
	Settled func([]*Ticket)
	// State is asked now and then.
	State func() GateState
}

// GateState is what a Gate must know of the cluster.
type GateState struct {
	// Stopped says that writes have, as for want of a leader, so that a long queue says nothing of the load.
	Stopped bool
	// Voterless says that each commit waits for the bucket. The Gate is then open, since a put takes all that waits, and the backlog bounds that.
	Voterless bool
	// Mixed says that the leader's callers are, whatever this Gate's.
	Mixed bool
}

// GateStats is the state of a Gate, and what it has done since it was made.
type GateStats struct {
	Waiting    int
	Overloaded bool
	Window     int64         // the cost that may be under way
	Waited     time.Duration // by all that have passed
	// Refused writes were beyond their callers' shares in an overload, and Expired ones waited until their deadlines.
	Refused, Expired int64
	// TurnedAway writes had passed. The Gate's user counts those.
	TurnedAway int64
}

// A Ticket is one write at a Gate. It must not be copied once it has entered.
type Ticket struct {
	fair.Claim
	// Insists says that a refusal would tell the write's client nothing, so that it would only be sent again.
	Insists bool
	// Owner is nil for a write that has a goroutine, which uses Await.
	Owner any

	state               atomic.Int32
	enteredAt, passedAt time.Time
	share               *fair.Share[*Ticket] // is nil unless it is under way
	counted             int64                // against the window, and its group
	lone                bool                 // hardly any were under way when it passed
	older, newer        *Ticket              // in the ring, while that is more than 0
	settled             chan struct{}
}

// The states of a Ticket.
const (
	waits int32 = iota + 1
	passed
	dropped
)

// Dropped reports whether t has ended without passing.
func (t *Ticket) Dropped() bool { return t.state.Load() == dropped }

// Waited returns how long t waited before it passed, or 0. It may be called once t has passed.
func (t *Ticket) Waited() time.Duration { return max(t.passedAt.Sub(t.enteredAt), 0) }

const (
	// waitingMax bounds a queue that is not found to be overloaded. It is over half a second of a leader's work, which is what a failover may take.
	waitingMax = 1 << 17
	// A write that insists is refused only from a queue that is insistence times as long.
	insistence = 3
	// refusalLeadMax is time enough for a refusal to reach a caller before its deadline.
	refusalLeadMax = 250 * time.Millisecond
	// stallMin is what a failover may take. After a silence of that length, the queue is judged as it is after a takeover.
	stallMin = 500 * time.Millisecond
	// A write is stuck once it has taken stuckFactor times what it should.
	stuckFactor = 4
	// laneBits puts writes whose costs differ by a factor of about 32 in different lines.
	laneBits    = 6
	expressLane = 1<<fair.LaneBits - 1
)

// NewGate returns a Gate, which must be tended.
func NewGate(o GateOptions) *Gate {
	g := &Gate{options: o, window: window{slack: o.Slack}, born: time.Now()}
	g.counted.older, g.counted.newer = &g.counted, &g.counted
	g.limit.Store(waitingMax)
	return g
}

// CallerFor returns the line of a write. A group must be proved, as a user or a connection's address is. A member need not be.
// Writes of very different costs have different lines, so that a client's own small ones do not wait behind its large ones.
func CallerFor(group, member string, cost int64) fair.Caller {
	return fair.Caller{Group: xxhash.Sum64String(group), Member: uint64(uint32(xxhash.Sum64String(member)))<<fair.LaneBits + uint64(min(bits.Len64(uint64(cost))/laneBits, expressLane-1))}
}

// Express returns a further line of the same caller, for the few writes that others wait for. It gains the caller no greater share.
func Express(c fair.Caller) fair.Caller {
	c.Member |= expressLane
	return c
}

// Useful returns how long a write may wait whose caller gives up after so long. All that the caller would hear after that is its own timeout.
func Useful(left time.Duration) time.Duration { return max(left-min(left/10, refusalLeadMax), 1) }

// WasHeldUp reports whether a write that has been turned away, here or further on, was only late, so that its caller must not be told
// that there are too many requests. It has spent half of its time in a silence, or had less time than what a failover leaves may take.
func (g *Gate) WasHeldUp(t *Ticket) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	return t.isInVain(now, t.Left) && g.heldUp(t, now)
}

func (g *Gate) heldUp(t *Ticket, now time.Time) bool {
	return t.Left < stallMin && g.limit.Load() == waitingMax || 2*g.silence.longestSince(t.enteredAt, now) >= now.Sub(t.enteredAt)
}

// isHopeless reports whether t would be late if the queue took so much longer. One that was held up may yet meet no queue.
func (g *Gate) isHopeless(t *Ticket, now time.Time, more time.Duration) bool {
	return t.isInVain(now, more) && (!g.heldUp(t, now) || t.isInVain(now, g.window.base.Duration+min(lookInterval, t.Left/10)))
}

// IsFull reports whether anyone may be refused just now. It takes no lock.
func (g *Gate) IsFull() bool { return g.waiting.Load() >= g.limit.Load() }

// Refuses reports whether a write must be refused, because the queue is full and its caller has its share.
func (g *Gate) Refuses(c fair.Caller, insists bool) bool {
	if !g.IsFull() {
		return false
	}
	limit := int(g.limit.Load())
	if insists {
		limit = min(limit*insistence, waitingMax)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	refused := g.queue.Exceeds(c, limit)
	if refused {
		g.stats.Refused++
	}
	return refused
}

// TryEnter lets a write pass if it need not wait. It must then Leave.
func (g *Gate) TryEnter(t *Ticket, now time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.tryEnter(t, now)
}

// tryEnter may go ahead of the queue, since after each change that has only those who are passed over.
func (g *Gate) tryEnter(t *Ticket, now time.Time) bool {
	t.enteredAt, t.Cost = now, max(t.Cost, 1)
	g.company.Note(t.Claim, now.Sub(g.born))
	g.advance(now)
	share := g.queue.Skip(t.Caller, g.window.limit())
	if share == nil && g.window.spares() {
		if share = g.queue.Skip(t.Caller, fair.Limit{Held: g.window.usualRoom()}); share != nil && !share.HoldsNothing() {
			share = nil
		} else if share != nil {
			g.window.spared++
		}
	}
	if share != nil {
		g.pass(t, share, now)
	}
	return share != nil
}

func (g *Gate) advance(now time.Time) {
	g.window.mixed = g.mixedElsewhere || g.company.IsMixed(now.Sub(g.born))
	g.window.advance(now)
}

// Enter lets a write pass, or else queues it. Either way it must Leave.
func (g *Gate) Enter(t *Ticket, now time.Time) (passes bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.tryEnter(t, now) {
		return true
	}
	if t.state.Store(waits); t.Owner == nil {
		t.settled = make(chan struct{})
	}
	g.queue.Push(t.Caller, t.Cost, t)
	if g.waiting.Add(1); g.window.habit.size() > g.window.underWay { // its credit grows though nothing leaves
		g.settle(g.admit(nil, now))
	}
	return false
}

// Await is Enter for a write with no Owner. It returns once that has passed or been dropped, or ctx has ended.
func (g *Gate) Await(ctx context.Context, t *Ticket) (passes bool) {
	if g.Enter(t, time.Now()) {
		return true
	}
	select {
	case <-t.settled:
	case <-ctx.Done():
	}
	return !g.Withdraw(t)
}

// Withdraw drops t unless it has passed, and reports whether it is dropped.
func (g *Gate) Withdraw(t *Ticket) bool {
	if t.state.Load() == waits {
		g.mu.Lock()
		defer g.mu.Unlock()
		t.state.CompareAndSwap(waits, dropped) // it stays in the queue until its turn, or the next look
	}
	return t.Dropped()
}

// Leave is called when writes have been answered, or else given up. It does nothing for one that is not under way.
func (g *Gate) Leave(answered bool, tickets ...*Ticket) {
	now := time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.window.advance(now)
	for _, t := range tickets {
		if t.share == nil {
			continue
		}
		g.release(t, t.Cost)
		g.silence.noteLeft(answered, now)
		if t.share = nil; answered {
			g.window.noteAnswer(t, now)
			g.overload.answered++
		}
	}
	g.settle(g.admit(nil, now))
}

func (g *Gate) pass(t *Ticket, share *fair.Share[*Ticket], now time.Time) {
	t.lone = g.window.underWay < probeCost
	t.share, t.passedAt, t.counted = share, now, g.window.enter(t.Cost, share.GroupHeld())
	share.Hold(t.Cost, t.counted)
	t.older, t.newer = g.counted.older, &g.counted
	t.older.newer, t.newer.older = t, t
	g.silence.notePassed(now)
	t.state.Store(passed)
}

// release ends t's part in the window, and takes so much off what its caller holds.
func (g *Gate) release(t *Ticket, own int64) {
	g.queue.Release(t.share, own, t.counted)
	if t.counted > 0 {
		g.window.underWay -= t.counted
		t.older.newer, t.newer.older = t.newer, t.older
		t.counted, t.older, t.newer = 0, nil, nil
	}
}

// releaseStuck sees to writes that wait for something of their own, such as a value or the backlog. They keep no other caller waiting.
func (g *Gate) releaseStuck(now time.Time) {
	for t := g.counted.newer; t != &g.counted && now.Sub(t.passedAt) > stuckFactor*g.window.expected(); t = g.counted.newer {
		g.release(t, 0)
	}
}

// admit lets in what there is room for, and appends that to settled.
func (g *Gate) admit(settled []*Ticket, now time.Time) []*Ticket {
	for g.queue.Len() > 0 && g.window.limit().Held > 0 {
		t, share := g.queue.Pop(g.window.limit(), g.overload.isCrowded())
		switch {
		case share == nil:
			return settled
		case t.Dropped():
		case g.isHopeless(t, now, g.window.expected()):
			settled = g.expire(settled, t)
		default:
			g.pass(t, share, now)
			g.stats.Waited += t.Waited()
			settled = append(settled, t)
		}
	}
	return settled
}

// isInVain reports whether t would be late if it took so much longer. It is given half its time in any case.
func (t *Ticket) isInVain(now time.Time, more time.Duration) bool {
	return t.IsLate(now.Sub(t.enteredAt) + min(more, t.Left/2))
}

func (g *Gate) expire(settled []*Ticket, t *Ticket) []*Ticket {
	g.stats.Expired++
	t.state.Store(dropped)
	return append(settled, t)
}

// settle tells the owners of tickets that have just left the queue.
func (g *Gate) settle(tickets []*Ticket) {
	if n := int64(g.queue.Len()); g.waiting.Load() != n {
		g.waiting.Store(n)
	}
	owned := tickets[:0]
	for _, t := range tickets {
		if t.Owner == nil {
			close(t.settled)
		} else {
			owned = append(owned, t)
		}
	}
	if len(owned) > 0 {
		go g.options.Settled(owned)
	}
}

// Tend drops what has waited in vain, and judges whether there is an overload, until ctx ends.
func (g *Gate) Tend(ctx context.Context, logger *slog.Logger) {
	g.mu.Lock()
	g.lookedAt = time.Now()
	g.mu.Unlock()
	for was, pause := g.Stats(), lookInterval; wait.Sleep(ctx, pause) == nil; {
		g.look(g.options.State())
		is := g.Stats()
		switch {
		case is.Overloaded && !was.Overloaded:
			logger.Warn("writes come faster than they can be served, so some are refused", "waiting", is.Waiting)
		case was.Overloaded && !is.Overloaded:
			logger.Info("no more writes are refused for overload")
		}
		if pause = lookInterval; is == was && is.Waiting == 0 {
			pause = wait.OnBeat(pause)
		}
		was = is
	}
}

func (g *Gate) look(state GateState) {
	now := time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.window.open, g.mixedElsewhere = state.Voterless, state.Mixed
	stalled := g.hasStalled(now)
	g.advance(now)
	g.window.look(g.queue.Len() > 0)
	g.releaseStuck(now)
	var settled []*Ticket
	// Whatever could not be answered before its deadline goes now, since the next look would be too late to say so.
	ahead := lookInterval + g.window.expected()
	g.queue.Remove(func(t **Ticket) bool {
		if !(*t).Dropped() && g.isHopeless(*t, now, ahead) {
			settled = g.expire(settled, *t)
		}
		return (*t).Dropped()
	})
	limit := g.overload.judge(g.queue.Len(), g.stats, state.Stopped || stalled || g.window.isOpening())
	if g.limit.Store(int64(limit)); g.queue.Len() > limit {
		g.queue.Trim(limit, func(t **Ticket) bool {
			if !(*t).Insists {
				g.stats.Refused++
				(*t).state.Store(dropped)
				settled = append(settled, *t)
			}
			return (*t).Dropped()
		})
	}
	g.queue.Reconsider()
	g.settle(g.admit(settled, now))
}

// hasStalled reports, at a look, whether there has just been a long silence, or this process has not run. In an overload that changes nothing.
func (g *Gate) hasStalled(now time.Time) bool {
	last := g.lookedAt
	g.lookedAt = now
	return g.limit.Load() == waitingMax && (now.Sub(last) >= stallMin || g.silence.longestSince(last.Add(-stallMin), now) >= stallMin)
}

// Stats returns g's.
func (g *Gate) Stats() GateStats {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.stats
	s.Waiting, s.Overloaded, s.Window = g.queue.Len(), g.limit.Load() < waitingMax, g.window.size()
	return s
}
