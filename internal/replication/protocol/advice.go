package protocol

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// This file words what a node without a leader tells operators, in its log, at /readyz and
// in its status. It advises `cairn recover`, which may lose confirmed writes, only when the
// voters' own answers show that no takeover is possible. A node that is silent may be
// healthy, and merely out of this node's reach.

// waitingFor says what a takeover lacks, and what an operator can do about it.
func (m *Machine) waitingFor() string {
	holder, linkFault := m.head.Holder, m.faultyLink()
	switch {
	case m.restore.needed:
		return "this node's restore from the bucket"
	case m.tooSmall(m.Self):
		return "a node with enough memory for the live data"
	case m.now < m.namesakeUntil:
		return "its name: " + describeNamesake(m.namesake)
	case m.put != nil || m.now > m.headReads.answered+m.bucketOverdueAfter():
		return "the bucket to answer"
	case linkFault != "":
		return linkFault
	case m.anyHearsLeader():
		return "the network: other nodes still hear " + holder.Name
	case m.holderRenews() && holder.Name == m.Self.Name:
		return "its name: the leader has the same --name, and no two nodes may share one"
	case m.holderRenews():
		return "a connection to " + holder.Name + ", which still leads. Check the network, and its --peer-advertise" + m.addresses(head.Voters{holder})
	case m.agreed(m.leaderless) && m.leaderless.agreedAt == 0 && !m.mayRequestSeals():
		return holder.Name + " to answer again, or the bucket to take a put so that it can be replaced"
	case len(m.head.Voters) == 0:
		return "the lease of " + holder.String() + " to run out"
	case len(m.head.Voters) == 1:
		return m.missingSoleVoter()
	}
	return m.missingVoters()
}

func describeNamesake(other head.Node) string {
	return "the process at " + other.PeerAddress + " has the same --name, and no two nodes may share one"
}

// faultyLink describes a faulty link to the holder or to a voter, or returns "" if there is none.
func (m *Machine) faultyLink() string {
	for _, p := range m.peers {
		if m.DiagnoseLink == nil || p.name != m.head.Holder.Name && !m.head.Voters.Names(p.name) {
			continue
		}
		if description := m.DiagnoseLink(p.name); description != "" {
			return description
		}
	}
	return ""
}

// holderRenews reports whether the holder is still putting the head. A head that appeared soon
// after the leader was lost proves nothing, since it may be a dead leader's last.
func (m *Machine) holderRenews() bool {
	return m.headSince >= m.leaderless.since+m.BucketTimeout && m.now < m.headSince+2*renewInterval(m.head.Lease)
}

// expectedOwnReply returns what this node would answer to a Seal of its head's epoch.
func (m *Machine) expectedOwnReply() SealReply {
	return m.sealReply(m.sealFor(m.Self.Name, &attempt{}))
}

// expectedReplies returns what the nodes that have lost the leader would answer, as far as their
// statuses show it.
func (m *Machine) expectedReplies() []reply {
	replies := []reply{{m.Self, m.expectedOwnReply()}}
	for _, p := range m.peers {
		if m.reportsLost(p) {
			replies = append(replies, reply{p.process, SealReply{Led: p.status.Resigned, Remembers: p.status.Remembers}})
		}
	}
	return replies
}

// missingVoters is waitingFor when only the voters stand in the way of a takeover.
func (m *Machine) missingVoters() string {
	var silent, intact, emptied head.Voters
	replies := m.expectedReplies()
	for _, v := range m.head.Voters {
		switch i := slices.IndexFunc(replies, func(r reply) bool { return r.from.Name == v.Name }); {
		case i < 0:
			silent = append(silent, v)
		case replies[i].Remembers:
			intact = append(intact, v)
		default:
			emptied = append(emptied, v)
		}
	}
	lacking := m.head.Seals() - len(intact)
	start := fmt.Sprintf("voters %v: start or reconnect them", silent)
	ifRunning := "If they are running, check the network and their --peer-advertise" + m.addresses(silent)
	switch {
	case m.closedBy(replies) != stillOpen:
		return "a takeover"
	case lacking <= 0:
		return fmt.Sprintf("%s. %s. For one that is gone for good, start an empty node under the same --name. "+
			"That loses nothing unless a disk of %v is an older copy or has lost its last write", start, ifRunning, intact)
	case lacking <= len(silent):
		return fmt.Sprintf("%s, at least %d with its disk. %s. If their disks are gone, see %s", start, lacking, ifRunning, recoveryGuide)
	case len(silent) > 0:
		// A holder that is only cut off could still close its epoch, and any other may have the best log.
		return fmt.Sprintf("%s. %s. If that does not help, see %s, because %v have started without their logs", start, ifRunning, recoveryGuide, emptied)
	}
	return fmt.Sprintf("voters that have their logs: %v have started without theirs. If those still exist, restart the nodes with the right --data-dir. "+
		"If not, only `cairn recover` can go on, and it may lose the last writes", emptied)
}

// missingSoleVoter is missingVoters for a head that has one voter.
func (m *Machine) missingSoleVoter() string {
	voter := m.head.Voters[0]
	var found string
	switch {
	case voter.Name != m.Self.Name:
		return fmt.Sprintf("the only voter, %s: start it with its disk. If it is running, see what it says, and check the network and its --peer-advertise%s. If its disk is gone, see %s",
			voter.Name, m.addresses(m.head.Voters), recoveryGuide)
	case !m.leaseOver():
		return "the lease of " + m.head.Holder.String() + " to run out"
	case !m.remembers(voter.Incarnation):
		found = "is new, damaged or an old copy"
	case m.rolledBack():
		found = "has been rolled back"
	case m.copied():
		found = "is a copy"
	default:
		return "a takeover"
	}
	return "the only voter's disk: this --data-dir " + found + ". If the original still exists, run the node on that. " +
		"If not, only `cairn recover` can go on, and it may lose the last writes"
}

const recoveryGuide = "docs/operate/recovery.md"

// addresses lists, in parentheses, the peer addresses in those of the nodes' records that have been read.
func (m *Machine) addresses(nodes head.Voters) string {
	var known []string
	for _, n := range nodes {
		if p := m.find(n.Name); p != nil && p.record.PeerAddress != "" {
			known = append(known, p.record.PeerAddress)
		}
	}
	if len(known) == 0 {
		return ""
	}
	return " (" + strings.Join(known, ", ") + ")"
}
