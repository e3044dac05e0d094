// Package throttle holds prefixes and users to the rates that an operator has set, and reports on all limits.
//
// A call waits at the node that its client asked, before it has cost the cluster anything. Each node keeps an
// account of each whole rate, and tells the others what it has spent, so that a rate holds for the cluster.
package throttle

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/kv/limit"
)

// A Throttle is one node's accounts.
type Throttle struct {
	began  time.Time
	source atomic.Pointer[Source]
	rates  atomic.Pointer[Rates]
	update sync.Mutex    // is held while rates is replaced
	spent  chan struct{} // says that there is something to tell
	counts [limit.Measures]struct{ slowed, refused atomic.Int64 }
}

// New returns a Throttle that has no limits until it is told to Follow them.
func New() *Throttle {
	t := &Throttle{began: time.Now(), spent: make(chan struct{}, 1)}
	t.Follow(Source{Limits: func() *limit.Set { return nil }})
	t.rates.Store(new(Rates))
	return t
}

// A Source is where a node's limits come from.
type Source struct {
	// Limits returns the present ones. It is asked for every call.
	Limits func() *limit.Set
	// IsLeaderless reports whether the node may never hear that a limit has ended.
	IsLeaderless func() bool
}

// Follow says where to find the limits.
func (t *Throttle) Follow(s Source) { t.source.Store(&s) }

func (t *Throttle) now() float64 { return time.Since(t.began).Seconds() }

// Rates are the accounts of one set of limits.
type Rates struct {
	set     *limit.Set
	byPlace [][limit.Measures]*bucket
	byKey   map[key]*bucket
	// OnWrites and OnReads say whether any rate limits those.
	OnWrites, OnReads bool
}

// Rates returns the accounts of the present limits.
func (t *Throttle) Rates() *Rates {
	limits := t.source.Load().Limits
	if r := t.rates.Load(); r.set == limits() {
		return r
	}
	t.update.Lock()
	defer t.update.Unlock()
	old, set := t.rates.Load(), limits()
	if old.set == set {
		return old
	}
	r := &Rates{set: set, byPlace: make([][limit.Measures]*bucket, len(set.All())), byKey: map[key]*bucket{}}
	for place, l := range set.All() {
		for m := limit.Writes; m < limit.Measures; m++ {
			if l.Bounds[m].Amount == 0 {
				continue
			}
			b := old.byKey[key{l.Subject, m}]
			if b == nil {
				b = &bucket{key: key{l.Subject, m}, throttle: t, turn: make(chan struct{}, 1)}
			}
			b.setBound(l.Bounds[m])
			r.byPlace[place][m], r.byKey[b.key] = b, b
			r.OnWrites, r.OnReads = r.OnWrites || m != limit.ReadBytes, r.OnReads || m == limit.ReadBytes
		}
	}
	for k, b := range old.byKey {
		if r.byKey[k] == nil {
			b.setBound(limit.Bound{})
		}
	}
	t.rates.Store(r)
	return r
}

// A Demand is what one call takes of each rate that it falls under.
type Demand []charge

type charge struct {
	*bucket
	amount int64
}

func (d Demand) with(b *bucket, amount int64) Demand {
	if b == nil {
		return d
	}
	for i := range d {
		if d[i].bucket == b {
			d[i].amount += amount
			return d
		}
	}
	return append(d, charge{b, amount})
}

// Or returns the larger of d and other for each rate. It may modify d.
func (d Demand) Or(other Demand) Demand {
	for _, c := range other {
		if i := slices.IndexFunc(d, func(own charge) bool { return own.bucket == c.bucket }); i >= 0 {
			d[i].amount = max(d[i].amount, c.amount)
		} else {
			d = append(d, c)
		}
	}
	return d
}

// Write adds a write of so many bytes to d. The key is nil for one that has none, and the user empty.
func (r *Rates) Write(d Demand, user string, key []byte, bytes int) Demand {
	if place, found := r.set.Find(limit.Subject{IsUser: true, Name: user}); found {
		d = d.with(r.byPlace[place][limit.Writes], 1).with(r.byPlace[place][limit.WrittenBytes], int64(bytes))
	}
	if key != nil {
		for place := range r.set.Covering(key) {
			d = d.with(r.byPlace[place][limit.Writes], 1).with(r.byPlace[place][limit.WrittenBytes], int64(bytes))
		}
	}
	return d
}

// Read adds so many bytes of one of etcd's ranges to d. They count for a prefix only if the whole range is
// under it. So whoever reads all tenants' keys is not slowed for the sake of one.
func (r *Rates) Read(d Demand, user string, key, end []byte, bytes int) Demand {
	if place, found := r.set.Find(limit.Subject{IsUser: true, Name: user}); found {
		d = d.with(r.byPlace[place][limit.ReadBytes], int64(bytes))
	}
	for place := range r.set.Covering(key) {
		if b := r.byPlace[place][limit.ReadBytes]; b != nil && r.set.All()[place].Holds(end) {
			d = d.with(b, int64(bytes))
		}
	}
	return d
}

// MayGo reports whether the call need not wait.
func (d Demand) MayGo() bool {
	if len(d) == 0 {
		return true
	}
	now := d[0].throttle.now()
	return !slices.ContainsFunc(d, func(c charge) bool { return !c.isOpen(now) })
}

// Pay spends d.
func (d Demand) Pay() {
	if len(d) == 0 {
		return
	}
	now := d[0].throttle.now()
	for _, c := range d {
		if c.amount > 0 {
			c.pay(c.amount, now)
		}
	}
}

// TryPay spends d, and reports true, if the call need not wait.
func (d Demand) TryPay() bool {
	if len(d) == 0 {
		return true
	}
	d[0].trying.Lock()
	defer d[0].trying.Unlock()
	mayGo := d.MayGo()
	if mayGo {
		d.Pay()
	}
	return mayGo
}

// debtSecondsMax is how far what could not be held back may put a rate behind. A call waits no longer than that.
const debtSecondsMax = 5

// PayRest spends what d, which can no longer wait, takes beyond what was paid for it. A rate that is far
// behind is spared, so that calls which were under way together cannot shut the others out.
func (d Demand) PayRest(paid Demand) {
	for _, c := range paid {
		d = d.with(c.bucket, -c.amount)
	}
	slices.DeleteFunc(d, func(c charge) bool { return c.isBehindBy(debtSecondsMax) }).Pay()
}

func (c charge) bytes() int64 {
	if c.measure == limit.WrittenBytes {
		return c.amount
	}
	return 0
}

// A Manner is how a call waits.
type Manner int

// The manners.
const (
	// AsCall is refused if too many wait.
	AsCall Manner = iota
	// InTurn is AsCall for a read that learns its cost only afterwards. It always takes a turn, or any number could begin before the first had paid.
	InTurn
	// AsStream is never refused.
	AsStream
	// NotAtAll is refused in place of waiting.
	NotAtAll
)

// turnMax is how long a call that is slow by itself may keep others behind it.
const turnMax = time.Second

// Await returns once the call may go, and fails with Exceeded if ctx ends first. Those behind it wait until it has called paid.
func (d Demand) Await(ctx context.Context, how Manner) (paid func(), _ error) {
	paid = func() {}
	for i, c := range d {
		open := c.isOpen(c.throttle.now())
		if open && (how != InTurn || i > 0) {
			continue
		}
		paid() // or this rate would hold up callers that only share the last
		if how == NotAtAll || !c.join(c.bytes(), how != AsStream) {
			return nil, c.exceeded()
		}
		if !open {
			c.throttle.counts[c.measure].slowed.Add(1)
		}
		if c.await(ctx) != nil {
			c.leave(c.bytes())
			return nil, c.exceeded()
		}
		endTurn := func() {
			<-c.turn
			c.leave(c.bytes())
		}
		overdue := time.AfterFunc(turnMax, endTurn)
		paid = func() {
			if overdue.Stop() {
				endTurn()
			}
		}
	}
	return paid, nil
}
