// Package quota counts what clients hold of a node, and refuses them more than
// its limits. A client is a user or, where there are none, an address. One client
// may have three quarters of each limit. The last quarter is given out ever more
// sparingly, so that it takes over a hundred greedy clients to shut a modest one out.
package quota

import (
	"cmp"
	"errors"
	"fmt"
	"net"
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

const (
	// allowanceMin is what any client may hold while the node has room. It matters only under very low limits.
	allowanceMin = 8
	// oneValueBytes lets a client that holds little read any one key while the node has room.
	oneValueBytes = 2 << 20
)

var words = [resources]struct{ noun, flag string }{
	Connections: {"connections", "max-connections"},
	Streams:     {"streams and calls", "max-streams"},
	Watches:     {"watches", "max-watches"},
	Bytes:       {"bytes in flight", "max-inflight-bytes"},
}

// Flag returns the name of the flag that sets r's limit.
func (r Resource) Flag() string { return words[r].flag }

func (r Resource) String() string { return words[r].noun }

// ErrShare is in the refusal of a client that has its three quarters, whatever others hold.
var ErrShare = errors.New("three quarters")

// ErrAnonymous is in each refusal of an anonymous account.
var ErrAnonymous = errors.New("without valid credentials")

// A Ledger is the accounts of one node. It is safe for concurrent use.
type Ledger struct {
	limits    Limits
	anonymous bool
	held      [resources]atomic.Int64
	refused   [resources]atomic.Int64
	queues    queues

	overdrafts atomic.Int64 // bytes: see Room

	users sync.Map // of *Account, by name

	mu        sync.Mutex // guards addresses, and their references
	addresses map[string]*Account
}

// An Account is what one client holds.
type Account struct {
	ledger     *Ledger
	address    string // is empty for a user
	user       string
	references int
	held       [resources]atomic.Int64
	queues     queues
	responses  responses
}

func (l *Ledger) newAccount(address string) *Account {
	return &Account{ledger: l, address: address, queues: l.queues.halved()}
}

// NewLedger returns a ledger in which nothing is held.
func NewLedger(limits Limits) *Ledger {
	for r := range limits {
		limits[r] = cmp.Or(limits[r], Defaults[r])
	}
	return &Ledger{limits: limits, queues: newQueues(), addresses: map[string]*Account{}}
}

// NewAnonymousLedger is NewLedger for calls that ought to have credentials, and have none.
func NewAnonymousLedger(limits Limits) *Ledger {
	l := NewLedger(limits)
	l.anonymous = true
	return l
}

// A Usage is the state of one limit.
type Usage struct{ Held, Limit, Refusals int64 }

// Usage returns the state of each limit, by Resource.
func (l *Ledger) Usage() []Usage {
	all := make([]Usage, resources)
	for r := range all {
		all[r] = Usage{l.held[r].Load(), l.limits[r], l.refused[r].Load()}
	}
	all[Bytes].Held += l.overdrafts.Load()
	return all
}

// AddressOf returns the address that a client at ip is known by. One machine can
// use any address of its IPv6 network, so those count as one.
func AddressOf(ip net.IP) string {
	if ip.To4() == nil {
		ip = ip.Mask(net.CIDRMask(64, 128))
	}
	return ip.String()
}

// Open returns the account of an address. The caller must Close it.
func (l *Ledger) Open(address string) *Account {
	l.mu.Lock()
	defer l.mu.Unlock()
	a := l.addresses[address]
	if a == nil {
		a = l.newAccount(address)
		l.addresses[address] = a
	}
	a.references++
	return a
}

// Close undoes Open. What the account still holds can be released afterwards.
func (a *Account) Close() {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	if a.references--; a.references == 0 {
		delete(a.ledger.addresses, a.address)
	}
}

// User returns the account of a user who has proved their name. It is never closed.
func (l *Ledger) User(name string) *Account {
	a, known := l.users.Load(name)
	if !known {
		fresh := l.newAccount("")
		fresh.user = name
		a, _ = l.users.LoadOrStore(name, fresh)
	}
	return a.(*Account)
}

// User returns the name of a's user, or nothing if a is an address's.
func (a *Account) User() string { return a.user }

// Anonymous reports whether a belongs to an anonymous ledger.
func (a *Account) Anonymous() bool { return a.ledger.anonymous }

// Take adds n to what a holds, unless a limit has been reached. The last to be
// let in may overshoot it, so nothing is too large ever to be let in.
func (a *Account) Take(r Resource, n int64) error { return a.take(r, n, n) }

// TakeMore is Take for something that comes in parts, of which taken is held already.
// While the node holds nothing else, no part is refused, unless a is anonymous: such an
// account may have a ledger to itself.
func (a *Account) TakeMore(r Resource, n, taken int64) error {
	if taken > 0 && !a.Anonymous() && a.ledger.held[r].Load() == taken {
		return a.take(r, n, n+taken)
	}
	return a.take(r, n, n)
}

// Reserve is Take for amounts that have no bound of their own: all of n must fit.
func (a *Account) Reserve(r Resource, n int64) error { return a.take(r, n, 1) }

func (a *Account) take(r Resource, n, leeway int64) error {
	err := a.check(r, a.held[r].Add(n), a.ledger.held[r].Add(n), n, leeway)
	if err == nil {
		return nil
	}
	a.Release(r, n)
	a.ledger.refused[r].Add(1)
	if a.Anonymous() {
		return fmt.Errorf("too many %v %w, which get only a small part of --%s", r, ErrAnonymous, r.Flag())
	}
	return err
}

// check judges what a and all clients would hold with n more, of which leeway may be over a limit.
func (a *Account) check(r Resource, own, all, n, leeway int64) error {
	limit := a.ledger.limits[r]
	quarter := limit / 4
	switch {
	case own-leeway >= limit-quarter && a.address == "":
		return fmt.Errorf("too many %v: one user may have %d on this node, %w of --%s", r, limit-quarter, ErrShare, r.Flag())
	case own-leeway >= limit-quarter:
		return fmt.Errorf("too many %v: one address may have %d on this node, %w of --%s", r, limit-quarter, ErrShare, r.Flag())
	case all-leeway >= limit:
		return fmt.Errorf("too many %v: this node allows %d (--%s)", r, limit, r.Flag())
	}
	// When a tenth of the last quarter is free, a client may hold a tenth of what is free.
	leeway = max(leeway, min(n, oneValueBytes))
	free := limit - (all - leeway)
	if free > quarter || float64(own-leeway) < max(float64(free)*float64(free)/float64(quarter), allowanceMin) {
		return nil
	}
	return fmt.Errorf("too many %v: this node allows %d (--%s), and keeps what is left for clients that hold less", r, limit, r.Flag())
}

// Refuse counts a refusal of something that is larger than a's share, and returns it.
func (a *Account) Refuse(r Resource) error {
	a.ledger.refused[r].Add(1)
	return a.check(r, a.Share(r), 0, 0, 0)
}

// HasRoom reports whether all of n would fit just now.
func (a *Account) HasRoom(r Resource, n int64) bool {
	return a.check(r, a.held[r].Load()+n, a.ledger.held[r].Load()+n, 1, 1) == nil
}

// CheckHeadroom refuses something that can end only by another of a's calls, unless a could still hold an eighth more.
func (a *Account) CheckHeadroom(r Resource) error {
	own := a.held[r].Load()
	more := own/8 + 1
	if err := a.check(r, own+more, a.ledger.held[r].Load()+more, 1, 1); err != nil {
		a.ledger.refused[r].Add(1)
		return fmt.Errorf("%w, and calls that wait must leave some room", err)
	}
	return nil
}

// Force is Take for what it is too late to refuse.
func (a *Account) Force(r Resource, n int64) {
	first, second := &a.held[r], &a.ledger.held[r]
	if n < 0 { // or what a has given back would for a moment seem to be another client's
		first, second = second, first
	}
	first.Add(n)
	second.Add(n)
}

// Release gives back what was taken.
func (a *Account) Release(r Resource, n int64) { a.Force(r, -n) }
