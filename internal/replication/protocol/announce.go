package protocol

import (
	"cmp"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// If a head is put back, a node that was cut off can learn of the later ones only from the
// records. So nothing is confirmed on a head's word until its holder has announced it: has put
// a record that tells of it, and has afterwards found it in place and unopposed. A rival does the
// reverse, for it puts the head and then reads the records. One of the two sees the other.
//
// A bid that lands on a head that was put back gives an epoch a second winner. At most one of the two is announced. The
// other appends nothing, and its word closes nothing. A node takes Appends from only one of them, and both name the same
// voters, so a takeover from either head finds what was confirmed.

// An announcement is the state of that for one head.
type announcement struct {
	announced bool
	checked   bool
	checkAt   MonoTime // not before
	open      int      // the checks that are under way
	split     bool     // in some check one read was answered and the other was not
	seenAt    MonoTime // when a check first found the head in place, or 0
}

// announce reports whether the head with that counter is announced, and sees to the reads.
// A head that is in place may have been away while the record was put, and a rival may have
// served meanwhile. So the records are read beside it.
func (l *leader) announce(a *announcement, counter uint64) bool {
	if a.announced || l.told.Counter < counter || l.now < a.checkAt {
		return a.announced
	}
	// The head may be large for the link. More reads of it would then only crowd out one that is late, or the tail.
	late := a.open > 0
	if late && l.tailFillsLink() {
		return false
	}
	mayHedge := !late && !l.mayLackTail()
	a.checkAt = l.now + l.BucketTimeout<<min(a.open, 2)
	a.open++
	var (
		inPlace    *head.Head
		listed     bool
		answers    int
		gotRecords bool
	)
	answered := func() {
		if answers++; answers == 2 {
			a.open--
			a.checked, a.checkAt = true, l.now+max(l.listPause(), l.Heartbeat)
			a.split = a.split || gotRecords != (inPlace != nil)
			a.announced = a.announced || listed && inPlace != nil && l.othersSaw.Check(inPlace) == nil
		}
	}
	gotHead := func(v head.Version, usable bool) {
		if usable {
			l.learnHead(v) // which deposes this leader, unless the head is its own
			inPlace, a.seenAt = &v.Head, cmp.Or(a.seenAt, l.now)
		}
		answered()
	}
	inTurn := a.split // a bucket that throttles may never answer both at once
	l.learnNodes(!a.checked, "", func(final bool, err error) {
		listed = final
		gotRecords = err == nil
		answered()
		if inTurn && gotRecords {
			l.fetchHead(l.insist, mayHedge, l.expectHead(false), gotHead)
		} else if inTurn {
			answered()
		}
	})
	if !inTurn {
		l.fetchHead(together, mayHedge, l.expectHead(false), gotHead)
	}
	return false
}

// announcing reports whether clients wait for this leader to announce its win, or a head that has landed.
func (l *leader) announcing() bool {
	return !l.win.announced && !l.heir || l.put.isBeingAnnounced()
}

// A win is the head that began a leader's epoch. It first reads the others' records, since its own bid may have been over a head that was put back.
// It appends nothing until the win is announced. So though an epoch may have two winners, its entries have one author,
// and a log that ends in an epoch holds all that was confirmed before it. Every ranking of logs relies on both.
type win struct {
	announcement announcement
	announced    bool // that has passed, and so have the look for a rival's chunks and the dismissal
	look         look
	tail         tail
	counter      uint64
	listed       bool
	// afterNotice says that the records were read after its notice had landed, and had no other.
	afterNotice bool
	listAt      MonoTime // not before
	warnAt      MonoTime
}

func (l *leader) announceWin() {
	w := &l.win
	if l.unclaimed() {
		return
	}
	if !w.listed && !w.announcement.announced && l.now >= w.listAt && !l.noticeOnItsWay() {
		l.listForWin()
	}
	alone := l.traceWin()
	// Without a notice that read cannot announce the win, so the first that can does not wait for it.
	if !w.listed && !w.announcement.announced && (l.noticed == l.epoch || w.announcement.checked) {
		return
	}
	if !w.announcement.announced && l.announcedByNotice() {
		w.announcement.announced, l.sole = true, l.epoch
	}
	if l.announce(&w.announcement, w.counter) && alone && l.dismissCaretakers() {
		if w.announced = true; !l.opened() {
			l.open()
		}
	}
}

func (l *leader) listForWin() {
	w := &l.win
	w.listAt = l.now + l.BucketTimeout
	// Its own record is about to change. If that is not the notice, the put which replaces it fails.
	noticed, except := l.noticed == l.epoch, ""
	if noticed {
		except = l.Self.Name
	}
	l.learnNodes(true, except, func(final bool, err error) {
		w.listed, w.afterNotice = w.listed || err == nil, noticed && final
		w.listAt = l.now + max(l.listPause(), l.winnersPause())
		if !w.listed && l.now >= max(w.warnAt, l.since+l.warnAfter()) {
			w.warnAt = l.now + l.Lease
			l.logger.Error("cannot serve before the nodes' records are read. If the bucket will never return one, "+
				"and no older head has been put back, delete that record", "error", err)
		}
	})
}

// winnersPause returns the least time between a winner's attempts at a read.
func (l *leader) winnersPause() MonoTime { return min((l.now-l.since)/32, l.BucketTimeout) }

// listPause is readPause, but stays short at first while the very listing of the records is refused. A bucket
// that throttles gives each read that it allows to whoever asks next, and the nodes also read it for their clients.
func (l *leader) listPause() MonoTime {
	if l.listRefused {
		return min(l.readPause(), max(2*l.Heartbeat, l.winnersPause()))
	}
	return l.readPause()
}

// unopposed reports whether the records have nothing against the head that was won. Until then
// no more is put, since a second branch that grew long enough would pass for the later one.
func (l *leader) unopposed() bool {
	return l.win.announced || l.win.listed && l.othersSaw.Check(&l.head.Head) == nil
}

// A claim is what a head of its own lets a leader tell clients: that the entries through
// tip are committed and, without voters, that nobody else serves before leaseEnd.
type claim struct {
	counter  uint64
	tip      entry.Index
	leaseEnd MonoTime
	probe    uint64 // it vouches for the reads up to this one
	announcement
}

// unrivalled reports whether, without voters, no other node can serve yet. The leader lease
// alone does not show that: a rival may be waiting out an earlier head that was put back.
func (l *leader) unrivalled() bool { return l.now < l.claimed.leaseEnd }

// heard is announce with a shortcut for a cluster without voters. There a rival must wait out the lease of the last head
// that was announced, and reads the records only afterwards. So while that lease runs, it is enough that this leader's
// record has landed: the rival is sure to find it, and the leader need not read the other records.
func (l *leader) heard(a *announcement, counter uint64) bool {
	return l.told.Counter >= counter && l.regime() == bucketMode && l.unrivalled() || l.announce(a, counter)
}

func (l *leader) goBy(c claim) {
	l.claimed, l.unannounced = c, nil
	l.confirmByHead(c.probe)
}

func (l *leader) announceClaim() {
	if c := l.unannounced; c != nil && l.heard(&c.announcement, c.counter) {
		l.goBy(*c)
	}
}

// announcesLater reports whether next is taken in before it is announced, so that its record goes
// up beside the put of the head after it. That is so where each write waits for both.
func (l *leader) announcesLater(next *head.Head) bool {
	return l.regime() == bucketMode && regimeOf(next.Voters) == bucketMode && !l.stopped
}

// mayAdopt reports whether this leader may take in a head of its own that has a witness.
// One that names the same voters, and no entry that they lack, need not be announced.
func (l *leader) mayAdopt(n *landing) bool {
	voters := l.head.Voters
	same := regimeOf(voters) != bucketMode && slices.Equal(voters, n.Voters) && n.Award == l.head.Award
	switch {
	case n.unwitnessed:
	case l.stopped, same && (n.Tip == l.head.Tip || l.quorumIndex(voters) >= n.Tip.Index):
		return true
	case same && l.quorumActiveIn(voters) && !l.votersLag() && l.now < n.at+l.commonSilence/4:
		return false // their disks may be a little behind the bucket
	case l.unannounced != nil:
		return false // two records on their way could land in either order
	case l.announcesLater(&n.Head):
		return true
	case !n.telling:
		n.telling = true
		l.recordNow()
	}
	return l.heard(&n.announcement, n.Counter) || l.vouchedSinceTold(n)
}

// vouchedSinceTold reports whether the voters make up for records that are late or refused. If they had not
// sealed the epoch after this leader's record had landed, any rival bids later still, and so finds that record.
func (l *leader) vouchedSinceTold(n *landing) bool {
	if n.seenAt == 0 || l.now < n.seenAt+l.ProgressTimeout || !l.win.announced || l.regime() != quorumMode {
		return false
	}
	if n.toldProbe == 0 {
		n.toldProbe, l.probeWanted = l.probe+1, true
	}
	return l.votersVouch(&pendingRead{probe: n.toldProbe})
}
