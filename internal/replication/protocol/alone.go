package protocol

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// With Config.ConfirmFromDisk, a leader that is alone makes itself the only voter. Two things that
// other voters would provide must then come from elsewhere.
//
// No seal can stop such a leader, so its lease does, as in bucket mode. It commits nothing and vouches
// for no read once the lease has lapsed, and a successor waits until the lease is over or the process is gone.
//
// No other log can make up for an old copy of its disk. So each head that it puts describes
// that disk, and only a process whose own disk fits the description may succeed it.

// A DirLock identifies the lock that a process holds on its data directory.
type DirLock struct {
	// File is the same for as long as the directory's files are the original ones.
	File uint64
	// Held is the same only for processes that cannot run at once, since one kernel gives them one lock. It is 0 if there is no telling.
	Held uint64
	// HasBucket says that the bucket is inside the directory. A copy of the directory then has a bucket of its own.
	HasBucket bool
}

// votesAlone reports whether this leader should be the only voter.
func (l *leader) votesAlone() bool {
	if !l.ConfirmFromDisk || l.head.Replicas != 1 {
		return false
	}
	alone := l.listed && !slices.ContainsFunc(l.peers, func(p *peer) bool { return !p.ack.Leaving || l.live(p) })
	return alone && !l.draining && l.disk.synced >= l.opening && l.diskKeepsUp()
}

// quorumBacks reports whether a quorum of the head's voters is answering, and shows by that that it has no successor.
func (l *leader) quorumBacks() bool {
	return l.quorumActiveIn(l.head.Voters) && (l.regime() == quorumMode || l.unrivalled())
}

// describeDisk returns the Disk for a head that this leader is about to put.
func (l *leader) describeDisk(next *head.Head) head.Disk {
	switch {
	case regimeOf(next.Voters) != onlyVoter:
		return head.Disk{}
	case next.Voters[0] != l.Self:
		return next.Disk // from an earlier epoch, and soon to be replaced
	}
	return head.Disk{File: l.Lock.File, Synced: l.disk.synced}
}

// lockToShow returns the HolderLock for a bid. A machine that is cloned with its memory has the same
// lock, so only a process that was told to trust its disk lets a successor go by that.
func (m *Machine) lockToShow() uint64 {
	if !m.ConfirmFromDisk {
		return 0
	}
	return m.Lock.Held
}

// leaseOver reports whether the head's holder has given up its lease, has exited, or must have seen
// the lease lapse. The answer holds only if the head is still the newest, which a put over it tests.
func (m *Machine) leaseOver() bool {
	h := &m.head
	return h.Released || m.holderExited() || m.now >= m.headSince+h.Lease+h.Lease/10
}

// holderExited reports whether this process has the very lock that the holder had.
func (m *Machine) holderExited() bool {
	h := &m.head
	if h.Holder.Name != m.Self.Name || h.Holder == m.Self {
		return false
	}
	return h.HolderLock != 0 && h.HolderLock == m.Lock.Held || m.Lock.HasBucket && slices.Contains(m.remembered, h.Holder.Incarnation)
}

// isOnlyVoter reports whether the only voter of h is some process of this node.
func (m *Machine) isOnlyVoter(h *head.Head) bool {
	return regimeOf(h.Voters) == onlyVoter && h.Voters[0].Name == m.Self.Name
}

// diskFault says why this disk may lack writes that an earlier process of this node confirmed as the only voter, or returns "".
func (m *Machine) diskFault() string {
	switch h := &m.head.Head; {
	case !m.isOnlyVoter(h) || h.Voters[0] == m.Self:
		return ""
	case !slices.Contains(m.remembered, h.Voters[0].Incarnation):
		return "is new, damaged or an old copy"
	case m.foundOnDisk < h.Disk.Synced:
		return "has been rolled back"
	case m.Lock.File != h.Disk.File && !m.Lock.HasBucket:
		return "is a copy"
	}
	return ""
}

// succeedsOnlyVoter reports whether this process may close an epoch whose only voter ran on its disk. No other
// node may take its word for that, because only its own put tests the head by which it judged the disk.
func (m *Machine) succeedsOnlyVoter() bool {
	return m.isOnlyVoter(&m.head.Head) && m.diskFault() == "" && m.leaseOver()
}

// keepsDiskAsItIs reports whether a write must wait until this node is no longer the only voter,
// because it would mislead the next process's diskFault. Replacing the log may empty a sound
// disk that is full, and any write may lengthen a log that has been rolled back.
func (m *Machine) keepsDiskAsItIs(w *LogWrite) bool {
	named := m.isOnlyVoter(&m.head.Head) || m.put != nil && m.isOnlyVoter(&m.put.head)
	return named && w.Replace || m.diskFault() != ""
}

// waitingForOnlyVoter is waitingFor where the head names one voter.
func (m *Machine) waitingForOnlyVoter() string {
	const otherwise = "If that disk is gone for good, `cairn recover` can go on without it, and may lose the last writes; see docs/operate/single-node.md"
	switch fault := m.diskFault(); {
	case fault != "":
		return "the disk that confirmed the last writes: --data-dir " + fault + ". Start this node on the original. " + otherwise
	case m.isOnlyVoter(&m.head.Head):
		return "the lease of " + m.head.Holder.String() + " to run out"
	}
	return m.head.Voters[0].Name + ", which confirmed writes from its own disk, to take over: start it there. " + otherwise
}
