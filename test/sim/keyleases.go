package sim

import (
	"fmt"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/replica"
)

// A keyLease must last for its time to live from when its last renewal was sent,
// unless it is revoked. Its keys go with it. Ids count from 1.
type keyLease struct {
	id       int64
	ttl      time.Duration
	margin   time.Duration // that its renewals ask for
	alive    bool          // in the newest state of the history
	granted  bool
	toldGone bool
	promised time.Duration
	renewed  time.Duration // the same, by answers that were not pending
	expired  time.Duration // when it did, or 0
}

// drawKeyLease returns none, or one of the newest few, which may be gone already
// or not granted yet.
func (w *world) drawKeyLease() int64 {
	if len(w.keyLeases) == 0 || w.chance(0.5) {
		return 0
	}
	return int64(max(1, len(w.keyLeases)-pick(w.dice, 0, 0, 1, 2)))
}

// tendKeyLease renews the newest key lease. Now and then it leaves that one to
// expire and asks for another, or revokes or renews an older one.
func (p *process) tendKeyLease() {
	w := p.w
	switch id := w.drawKeyLease(); {
	case id != 0 && w.chance(0.2):
		p.write(w.begin(&write{revokes: id, expects: -1}, true), w.patience())
	case len(w.keyLeases) == 0 || w.chance(0.2):
		if l := p.grantKeyLease(w.patience()); l.id%4 == 0 {
			l.margin = store.LeaseMarginMillisMax * ms
		}
	case id != 0: // perhaps just as it expires
		p.renewKeyLease(w.keyLeases[id-1], w.patience())
	default:
		p.renewKeyLease(w.keyLeases[len(w.keyLeases)-1], w.patience())
	}
}

func (p *process) grantKeyLease(timeout time.Duration) *keyLease {
	return p.grantKeyLeaseOf(store.LeaseTTLMin*second, timeout)
}

func (p *process) grantKeyLeaseOf(ttl, timeout time.Duration) *keyLease {
	w, began := p.w, p.w.now
	l := &keyLease{id: int64(len(w.keyLeases) + 1), ttl: ttl}
	w.keyLeases = append(w.keyLeases, l)
	grant := store.Command{Kind: store.KindGrant, Lease: l.id, TTL: int64(ttl / second)}
	p.submit(replica.NewWrite(store.Proposal{Command: grant}), timeout, func(v store.Result, err error) {
		if err == nil && v.Refusal == store.Accepted {
			w.promiseWhole(l, began, ttl)
		}
	})
	return l
}

func renewal(id int64, margin time.Duration) *replica.Call {
	return replica.NewWrite(store.Proposal{Command: store.Command{
		Kind: store.KindRenew, Renewals: []store.Renewal{{Leases: []int64{id}}}, Margin: margin.Milliseconds(),
	}})
}

// renewKeyLease asks again while the renewal is pending, as the API does. That may pass on what the lease has left meanwhile.
func (p *process) renewKeyLease(l *keyLease, timeout time.Duration) {
	w, began, confirmedBefore, goneBefore := p.w, p.w.now, l.promised != 0, l.toldGone
	p.submit(renewal(l.id, l.margin), timeout, func(v store.Result, err error) {
		if err != nil || v.Refusal != store.Accepted {
			return
		}
		switch r := v.Leases[0]; {
		case r.Pending:
			if r.Expiry > v.Clock {
				w.promise(l, began, time.Duration(r.Expiry-v.Clock)*ms)
			}
			p.after(20*ms, func() {
				if left := began + timeout - w.now; left > 0 {
					p.renewKeyLease(l, left)
				}
			})
		case r.TTL != 0 && goneBefore:
			w.fail("%v renews key lease %d, which a client was told is gone", p.self, l.id)
		case r.TTL != 0:
			w.promiseWhole(l, began, l.ttl+l.margin)
		case confirmedBefore && l.alive:
			w.fail("%v is told that key lease %d is gone, and it is not", p.self, l.id)
		case confirmedBefore:
			l.toldGone = true
		}
	})
}

// promise notes that a grant or renewal, sent at some time, has been told that the lease lasts so long.
func (w *world) promise(l *keyLease, sent, lasts time.Duration) {
	l.promised = max(l.promised, sent+w.shortest(lasts))
	w.checkNotEarly(l)
}

// promiseWhole is promise for an answer that is not pending.
func (w *world) promiseWhole(l *keyLease, sent, lasts time.Duration) {
	l.renewed = max(l.renewed, sent+w.shortest(lasts))
	w.promise(l, sent, lasts)
}

// endedKeyLease follows the key leases through e, the newest entry of the
// history, and returns the one that it ends, if any.
func (w *world) endedKeyLease(e *entry.Entry) (ended *keyLease) {
	for _, l := range w.keyLeases {
		_, alive := w.newest().Lease(l.id)
		switch {
		case alive && !l.alive && l.granted:
			w.fail("%v brings key lease %d back", e.Position, l.id)
		case !alive && l.alive && ended != nil:
			w.fail("%v ends key leases %d and %d at one revision", e.Position, ended.id, l.id)
		case !alive && l.alive:
			ended = l
		}
		l.alive, l.granted = alive, l.granted || alive
	}
	return ended
}

func (w *world) checkNotEarly(l *keyLease) {
	if l.expired != 0 && l.expired < l.promised {
		w.fail("key lease %d expired %v early", l.id, l.promised-l.expired)
	}
}

// checkLeaseWasMissing requires a moment, since x began, at which the store was
// at revision and lacked the key lease that x needs.
func (w *world) checkLeaseWasMissing(x *write, revision int64) {
	for _, s := range w.states[x.seen.Index:] {
		if _, alive := s.Lease(x.needsLease()); !alive && s.Revision() == revision && x.needsLease() != 0 && w.compareHolds(x, s) {
			return
		}
	}
	w.fail("write %d was told that key lease %d was gone at revision %d, and it was not", x.number, x.needsLease(), revision)
}

// awaitExpiry requires the key leases that nobody renews any more to expire.
func (w *world) awaitExpiry() {
	abandoned := w.keyLeases[:max(0, len(w.keyLeases)-1)]
	w.await(mendLimit, func() string {
		for _, l := range abandoned {
			if l.alive {
				return fmt.Sprintf("key lease %d does not expire", l.id)
			}
		}
		return ""
	})
}
