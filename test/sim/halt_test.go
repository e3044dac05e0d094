package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/head"
)

func TestNodesHaltWhileTheHeadIsLostAndGoOnWhenItIsBack(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for _, replicas := range []int{1, 3} {
		for name, loss := range map[string]head.Loss{"missing": head.Missing, "rolled back": head.RolledBack} {
			t.Run(fmt.Sprint(name, " of ", replicas), func(t *testing.T) {
				tell(t, usualPlan(3, replicas), func(w *world) {
					var older head.Version
					if loss == head.RolledBack {
						older = w.head
					}
					w.runFor(5 * second)
					newest := w.head
					w.replaceHead(older)
					w.runFor(4 * second)
					// A node that never heard of the newest head is stopped by the others' records.
					late := w.follower()
					late.kill()
					late.wipeDisk()
					late.start()
					shown := w.shown
					w.runFor(2 * w.config.Lease)
					for _, p := range w.processes() {
						w.expect(p.node != late && errors.Is(p.replica.Halted(), loss), "every node has halted, or not started")
					}
					w.expect(w.shown == shown && w.head.Counter == older.Counter, "nothing has been committed, and no head put")
					w.replaceHead(newest)
				})
			})
		}
	}
}

// The old leader's own head proves nothing to it, and with no quorum it would confirm
// writes through the bucket.
func TestAPausedLeaderDoesNotGoOnFromTheHeadThatItLastKnew(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		for _, others := range []string{"halted", "dead"} {
			t.Run(fmt.Sprint(others, " of ", replicas), func(t *testing.T) {
				tell(t, usualPlan(3, replicas), func(w *world) {
					old := w.holder()
					w.until("no put of the head is under way", func() bool { return old.process.head.Counter == w.head.Counter })
					old.process.pause()
					heal, known := w.isolate(old), w.head // or it would wake to its successor's messages
					w.awaitService(2*w.config.Lease, w.others(old)...)
					newest := w.head
					w.replaceHead(known)
					w.runFor(4 * second)
					for _, n := range w.others(old) {
						if others == "dead" {
							n.kill()
						}
					}
					old.process.resume()
					w.runFor(4 * second)
					w.expect(errors.Is(old.process.replica.Halted(), head.RolledBack) && w.head.Counter == known.Counter, "it has halted, and put no head")
					heal()
					w.replaceHead(newest)
					for _, n := range w.nodes {
						n.start()
					}
				})
			})
		}
	}
}

// The leader's record has told of a head that it had yet to go by. If the nodes halt for that head, and the
// bucket then has no trace of it, `cairn recover` finds nothing to mend.
func TestTheBucketShowsTheLossForWhichTheNodesHaveHalted(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		ctx, n := context.Background(), w.holder()
		for _, other := range w.others(n) {
			other.kill() // without a quorum, a head is announced before it is taken in
		}
		w.finely("its record is ahead of it", func() bool {
			record, _ := w.auditor().ReadNode(ctx, w.head.Cluster, n.name)
			return record.Seen.Counter > n.process.head.Counter
		})
		n.process.pause()
		w.runFor(w.config.Lease)
		newest := w.head
		w.replaceHead(head.Version{Head: n.process.head})
		n.process.resume()
		w.runFor(5 * second)
		_, err := w.auditor().CheckedHead(ctx)
		w.expect(n.process.replica.Halted() != nil && errors.Is(err, head.RolledBack), "it has halted, and the bucket shows why")
		w.replaceHead(newest)
		for _, other := range w.others(n) {
			other.start()
		}
	})
}

// The other nodes can tell it before the bucket can, and even if their records were put back too.
func TestHaltedNodesDeposeALeaderThatWasCutOff(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old := w.holder()
		w.afterRenewal()
		healPeers, healBucket := w.isolate(old), old.cutFromBucket()
		known := old.process.head
		w.awaitService(2*second, w.others(old)...)
		newest := w.head
		w.replaceHead(head.Version{Head: known})
		w.runFor(4 * second)
		healPeers()
		w.runFor(2 * second)
		w.expect(old.process.replica.Route().Leader != old.name, "the old leader has stepped down")
		healBucket()
		w.await(2*requestTimeout, func() string {
			if old.process.replica.Halted() == nil {
				return "the old leader has not halted"
			}
			return ""
		})
		w.replaceHead(newest)
	})
}

// The old leader's put finds the head that it expects, and no node tells it otherwise.
func TestALeaderThatWasCutOffDoesNotGoOnFromTheHeadThatItLastKnew(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old := w.holder()
		w.afterRenewal()
		w.until("no put of the head is under way", func() bool { return old.process.head.Counter == w.head.Counter })
		healPeers, healBucket := w.isolate(old), old.cutFromBucket()
		w.awaitService(2*second, w.others(old)...)
		w.runFor(second) // for the successor's record
		newest := w.head
		w.replaceHead(head.Version{Head: old.process.head})
		w.runFor(2 * second)
		healBucket()
		w.await(2*requestTimeout, func() string {
			if old.process.replica.Halted() == nil {
				return "the old leader has not halted"
			}
			return ""
		})
		healPeers()
		w.replaceHead(newest)
	})
}

// The disk's note of the newest head is not synced, so a power cut can leave nothing
// by which to notice a rollback. The simulation keeps no such note at all.
func TestARollbackThatNobodyNoticesLosesNothingThatTheLogHolds(t *testing.T) {
	p := usualPlan(1, 1)
	p.policy.IndexChunks, p.requestGap = 1000, 200*ms
	tell(t, p, func(w *world) {
		n := w.holder()
		w.runFor(second)
		older, shown := w.head, w.shown
		record, err := w.auditor().ReadNode(context.Background(), older.Cluster, n.name)
		for w.shown < shown+2 {
			w.runFor(ms)
		}
		n.kill()
		w.runFor(second)
		w.replaceHead(older)
		w.expect(err == nil && w.auditor().PutNode(context.Background(), record) == nil, "its record is put back too")
		n.start()
	})
}

func TestALeaderThatKeepsStallingGoesOnFlushingToASlowBucket(t *testing.T) {
	p := usualPlan(3, 3)
	p.bucketLatency = second
	tell(t, p, func(w *world) {
		leader, epoch, shown := w.holder().process, w.head.Epoch, w.shown
		for range 60 {
			leader.pause()
			w.runFor(140 * ms)
			leader.resume()
			w.runFor(200 * ms)
		}
		w.expect(w.head.Epoch == epoch && w.head.Tip.Index > shown, "it still leads, and has flushed")
	})
}

// That record is what tells an old leader of a rollback. The winner's last put of it hangs as it wins.
func TestASuccessorsRecordTellsOfItsEpochAtOnce(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		w.afterRenewal()
		old := w.holder()
		for _, n := range w.others(old) {
			n.weather.slowRecord = 20 * second
		}
		old.process.pause()
		w.runFor(400 * ms)
		old.kill()
		w.clearWeather()
		w.until("there is a successor", func() bool { return w.holder() != old })
		w.runFor(second)
		record, err := w.auditor().ReadNode(context.Background(), w.head.Cluster, w.holder().name)
		w.expect(err == nil && record.Seen.Epoch == w.head.Epoch, "its record has the new epoch")
		old.start()
	})
}
