package admission

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A Level is a class of work with its own queue and its own number of seats, so that no class waits for
// another. A piece of work holds seats while it runs. The terms are those of Kubernetes' API priority and
// fairness.
//
// The unit of cost is one small put, or about 3 µs of a core. At the first three levels, work takes a seat
// for each unit of its cost while it is on its way through the leader. At the other levels it takes one seat,
// which stands for a core.
type Level int

// The levels.
const (
	Renewals Level = iota // of key leases, which must not expire because writes are held up
	CheapWrites
	CostlyWrites
	CostlyReads
	Receiving       // reading from a busy connection, and decoding a large request
	Unauthenticated // work for a caller that is not yet known: TLS, passwords, and an anonymous caller's decoding
	levels
)

var levelNames = [levels]string{"renewals", "cheap_writes", "costly_writes", "costly_reads", "receiving", "unproven"}

func (l Level) String() string { return levelNames[l] }

const (
	// leaderSeats is about a tenth of a second of a leader's time, and is what Renewals get. CheapWrites get
	// twice that, to keep a leader busy that commits through the bucket. CostlyWrites get half, since every
	// other write waits behind them.
	leaderSeats = 32 << 10
	// A read that waits for the disk or the bucket holds a seat but uses no core. So while half the cores are
	// idle, CostlyReads gives out extra seats, one at a time. Before each it waits extraSeatPause for every
	// read that is running. The wait grows because all those reads may wake together. In ten seconds it
	// admits about 140.
	extraSeatPause = time.Millisecond

	// A process is congested when more goroutines wait to run than runnableMin plus runnablePerCore for each
	// core. A goroutine that the network wakes, such as the one that hears from the leader, runs only after
	// all of those. See journal/157-the-run-queue.md.
	runnableMin, runnablePerCore = 32, 4
	// While the process is congested, Pace checks the load every paceInterval, for at most paceMax. The bound
	// keeps other work from starving the connections.
	paceInterval, paceMax = 500 * time.Microsecond, 10 * time.Millisecond
	// Connections that have shown no credentials may together cause anonymousCostPerCore units of cost a
	// second for each core, which is a tenth of the core. The burst is enough for a thousand sign-ins.
	anonymousCostPerCore, anonymousCostBurst = 32 << 10, 10_000
)

type level struct {
	seats  int64
	byCost bool
	load   func() Load // is nil unless the level may have extra seats

	used, waiting atomic.Int64

	mu      sync.Mutex // guards what follows, and changes to waiting
	root    flow
	probing bool // a timer will call probe
}

func (c *Controller) openLevels(cores int64) {
	half := max(cores/2, 1)
	for l, seats := range [levels]int64{leaderSeats, 2 * leaderSeats, leaderSeats / 2, half, max(half, 2), half} {
		c.levels[l] = level{seats: seats, byCost: Level(l) <= CostlyWrites, root: flow{children: map[any]*flow{}}}
	}
	c.levels[CostlyReads].load = c.config.Load
	c.anonymousRate = rate.NewLimiter(rate.Limit(anonymousCostPerCore*cores), anonymousCostBurst)
}

// A Seat is the right to do one piece of work.
type Seat struct {
	level  *level
	seats  int64
	waiter *flow // is nil if there was no wait
}

// Enter waits for a seat at a level, for work of the given cost. It fails only if ctx ends. Otherwise the
// caller must Leave. If the level has room, Enter takes no lock and allocates nothing.
func (c *Client) Enter(ctx context.Context, at Level, cost int64) (Seat, error) {
	l := &c.controller.levels[at]
	seat := Seat{level: l, seats: 1}
	if l.byCost {
		seat.seats = min(cost, l.seats/2) // so that no single request fills the level
	}
	if l.waiting.Load() == 0 && l.take(seat.seats) {
		return seat, nil
	}
	path := []any{c}
	for _, part := range c.controller.config.CallerOf(ctx) {
		path = append(path, part)
	}
	seat.waiter = &flow{cost: cost, seats: seat.seats, seated: make(chan struct{})}
	return seat, l.await(ctx, path, seat.waiter)
}

// Refund reports that the work cost that much less than Enter was told, so that the client's next request is
// served sooner.
func (s Seat) Refund(cost int64) {
	if s.waiter != nil {
		s.level.mu.Lock()
		defer s.level.mu.Unlock()
		s.waiter.charge(-cost)
	}
}

// Leave gives the seat to whoever is next.
func (s Seat) Leave() {
	s.level.used.Add(-s.seats)
	if s.level.waiting.Load() > 0 {
		s.level.mu.Lock()
		defer s.level.mu.Unlock()
		s.level.dispatch()
	}
}

// Do runs f in a seat.
func (c *Client) Do(ctx context.Context, at Level, cost int64, f func() error) error {
	seat, err := c.Enter(ctx, at, cost)
	if err != nil {
		return err
	}
	defer seat.Leave()
	return f()
}

// Pace slows down a goroutine that keeps making other goroutines runnable, such as the reader of a busy
// connection. cost is that of the work which it has started since its last call. Pace returns when it is the
// client's turn and the process is not congested, which is usually at once.
func (c *Client) Pace(ctx context.Context, cost int64) {
	// Both waits fail only if ctx has ended, which the caller will notice.
	if c.Anonymous() {
		_ = c.controller.anonymousRate.WaitN(ctx, int(min(cost, anonymousCostBurst)))
	}
	_ = c.Do(ctx, Receiving, cost, func() error {
		runtime.Gosched()
		for waited := time.Duration(0); waited < paceMax && c.controller.config.Load().congested(); waited += paceInterval {
			time.Sleep(paceInterval)
		}
		return nil
	})
}

// take takes n seats if at least one is free. It may overshoot, so that a costly request never holds up the
// queue while it waits for enough seats.
func (l *level) take(n int64) bool {
	for used := l.used.Load(); used < l.seats; used = l.used.Load() {
		if l.used.CompareAndSwap(used, used+n) {
			return true
		}
	}
	return false
}

func (l *level) await(ctx context.Context, path []any, waiter *flow) error {
	l.mu.Lock()
	l.waiting.Add(1) // a Leave that misses this has freed its seats already, and dispatch will see them
	l.root.add(path, waiter)
	l.dispatch()
	l.mu.Unlock()
	select {
	case <-waiter.seated:
		return nil
	case <-ctx.Done():
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-waiter.seated:
		return nil
	default:
		waiter.remove()
		l.waiting.Add(-1)
		return ctx.Err()
	}
}

// dispatch gives free seats to waiters. The caller holds l.mu, as it does for seatNext.
func (l *level) dispatch() {
	for l.waiting.Load() > 0 && l.used.Load() < l.seats {
		l.seatNext()
	}
	if l.waiting.Load() > 0 && l.load != nil && !l.probing {
		l.probing = true
		time.AfterFunc(time.Duration(l.used.Load())*extraSeatPause, l.probe)
	}
}

func (l *level) seatNext() {
	waiter := l.root.next()
	l.used.Add(waiter.seats)
	l.waiting.Add(-1)
	close(waiter.seated)
}

// probe gives out an extra seat if there are cores to spare.
func (l *level) probe() {
	load := l.load()
	l.mu.Lock()
	defer l.mu.Unlock()
	if others := load.Running + load.Runnable - 1; l.waiting.Load() > 0 && 2*others < load.Cores {
		l.seatNext()
	}
	l.probing = false
	l.dispatch()
}

// A LevelUsage is the state of one Level.
type LevelUsage struct{ Seats, Used, Waiting int64 }

// Levels returns the state of each level, by Level.
func (c *Controller) Levels() []LevelUsage {
	all := make([]LevelUsage, levels)
	for i := range all {
		l := &c.levels[i]
		all[i] = LevelUsage{l.seats, l.used.Load(), l.waiting.Load()}
	}
	return all
}

// A Load counts the goroutines that are running, those that are waiting to run, and the cores that they may
// use.
type Load struct{ Running, Runnable, Cores uint64 }

func (l Load) congested() bool { return l.Runnable > runnableMin+runnablePerCore*l.Cores }

func schedulerLoad() Load {
	samples := []metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/gomaxprocs:threads"},
	}
	metrics.Read(samples)
	return Load{samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()}
}
