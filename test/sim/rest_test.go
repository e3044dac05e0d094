package sim

import (
	"fmt"
	"testing"
	"time"
)

func restingPlan() plan {
	p := usualPlan(3, 3)
	p.rests, p.heartbeats, p.requestGap = true, true, time.Hour
	return p
}

func TestAnIdleClusterRestsAndKeepsItsLeader(t *testing.T) {
	tell(t, restingPlan(), func(w *world) {
		w.runFor(3 * second)
		epoch, looks, resting := w.head.Epoch, 0, 0
		for end := w.now + 3*w.config.Lease; w.now < end; w.runFor(7 * ms) {
			for _, p := range w.processes() {
				if looks++; p.replica.Rest() > w.tick {
					resting++
				}
				w.expect(p.replica.Status().Ready, p.node.name+" stays ready")
			}
		}
		w.expect(w.head.Epoch == epoch && resting > looks*9/10, fmt.Sprintf("the nodes rest at %d of %d looks", resting, looks))
	})
}

// The trial of the bucket begins when the leader is late, and the takeover when it is lost. Neither may wait for a beat.
func TestAFollowerAtRestNoticesASilentLeaderInTime(t *testing.T) {
	tell(t, restingPlan(), func(w *world) {
		w.runFor(3*second + time.Duration(w.IntN(80))*ms)
		old, epoch := w.holder(), w.head.Epoch
		old.process.pause()
		w.runFor(w.config.LeaderTimeout/3 + 3*w.linkLatency)
		for _, n := range w.others(old) {
			w.expect(n.process.replica.Rest() == 0, n.name+" has found the leader late")
		}
		w.runFor(w.config.LeaderTimeout*2/3 + w.tick)
		for _, n := range w.others(old) {
			w.expect(n.process.replica.Route().Leader != old.name, n.name+" has lost the leader")
		}
		w.runFor(second)
		w.expect(w.head.Epoch > epoch, "a follower has taken over")
		old.process.resume()
	})
}

func TestNoNodeRestsWhileAWriteIsUnderWay(t *testing.T) {
	p := restingPlan()
	p.requestGap = 300 * ms
	tell(t, p, func(w *world) {
		busy := 0
		for end := w.now + 5*second; w.now < end; w.runFor(ms / 2) {
			for _, p := range w.processes() {
				if s := p.replica.Status(); s.Committed < s.Last.Index {
					busy++
					w.expect(p.replica.Rest() == 0, p.node.name+" does not rest")
				}
			}
		}
		w.expect(busy > 0, "some writes are made")
		old := w.holder()
		old.process.pause()
		w.runFor(2 * second)
		w.expect(w.holder() != old, "a silent leader is replaced")
		old.process.resume()
	})
}
