package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/format/interest"
)

// The directory is the other nodes, and this one's record in the bucket. A node
// writes its record and then lists the others', so of two that start together
// at least one finds the other. A healthy cluster never lists again.
type directory struct {
	peers []*peer // sorted by name
	links uint64  // counts the times that messages to or from the leader may have been lost

	ownRecord

	othersSaw head.Marks // of the heads in other processes' records, or behind their chunks, that this node's own does not account for
	rival     head.Mark  // of another winner of an epoch that this process has won: see noteMade

	recordedNames int // the most nodes that one reading of the records has shown, stopped or not

	listed   bool // since the record was first written
	listing  bool
	listedAt MonoTime
}

// A peer is another node.
type peer struct {
	name    string
	process head.Member // that last spoke
	earlier head.Member // that spoke before it
	returns int         // how often the two have taken turns
	heard   MonoTime
	refused bool // nobody listens at its address
	dialled bool // it has opened a stream, and has yet to send its record on that
	record  head.Node

	aliveUntil MonoTime // 0 until it has given a sign of life
	pulsing    bool     // its transport has sent a heartbeat since the links last came back

	stance      LeaderStatus
	stanceUntil MonoTime
	resigned    entry.Epoch
	suppliedAt  MonoTime // when this node, as a caretaker, last sent it entries

	wants *interest.Filter // of a light node, or nil

	progress // while this node leads
}

func (d *directory) search(name string) (int, bool) {
	return slices.BinarySearchFunc(d.peers, name, func(p *peer, name string) int { return cmp.Compare(p.name, name) })
}

func (d *directory) find(name string) *peer {
	if i, ok := d.search(name); ok {
		return d.peers[i]
	}
	return nil
}

// peer returns the named peer, adding it if it is new.
func (d *directory) peer(name string) *peer {
	i, ok := d.search(name)
	if !ok {
		d.peers = slices.Insert(d.peers, i, &peer{name: name})
	}
	return d.peers[i]
}

func (m *Machine) forget(name string) {
	if i, ok := m.search(name); ok {
		m.peers = slices.Delete(m.peers, i, i+1)
		m.env.RemovePeer(name)
	}
}

func (m *Machine) broadcast(msg Message) {
	for _, p := range m.peers {
		m.env.Send(p.name, msg)
	}
}

// PeerUp is the input for a stream to a node having been opened.
func (m *Machine) PeerUp(name string) {
	p := m.peer(name)
	p.refused, p.told, p.headSent = false, Append{}, 0
	if m.recorded != 0 {
		m.env.Send(name, &Recorded{m.stored})
	}
	if m.follows(name) {
		m.links++
		m.source.ackDue = true
	}
	if m.vacancy != nil {
		m.vacancy.gossipAt = 0
	}
}

// PeerDialled is the input for a stream from a node having been opened.
func (m *Machine) PeerDialled(name string) {
	if p := m.find(name); p != nil {
		p.dialled = true
	}
}

// noteRecorded takes the first message of a leader's new stream as a new link. Replies come on that
// stream, and were dropped while there was none, which the leader may have thought until it sent this.
func (m *Machine) noteRecorded(p *peer) {
	if p.dialled && m.follows(p.name) {
		m.links++
	}
	p.dialled = false
}

func (m *Machine) follows(name string) bool { return m.source != nil && m.source.leader.Name == name }

// PeerDown is the input for a broken stream, or a refusal to open one.
func (m *Machine) PeerDown(name string, refused bool) {
	p := m.find(name)
	if p == nil {
		return
	}
	p.refused = p.refused || refused
	p.liveUntil, p.stanceUntil = 0, 0
	if m.leader != nil {
		p.doubtStream()
	}
	if m.ward.caretaker == name {
		m.ward.until = 0
	}
	if m.follows(name) {
		m.links++
		m.lostAt = min(m.lostAt, m.now)
	}
}

// readNodes reads the nodes' records, unless that was begun within spacing.
func (m *Machine) readNodes(spacing time.Duration) {
	if m.listing || m.now < m.listedAt+max(spacing, m.readPause()) {
		return
	}
	m.listing, m.listedAt = true, m.now
	attempt := m.readEvidence
	if m.leader != nil {
		attempt = m.readRecords // it wants addresses and petitions, and goes by no head on the strength of this
	}
	m.learnNodesBy(func(done func([]head.Node, error)) { attempt(1, "", done) }, func(bool, error) { m.listing = false })
}

// learnNodes reads the nodes' records and takes them in, and then calls done. The read
// is final if nobody whom it does not show can serve without seeing what this node had told.
func (m *Machine) learnNodes(awaited bool, except string, done func(final bool, err error)) {
	m.learnNodesBy(func(done func([]head.Node, error)) { m.readEvidence(m.copies(awaited), except, done) }, done)
}

func (m *Machine) learnNodesBy(attempt func(func([]head.Node, error)), done func(final bool, err error)) {
	announced, told, noticesOver := m.recorded != 0, m.told, m.now >= m.noticesEnd()
	read(m, false, attempt, func(nodes []head.Node, err error) {
		m.noteNames(nodes)
		m.listed = m.listed || announced && err == nil
		for _, n := range nodes {
			if n.Member != m.Self && n.Seen.Cluster == m.head.Cluster { // this node's replacement has its name
				m.noteSeen(n.Seen)
			}
			if n.Name != m.Self.Name {
				m.learnNode(n)
			} else if announced && n.Member != m.Self {
				m.reclaimName(n)
			}
		}
		toldOfEpoch := told.Holder == m.Self && told.Epoch == m.head.Epoch
		final := err == nil && (toldOfEpoch && noticesOver || !m.anyNotice(nodes))
		// Any other winner of that epoch will find this one's record before it serves.
		if final && toldOfEpoch && m.othersSaw.Check(&m.head.Head) == nil {
			m.sole = told.Epoch
		}
		done(final, err)
	})
}

func (m *Machine) noteSeen(k head.Mark) { m.othersSaw = m.othersSaw.With(k).Beyond(&m.head.Head) }

// noteProcess warns of two processes that keep displacing each other under one name. Each
// writes its record before it reads the others', so they seldom find out by themselves.
func (m *Machine) noteProcess(p *peer, from head.Member) {
	if from == p.process {
		return
	}
	if from != p.earlier {
		p.returns = 0
	} else if p.returns++; p.returns%64 == 3 { // a late message of a process that has ended makes two
		m.logger.Warn("two processes take turns under one name; no two may share a --name", "one", from, "other", p.process)
	}
	p.earlier = p.process
}

// reclaimName writes this node's record over another process's without waiting
// for the next refresh, which in an old process may be weeks away.
func (m *Machine) reclaimName(other head.Node) {
	if m.now >= m.reclaimAt {
		m.refreshAt, m.reclaimAt = m.now, m.now+m.Lease
		m.logger.Warn("another process has published itself under this node's name; no two may share a --name", "process", other.Member, "address", other.PeerAddress)
	}
}

func (m *Machine) learnNode(n head.Node) {
	// A record may be older than what the node itself has said since.
	p := m.find(n.Name)
	speaking := p != nil && p.heard != 0 && m.now < p.heard+m.socketDelay()
	switch {
	case !n.Left:
		if speaking && p.process != n.Member {
			n.Against = 0 // an earlier process's petition
		}
		m.peer(n.Name).record = n
		if !speaking {
			m.env.AddPeer(n)
		}
	case p != nil && p.process == n.Member && !speaking:
		m.forget(n.Name)
	}
}
