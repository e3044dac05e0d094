package sim

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/test/known"
)

// Its leader lease still runs, and the followers cannot take over.
func TestAHeldKeyLeaseOutlastsALeaderThatIsCutOffEarlyInAnOutage(t *testing.T) {
	tellOfAHeldKeyLeaseAtALeaderThatIsCutOff(t, bucketOutage)
}

func TestAHeldKeyLeaseOutlastsALeaderThatIsCutOffWhilePutsAreRefused(t *testing.T) {
	tellOfAHeldKeyLeaseAtALeaderThatIsCutOff(t, refusedPuts)
}

func tellOfAHeldKeyLeaseAtALeaderThatIsCutOff(t *testing.T, outage fault) {
	tell(t, usualPlan(3, 3), func(w *world) {
		l, leader, follower := w.quietKeyLease(5*second), w.holder(), w.follower()
		w.keepRenewing(follower, l, 2*second)
		heal, reconnect := outage(w, nil), w.isolate(leader)
		w.runFor(7 * second)
		reconnect()
		w.runFor(second)
		w.keepRenewing(follower, l, second)
		heal()
		w.awaitEnd(l)
		w.idle = false
	})
}

// The leader's last put gets through, and the followers' bids come too late.
func TestAHeldKeyLeaseOutlastsATakeoverThatASlowBucketCutsShort(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		l, leader, follower := w.quietKeyLease(2*second), w.holder(), w.follower()
		renew := func(d time.Duration) {
			for end := w.now + d; w.now < end; w.runFor(100 * ms) {
				follower.process.renewKeyLease(l, ages)
			}
		}
		renew(3 * second)
		for last := w.head.Counter; w.head.Counter == last; {
			renew(100 * ms)
		}
		renew(w.config.Lease/3 - 800*ms)
		setWeather(weather{slowWrites: 2 * second}, w.nodes...)
		reconnect := w.isolate(leader)
		renew(second)
		heal := refusedPuts(w, nil)
		renew(7 * second)
		reconnect()
		heal()
		renew(7 * second)
		w.idle = false
		w.expect(l.alive, "the key lease has lasted")
	})
}

func TestAnAbandonedKeyLeaseEndsAtALeaderThatServesThroughTheBucket(t *testing.T) {
	tellOfAnAbandonedKeyLeaseWhileTheFollowersStall(t, 10*second)
}

func TestAnAbandonedKeyLeaseEndsOnTimeThoughBothFollowersKeepStalling(t *testing.T) {
	known.Bug(t, "quorum-5", "not so: the key lease has expired")
	tellOfAnAbandonedKeyLeaseWhileTheFollowersStall(t, 2*second)
}

func tellOfAnAbandonedKeyLeaseWhileTheFollowersStall(t *testing.T, grace time.Duration) {
	tell(t, usualPlan(3, 3), func(w *world) {
		l, leader := w.quietKeyLease(10*second), w.holder()
		for end := w.now + l.ttl + grace; w.now < end; w.runFor(100 * ms) {
			resume := pauseOthers(w, leader)
			w.runFor(3 * second)
			resume()
		}
		w.expect(!l.alive, "the key lease has expired")
		w.idle = false
	})
}

// The voters keep answering, but ever later, so the leader is not cut off.
func TestNoKeyLeaseExpiresWhileItsRenewalWaitsForSlowVoters(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		first := w.quietKeyLease(20 * second)
		l, leader := w.quietKeyLease(6*second), w.holder()
		heal := bucketOutage(w, nil)
		delay := func(d time.Duration) {
			for _, n := range w.others(leader) {
				w.path(leader, n).delay = d
			}
		}
		for d := 50 * ms; d <= 4*second; d += 50 * ms {
			delay(d)
			w.runFor(50 * ms)
		}
		leader.process.renewKeyLease(first, ages) // the holder's other renewal waits behind it
		w.runFor(3 * second)
		delay(0)
		heal()
		for range 10 { // until the links have drained
			leader.process.renewKeyLease(l, ages)
			w.runFor(second)
		}
		w.expect(l.alive, "the key lease has lasted")
		w.awaitEnd(l)
		w.idle = false
	})
}

func init() {
	mistakes = append(mistakes, mistake{name: "key leases age at a leader that is cut off", story: "TestAHeldKeyLeaseOutlastsALeader", edits: []edit{
		{"replication/replica/decide.go", "r.CutOff() || ", ""}}},
		mistake{name: "key leases age at a leader that can only read the head", story: "TestAHeldKeyLeaseOutlastsALeader", edits: []edit{
			{"replication/protocol/contact.go", "l.solitude.proved && ", ""}}},
		mistake{name: "key leases age only with a quorum", story: "TestAnAbandonedKeyLeaseEndsAtALeader", edits: []edit{
			{"replication/protocol/contact.go", "l.solitude.proved && ", "false && "}}},
		mistake{name: "key leases age after a put that the followers could not match", story: "TestAHeldKeyLeaseOutlastsATakeover", edits: []edit{
			{"replication/protocol/contact.go", "+took", "+took*0"}}})
}
