package replica

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

const (
	// heldMax bounds the writes that wait for a leader. More are refused.
	heldMax = 1 << 16
	// readsInFlightMax bounds the read requests that await the leader's reply. Further reads are
	// batched into the next request.
	readsInFlightMax = 4
	// Forwarded writes may take up WindowBytes/queueShare of the send queue to the leader. The
	// share is small because this node's acknowledgements wait behind them.
	queueShare = 8
	// However slow the link is, WindowBytes/forwardMinShare of writes may await their replies.
	forwardMinShare = 16
)

// A Call is a client's request, at the node that received it. It is sent to one
// leader after another until its outcome is known or it is cancelled.
type Call struct {
	// Done is closed once Result is set, and this node has published every entry that Result
	// depends on. A renewal of key leases does not wait for that, since Result is its whole
	// response.
	Done   chan struct{}
	Result store.Result

	proposal        *store.Proposal // nil for a read
	batchedReads    []*Call         // for a read: the clients' reads that share this one request
	bytes           int64           // the encoded size of the command
	sequence        uint64          // orders the writes as they were submitted
	serial          uint64          // of the last attempt, or 0
	awaited         bool            // that attempt is in forwarder.sent
	parked          bool            // that attempt is parked at the leader, and so is not in sentBytes
	sentAt          protocol.MonoTime
	submittedAt     protocol.MonoTime
	attemptsInDoubt int         // attempts that a leader may have decided, or may yet
	waitsFor        entry.Index // once answered, the index that this node must publish
	ended           bool        // the call is done or cancelled
}

// forwarder is the half of a request that runs on the node which the client asked, even if that
// node leads. A call is held until there is a leader to take it, and is then sent. It is done when
// this node publishes the entry that has its id, or has published as far as the leader's Reply
// says.
type forwarder struct {
	serial uint64         // of the last Request
	route  protocol.Route // by which the calls in sent went

	submitted      uint64            // counts writes, for Call.sequence
	held           writeQueue[*Call] // writes that wait to be sent
	heldOutOfOrder bool              // a busy leader has handed back writes, which joined held at the back
	heldUrgent     []*Call
	heldReads      []*Call          // a new read is batched with the first of these
	sent           map[uint64]*Call // by serial
	sentBytes      int64
	forwardBytes   int64 // the limit on sentBytes at a follower
	readsInFlight  int
	answered       []*Call // calls that wait for this node to publish their waitsFor
	byID           map[requestid.ID]*Call

	readsAt, urgentAt, writesAt protocol.MonoTime // when to try a busy leader again
	requeueAt                   protocol.MonoTime // when next to look for attempts that have timed out
}

func newForwarder(self head.Member) forwarder {
	// Serials start at a random number, so that a reply which was meant for an earlier
	// process on this node matches no call.
	return forwarder{serial: uint64(self.Incarnation) >> 1, sent: map[uint64]*Call{}, byID: map[requestid.ID]*Call{}}
}

// NewWrite returns a call that has p decided exactly once, however many leaders it takes. It
// compresses p's values, which is slow, so it should be called outside a step.
func NewWrite(p store.Proposal) *Call {
	p.Command = p.Command.Packed()
	return &Call{Done: make(chan struct{}), proposal: &p, bytes: int64(p.Command.Size())}
}

// NewRead returns the call that makes a read linearizable. It is done once this node has published
// every entry that any node had published when the call was submitted.
func NewRead() *Call { return &Call{Done: make(chan struct{})} }

// Submit is the input for a new call.
func (r *Replica) Submit(c *Call) {
	switch {
	case c.proposal == nil:
		if len(r.heldReads) == 0 {
			r.hold(NewRead())
		}
		r.heldReads[0].batchedReads = append(r.heldReads[0].batchedReads, c)
	case r.held.len() >= heldMax && !urgent(c.proposal) || len(r.heldUrgent) >= heldMax:
		c.Result.Refusal = store.Overloaded
		r.finish(c)
	default:
		r.submitted++
		c.sequence = r.submitted
		c.submittedAt = r.now.Mono
		r.hold(c)
	}
}

// Cancel gives up on a submitted call. It returns nil if the call is already done,
// store.ErrRefused if the request will never be applied, and store.ErrUnknown if it may have been
// or may yet be.
func (r *Replica) Cancel(c *Call) error {
	if c.ended {
		return nil
	}
	if c.awaited && !urgent(c.proposal) && r.route.Leader != r.Self.Name {
		// The attempt still takes up the link, so it stays in sent until it is answered or times out.
		c.ended = true
	} else {
		r.drop(c)
	}
	if c.attemptsInDoubt == 0 {
		return store.ErrRefused
	}
	return store.ErrUnknown
}

// drop ends c without closing its Done.
func (f *forwarder) drop(c *Call) {
	f.abandonAttempt(c)
	if c.proposal != nil && f.byID[c.proposal.ID] == c {
		delete(f.byID, c.proposal.ID)
	}
	c.ended = true
	c.proposal = nil
}

// finish ends c and the reads that were batched with it, and wakes their clients.
func (f *forwarder) finish(c *Call) {
	f.drop(c)
	close(c.Done)
	for _, read := range c.batchedReads {
		if !read.ended {
			f.finish(read)
		}
	}
}

// abandonAttempt stops waiting for c's current attempt. A late reply to that attempt must be
// ignored, because a repeat may succeed where the earlier attempt's compare had failed.
func (f *forwarder) abandonAttempt(c *Call) {
	if !c.awaited {
		return
	}
	delete(f.sent, c.serial)
	if !c.parked {
		f.sentBytes -= c.bytes
	}
	c.awaited, c.parked = false, false
	if c.proposal == nil {
		f.readsInFlight--
	}
}

// dispatch sends every held call that can be sent now, and reports whether it sent any.
func (r *Replica) dispatch() (sent bool) {
	route, now := r.Route(), r.now.Mono
	r.requeueLost(route)
	if route.Leader == "" {
		return false
	}
	for len(r.heldReads) > 0 && r.readsInFlight < readsInFlightMax && now >= r.readsAt {
		r.send(pop(&r.heldReads))
		sent = true
	}
	local := route.Leader == r.Self.Name
	for {
		var c *Call
		switch {
		case len(r.heldUrgent) > 0 && now >= r.urgentAt:
			c = pop(&r.heldUrgent) // a leader may take these while it takes no writes
		case now < r.writesAt || !r.Route().Accepting:
			return sent
		case r.heldOutOfOrder:
			// While the backlog stays full, the leader takes only a few writes at a time. A write
			// that went to the back of the queue each time might never be among them.
			slices.SortFunc(r.held.items, func(a, b *Call) int { return cmp.Compare(a.sequence, b.sequence) })
			r.heldOutOfOrder = false
			continue
		case r.held.len() > 0 && (local || r.mayForward(route.Leader)):
			c = r.held.pop(!local && r.sentBytes > r.WindowBytes/2)
		default:
			return sent
		}
		if !c.ended {
			r.send(c)
			sent = true
		}
	}
}

// requeueLost takes back the attempts that may never be answered. Those are all of them
// if route has a new leader or a new stream to it, and otherwise those that have timed out.
func (r *Replica) requeueLost(route protocol.Route) {
	now := r.now.Mono
	if route.Leader != "" && (route.Epoch != r.route.Epoch || route.Link != r.route.Link) {
		r.route = route
		r.readsAt, r.urgentAt, r.writesAt = 0, 0, 0
		r.forwardBytes = r.WindowBytes
		r.requeueSent(now)
	} else if now >= r.requeueAt {
		sentBy := now - r.resendAfter()
		if r.linkIsSlow(sentBy) {
			r.forwardBytes = r.WindowBytes / forwardMinShare
		}
		r.requeueSent(sentBy)
	}
}

// mayForward reports whether there is room for another write on the way to the leader. An attempt
// that has been repeated or cancelled still takes up its place in the stream. Without these limits
// such attempts would pile up on a slow link, until every write arrived too late to be of use.
func (r *Replica) mayForward(leader string) bool {
	return r.sentBytes < r.forwardBytes && r.env.Queued(leader) < r.WindowBytes/queueShare
}

// linkIsSlow reports whether there are unanswered writes that were sent at or before sentBy, and
// none of them has even come back as a staged entry. If one has, the delay is in a disk or the
// bucket, and not in the link.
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

// growForwardLimit raises forwardBytes again, after a slow spell, if c has committed promptly.
func (r *Replica) growForwardLimit(c *Call) {
	if c.awaited && r.now.Mono < c.sentAt+r.promptWithin() {
		r.forwardBytes = min(r.forwardBytes+c.bytes, r.WindowBytes)
	}
}

// requeueSent moves the calls that were sent at or before sentBy to the front of the held ones, in
// the order of their sending. It also removes cancelled calls from the queues.
func (r *Replica) requeueSent(sentBy protocol.MonoTime) {
	r.requeueAt = r.now.Mono + r.ProgressTimeout
	var late []*Call
	for _, c := range r.sent {
		if c.sentAt <= sentBy {
			late = append(late, c)
		}
	}
	slices.SortFunc(late, func(a, b *Call) int { return cmp.Compare(a.serial, b.serial) })
	cancelled := func(c *Call) bool { return c.ended }
	for _, c := range r.heldReads {
		c.batchedReads = slices.DeleteFunc(c.batchedReads, cancelled)
	}
	r.heldUrgent = slices.DeleteFunc(r.heldUrgent, cancelled)
	newer := slices.DeleteFunc(r.held.items, cancelled)
	r.held.items = nil
	for _, c := range late {
		r.hold(c)
	}
	r.held.items = append(r.held.items, newer...)
}

// hold puts c in the queue for its kind of call, unless it has been cancelled.
func (f *forwarder) hold(c *Call) {
	f.abandonAttempt(c)
	switch {
	case c.ended:
		f.drop(c)
	case c.proposal == nil:
		f.heldReads = append(f.heldReads, c)
	case urgent(c.proposal):
		f.heldUrgent = append(f.heldUrgent, c)
	default:
		f.held.push(c)
	}
}

// send makes one attempt at c. A leader hands its own calls straight to its proposer.
func (r *Replica) send(c *Call) {
	// The copies of a renewal share a serial, so that the reply to any of them will do.
	if c.serial == 0 || !renews(c.proposal) {
		r.serial++
		c.serial = r.serial
	}
	c.awaited = true
	c.sentAt = r.now.Mono
	r.sent[c.serial] = c
	r.sentBytes += c.bytes
	req := &Request{Epoch: r.route.Epoch, Serial: c.serial}
	if c.proposal == nil {
		r.readsInFlight++
	} else {
		r.identify(c)
		p := *c.proposal
		p.Repeat = p.Repeat || c.attemptsInDoubt > 0
		req.Proposal = &p
		req.Age = r.now.Mono - c.submittedAt
	}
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
		id.Since = r.committed.Revision()
	}
	// If two calls have the same id, the later takes this place. The earlier is answered
	// by a Reply when it is next sent.
	r.byID[*id] = c
}

func (r *Replica) receiveReply(reply *Reply) {
	c := r.sent[reply.Serial]
	switch {
	case c == nil:
	case c.ended:
		r.drop(c)
	case reply.Parked:
		if !c.parked {
			c.parked = true
			r.sentBytes -= c.bytes
		}
	case reply.Busy:
		c.attemptsInDoubt--
		r.hold(c)
		switch retryAt := r.now.Mono + r.Heartbeat; {
		case c.proposal == nil:
			r.readsAt = retryAt
		case urgent(c.proposal):
			r.urgentAt = retryAt
		default:
			r.writesAt = retryAt
			r.heldOutOfOrder = true
		}
	default:
		r.abandonAttempt(c)
		c.Result, c.waitsFor = reply.Result, reply.Committed
		if renews(c.proposal) || r.hasPublished(c.waitsFor) {
			r.finish(c)
		} else {
			r.answered = append(r.answered, c)
		}
	}
}

func (r *Replica) hasPublished(index entry.Index) bool {
	return r.published && r.committed.Position().Index >= index
}

// finishDecidedBy finishes the call whose id a newly published entry records, if the call is this
// node's.
func (r *Replica) finishDecidedBy(e *entry.Entry) {
	if len(r.byID) == 0 {
		return
	}
	if id, result, ok := store.DedupRecordOf(e); ok && r.byID[id] != nil {
		c := r.byID[id]
		r.growForwardLimit(c)
		if c.ended {
			r.drop(c)
			return
		}
		c.Result = result
		r.finish(c)
	}
}

// finishPublished finishes the answered calls that this node has now caught up with.
func (r *Replica) finishPublished() {
	r.answered = slices.DeleteFunc(r.answered, func(c *Call) bool {
		if !c.ended && r.hasPublished(c.waitsFor) {
			r.finish(c)
		}
		return c.ended
	})
}
