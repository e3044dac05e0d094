package sim

import (
	"context"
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

// A call or a watch that requires a leader fails once its node has had none for three seconds.
func TestALeaderThatConfirmsWritesThroughASlowBucketSaysThatItLeads(t *testing.T) {
	atEachPace(t, tellOfSayingThatItLeads, 1500*ms, 2500*ms, 3*second, 3500*ms)
}

func atEachPace(t *testing.T, tell func(*testing.T, time.Duration), slowReplies ...time.Duration) {
	t.Parallel()
	for _, d := range slowReplies {
		t.Run(fmt.Sprint(d), func(t *testing.T) { tell(t, d) })
	}
}

func tellOfSayingThatItLeads(t *testing.T, slowReplies time.Duration) {
	p := usualPlan(3, 3)
	p.requestGap = 50 * ms
	tell(t, p, func(w *world) {
		leader, epoch, shown := w.holder(), w.head.Epoch, w.shown
		leader.weather.slowReplies = slowReplies
		resume := pauseOthers(w, leader)
		var longest time.Duration
		for ledAt, end := w.now, w.now+time.Minute; w.now < end; w.runFor(50 * ms) {
			if leader.process.replica.Status().Leader == leader.name {
				ledAt = w.now
			}
			longest = max(longest, w.now-ledAt)
		}
		w.expect(w.head.Epoch == epoch && w.shown > shown+10, "it has led throughout, and confirms writes")
		if longest >= 3*second {
			w.fail("it has said for 3 s that there is no leader, and for %v at the longest", longest)
		}
		w.clearWeather()
		resume()
	})
}

// A read from before then cannot clear the doubt, and here takes for ever.
func TestALeaderThatComesIntoDoubtWaitsForNoEarlierRead(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		leader := w.holder()
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		leader.weather.slowReplies = 20 * second
		resume := pauseOthers(w, leader)
		leader.process.read(second, func() {})
		w.runFor(400 * ms)
		w.clearWeather()
		w.runFor(second)
		w.awaitService(second, leader)
		resume()
		w.idle = false
	})
}

// The lease must not lapse while each head waits for its witness and its announcement.
func TestALeaderThatLosesItsQuorumConfirmsWritesWithinAMinuteThoughTheBucketIsSlow(t *testing.T) {
	tellOfALoneLeader(t, 3*second)
}

func TestALeaderThatLosesItsQuorumConfirmsWritesThoughEachRequestTakesAThirdOfALease(t *testing.T) {
	tellOfALoneLeader(t, 5*second)
}

func tellOfALoneLeader(t *testing.T, slowReplies time.Duration) {
	p := usualPlan(3, 3)
	p.requestGap = 200 * ms
	tell(t, p, func(w *world) {
		leader := w.holder()
		leader.weather.slowReplies = slowReplies
		resume := pauseOthers(w, leader)
		w.runFor(5 * second)
		w.awaitService(time.Minute, leader)
		w.clearWeather()
		resume()
	})
}

func TestALeaderThatLosesItsQuorumGoesOnWritingThoughEveryRequestToTheBucketIsSlow(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	atEachPace(t, tellOfWritingOn, 3*second, 5*second, 6*second, 7*second, 8*second)
}

func tellOfWritingOn(t *testing.T, slowReplies time.Duration) {
	p := usualPlan(3, 3)
	p.requestGap = 200 * ms
	tell(t, p, func(w *world) {
		leader := w.holder()
		leader.weather.slowReplies = slowReplies
		resume := pauseOthers(w, leader)
		w.runFor(second)
		shown := w.shown
		w.runFor(5 * time.Minute)
		w.expect(w.shown > shown, "writes are committed")
		w.clearWeather()
		resume()
	})
}

// Here the records are read side by side, as by a real node. The first write waits for seven requests in a row,
// and the voters are emptied by four more. Those that follow wait for two or three.
func TestWritesThroughASlowBucketPauseOnlyWhileTheVotersAreEmptied(t *testing.T) {
	for _, request := range []time.Duration{2 * second, 3 * second} {
		t.Run(fmt.Sprint(request), func(t *testing.T) {
			p := usualPlan(3, 3)
			p.requestGap = 200 * ms
			tell(t, p, func(w *world) {
				w.bucketLatency = request
				resume := pauseOthers(w, w.holder())
				for _, limit := range []time.Duration{11 * request, 5 * request} {
					for shown, at, end := w.shown, w.now, w.now+90*second; w.now < end; w.runFor(50 * ms) {
						if w.shown > shown {
							shown, at = w.shown, w.now
						}
						w.expect(w.now-at < limit, "writes are committed")
					}
				}
				w.bucketLatency = p.bucketLatency
				resume()
			})
		})
	}
}

// Puts of the head and of the record overlap, and now and then one takes long enough to be repeated.
func TestTheRecordInTheBucketTellsOfEveryWriteThatTheBucketAloneConfirmed(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			p := usualPlan(3, replicas)
			p.requestGap = 200 * ms
			tell(t, p, func(w *world) {
				leader := w.holder()
				leader.weather.slowWrites = 2 * second
				resume := pauseOthers(w, leader)
				w.runFor(second)
				before := leader.process.replica.Status().Committed
				for end := w.now + time.Minute; w.now < end; w.runFor(5 * ms) {
					committed := leader.process.replica.Status().Committed
					record, err := w.auditor().ReadNode(context.Background(), w.head.Cluster, leader.name)
					w.expect(committed == before || err == nil && record.Seen.Tip.Index >= committed, "the record tells of all that is committed")
				}
				w.clearWeather()
				resume()
			})
		})
	}
}

// Its node sends the read again every three seconds, and each copy waits for the records and the head.
func TestAReadIsAnsweredThoughTheBucketTakesLongerToVouchForItThanItsNodeWaits(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		leader := w.holder()
		w.idle = true
		w.runFor(3 * second)
		leader.weather.slowReplies = 5 * second
		resume, answered := pauseOthers(w, leader), false
		leader.process.read(ages, func() { answered = true })
		w.runFor(25 * second)
		w.expect(answered, "the read is answered")
		w.clearWeather()
		resume()
		w.idle = false
	})
}
