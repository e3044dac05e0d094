package sim

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/kv/store"
)

// quietKeyLease stops the other clients, lets their key leases expire, and grants one.
func (w *world) quietKeyLease(ttl time.Duration) *keyLease {
	w.idle = true
	w.runFor(6 * second)
	l := w.holder().process.grantKeyLeaseOf(ttl, ages)
	w.until("it is granted", func() bool { return l.promised != 0 })
	return l
}

// keepRenewing requires each renewal to be confirmed within half a second.
func (w *world) keepRenewing(at *node, l *keyLease, d time.Duration) {
	for end := w.now + d; w.now < end; {
		sent := w.now
		at.process.renewKeyLease(l, ages)
		w.runFor(500 * ms)
		w.expect(l.renewed >= sent+l.ttl, "the renewal is confirmed")
	}
}

func (w *world) awaitSuccessor(old *node) {
	w.until("a successor serves", func() bool {
		next := w.holder()
		return next != old && next.process != nil && next.process.replica.Status().Leading
	})
}

func (w *world) awaitEnd(l *keyLease) {
	w.until("the key lease expires", func() bool { return !l.alive })
}

func TestRenewalsOfAKeyLeaseTakeNoEntries(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		for _, ttl := range []time.Duration{2 * second, 20 * second} { // the second goes idle long before it expires
			l := w.quietKeyLease(ttl)
			before := w.newest().Position()
			for _, n := range w.nodes {
				w.keepRenewing(n, l, 3*second)
			}
			w.expect(w.newest().Position() == before, "the log has not grown")
			w.runFor(l.ttl)
			w.expect(!l.alive, "it expires on time")
		}
		w.idle = false
	})
}

func TestAKeyLeaseOutlastsItsLastRenewalThoughItsLeaderGoes(t *testing.T) {
	for name, lose := range map[string]fault{"killed": kill, "paused": pause, "handing over": handOver} {
		t.Run(name, func(t *testing.T) {
			tell(t, usualPlan(3, 3), func(w *world) {
				l, old := w.quietKeyLease(2*second), w.holder()
				l.margin = store.LeaseMarginMillisMax * ms
				w.keepRenewing(w.follower(), l, 5*second)
				heal := lose(w, old)
				w.awaitEnd(l)
				heal()
				w.idle = false
			})
		})
	}
}

// The leader is vouched for, but no disk takes its entries, and they are lost with the power.
func (w *world) loseEntriesOf(do func()) {
	var heals []func()
	for _, n := range w.nodes {
		heals = append(heals, n.cutFromBucket(), failingDisk(w, n))
	}
	do()
	for _, n := range w.nodes {
		n.losePower()
	}
	for _, heal := range heals {
		heal()
	}
	for _, n := range w.nodes {
		n.start()
	}
}

func TestTheRenewalOfAnIdleKeyLeaseWaitsForItsEntry(t *testing.T) {
	tell(t, usualPlan(1, 1), func(w *world) {
		l := w.quietKeyLease(70 * second)
		w.runFor(40 * second)
		w.loseEntriesOf(func() {
			w.holder().process.renewKeyLease(l, second)
			w.runFor(second)
		})
		w.runFor(l.ttl) // which it has again, if the entry reached the disk after all
		w.awaitEnd(l)
		w.idle = false
	})
}

func TestAKeyLeaseIsNotGoneUntilItsExpiryCommits(t *testing.T) {
	tell(t, usualPlan(1, 1), func(w *world) {
		l, only := w.quietKeyLease(2*second), w.holder()
		heal := only.cutFromBucket()
		w.runFor(l.ttl + 500*ms)
		only.process.renewKeyLease(l, ages)
		w.runFor(second)
		heal()
		w.until("its holder is told that it is gone", func() bool { return l.toldGone })
		w.idle = false
	})
}

func TestADeposedLeaderRenewsNoKeyLease(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		l, old := w.quietKeyLease(2*second), w.holder()
		heal := exile(w, old)
		for end := w.now + 8*second; w.now < end; w.runFor(200 * ms) {
			old.process.renewKeyLease(l, second)
		}
		w.expect(!l.alive, "the successor has expired it")
		heal()
		w.idle = false
	})
}

func TestFailoversKeepNoAbandonedKeyLeaseAlive(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		abandoned := w.quietKeyLease(4 * second)
		held := w.holder().process.grantKeyLease(ages)
		w.runFor(100 * ms)
		for failovers := 0; abandoned.alive; failovers++ {
			w.expect(failovers < 12, "it expires, though no leader lasts for half of its TTL")
			old := w.holder()
			w.keepRenewing(old, held, second)
			old.kill()
			w.awaitSuccessor(old)
			old.start()
		}
		w.expect(held.alive, "the one that is renewed lives")
		w.idle = false
	})
}

// A commit takes longer than the TTL. The renewal that waits through the handover needs none either.
func TestAShortKeyLeaseIsRenewedWithoutVotersWhilePutsAreSlow(t *testing.T) {
	tell(t, usualPlan(2, 1), func(w *world) {
		w.idle = true
		old, next := w.holder(), w.follower()
		old.weather.slowWrites, next.weather.slowWrites = 2*second, 2*second
		l := w.quietKeyLease(2 * second)
		for range 5 {
			old.process.grantKeyLease(ages) // so that some entry is always waiting
			w.keepRenewing(next, l, 2*second)
		}
		old.process.do(fromClient, func() { w.expect(old.process.replica.HandOver(next.name) == nil, "it hands over") })
		for end := w.now + ages; !next.process.replica.Status().Leading; w.runFor(100 * ms) {
			w.expect(w.now < end, "the successor serves")
			next.process.renewKeyLease(l, ages)
		}
		w.keepRenewing(next, l, 5*second)
		w.clearWeather()
		w.idle = false
	})
}

// Neither the voters nor the bucket can confirm the leader, and nobody can replace it.
func TestNoKeyLeaseExpiresWhileItsRenewalWaitsAtTheLeader(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		l, leader := w.quietKeyLease(2*second), w.holder()
		heal := both(bucketOutage(w, nil), w.isolate(leader))
		leader.process.renewKeyLease(l, ages)
		w.runFor(l.ttl + 500*ms)
		heal()
		w.runFor(second)
		w.keepRenewing(w.holder(), l, second)
		w.awaitEnd(l)
		w.idle = false
	})
}
