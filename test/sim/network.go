package sim

import (
	"fmt"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/replica"
	"github.com/cairn-kv/cairn/internal/replication/wire"
)

// As in package transport, a process dials every node that it has met, sends on
// what it dialled, and gives up a stream that has been silent for long: a second
// more than either end's leader timeout, if that is longer.
const (
	watchdogInterval  = 250 * ms
	streamSilenceMax  = 2 * second
	heartbeatInterval = 40 * ms
	sendingInterval   = 50 * ms
)

// A network is the paths between nodes, by sender and receiver.
type network struct {
	paths    [nodesMax][nodesMax]route
	machines [nodesMax]machineLink
	catchUps int  // messages that only a node that is catching up is relayed
	messages bool // are traced
}

type route struct {
	cuts  int // the faults that cut it
	delay time.Duration
	lag   time.Duration // a delay that does not vary
	loss  float64
	bandwidth
	dice
}

func (w *world) openNetwork(d dice) {
	for from := range nodesMax {
		for to := range nodesMax {
			w.paths[from][to].dice = d.fork(from, to)
		}
	}
}

// A link is what a process has of one other node.
type link struct {
	met     bool
	dialing bool
	stream  *stream  // or nil
	trusted *process // whose key it has read from the bucket, or let in by its pass
	pass    pass

	entriesSent int           // as a leader, directly
	relayedAt   time.Duration // when it last passed entries on
}

type stream struct {
	from, to *process
	broken   bool
	soundAt  time.Duration
	arrival  time.Duration // of the last batch
	busyAt   time.Duration // when its receiver may next be told that it is busy
	stalled  [][]protocol.Message
	queue    []queuedMessage // what the path has had no room for yet
}

type queuedMessage struct {
	message protocol.Message
	left    int64 // bytes
}

func (w *world) path(from, to *node) *route { return &w.paths[from.index][to.index] }

func (s *stream) path() *route { return s.from.w.path(s.from.node, s.to.node) }

// cut loses what from sends to the others, until heal is called.
func (w *world) cut(from []*node, to []*node) (heal func()) {
	change := func(by int, verb string) {
		for _, a := range from {
			for _, b := range to {
				a.say("%s to %s", verb, b.name)
				w.path(a, b).cuts += by
			}
		}
	}
	change(1, "CUT")
	return func() { change(-1, "HEALED") }
}

func (w *world) partition(side, other []*node) (heal func()) {
	return both(w.cut(side, other), w.cut(other, side))
}

func (w *world) isolate(n *node) (heal func()) { return w.partition([]*node{n}, w.others(n)) }

func both(first, second func()) func() { return func() { first(); second() } }

func (p *process) Send(to string, m protocol.Message) {
	p.checkFinal(m)
	if _, sealed := m.(*protocol.SealReply); sealed {
		p.checkNoGuest("seals")
		p.w.moment(sealing, p.node)
	}
	if f, ok := m.(*protocol.Fetched); ok {
		p.checkWhole("gives a takeover", f.Entries...)
	}
	i := p.w.node(to).index
	if a, ok := m.(*protocol.Append); ok {
		p.links[i].entriesSent += len(a.Entries)
	}
	if r, ok := m.(*protocol.Relayed); ok && len(r.Entries) > 0 {
		p.links[i].relayedAt = p.w.now
		if zone := p.node.zone(); zone != p.w.nodes[i].zone() || zone == "" && r.Standing == protocol.Voting {
			p.w.catchUps++
		}
	}
	p.outboxes[i] = append(p.outboxes[i], m)
}

// SendAhead uses the other direction of the stream that the receiver dialled. Nothing
// queues there, and its share of the path's bandwidth is too small to count.
func (p *process) SendAhead(to string, m protocol.Message) {
	w, q := p.w, p.w.node(to).process
	if q == nil {
		return
	}
	s, path := q.links[p.node.index].stream, w.path(p.node, q.node)
	if s == nil || s.to != p || path.chance(path.loss) {
		return
	}
	var arrive func()
	arrive = func() {
		switch {
		case s.broken || p.dead && path.cuts > 0:
		case path.cuts > 0:
			w.after(watchdogInterval, arrive)
		default:
			(&stream{from: p, to: q}).deliver([]protocol.Message{m})
		}
	}
	w.after(path.lag+path.about(w.linkLatency+path.delay), arrive)
}

func (p *process) Queued(to string) (bytes int64) {
	i := p.w.node(to).index
	for _, m := range p.outboxes[i] {
		if r, ok := m.(*replica.Request); ok && r.Proposal != nil {
			bytes += int64(r.Proposal.Command.Size())
		}
	}
	if s := p.links[i].stream; s != nil {
		for _, m := range s.queue {
			bytes += m.left
		}
	}
	return bytes
}

func (p *process) AddPeer(n head.Node) { p.meet(p.w.node(n.Name)) }

func (p *process) meet(n *node) {
	p.links[n.index].met = true
	p.dial(n)
}

func (p *process) RemovePeer(name string) {
	n := p.w.node(name)
	l := &p.links[n.index]
	l.met, l.trusted, l.pass = false, nil, nil
	p.w.breakStream(l.stream)
	if n.process != nil {
		p.w.breakStream(n.process.links[p.node.index].stream)
	}
}

func (p *process) dial(n *node) {
	w, l := p.w, &p.links[n.index]
	if !l.met || l.dialing || l.stream != nil {
		return
	}
	l.dialing = true
	p.after(3*w.path(p.node, n).about(w.linkLatency), func() {
		l.dialing = false
		switch q := n.process; {
		case !l.met || n.dark || w.path(p.node, n).cuts > 0:
		case q == nil:
			p.do(n.index, func() { p.replica.PeerDown(n.name, true) })
		case q.replica != nil && !q.paused && p.trusts(q) && q.trusts(p):
			l.stream = &stream{from: p, to: q, soundAt: w.now}
			p.do(n.index, func() { p.replica.PeerUp(n.name) })
			q.replica.PeerDialled(p.node.name) // which only sets a flag, and so needs no step
			if back := q.links[p.node.index].stream; back != nil && back.to != p {
				w.breakStream(back)
			}
			q.meet(p.node)
		}
	})
}

// trusts reports whether p has read q's key from the bucket, or can now.
func (p *process) trusts(q *process) bool {
	l := &p.links[q.node.index]
	if q.node.record == q.self && p.node.weather.outages == 0 || l.trusted != q && p.honours(q.node, q.pass) {
		l.trusted, l.pass = q, q.pass
	}
	return l.trusted == q
}

func (w *world) send(s *stream, batch []protocol.Message) {
	if s == nil {
		return
	}
	idle := len(s.queue) == 0
	if idle && s.path().bytesPerSecond == 0 && !s.sharesLinks() {
		w.transmit(s, batch)
		return
	}
	for _, m := range batch {
		queued := queuedMessage{message: m}
		for _, frame := range wire.Encode(s.weighed(m)) {
			queued.left += int64(len(frame))
		}
		s.queue = append(s.queue, queued)
	}
	if idle {
		s.drain()
	}
}

// drain passes the queue through a path of limited bandwidth, in order.
func (s *stream) drain() {
	w := s.from.w
	part, wait := s.takeTurn()
	s.from.after(wait, func() {
		if s.broken {
			return
		}
		var batch []protocol.Message
		for len(s.queue) > 0 && part >= s.queue[0].left {
			part, batch, s.queue = part-s.queue[0].left, append(batch, s.queue[0].message), s.queue[1:]
		}
		if part > 0 {
			s.queue[0].left -= part
		}
		if to := s.to; part > 0 && w.now >= s.busyAt && !to.dead && s.path().cuts == 0 {
			s.busyAt = w.now + sendingInterval
			to.do(s.from.node.index, func() { to.replica.PeerSending(s.from.node.name) })
		}
		if len(batch) > 0 {
			w.transmit(s, batch)
		}
		if len(s.queue) > 0 {
			s.drain()
		}
	})
}

// limitPeerLinks sets the speed of the paths between n and every other node.
func (n *node) limitPeerLinks(bytesPerSecond int64) {
	for _, other := range n.w.others(n) {
		n.w.path(n, other).bytesPerSecond, n.w.path(other, n).bytesPerSecond = bytesPerSecond, bytesPerSecond
	}
}

// transmit has a batch that has left its sender arrive after a while, or be lost.
func (w *world) transmit(s *stream, batch []protocol.Message) {
	path := s.path()
	if path.chance(path.loss) {
		if !w.datagrams {
			w.breakStream(s)
		}
		return
	}
	at := w.now + path.lag + path.about(w.linkLatency+path.delay)
	if !w.datagrams {
		at = max(at, s.arrival)
	}
	s.arrival = at
	w.after(at-w.now, func() {
		switch {
		case !w.datagrams:
			s.stalled = append(s.stalled, batch)
			s.flow()
		case path.cuts == 0:
			s.deliver(batch)
		}
	})
}

func (s *stream) flow() {
	if !s.broken && s.path().cuts == 0 {
		for _, batch := range s.stalled {
			s.deliver(batch)
		}
		s.stalled = s.stalled[:0]
	}
}

func (s *stream) deliver(batch []protocol.Message) {
	from, to := s.from, s.to
	if to.dead {
		return
	}
	if to.w.encoded {
		var frames [][]byte
		for _, m := range batch {
			frames = append(frames, wire.Encode(m)...)
		}
		var err error
		if batch, err = wire.Decode(frames); err != nil {
			to.w.fail("%v cannot decode what %v sent: %v", to.self, from.self, err)
		}
	}
	to.do(from.node.index, func() {
		for _, m := range batch {
			if to.w.messages {
				to.node.say("from %s: %s", from.node.name, describeMessage(m))
			}
			to.replica.Receive(from.self, m)
		}
	})
}

// breakStream tells both ends. Whatever is still on its way is lost.
func (w *world) breakStream(s *stream) {
	if s == nil || s.broken {
		return
	}
	from, to := s.from, s.to
	s.broken, from.links[to.node.index].stream = true, nil
	if !from.dead {
		w.after(0, func() { from.do(to.node.index, func() { from.replica.PeerDown(to.node.name, false) }) })
		from.dial(to.node)
	}
	if !to.dead && (!from.dead || to.links[from.node.index].trusted == from) {
		w.after(0, func() { to.do(from.node.index, func() { to.replica.PeerDown(from.node.name, false) }) })
	}
}

// hangUp closes a dead process's streams, after what it had already sent.
func (w *world) hangUp(p *process) {
	for _, n := range w.others(p.node) {
		out, q := p.links[n.index].stream, n.process
		if q == nil || w.path(p.node, n).cuts > 0 {
			continue
		}
		in := q.links[p.node.index].stream
		w.after(2*w.linkLatency, func() {
			w.breakStream(out)
			w.breakStream(in)
		})
	}
}

func (w *world) watchStreams() {
	for _, p := range w.processes() {
		for i, n := range w.nodes {
			switch s := p.links[i].stream; {
			case s == nil:
				p.dial(n)
			case !p.paused && !s.to.paused && !s.to.dead && (w.datagrams || s.path().cuts == 0):
				s.soundAt = w.now
				s.flow()
			case w.now >= s.soundAt+max(streamSilenceMax, min(p.node.leaderTimeout, n.leaderTimeout)+second):
				w.breakStream(s)
			}
		}
	}
}

// passHeartbeats sends one back along each stream, where no message delays it.
func (w *world) passHeartbeats() {
	for _, p := range w.processes() {
		for i, n := range w.nodes {
			s, back := p.links[i].stream, w.path(n, p.node)
			if s != nil && !s.to.dead && !s.to.paused && back.cuts == 0 {
				p.after(w.linkLatency+back.delay, func() { p.do(i, func() { p.replica.PeerAlive(n.name) }) })
			}
		}
	}
}

func describeMessage(m protocol.Message) string {
	switch m := m.(type) {
	case *protocol.Append:
		return fmt.Sprintf("Append epoch=%d round=%d after=%v entries=%d committed=%d probe=%d oldest=%v hears=%v %v",
			m.Epoch, m.Round, m.After, len(m.Entries), m.Committed, m.Probe, m.Oldest, m.HearsYou, m.Standing)
	case *protocol.Relay:
		return fmt.Sprintf("Relay to=%s through=%v %s", m.To, m.Through, describeMessage(&m.Append))
	case *protocol.Relayed:
		return fmt.Sprintf("Relayed from=%s %s", m.Leader.Name, describeMessage(&m.Append))
	case *protocol.Custody:
		return fmt.Sprintf("Custody epoch=%d probe=%d committed=%v backed=%v entries=%d", m.Epoch, m.Probe, m.Committed, m.Backed, len(m.Entries))
	case *protocol.Fetched:
		return fmt.Sprintf("Fetched entries=%d", len(m.Entries))
	case *replica.Request:
		return fmt.Sprintf("Request epoch=%d serial=%d write=%v", m.Epoch, m.Serial, m.Proposal != nil)
	}
	return fmt.Sprintf("%T %+[1]v", m)
}
