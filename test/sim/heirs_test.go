package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

const (
	auto   = protocol.SuccessionAuto
	always = protocol.SuccessionAlways
)

func linePlan() plan { return outagePlan(3, time.Hour) }

// tellOfHeirs begins its story once the line is as the setting has it on a healthy bucket.
func tellOfHeirs(t *testing.T, p plan, setting protocol.Succession, story func(w *world)) {
	p.config.Succession = setting
	tellWithOutageLease(t, p, func(w *world) {
		w.awaitLine(setting == always)
		w.longestGap = 0
		story(w)
	})
}

func (w *world) awaitLine(open bool) {
	for _, p := range w.processes() {
		w.until("every node has heard of the line", func() bool { return p.replica.Status().LineOpen == open })
	}
}

func slowPuts(w *world, _ *node) func() {
	for _, n := range w.nodes {
		n.weather.slowWrites = 2 * second
	}
	return w.clearWeather
}

// passTurn pauses the leader until an heir serves.
func (w *world) passTurn() (old *node, resume func()) {
	old, turns := w.holder(), w.turnsTaken
	resume = pause(w, old)
	w.awaitService(second, w.others(old)...)
	w.expect(w.turnsTaken > turns, "an heir has taken its turn")
	return old, resume
}

func TestAnHeirServesAtOnceWhateverTheBucketDoes(t *testing.T) {
	t.Parallel()
	well := func(*world, *node) func() { return func() {} }
	type death struct {
		fault
		limit time.Duration
	}
	for _, setting := range []protocol.Succession{auto, always} {
		for state, weather := range map[string]fault{"well": well, "slow": slowPuts, "down": bucketOutage, "refusing": refusedPuts} {
			for how, d := range map[string]death{"killed": {kill, 100 * ms}, "silent": {powerLoss, 300 * ms}} {
				if setting == auto && state == "well" {
					continue
				}
				t.Run(setting.String()+" "+state+" "+how, func(t *testing.T) {
					tellOfHeirs(t, linePlan(), setting, func(w *world) {
						heal := weather(w, nil)
						w.runFor(5 * second)
						w.requestGap = 2 * ms // so that no gap is for want of a write
						w.runFor(200 * ms)
						w.longestGap = 0
						restart := d.fault(w, w.holder())
						w.expectGap(second/2, d.limit)
						w.requestGap = 25 * ms
						w.expectGap(w.config.Lease, second)
						heal()
						restart()
					})
				})
			}
		}
	}
}

// Only the old leader reaches the bucket, so the head goes on naming it. The checks are those made of every commit, read and put.
func TestALeaderThatHasAnHeirTakesNothingFromTheBucket(t *testing.T) {
	t.Parallel()
	for name, sleeps := range map[string]bool{"asleep": true, "awake": false} {
		t.Run(name, func(t *testing.T) {
			tellOfHeirs(t, linePlan(), always, func(w *world) {
				old := w.holder()
				rest := w.others(old)
				heal := both(both(rest[0].cutFromBucket(), rest[1].cutFromBucket()), w.isolate(old))
				if sleeps {
					w.after(second, pause(w, old))
				}
				w.awaitService(second, rest...)
				served := w.probe(ages, []*node{old})
				w.runFor(2 * w.config.Lease)
				w.expect(!served(old) && w.head.Holder == old.process.self, "the head's holder serves nothing")
				w.awaitService(second, rest...)
				heal()
			})
		})
	}
}

// A restore to a time would otherwise lack the heir's writes, and not say so.
func TestADeposedLeadersHeadDoesNotVouchForTheTimeOfItsHeir(t *testing.T) {
	tellOfHeirs(t, linePlan(), always, func(w *world) {
		old := w.holder()
		rest := w.others(old)
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		counter := w.head.Counter
		w.runFor(w.config.Lease/3 - 700*ms) // so that the next put is made after the heir serves, and before the voters are missed
		heal := both(both(rest[0].cutFromBucket(), rest[1].cutFromBucket()), w.isolate(old))
		w.finely("there is an heir", func() bool { return w.turn > w.head.Epoch })
		inherited := w.wall().UnixMilli()
		w.runFor(second)
		w.expect(w.head.Counter > counter && w.head.Written > inherited, "the old leader has put a head since")
		w.expect(w.head.Flushed <= inherited && w.head.Flushed > inherited-1000, "it vouches for the time until it lost its voters")
		heal()
		w.idle = false
	})
}

func TestAnOpenLineStopsALeaderThatLosesItsQuorumUntilTheVotersAreBack(t *testing.T) {
	tellOfHeirs(t, linePlan(), always, func(w *world) {
		leader, rest := w.holder().process, w.others(w.holder())
		restart := both(powerLoss(w, rest[0]), powerLoss(w, rest[1]))
		w.runFor(50 * ms)
		w.expectNoWrites(4 * second)
		w.expect(strings.HasPrefix(leader.replica.Status().WaitingFor, "voters"), "it says for whom it waits")
		restart()
	})
}

func TestALeaderThatLosesItsFollowersOneByOneGoesOnThroughTheBucket(t *testing.T) {
	tellOfHeirs(t, linePlan(), always, func(w *world) {
		leader, restart := w.holder(), func() {}
		for _, n := range w.others(leader) {
			restart = both(restart, powerLoss(w, n))
			w.runFor(600 * ms)
		}
		w.awaitService(3*second, leader)
		restart()
	})
}

func TestAutoOpensTheLineOnlyWhileTheBucketAils(t *testing.T) {
	tellOfHeirs(t, linePlan(), auto, func(w *world) {
		leader, heal := w.holder(), bucketOutage(w, nil)
		w.runFor(3 * second)
		w.expect(leader.process.replica.Status().Succession == "open", "the line has opened without the bucket")
		heal()
		w.awaitLine(false)
		rest := w.others(leader)
		restart := both(powerLoss(w, rest[0]), powerLoss(w, rest[1]))
		w.awaitService(3*second, leader)
		restart()
	})
}

func TestHeirsShareOneOutageLease(t *testing.T) {
	tellOfHeirs(t, outagePlan(3, 12*second), always, func(w *world) {
		heal, end := bucketOutage(w, nil), w.now+12*second
		for range 3 {
			w.runFor(3 * second)
			_, resume := w.passTurn()
			resume()
		}
		w.runFor(end - w.now)
		w.expectNoWrites(2 * second)
		w.requireReads()
		heal()
	})
}

// An operator may have given the nodes up, and recovered the cluster, while they slept. Old Appends wait in their sockets.
func TestHeirsThatSleptForALeaseConfirmNothingWithoutTheBucket(t *testing.T) {
	tellOfHeirs(t, linePlan(), always, func(w *world) {
		old, heal := w.holder(), bucketOutage(w, nil)
		rest := w.others(old)
		resume := both(pause(w, rest[0]), pause(w, rest[1]))
		w.runFor(200 * ms)
		old.kill()
		w.runFor(w.config.Lease * 11 / 10)
		resume()
		w.expectNoWrites(w.config.Lease)
		for _, n := range rest {
			s := n.process.replica.Status()
			w.expect(s.LineOpen && s.Route.Leader == "", "each is in the line, and has lost the leader")
		}
		w.expect(w.turnsTaken == 0, "neither wastes a turn")
		heal()
		w.awaitService(mendLimit, rest...)
		old.start()
	})
}

func TestAnHeirKeepsAndDrainsTheBacklogOnTheDisks(t *testing.T) {
	tellOfHeirs(t, spillPlan(3), auto, func(w *world) {
		heal := bucketOutage(w, nil)
		w.spillFor(12 * second)
		restart := powerLoss(w, w.holder())
		w.spillFor(6 * second)
		heal()
		w.awaitDrained()
		restart()
	})
}

func TestKeyLeasesAreRenewedAndExpireUnderAnHeir(t *testing.T) {
	tellOfHeirs(t, linePlan(), always, func(w *world) {
		follower, heal := w.follower().process, bucketOutage(w, nil)
		l := follower.grantKeyLease(ages)
		w.until("it is granted", func() bool { return l.alive })
		restart := powerLoss(w, w.holder())
		for range 9 {
			w.runFor(store.LeaseTTLMin * second / 3)
			follower.renewKeyLease(l, ages)
		}
		w.expect(l.alive, "the key lease lasts while it is renewed")
		w.runFor(2 * store.LeaseTTLMin * second)
		w.expect(!l.alive, "the key lease has expired")
		heal()
		restart()
	})
}

// The disks are then of an epoch that no head has had, and only a bid that passes every turn outranks them.
func TestAClusterThatLosesPowerUnderAnUnclaimedHeirKeepsItsWrites(t *testing.T) {
	tellOfHeirs(t, linePlan(), always, func(w *world) {
		heal := bucketOutage(w, nil)
		w.passTurn()
		w.runFor(second)
		restart := blackout(w, nil)
		heal()
		w.config.Succession = protocol.SuccessionOff
		restart()
		w.awaitHealth()
		w.expect(w.head.Epoch > w.turn && w.head.Award == head.Award{}, "nodes without the setting have ended the award")
		w.expect(w.head.Takeovers() < 10, "the epochs that were passed over count as no takeovers")
	})
}

func TestAClusterThatUsesUpItsTurnsGetsMoreByABid(t *testing.T) {
	p := linePlan()
	p.requestGap = 100 * ms
	tellOfHeirs(t, p, always, func(w *world) {
		award, heal := w.head.Award, refusedPuts(w, nil)
		for w.turn+3 < award.Last {
			_, resume := w.passTurn()
			resume()
			w.runFor(100 * ms)
		}
		heal()
		w.awaitLine(false)
		restart := kill(w, w.holder())
		w.until("a bid has landed", func() bool { return w.head.Epoch > award.Last })
		restart()
		w.awaitHealth()
		w.awaitLine(true)
	})
}

func TestAVoterWithoutTheSettingKeepsTheLineShut(t *testing.T) {
	tellOfHeirs(t, linePlan(), always, func(w *world) {
		w.config.Succession = protocol.SuccessionOff
		w.follower().restartWith(nil, false)
		w.awaitHealth()
		w.runFor(second)
		w.expect(strings.Contains(w.holder().process.replica.Status().Succession, "a voter has --succession=off"), "the leader says why")
	})
}

// It has saved its log for a recovery, which takes a seal of every turn.
func TestANodeThatHasSealedEveryTurnIsBroughtBackByABid(t *testing.T) {
	tellOfHeirs(t, linePlan(), always, func(w *world) {
		sealer, heal := w.follower(), bucketOutage(w, nil)
		reconnect := w.isolate(sealer)
		sealer.weather.outages--
		w.until("it has saved its log", func() bool { return sealer.process.final != 0 })
		sealer.weather.outages++
		reconnect()
		w.runFor(2 * w.config.BucketTimeout)
		w.awaitService(second, w.others(sealer)...)
		resume := pause(w, w.holder())
		w.runFor(50 * ms)
		w.expectNoWrites(2 * second)
		resume()
		heal()
	})
}

func TestAnHeirHaltsOverAHeadThatWasPutBackAndKeepsItsWrites(t *testing.T) {
	tellOfHeirs(t, linePlan(), always, func(w *world) {
		older := w.head
		w.runFor(3 * second)
		heal := refusedPuts(w, nil)
		_, resume := w.passTurn()
		newest, heir := w.head, w.heir.process
		w.replaceHead(older)
		heal()
		w.until("the heir has halted", func() bool { return heir.replica.Halted() != nil })
		resume()
		w.runFor(2 * second)
		w.replaceHead(newest)
	})
}

func TestAnHeirServesAfterItsLeadersZoneIsLostInAnOutage(t *testing.T) {
	p := outagePlan(5, time.Hour)
	p.config.Replicas, p.zones = 5, [nodesMax]string{"x", "x", "y", "y", "z"}
	tellOfHeirs(t, p, always, func(w *world) {
		heal, old := bucketOutage(w, nil), w.holder()
		_, outside := w.splitAtZone(old)
		restart := wholeZone(powerLoss)(w, old)
		w.awaitService(500*ms, outside...)
		heal()
		restart()
	})
}

func TestTheLineStaysShutWhereOnlyTheBucketCanMakeUpForAZone(t *testing.T) {
	p := outagePlan(4, time.Hour)
	p.config.Replicas, p.config.Succession, p.zones = 5, always, [nodesMax]string{"x", "x", "y", "y"}
	tellWithOutageLease(t, p, func(w *world) {
		inside, outside := w.splitAtZone(w.holder())
		restart := wholeZone(powerLoss)(w, outside[0])
		w.awaitService(2*second, inside...)
		restart()
	})
}
