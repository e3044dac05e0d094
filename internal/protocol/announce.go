package protocol

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/head"
)

// If a head is put back, a node that was cut off can learn of the later ones only from the
// records. So nothing is confirmed on a head's word until its holder has announced it: has put
// a record that tells of it, and has afterwards found it still in place. A rival does the
// reverse, for it puts the head and then reads the records. One of the two sees the other.

// An announcement is the state of that for one head.
type announcement struct {
	announced bool
	checkAt   Instant // not before
}

// announce reports whether the head with that counter is announced, and sees to the read.
func (l *leader) announce(a *announcement, counter uint64) bool {
	if !a.announced && l.told.Counter >= counter && l.now >= a.checkAt {
		a.checkAt = l.now + l.Patience
		l.readCheckedHead(false, func(v head.Version, usable bool) {
			if a.checkAt = l.now + l.Heartbeat; usable {
				l.learnHead(v) // which deposes this leader, unless the head is its own
				a.announced = true
			}
		})
	}
	return a.announced
}

// A win is the head that began a leader's epoch. It commits nothing until that is announced.
// It first reads the others' records, since its own bid may have been over a head that was put back.
type win struct {
	announcement
	counter uint64
	listed  bool
	listAt  Instant // not before
}

func (l *leader) announceWin() {
	w := &l.win
	if w.listed {
		l.announce(&w.announcement, w.counter)
	} else if l.now >= w.listAt {
		w.listAt = l.now + l.Patience
		l.learnNodes(func(err error) {
			// One record that stays unreadable must not stop every takeover.
			w.listed, w.listAt = w.listed || err == nil || l.now >= l.since+l.Patience, l.now+l.Heartbeat
		})
	}
}

// unopposed reports whether the records have nothing against the head that was won. Until then
// no more is put, since a second branch that grew long enough would pass for the later one.
func (l *leader) unopposed() bool {
	return l.win.announced || l.win.listed && l.othersSaw.Check(&l.head.Head) == nil
}

// mayAdopt reports whether this leader may go by a head of its own that has a witness.
// One that names the same voters, and no entry that they lack, need not be announced.
func (l *leader) mayAdopt(n *landing) bool {
	voters := l.head.Voters
	same := len(voters) > 0 && slices.Equal(voters, n.Voters)
	switch {
	case l.stopped, same && (n.Tip == l.head.Tip || l.held(voters) >= n.Tip.Index):
		return true
	case same && l.answering(voters) && l.now < n.at+l.commonSilence/4:
		return false // their disks may be a little behind the bucket
	case !n.telling:
		n.telling = true
		l.recordNow()
	}
	// No read is needed while the lease keeps every rival from bidding.
	return l.told.Counter >= n.Counter && len(voters) == 0 && l.leased() || l.announce(&n.announcement, n.Counter)
}
