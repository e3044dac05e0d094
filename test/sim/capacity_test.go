package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/test/known"
)

// These stories run out of bandwidth, memory or disk. They keep the shipped times,
// and divide the shipped sizes by a scale, so that a run handles megabytes where a
// cluster would handle gigabytes.

func scaledPlan(scale int64) plan {
	p := usualPlan(3, 3)
	c := &p.config
	for _, limit := range []*int64{&c.ChunkBytes, &c.UploadBytes, &c.BacklogBytes, &c.RecentBytes, &c.WindowBytes} {
		*limit /= scale
	}
	p.requestGap, p.encoded = 100*ms, false
	return p
}

// expectFlushing runs until done, and fails if the bucket's tip stands still for
// longer than limit while there is something to flush.
func (w *world) expectFlushing(limit time.Duration, done func() bool) {
	for tip, since := w.head.Tip, w.now; !done(); w.runFor(100 * ms) {
		if w.head.Tip != tip || tip.Index >= w.shown {
			tip, since = w.head.Tip, w.now
		}
		if w.now-since > limit {
			w.fail("the bucket's tip has stood still for %v%s", limit, w.describe())
		}
	}
}

func (w *world) allFlushed() bool { return w.head.Tip.Index >= w.shown }

// Clients write twice as much as the link can carry. Uploads that all start at
// once would each get so little of it that none ends for over a minute.
func TestWritesThatOutrunTheLinkToTheBucketAreStillFlushed(t *testing.T) {
	const scale = 128
	p := scaledPlan(scale)
	p.bucketBytesPerSecond, p.keyCount = 10e6/scale, 100
	tell(t, p, func(w *world) {
		epoch, end := w.head.Epoch, w.now+time.Minute
		w.valueBytes, w.requestGap = 8<<10, 25*ms
		w.expectFlushing(15*second, func() bool { return w.now > end })
		w.expect(w.holder().process.replica.Status().BacklogBytes > w.config.BacklogBytes/2, "the link is too slow for the load")
		w.idle = true
		w.expectFlushing(15*second, w.allFlushed)
		w.expect(w.head.Epoch == epoch, "the leader stays")
		w.idle, w.valueBytes = false, 100
	})
}

// The backlog is full for as long as the load lasts, and has room only for a moment
// after each flush. Time must pass for key leases all the same.
func TestKeyLeasesAreRenewedAndExpireWhileTheBacklogIsFull(t *testing.T) {
	const scale = 1024
	p := scaledPlan(scale)
	p.bucketBytesPerSecond = 100_000_000 / scale
	tell(t, p, func(w *world) {
		w.expectKeyLeasesToWork(8<<10, 25*ms)
		w.expectFlushing(ages, w.allFlushed)
		// Each of these takes so long to upload that followers are told to hold their writes.
		w.expectKeyLeasesToWork(256<<10, 300*ms)
	})
}

// expectKeyLeasesToWork fills the backlog, while a follower's client renews a key
// lease and then abandons it.
func (w *world) expectKeyLeasesToWork(valueBytes int, requestGap time.Duration) {
	follower := w.follower().process
	l := follower.grantKeyLease(ages)
	w.until("it is granted", func() bool { return l.alive })
	keepAlive := func(d time.Duration) {
		for end := w.now + d; w.now < end; w.runFor(store.LeaseTTLMin * second / 3) {
			follower.renewKeyLease(l, ages)
		}
	}
	w.idle, w.valueBytes, w.requestGap = false, valueBytes, requestGap
	for end := w.now + ages; w.holder().process.replica.Route().Accepting; keepAlive(second) {
		w.expect(w.now < end, "the backlog fills")
	}
	keepAlive(10 * second)
	w.expect(l.alive, "the lease that is renewed lives")
	w.runFor(store.LeaseTTLMin*second + second)
	if l.alive {
		w.fail("the lease has outlived its renewals%s", w.describe())
	}
	w.idle = true
}

// carryOut makes all the writes at once, and runs until they have been applied.
func (w *world) carryOut(writes []*write) {
	for _, x := range writes {
		pick(w.dice, w.nodes...).process.write(w.begin(x, true), time.Hour)
	}
	for _, x := range writes {
		w.until("a write is answered", func() bool { return x.answered })
		w.expect(x.revision != 0, "it was applied")
	}
}

// A range deletion is a small request and a small entry, but the values that it replaces
// go up in a chunk. Small ones stay in memory until then, and large ones are loaded for it.
func TestDeletingMostOfTheDataAtOnceFitsInMemory(t *testing.T) {
	t.Parallel()
	// One deletion may overshoot the backlog's limit, and one the limit on uploads.
	t.Run("small", func(t *testing.T) {
		const scale, rangeKeys = 8192, 115
		p := scaledPlan(scale)
		p.bucketBytesPerSecond = 200_000_000 / 2048
		p.memoryBytes = p.config.BacklogBytes + p.config.UploadBytes + 2*rangeKeys*entry.SmallValueBytesMax
		tellOfDeletions(t, p, rangeKeys, entry.SmallValueBytesMax)
	})
	t.Run("large", func(t *testing.T) {
		const scale, rangeKeys, valueBytes = 512, 36_000 / 512, 6700
		p := scaledPlan(scale)
		p.bucketBytesPerSecond = 200e6 / scale
		p.memoryBytes = p.config.BacklogBytes + p.config.UploadBytes + 2*rangeKeys*valueBytes
		tellOfDeletions(t, p, rangeKeys, valueBytes)
	})
}

func tellOfDeletions(t *testing.T, p plan, rangeKeys, valueBytes int) {
	const ranges = 20
	tell(t, p, func(w *world) {
		w.idle, w.valueBytes = true, valueBytes
		var deletions []*write
		for first := 0; first < ranges*rangeKeys; first += rangeKeys {
			var puts []*write
			for i := range rangeKeys {
				puts = append(puts, &write{expects: -1, puts: &pb.PutRequest{Key: keyName(first + i)}})
			}
			w.carryOut(puts)
			deletions = append(deletions, &write{expects: -1, deletes: &pb.DeleteRangeRequest{Key: keyName(first), RangeEnd: keyName(first + rangeKeys)}})
		}
		w.expectFlushing(15*second, w.allFlushed)
		if valueBytes > entry.SmallValueBytesMax {
			w.memoryBytes = w.config.RecentBytes + w.config.UploadBytes + int64(2*rangeKeys*valueBytes) // the backlog holds none of them
		}
		w.carryOut(deletions)
		w.expectFlushing(15*second, w.allFlushed)
		w.idle, w.valueBytes = false, 100
	})
}

// fillDisks cuts every node from the bucket until its log has filled its disk.
func (w *world) fillDisks() (heal func()) {
	heal = bucketOutage(w, nil)
	w.until("the disks are full", func() bool {
		for _, p := range w.processes() {
			if !p.replica.Status().DiskFailed {
				return false
			}
		}
		return true
	})
	return heal
}

// smallDiskPlan has room for a few seconds of the log.
func smallDiskPlan() plan {
	p := usualPlan(3, 3)
	p.diskBytes, p.requestGap, p.valueBytes = 20*segmentBytes, 25*ms, 3<<10
	return p
}

func TestADiskThatTheLogFilledMends(t *testing.T) {
	tell(t, smallDiskPlan(), func(w *world) {
		heal := w.fillDisks()
		w.runFor(2 * w.config.BucketTimeout) // in which they try to write their logs afresh
		heal()
	})
}

func TestNodesRestartOnDisksThatTheLogFilled(t *testing.T) {
	tell(t, smallDiskPlan(), func(w *world) {
		heal := w.fillDisks()
		for _, n := range w.nodes {
			n.losePower()
			n.start()
		}
		heal()
	})
}

// A log that has run out of space may have left a block for the next manifest. Here none is left.
func TestNodesRestartOnDisksThatTheLogFilledAndThatHaveNoBlockLeft(t *testing.T) {
	tell(t, smallDiskPlan(), func(w *world) {
		heal := w.fillDisks()
		for _, n := range w.nodes {
			capacity := n.diskCapacity
			n.losePower()
			n.resizeDisk(1)
			n.start()
			n.resizeDisk(capacity)
		}
		heal()
	})
}

// No disk has room until something is flushed, and only a follower could flush.
func TestALeaderCutFromTheBucketHandsOverThoughEveryDiskIsFull(t *testing.T) {
	tell(t, smallDiskPlan(), func(w *world) {
		leader := w.holder()
		healAll, healLeader := w.fillDisks(), leader.cutFromBucket()
		w.runFor(2 * w.config.BucketTimeout) // after which a follower that syncs nothing is unfit to vote
		healAll()
		w.awaitService(ages, w.others(leader)...)
		healLeader()
	})
}

// Something else has taken the disks' space, so a log that was emptied could not be
// written again. It is all that holds the confirmed writes when the power goes.
func TestAFullDiskKeepsWhatIsNotFlushed(t *testing.T) {
	tell(t, unflushedPlan(), func(w *world) {
		heal := bucketOutage(w, nil)
		for _, n := range w.nodes {
			n.resizeDisk(1)
		}
		w.runFor(3 * w.config.BucketTimeout)
		for _, n := range w.nodes {
			w.expect(n.process.replica.Status().DiskFailed, "the disks are full")
			n.losePower()
			n.resizeDisk(0)
			n.start()
		}
		heal()
	})
}

// The two that have no room to note that they ran must not be made voters.
func TestANewClusterSurvivesACrashThoughTwoOfItsDisksWereFull(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for seed := uint64(1); seed <= *tellings; seed++ {
		err := newWorld(usualPlan(3, 3), newDice(seed), nil).play(func(w *world) {
			w.startClients()
			w.nodes[0].start()
			w.until("the node with room has the lease", func() bool { return w.head.Epoch > 0 })
			for _, n := range w.nodes[1:] {
				n.disk.WriteFile("filler", make([]byte, 8<<10))
				n.resizeDisk(1)
				n.start()
			}
			w.runFor(2 * second)
			for _, n := range w.nodes {
				n.losePower()
				n.resizeDisk(0)
				n.start()
			}
			w.awaitHealth()
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

// One follower's link carries a tenth of the load. It falls behind and loses its
// vote, while the leader holds no more for it than for any other.
func TestASlowLinkToOneFollowerDelaysNoWrite(t *testing.T) {
	p := scaledPlan(1024)
	p.valueBytes, p.requestGap, p.heartbeats = 2<<10, 10*ms, true
	p.memoryBytes = p.memoryNeeded()
	tell(t, p, func(w *world) {
		epoch, slow := w.head.Epoch, w.follower()
		slow.limitPeerLinks(16 << 10)
		w.expectGap(20*second, 300*ms)
		w.expect(!w.head.Voters.Names(slow.name), "the slow node does not vote")
		w.expect(w.head.Epoch == epoch, "the leader stays")
		slow.limitPeerLinks(0)
	})
}

// Clients write twice as much as the links between the nodes can carry.
// Most of their writes lose a compare, or are given up. So one more client at the leader waits for each of its puts.
func TestSlowLinksToAllFollowersDeposeNobody(t *testing.T) {
	tell(t, slowLinksPlan(), func(w *world) {
		epoch, leader := w.head.Epoch, w.holder()
		leader.limitPeerLinks(10e6 / 128)
		for end := w.now + 20*second; w.now < end; {
			x, sent := w.begin(&write{expects: -1, puts: &pb.PutRequest{Key: keyName(0)}}, false), w.now
			for leader.process.write(x, ages); !x.answered; w.runFor(ms) {
				w.expect(w.now < sent+second, "each put is confirmed within a second")
			}
			w.expect(x.revision != 0, "it is applied")
		}
		w.expectGap(0, second)
		w.expect(w.head.Epoch == epoch, "the leader stays")
		leader.limitPeerLinks(0)
	})
}

// Now and then two commits in a row confirm no write.
func TestSlowLinksToAllFollowersHoldNoWriteUpForASecondHoweverLongTheyLast(t *testing.T) {
	known.SlowBug(t, "F33", "no write was confirmed for")
	tell(t, slowLinksPlan(), func(w *world) {
		epoch, leader := w.head.Epoch, w.holder()
		leader.limitPeerLinks(10e6 / 128)
		w.expectGap(400*second, second)
		w.expect(w.head.Epoch == epoch, "the leader stays")
		leader.limitPeerLinks(0)
	})
}

// Each takes a put, a read of the records, a put of the record and a read, of 100 ms each, and no wait for the voters.
func TestHeadsDoNotWaitForVotersThatAreFarBehind(t *testing.T) {
	tell(t, slowLinksPlan(), func(w *world) {
		leader := w.holder()
		leader.limitPeerLinks(10e6 / 128)
		w.runFor(3 * second)
		counter := w.head.Counter
		w.runFor(12 * second)
		w.expect(w.head.Counter-counter > 26, "heads follow each other in less than 450 ms")
		leader.limitPeerLinks(0)
	})
}

func slowLinksPlan() plan {
	p := scaledPlan(128)
	p.valueBytes, p.requestGap, p.heartbeats = 2<<10, 10*ms, true
	p.memoryBytes = p.memoryNeeded()
	return p
}
