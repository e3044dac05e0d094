package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestALeaderThatIsCutOffFromEverythingAndItsFollowerSayThatThereIsNoLeader(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			p := usualPlan(nodes, nodes)
			p.requestGap, p.config.Lease = 50*ms, time.Hour
			tell(t, p, func(w *world) {
				old := w.holder()
				others := w.others(old)
				minority := append([]*node{old}, others[:nodes/2-1]...)
				heal := both(w.partition(minority, others[nodes/2-1:]), old.cutFromBucket())
				w.runFor(5 * second)
				for _, n := range minority {
					w.expect(n.process.replica.Status().Leader == "", n.name+" says that there is no leader")
				}
				heal()
			})
		})
	}
}

func TestALeaderThatReachesEitherItsFollowersOrTheBucketSaysThatItLeads(t *testing.T) {
	for name, strike := range map[string]fault{
		"no bucket":                bucketOutage,
		"no followers":             pauseOthers,
		"no followers and no puts": func(w *world, leader *node) func() { return both(refusedPuts(w, nil), pauseOthers(w, leader)) },
	} {
		t.Run(name, func(t *testing.T) {
			p := usualPlan(3, 3)
			p.requestGap = 50 * ms
			tell(t, p, func(w *world) {
				leader := w.holder()
				w.idle = true
				w.runFor(2 * second)
				end := strike(w, leader)
				for until := w.now + 2*w.config.Lease; w.now < until; w.runFor(50 * ms) {
					w.expect(leader.process.replica.Status().Leader == leader.name, "it says that it leads")
				}
				w.idle = false
				end()
			})
		})
	}
}
