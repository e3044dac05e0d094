package sim

import "testing"

// Its leader lease still runs, and the followers cannot take over.
func TestAHeldKeyLeaseOutlastsALeaderThatIsCutOffEarlyInAnOutage(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		l, leader, follower := w.quietKeyLease(5*second), w.holder(), w.follower()
		w.keepRenewing(follower, l, 2*second)
		heal, reconnect := bucketOutage(w, nil), w.isolate(leader)
		w.runFor(7 * second)
		reconnect()
		w.runFor(second)
		w.keepRenewing(follower, l, second)
		heal()
		w.awaitEnd(l)
		w.idle = false
	})
}

func init() {
	mistakes = append(mistakes, mistake{name: "key leases age at a leader that is cut off", story: "TestAHeldKeyLeaseOutlastsALeader", edits: []edit{
		{"replication/replica/decide.go", "r.CutOff() || ", ""}}})
}
