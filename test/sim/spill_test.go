package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// spillPlan has an outage lease, and so little memory that it holds only a few seconds of writes. Its
// value caches are always empty, so large values must come from the spill.
func spillPlan(nodes int) plan {
	p := usualPlan(nodes, 3)
	c := &p.config
	c.Lease, c.Settings.OutageLease = 4*second, time.Hour
	c.BacklogBytes, c.RecentBytes, c.ChunkBytes, c.WindowBytes = 128<<10, 16<<10, 32<<10, 32<<10
	p.requestGap, p.valueBytes, p.lostShare = 25*ms, 1<<10, 1
	p.memoryBytes = p.memoryNeeded()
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
	w.await(recoveryLimit, func() string {
		if w.head.Tip.Index < shown {
			return "the bucket lacks confirmed writes"
		}
		for _, p := range w.processes() {
			if files, _ := p.node.disk.List(dataDir); strings.Contains(fmt.Sprint(files), ".spill") {
				return p.node.name + " still has spilled chunks"
			}
		}
		return ""
	})
}

func TestALongBacklogWaitsOnTheDisksAndDrainsUnderLoad(t *testing.T) {
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			runScenario(t, spillPlan(3), func(w *world) {
				heal := outage(w, nil)
				w.spillFor(12 * second)
				heal()
				w.awaitDrained()
				w.expectGap(second, second)
			})
		})
	}
}

func TestAFollowerThatWasAwayCatchesUpFromTheLeadersSpill(t *testing.T) {
	runScenario(t, spillPlan(3), func(w *world) {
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

func TestAFollowerRestartsFromItsSpillInAnOutage(t *testing.T) {
	runScenario(t, spillPlan(3), func(w *world) {
		heal, n := bucketOutage(w, nil), w.follower()
		w.spillFor(12 * second)
		n.losePower()
		w.spillFor(8 * second)
		n.start()
		w.until("it has started", func() bool { return n.process.replica != nil })
		w.awaitService(5*second, w.nodes...)
		heal()
		w.awaitDrained()
	})
}

// The voter that was away cannot hold the whole tail in memory, and the other has no bucket.
func TestATakeoverKeepsASpilledTail(t *testing.T) {
	for _, taker := range []string{"current", "far behind"} {
		t.Run(taker, func(t *testing.T) {
			runScenario(t, spillPlan(3), func(w *world) {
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
				w.awaitService(recoveryLimit, away, current)
				w.expect(taker == "current" || w.holder() == away, "the node that was away leads")
				reconnect()
				old.start()
				w.awaitDrained()
			})
		})
	}
}

func TestASpilledTailSurvivesABlackout(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		t.Run(fmt.Sprint("one damaged: ", damaged), func(t *testing.T) {
			runScenario(t, spillPlan(3), func(w *world) {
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

func TestTheOnlyVoterKeepsItsSpillThroughABlackout(t *testing.T) {
	p := spillPlan(1)
	p.config.Settings.Replicas, p.config.Settings.TrustDisks = 1, true
	runScenario(t, p, func(w *world) {
		heal, n := bucketOutage(w, nil), w.holder()
		w.spillFor(12 * second)
		n.losePower()
		heal()
		n.start()
		w.awaitDrained()
	})
}

// Nothing in the spill shows that a file at either end is missing, so the log's base must.
func TestADiskThatLacksSpilledEntriesVouchesForNothing(t *testing.T) {
	runScenario(t, spillPlan(3), func(w *world) {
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
			spill := archive.NewSpill(disk, dataDir, 0)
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

// Without an outage lease a node spills nothing, so it would fetch the leader's whole spill into memory.
func TestTheOutageLeaseStaysOnUntilTheSpillHasDrained(t *testing.T) {
	runScenario(t, spillPlan(3), func(w *world) {
		heal := bucketOutage(w, nil)
		w.spillFor(30 * second)
		w.idle, w.config.Settings.OutageLease = true, 0
		heal()
		for _, n := range w.nodes {
			n.uplink.bytesPerSecond = 8 << 10
			n.kill()
			n.start()
		}
		w.runFor(15 * second)
		n := w.follower()
		n.kill()
		n.wipeDisk()
		n.start()
		w.runFor(15 * second)
		w.expect(len(n.spillFiles()) > 0, "the emptied node has spilled what it fetched")
		for _, n := range w.nodes {
			n.limitBucketLink(0)
		}
		w.idle = false
		w.awaitDrained()
		w.until("the outage lease is off", func() bool { return w.head.OutageLease == 0 })
	})
}

// spillFiles returns the paths of the spilled chunks, oldest first.
func (n *node) spillFiles() (spilled []string) {
	names, _ := n.disk.List(dataDir)
	for _, name := range names {
		if strings.HasPrefix(name, "chunks") {
			spilled = append(spilled, dataDir+"/"+name)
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
	n.lostEntries, n.damaged = true, true
}

func TestALeaderThatCannotReadItsSpillHandsOver(t *testing.T) {
	p := spillPlan(3)
	p.valueBytes = 200 // so that no value has to be read from the damaged chunk
	runScenario(t, p, func(w *world) {
		heal, old := bucketOutage(w, nil), w.holder()
		w.expectGap(12*second, second)
		old.damageSpill()
		heal()
		w.awaitDrained()
		w.expect(w.holder() != old, "another node leads")
	})
}

func TestWritesAreRefusedWhileTheDisksHaveNoRoomToSpill(t *testing.T) {
	for _, full := range []string{"the leader's", "the followers'"} {
		t.Run(full, func(t *testing.T) {
			runScenario(t, spillPlan(3), func(w *world) {
				heal, leader := bucketOutage(w, nil), w.holder()
				nodes := w.others(leader)
				if full == "the leader's" {
					nodes = []*node{leader}
				}
				w.spillFor(12 * second)
				for _, n := range nodes {
					n.resizeDisk(n.disk.UsedBytes() + 8*segmentBytes)
				}
				w.until("writes are refused", func() bool { return !leader.process.replica.Route().Accepting })
				w.runFor(2 * w.config.BucketTimeout)
				s := leader.process.replica.Status()
				w.expect(s.Committed == s.Last.Index, "no write is left in doubt")
				w.awaitReads(second)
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
	runScenario(t, spillPlan(3), func(w *world) {
		heal, n := bucketOutage(w, nil), w.follower()
		mend := failingDisk(w, n)
		w.spillFor(25 * second)
		mend()
		w.awaitService(recoveryLimit, n)
		heal()
		w.awaitDrained()
	})
}

func TestWritesThatOutrunAWorkingBucketStillWait(t *testing.T) {
	const scale = 128
	p := scaledPlan(scale)
	p.config.Settings.OutageLease, p.config.BacklogBytes = time.Hour, 2<<20
	p.bucketBytesPerSecond, p.keyCount = 10e6/scale, 100
	runScenario(t, p, func(w *world) {
		w.valueBytes, w.requestGap = 8<<10, 25*ms
		for range 400 {
			w.runFor(100 * ms)
			s := w.holder().process.replica.Status()
			// Only the new values count, because the spill's size leaves out those that they replaced.
			backlog := int64(s.Last.Revision-s.Head.Tip.Revision) * int64(w.valueBytes)
			w.expect(backlog <= w.config.BacklogBytes, "the backlog, spill included, stays within its limit")
		}
		w.expect(w.holder().process.replica.Status().SpilledBytes > 0, "the leader has spilled")
		w.idle = true
		w.expectFlushing(15*second, w.allFlushed)
		w.idle, w.valueBytes = false, 100
	})
}
