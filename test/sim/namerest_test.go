package sim

import (
	"testing"
	"time"
)

func init() {
	const story = "TestAWinnerWaitsOnlyForTheHead"
	mistakes = append(mistakes,
		mistake{name: "a notice is given where names rest", story: story, edits: []edit{
			{"replication/protocol/notice.go", " && !m.namesRest", ""}}},
		mistake{name: "followers are not told that names rest", story: story, edits: []edit{
			{"replication/protocol/lead.go", "news.NamesRest = l.namesRest", ""}}},
		mistake{name: "every voter makes a trial where names rest", story: story, edits: []edit{
			{"replication/protocol/trial.go", " || m.leavesTrialToAnother()", ""}}},
		mistake{name: "a trier's word is taken though its trial has failed", story: "TestWhereNamesRest", edits: []edit{
			{"replication/protocol/trial.go", " && p.stance.Tried", ""}}},
		mistake{name: "a bid that is throttled backs off", story: story, edits: []edit{
			{"replication/protocol/lease.go", "m.now < p.firstSent+nameRest", "false"}}})
}

// The first winner finds out what kind of store it is, as a new cluster's first leader does.
func TestAWinnerWaitsOnlyForTheHeadWhereANameTakesOneWriteASecond(t *testing.T) {
	p := usualPlan(3, 3)
	p.bucketLatency = 50 * ms
	tell(t, p, func(w *world) {
		w.writtenAt = map[string]time.Duration{}
		for round := range 4 {
			w.runFor(3 * second)
			old, counter := w.holder(), w.head.Counter
			w.finely("a head lands", func() bool { return w.head.Counter > counter })
			w.runFor(900 * ms)
			fail, limit := fault(kill), 380*ms
			if round == 3 {
				fail, limit = pause, 550*ms
			}
			heal := fail(w, old)
			if w.longestGap = 0; round > 0 {
				w.expectGap(2*second, limit)
			}
			w.awaitService(3*second, w.others(old)...)
			heal()
			w.awaitHealth()
		}
	})
}

func TestWhereNamesRestAStallInAnOutageDeposesNobodyAndEitherVoterCanTakeOver(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		w.writtenAt = map[string]time.Duration{}
		restart := kill(w, w.holder()) // so that the nodes find out
		w.runFor(3 * second)
		restart()
		w.awaitHealth()
		w.runFor(3 * second)
		heal, resume := bucketOutage(w, nil), pause(w, w.holder())
		w.runFor(2 * second)
		resume()
		w.runFor(second)
		w.requireReads()
		heal()
		for i := range 2 {
			w.awaitHealth()
			w.runFor(3 * second)
			rest := w.others(w.holder())
			heal := both(rest[i].cutFromBucket(), pause(w, w.holder()))
			w.awaitService(4*second, rest[1-i])
			heal()
		}
	})
}
