package cluster

import (
	"slices"
	"syscall"
)

// withOutageLease reports whether a quorum is to go on confirming writes without the bucket.
func withOutageLease(p *Profile) bool {
	return p.Cairn && !slices.Contains(p.Extra, "--outage-lease=0")
}

// withoutOutageLease reports whether writes are to stop with the leader's lease.
func withoutOutageLease(p *Profile) bool { return p.hasBucket() && !withOutageLease(p) }

// outlastLease keeps the bucket away for several leases.
func (t *turn) outlastLease() {
	t.withoutBucket(t.all()...)
	t.serve(t.all(), func() { t.wait(3 * pause) })
}

// destroyLeaderWithBacklog leaves the writes of a long outage on a bare quorum, less the leader.
func (t *turn) destroyLeaderWithBacklog() {
	t.withoutBucket(t.all()...)
	t.wait(pause)
	for _, i := range t.followers[t.Profile.Nodes/2:] {
		t.isolate(i)
	}
	t.wait(pause)
	t.destroy(t.leader)
}

// pauseAllWithoutBucket stops every node for as long as a recovery takes. None can tell that there was none.
func (t *turn) pauseAllWithoutBucket() {
	t.withoutBucket(t.all()...)
	for _, i := range t.all() {
		t.node(i).signal(syscall.SIGSTOP)
	}
	t.wait(pause)
	for _, i := range t.all() {
		t.node(i).signal(syscall.SIGCONT)
	}
	t.mute(0, outage, t.all()...)
}
