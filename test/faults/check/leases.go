package check

import (
	"time"

	"github.com/cairn-kv/cairn/test/faults/record"
)

// clockGrain is the rounding of the clock by which key leases expire.
const clockGrain = time.Millisecond

// keyLeasesLast requires a key lease to outlive each confirmed grant or renewal
// by its TTL, unless it is revoked, and its keys to go with it. That leases do
// expire is for the recorder to wait for.
func keyLeasesLast(r *run) {
	byLease := map[int64][]*record.Op{}
	for _, op := range r.Ops {
		if op.Lease != 0 {
			byLease[op.Lease] = append(byLease[op.Lease], op)
		}
	}
	for revision, lease := range r.expiries {
		if gone := r.seen.first(revision); gone < earliestEnd(byLease[lease], record.Forever) {
			r.violation("lease %x was due to last until %v, but revision %d ended it by %v", lease, earliestEnd(byLease[lease], record.Forever), revision, gone)
		}
	}
	for _, op := range r.Ops {
		switch {
		case op.Outcome == record.NoLease && op.Kind != record.Revoke && op.Return < earliestEnd(byLease[op.Lease], op.Call):
			r.violation("the lease was due to last until %v, but was gone for %v", earliestEnd(byLease[op.Lease], op.Call), op)
		case op.Outcome == record.Confirmed && op.Kind == record.Revoke:
			for _, key := range r.leased[op.Lease] {
				if r.get(key, op.Revision).Lease == op.Lease {
					r.violation("%s outlived %v", key, op)
				}
			}
		}
	}
}

// earliestEnd returns when a lease may be gone, given its operations, of which
// only grants and renewals confirmed before a time extend it.
func earliestEnd(ops []*record.Op, before record.Time) record.Time {
	expiry, revoked := record.Time(0), record.Forever
	for _, op := range ops {
		switch {
		case op.Kind == record.Revoke && op.MayHaveApplied():
			revoked = min(revoked, op.Call)
		case op.TTL > 0 && op.Outcome == record.Confirmed && op.Return < before:
			expiry = max(expiry, op.Call+op.TTL-clockGrain)
		}
	}
	return min(expiry, revoked)
}
