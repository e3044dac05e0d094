package protocol

import (
	"errors"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// An announcement takes two trips to the bucket, a put of the record and then a read of the
// others'. A winner can make both at once if it has given notice: if a record which says that it
// bids, sent beside the bid, has landed. Its read then follows a put, as every announcer's does,
// so of the two one still sees the other.
//
// A notice cannot stand for the win, since a bidder that lost and died leaves the same one. But it
// need not stop anybody for long. The winner goes by its early read only if the record of its win lands
// within noticeWindow. So an announcer that finds a notice waits that long, and reads again.
// Where a winner can have a quorum, it needs one for this. So one that has it need not wait for a rival that lost.

// noticeWindow allows for one slow put. It must be the same on every node, and relies on clocks' rates as the lease does.
const noticeWindow = 500 * time.Millisecond

// giveNotice is called as a bid is made. A holder that this process has never heard
// may be of a version that takes no notice, so its successor makes both trips.
func (m *Machine) giveNotice() {
	m.bidOver, m.bidLate = m.head.Mark(), m.mayHaveMissedFlushes()
	p := m.find(m.head.Holder.Name)
	holderHeard := m.head.Holder == m.Self || p != nil && (p.process == m.head.Holder || p.earlier == m.head.Holder) && p.heard != 0
	if m.record.Bids == m.bidEpoch() && slices.Equal(m.bidVoters, m.head.Voters) {
		return // the notice of the last bid stands
	}
	m.noticed, m.bidVoters, m.record.Bids = 0, m.head.Voters, 0
	m.noticeSerial, m.noticeAt = m.record.Serial+1, m.now
	if holderHeard && !m.namesRest {
		m.record.Bids, m.record.Serial = m.bidEpoch(), m.noticeSerial
	}
}

// judgeNames takes in how a put of the head or the record has failed. A store that takes one write a second to a name, as GCS and R2
// do, throttles the copies that lose, where any other fails their condition. A notice would there hold up the record of the win
// for longer than the trip that it saves. A wrong guess costs that trip once, since the next win corrects it.
func (r *ownRecord) judgeNames(err error, ofWin bool) {
	if throttled := errors.Is(err, bucket.ErrThrottled); throttled || ofWin && errors.Is(err, bucket.ErrConditionFailed) {
		r.namesRest = throttled
	}
}

// withdrawNotice keeps it through a lost bid, since one from a fresher head may follow at once.
func (m *Machine) withdrawNotice() {
	if m.put != nil {
		m.biddingAt = m.now
	}
	late := m.noticeUnsent() && m.now >= m.noticeAt+2*m.Heartbeat // it would only hold up the record of the win
	lost := m.now >= m.biddingAt+noticeWindow || !slices.Equal(m.bidVoters, m.head.Voters)
	if bids := m.record.Bids; bids != 0 && (m.head.Epoch >= bids || lost || late) {
		m.record.Bids = 0
		m.record.Serial++
	}
}

func (r *ownRecord) noticeUnsent() bool {
	n := len(r.sending)
	return r.record.Bids != 0 && (n == 0 || r.sending[n-1].record.Serial < r.noticeSerial)
}

// noticeHinders reports whether this node's last record gives notice of a bid from an earlier head than the winner's, which must then wait.
func (m *Machine) noticeHinders() bool {
	last := &m.sending[len(m.sending)-1].record
	return last.Bids != 0 && last.Seen.Counter-uint64(last.Seen.Epoch) != m.head.Counter-uint64(m.head.Epoch)
}

// noticeOnItsWay reports whether a put that gives notice is worth waiting for. The next record would only race with it.
func (m *Machine) noticeOnItsWay() bool { return m.now < m.noticeDue }

// announcedByNotice reports whether the win's first read of the records will do.
func (l *leader) announcedByNotice() bool {
	w := &l.win
	readAfterNotice := w.afterNotice && l.noticed == l.epoch
	toldInTime := l.told.Counter >= w.counter && l.toldAt <= l.since+noticeWindow
	unopposed := l.othersSaw.Check(&l.head.Head) == nil
	followed := !hasSpareVoter(&l.head.Head) || l.hasQuorum()
	return readAfterNotice && toldInTime && unopposed && followed
}

// hasQuorum reports whether a quorum has taken in this leader's win. It will follow no other winner of the epoch.
func (l *leader) hasQuorum() bool {
	return l.quorumIs(func(p *peer) bool { return p.ack.HeadCounter >= l.win.counter })
}

// outvoted reports whether n's bid was over the same head as this winner's, and needs the quorum that this one has.
func (l *leader) outvoted(n *head.Node) bool {
	sameBid := n.Bids == l.epoch && n.Seen.Same(l.bidOver)
	return !l.win.announced && sameBid && hasSpareVoter(&l.head.Head) && l.hasQuorum()
}

// anyNotice reports whether another process may be about to serve without reading the records again. A notice
// is void once an entry of its epoch is flushed: the author of that was announced, so it and that bidder have met.
func (m *Machine) anyNotice(records []head.Node) bool {
	return slices.ContainsFunc(records, func(n head.Node) bool {
		return n.Member != m.Self && n.Bids > m.head.Tip.Epoch && (m.leader == nil || !m.leader.outvoted(&n))
	})
}

// noticesEnd returns when any winner that has missed this node's record must have told of its win.
func (r *ownRecord) noticesEnd() MonoTime { return r.toldAt + noticeWindow + noticeWindow/8 }
