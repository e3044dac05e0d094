package protocol

import "time"

// `cairn recover` goes on without the voters' seals. A quorum that it has given up may be alive, and cut off from the
// bucket, and would vouch for reads for ever. So the voters' word counts only during the read lease, which a recovery waits out.
// The head's word needs none.

// ReadLease returns for how long after its last put a leader with that outage lease may answer reads without the bucket.
func (c Config) ReadLease(outageLease time.Duration) time.Duration {
	return max(outageLease, c.ReadLeaseMin)
}

// hasReadLease is also false once the quorum has been away for a leader lease, and that has lapsed.
// An operator who finds nodes frozen need not wait for them.
func (l *leader) hasReadLease() bool {
	if l.leased() {
		return true
	}
	if l.inGap() || l.outage.gapAt > l.leaseEnd {
		return false
	}
	since, outageLease := l.renewedAt(), l.head.Keep.OutageLease
	if l.unclaimed() {
		since = l.outage.inheritedEnd - max(outageLease, l.head.Lease)
	}
	if l.put != nil {
		outageLease = min(outageLease, l.put.head.Keep.OutageLease) // a recovery may find that head
	}
	return l.now < since+l.ReadLease(outageLease)
}
