package sim

import (
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// A fault strikes at a node, and returns what ends it.
type fault func(w *world, n *node) (end func())

var allFaults = []fault{
	kill, kill, powerLoss, powerLoss, blackout, cleanStop, handOver, pause, pause,
	isolation, isolation, exile, exile, split, oneWayCut, brokenLink, badLinks, narrowLinks,
	bucketCut, bucketOutage, slowBucket, slowBucket, flakyBucket, flakyBucket, narrowBucket,
	failingDisk, hangingDisk, fullDisk, wallJump,
}

// A moment is a step of the protocol that is over too soon for faults at random
// times to hit it often.
type moment int

const (
	sealing moment = iota
	bidding
	leaseWon
	firstCommit
	changingVoters
	votersChanged
	flushed
	moments
)

// faults is one run's mix: of a few kinds, or of all. Each finds some bugs
// sooner than the other (journal/63-simulation.md).
type faults struct {
	kinds    []fault // none while the faults are off
	lastMax  time.Duration
	pileUp   float64          // the chance that a fault brings another
	ambush   [moments]float64 // the chance that a fault strikes at such a moment
	diskLoss float64          // the chance that a node comes back without all of its log
	// reckless empties any number of disks. The cluster may then stop for good,
	// but must still not go on without a confirmed write.
	reckless bool
	active   []*func()
	trap     [moments]func(*node) // that a story has set
}

// wreak has faults strike for a while, and then ends them all.
func (w *world) wreak(d time.Duration) {
	for range 2 + w.IntN(6) {
		w.kinds = append(w.kinds, pick(w.dice, allFaults...))
	}
	if w.chance(0.4) {
		w.kinds = allFaults
	}
	for m := range w.ambush {
		w.ambush[m] = pick(w.dice, 0, 0, 0.3, 0.7)
	}
	w.ambush[flushed] /= 8
	w.lastMax = pick(w.dice, second, 4*second, 10*second)
	w.diskLoss = pick(w.dice, 0, 0.3, 0.9)
	w.pileUp = pick(w.dice, 0, 0.3, 0.6)
	w.reckless = w.chance(0.1)
	w.using(w.next(), w.beginRollouts)
	w.using(w.next(), w.beginOutages)

	gap := pick(w.dice, 300*ms, second, 3*second)
	for end := w.now + d; w.now < end; w.runFor(w.between(gap/8, 2*gap)) {
		if n := pick(w.dice, w.nodes...); w.diskLoss > 0 && w.chance(0.5) {
			n.backup = n.disk.Clone()
		}
		w.strike(pick(w.dice, w.holder(), pick(w.dice, w.nodes...)))
	}

	w.say("", "THE FAULTS END")
	w.kinds = nil
	for _, end := range w.active {
		(*end)()
	}
	w.endRollouts()
	w.runFor(second) // for nodes to come back
	if w.reckless {
		w.diskLoss = 0 // the script is about to count the disks that are left
	}
}

// strike begins a fault of one of the run's kinds, with dice of its own.
func (w *world) strike(n *node) { w.using(w.next(), func() { w.beginFault(n) }) }

func (w *world) beginFault(n *node) {
	if len(w.kinds) == 0 {
		return
	}
	if w.chance(w.pileUp) {
		w.strike(pick(w.dice, n, n, pick(w.dice, w.nodes...)))
	}
	lasts, own := w.between(w.lastMax/16, w.lastMax), w.dice
	undo := pick(w.dice, w.kinds...)(w, n)
	var end func()
	end = func() {
		end = func() {}
		w.using(own, undo)
	}
	w.active = append(w.active, &end)
	w.after(lasts, func() { end() })
}

func (w *world) moment(m moment, n *node) {
	if spring := w.trap[m]; spring != nil {
		w.trap[m] = nil
		spring(n)
	}
	if series := n.luck.ambushes[m]; len(w.kinds) > 0 && series.chance(w.ambush[m]) {
		d := series.next()
		if d.chance(0.25) {
			n = pick(d, w.nodes...)
		}
		w.after(pick(d, 0, d.between(ms/10, 200*ms)), func() { w.using(d, func() { w.beginFault(n) }) })
	}
}

// restart brings a node back, perhaps without all that its disk held.
func (n *node) restart() {
	n.w.using(n.luck.life.next(), n.harmDisk)
	n.start()
}

func (n *node) harmDisk() {
	w := n.w
	if n.process == nil && w.chance(w.diskLoss) {
		switch others := w.forgetful(n); {
		case w.config.ConfirmFromDisk:
			n.tryWrongDisk()
		case w.reckless:
			n.wipeDisk()
		case w.trusted[n.index]:
			if others+1 < w.quorum() {
				n.wipeDisk()
			}
		case others+1 < w.quorum() || w.fullVoters() == 0:
			pick(w.dice, n.wipeDisk, n.rollBackDisk, n.rollBackDisk, n.damageDisk)()
		}
	}
}

// forgetful counts the nodes, but for one, that lost entries and have not been
// taken back into the cluster since. The promises assume fewer than a quorum.
func (w *world) forgetful(except *node) (count int) {
	for _, n := range w.others(except) {
		if p := n.process; n.forgetful && p != nil && p.replica != nil && p.replica.Status().Ready && p.head.Epoch == w.head.Epoch {
			n.forgetful = slices.ContainsFunc(w.head.Voters, func(v head.Member) bool { return v.Name == n.name && v != p.self })
		}
		if n.forgetful {
			count++
		}
	}
	return count
}

func kill(_ *world, n *node) func() {
	n.kill()
	return n.restart
}

func powerLoss(_ *world, n *node) func() {
	n.losePower()
	return n.restart
}

func blackout(w *world, _ *node) func() {
	for _, n := range w.nodes {
		n.losePower()
	}
	return func() {
		for _, n := range w.nodes {
			w.after(w.between(10*ms, second), n.restart)
		}
	}
}

func cleanStop(_ *world, n *node) func() {
	waits := 2 // for the exit, and for the fault's end
	restart := func() {
		if waits--; waits == 0 {
			n.restart()
		}
	}
	n.stop(restart)
	return restart
}

func handOver(w *world, n *node) func() {
	if p := w.holder().process; p != nil && p.replica != nil {
		p.node.say("ASKED TO HAND OVER to %s", n.name)
		p.do(fromClient, func() { _ = p.replica.HandOver(n.name) }) // it may decline
	}
	return func() {}
}

func pause(_ *world, n *node) func() {
	p := n.process
	if p == nil {
		return func() {}
	}
	p.pause()
	return p.resume
}

func isolation(w *world, n *node) func() { return w.isolate(n) }

func exile(w *world, n *node) func() { return both(w.isolate(n), n.cutFromBucket()) }

// split leaves n with some of the others.
func split(w *world, n *node) func() {
	side, other := w.someOthers(n)
	return w.partition(append(side, n), other)
}

func (w *world) someOthers(n *node) (some, rest []*node) {
	for _, other := range w.others(n) {
		if w.chance(0.5) {
			some = append(some, other)
		} else {
			rest = append(rest, other)
		}
	}
	return some, rest
}

func oneWayCut(w *world, n *node) func() {
	some, _ := w.someOthers(n)
	from, to := []*node{n}, pick(w.dice, some, w.others(n))
	if w.chance(0.5) {
		from, to = to, from
	}
	return w.cut(from, to)
}

func brokenLink(w *world, n *node) func() {
	if len(w.nodes) == 1 {
		return func() {}
	}
	return w.partition([]*node{n}, []*node{pick(w.dice, w.others(n)...)})
}

func badLinks(w *world, n *node) func() {
	set := func(delay time.Duration, loss float64) {
		n.say("LINKS delay %v and lose %v", delay, loss)
		for _, other := range w.others(n) {
			for _, path := range []*route{w.path(n, other), w.path(other, n)} {
				path.delay, path.loss = pick(w.dice, 0, delay, delay), loss
			}
		}
	}
	set(w.between(10*ms, 3*second), pick(w.dice, 0, 0.05, 0.4))
	return func() { set(0, 0) }
}

// drawBandwidth returns from too little for heartbeats to about enough for the load.
func (w *world) drawBandwidth() int64 { return pick[int64](w.dice, 1<<10, 4<<10, 16<<10, 64<<10) }

func narrowLinks(w *world, n *node) func() {
	speed := w.drawBandwidth()
	n.say("LINKS carry %d bytes a second", speed)
	n.limitPeerLinks(speed)
	return func() {
		n.say("LINKS are fast")
		n.limitPeerLinks(0)
	}
}

func narrowBucket(w *world, n *node) func() {
	struck, speed := pick(w.dice, []*node{n}, w.nodes), w.drawBandwidth()
	set := func(speed int64) {
		for _, n := range struck {
			n.say("BUCKET's link carries %d bytes a second", speed)
			n.limitBucketLink(speed)
		}
	}
	set(speed)
	return func() { set(w.bucketBytesPerSecond) }
}

func bucketCut(_ *world, n *node) func() { return n.cutFromBucket() }

func bucketOutage(w *world, _ *node) func() {
	heal := func() {}
	for _, n := range w.nodes {
		heal = both(heal, n.cutFromBucket())
	}
	return heal
}

// changeWeather changes it for n, or for every node.
func (w *world) changeWeather(n *node, change func(*weather)) func() {
	struck := pick(w.dice, []*node{n}, w.nodes)
	for _, n := range struck {
		change(&n.weather)
		n.say("BUCKET %+v", n.weather)
	}
	return func() {
		for _, n := range struck {
			n.weather = weather{outages: n.weather.outages}
			n.say("BUCKET %+v", n.weather)
		}
	}
}

func slowBucket(w *world, n *node) func() {
	writes, replies := w.between(200*ms, 4*second), time.Duration(0)
	if w.chance(0.5) {
		writes, replies = replies, writes
	}
	return w.changeWeather(n, func(x *weather) { x.slowWrites, x.slowReplies = writes, replies })
}

func flakyBucket(w *world, n *node) func() {
	flaky := pick(w.dice, 0.2, 0.5, 0.9)
	return w.changeWeather(n, func(x *weather) { x.flaky = flaky })
}

func failingDisk(_ *world, n *node) func() {
	n.say("DISK FAILS")
	n.diskFails = true
	return func() {
		n.say("DISK WORKS")
		n.diskFails = false
	}
}

// fullDisk leaves the log little or no room to grow, on one node or on all.
func fullDisk(w *world, n *node) func() {
	struck := pick(w.dice, []*node{n}, w.nodes)
	for _, n := range struck {
		n.resizeDisk(pick(w.dice, n.disk.UsedBytes(), n.disk.UsedBytes()/2) + pick[int64](w.dice, 1, 8<<10, segmentBytes))
	}
	return func() {
		for _, n := range struck {
			n.resizeDisk(w.diskBytes)
		}
	}
}

func hangingDisk(w *world, n *node) func() {
	n.diskHangs = w.now + w.between(100*ms, 10*second)
	n.say("DISK HANGS until %v", n.diskHangs.Round(ms))
	return func() {}
}

func wallJump(w *world, n *node) func() {
	n.wallSkew = pick(w.dice, -1, time.Duration(1)) * w.between(second, time.Hour)
	n.say("WALL CLOCK off by %v", n.wallSkew.Round(second))
	return func() { n.wallSkew = 0 }
}
