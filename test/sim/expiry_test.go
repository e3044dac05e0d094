package sim

import (
	"slices"
	"testing"
	"time"
)

func isAlive(l *keyLease) bool { return l.alive }

func TestKeyLeasesThatRunOutTogetherEndQuicklyAndHoldUpNoWrite(t *testing.T) {
	p := usualPlan(3, 3)
	p.decisionTime = 20 * time.Microsecond
	tell(t, p, func(w *world) {
		first := w.quietKeyLease(2 * second)
		for range 1500 {
			w.holder().process.grantKeyLeaseOf(2*second, ages)
		}
		w.awaitEnd(first)
		writes := w.offer(100, 150*ms)
		w.expect(!slices.ContainsFunc(w.keyLeases, isAlive), "all have ended")
		w.runFor(50 * ms)
		w.expect(!slices.ContainsFunc(writes, func(x *write) bool { return !x.answered }), "the writes are answered")
		w.idle = false
	})
}

// The node is small and each commit takes seconds, so few expiries may be in flight.
func TestKeyLeasesEndAsFastAsTheyAreGranted(t *testing.T) {
	p := usualPlan(1, 1)
	p.config.RecentBytes = 256 << 10
	tell(t, p, func(w *world) {
		w.quietKeyLease(2 * second)
		setWeather(weather{slowWrites: 300 * ms}, w.nodes...)
		var abandoned *keyLease
		for tenth := range 160 {
			for range 20 {
				if l := w.holder().process.grantKeyLeaseOf(2*second, ages); tenth == 90 {
					abandoned = l
				}
			}
			w.runFor(100 * ms)
		}
		w.expect(abandoned.granted && !abandoned.alive, "a lease from seven seconds ago has ended")
		w.clearWeather()
		w.idle = false
	})
}

func init() {
	mistakes = append(mistakes,
		mistake{name: "overdue key leases wait for the next tick", story: "TestKeyLeasesThatRunOutTogether", edits: []edit{
			{"replication/replica/housekeep.go", "!r.overdue && r.now", "r.now"}}},
		mistake{name: "a grant pays for no expiry", story: "TestKeyLeasesEndAsFastAs", edits: []edit{
			{"replication/replica/housekeep.go", "i < expiriesPerGrant && ", "false && "}}})
}
