package sim

import (
	"testing"
	"time"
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

func TestAHeldKeyLeaseOutlastsACutThatFollowsAStallOfTheFollowers(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		l, leader, follower := w.quietKeyLease(3*second), w.holder(), w.follower()
		resume := pauseOthers(w, leader)
		w.renewFor(leader, l, 2*second) // which goes on through the bucket
		resume()
		w.renewFor(follower, l, 300*ms)
		heal, reconnect := refusedPuts(w, nil), w.isolate(leader)
		w.renewFor(follower, l, 7*second)
		reconnect()
		heal()
		w.renewFor(follower, l, 7*second)
		w.idle = false
		w.expect(l.alive, "the key lease has lasted")
	})
}

// The leader has a quorum without that follower, and waits some seconds before it steps down to bring it back.
func TestAHeldKeyLeaseOutlastsAFollowerThatHasSealedInVain(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		l := w.quietKeyLease(2 * second)
		_, _, sealer, deliverReport := w.oneSeals()
		w.renewFor(sealer, l, 7*second)
		deliverReport()
		w.idle = false
		w.expect(l.alive, "the key lease has lasted")
	})
}

func TestAHeldKeyLeaseOutlastsALoneLeaderThatCannotList(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		l, leader, follower := w.quietKeyLease(8*second), w.holder(), w.follower()
		reconnect := both(w.isolate(leader), w.isolate(follower))
		w.renewFor(leader, l, 2*second) // which goes on through the bucket
		setWeather(weather{refusesLists: true}, w.nodes...)
		w.renewFor(follower, l, 13*second)
		reconnect()
		w.clearWeather()
		w.renewFor(follower, l, 7*second)
		w.idle = false
		w.expect(l.alive, "the key lease has lasted")
	})
}

func (w *world) renewFor(n *node, l *keyLease, d time.Duration) {
	for end := w.now + d; w.now < end; w.runFor(100 * ms) {
		n.process.renewKeyLease(l, ages)
	}
}

// The leader's last put gets through, and the followers' bids come too late.
func TestAHeldKeyLeaseOutlastsATakeoverThatASlowBucketCutsShort(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		l, leader, follower := w.quietKeyLease(2*second), w.holder(), w.follower()
		renew := func(d time.Duration) { w.renewFor(follower, l, d) }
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
	tell(t, usualPlan(3, 3), func(w *world) {
		l, leader := w.quietKeyLease(10*second), w.holder()
		for end := w.now + 2*l.ttl; w.now < end; w.runFor(100 * ms) {
			resume := pauseOthers(w, leader)
			w.runFor(3 * second)
			resume()
		}
		w.expect(!l.alive, "the key lease has expired")
		w.idle = false
	})
}

// Its holder waits at a follower, and is slow to try again afterwards.
func TestAKeyLeaseAgesOnlyForStallsInWhichTheLeaderCouldServe(t *testing.T) {
	for name, strike := range map[string]func(w *world, leader *node) func(){
		"a cut":                func(w *world, leader *node) func() { return both(refusedPuts(w, nil), w.isolate(leader)) },
		"a stall in an outage": func(w *world, leader *node) func() { return both(bucketOutage(w, nil), pauseOthers(w, leader)) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, usualPlan(3, 3), func(w *world) {
				l := w.quietKeyLease(4 * second)
				heal := strike(w, w.holder())
				w.runFor(7 * second)
				heal()
				w.runFor(1500 * ms)
				w.expect(l.alive, "the key lease has lasted")
				w.awaitEnd(l)
				w.idle = false
			})
		})
	}
}

// That time is never added to the clock, so a renewal must not allow for it.
func TestAKeyLeaseThatIsRenewedAsALongCutEndsGainsNoneOfIt(t *testing.T) {
	for name, outage := range map[string]fault{"in an outage": bucketOutage, "while puts are refused": refusedPuts} {
		t.Run(name, func(t *testing.T) {
			tell(t, usualPlan(3, 3), func(w *world) {
				l, follower := w.quietKeyLease(2*second), w.follower()
				epoch, heal, reconnect := w.head.Epoch, outage(w, nil), w.isolate(w.holder())
				w.runFor(8 * second)
				reconnect()
				w.renewFor(follower, l, second)
				heal() // no sooner, or a follower might seal, and a new leader gives each key lease its whole time again
				w.runFor(l.ttl + 3*second)
				w.expect(w.head.Epoch == epoch, "the leader stays")
				w.expect(!l.alive, "the key lease has expired")
				w.idle = false
			})
		})
	}
}

// In about one telling in a hundred the leader steps down seconds later, for a follower that has sealed in vain.
// The next leader then starts the key lease's time again.
func TestAKeyLeaseThatIsRenewedAsACutAndAnOutageEndTogetherGainsNoneOfThem(t *testing.T) {
	for name, outage := range map[string]fault{"an outage": bucketOutage, "refused puts": refusedPuts} {
		t.Run(name, func(t *testing.T) {
			var late uint64
			tell(t, usualPlan(3, 3), func(w *world) {
				l, follower := w.quietKeyLease(2*second), w.follower()
				epoch, heal := w.head.Epoch, both(outage(w, nil), w.isolate(w.holder()))
				w.runFor(8 * second)
				heal()
				w.renewFor(follower, l, second)
				w.runFor(l.ttl + 3*second)
				if l.alive && w.head.Epoch != epoch {
					late++
					w.expect(late <= *tellings/30, "a late takeover seldom lengthens the key lease")
					w.runFor(l.ttl + 3*second)
				}
				w.expect(!l.alive, "the key lease has expired")
				w.idle = false
			})
		})
	}
}

// The simulation checks each expiry against all that was promised.
func TestARenewalDuringAStallOfTheFollowersKeepsItsWholeTTL(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		l, leader := w.quietKeyLease(4*second), w.holder()
		resume := pauseOthers(w, leader)
		w.renewFor(leader, l, 3*second)
		resume()
		w.awaitEnd(l)
		w.idle = false
	})
}

func TestARenewalThatWaitedAtAStalledFollowerComesBeforeTheExpiry(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		l, follower := w.quietKeyLease(2*second), w.follower()
		resume := pauseOthers(w, w.holder())
		w.runFor(3 * second)
		resume()
		w.renewFor(follower, l, 2*second)
		w.expect(l.alive, "the key lease has lasted")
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
		{"replication/replica/decide.go", "if r.CutOff() {", "if false {"}}},
		mistake{name: "key leases age while a follower is sealed out", story: "TestAHeldKeyLeaseOutlastsAFollowerThatHasSealed", edits: []edit{
			{"replication/replica/decide.go", "r.AwaitsTakeover() || ", ""}}},
		mistake{name: "voters that were cut off pass for stalled", story: "TestAKeyLeaseAgesOnlyForStalls", edits: []edit{
			{"replication/replica/absence.go", "if r.VotersWereStalled(a.began) {", "if true {"}}},
		mistake{name: "a stall counts though the bucket was out", story: "TestAKeyLeaseAgesOnlyForStalls", edits: []edit{
			{"replication/replica/absence.go", "a.owed += a.seen", "a.owed += a.seen + a.unseen"}}},
		mistake{name: "a renewal allows for a cut that has been forgotten", story: "TestAKeyLeaseThatIsRenewedAsALongCutEnds", edits: []edit{
			{"replication/replica/absence.go", "r.deadlines.ClockMayGain = a.owed.Milliseconds() + 1", ""}}},
		mistake{name: "a stall shortens the renewals that were confirmed in it", story: "TestARenewalDuringAStall", edits: []edit{
			{"replication/replica/absence.go", "(mayCount + a.owed).Milliseconds()", "0"}}})
}
