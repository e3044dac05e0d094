package watch

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cairn-kv/cairn/internal/base/yield"
)

const (
	// hands is how many dealers a pass has. Each stream belongs to one of them.
	hands = 4
	// dealtMembersMin is the smallest pass that has dealers. With fewer members, a plan is too little work to share.
	dealtMembersMin = 512
	// dealtPlansMax is how far one dealer may be ahead of another.
	dealtPlansMax = 4
	// A dealer's parcel holds up to runsPerParcel times what a run of a group does, which is half a response.
	runsPerParcel = 4
)

// dealers carry out a large pass's plans side by side. Queueing an event mostly waits for memory, and one
// goroutine gets through only about two million a second: see journal/1011-dealing-side-by-side.md.
//
// Each dealer takes every plan, in order, and offers the events of its own streams. So a watcher still has one
// owner at a time. The dealers change nothing of the group, and the pass must settle them before it does.
// The zero value is ready.
type dealers struct {
	queues  [hands]chan *dealtPlan // nil while they are settled
	running sync.WaitGroup
	hands   [hands]dealer
	anyLeft atomic.Bool // a member has turned down an offer
}

// A dealtPlan goes back to matchLists when the last dealer has done with it.
type dealtPlan struct {
	*matchList
	dealers atomic.Int32
}

type dealer struct {
	parcels []dealtParcel // a member's is at inRun-1
	left    []*member     // are parked, but still in the group
}

type dealtParcel struct {
	addressedParcel
	bytes int64
}

// give takes over a plan that is not oversize. It waits while any dealer is far behind.
func (d *dealers) give(plan *matchList, parcelBytes int64, offer offerFunc) {
	dealt := &dealtPlan{matchList: plan}
	dealt.dealers.Store(hands)
	for hand := range uint8(hands) {
		if d.queues[hand] == nil {
			queue := make(chan *dealtPlan, dealtPlansMax)
			d.queues[hand] = queue
			d.running.Go(func() { d.serve(hand, queue, parcelBytes, offer) })
		}
		d.queues[hand] <- dealt
	}
}

func (d *dealers) serve(hand uint8, queue <-chan *dealtPlan, parcelBytes int64, offer offerFunc) {
	own := &d.hands[hand]
	for plan := range queue {
		if own.deal(plan.matchList, hand, parcelBytes, offer); len(own.left) > 0 {
			d.anyLeft.Store(true)
		}
		if plan.dealers.Add(-1) == 0 {
			plan.discard()
			matchLists.Put(plan.matchList)
		}
		yield.Yield()
	}
}

// settle waits until all plans are carried out, and takes the members that have left out of g.
func (d *dealers) settle(g *group) {
	if d.queues[0] == nil {
		return
	}
	for _, queue := range d.queues {
		close(queue)
	}
	d.running.Wait()
	clear(d.queues[:])
	for hand := range d.hands {
		for _, m := range d.hands[hand].left {
			g.remove(m)
		}
		d.hands[hand].left = nil
	}
	d.anyLeft.Store(false)
}

// deal offers each member of one hand all that a plan owes it, in as few parcels as their size allows.
func (d *dealer) deal(plan *matchList, hand uint8, parcelBytes int64, offer offerFunc) {
	debts := plan.debts
	for _, r := range plan.revisions {
		for _, debt := range debts[:r.debts] {
			if debt.hand != hand || debt.to.left {
				continue
			}
			p := d.parcelFor(debt.to)
			if p.last != r.revision {
				if p.bytes > 0 && p.bytes+r.bytes > parcelBytes && !d.offer(p, offer) {
					continue
				}
				if p.bytes == 0 {
					p.first = r.revision
				}
				p.last, p.bytes = r.revision, p.bytes+r.bytes
			}
			p.events = append(p.events, debt.event)
		}
		debts = debts[r.debts:]
	}
	for i := range d.parcels {
		p := &d.parcels[i]
		if p.to.inRun = 0; !p.to.left {
			d.offer(p, offer)
		}
		if p.to, p.last = nil, 0; cap(p.events) > owedKeptMax || i >= parcelsKeptMax && cap(p.events) > 1 {
			p.events = nil
		}
	}
	d.parcels = d.parcels[:0]
}

func (d *dealer) parcelFor(m *member) *dealtParcel {
	if m.inRun == 0 {
		d.parcels = slices.Grow(d.parcels, 1)[:len(d.parcels)+1]
		m.inRun = int32(len(d.parcels))
		d.parcels[m.inRun-1].to = m
	}
	return &d.parcels[m.inRun-1]
}

// offer empties p. A member that turns it down has had all before it, and is parked there.
func (d *dealer) offer(p *dealtParcel, offer offerFunc) (taken bool) {
	if m := p.to; offer(m.watcher, p.parcel) {
		taken = true
	} else {
		m.left, m.next, d.left = true, p.first, append(d.left, m)
		m.stream.park(m.watcher)
	}
	clear(p.events)
	p.events, p.bytes = p.events[:0], 0
	return taken
}
