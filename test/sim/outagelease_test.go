package sim

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/kv/store"
)

var outages = map[string]fault{"down": bucketOutage, "refusing puts": refusedPuts}

// outagePlan has a short lease, so that an outage soon outlasts it.
func outagePlan(nodes int, outageLease time.Duration) plan {
	p := usualPlan(nodes, 3)
	p.config.Lease, p.outageLease, p.requestGap = 4*second, outageLease, 25*ms
	return p
}

// awaitOutageLease returns once the leader's head has the outage lease.
func (w *world) awaitOutageLease() {
	w.until("the outage lease is in force", func() bool { return w.holder().process.head.Keep.OutageLease == w.outageLease })
}

func tellWithOutageLease(t *testing.T, p plan, story func(w *world)) {
	tell(t, p, func(w *world) {
		w.awaitOutageLease()
		story(w)
	})
}

// expectNoWrites runs for d, and fails if any entry is committed meanwhile.
func (w *world) expectNoWrites(d time.Duration) {
	shown := w.shown
	w.runFor(d)
	w.expect(w.shown == shown, "nothing is committed")
}

func TestAQuorumConfirmsWritesUntilTheOutageLeaseEnds(t *testing.T) {
	t.Parallel()
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			tellWithOutageLease(t, outagePlan(3, 20*second), func(w *world) {
				leader, heal := w.holder().process, outage(w, nil)
				w.expectGap(15*second, second)
				left := leader.replica.Status().OutageLeaseLeft
				w.expect(0 < left && left < 6*second, "the leader says how much is left")
				w.runFor(left + second)
				w.expectNoWrites(2 * second)
				w.requireReads()
				heal()
			})
		})
	}
}

// In bucket mode nobody need ask the leader for a seal, so only the short lease keeps two leaders apart.
func TestAnOutageLeaseDoesNothingInBucketMode(t *testing.T) {
	p := outagePlan(2, time.Hour)
	p.config.Replicas = 5
	tellWithOutageLease(t, p, func(w *world) {
		old := w.holder()
		heal := exile(w, old)
		w.awaitService(2*w.config.Lease, w.others(old)...)
		w.runFor(2 * second) // for clients to read from the old leader
		w.expect(!old.process.replica.Route().Accepting, "the old leader takes no writes")
		heal()
	})
}

// An operator may have given the nodes up, and recovered the cluster, in the time that they were away.
func TestAQuorumThatWasAwayForALeaseConfirmsNothingWithoutTheBucket(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]func(w *world) []*node{
		"all":           func(w *world) []*node { return w.nodes },
		"the leader":    func(w *world) []*node { return []*node{w.holder()} },
		"the followers": func(w *world) []*node { return w.others(w.holder()) },
	} {
		t.Run(name, func(t *testing.T) {
			tellWithOutageLease(t, outagePlan(3, time.Hour), func(w *world) {
				heal := bucketOutage(w, nil)
				pauseFor := func(d time.Duration) {
					resume := func() {}
					for _, n := range away(w) {
						resume = both(resume, pause(w, n))
					}
					w.runFor(d)
					resume()
				}
				w.runFor(2 * w.config.Lease)
				pauseFor(w.config.Lease / 2)
				w.awaitService(3*second, w.nodes...)
				pauseFor(w.config.Lease * 11 / 10)
				w.expectNoWrites(2 * w.config.Lease)
				heal()
				w.awaitHealth()
				w.runFor(w.config.Lease)
				heal = bucketOutage(w, nil)
				w.runFor(2 * w.config.Lease)
				w.awaitService(second, w.nodes...) // the next outage is a new one
				heal()
			})
		})
	}
}

// The pause comes before it knows that it leads. The check is the one made of every commit.
func TestAWinnerThatSleptForALeaseAfterItsBidHasNoOutageLease(t *testing.T) {
	tellWithOutageLease(t, outagePlan(3, time.Hour), func(w *world) {
		old, epoch := w.holder(), w.head.Epoch
		rest := w.others(old)
		old.kill()
		for w.head.Epoch == epoch {
			w.runFor(ms)
		}
		resume := both(pause(w, rest[0]), pause(w, rest[1]))
		w.runFor(2 * w.config.Lease)
		resume()
		w.awaitService(mendLimit, rest...)
		old.start()
	})
}

func TestAPausedLeaderWakesDeposedInAnOutage(t *testing.T) {
	tellWithOutageLease(t, outagePlan(3, time.Hour), func(w *world) {
		old := w.holder()
		resume := pause(w, old)
		w.awaitService(3*second, w.others(old)...)
		heal, reconnect, shown := bucketOutage(w, nil), w.isolate(old), w.shown
		resume()
		w.runFor(2 * w.config.Lease)
		w.expect(old.process.shown.Position().Index < shown, "it has committed nothing more")
		reconnect()
		w.awaitService(3*second, w.nodes...)
		heal()
	})
}

func TestFollowersMayFailInTurnDuringAnOutage(t *testing.T) {
	tellWithOutageLease(t, outagePlan(3, time.Hour), func(w *world) {
		leader, heal := w.holder(), bucketOutage(w, nil)
		w.runFor(w.config.Lease)
		for _, n := range w.others(leader) {
			n.process.pause()
			w.runFor(3 * second)
			w.awaitService(100*ms, leader)
			n.process.resume()
		}
		// The one with the slow disk is not fit to become a voter, but it is one.
		n := w.follower()
		n.diskHangs = w.now + 8*second
		w.runFor(7500 * ms)
		resume := pause(w, w.others(leader)[1])
		w.runFor(second)
		w.awaitService(100*ms, leader)
		resume()
		heal()
	})
}

func TestKeyLeasesAreRenewedAndExpireInAnOutage(t *testing.T) {
	tellWithOutageLease(t, outagePlan(3, time.Hour), func(w *world) {
		follower, heal := w.follower().process, bucketOutage(w, nil)
		w.runFor(w.config.Lease)
		l := follower.grantKeyLease(ages)
		for range 9 {
			w.runFor(store.LeaseTTLMin * second / 3)
			follower.renewKeyLease(l, ages)
		}
		w.expect(l.alive, "the key lease lasts while it is renewed")
		w.runFor(2 * store.LeaseTTLMin * second)
		w.expect(!l.alive, "the key lease has expired")
		heal()
	})
}

func TestKeyLeasesStandStillInAnOutageWithoutAQuorum(t *testing.T) {
	tellWithOutageLease(t, outagePlan(3, time.Hour), func(w *world) {
		leader, heal := w.holder(), bucketOutage(w, nil)
		w.runFor(w.config.Lease)
		l := leader.process.grantKeyLease(ages)
		w.until("it is granted", func() bool { return l.alive })
		resume := both(pause(w, w.others(leader)[0]), pause(w, w.others(leader)[1]))
		w.runFor(store.LeaseTTLMin*second + 1500*ms)
		w.expect(!leader.process.replica.Route().Accepting, "the leader takes no write that it could not confirm")
		resume()
		w.awaitService(second, leader)
		w.expect(l.alive, "the key lease has outlasted the time in which nobody could renew it")
		heal()
	})
}

func TestOneSealDoesNotDeposeALeaderInAnOutage(t *testing.T) {
	tellWithOutageLease(t, outagePlan(3, time.Hour), func(w *world) {
		leader, heal := w.holder(), bucketOutage(w, nil)
		w.runFor(w.config.Lease)
		// A node that reaches only the bucket, and sees the head stand still, seals so as to save its log.
		sealer := w.follower().process
		reconnect := w.isolate(sealer.node)
		sealer.node.weather.outages--
		w.runFor(3 * w.config.Lease)
		sealer.node.weather.outages++
		reconnect()
		w.runFor(2 * w.config.BucketTimeout)
		w.expect(sealer.replica.Route().Leader == "", "one follower has sealed the epoch")
		w.awaitService(second, leader)
		heal()
	})
}

func TestNoHandoverIsRiskedOnABucketThatIsBackForAMoment(t *testing.T) {
	tellWithOutageLease(t, outagePlan(3, time.Hour), func(w *world) {
		leader, healLeader := w.holder(), w.holder().cutFromBucket()
		refusePuts := func(refuse bool) {
			for _, n := range w.nodes {
				n.weather.refusesPuts = refuse
			}
		}
		refusePuts(true)
		w.runFor(w.config.Lease)
		refusePuts(false)
		w.runFor(5 * second)
		refusePuts(true)
		w.expectGap(3*second, second)
		w.expect(w.holder() == leader, "the leader stays")
		refusePuts(false)
		w.runFor(15 * second)
		w.expect(w.holder() != leader, "it hands over once only its own way to the bucket is cut")
		healLeader()
	})
}

// The first put of the head comes seconds after the uploads began to fail, and stays in doubt for the whole outage.
func TestAFollowerThatStallsAsAnOutageBeginsKeepsItsVote(t *testing.T) {
	tellWithOutageLease(t, usualPlan(3, 3), func(w *world) {
		leader, followers := w.holder(), w.others(w.holder())
		w.requestGap = 25 * ms
		w.afterRenewal()
		heal := refusedPuts(w, nil)
		w.runFor(2 * second)
		resume := pause(w, followers[0])
		w.runFor(5 * second)
		resume()
		w.runFor(second)
		resume = pause(w, followers[1])
		w.awaitService(second, leader)
		resume()
		heal()
	})
}
