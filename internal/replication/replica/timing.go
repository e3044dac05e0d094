package replica

import "time"

// The replica's intervals follow from the protocol's configuration, so that a cluster
// with longer timeouts scales all of them together.

// resendAfter is how long a forwarder waits for a reply before it sends a request again.
// It allows for a write that commits through the bucket.
func (r *Replica) resendAfter() time.Duration { return r.BucketTimeout }

// promptWithin is how soon a forwarded write must commit to show that the link to the
// leader has room for more.
func (r *Replica) promptWithin() time.Duration { return r.resendAfter() / 2 }

// rejectAfter is the longest that a write waits in the leader's queue. The rejection must
// reach the forwarder well before that would send another copy.
func (r *Replica) rejectAfter() time.Duration { return r.resendAfter() / 2 }

// handBackAfter takes the place of rejectAfter while the backlog is full. It is the shorter,
// so that a write goes back to its forwarder before it would be rejected.
func (r *Replica) handBackAfter() time.Duration { return r.rejectAfter() / 2 }

// congestedAfter is the wait from which the leader's queue counts as congested. By default
// it is several times stepBudget, so a short burst is still served in order.
func (r *Replica) congestedAfter() time.Duration { return r.Heartbeat / 10 }

// housekeepInterval is how often a leader looks for expired key leases. It bounds what a busy
// leader, whose steps follow each other at once, spends on looking.
func (r *Replica) housekeepInterval() time.Duration { return r.Heartbeat / 5 }
