package sim

import (
	"fmt"
	"slices"
	"time"
)

// mendLimit is how long a cluster may take to mend. It allows for a request that
// hangs, a stop that times out, and a lease or two.
const mendLimit = 60 * second

// swarm is the script of every seed.
func swarm(w *world) { swarmThen(w, loseFollower, loseLeader, loseLeader, cutForGood, stopAll) }

// swarmThen has faults strike, requires the cluster to mend, and plays one of the endings.
func swarmThen(w *world, endings ...func(*world)) {
	w.startClients()
	for _, n := range w.nodes {
		w.after(w.between(ms, second), n.start)
	}
	w.runFor(pick(w.dice, 0, 2*second, 2*second))
	w.wreak(pick(w.dice, 5*second, 10*second, 20*second))
	if w.reckless && w.forgetful(nil) >= w.quorum() && w.fullVoters() > 0 {
		w.runFor(5 * second)
		return
	}
	w.awaitHealth()
	w.awaitExpiry()
	pick(w.dice, endings...)(w)
	w.checkBucket()
}

// awaitHealth requires full voters, and that every node serves.
func (w *world) awaitHealth() {
	w.await(mendLimit, w.ailmentBesideBacklog)
	w.awaitService(mendLimit, w.nodes...)
	w.await(mendLimit, w.ailmentBesideBacklog)
	w.awaitMended()
	w.say("", "HEALTHY")
}

// awaitMended requires that nothing ails within mendLimit. Only a drain may take longer, since new writes
// may have three quarters of the link. It must then lose a sixth of its largest size in each mendLimit.
func (w *world) awaitMended() {
	largest, restMended := int64(0), false
	for began := w.now; w.ailment() != ""; w.runFor(50 * ms) {
		limits := int64((w.now - began - 1) / mendLimit)
		if limits == 0 {
			largest, restMended = max(largest, w.spilledBytes()), restMended || w.ailmentBesideBacklog() == ""
		} else if !restMended || 6*w.spilledBytes() > (6-limits)*largest {
			w.fail("no progress in %v: %s%s", mendLimit, w.ailment(), w.describe())
		}
	}
}

// spilledBytes returns the size of the largest spill.
func (w *world) spilledBytes() (most int64) {
	for _, p := range w.processes() {
		var bytes int64
		for _, c := range p.spill.Chunks() {
			bytes += c.Bytes
		}
		most = max(most, bytes)
	}
	return most
}

func (w *world) ailment() string {
	if other := w.ailmentBesideBacklog(); other != "" || w.spilledBytes() == 0 {
		return other
	}
	return "a node still has a backlog on its disk"
}

func (w *world) ailmentBesideBacklog() string {
	voting := 0
	for _, n := range w.nodes {
		p := n.process
		if p == nil || p.replica == nil {
			return n.name + " has not started"
		}
		if s := p.replica.Status(); !s.Ready || s.Epoch != w.head.Epoch || s.DiskFailed || w.now < n.diskHangs {
			return n.name + " is not ready"
		}
		if w.head.Voters.Contains(p.self) {
			voting++
		}
	}
	switch {
	case voting != w.fullVoters() || voting != len(w.head.Voters):
		return fmt.Sprintf("%d running processes vote, not %d", voting, w.fullVoters())
	case w.rollout.Replicas != 0 && w.head.Settings() != w.settings():
		return "the settings are not those that all nodes ask for"
	case w.now < w.strayAt:
		return "a put is still on its way"
	}
	return w.needlessQuorum()
}

// awaitService requires each node to confirm a write and answer a read, both
// sent once and now.
func (w *world) awaitService(limit time.Duration, nodes ...*node) {
	served := w.probe(limit, nodes)
	w.await(limit, func() string {
		for _, n := range nodes {
			if !served(n) {
				return n.name + " does not serve"
			}
		}
		return ""
	})
}

func (w *world) probe(limit time.Duration, nodes []*node) (served func(*node) bool) {
	var (
		read   [nodesMax]bool
		writes [nodesMax]*write
		d      = w.next()
	)
	for _, n := range nodes {
		if p := n.process; p != nil && p.replica != nil {
			w.using(d.fork(n.index), func() {
				writes[n.index] = w.newWrite(p)
				p.write(writes[n.index], limit)
			})
			p.read(limit, func() { read[n.index] = true })
		}
	}
	return func(n *node) bool { return read[n.index] && writes[n.index].answered }
}

var (
	// outright faults leave a node no way to lead without the others.
	outright = []fault{kill, powerLoss, pause, exile, failingDisk, bucketCut}
	lasting  = append([]fault{isolation, deafness, muteness}, outright...)
)

// lose strikes n with a fault that never ends, and returns the rest of the nodes.
func (w *world) lose(n *node, kinds []fault, nodes []*node) []*node {
	w.say("", "A LASTING FAULT")
	w.using(w.next(), func() { pick(w.dice, kinds...)(w, n) })
	return slices.DeleteFunc(slices.Clone(nodes), func(other *node) bool { return other == n })
}

// loseFollower requires that a leader outlasts whatever befalls one other node.
func loseFollower(w *world) {
	w.runFor(w.config.BucketTimeout + second) // for what the faults set in motion
	w.awaitHealth()
	epoch, rest := w.head.Epoch, w.nodes
	if followers := w.others(w.holder()); len(followers) > 0 {
		rest = w.lose(pick(w.dice, followers...), append([]fault{narrowLinks}, lasting...), rest)
	}
	w.runFor(w.between(second, 8*second))
	if w.awaitService(mendLimit, rest...); w.head.Epoch != epoch {
		w.fail("needless takeover: epoch %d followed %d", w.head.Epoch, epoch)
	}
}

// loseLeader requires the rest to go on without the leader and, of five voters,
// one more node.
func loseLeader(w *world) {
	if len(w.nodes) == 1 {
		return
	}
	kinds := lasting
	if len(w.nodes)-1 < max(w.quorum(), 2) {
		kinds = outright // the rest are too few to outrank a leader that is only cut off from them
	}
	rest := w.lose(w.holder(), kinds, w.nodes)
	if w.runFor(w.between(10*ms, 8*second)); w.fullVoters() == 5 {
		rest = w.lose(pick(w.dice, rest...), kinds, rest)
	}
	w.awaitService(mendLimit, rest...)
}

func deafness(w *world, n *node) func() { return w.cut(w.others(n), []*node{n}) }

func muteness(w *world, n *node) func() { return w.cut([]*node{n}, w.others(n)) }

// stopAll requires that a cluster which is stopped, in any order or all at once,
// leaves everything in the bucket and the lease free.
func stopAll(w *world) {
	spread := pick(w.dice, 0, 200*ms, 3*second)
	running := len(w.nodes)
	for _, n := range w.nodes {
		p := n.process
		w.after(w.about(spread), func() {
			n.stop(func() {
				if running--; !p.replica.Left() {
					w.fail("%v could not leave%s", p.self, w.describe())
				}
			})
		})
	}
	for running > 0 {
		w.runFor(100 * ms)
	}
	if h := &w.head; !h.Released || len(h.Voters) > 0 || h.Tip != w.newest().Position() {
		w.fail("all have stopped, at %v, and left the head %s", w.newest().Position(), describeHead(h))
	}
}
