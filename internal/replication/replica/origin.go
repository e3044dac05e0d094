package replica

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cairn-kv/cairn/internal/base/fair"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

const (
	// heldMax bounds the writes that wait for a leader. More are refused.
	// It is over half a second of a leader's work, which is what a failover may take.
	heldMax = 1 << 17
	// barriersMax bounds the reads' requests in flight. More reads share the next.
	barriersMax = 4
	// Writes may fill the stream to the leader with one part in queueShare of
	// WindowBytes. Acknowledgements wait behind them.
	queueShare = 8
	// However slow the link, one part in forwardMinShare of WindowBytes may be unanswered.
	forwardMinShare = 16
)

// forwarder is the client's half of a request. A call is held until there is a
// leader to take it, then sent, then answered, and done once this node has
// caught up with the answer.
type forwarder struct {
	serial uint64
	route  protocol.Route

	submitted      uint64
	held           fair.Line[*Call]
	heldOutOfOrder bool // a busy leader has handed back some of held
	heldUrgent     []*Call
	heldReads      []*Call // a new read joins one of these
	sent           map[uint64]*Call
	sentBytes      int64
	forwardBytes   int64 // the limit on sentBytes at a follower
	readsInFlight  int
	answered       []*Call
	finished       []*Call                   // see TakeFinished
	byID           map[store.RequestID]*Call // but for the unlisted: see callWith

	readsAt, urgentAt, writesAt protocol.MonoTime // when to try a busy leader again
	mixedUntil                  protocol.MonoTime
	sweepAt                     protocol.MonoTime
	due                         entry.Index // see behind.go
}

func newForwarder(self head.Member) forwarder {
	// A reply meant for an earlier process on this node must match no call.
	return forwarder{serial: uint64(self.Incarnation) >> 1, sent: map[uint64]*Call{}, byID: map[store.RequestID]*Call{}}
}

// TakeFinished returns the calls with owners that have been done since it was last called.
func (r *Replica) TakeFinished() (calls []*Call) {
	if len(r.finished) > 0 {
		calls = slices.Clone(r.finished)
		clear(r.finished)
		r.finished = r.finished[:0]
	}
	return calls
}

// CallersAreMixed reports whether the leader has lately said so.
func (r *Replica) CallersAreMixed() bool { return r.now.Instant < r.mixedUntil }

// Submit is the input for a new call.
func (r *Replica) Submit(c *Call) {
	switch {
	case c.ended:
	case c.proposal == nil:
		if len(r.heldReads) == 0 {
			r.hold(NewRead())
		}
		r.heldReads[0].batchedReads = append(r.heldReads[0].batchedReads, c)
	case r.held.Len() >= heldMax && !urgent(c.proposal) || len(r.heldUrgent) >= heldMax:
		c.Verdict.Refusal = store.Overloaded
		r.finish(c)
	default:
		r.submitted++
		c.sequence, c.arrivedAt = r.submitted, r.now.Instant
		r.hold(c)
	}
}

// Cancel gives up on a call, whose Submit may be yet to come. It returns nil if the call is done after
// all, and otherwise store.ErrRefused or store.ErrUnknown.
func (r *Replica) Cancel(c *Call) error {
	if c.ended {
		return nil
	}
	if c.proposal != nil && c.sequence == 0 {
		c.ended = true // whoever submits it may be looking at its proposal
	} else if c.awaited && !urgent(c.proposal) && r.route.Leader != r.Self.Name {
		c.ended = true // it still takes up the link, so it stays among the sent until it would have ended
	} else {
		r.drop(c)
	}
	if c.attemptsInDoubt == 0 {
		return store.ErrRefused
	}
	return store.ErrUnknown
}

func (o *forwarder) drop(c *Call) {
	o.abandonAttempt(c)
	if c.proposal != nil && !c.unlisted && o.byID[c.proposal.ID] == c {
		delete(o.byID, c.proposal.ID)
	}
	c.ended, c.proposal = true, nil
}

func (o *forwarder) finish(c *Call) {
	o.drop(c)
	if c.Owner != nil {
		o.finished = append(o.finished, c)
	} else {
		close(c.Done)
	}
	for _, rider := range c.batchedReads {
		if !rider.ended {
			o.finish(rider)
		}
	}
}

// abandonAttempt stops waiting for c's attempt. A reply to it is then ignored, as it must
// be: a repeat may succeed where the first attempt's compare had failed.
func (o *forwarder) abandonAttempt(c *Call) {
	if !c.awaited {
		return
	}
	delete(o.sent, c.serial)
	if !c.parked {
		o.sentBytes -= c.bytes
	}
	c.awaited, c.parked = false, false
	if c.proposal == nil {
		o.readsInFlight--
	}
}

// dispatch sends what can be sent, and reports whether that was anything.
func (r *Replica) dispatch() (sent bool) {
	route, now := r.Route(), r.now.Instant
	caretaker := r.CaretakerRoute()
	if caretaker.Leader != "" {
		route = caretaker
	}
	renewalsOnly := route.Leader == ""
	if renewalsOnly {
		route = r.RenewalRoute()
	}
	if route.Leader != "" && (route.Epoch != r.route.Epoch || route.Link != r.route.Link) {
		r.route, r.readsAt, r.urgentAt, r.writesAt = route, 0, 0, 0
		r.forwardBytes, r.due = r.WindowBytes, 0
		r.requeueSent(now)
	} else if now >= r.sweepAt {
		if r.linkIsSlow(now - r.BucketTimeout) {
			r.forwardBytes = r.WindowBytes / forwardMinShare
		}
		if !renewalsOnly {
			r.repeatReads(now - r.BucketTimeout)
		}
		r.requeueSent(now - r.BucketTimeout)
	}
	if route.Leader == "" {
		return false
	}
	if renewalsOnly {
		return now >= r.urgentAt && r.sendRenewals()
	}
	for len(r.heldReads) > 0 && r.readsInFlight < barriersMax && now >= r.readsAt {
		r.send(pop(&r.heldReads))
		sent = true
	}
	if caretaker.Leader != "" {
		return sent
	}
	return r.sendWrites(&route, now) || sent
}

// sendWrites sends the held writes that the leader on route takes now, and reports whether there were any.
func (r *Replica) sendWrites(route *protocol.Route, now protocol.MonoTime) (sent bool) {
	local := route.Leader == r.Self.Name
	for {
		var c *Call
		switch {
		case len(r.heldUrgent) > 0 && now >= r.urgentAt:
			c = pop(&r.heldUrgent) // a leader may take these while it takes no writes
		case now < r.writesAt || !route.Accepting && !route.Queueing || r.IsFarBehind():
			return sent
		case r.heldOutOfOrder:
			// While the backlog stays full the leader takes a few writes at a time. One that
			// went to the back of the line each time might never be among them.
			slices.SortFunc(r.held.Items, func(a, b *Call) int { return cmp.Compare(a.sequence, b.sequence) })
			r.heldOutOfOrder = false
			continue
		case r.held.Len() > 0 && (local || r.mayForward(route.Leader)):
			c = r.held.Pop(!local && r.sentBytes > r.WindowBytes/2)
		default:
			return sent
		}
		switch {
		case c.ended:
		case !c.isLate(now):
			r.send(c)
			sent = true
		case c.attemptsInDoubt == 0 && !c.proposal.Repeat: // or else its owner is about to cancel it
			c.Verdict = store.Result{Refusal: store.Overloaded}
			r.finish(c)
		}
	}
}

// sendRenewals sends the held renewals to another node, and reports whether there were any.
func (r *Replica) sendRenewals() (sent bool) {
	r.heldUrgent = slices.DeleteFunc(r.heldUrgent, func(c *Call) bool {
		if !renews(c.proposal) { // as one that is over does not
			return false
		}
		r.send(c)
		sent = true
		return true
	})
	return sent
}

// mayForward reports whether there is room for another write on its way to the
// leader. One that is sent again, or given up, keeps its
// place in the stream. On a slow link those would pile up, until every write
// arrived too late to be of use.
func (r *Replica) mayForward(leader string) bool {
	return r.sentBytes < r.forwardBytes && r.env.Queued(leader) < r.WindowBytes/queueShare
}

// linkIsSlow reports whether some writes were sent by then, and none of them has
// even come back as an entry. One that has is waiting for a disk or the bucket.
func (r *Replica) linkIsSlow(sentBy protocol.MonoTime) (slow bool) {
	for _, c := range r.sent {
		if c.sentAt > sentBy || c.parked || urgent(c.proposal) {
			continue
		}
		if r.newest().Remembers(c.proposal.ID) {
			return false
		}
		slow = true
	}
	return slow
}

// growForwardLimit lets a follower forward more after a write that came back in good time.
func (r *Replica) growForwardLimit(c *Call) {
	if c.awaited && r.now.Instant < c.sentAt+r.BucketTimeout/2 {
		r.forwardBytes = min(r.forwardBytes+c.bytes, r.WindowBytes)
	}
}

// sentBy returns the calls that were sent no later than a given time, in that order.
func (o *forwarder) sentBy(at protocol.MonoTime) (late []*Call) {
	for _, c := range o.sent {
		if c.sentAt <= at {
			late = append(late, c)
		}
	}
	slices.SortFunc(late, func(a, b *Call) int { return cmp.Compare(a.serial, b.serial) })
	return late
}

// repeatReads sends late reads again under their own serials, so that the reply to any copy will do. A leader that
// only a slow bucket vouches for may take longer over each than is waited. They are not held, where later reads would join them.
func (r *Replica) repeatReads(sentBy protocol.MonoTime) {
	for _, c := range r.sentBy(sentBy) {
		if c.proposal == nil && !c.ended {
			c.sentAt = r.now.Instant
			r.deliver(c, &Request{Epoch: r.route.Epoch, Serial: c.serial})
		}
	}
}

// requeueSent takes back the calls that were sent no later than a given time.
func (r *Replica) requeueSent(sentBy protocol.MonoTime) {
	r.sweepAt = r.now.Instant + r.ProgressTimeout
	late := r.sentBy(sentBy)
	cancelled := func(c *Call) bool { return c.ended }
	for _, c := range r.heldReads {
		c.batchedReads = slices.DeleteFunc(c.batchedReads, cancelled)
	}
	r.heldUrgent = slices.DeleteFunc(r.heldUrgent, cancelled)
	newer := slices.DeleteFunc(r.held.Items, cancelled)
	if r.held.Items = newer; len(late) == 0 {
		return
	}
	r.held = fair.Line[*Call]{}
	for _, c := range late {
		r.hold(c)
	}
	r.held.Items = append(r.held.Items, newer...)
}

func (o *forwarder) hold(c *Call) {
	o.abandonAttempt(c)
	o.list(c)
	switch {
	case c.ended:
		o.drop(c)
	case c.proposal == nil:
		o.heldReads = append(o.heldReads, c)
	case urgent(c.proposal):
		o.heldUrgent = append(o.heldUrgent, c)
	default:
		o.held.Push(c)
	}
}

func (r *Replica) send(c *Call) {
	// The copies of a renewal share a serial, so that the reply to any of them will do.
	if c.serial == 0 || !renews(c.proposal) {
		r.serial++
		c.serial = r.serial
	}
	c.awaited, c.sentAt = true, r.now.Instant
	r.sent[c.serial] = c
	r.sentBytes += c.bytes
	req := &Request{Epoch: r.route.Epoch, Serial: c.serial}
	if c.proposal == nil {
		r.readsInFlight++
	} else {
		r.identify(c)
		req.Proposal, req.Age = c.proposal, r.now.Instant-c.arrivedAt
		if c.attemptsInDoubt > 0 { // an earlier attempt may still share c's
			repeat := *c.proposal
			repeat.Repeat, req.Proposal = true, &repeat
		}
	}
	r.deliver(c, req)
}

func (r *Replica) deliver(c *Call, req *Request) {
	req.Diskless = !r.HoldsDisk()
	c.attemptsInDoubt++
	switch {
	case r.route.Leader == r.Self.Name:
		r.admit(r.Self, req)
	case renews(c.proposal):
		r.env.SendAhead(r.route.Leader, req)
	default:
		r.env.Send(r.route.Leader, req)
	}
}

// identify gives c's proposal an id, unless it has one or needs none.
func (r *Replica) identify(c *Call) {
	id := &c.proposal.ID
	if id.IsZero() {
		if c.proposal.Command.Idempotent() {
			return
		}
		binary.LittleEndian.PutUint64(id.Nonce[:8], uint64(r.Self.Incarnation))
		binary.LittleEndian.PutUint64(id.Nonce[8:], c.serial)
		id.Since, c.unlisted = r.committed.Revision(), true
		return
	}
	// Of two calls with one id, the earlier is answered when it is next repeated.
	r.byID[*id] = c
}

// made reports whether a nonce looks like one of identify's.
func (r *Replica) made(nonce [16]byte) bool {
	return binary.LittleEndian.Uint64(nonce[:8]) == uint64(r.Self.Incarnation)
}

// list keeps a call within callWith's reach, once its attempt is not among the sent.
func (o *forwarder) list(c *Call) {
	if c.unlisted && c.proposal != nil {
		o.byID[c.proposal.ID], c.unlisted = c, false
	}
}

// callWith returns the call that has an id, or nil. Most writes are sent once, under an id that
// identify made, so most ids say by themselves whose they are.
func (r *Replica) callWith(id store.RequestID) *Call {
	if c := r.byID[id]; c != nil || !r.made(id.Nonce) {
		return c
	}
	if c := r.sent[binary.LittleEndian.Uint64(id.Nonce[8:])]; c != nil && c.unlisted && c.proposal.ID == id {
		return c
	}
	return nil
}

func (r *Replica) receiveReply(reply *Reply) {
	c := r.sent[reply.Serial]
	switch {
	case reply.Mixed:
		r.mixedUntil = r.now.Instant + 4*mixedInterval
	case c == nil:
	case c.ended:
		r.drop(c)
	case reply.Parked:
		if !c.parked {
			c.parked, r.sentBytes = true, r.sentBytes-c.bytes
		}
	case reply.Busy:
		c.attemptsInDoubt--
		r.hold(c)
		switch retryAt := r.now.Instant + r.Heartbeat; {
		case c.proposal == nil:
			r.readsAt = retryAt
		case urgent(c.proposal):
			r.urgentAt = retryAt
		default:
			// One that has stood in the leader's line has had its pause, and other callers' writes may be welcome.
			if r.heldOutOfOrder = true; r.now.Instant-c.sentAt < r.BucketTimeout/8 {
				r.writesAt = retryAt
			}
		}
	default:
		r.abandonAttempt(c)
		c.Verdict, c.waitsFor = reply.Verdict, reply.Committed
		if renews(c.proposal) || r.hasPublished(c.waitsFor) {
			r.finish(c)
		} else {
			r.list(c)
			r.answered = append(r.answered, c)
		}
	}
}

func (r *Replica) hasPublished(index entry.Index) bool {
	return r.published && r.committed.Position().Index >= index
}

// finishDecidedBy finishes the call, if it is this node's, that a committed entry decides.
func (r *Replica) finishDecidedBy(e *entry.Entry) {
	if len(r.byID) == 0 && (len(r.sent) == 0 || !r.made(store.NonceOf(e))) {
		return
	}
	id, verdict, ok := store.DedupRecordOf(e)
	if c := r.callWith(id); ok && c != nil {
		r.growForwardLimit(c)
		if c.ended {
			r.drop(c)
			return
		}
		c.Verdict = verdict
		r.finish(c)
	}
}

func (r *Replica) finishPublished() {
	r.answered = slices.DeleteFunc(r.answered, func(c *Call) bool {
		if !c.ended && r.hasPublished(c.waitsFor) {
			r.finish(c)
		}
		return c.ended
	})
}
