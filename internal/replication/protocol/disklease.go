package protocol

import (
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// A takeover may count a new process on a voter's disk in place of that voter. If the volume was taken from
// the voter by force, that still runs, and has sealed nothing. It can confirm no write, but it could vouch for reads.
// So it vouches only for a disk lease after it has written to its disk, and the new process waits that out.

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
	if l := m.leader; l != nil && !m.HoldsDisk() {
		l.recheck = true
	}
	m.disk.heldUntil = began + diskLease
}

// PredecessorsGone is the input for proof that no earlier process has a lease on this disk.
func (m *Machine) PredecessorsGone() { m.disk.sharedUntil = 0 }

// HoldsDisk reports whether this process has its disk lease.
func (m *Machine) HoldsDisk() bool { return m.now < m.disk.heldUntil }

// awaitsPredecessor reports whether a voter that ran on this disk may still be vouching for reads.
func (m *Machine) awaitsPredecessor() bool {
	return m.now < m.disk.sharedUntil && len(m.head.Voters) > 1 && slices.ContainsFunc(m.head.Voters, func(v head.Member) bool {
		return v != m.Self && slices.Contains(m.remembered, v.Incarnation)
	})
}

// disksBack reports whether a quorum of the head's voters has lately held their disk leases. A short stall only delays reads.
func (l *leader) disksBack() bool {
	holders, since := 0, l.now-2*l.BucketTimeout
	for _, v := range l.head.Voters {
		if p := l.peerFor(v); v == l.Self && l.disk.heldUntil > since || p != nil && l.live(p) && p.heldDiskAt > since {
			holders++
		}
	}
	return len(l.head.Voters) < 2 || holders >= l.head.Quorum
}
