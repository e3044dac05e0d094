package store

import "testing"

func TestAPendingRenewalPromisesNoTimeThatTheClockMayYetSkip(t *testing.T) {
	const gain = 3000
	l := newLeader()
	l.do(grant(1, 100))
	for range 100 { // until the lease is idle
		l.pass(100)
	}
	l.deadlines.ClockMayGain = gain
	v, _ := l.decide(Proposal{Command: renew(1)})
	if r := v.Leases[0]; !r.Pending || v.Clock < l.now.Clock+gain {
		t.Errorf("at %d it is told %+v, counted from %d", l.now.Clock, r, v.Clock)
	}
}
