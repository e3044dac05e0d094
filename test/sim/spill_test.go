package sim

import (
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// spillPlan has so little memory that it holds only a few seconds of writes. Its
// value caches are always empty, so large values must come from the spill.
func spillPlan(nodes int) plan {
	p := usualPlan(nodes, 3)
	c := &p.config
	c.Lease = 4 * second
	c.BacklogBytes, c.RecentBytes, c.ChunkBytes, c.WindowBytes = 128<<10, 16<<10, 32<<10, 32<<10
	p.requestGap, p.valueBytes, p.lostShare = 25*ms, 1<<10, 1
	p.memoryBytes, p.diskReserveBytes = p.memoryNeeded(), 16*segmentBytes
	return p
}

// spillFor runs in an outage, and requires that the leader has by then spilled more than its memory holds.
func (w *world) spillFor(d time.Duration) {
	w.expectGap(d, second)
	var weight int64
	for _, c := range w.holder().process.spill.Chunks() {
		weight += c.Weight
	}
	w.expect(weight > w.config.BacklogBytes, "the spill is larger than the backlog's limit")
}

// awaitDrained requires that the bucket gets all that has been shown, and that the disks then drop it.
func (w *world) awaitDrained() {
	shown := w.shown
	w.await(mendLimit, func() string {
		if w.head.Tip.Index < shown {
			return "the bucket lacks confirmed writes"
		}
		for _, p := range w.processes() {
			if len(p.node.spillFiles()) > 0 {
				return p.node.name + " still has spilled chunks"
			}
		}
		return ""
	})
}

func TestALongBacklogWaitsOnTheDisksAndDrainsUnderLoad(t *testing.T) {
	t.Parallel()
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			tellWithOutageLease(t, spillPlan(3), func(w *world) {
				epoch, heal := w.head.Epoch, outage(w, nil)
				w.spillFor(12 * second)
				heal()
				w.awaitDrained()
				w.expectGap(second, second)
				w.expect(w.head.Epoch == epoch, "the leader stays")
			})
		})
	}
}

func TestADrainOnAFastLinkKeepsAnEvenPace(t *testing.T) {
	p := spillPlan(3)
	p.bucketLatency, p.config.DrainBytes = ms, 2*p.config.ChunkBytes
	tellWithOutageLease(t, p, func(w *world) {
		heal := bucketOutage(w, nil)
		w.spillFor(32 * second)
		shown := w.shown
		heal()
		w.runFor(2 * second)
		w.expect(w.head.Tip.Index < shown, "the backlog is not sent all at once")
		w.runFor(6 * second)
		w.expect(w.head.Tip.Index >= shown, "it goes several times as fast as it came")
		w.awaitDrained()
	})
}

func TestAFollowerThatWasAwayCatchesUpFromTheLeadersSpill(t *testing.T) {
	tellWithOutageLease(t, spillPlan(3), func(w *world) {
		heal, followers := bucketOutage(w, nil), w.others(w.holder())
		w.runFor(second)
		rejoin := w.isolate(followers[0])
		w.spillFor(12 * second)
		rejoin()
		w.awaitService(5*second, w.nodes...)
		resume := pause(w, followers[1]) // so that the first is needed for a quorum
		w.awaitService(second, w.holder())
		resume()
		heal()
		w.awaitDrained()
	})
}

// The voter that was away cannot hold the whole tail in memory, and the other has no bucket.
func TestATakeoverKeepsASpilledTail(t *testing.T) {
	t.Parallel()
	for _, taker := range []string{"current", "far behind"} {
		t.Run(taker, func(t *testing.T) {
			tellWithOutageLease(t, spillPlan(3), func(w *world) {
				heal, old := bucketOutage(w, nil), w.holder()
				away, current := w.others(old)[0], w.others(old)[1]
				w.runFor(second)
				rejoin := w.isolate(away)
				w.spillFor(22 * second)
				old.kill()
				rejoin()
				heal()
				reconnect := func() {}
				if taker == "far behind" {
					reconnect = current.cutFromBucket()
				}
				w.awaitService(mendLimit, away, current)
				w.expect(taker == "current" || w.holder() == away, "the node that was away leads")
				reconnect()
				old.start()
				w.awaitDrained()
			})
		})
	}
}

func TestASpilledTailSurvivesABlackout(t *testing.T) {
	t.Parallel()
	for _, damaged := range []bool{false, true} {
		t.Run(fmt.Sprint("one damaged: ", damaged), func(t *testing.T) {
			tellWithOutageLease(t, spillPlan(3), func(w *world) {
				heal, leader := bucketOutage(w, nil), w.holder()
				w.spillFor(12 * second)
				for _, n := range w.nodes {
					n.losePower()
				}
				if damaged {
					leader.damageSpill()
				}
				heal()
				for _, n := range w.nodes {
					n.start()
				}
				w.awaitDrained()
			})
		})
	}
}

func TestNodesThatAllStartWithADamagedFileMendEachOther(t *testing.T) {
	tellWithOutageLease(t, spillPlan(3), func(w *world) {
		heal := bucketOutage(w, nil)
		w.spillFor(12 * second)
		for i, n := range w.nodes {
			n.losePower()
			n.disk.WriteFile(n.spillFiles()[1+len(n.spillFiles())*i/4], nil)
			n.damaged = true
		}
		heal()
		for _, n := range w.nodes {
			n.start()
		}
		w.awaitDrained()
	})
}

// Nothing in the spill shows that a file at either end is missing, so the log's base must.
func TestADiskThatLacksSpilledEntriesVouchesForNothing(t *testing.T) {
	tellWithOutageLease(t, spillPlan(3), func(w *world) {
		heal, n := bucketOutage(w, nil), w.follower()
		w.spillFor(12 * second)
		n.losePower()
		files := n.spillFiles()
		half := len(files) / 2
		for _, deleted := range [][]string{files, files[:1], files[half : half+1], files[half:], files[len(files)-1:]} {
			disk := n.disk.Clone()
			for _, file := range deleted {
				_ = disk.Remove(file)
			}
			spill := archive.NewSpill(disk, dataDir, nil)
			_, local, err := wal.Open(disk, dataDir, wal.Options{Node: n.name, Incarnation: 1, SegmentBytes: segmentBytes, Check: spill.Load})
			w.expect(err == nil, "the log opens")
			start := protocol.Start{Base: local.Base, Entries: local.Entries, Spilled: spill.Chunks()}
			forgets, refuses := len(local.Incarnations) == 1, start.Mark(local.Cluster).Check(&w.head.Head) != nil
			stored := w.head.Tip
			if kept := spill.Resume(&w.head.Head); len(kept) > 0 {
				stored = kept[len(kept)-1].Last
			}
			w.expect(forgets || refuses || local.Base.Index <= stored.Index, "the disk forgets its incarnations, is refused, or has no gap")
		}
		heal()
		n.start()
		w.awaitDrained()
	})
}

// spillFiles returns the paths of the spilled chunks, oldest first.
func (n *node) spillFiles() (spilled []string) {
	names, _ := n.disk.List(path.Join(dataDir, archive.SpillDir))
	for _, name := range names {
		if strings.HasPrefix(name, "chunks") {
			spilled = append(spilled, path.Join(dataDir, archive.SpillDir, name))
		}
	}
	return spilled
}

// damageSpill flips a bit in one of the spilled chunks.
func (n *node) damageSpill() {
	spilled := n.spillFiles()
	name := spilled[len(spilled)/2]
	data, _ := n.disk.ReadFile(name)
	data[10] ^= 1
	n.disk.WriteFile(name, data)
	n.forgetful, n.damaged = true, true
}

func TestALeaderThatCannotReadItsSpillHandsOver(t *testing.T) {
	p := spillPlan(3)
	p.valueBytes = 200 // so that no value has to be read from the damaged chunk
	tellWithOutageLease(t, p, func(w *world) {
		heal, old := bucketOutage(w, nil), w.holder()
		w.expectGap(12*second, second)
		old.damageSpill()
		heal()
		w.awaitDrained()
		w.expect(w.holder() != old, "another node leads")
	})
}

func TestWritesAreRefusedWhileTheDisksHaveNoRoomToSpill(t *testing.T) {
	t.Parallel()
	for _, full := range []string{"the leader's", "the followers'"} {
		t.Run(full, func(t *testing.T) {
			tellWithOutageLease(t, spillPlan(3), func(w *world) {
				heal, leader := bucketOutage(w, nil), w.holder()
				nodes := w.others(leader)
				if full == "the leader's" {
					nodes = []*node{leader}
				}
				w.spillFor(12 * second)
				for _, n := range nodes {
					n.resizeDisk(n.disk.UsedBytes() + w.diskReserveBytes + 8*segmentBytes)
				}
				w.until("writes are refused", func() bool { return !leader.process.replica.Route().Accepting })
				w.runFor(2 * w.config.BucketTimeout)
				s := leader.process.replica.Status()
				w.expect(s.Committed == s.Last.Index, "no write is left in doubt")
				w.requireReads()
				for _, n := range nodes {
					n.resizeDisk(0)
				}
				w.awaitService(2*w.config.BucketTimeout, w.nodes...)
				heal()
				w.awaitDrained()
			})
		})
	}
}

// The plan's limit on memory is what is checked.
func TestAFollowerThatCannotSpillStopsTakingEntries(t *testing.T) {
	tellWithOutageLease(t, spillPlan(3), func(w *world) {
		heal, n := bucketOutage(w, nil), w.follower()
		mend := failingDisk(w, n)
		w.spillFor(25 * second)
		mend()
		w.awaitService(mendLimit, n)
		heal()
		w.awaitDrained()
	})
}

// The uploads that were under way as the outage began have their records. Then the log fills too, since the disk hangs.
func TestUploadsThatHangDoNotKeepSpilledRecordsInMemory(t *testing.T) {
	p := spillPlan(3)
	p.config.Lease, p.config.FlushInterval, p.config.ChunkBytes, p.requestGap = 15*second, 50*ms, 1<<20, 4*ms
	tellWithOutageLease(t, p, func(w *world) {
		heal, leader := bucketOutage(w, nil), w.holder()
		w.runFor(3 * second)
		leader.diskHangs = w.now + 3*second
		w.until("the backlog is full", func() bool { return !leader.process.replica.Route().Accepting })
		// The limit counts each value again in the record that replaces it.
		w.expect(2*reachableBytes(leader.process.replica) < w.config.BacklogBytes, "the records in memory are within the limit")
		w.requestGap = 25 * ms
		heal()
	})
}

func TestAFollowerThatRestartsAfterALongOutageServesBeforeTheDrainEnds(t *testing.T) {
	t.Parallel()
	for _, emptied := range []bool{false, true} {
		t.Run(fmt.Sprint("emptied: ", emptied), func(t *testing.T) {
			tellWithOutageLease(t, spillPlan(3), func(w *world) {
				heal, n := refusedPuts(w, nil), w.follower()
				w.spillFor(12 * second)
				n.losePower()
				w.spillFor(12 * second)
				if emptied {
					n.wipeDisk()
				}
				w.holder().uplink.bytesPerSecond = 40 << 10 // little more than the writes need
				heal()
				shown := w.shown
				n.start()
				w.until("it has started", func() bool { return n.process.replica != nil })
				w.awaitService(mendLimit, w.nodes...)
				w.expect(w.head.Tip.Index < shown, "the bucket still lacks some of the outage's writes")
				w.holder().limitBucketLink(0)
				w.awaitDrained()
			})
		})
	}
}

func TestWritesThatOutrunAWorkingBucketStillWait(t *testing.T) {
	tellWithOutageLease(t, spillPlan(3), func(w *world) {
		heal, leader := bucketOutage(w, nil), w.holder()
		w.spillFor(12 * second)
		leader.uplink.bytesPerSecond = 100 << 10
		heal()
		tip := w.head.Tip
		w.until("the drain is under way", func() bool { return w.head.Tip != tip && !leader.process.replica.Status().BucketFailing })
		before := leader.process.replica.Status().BacklogBytes
		w.requestGap = 2 * ms
		w.runFor(10 * second)
		after := leader.process.replica.Status().BacklogBytes
		w.expect(before/2 < after && after < before+2*w.config.BacklogBytes, "the backlog neither drains nor grows past its limit")
		w.requestGap = 25 * ms
		leader.limitBucketLink(0)
		w.awaitDrained()
	})
}

func TestWritesGoOnThroughFiveHoursWithoutTheBucket(t *testing.T) {
	if hurried() {
		t.Skip("it takes many seconds")
	}
	t.Parallel()
	p := spillPlan(3)
	p.config.Lease, p.tick, p.requestGap, p.valueBytes = protocol.DefaultConfig().Lease, 45*ms, 500*ms, 100
	p.config.ChunkBytes, p.config.WindowBytes, p.encoded = 64<<10, 64<<10, false
	p.memoryCheckGap = 20 * second
	err := newWorld(p, newDice(1), nil).play(func(w *world) {
		w.startClients()
		for _, n := range w.nodes {
			n.start()
		}
		w.awaitHealth()
		w.awaitOutageLease()
		epoch, heal := w.head.Epoch, bucketOutage(w, nil)
		for range 5 * 60 {
			w.runFor(time.Minute)
			w.awaitService(100*ms, w.nodes...)
		}
		w.expect(w.holder().process.replica.Status().BacklogBytes > 10*w.memoryBytes, "the backlog is ten times the memory")
		heal()
		w.awaitDrained()
		w.awaitHealth()
		w.expect(w.head.Epoch == epoch, "the leader stays")
		w.checkBucket()
	})
	if err != nil {
		t.Fatal(err)
	}
}

// Without this, a change to the plans could leave the seeds blind to the spill.
func TestTheSeedsReachTheSpill(t *testing.T) {
	if hurried() {
		t.Skip("it takes many seconds")
	}
	t.Parallel()
	// One seed in 25 fetches, so of only a hundred too few often would by chance.
	const hundreds = 4
	var spilled, fetched int
	for seed := range uint64(100 * hundreds) {
		w, _ := runSeed(seed, nil)
		spilled, fetched = spilled+int(min(w.spilled, 1)), fetched+min(w.spillReads, 1)
	}
	t.Logf("%d of %d seeds spill, and in %d a node fetches from another's spill", spilled, 100*hundreds, fetched)
	if spilled < 10*hundreds || fetched < 2*hundreds {
		t.Error("those are too few")
	}
}
