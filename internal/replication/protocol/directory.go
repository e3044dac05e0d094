package protocol

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A directory tracks the other nodes, and this node's record in the bucket. A node
// first writes its record and then lists the others', so if two nodes start together,
// at least one finds the other. A healthy cluster never lists the records again.
type directory struct {
	peers []*peer // sorted by name
	links uint64  // counts the times that messages to or from the leader may have been lost

	// To change the record in the bucket, change record and increment its Serial.
	record       head.Node
	storedSerial uint64   // the Serial that the bucket is known to have
	changedAt    MonoTime // when a put with that Serial first succeeded
	recording    bool     // a put of the record is in flight
	recordAt     MonoTime // the earliest retry after a failed put
	landedInARow uint64   // puts of the record that have succeeded since one failed
	refreshAt    MonoTime // when to put the record again even if it has not changed
	reclaimAt    MonoTime // the earliest that reclaimName may act again

	namesake      head.Node // the last record that another process put under this node's name
	namesakeUntil MonoTime  // until when operators are told of it

	peersMark head.Mark // of the newest head that another node's record mentions

	listed   bool     // a listing has succeeded since the record was first written
	listing  bool     // one is in flight
	listedAt MonoTime // when the last one began
}

// A peer is another node.
type peer struct {
	name    string
	process head.Member // the process that sent the last message
	heard   MonoTime    // when that message came
	refused bool        // its address refuses connections
	record  head.Node

	aliveUntil MonoTime // when it becomes silent, or 0 if it has never given a sign of life

	status      LeaderStatus // the last that it sent
	statusUntil MonoTime     // when status expires
	resigned    entry.Epoch  // the highest epoch that it has resigned

	readingSpill bool // to answer its Fetch

	progress // used only while this node leads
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

// PeerUp is the input that says that a stream to the named node has opened. Earlier
// messages may have been lost, so this node repeats whatever it last told that one.
func (m *Machine) PeerUp(name string) {
	p := m.peer(name)
	p.refused = false
	p.lastAppend = Append{}
	p.headSent = 0
	if f := m.follower; f != nil && f.leader.Name == name {
		m.links++
		f.ackDue = true
	}
	if m.leaderless != nil {
		m.leaderless.broadcastAt = 0
	}
}

// PeerDown is the input that says that a stream to the named node has broken or, if
// refused is true, that the node's address refuses connections.
func (m *Machine) PeerDown(name string, refused bool) {
	p := m.find(name)
	if p == nil {
		return
	}
	p.refused = p.refused || refused
	p.liveUntil, p.statusUntil = 0, 0
	if f := m.follower; f != nil && f.leader.Name == name {
		m.links++
		m.skipCheck()
		m.leaderDeadline = min(m.leaderDeadline, m.now)
	}
}

// KeyRejected is the input that says that a peer did not find this process's key in its node's
// record. Another process may have put its own record there.
func (m *Machine) KeyRejected() {
	if m.storedSerial != 0 {
		m.readNodes(m.ProgressTimeout)
	}
}

// maintainDirectory keeps this node's record in the bucket, and lists the other nodes
// once it is there. An earlier put, even one by an earlier process, may land on top of
// the record at any time, and peers would then not know this process's key. So the
// record is refreshed, at ever longer intervals.
func (m *Machine) maintainDirectory() {
	refresh := m.now >= m.refreshAt && (m.leader == nil || m.mayPutHead())
	if (m.storedSerial != m.record.Serial || refresh) && !m.recording && m.now >= m.recordAt {
		m.putRecord()
	}
	if m.storedSerial != 0 && !m.listed {
		m.readNodes(m.recordRetryInterval())
	}
}

func (m *Machine) putRecord() {
	m.recording = true
	// If refreshAt is lowered while this put is in flight, that refresh must still happen.
	m.refreshAt = math.MaxInt64
	record := m.currentRecord()
	m.env.PutNode(record, func(err error) {
		m.recording = false
		if err != nil {
			m.landedInARow = 0
			m.recordAt = m.now + m.recordRetryInterval()
			m.refreshAt = m.now
			return
		}
		m.landedInARow++
		if m.storedSerial != record.Serial {
			m.storedSerial, m.changedAt = record.Serial, m.now
		}
		m.refreshAt = min(m.refreshAt, m.now+max(m.BucketTimeout, m.now-m.changedAt))
	})
}

// announceEpoch puts a new leader's mark in its record, so that others can detect a rollback to an
// earlier epoch. It does not wait for a put that is in flight, which after an outage may be hanging.
func (m *Machine) announceEpoch() {
	m.refreshAt = m.now
	if m.recording {
		// Either put may land last, so the record is put once more after each.
		m.env.PutNode(m.currentRecord(), func(error) { m.refreshAt = m.now })
	}
}

func (m *Machine) currentRecord() head.Node {
	record := m.record
	record.Seen = m.head.Mark()
	return record
}

// readNodes reads the nodes' records, unless a read is in flight or began less than
// spacing ago.
func (m *Machine) readNodes(spacing time.Duration) {
	if m.listing || m.now < m.listedAt+spacing {
		return
	}
	m.listing, m.listedAt = true, m.now
	m.learnNodes(func(error) { m.listing = false })
}

// learnNodes reads the nodes' records, updates the directory, and then calls done.
func (m *Machine) learnNodes(done func(error)) {
	known := make([]string, len(m.peers))
	for i, p := range m.peers {
		known[i] = p.name
	}
	announced := m.storedSerial != 0
	m.env.ReadNodes(known, func(nodes []head.Node, err error) {
		m.listed = m.listed || announced && err == nil
		for _, n := range nodes {
			if n.Name != m.Self.Name {
				m.learnNode(n)
			} else if announced && n.Member != m.Self {
				m.reclaimName(n)
			}
		}
		done(err)
	})
}

// reclaimName has this node's record written over another process's now. In a process
// that has run for long, the next refresh may be weeks away.
func (m *Machine) reclaimName(other head.Node) {
	// The record may also be a late put by an earlier process on this disk, which is dead.
	duplicate := !other.Left && !m.remembers(other.Incarnation)
	if duplicate {
		m.namesake, m.namesakeUntil = other, m.now+m.Lease
	}
	if m.now >= m.reclaimAt {
		m.refreshAt = m.now
		m.reclaimAt = m.now + m.Lease
		if duplicate {
			m.logger.Warn(describeNamesake(other), "process", other.Member)
		}
	}
}

// learnNode updates the directory from another node's record.
func (m *Machine) learnNode(n head.Node) {
	if n.Seen.Cluster == m.head.Cluster && n.Seen.Counter > m.peersMark.Counter {
		m.peersMark = n.Seen
	}
	// The record may be out of date, so it must not redirect or remove a node that is speaking.
	p := m.find(n.Name)
	speaking := p != nil && p.heard != 0 && m.now < p.heard+m.BucketTimeout
	switch {
	case !n.Left:
		m.peer(n.Name).record = n
		if !speaking {
			m.env.AddPeer(n)
		}
	case p != nil && p.process == n.Member && !speaking:
		m.forget(n.Name)
	}
}
