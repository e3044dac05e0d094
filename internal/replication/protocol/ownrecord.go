package protocol

import (
	"errors"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// ownRecord is this node's record in the bucket.
type ownRecord struct {
	record       head.Node        // as it should be
	recorded     uint64           // the Serial that the bucket is known to have
	stored       head.NodeVersion // the last that landed
	told         head.Mark        // the newest head that a record which landed told of,
	toldAt       MonoTime         // and when that was known
	recordAt     MonoTime         // not before
	recordSent   MonoTime         // the last put of it
	trialSent    MonoTime         // the last put while the leader was late
	sending      []*recordPut     // the last put, and before it those whose outcome is not known
	landedSent   MonoTime         // the last that landed,
	landedAt     MonoTime         // and when that was known
	landedInARow uint64
	changedAt    MonoTime // when the bucket first had that Serial
	refreshAt    MonoTime
	reclaimAt    MonoTime // not before

	// See notice.go.
	noticeAt     MonoTime // when it was to be given
	biddingAt    MonoTime // when a bid was last in doubt
	bidOver      head.Mark
	bidLate      bool // see mayHaveMissedFlushes
	bidVoters    head.Voters
	noticeSerial uint64      // of the first record that gives notice of a bid with those voters
	noticeDue    MonoTime    // while a put that gives notice is under way, when to stop waiting for it
	noticed      entry.Epoch // every version since that notice has told of the bid, or of the win
	namesRest    bool        // see judgeNames
}

type recordPut struct {
	record head.Node
	sent   MonoTime
	lookAt MonoTime // not before
	over   bool
}

const refreshMax = time.Minute

// keepRecord keeps this node's record in the bucket. Another process of its name may
// replace it, and peers would then not know this one's key. It may also be damaged or
// deleted. So it is written again, at intervals that grow to refreshMax.
func (m *Machine) keepRecord() {
	m.withdrawNotice()
	due := m.now >= m.refreshAt || m.leader != nil && m.leader.triesRecord()
	refresh := due && (m.leader == nil || m.mayPutHead())
	free := m.now >= m.recordAt && !m.bidding() && !m.winnerLists()
	if free && (m.recorded != m.record.Serial || refresh || m.wantsTrial()) {
		m.putRecord()
	}
	m.lookForRecord()
	if m.recorded != 0 && !m.listed {
		m.readNodes(m.ProgressTimeout / 4)
	}
}

func (m *Machine) putRecord() {
	// One put at a time, unless it seems to hang.
	m.recordSent, m.recordAt = m.now, m.now+m.BucketTimeout
	if m.lateSince != 0 {
		m.trialSent = m.now
	}
	record := m.record
	// What a record has told is never taken back: nodes may have halted for it, and a recovery must see why.
	if record.Seen = m.head.Mark(); m.told.Counter > record.Seen.Counter {
		record.Seen = m.told
	}
	if m.put.isBeingAnnounced() {
		record.Seen = m.put.landing.Mark()
	}
	if m.rival.Check(&m.head.Head) != nil {
		record.Seen = m.rival
	}
	if record.Bids != 0 {
		m.noticeDue = m.now + noticeWindow
	}
	if record.Bids != m.noticed && m.led != m.noticed {
		m.noticed = 0
	}
	put := &recordPut{record: record, sent: m.now, lookAt: m.now + m.commonSilence}
	m.sending = append(slices.DeleteFunc(m.sending, func(p *recordPut) bool { return p.over }), put)
	copies := 1
	if m.recordAwaited() {
		copies = m.Hedge
	}
	ofWin := copies > 1 && m.leader != nil && !m.leader.opened()
	send := func(done func(head.NodeVersion, error)) {
		m.env.PutNode(record, func(stored head.NodeVersion, err error) {
			m.judgeNames(err, ofWin)
			done(stored, err)
		})
	}
	hedge(copies, send, func(stored head.NodeVersion, err error) {
		switch {
		case put.over:
		case err != nil:
			m.recordFailed(put, err)
		default:
			m.recordLanded(put, stored)
		}
	})
}

// lookForRecord reads the record while clients wait for a slow put of it, which may land long before it is answered.
// A leader without voters does not, since every write would pay for those reads.
func (m *Machine) lookForRecord() {
	rare := m.put != nil // a bid
	if l := m.leader; l != nil {
		rare = !l.win.announced || m.regime() != bucketMode
	}
	if !rare || !m.recordAwaited() {
		return
	}
	for _, put := range m.sending {
		if put.over || m.now < put.lookAt || m.now >= put.sent+m.BucketTimeout {
			continue
		}
		put.lookAt = m.now + max(m.Heartbeat, m.readPause())
		read(m, true, func(done func(head.NodeVersion, error)) { m.env.FindNode(put.record, done) }, func(stored head.NodeVersion, _ error) {
			if stored.ETag != "" && !put.over {
				m.recordLanded(put, stored)
			}
		})
	}
}

func (r *ownRecord) isLast(put *recordPut) bool { return put == r.sending[len(r.sending)-1] }

func (m *Machine) recordFailed(put *recordPut, err error) {
	put.over = true
	m.noticed, m.noticeDue = 0, 0 // the notice may have been replaced
	var pause time.Duration       // none if another put came first
	if !errors.Is(err, bucket.ErrConditionFailed) {
		m.landedInARow, pause = 0, m.ProgressTimeout/4
	}
	if m.isLast(put) {
		m.recordAt = m.now + pause
	}
}

func (m *Machine) recordLanded(put *recordPut, stored head.NodeVersion) {
	record := &put.record
	put.over = true
	m.recordAt = m.now // a put that was sent beside this one will fail, and is not waited for
	m.landedSent, m.landedAt, m.noticeDue = put.sent, m.now, 0
	m.landedInARow++
	if record.Bids != 0 && record.Serial >= m.noticeSerial && m.isLast(put) {
		m.noticed = record.Bids
	}
	if record.Seen.Counter > m.told.Counter {
		m.told, m.toldAt = record.Seen, m.now
	}
	if m.recorded != record.Serial {
		m.recorded, m.changedAt = record.Serial, m.now
	}
	m.refreshAt = m.now + m.refreshPause()
	m.stored = stored
	m.broadcast(&Recorded{stored})
}

// refreshPause grows with the age of the record. Where names rest it is long at once, since the record of a win would wait behind a refresh.
func (m *Machine) refreshPause() time.Duration {
	pause := min(4*m.Lease, refreshMax)
	if !m.namesRest {
		pause = min(pause, m.now-m.changedAt)
	}
	return max(m.recordPauseMin(), pause)
}

// recordAwaited reports whether clients may be waiting for the record, and the bucket took the last one.
func (m *Machine) recordAwaited() bool {
	if m.landedInARow == 0 || m.halt != nil {
		return false
	}
	if l := m.leader; l != nil {
		return l.announcing()
	}
	return m.put != nil || m.lateSince != 0 && m.now < m.lateSince+m.BucketTimeout && m.head.Voters.Names(m.Self.Name)
}

// bidding reports whether this node has just bid, or may be about to, and has no notice to send. A put
// of its record that was still on its way when the bid landed would hold up the one that tells of the win.
func (m *Machine) bidding() bool {
	v := m.vacancy
	switch {
	case m.noticeOnItsWay():
		return true
	case v == nil || m.recorded == 0 || m.noticeUnsent():
		return false
	}
	return m.put != nil && m.now < m.put.firstSent+m.BucketTimeout || m.now < max(v.since+m.Heartbeat/2, m.landedAt+m.Heartbeat/10)
}

// winnerLists reports whether another node has just won, and has yet to serve. It is listing
// the records, and would need one more trip to read any that changed just now.
func (m *Machine) winnerLists() bool {
	serves := m.source != nil && m.source.committed != 0
	justWon := !serves && m.now < m.epochSince+m.CandidateDelay
	follows := m.halt == nil && m.leader == nil && m.vacancy == nil
	return justWon && follows && m.recorded != 0 && !m.noticeHinders()
}

// recordNow has the record put again, without waiting for a put of it that may hang.
func (m *Machine) recordNow() { m.record.Serial, m.recordAt = m.record.Serial+1, m.now }
