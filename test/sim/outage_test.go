package sim

import (
	"fmt"
	"testing"
	"time"
)

// requireReads requires every node to answer a linearizable read, and to tell its clients that it serves.
func (w *world) requireReads() {
	reads := 0
	for _, p := range w.processes() {
		p.read(2*second, func() { reads++ })
	}
	w.runFor(2 * second)
	w.expect(reads == len(w.nodes), "every node answers a read")
	for _, p := range w.processes() {
		w.expect(p.replica.Status().Serves, p.self.Name+" says that it serves")
	}
}

func refusedPuts(w *world, _ *node) func() {
	for _, n := range w.nodes {
		n.weather.refusesPuts = true
	}
	return w.clearWeather
}

func resetStreams(w *world, n *node) func() {
	for _, other := range w.others(n) {
		w.breakStream(n.process.links[other.index].stream)
		w.breakStream(other.process.links[n.index].stream)
	}
	return func() {}
}

func pauseOthers(w *world, n *node) func() {
	return both(pause(w, w.others(n)[0]), pause(w, w.others(n)[1]))
}

// The hiccup comes at the very moment at which the bucket goes, so no node has had any warning.
func TestALeaderThatCannotBeReplacedIsNotDeposed(t *testing.T) {
	p := usualPlan(3, 3)
	p.requestGap, p.heartbeats = 100*ms, true
	for bucket, outage := range map[string]fault{"down": bucketOutage, "refusing puts": refusedPuts} {
		for name, hiccup := range map[string]fault{"stall": pause, "cut": isolation, "reset": resetStreams, "stall of the others": pauseOthers} {
			for _, lasts := range []time.Duration{second, 6 * second} {
				t.Run(fmt.Sprintf("%s for %v with the bucket %s", name, lasts, bucket), func(t *testing.T) {
					tell(t, p, func(w *world) {
						w.afterRenewal()
						heal, end := outage(w, nil), hiccup(w, w.holder())
						w.runFor(lasts)
						end()
						if w.runFor(second); lasts == second {
							w.awaitService(second, w.nodes...) // writes too, while the lease lasts
						}
						w.runFor(w.config.Lease)
						w.requireReads()
						heal()
					})
				})
			}
		}
	}
}

// If it sent a put that empties the voters, only its lease could vouch for reads from then on.
func TestWithoutTheBucketAnIdleLeaderKeepsVotersThatStall(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		w.afterRenewal()
		heal, resume := bucketOutage(w, nil), pauseOthers(w, w.holder())
		w.runFor(6 * second)
		resume()
		w.runFor(w.config.Lease)
		w.requireReads()
		heal()
		w.idle = false
	})
}

// The leader sets out to do without voters, and no head can name that change.
func TestWithoutTheBucketReadsGoOnThoughTheLogHasFilledTheDisks(t *testing.T) {
	p := usualPlan(3, 3)
	p.requestGap = 50 * ms
	tell(t, p, func(w *world) {
		heal := bucketOutage(w, nil)
		w.runFor(2 * second)
		for _, n := range w.nodes {
			n.resizeDisk(n.disk.UsedBytes())
		}
		w.runFor(w.config.Lease + 5*second)
		w.requireReads()
		heal()
		for _, n := range w.nodes {
			n.resizeDisk(0)
		}
	})
}

// Any node that reaches the bucket may have taken over by then.
func TestWithoutVotersOrTheBucketReadsGoOnOnlyWhileTheLeaseLasts(t *testing.T) {
	p := usualPlan(1, 1)
	p.requestGap = 100 * ms
	tell(t, p, func(w *world) {
		heal := bucketOutage(w, nil)
		w.requireReads()
		w.runFor(w.config.Lease)
		w.holder().process.read(2*second, func() { w.fail("a read is answered after the lease") })
		w.runFor(3 * second)
		heal()
	})
}
