package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// roll restarts one node after another with those flags, and waits until each is ready.
func (w *world) roll(flags *head.Settings, nodes ...*node) {
	for _, n := range nodes {
		old := n.process
		n.restartWith(flags, true)
		w.until(n.name+" is back", func() bool {
			p := n.process
			return p != old && p != nil && p.replica != nil && p.replica.Status().Ready
		})
	}
}

func (w *world) stopCleanly(nodes ...*node) {
	for _, n := range nodes {
		n.stop(func() {})
		w.until(n.name+" has stopped", func() bool { return n.process == nil })
	}
}

func (w *world) expectUsualSettings(d time.Duration) {
	for end := w.now + d; w.now < end; w.runFor(100 * ms) {
		w.expect(w.head.Settings() == w.settings(), "the settings stay")
	}
}

var oddFlags = &head.Settings{Replicas: 1, Periods: head.Periods{Retention: second, RestorePeriod: second, DeleteGrace: second}}

func TestSettingsChangeByARollingRestart(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ nodes, from, to int }{{5, 3, 5}, {5, 5, 3}, {3, 1, 3}, {3, 3, 1}, {1, 3, 1}} {
		t.Run(fmt.Sprintf("%d_nodes_from_%d_to_%d", c.nodes, c.from, c.to), func(t *testing.T) {
			p := usualPlan(c.nodes, c.from)
			p.requestGap = 50 * ms
			tell(t, p, func(w *world) {
				flags := &head.Settings{Replicas: c.to, Periods: oddFlags.Periods}
				w.roll(flags, w.nodes[1:]...)
				w.expectUsualSettings(2 * second)
				w.stopCleanly(w.nodes[0])
				w.expectUsualSettings(2 * second)
				w.nodes[0].flags = flags
				w.nodes[0].start()
				w.runFor(5 * second)
				w.expect(w.head.Settings() == *flags, "the settings have changed")
				w.config.Replicas = c.to
			})
		})
	}
}

func TestOneNodeChangesNoSetting(t *testing.T) {
	p := usualPlan(3, 3)
	p.requestGap = 100 * ms
	tell(t, p, func(w *world) {
		odd := w.follower()
		w.roll(oddFlags, odd)
		handOver(w, odd)
		w.until("it leads", func() bool { return odd.process.replica.Status().Leading })
		w.expectUsualSettings(2 * second)

		resume := both(pause(w, w.others(odd)[0]), pause(w, w.others(odd)[1]))
		w.expectUsualSettings(5 * second)
		resume()
		w.awaitHealth()

		w.stopCleanly(w.others(odd)...)
		w.expectUsualSettings(2 * second)
		w.roll(oddFlags, odd) // and is now the first of a cluster that was stopped
		w.expectUsualSettings(2 * second)
		for _, n := range w.others(odd) {
			n.start()
		}
	})
}

// A head of v0.2.0 has no settings but its replicas, and a recovery leaves it with no holder, like a new cluster's.
func TestTheFirstNodeAfterARecoveryOfAnOlderFormatDoesNotSetTheReplicas(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		w.stopCleanly(w.nodes...)
		recovered := w.head
		recovered.Counter, recovered.Epoch = recovered.Counter+1, recovered.Epoch+1
		recovered.Recovered, recovered.Holder, recovered.Keep = recovered.Epoch, head.Member{}, head.Keep{}
		w.replaceHead(recovered)
		w.beginEpoch(recovered.Epoch)
		w.nodes[0].flags = &head.Settings{Replicas: 1, Periods: oddFlags.Periods}
		w.nodes[0].start()
		w.runFor(2 * second)
		w.expect(w.holder() == w.nodes[0], "it has taken over")
		w.expect(w.head.Replicas == 3, "the replicas are as they were")
		w.forked = true // which ends the story here
	})
}

func TestANodeThatIsGoneHoldsUpAChangeForTenMinutesUnlessOnlyOneIsLeft(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates hours")
	}
	p := usualPlan(3, 3)
	p.tick, p.requestGap = 45*ms, 5*second
	tell(t, p, func(w *world) {
		flags := &head.Settings{Replicas: 3, Periods: oddFlags.Periods}
		w.until("the usual settings are in force", func() bool { return w.head.Settings() == w.settings() })
		w.nodes[2].kill()
		w.roll(flags, w.nodes[:2]...)
		w.expectUsualSettings(9 * time.Minute)
		w.runFor(70 * second)
		w.expect(w.head.Settings() == *flags, "the two have changed the settings")

		w.stopCleanly(w.nodes[1])
		w.roll(nil, w.nodes[0])
		w.runFor(11 * time.Minute)
		w.expect(w.head.Settings() == *flags, "one has not")
		w.nodes[1].start()
		w.nodes[2].start()
	})
}

// With three voters, five replicas mean that all three confirm a write, so that one seal closes an epoch.
// That seal is from a node which lacks what the other two confirmed while the change was in doubt.
func TestALargerQuorumLosesNoWriteWhileItsPutIsInDoubt(t *testing.T) {
	tellOfALargerQuorumInDoubt(t, 0)
}

func TestALargerQuorumLosesNoWriteUnderTheOutageLease(t *testing.T) {
	tellOfALargerQuorumInDoubt(t, time.Hour)
}

func tellOfALargerQuorumInDoubt(t *testing.T, outageLease time.Duration) {
	p := unflushedPlan()
	p.outageLease = outageLease
	tell(t, p, func(w *world) {
		flags := &head.Settings{Replicas: 5}
		last := w.follower()
		w.roll(flags, w.others(last)...)
		w.stopCleanly(last)
		w.runFor(second)
		last.start() // still with the old flags, to be a voter when the change begins
		w.awaitHealth()
		leader := w.holder()
		w.afterRenewal()
		leader.weather.slowReplies = ages
		last.flags, last.process.replica.Replicas = flags, flags.Replicas
		if outageLease > 0 {
			w.until("the leader has handed over, which it is slower to do", func() bool { return w.holder() != leader })
		}
		w.finely("the put has landed", func() bool { return w.head.Replicas == 5 })
		heal := w.isolate(last)
		w.runFor(100 * ms)
		for _, n := range w.others(last) {
			n.kill()
		}
		heal()
		w.awaitService(ages, last)
		w.clearWeather()
		w.config.Replicas = 5
		for _, n := range w.others(last) {
			n.start()
		}
	})
}

func TestAHeadWithoutSettingsWaitsForAllNodesAndTakesTheLongestPeriods(t *testing.T) {
	p := usualPlan(3, 3)
	p.requestGap, p.policy.RestorePeriod = 100*ms, time.Hour
	tell(t, p, func(w *world) {
		w.stopCleanly(w.nodes...)
		older := w.head
		older.Counter, older.Keep = older.Counter+1, head.Keep{}
		w.replaceHead(older)

		w.nodes[0].flags = oddFlags
		for _, n := range w.nodes {
			w.expect(!w.head.Keep.Decided, "nothing is decided while a node is away")
			n.start()
			w.runFor(5 * second)
		}
		longest := head.Settings{Replicas: 3, Periods: head.Periods{RestorePeriod: time.Hour, DeleteGrace: second, OutageLease: w.outageLease}}
		w.expect(w.head.Keep.Decided && w.head.Settings() == longest, "the cluster keeps all that any node would")
	})
}
