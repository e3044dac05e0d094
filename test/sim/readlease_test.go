package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/test/known"
)

const shortReadLease = 24 * second

func readLeasePlan(outageLease time.Duration) plan {
	p := outagePlan(3, outageLease)
	p.config.ReadLeaseMin = shortReadLease
	return p
}

// recoverElsewhere has a cluster that was recovered without these nodes show its first entry, and then reads at each of them.
func (w *world) recoverElsewhere() {
	w.idle, w.forked = true, true
	last := w.newest()
	w.extend("the recovered cluster", entry.Next(last.Position(), w.head.LastEpoch()+1, last.Stamp(), entry.Body{}))
	w.shown = w.newest().Position().Index
	for _, p := range w.processes() {
		p.read(3*second, func() {})
	}
}

func TestAQuorumThatWasGivenUpAnswersNoRead(t *testing.T) {
	t.Parallel()
	for _, outageLease := range []time.Duration{0, 10 * second, 30 * second} {
		t.Run(fmt.Sprint(outageLease), func(t *testing.T) {
			tellWithOutageLease(t, readLeasePlan(outageLease), func(w *world) {
				w.idle = true
				w.runFor(3 * second)
				bucketOutage(w, nil)
				lease, began := w.config.ReadLease(outageLease), w.now
				w.runFor(lease * 2 / 3)
				w.requireReads()
				w.runFor(began + lease*11/10 - w.now) // as a recovery does
				w.recoverElsewhere()
				w.runFor(3 * second)
				w.expect(!w.holder().process.replica.Status().Serves, "the leader says that it does not serve")
			})
		})
	}
}

func TestAnHeirsReadLeaseEndsWithItsPredecessors(t *testing.T) {
	tellOfHeirs(t, readLeasePlan(16*second), always, func(w *world) {
		old, began := w.holder(), w.now
		bucketOutage(w, nil)
		w.runFor(8 * second)
		old.kill()
		w.awaitService(3*second, w.others(old)...)
		w.runFor(began + 18*second - w.now)
		answered := false
		w.others(old)[0].process.read(second, func() { answered = true })
		w.runFor(began + shortReadLease*11/10 - w.now)
		w.expect(answered, "reads outlast the writes")
		w.recoverElsewhere()
		w.runFor(3 * second)
	})
}

func TestAQuorumThatWasFrozenThroughARecoveryAnswersNoRead(t *testing.T) {
	tellWithOutageLease(t, outagePlan(3, time.Hour), func(w *world) {
		bucketOutage(w, nil)
		resume := both(pause(w, w.holder()), pauseOthers(w, w.holder()))
		w.runFor(w.config.Lease * 12 / 10)
		w.recoverElsewhere()
		resume()
		w.runFor(3 * second)
	})
}

func TestReadsGoOnAfterTheReadLeaseOnceTheHeadCanBeRead(t *testing.T) {
	tellWithOutageLease(t, readLeasePlan(10*second), func(w *world) {
		heal := bucketOutage(w, nil)
		w.runFor(shortReadLease + 6*second)
		accept := refusedPuts(w, nil)
		heal()
		w.runFor(requestTimeout) // reads of the head go one at a time while any hangs
		w.requireReads()
		accept()
	})
}

func TestReadsGoOnHoweverLongAnOutageLasts(t *testing.T) {
	known.Bug(t, "N16", "every node has answered a read")
	tellWithOutageLease(t, readLeasePlan(10*second), func(w *world) {
		w.idle = true
		w.runFor(3 * second)
		heal := bucketOutage(w, nil)
		w.runFor(shortReadLease + 6*second)
		w.expectReads(5 * second)
		heal()
		w.idle = false
	})
}

func init() {
	const file = "replication/protocol/readlease.go"
	mistakes = append(mistakes,
		mistake{name: "the read lease never ends", story: "TestAQuorumThatWasGivenUpAnswersNoRead", edits: []edit{
			{file, "l.now < since+", "0 < since+"}}},
		mistake{name: "an heir has a read lease of its own", story: "TestAnHeirsReadLease", edits: []edit{
			{file, "l.outage.inheritedEnd - max(outageLease, l.head.Lease)", "l.since"}}},
		mistake{name: "the read lease outlasts a gap", story: "TestAQuorumThatWasFrozenThroughARecovery", edits: []edit{
			{file, " || l.outage.gapAt > l.leaseEnd", ""}}})
}
