package sim

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/kv/store"
)

// smallNodePlan has the limits of a node of 1 GiB, with 50 MB of keys, divided by a scale.
// Its clients overwrite about 10 MB of them a second, which makes 20 MB of chunks.
func smallNodePlan(scale int64) plan {
	p := scaledPlan(scale)
	p.config.BacklogBytes, p.config.RecentBytes, p.policy.SnapshotBytes = 128<<20/scale, 64<<20/scale, 64<<20/scale
	p.keyCount, p.valueBytes, p.requestGap = 100, int(500_000/scale), 40*ms
	p.memoryBytes = p.memoryNeeded()
	return p
}

func TestARestartedFollowerCatchesUpThoughTheBucketIsSlowerThanTheWrites(t *testing.T) {
	const scale = 512
	tell(t, smallNodePlan(scale), func(w *world) {
		w.runFor(10 * second)
		n := w.follower()
		n.kill()
		n.limitBucketLink(15_000_000 / scale)
		w.runFor(10 * second)
		n.start()
		w.await(mendLimit, w.ailment)
		w.expectGap(0, second)
	})
}

// Its state takes all of its quota, and its disk takes nothing, so it has room to defer only a few seconds of the writes.
func TestAFollowerWithNoRoomForTheWritesOfItsRestoreRestoresAgain(t *testing.T) {
	const scale = 2048 // at which the values are small, and so take memory
	p := smallNodePlan(scale)
	p.config.RecentBytes /= 16
	tell(t, p, func(w *world) {
		w.runFor(10 * second)
		away := w.follower().process
		away.replica.Quota = store.Quota{MemoryBytes: away.shown.MemoryBytes()}
		away.pause()
		away.node.limitBucketLink(15_000_000 / scale)
		w.runFor(10 * second)
		away.resume()
		w.until("it is restoring", func() bool { return away.replica.Status().Restoring })
		away.shelfFails = true
		first, log := away.shown, away.recordLog()
		w.until("a restore ends", func() bool { return away.shown != first })
		w.expect(strings.Contains(log.String(), "restoring again"), "it has dropped the writes rather than hold a third copy of the data")
		w.expect(away.replica.Status().Restoring, "it shows what it has restored, so as to free the state before")
		away.replica.Quota = store.Quota{}
	})
}

// As above, but the disk works, and the link stays slow.
func TestAFollowerWithNoRoomForTheWritesOfItsRestoreCatchesUpInTheEnd(t *testing.T) {
	const scale = 2048
	p := smallNodePlan(scale)
	p.config.RecentBytes /= 16
	tell(t, p, func(w *world) {
		w.runFor(10 * second)
		away := w.follower().process
		away.replica.Quota = store.Quota{MemoryBytes: away.shown.MemoryBytes()}
		away.pause()
		away.node.limitBucketLink(15_000_000 / scale)
		w.runFor(10 * second)
		away.resume()
		w.until("it is restoring", func() bool { return away.replica.Status().Restoring })
		w.await(5*mendLimit, func() string {
			if away.replica.Status().Restoring {
				return "it is still restoring"
			}
			return ""
		})
		away.replica.Quota = store.Quota{}
	})
}

func TestAFollowerWhoseDiskLosesTheWritesOfItsRestoreRestoresAgain(t *testing.T) {
	const scale = 2048
	p := smallNodePlan(scale)
	p.config.RecentBytes /= 16
	tell(t, p, func(w *world) {
		w.runFor(10 * second)
		away := w.follower().process
		away.replica.Quota = store.Quota{MemoryBytes: away.shown.MemoryBytes()}
		away.pause()
		away.node.limitBucketLink(15_000_000 / scale)
		w.runFor(10 * second)
		away.resume()
		log := away.recordLog()
		w.until("it has shelved seconds of writes", func() bool { return len(away.shelf) > 5 })
		away.shelf[len(away.shelf)-1].data = nil
		w.await(mendLimit, w.ailment)
		w.expect(strings.Count(log.String(), "restoring again") == 1, "it has restored once more")
		w.expect(len(away.shelf) == 0, "it has freed the disk")
		away.replica.Quota = store.Quota{}
	})
}

func TestAFollowerRenewsKeyLeasesWhileItRestores(t *testing.T) {
	const scale = 2048
	p := smallNodePlan(scale)
	p.config.RecentBytes /= 16
	tell(t, p, func(w *world) {
		w.runFor(10 * second)
		away := w.follower().process
		away.pause()
		away.node.limitBucketLink(15_000_000 / scale)
		w.runFor(10 * second)
		away.resume()
		w.until("it is restoring", func() bool { return away.replica.Status().Restoring })
		l := w.holder().process.grantKeyLease(ages)
		w.runFor(second)
		before := l.promised
		away.renewKeyLease(l, ages)
		w.runFor(second)
		w.expect(away.replica.Status().Restoring, "it is still restoring")
		w.expect(l.renewed > before, "the renewal is confirmed")
	})
}

func TestAFollowerKeepsUpWithEntriesThatAreLargerThanItsWindow(t *testing.T) {
	p := usualPlan(4, 3)
	p.config.WindowBytes, p.valueBytes, p.requestGap, p.linkLatency = 2<<10, 3<<10, 100*ms, 10*ms
	tell(t, p, func(w *world) {
		w.idle = true
		leader := w.holder().process
		for range 300 { // three in two round trips
			leader.write(w.begin(&write{expects: -1, puts: &pb.PutRequest{Key: keyName(0)}}, false), ages)
			w.runFor(14 * ms)
		}
		for _, f := range leader.replica.Status().Followers {
			w.expect(f.Synced+30 > leader.replica.Status().Last.Index, f.Name+" keeps up")
		}
		w.idle = false
	})
}

func TestAProcessThatIsRestoringHoldsNoneOfItsLogThatTheBucketHas(t *testing.T) {
	p := usualPlan(3, 3)
	p.valueBytes, p.requestGap = 3<<10, 50*ms
	tell(t, p, func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		n := w.follower()
		n.kill()
		heal := w.isolate(n)
		n.weather.slowReplies = 200 * ms
		n.start()
		w.until("it is restoring", func() bool { return n.process.replica != nil })
		w.expect(reachableBytes(n.process.replica) < int64(p.valueBytes), "it holds no entries")
		heal()
		w.idle = false
	})
}
