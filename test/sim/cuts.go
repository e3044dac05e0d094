package sim

import (
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// cutForGood is an ending in which the leader lives, and every node reaches the bucket. So however the links between
// the nodes fail, and whichever follower restarts just then, writes must go on at some node, and one leader must stay.
//
// A leader with an open line of succession gives that up, on purpose: the bucket cannot tell it that it has no heir.
func cutForGood(w *world) {
	if w.config.Succession != protocol.SuccessionOff {
		loseLeader(w)
		return
	}
	w.runFor(w.config.BucketTimeout + second) // for what the faults set in motion
	w.awaitHealth()
	w.say("", "A LASTING CUT")
	w.using(w.next(), func() {
		for _, n := range w.others(w.holder()) {
			if w.chance(0.2) {
				w.after(w.between(ms, 100*ms), func() { n.restartWith(n.flags, false) })
			}
		}
		w.later(w.between(ms, 100*ms), func() { pick(w.dice, cutIntoSides, cutIntoSides, cutLinksAtRandom)(w) })
	})
	w.requireSteadyWrites(w.stallLimit())
}

// stallLimit allows for a silence to be noticed, and for a takeover on the run's bucket. It does not grow with the lease.
func (w *world) stallLimit() time.Duration {
	return slices.Max(append([]time.Duration{second}, w.leaderTimeouts...)) + w.config.BucketTimeout + 20*w.bucketLatency
}

// cutIntoSides deals the nodes out to sides that cannot reach each other.
func cutIntoSides(w *world) {
	sides := make([][]*node, pick(w.dice, 2, 2, 3, 4))
	for i, n := range w.Perm(len(w.nodes)) {
		side := pick(w.dice, i%len(sides), w.IntN(len(sides)))
		sides[side] = append(sides[side], w.nodes[n])
	}
	for i, side := range sides {
		w.partition(side, slices.Concat(sides[:i]...))
	}
}

// cutLinksAtRandom cuts each direction of each link by itself.
func cutLinksAtRandom(w *world) {
	share := pick(w.dice, 0.3, 0.6)
	for _, n := range w.nodes {
		w.cut([]*node{n}, slices.DeleteFunc(w.others(n), func(*node) bool { return !w.chance(share) }))
	}
}

// takeoversMax allows for one by the voters, and two more that each give the lead to a larger side.
const takeoversMax = 3

// requireSteadyWrites offers every node a plain put four times a second, until one leader has lasted for
// over a lease. It fails if none is confirmed for longer than limit.
func (w *world) requireSteadyWrites(limit time.Duration) {
	offering := true
	var offer func()
	offer = func() {
		if !offering {
			return
		}
		for _, p := range w.processes() {
			p.write(w.begin(&write{expects: -1, puts: &pb.PutRequest{Key: keyName(0)}}, false), 2*second)
		}
		w.later(250*ms, offer)
	}
	w.later(0, offer)
	began, epoch, takeovers := w.now, w.head.Epoch, 0
	for since := began; w.now < since+w.config.Lease+2*limit; w.runFor(50 * ms) {
		if w.now > max(w.confirmedAt, began)+limit {
			w.fail("no write was confirmed for %v, though the leader lived and every node reached the bucket%s", limit, w.describe())
		}
		if w.head.Epoch != epoch {
			since, epoch, takeovers = w.now, w.head.Epoch, takeovers+1
		}
		if takeovers > takeoversMax {
			w.fail("the lead keeps moving%s", w.describe())
		}
	}
	offering = false
}
