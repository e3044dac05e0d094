package sim

import (
	"io"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// awaitGuest starts n, and requires it to serve as a guest.
func (w *world) awaitGuest(n *node) {
	n.start()
	w.until(n.name+" has started", func() bool { return n.process.replica != nil })
	w.awaitService(5*second, n)
	w.expect(n.process.guest, "it is a guest")
}

func TestANodeThatRestartsInAnOutageServesWithoutTheBucket(t *testing.T) {
	t.Parallel()
	for state, outage := range outages {
		for role, victim := range map[string]func(*world) *node{"leader": (*world).holder, "follower": (*world).follower} {
			t.Run(state+" "+role, func(t *testing.T) {
				tellOfHeirs(t, spillPlan(3), auto, func(w *world) {
					heal := outage(w, nil)
					w.spillFor(5 * second)
					n := victim(w)
					for range 2 {
						n.losePower()
						w.spillFor(2 * second)
						n.start()
						w.until("it has started", func() bool { return n.process.replica != nil })
						w.awaitService(5*second, w.nodes...)
					}
					heal()
					w.awaitDrained()
				})
			})
		}
	}
}

func TestAGuestWithAnOldOrEmptyDiskCatchesUp(t *testing.T) {
	tellOfHeirs(t, spillPlan(3), always, func(w *world) {
		n := w.follower()
		n.backup = n.disk.Clone()
		w.runFor(3 * second)
		heal := bucketOutage(w, nil)
		w.until("the leader spills", func() bool { return len(w.holder().process.spill.Chunks()) > 0 })
		w.awaitService(second, w.nodes...)
		w.longestGap = 0
		w.spillFor(5 * second)
		for _, mishap := range []func(){n.rollBackDisk, n.wipeDisk} {
			n.kill()
			mishap()
			w.awaitGuest(n)
			w.spillFor(second)
		}
		heal()
	})
}

// withGuest tells a story that begins in an outage, with a follower that has restarted. Its own cut from the bucket outlasts heal.
func withGuest(t *testing.T, story func(w *world, guest *node, heal func())) {
	tellOfHeirs(t, linePlan(), always, func(w *world) {
		n, heal := w.follower(), bucketOutage(w, nil)
		reconnect := n.cutFromBucket()
		w.runFor(w.config.Lease)
		n.kill()
		w.awaitGuest(n)
		story(w, n, heal)
		reconnect()
	})
}

func TestAGuestGetsNoVoteUntilItHasCheckedTheBucket(t *testing.T) {
	withGuest(t, func(w *world, guest *node, heal func()) {
		heal()
		w.runFor(3 * w.config.Lease)
		w.expect(!w.head.Voters.Contains(guest.process.self), "the guest has no vote")
		w.awaitService(second, guest)
	})
}

// The checks are those made in every run.
func TestAGuestTakesNoPartInATakeover(t *testing.T) {
	withGuest(t, func(w *world, _ *node, heal func()) {
		kill(w, w.holder())()
		heal()
		w.runFor(3 * w.config.Lease)
	})
}

// A guest tells nobody that it has lost the leader, so only a stray request reaches it. With the line shut, any other process would answer.
func TestAGuestAnswersNoRequestForASeal(t *testing.T) {
	withGuest(t, func(w *world, guest *node, heal func()) {
		heal()
		w.runFor(3 * w.config.Lease)
		w.awaitLine(false)
		voter := slices.DeleteFunc(w.others(guest), func(n *node) bool { return n == w.holder() })[0]
		end := both(bucketOutage(w, nil), kill(w, w.holder()))
		w.runFor(second)
		p, seal := guest.process, &protocol.Seal{Epoch: w.head.Epoch, Through: w.head.LastEpoch(), Tip: w.head.Tip}
		p.do(voter.index, func() { p.replica.Receive(voter.process.self, seal) })
		w.runFor(100 * ms)
		end()
	})
}

func TestAClusterThatLosesPowerBesideAGuestKeepsItsWrites(t *testing.T) {
	withGuest(t, func(w *world, _ *node, heal func()) {
		restart := blackout(w, nil)
		heal()
		restart()
	})
}

func TestAGuestDoesNotGoOnWithAHeadThatWasPutBack(t *testing.T) {
	tellOfHeirs(t, linePlan(), always, func(w *world) {
		older := w.head
		w.runFor(3 * second)
		n, heal := w.follower(), bucketOutage(w, nil)
		w.runFor(w.config.Lease)
		n.kill()
		w.awaitGuest(n)
		newest, guest := w.head, n.process
		w.replaceHead(older)
		heal()
		w.until("the guest has ended", func() bool { return guest.dead })
		w.runFor(2 * second)
		w.expect(n.process.replica == nil, "its node does not start again")
		w.replaceHead(newest)
	})
}

func TestOnlyAFollowerLendsAndOnlyInAnOutageToANameThatHasFallenSilent(t *testing.T) {
	p := linePlan()
	p.heartbeats = true // which are all that followers hear of each other
	tellOfHeirs(t, p, always, func(w *world) {
		rest := w.others(w.holder())
		lends := func(lender *node, name string) bool { _, ok := lender.process.replica.Lends(name); return ok }
		w.expect(!lends(rest[0], "z"), "nothing is lent while the bucket is well")
		heal := bucketOutage(w, nil)
		w.runFor(w.config.Lease)
		w.expect(!lends(rest[0], rest[1].name), "nothing is lent to the copy of a node that runs")
		restart := powerLoss(w, rest[1])
		w.runFor(second)
		w.expect(lends(rest[0], rest[1].name) && !lends(w.holder(), rest[1].name), "the follower lends, and the leader does not")
		heal()
		restart()
	})
}

// TestGuestSeeds runs a two-hundredth as many seeds as TestSeeds. Nodes restart in an outage, among other faults.
// In every fourth seed the head is meanwhile deleted, or an older one is put back.
func TestGuestSeeds(t *testing.T) { runSeeds(t, (seedsToRun()+199)/200, runGuestSeed) }

func runGuestSeed(seed uint64, trace io.Writer) (*world, error) {
	d, putsBack := newDice(seed^1<<46), seed%4 == 0
	w := drawWorld(seed+1<<45, trace, func(p *plan) {
		p.config.Succession, p.config.Replicas = pick(d, auto, always), pick(d, 3, 3, 5)
		p.nodeCount, p.config.Lease = max(p.nodeCount, p.config.Replicas), min(p.config.Lease, 4*second)
		p.drawOutages(d)
		if putsBack {
			p.policy, p.diskBytes, p.memoryBytes = archive.Policy{}, 0, 0
		}
		trusts := d.chance(0.4)
		for i := range p.trusted {
			p.trusted[i] = trusts
		}
	})
	return w, w.play(func(w *world) {
		if putsBack {
			w.named = map[entry.Index][]entry.Record{}
		}
		w.startClients()
		for _, n := range w.nodes {
			n.start()
		}
		w.awaitHealth()
		for range 2 {
			w.restartInAnOutage(putsBack)
		}
		if !putsBack {
			w.awaitHealth()
			w.awaitExpiry()
			w.checkBucket()
		}
	})
}

func (w *world) restartInAnOutage(putsBack bool) {
	victim := pick(w.dice, w.nodes...)
	victim.backup = victim.disk.Clone()
	w.lastMax, w.diskLoss = pick(w.dice, second, 3*second), pick(w.dice, 0, 0.5)
	w.runFor(w.between(100*ms, 2*second))
	heal := bucketOutage(w, nil)
	for range 1 + w.IntN(4) {
		w.runFor(w.between(500*ms, 4*second))
		w.kinds = []fault{kill, powerLoss}
		w.strike(victim)
		if w.runFor(w.between(500*ms, 3*second)); w.chance(0.5) {
			w.kinds = allFaults
			w.strike(pick(w.dice, w.nodes...))
		}
	}
	if newest := w.head; putsBack && !w.headLost {
		w.replaceHead(pick(w.dice, w.landed[max(0, len(w.landed)-2-w.IntN(4))], head.Version{}))
		w.after(w.between(second, 12*second), func() { w.replaceHead(newest) })
	}
	heal()
	w.runFor(w.between(100*ms, 3*second))
	w.kinds = nil
	for _, end := range w.active {
		(*end)()
	}
	w.runFor(3 * second)
}
