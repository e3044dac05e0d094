package sim

import (
	"testing"
	"time"
)

// overloadedPlan has a leader that can decide a hundred writes a second.
func overloadedPlan() plan {
	p := usualPlan(3, 3)
	p.decisionTime, p.requestGap = 5*ms, 50*ms
	return p
}

// offer makes so many writes a second for d, and returns them.
func (w *world) offer(rate int, d time.Duration) (writes []*write) {
	for end := w.now + d; w.now < end; w.runFor(second / time.Duration(rate)) {
		p := pick(w.dice, w.nodes...).process
		x := w.newWrite(p)
		p.write(x, 10*second)
		writes = append(writes, x)
	}
	return writes
}

func TestOverloadLevelsOff(t *testing.T) {
	tell(t, overloadedPlan(), func(w *world) {
		epoch := w.head.Epoch
		w.offer(400, 3*second)
		read := false
		w.follower().process.read(50*ms, func() { read = true })
		writes := w.offer(400, 4*second)
		w.offer(40, 2*second)
		w.expectGap(0, 300*ms)
		var puts, swaps int
		for _, x := range writes {
			w.expect(x.answered, "every write is soon carried out or turned away")
			if x.revision != 0 && x.expects >= 0 {
				swaps++
			} else if x.revision != 0 {
				puts++
			}
		}
		w.expect(w.head.Epoch == epoch, "the leader stays")
		w.expect(read, "a read does not wait behind writes")
		w.expect(puts > 150, "the leader works as fast as it can")
		w.expect(swaps > puts/5, "compare-and-sets on busy keys still succeed")
	})
}

// A broken stream makes a follower repeat writes that are still in line, or whose
// entries the slow disks have yet to commit.
func TestOverloadTurnsAwayNoWriteThatALeaderMayHaveTaken(t *testing.T) {
	p := overloadedPlan()
	p.diskLatency = 100 * ms
	tell(t, p, func(w *world) {
		for range 4 {
			w.offer(400, 2*second)
			w.breakStream(w.holder().process.links[w.follower().index].stream)
		}
		w.runFor(10 * second)
	})
}
