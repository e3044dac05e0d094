// Package quota counts what clients hold of a node, and refuses them more than
// its limits. One client, which is to say one address, may have three quarters
// of each, so that whatever it does leaves room for the others.
package quota

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
)

// A Resource is something that a node has only so much of.
type Resource int

// The resources.
const (
	Connections Resource = iota
	Streams              // gRPC calls in progress, of any kind
	Watches
	Bytes // of requests being served, and of responses being sent
	resources
)

// Limits are a node's. A zero takes its default.
type Limits [resources]int64

// Defaults leave one address room for a whole fleet that comes through a proxy.
var Defaults = Limits{Connections: 100_000, Streams: 1_000_000, Watches: 2_000_000, Bytes: 2 << 30}

var words = [resources]struct{ noun, flag string }{
	Connections: {"connections", "max-connections"},
	Streams:     {"streams and calls", "max-streams"},
	Watches:     {"watches", "max-watches"},
	Bytes:       {"bytes in flight", "max-inflight-bytes"},
}

// Flag returns the name of the flag that sets r's limit.
func (r Resource) Flag() string { return words[r].flag }

func (r Resource) String() string { return words[r].noun }

// A Ledger is the accounts of one node. It is safe for concurrent use.
type Ledger struct {
	limits  Limits
	held    [resources]atomic.Int64
	refused [resources]atomic.Int64
	cores   chan struct{} // a token for each call to Compute that is running

	mu       sync.Mutex // guards accounts, and their references
	accounts map[string]*Account
}

// An Account is what one client holds.
type Account struct {
	ledger     *Ledger
	address    string
	references int
	held       [resources]atomic.Int64
	turns      chan struct{} // a token for each that is running, or in line for a core
}

// NewLedger returns a ledger in which nothing is held.
func NewLedger(limits Limits) *Ledger {
	for r := range limits {
		limits[r] = cmp.Or(limits[r], Defaults[r])
	}
	return &Ledger{limits: limits, cores: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)), accounts: map[string]*Account{}}
}

// A Usage is the state of one limit.
type Usage struct{ Held, Limit, Refusals int64 }

// Usage returns the state of each limit, by Resource.
func (l *Ledger) Usage() []Usage {
	all := make([]Usage, resources)
	for r := range all {
		all[r] = Usage{l.held[r].Load(), l.limits[r], l.refused[r].Load()}
	}
	return all
}

// Open returns the account of an address. The caller must Close it.
func (l *Ledger) Open(address string) *Account {
	l.mu.Lock()
	defer l.mu.Unlock()
	a := l.accounts[address]
	if a == nil {
		a = &Account{ledger: l, address: address, turns: make(chan struct{}, cap(l.cores))}
		l.accounts[address] = a
	}
	a.references++
	return a
}

// Close undoes Open. What the account still holds can be released afterwards.
func (a *Account) Close() {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	if a.references--; a.references == 0 {
		delete(a.ledger.accounts, a.address)
	}
}

// Take adds n to what a holds, unless a limit has been reached. The last to be
// let in may overshoot it, so nothing is too large ever to be let in.
func (a *Account) Take(r Resource, n int64) error { return a.take(r, n, n) }

// Reserve is Take for amounts that have no bound of their own: all of n must fit.
func (a *Account) Reserve(r Resource, n int64) error { return a.take(r, n, 1) }

func (a *Account) take(r Resource, n, leeway int64) error {
	own, all := a.held[r].Add(n)-leeway, a.ledger.held[r].Add(n)-leeway
	limit := a.ledger.limits[r]
	share := limit - limit/4
	if own < share && all < limit {
		return nil
	}
	a.Release(r, n)
	a.ledger.refused[r].Add(1)
	if own >= share {
		return fmt.Errorf("too many %v: one address may have %d on this node, three quarters of --%s", r, share, r.Flag())
	}
	return fmt.Errorf("too many %v: this node allows %d (--%s)", r, limit, r.Flag())
}

// Force is Take for what it is too late to refuse.
func (a *Account) Force(r Resource, n int64) {
	a.held[r].Add(n)
	a.ledger.held[r].Add(n)
}

// Compute runs f, which keeps a core busy for long. Such work gets half the cores,
// and a client with much of it waits behind its own before it waits behind others'.
func (a *Account) Compute(ctx context.Context, f func() error) error {
	for _, line := range [...]chan struct{}{a.turns, a.ledger.cores} {
		select {
		case line <- struct{}{}:
			defer func() { <-line }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return f()
}

// Release gives back what was taken.
func (a *Account) Release(r Resource, n int64) { a.Force(r, -n) }
