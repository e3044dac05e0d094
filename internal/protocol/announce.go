package protocol

import "github.com/cairn-kv/cairn/internal/head"

// If the head that a winner replaced is put back, only the winner's record can tell the old
// leader that it has a successor. So a winner commits nothing until that record
// has landed and a later read has shown its own head. The old leader does the reverse:
// it puts the head and then reads the records. One of the two therefore sees the other.
//
// The winner reads the others' records too, since its own bid may have been over such a head.

// An announcement is a new leader's way through those steps.
type announcement struct {
	recordsRead bool
	announced   bool
	announceAt  Instant // not before
}

func (l *leader) announce() {
	if l.announced || l.now < l.announceAt {
		return
	}
	switch {
	case !l.recordsRead:
		l.announceAt = l.now + l.Patience
		l.learnNodes(func(err error) {
			// One record that stays unreadable must not stop every takeover.
			l.recordsRead = l.announceStep(err == nil || l.now >= l.since+l.Patience) || l.recordsRead
		})
	case l.told.Epoch == l.epoch:
		l.announceAt = l.now + l.Patience
		l.readCheckedHead(false, func(v head.Version, usable bool) {
			if usable {
				l.learnHead(v) // which deposes this leader, unless the head is its own
			}
			l.announced = l.announceStep(usable) || l.announced
		})
	}
}

// mayGoOn reports whether the records have nothing against the head that was won. Until then
// no more is put, since a second branch that grew long enough would pass for the later one.
func (l *leader) mayGoOn() bool {
	return l.announced || l.recordsRead && l.othersSaw.Check(&l.head.Head) == nil
}

// announceStep lets the next request go at once, or soon if the last has failed.
func (l *leader) announceStep(succeeded bool) bool {
	if l.announceAt = l.now; !succeeded {
		l.announceAt += l.Heartbeat
	}
	return succeeded
}

// tellOfHead keeps the record near the head while the bucket alone confirms writes.
// No voter then stands between a candidate and an older head that has been put back.
func (l *leader) tellOfHead() {
	if l.told.Counter < l.head.Counter && !l.answering(l.head.Voters) {
		l.refreshAt = min(l.refreshAt, l.landedAt+l.head.Lease/3)
	}
}
