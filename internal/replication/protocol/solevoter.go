package protocol

import (
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// With one replica, the leader is the only voter, and confirms a write once its own disk has
// it. Two things that the other voters would provide must then come from elsewhere.
//
// No seal can stop such a leader, so its lease does, as in bucket mode. It answers no read
// once the lease has lapsed, and a successor waits for the lease to be over.
//
// No other log can make up for an old copy of its disk. So each head that it puts describes
// that disk, and only a process whose own disk fits the description may succeed it.

// soleVoter reports whether the head's only voter is some process of this node.
func (m *Machine) soleVoter(h *head.Head) bool {
	return len(h.Voters) == 1 && h.Voters[0].Name == m.Self.Name
}

// wantedSoleVoter is wantedVoters for fewer than two replicas. The only voter is always the
// leader that chose it. If its disk is not fit for that, the cluster goes into bucket mode.
func (l *leader) wantedSoleVoter(settings head.Settings) head.Voters {
	if settings.Replicas == 1 && l.diskHealthy() && !l.draining {
		return head.Voters{l.m.Self}
	}
	return nil
}

// describeSoleVoter returns the SoleVoter for a head that this leader is about to put.
func (l *leader) describeSoleVoter(next *head.Head) head.SoleVoter {
	switch {
	case len(next.Voters) != 1:
		return head.SoleVoter{}
	case next.Voters[0] != l.m.Self:
		return next.SoleVoter // inherited from an earlier epoch, and soon to be replaced
	}
	return head.SoleVoter{File: l.m.lock.File, Synced: l.m.disk.synced}
}

// uploadDelay is how long an entry that a quorum holds waits to be uploaded. If one disk is the
// quorum, the head should name the entry within FlushInterval, so half is left for the two puts.
func (l *leader) uploadDelay() time.Duration {
	if len(l.m.head.Voters) == 1 {
		return l.m.FlushInterval / 2
	}
	return l.m.FlushInterval
}

// soleVoterCounts reports whether one voter may still be taken for a quorum. After that the leader
// may have been replaced, though the voter has sealed nothing.
func (l *leader) soleVoterCounts() bool {
	return l.leased() || l.change == nil && l.outageLeaseLeft() > 0
}

// leaseOver reports whether the head's holder has given up its lease, has exited, or must have
// seen the lease lapse. The answer holds only if the head is still the newest, which a put over it tests.
func (m *Machine) leaseOver() bool {
	h := &m.head
	exited := h.Holder != m.Self && h.HolderExited(m.Self.Name, m.lock)
	return h.Released || exited || m.now >= m.headSince+leaseWithMargin(h.Lease)
}

// succeedsSoleVoter reports whether the replies close an epoch whose only voter has restarted. Only
// the candidate's own reply counts, because only its own put tests the head by which it judged its disk.
func (m *Machine) succeedsSoleVoter(replies []reply) bool {
	hasLog := slices.ContainsFunc(replies, func(r reply) bool { return r.from == m.Self && r.Remembers })
	return hasLog && (m.head.TrustDisks || m.leaseOver())
}

// rolledBack reports whether this process found less on its disk than the only voter had synced there.
func (m *Machine) rolledBack() bool {
	h := &m.head.Head
	return m.soleVoter(h) && h.Voters[0] != m.Self && m.foundOnDisk < h.SoleVoter.Synced
}

// copied reports whether this process runs on other files than the only voter did. A copy may lack
// the last confirmed writes, and the original may still be in use.
func (m *Machine) copied() bool {
	h := &m.head.Head
	return m.soleVoter(h) && !h.TrustDisks && m.lock.File != h.SoleVoter.File
}

// keepsDiskAsItIs reports whether a write must wait until this node is no longer the only voter,
// because it would mislead the next process's rolledBack. Replacing the log may empty a sound
// disk that is full, and any write may lengthen a log that has been rolled back.
func (m *Machine) keepsDiskAsItIs(w *LogWrite) bool {
	named := m.soleVoter(&m.head.Head) || m.put != nil && m.soleVoter(&m.put.head)
	return named && w.Replace || m.rolledBack()
}
