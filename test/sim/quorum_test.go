package sim

import (
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// The other seeds ask for service once the faults have ended. These ask for it while the bucket is still out, of every
// node that is connected to a quorum. Their faults are those that promises 34 and 115 say a cluster outlasts.

// TestOutageSeeds runs a fortieth as many seeds as TestSeeds.
func TestOutageSeeds(t *testing.T) { runSeeds(t, (seedsToRun()+39)/40, runOutageSeed) }

func runOutageSeed(seed uint64, trace io.Writer) (*world, error) {
	d := newDice(seed ^ 1<<55)
	w := drawWorld(seed+1<<54, trace, func(p *plan) {
		p.drawOutages(d)
		c := &p.config
		c.Replicas, c.Lease = pick(d, 3, 3, 5), max(c.Lease, 4*second)
		c.Succession = pick(d, protocol.SuccessionOff, protocol.SuccessionOff, auto, always)
		p.nodeCount = c.Replicas + pick(d, 0, 0, 1)
		p.outageLease, p.diskBytes = time.Hour, 0
		if p.memoryBytes > 0 { // these outages are long, and a backlog of one write would take many minutes to drain them
			c.BacklogBytes = max(c.BacklogBytes, 32<<10)
			p.memoryBytes = p.memoryNeeded()
		}
		p.leaderTimeouts = nil // an heir that waits for longer than a lease may not serve
		p.operandShare = 0     // such a write may need a value that only the bucket has
		p.keepLaggards(seed)
	})
	return w, w.play(outlastOutage)
}

// serviceLimit allows for a request to the bucket that hangs before the leader can know of the outage, and for a failover.
const serviceLimit = 20 * second

func outlastOutage(w *world) {
	w.startClients()
	for _, n := range w.nodes {
		n.start()
	}
	w.awaitHealth()
	w.awaitOutageLease()
	s := siege{world: w, away: map[*node]func(){}}
	fallDue := func() {}
	if w.nodeCount > w.config.Replicas && w.chance(0.5) {
		fallDue = sync.OnceFunc(w.prepareChangeOfReplicas())
		_, learner := w.votersAndLearner()
		s.away[learner] = nil // it has missed what only the bucket has
	}
	w.idle = w.chance(0.4)
	w.runFor(2*second + w.about(2*second))

	w.say("", "THE OUTAGE BEGINS")
	heal := pick[fault](w.dice, bucketOutage, refusedPuts)(w, nil)
	w.after(w.between(10*ms, 20*second), fallDue)
	for range 3 + w.IntN(6) {
		w.runFor(w.between(10*ms, 5*second))
		s.strikeOrMend(pick(w.dice, w.nodes...))
		w.runFor(w.between(10*ms, 3*second))
		s.requireService()
		w.idle = w.idle != w.chance(0.2)
	}
	w.runFor(pick(w.dice, 0, w.config.Lease))
	s.requireService()

	heal()
	fallDue()
	for _, n := range w.nodes {
		if back := s.away[n]; back != nil {
			back()
		}
		n.start()
	}
	w.endRollouts()
	w.awaitHealth()
	w.checkBucket()
}

// A siege is an outage in which nodes come and go, and a quorum of the voters always stays.
type siege struct {
	*world
	away map[*node]func() // with what brings it back, or nil if only the bucket can
}

func (s siege) present() []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { _, away := s.away[n]; return away })
}

func (s siege) requireService() { s.awaitService(serviceLimit, s.present()...) }

func (s siege) strikeOrMend(n *node) {
	switch back, away := s.away[n]; {
	case back != nil:
		back()
		delete(s.away, n)
	case away || !s.canSpare(n):
	case s.chance(0.25):
		pick[fault](s.dice, kill, powerLoss)(s.world, n)
		s.away[n] = nil
	default:
		s.away[n] = pick[fault](s.dice, pause, pause, isolation, isolation, deafness, muteness)(s.world, n)
	}
}

// canSpare goes by what is so, and not by what any node believes.
func (s siege) canSpare(n *node) bool {
	voters := 0
	for _, other := range s.present() {
		if other != n && s.head.Voters.Contains(other.process.self) {
			voters++
		}
	}
	if voters < s.head.Quorum || n == s.holder() && s.config.Succession == protocol.SuccessionOff {
		return false
	}
	if n == s.holder() {
		s.awaitOpenLine() // known issue N25
	}
	return true
}

// awaitOpenLine requires that the line opens, and stays so for a second.
func (s siege) awaitOpenLine() {
	shutAt := s.now
	s.await(serviceLimit, func() string {
		if slices.ContainsFunc(s.present(), func(n *node) bool { return !n.process.replica.Status().LineOpen }) {
			shutAt = s.now
		}
		if s.now < shutAt+second {
			return "the line is shut"
		}
		return ""
	})
}

// prepareChangeOfReplicas has every node ask for two more. The change waits for the only learner, which is cut off until fallDue.
func (w *world) prepareChangeOfReplicas() (fallDue func()) {
	flags := w.settings()
	flags.Replicas += 2
	voters, learner := w.votersAndLearner()
	w.roll(&flags, learner)
	fallDue = w.isolate(learner)
	w.runFor(2 * second)
	w.roll(&flags, append(voters, w.holder())...)
	w.until("the others vote", func() bool {
		return !slices.ContainsFunc(w.others(learner), func(n *node) bool { return !w.head.Voters.Contains(n.process.self) })
	})
	w.runFor(second)
	return fallDue
}
