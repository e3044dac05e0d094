package protocol

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// This file only tells operators why there is no leader.

// holderRenews reports whether the head has gone on changing since this node lost the leader.
func (m *Machine) holderRenews() bool {
	return m.head.Holder != m.Self && !m.head.Released && m.headSince >= m.vacancy.since+m.warnAfter() && m.now < m.headSince+m.head.Lease/2
}

// waitingFor says what a takeover lacks, and what an operator can do about it.
func (m *Machine) waitingFor() string {
	switch {
	case m.standsBy() && m.restore.reached != 0:
		return "the nodes of the earlier release to stop; this one stands by"
	case m.restore.needed:
		return "this node's restore from the bucket"
	case m.disowned():
		return "the other voters to take over, since this node has forgotten a part of its epoch"
	case m.tooSmall(m.Self):
		return "a node with enough memory for the live data"
	case m.put != nil || m.now > m.headReads.answered+2*m.BucketTimeout:
		return "the bucket to answer"
	case m.vacancy.agreedAt != 0 && m.vacancy.attempt == nil && !m.maySeal():
		return "the bucket to take a put"
	case m.holderRenews() && m.head.Holder.Name == m.Self.Name:
		return "the process that holds the lease under this node's name to stop: no two may share a --name"
	case m.holderRenews():
		return "the network: " + m.head.Holder.Name + " renews its lease, but it and this node do not hear each other. " +
			"Check this node's --peer-advertise, and that no other process has its --name. " +
			"Its log says if a peer has another release, or a certificate that is refused"
	case m.Light && m.regime() == bucketMode && !m.anyHearsLeader(false) && !m.anyStands():
		return "a node without --light, since only such a one can lead: start or reconnect the full nodes"
	case m.anyHearsLeader(false):
		return "the network: other nodes still hear " + m.head.Holder.Name
	case m.regime() == bucketMode:
		return "the lease of " + m.head.Holder.String() + " to run out"
	case m.regime() == onlyVoter:
		return m.waitingForOnlyVoter()
	}
	a := m.vacancy.attempt
	silent := slices.DeleteFunc(slices.Clone(m.head.Voters), func(v head.Member) bool {
		// A node that is heard need not hear this one.
		answers := a == nil || a.answeredBy(v.Name)
		return v.Name == m.Self.Name || m.hasStatus(m.find(v.Name), true) && answers
	})
	hearsAnother := slices.ContainsFunc(m.head.Voters, func(v head.Member) bool { return v.Name != m.Self.Name && !silent.Names(v.Name) })
	switch {
	case len(silent) > 0 && m.head.Earlier:
		return "voters " + silent.String() + ", which are down or run the earlier release, whose nodes this one cannot hear. " +
			"Run the same release on every voter, either one, and keep their data directories; see docs/operate/upgrade.md"
	case len(silent) > 0 && !hearsAnother && !m.head.Released && m.now < m.headSince+m.head.Lease:
		// The holder may yet renew, which would show that the others are well.
		return "voters " + silent.String() + ", which this node does not hear: they may be down, or its --peer-advertise may be wrong"
	case len(silent) > 0:
		return "voters " + silent.String() + ": start or reconnect them, with their disks, and check each node's --peer-advertise. " +
			"If a machine is gone for good, start an empty node under the same name (--name), which loses nothing. " +
			"If that is not enough, this message will say what is; see docs/operate/recovery.md"
	case a == nil || a.closedBy != stillOpen || m.awaitsPredecessor():
		return "a takeover"
	}
	return "voters that still have their logs: too many disks were lost. `cairn recover` can go on without them, and may lose the last writes"
}
