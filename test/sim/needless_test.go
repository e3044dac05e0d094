package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/test/known"
)

func init() {
	mistakes = append(mistakes,
		mistake{name: "a refused connection needs no trial in an outage", story: "TestWritesGoOnThoughConnectionsToTheLeaderAreRefusedInAnOutage", edits: []edit{
			{"replication/protocol/trial.go", "m.now < m.nextHeadBy", "true"}}},
		mistake{name: "a leader that stays dead in an outage is not sealed out", story: "TestATakeoverEndsThoughAVoterRestartsInTheOutageInWhichTheLeaderDied", edits: []edit{
			{"replication/protocol/trial.go", "v != nil && m.now >= v.since", "false && m.now >= v.since"}}},
		mistake{name: "a short stall holds a bid back", story: "TestStarvedNodesConfirmWritesThoughPutsOfTheHeadHaveFailed", edits: []edit{
			{"replication/protocol/lease.go", "m.leader == nil && gap < m.ProgressTimeout", "m.leader == nil && m.put == nil && gap < m.ProgressTimeout"}}},
	)
}

// refuseConnections has the leader seem dead for a second, so long after an outage has begun.
func refuseConnections(after time.Duration, idle bool) func(*world) {
	return func(w *world) {
		w.awaitOutageLease()
		w.idle = idle
		w.runFor(w.config.Lease)
		leader, heal := w.holder(), bucketOutage(w, nil)
		w.runFor(after)
		reconnect := w.isolate(leader)
		w.seemDead(leader)
		w.runFor(second)
		reconnect()
		w.runFor(2 * second)
		w.awaitService(2*second, w.nodes...)
		heal()
		w.idle = false
	}
}

func TestWritesGoOnThoughConnectionsToTheLeaderAreRefusedInAnOutage(t *testing.T) {
	t.Parallel()
	for after, idle := range map[time.Duration]bool{3 * second: false, 7 * second: true, 20 * second: false} {
		t.Run(fmt.Sprint(after), func(t *testing.T) { tell(t, sealPlan(protocol.DefaultOutageLease), refuseConnections(after, idle)) })
	}
}

// Only the seals that came before the restart can close the epoch.
func TestATakeoverEndsThoughAVoterRestartsInTheOutageInWhichTheLeaderDied(t *testing.T) {
	tell(t, sealPlan(protocol.DefaultOutageLease), func(w *world) {
		old, heal := w.holder(), refusedPuts(w, nil)
		w.runFor(5 * second)
		old.kill()
		w.runFor(4 * second)
		rest := w.others(old)
		other := rest[0]
		if other.process.permit.HeadEpoch != 0 {
			other = rest[1]
		}
		other.kill()
		other.start()
		w.runFor(second)
		heal()
		w.runFor(5 * second)
		w.awaitService(5*second, rest...)
		old.start()
	})
}

func TestWritesGoOnThoughConnectionsToTheLeaderAreRefusedAsAnOutageBegins(t *testing.T) {
	known.Bug(t, "unshown-N5", "does not serve")
	tell(t, sealPlan(protocol.DefaultOutageLease), refuseConnections(0, false))
}

func TestWritesGoOnThoughTheLeaderStallsWhileListingsAreRefused(t *testing.T) {
	known.Bug(t, "unshown-N5", "does not serve")
	tell(t, usualPlan(3, 3), func(w *world) {
		setWeather(weather{refusesLists: true}, w.nodes...)
		w.runFor(2 * second)
		resume := pause(w, w.holder())
		w.runFor(second)
		resume()
		w.runFor(2 * second)
		w.awaitService(2*second, w.nodes...)
		w.clearWeather()
	})
}

// starve stops every node five times a second. Between two stops there is no time to read the records and then the head.
func (w *world) starve(d time.Duration) {
	for end := w.now + d; w.now < end; w.runFor(60 * ms) {
		resume := func() {}
		for _, n := range w.nodes {
			resume = both(resume, pause(w, n))
		}
		w.runFor(140 * ms)
		resume()
	}
}

// starveThroughRefusals has the bucket refuse puts of the head for two leases.
func starveThroughRefusals(leaderRestarts bool) func(*world) {
	return func(w *world) {
		setWeather(weather{refusesPuts: true, sparesRecord: true}, w.nodes...)
		if old := w.holder(); leaderRestarts {
			old.kill()
			old.start()
		}
		w.starve(2 * w.config.Lease)
		counter := w.head.Counter
		w.clearWeather()
		w.starve(10 * second)
		w.expect(w.head.Counter > counter && w.now-w.confirmedAt < 3*second, "the head moves, and writes are confirmed")
	}
}

func TestStarvedNodesConfirmWritesThoughPutsOfTheHeadHaveFailed(t *testing.T) {
	t.Parallel()
	t.Run("a lone bidder's", func(t *testing.T) { tellTimes(t, 3, usualPlan(1, 1), starveThroughRefusals(true)) })
	t.Run("a voter's bids", func(t *testing.T) { tellTimes(t, 3, usualPlan(3, 3), starveThroughRefusals(true)) })
	t.Run("a leader's", func(t *testing.T) { tellTimes(t, 3, usualPlan(3, 3), starveThroughRefusals(false)) })
}

func TestAStarvedLeaderWithoutVotersRenewsALeaseThatHasLapsed(t *testing.T) {
	known.Bug(t, "unshown-N8", "the head moves")
	tell(t, usualPlan(1, 1), starveThroughRefusals(false))
}
