package protocol

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// While the line of succession is open, a voter may have replaced the leader with no trace in the
// bucket. So the leader is bound: it takes the bucket's word for nothing. It is free again once a quorum has
// heard that the line is shut, since an heir needs a quorum that has not.
//
//  1. The head's award gives each of the next epochs to one voter. A bid over such a head takes the epoch after the last
//     turn, and its seals cover every turn, whatever the bidder's own setting is. So do a saved log's seal and a recovery.
//  2. A put that changes the voters or the outage lease makes a new award, and is announced.
//  3. A leader opens the line only while a quorum holds its opening entry and all that a head names or may name, and no
//     change of the award is under way. Each Append says whether it is open, and a voter remembers the latest word, in memory.
//  4. A bound leader's heads name only committed entries, and keep the award. The head vouches for none of its reads, it
//     changes nothing in the bucket while it hears no quorum, and its word alone does not close its epoch.
//  5. It is free once a quorum has answered a probe that said that the line is shut. If it opens the line again before
//     then, the answers so far count for nothing.
//
// The quorum that seals for an heir and the one that frees a leader share a voter. If that sealed first, it never answers the
// probe. If it answered first, it seals for no heir until the line has opened again. So a leader that has an heir is bound
// for good, and all that it has confirmed is on a quorum, which the heir's seals meet.
//
// A turn belongs to one process, and seals are forgotten only with the incarnation that gave them. So each epoch has one
// author, though no vote is written to a disk. A head that is put back has the same award, so that a bid from it seals
// every turn, or else a record tells of a later head. test/model/succession checks these rules.

// calmLeases is for how many leases SuccessionAuto keeps the line open after the bucket last ailed.
const calmLeases = 4

// A Line is a leader's word that the line of succession is open. The zero Line says that it is shut.
type Line struct {
	Award uint64 // the id of the head's
	// An heir may commit before Until without a put, and a quorum was last heard at QuorumAt. Both are
	// on the receiver's clock, and no later than the truth. They are 0 until the leader has an Ack from it.
	Until, QuorumAt MonoTime
}

// lineState is a leader's part in the line. Whether it is bound outlasts it, in Machine.line.
type lineState struct {
	shutProbe uint64   // the first that said that the line is shut, while the leader is still bound, or 0
	ailedAt   MonoTime // when the bucket last ailed
	heardAt   MonoTime // when a quorum last seemed to be answering
	// excludes says that a node has sealed this epoch and is not in the line, so that only a bid brings it back.
	excludes bool

	// No heir had served at ledWall. The same will hold of askedWall once a quorum has answered wallProbe.
	ledWall, askedWall int64
	wallProbe          uint64
	askAt              MonoTime // not before
}

// bound reports whether this process, in the last epoch that it led or followed, may have an heir.
func (m *Machine) bound() bool { return m.line.Award != 0 }

// tendLine opens and shuts the line.
func (l *leader) tendLine() {
	if l.head.Award.ID == 0 {
		return
	}
	s := &l.succession
	if l.bucketAils() {
		s.ailedAt = l.now
	}
	if l.hearsVoters() {
		s.heardAt = l.now
	}
	switch {
	case !l.bound():
		if l.wantsLine() && l.mayOpenLine() {
			l.line.Award, s.ledWall = l.head.Award.ID, l.wall
			l.logger.Info("the line of succession is open", "epoch", l.epoch)
		}
	case !l.hearsVoters():
		s.shutProbe = 0 // it cannot get free, and voters that still hear it must be able to replace it
	case s.shutProbe == 0:
		if l.win.announced && !l.wantsLine() {
			s.shutProbe, l.probeWanted = l.probe+1, true
		}
	case l.vouchedBy(l.head.Voters, &pendingRead{probe: s.shutProbe}):
		l.line.Line, s.shutProbe, l.recheck = Line{}, 0, true
		l.logger.Info("the line of succession is shut", "epoch", l.epoch)
	}
	if l.bound() {
		l.line.Until, l.line.QuorumAt = max(l.leaseEnd, l.now+l.outageLeaseLeft()), l.outage.quorumAt
		l.noteLedWall()
	}
}

// mayOpenLine reports whether a quorum of the voters has all that the bucket has confirmed, or may yet.
func (l *leader) mayOpenLine() bool {
	newest := &l.head.Head
	if l.put != nil {
		newest = &l.put.head
	}
	return l.serving() && newest.Award == l.head.Award && l.quorumIndex(l.head.Voters) >= max(l.opening, newest.Tip.Index)
}

// wantsLine does not bear on safety.
func (l *leader) wantsLine() bool {
	s := &l.succession
	switch {
	case l.Succession == SuccessionAuto && l.now >= s.ailedAt+calmLeases*l.Lease, l.lineObstacle() != "":
		return false
	case l.awaitsHeir():
		return true
	case !l.disksBack() && !l.adrift():
		return false // only the head can vouch for reads, and it still answers
	case l.now == s.ailedAt:
		return l.bound() || l.quorumActive() && !l.votersLag()
	}
	live := 0
	for _, v := range l.head.Voters {
		if p := l.peerFor(v); v == l.Self || p != nil && l.live(p) {
			live++
		}
	}
	return live > l.head.Quorum && l.disksBackedWithin(l.diskLagMax()/4)
}

// awaitsHeir reports whether a voter has sealed this epoch for an heir. The line then stays open and the voters
// as they are, since the next heir brings that voter back. A put that dropped it might stay in doubt through an outage.
func (l *leader) awaitsHeir() bool {
	return l.bound() && l.sealMet != 0 && l.succession.shutProbe == 0 && !l.succession.excludes
}

// heirMayFollow reports whether this leader could step down without need of the bucket.
func (l *leader) heirMayFollow() bool {
	return l.bound() && l.succession.shutProbe == 0 && !l.succession.excludes && l.lineObstacle() == ""
}

// lineObstacle says what keeps the line shut whatever the state of the bucket, or returns "".
func (l *leader) lineObstacle() string {
	h := &l.head
	switch {
	case !hasSpareVoter(&h.Head):
		return "there is no voter to spare"
	case l.zoneIsNeeded():
		return "the loss of one zone would leave no quorum"
	case !l.leased() && l.outageLeaseLeft() == 0:
		return "the outage lease has ended"
	case l.change != nil || l.agreement.keep.OutageLease != h.Keep.OutageLease && !l.putsFail():
		return "the voters or the settings are changing"
	case l.epoch+2*head.ReplicasMax > h.Award.Last, l.succession.excludes && !l.putsFail():
		return "the next leader must win its epoch in the bucket"
	}
	for _, v := range h.Voters {
		if p := l.peerFor(v); p != nil && p.ack.At == 0 {
			return "a voter has --succession=off, or another --lease"
		}
	}
	return ""
}

func (l *leader) describeLine() string {
	switch {
	case l.Succession == SuccessionOff:
		return ""
	case l.bound():
		return "open"
	case l.lineObstacle() != "":
		return "shut: " + l.lineObstacle()
	case l.Succession == SuccessionAuto && !l.bucketAils():
		return "shut: the bucket is well"
	}
	return "shut: too few voters keep up"
}

// zoneIsNeeded reports whether only the bucket could make up for some zone. One that holds a quorum is not counted on to fail.
func (l *leader) zoneIsNeeded() bool {
	voters := l.head.Voters
	return slices.ContainsFunc(voters, func(v head.Member) bool {
		zone, inside := l.zoneOf(v), 0
		for _, other := range voters {
			if zone != "" && l.zoneOf(other) == zone {
				inside++
			}
		}
		return max(inside, len(voters)-inside) < l.head.Quorum
	})
}

func (l *leader) bucketAils() bool {
	headLate := l.put.isPending() && l.now >= l.put.firstSent+l.lateAfter(0)
	return l.unclaimed() || headLate || l.bucketLate()
}

// lineFor returns this leader's word for p. The clock of p has passed the reading in its last Ack.
func (l *leader) lineFor(p *peer) Line {
	if !l.bound() || l.succession.shutProbe != 0 {
		return Line{}
	}
	if p.ack.At == 0 || p.member != p.process || !l.hasTimesToTell() {
		return Line{Award: l.line.Award}
	}
	shift := p.ack.At - l.now
	return Line{l.line.Award, l.line.Until + shift, l.line.QuorumAt + shift}
}

// mayName reports whether a head may name the entries through index. An heir may lack any that are not committed.
func (l *leader) mayName(index entry.Index) bool { return !l.bound() || index <= l.committed }

// mayHaveHeir reports whether this leader must leave the bucket alone. No read of the head can show that it still leads.
func (l *leader) mayHaveHeir() bool { return l.bound() && (l.stallProbe != 0 || !l.hearsVoters()) }

// stranded reports whether this leader can neither serve nor get free. If its voters have restarted, a takeover needs its seal.
// Once no heir could follow it, it waits for as long as their return would let it answer reads.
func (l *leader) stranded() bool {
	onlyReads := !l.leased() && l.outageLeaseLeft() == 0 && l.hasReadLease()
	return l.bound() && l.now >= l.succession.heardAt+l.quorumPatience() && !onlyReads
}

func (l *leader) noteLedWall() {
	s := &l.succession
	if s.wallProbe != 0 && l.vouchedBy(l.head.Voters, &pendingRead{probe: s.wallProbe}) {
		s.ledWall, s.wallProbe = s.askedWall, 0
	}
	if s.wallProbe == 0 && l.now >= s.askAt {
		s.askedWall, s.wallProbe, s.askAt, l.probeWanted = l.wall, l.probe+1, l.now+l.commonSilence/2, true
	}
}

// lastLed returns a wall time before which no other leader can have confirmed a write, provided that this one's next put lands.
func (l *leader) lastLed() int64 {
	if l.bound() {
		return min(l.wall, l.succession.ledWall)
	}
	return l.wall
}
