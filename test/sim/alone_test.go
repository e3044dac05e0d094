package sim

import (
	"io"
	"strings"
	"testing"
	"time"
)

// TestAloneSeeds runs a tenth as many seeds as TestSeeds, in each of which a lone node confirms from its disk.
func TestAloneSeeds(t *testing.T) { runSeeds(t, (seedsToRun()+9)/10, runAloneSeed) }

func runAloneSeed(seed uint64, trace io.Writer) (*world, error) {
	d := newDice(seed ^ 1<<58)
	w := drawWorld(seed+1<<59, trace, func(p *plan) {
		p.drawAlone(d)
		p.drawOutages(d)
	})
	w.drawRollout(d)
	return w, w.play(func(w *world) { swarmThen(w, stopAll) })
}

func alonePlan() plan {
	p := usualPlan(1, 1)
	p.config.ConfirmFromDisk = true
	return p
}

func TestALoneNodeConfirmsAheadOfTheBucketOnlyIfAsked(t *testing.T) {
	t.Parallel()
	for name, p := range map[string]plan{"asked": alonePlan(), "not asked": usualPlan(1, 1)} {
		t.Run(name, func(t *testing.T) {
			tell(t, p, func(w *world) {
				for range 20 {
					w.runFor(w.about(300 * ms))
					w.expect(w.head.Tip.Index < w.shown == p.config.ConfirmFromDisk, "writes are confirmed ahead of the bucket, if and only if that was asked for")
				}
			})
		})
	}
}

// The second kill comes while the head still names the first process as the voter, or names none.
func TestTheOnlyVoterIsBackFromAKillWithoutWaitingForItsLease(t *testing.T) {
	tell(t, alonePlan(), func(w *world) {
		n := w.holder()
		for range 10 {
			n.kill()
			n.start()
			w.awaitService(4*second, w.started(n))
			w.runFor(w.about(300 * ms))
		}
	})
}

func (w *world) started(n *node) *node {
	w.until(n.name+" has started", func() bool { return n.process.replica != nil })
	return n
}

func TestTheOnlyVoterIsBackFromAPowerCut(t *testing.T) {
	t.Parallel()
	enclosed := alonePlan()
	enclosed.config.Lock.HasBucket = true
	for limit, p := range map[time.Duration]plan{20 * second: alonePlan(), 3 * second: enclosed} {
		t.Run(limit.String(), func(t *testing.T) {
			tell(t, p, func(w *world) {
				n := w.holder()
				n.losePower()
				n.start()
				w.expectGap(limit+second, limit)
			})
		})
	}
}

func TestTheOnlyVoterWaitsOnADiskThatLacksConfirmedWrites(t *testing.T) {
	t.Parallel()
	// killUnflushed kills the node while only its disk has the newest confirmed writes.
	killUnflushed := func(n *node) {
		heal := n.cutFromBucket()
		n.w.runFor(2 * second)
		n.kill()
		n.w.runFor(second)
		heal()
	}
	for found, spoil := range map[string]func(*node) (mend func()){
		"is new": func(n *node) func() {
			killUnflushed(n)
			original := n.disk
			n.wipeDisk()
			return func() { n.disk = original }
		},
		"has been rolled back": func(n *node) func() {
			n.backup = n.disk.Clone()
			n.w.runFor(3 * second)
			n.w.idle = true // so that the head says no more of the disk than that it reached the tip
			n.w.runFor(4 * second)
			n.w.idle = false
			killUnflushed(n)
			original := n.disk
			n.rollBackDisk()
			return func() { n.disk = original }
		},
		"is a copy": func(n *node) func() {
			heal := n.cutFromBucket()
			n.w.runFor(second)
			n.backup = n.disk.Clone()
			killUnflushed(n)
			heal()
			original := n.disk
			n.rollBackDisk()
			n.dirLock.file++
			return func() { n.disk, n.dirLock.file = original, 0 }
		},
	} {
		t.Run(found, func(t *testing.T) {
			tell(t, alonePlan(), func(w *world) {
				n, epoch := w.holder(), w.head.Epoch
				mend := spoil(n)
				for range 2 { // the second process must find what the first did
					n.start()
					w.runFor(w.config.Lease * 3 / 2)
					w.expect(w.head.Epoch == epoch, "nobody has taken over")
					w.expect(strings.Contains(n.process.replica.Status().WaitingFor, found), "it says that its disk "+found)
					n.kill()
				}
				mend()
				n.start()
			})
		})
	}
}

// startTwin starts a second process under n's name, on another machine, from a snapshot of n's volume.
func (n *node) startTwin() *node {
	twin := newNode(n.w, n.index, n.w.next())
	twin.disk, twin.dirLock.boots = n.disk.Clone(), n.dirLock.boots+1
	twin.start()
	return twin
}

func TestATwinOfTheOnlyVoterDoesNotTakeOverWhileThatRuns(t *testing.T) {
	tell(t, alonePlan(), func(w *world) {
		w.idle = true // so that the twin's disk stays as good as the original
		w.runFor(3 * second)
		holder, twin := w.head.Holder, w.holder().startTwin()
		w.runFor(3 * w.config.Lease)
		w.expect(w.head.Holder == holder, "the first process still leads")
		twin.kill()
		w.idle = false
	})
}

// Its twin, or `cairn recover`, may have gone on by then, and nothing would have told it.
func TestTheOnlyVoterServesNothingOnceItsLeaseHasLapsed(t *testing.T) {
	tell(t, alonePlan(), func(w *world) {
		w.awaitOutageLease()
		n := w.holder()
		heal := n.cutFromBucket()
		w.runFor(w.config.Lease + second)
		n.process.read(2*second, func() { w.fail("it answers a read without its lease") })
		w.expectNoWrites(3 * second)
		heal()
	})
}

// A machine that is cloned with its memory has the original's very lock.
func TestACloneOfALoneNodeThatTrustsNoDiskWaitsForTheLease(t *testing.T) {
	tell(t, usualPlan(1, 1), func(w *world) {
		first, holder := w.holder(), w.head.Holder
		clone := newNode(w, first.index, w.next())
		clone.disk = first.disk.Clone()
		w.idle = true
		clone.start()
		w.runFor(2 * w.config.Lease)
		w.expect(w.head.Holder == holder, "the first process still leads")
		clone.kill()
		w.idle = false
	})
}

func TestTheOnlyVoterGoesOnThroughTheBucketWhileItsDiskFails(t *testing.T) {
	tell(t, alonePlan(), func(w *world) {
		n := w.holder()
		mend := failingDisk(w, n)
		w.expectGap(10*second, 2*second)
		w.expect(len(w.head.Voters) == 0, "the cluster is in bucket mode")
		mend()
	})
}

func TestANodeConfirmsFromItsDiskOnlyWhileItIsAlone(t *testing.T) {
	p := alonePlan()
	p.nodeCount = 2
	tell(t, p, func(w *world) {
		first, second := w.holder(), w.follower()
		w.expect(len(w.head.Voters) == 0, "the cluster is in bucket mode")
		w.stopCleanly(second)
		w.until("the first votes alone", func() bool { return w.head.Voters.Contains(first.process.self) })
		second.start()
	})
}

// Another node's put would not test the head by which the voter has judged its disk.
func TestNoOtherNodeTakesOverOnTheWordOfARestartedOnlyVoter(t *testing.T) {
	p := alonePlan()
	p.nodeCount = 2
	tell(t, p, func(w *world) {
		n, other := w.holder(), w.follower()
		w.stopCleanly(other)
		w.until("it votes alone", func() bool { return w.head.Voters.Contains(n.process.self) })
		w.runFor(3 * second)
		epoch := w.head.Epoch
		n.losePower()
		n.start()
		other.start()
		w.runFor(w.config.Lease * 2 / 3)
		w.expect(w.head.Epoch == epoch, "nobody has taken over before the lease is over")
	})
}

func init() { mistakes = append(mistakes, aloneMistakes...) }

var aloneMistakes = []mistake{
	{name: "a lone node confirms from its disk unasked", story: "TestALoneNodeConfirmsAheadOfTheBucketOnlyIfAsked/not", edits: []edit{
		{"replication/protocol/alone.go", "!l.ConfirmFromDisk || ", ""}}},
	{name: "a node confirms from its disk beside others", story: "TestANodeConfirmsFromItsDiskOnlyWhileItIsAlone", edits: []edit{
		{"replication/protocol/alone.go", "return alone && ", "return (alone || true) && "}}},
	{name: "the only voter vouches for reads without its lease", story: "TestTheOnlyVoterServesNothingOnceItsLeaseHasLapsed", edits: []edit{
		{"replication/protocol/readindex.go", "regimeOf(voters) == onlyVoter && !l.unrivalled()", "false"}}},
	{name: "the only voter has an outage lease", story: "TestTheOnlyVoterServesNothingOnceItsLeaseHasLapsed", edits: []edit{
		{"replication/protocol/outage.go", "l.regime() != quorumMode ||", "l.regime() == bucketMode ||"}}},
	{name: "the only voter's successor does not wait for its lease", story: "TestATwinOfTheOnlyVoter", edits: []edit{
		{"replication/protocol/alone.go", ` == "" && m.leaseOver()`, ` == ""`}}},
	{name: "one voter's disk closes an epoch for any node", story: "TestNoOtherNodeTakesOverOnTheWord", edits: []edit{
		{"replication/protocol/closing.go", "case regimeOf(h.Voters) == onlyVoter:", "case regimeOf(h.Voters) == onlyVoter && m.isOnlyVoter(h):"}}},
	{name: "an empty disk succeeds the only voter", story: "TestTheOnlyVoterWaitsOnADisk/is_new", edits: []edit{
		{"replication/protocol/alone.go", `return "is new, damaged or an old copy"`, `return ""`}}},
	{name: "a disk that was rolled back succeeds the only voter", story: "TestTheOnlyVoterWaitsOnADisk/has_been", edits: []edit{
		{"replication/protocol/alone.go", "m.foundOnDisk < h.Disk.Synced", "false"}}},
	{name: "a restore hides that the only voter's disk was rolled back", story: "TestTheOnlyVoterWaitsOnADisk/has_been", edits: []edit{
		{"replication/protocol/disk.go", "m.keepsDiskAsItIs(&w)", "false"}}},
	{name: "a copy of its files succeeds the only voter", story: "TestTheOnlyVoterWaitsOnADisk/is_a_copy", edits: []edit{
		{"replication/protocol/alone.go", "m.Lock.File != h.Disk.File && !m.Lock.HasBucket", "false"}}},
	{name: "every holder's lock proves its end", story: "TestACloneOfALoneNode", edits: []edit{
		{"replication/protocol/alone.go", "if !m.ConfirmFromDisk {", "if false {"}}},
}
