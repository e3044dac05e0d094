package sim

import (
	"fmt"
	"testing"
)

// These stories are of what the nodes' records may cost a takeover.

func init() { mistakes = append(mistakes, recordMistakes...) }

var recordMistakes = []mistake{
	{name: "every node petitions as it loses the leader", story: "TestAWinnerReadsNoRecord", edits: []edit{
		{"replication/protocol/petition.go", "max(v.since+m.commonSilence, v.petitionAt)", "v.petitionAt"}}},
	{name: "records change while the winner lists them", story: "TestAWinnerReadsNoRecord", edits: []edit{
		{"replication/protocol/ownrecord.go", " && !m.winnerLists()", ""}}},
	{name: "a record that was refused is read again at once", story: "TestAThrottledWinnerGetsTheRecord", edits: []edit{
		{"storage/archive/roster/records.go", " || a.config.Sleep(ctx, recordPause) != nil", ""}}},
	{name: "a winner without a notice waits for its first listing", story: "TestAWinnerWithoutANotice", edits: []edit{
		{"replication/protocol/announce.go", "l.noticed == l.epoch || w.announcement.checked", "true"}}},
	{name: "a leader whose voters are silent puts before it reads", story: "TestALeaderThatWasJustCutOffBeginsNoPut", edits: []edit{
		{"replication/protocol/witness.go", " || m.leader != nil && m.leader.unheard()", ""}}},
	{name: "a leader gives way though its own record lands", story: "TestReadsGoOnWhileOnlyTheRecordsCanBePut", edits: []edit{
		{"replication/protocol/stepdown.go", " && !l.onlyHeadRefused()", ""}}},
}

func TestAWinnerReadsNoRecordHoweverManyNodesLostTheLeader(t *testing.T) {
	p := usualPlan(nodesMax, 3)
	p.requestGap = 200 * ms
	tell(t, p, func(w *world) {
		// Records are refreshed at intervals that double, and this falls midway between two rounds.
		w.runFor(36*second - w.now)
		w.afterRenewal()
		old, before := w.holder(), w.recordReads
		old.kill()
		w.awaitService(second, w.others(old)...)
		w.expect(w.recordReads == before, fmt.Sprint("no record was read, but ", w.recordReads-before))
		old.start()
	})
}

// That stands for a record which the old leader was putting as it died.
func TestAThrottledWinnerGetsTheRecordThatItLacksWithinASecond(t *testing.T) {
	p := usualPlan(3, 3)
	p.requestGap = 20 * ms
	tell(t, p, func(w *world) {
		w.runFor(18*second - w.now)
		w.afterRenewal()
		w.leaveOldRecords(1)
		w.readsPerSecond, w.longestGap = 3, 0
		old := w.holder()
		old.kill()
		w.expectGap(2*second, second)
		w.readsPerSecond = 0
		old.start()
	})
}

func TestAWinnerWithoutANoticeDoesNotWaitForItsFirstListing(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		w.afterRenewal()
		old := w.holder()
		setWeather(weather{losesRecord: true}, w.others(old)...)
		old.kill()
		w.finely("another has won", func() bool { return w.holder() != old })
		winner := w.holder()
		winner.weather = weather{slowReplies: 4 * second, sparesRecord: true}
		w.finely("it knows", func() bool { return winner.process.replica.Route().Leader == winner.name })
		w.clearWeather()
		w.awaitService(second, winner)
		old.start()
	})
}

// It has yet to give its voters up, but they have had time to replace it.
func TestALeaderThatWasJustCutOffBeginsNoPutOnAHeadThatIsPutBack(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		old := w.holder()
		w.afterRenewal()
		old.weather = outOfReach
		last, heal := w.head.Head, w.isolate(old)
		w.putBackBehind(old, last, 0, func() {
			w.expect(w.head.Counter == last.Counter, "it has put no head")
			heal()
		})
	})
}

// No check before the put can stop this one, so it takes the witness.
func TestALeaderWhosePutWasOnItsWayConfirmsNothingOnAHeadThatIsPutBack(t *testing.T) {
	tell(t, rollbackPlan(3), func(w *world) {
		old := w.holder()
		w.afterRenewal()
		old.weather.slowWrites = 3 * second
		last := w.head
		w.until("it puts the head", func() bool { return old.process.headPuts[headKey{last.Counter + 1, last.Epoch, last.Skipped}] != 0 })
		old.weather.refusesReads = true
		heal := w.isolate(old)
		w.awaitService(second, w.others(old)...)
		newest := w.head
		w.replaceHead(last)
		w.until("its put has landed", func() bool { return w.head.Counter > last.Counter })
		served := w.probe(requestTimeout, []*node{old})
		w.runFor(second)
		w.expect(old.process.head.Counter == last.Counter, "it has not taken that head in")
		w.clearWeather()
		w.runFor(4 * second)
		w.expect(!served(old), "it serves nothing")
		heal()
		w.replaceHead(newest)
	})
}
