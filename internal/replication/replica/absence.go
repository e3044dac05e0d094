package replica

import (
	"time"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// The key leases' clock stands still while the leader hears no quorum, since voters that are cut off may be holding renewals.
// If the voters were only stalled, and the leader saw the bucket meanwhile, it was serving, and a holder could have come to it.
// That shows only once they are back. So the time is noted, and then either added to the clock or forgotten.
//
// Until then each renewal counts from as far as the clock may be moved, so adding the time shortens no promise.

// An absence is the time that the clock may yet be moved by.
type absence struct {
	began      protocol.MonoTime // or 0 while a quorum is heard
	headSeenAt protocol.MonoTime
	unseen     time.Duration // since the leader last saw the head
	seen       time.Duration // before that
	owed       time.Duration // from absences that were stalls
	payAt      protocol.MonoTime
}

// noteAbsence counts time for which only the lack of a quorum has stopped the clock.
func (r *Replica) noteAbsence(missed time.Duration) {
	a := &r.absence
	if a.began == 0 {
		a.began, a.headSeenAt = r.now.Instant, r.now.Instant
	}
	a.unseen += missed
	// It looks each second, so for the rest of a longer wait the bucket was out.
	mayCount := a.seen + min(a.unseen, r.BucketTimeout/2)
	if r.HeadSeenAt() > a.headSeenAt {
		a.seen, a.unseen, a.headSeenAt = mayCount, 0, r.HeadSeenAt()
	}
	r.deadlines.ClockMayGain = (mayCount + a.owed).Milliseconds() + 1
}

// settleAbsence adds or forgets that time, once a quorum is heard again.
func (r *Replica) settleAbsence() {
	switch a := &r.absence; {
	case a.began != 0:
		if r.VotersWereStalled(a.began) {
			a.owed += a.seen
		}
		// The renewals that have waited at the voters come first.
		*a = absence{owed: a.owed, payAt: r.now.Instant + r.ProgressTimeout/2}
		r.deadlines.ClockMayGain = a.owed.Milliseconds() + 1
	case a.payAt != 0 && r.now.Instant >= a.payAt:
		r.clock += a.owed
		*a, r.deadlines.ClockMayGain = absence{}, 0
	}
}
