package protocol

import "github.com/cairn-kv/cairn/internal/format/head"

// Only the bucket can finish a handover or a change of the voters, and neither can be undone halfway. One that
// began in an outage would cost its service to a quorum that could have gone on. A leader learns of an outage
// only when a request fails, which may be seconds later. So it first makes each kind of request that will be needed.
//
// This only delays, and so does not bear on safety.

// A rehearsal is a put of the head, a put of the leader's record and a read of the head, side by side. The records are read too if they will be needed.
type rehearsal struct {
	counter uint64 // of the newest head when it began
	at      MonoTime
	read    bool
	readAt  MonoTime // not before
}

func (l *leader) rehearse() *rehearsal {
	l.recordNow()
	l.rehearsedOver = l.head.Counter
	return &rehearsal{counter: l.head.Counter, at: l.now}
}

// passed reports whether all of that has worked, and sees to the reads.
func (l *leader) passed(r *rehearsal, withRecords bool) bool {
	if !r.read && l.now >= r.readAt {
		r.readAt = l.now + l.BucketTimeout
		l.readCheckedHead(withRecords, func(_ head.Version, usable bool) { r.read, r.readAt = r.read || usable, l.now+l.ProgressTimeout })
	}
	return r.read && l.head.Counter > r.counter && l.landedSent >= r.at
}
