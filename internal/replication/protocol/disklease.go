package protocol

import (
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A takeover may count a new process on a voter's disk in place of that voter. If the volume was taken from
// the voter by force, that still runs, and has sealed nothing. It can confirm no write, but it could vouch for reads.
// So it vouches only for a disk lease after it has written to its disk, and the new process waits that out.
//
// What matters is that the read arrived before the lease ended, and not when that is learnt. So a write that takes longer
// than a lease still vouches for the reads from before it, and a slow disk only delays them.

const (
	// diskLease is no setting, since a new process cannot ask the old one for it.
	diskLease = 1200 * time.Millisecond
	// TouchInterval is how often the driver must write to the disk, and call DiskTouched.
	TouchInterval = diskLease / 3
	// DiskWait is how long after a process has taken a disk its predecessor's lease may last.
	DiskWait = diskLease + diskLease/8
)

// DiskTouched is the input for a write that began at that time, and has reached the disk.
func (m *Machine) DiskTouched(began MonoTime) {
	lapsed := !m.HoldsDisk()
	m.disk.heldUntil, m.disk.touchedAt = began+diskLease, m.now
	if l := m.leader; l != nil && lapsed {
		l.recheck = true
	}
	if s := m.source; s != nil && s.late.nextAt < m.disk.heldUntil {
		s.late = lateAnswer{due: true, probe: s.late.next, next: s.probe, nextAt: m.now}
		s.ackDue = s.ackDue || lapsed && !m.lostLeader()
	}
}

// A lateAnswer is how a follower vouches whose disk leases are over by the time that it learns of them.
type lateAnswer struct {
	due    bool
	probe  uint64 // had arrived before the last lease ended
	next   uint64 // had arrived by nextAt
	nextAt MonoTime
}

// probeToAnswer returns the probe for an Ack, and whether a disk lease covers its arrival.
func (m *Machine) probeToAnswer(s *follower) (probe uint64, covered bool) {
	if m.now < m.disk.touchedAt+TouchInterval { // the next touch will cover this too
		s.late.next, s.late.nextAt = s.probe, m.now
	}
	late := s.late.due && !m.HoldsDisk()
	if s.late.due = false; late {
		return s.late.probe, true
	}
	return s.probe, m.HoldsDisk()
}

// StampOf returns what a process with this lock writes to its disk, once no earlier one can have a lease on that. 0 is no stamp.
func (l DirLock) StampOf(process entry.Incarnation) uint64 {
	if l.Held == 0 {
		return 0
	}
	return l.Held ^ uint64(process)
}

// NoteStamp is the input for the stamp that this process has found on its disk. It reports whether a process that the disk remembers
// left it under this very lock. That one has then exited, and no earlier one has a lease. An earlier one may still run, on a disk of which this is a copy.
func (m *Machine) NoteStamp(stamp uint64) bool {
	for _, process := range m.remembered {
		if stamp != 0 && process != m.Self.Incarnation && stamp == m.Lock.StampOf(process) {
			m.disk.sharedUntil, m.disk.outlived = 0, process
		}
	}
	return m.disk.outlived != 0
}

// HoldsDisk reports whether this process has its disk lease.
func (m *Machine) HoldsDisk() bool { return m.now < m.disk.heldUntil }

// awaitsPredecessor reports whether a voter that ran on this disk may still be vouching for reads.
func (m *Machine) awaitsPredecessor() bool {
	return m.now < m.disk.sharedUntil && m.regime() == quorumMode && slices.ContainsFunc(m.head.Voters, func(v head.Member) bool {
		return v != m.Self && slices.Contains(m.remembered, v.Incarnation)
	})
}

// disksBack reports whether a quorum of the head's voters has lately held their disk leases. A short stall only delays reads.
func (l *leader) disksBack() bool { return l.disksBackedWithin(l.diskLagMax()) }

func (l *leader) disksBackedWithin(d time.Duration) bool {
	since := l.now - d
	holdsOwn := max(l.disk.heldUntil, l.disk.touchedAt) > since
	holders := l.head.Voters.Count(func(v head.Member) bool {
		if v == l.Self && holdsOwn {
			return true
		}
		p := l.peerFor(v)
		return p != nil && l.live(p) && p.heldDiskAt > since
	})
	return l.regime() != quorumMode || holders >= l.head.Quorum
}
