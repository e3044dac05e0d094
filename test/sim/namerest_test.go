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
		mistake{name: "a bid that is throttled backs off", story: story, edits: []edit{
			{"replication/protocol/lease.go", "m.now < p.firstSent+nameRest", "false"}}})
}

// The first winner finds out what kind of store it is, as a new cluster's first leader does.
func TestAWinnerWaitsOnlyForTheHeadWhereANameTakesOneWriteASecond(t *testing.T) {
	p := usualPlan(3, 3)
	p.bucketLatency = 50 * ms
	tell(t, p, func(w *world) {
		w.writtenAt = map[string]time.Duration{}
		for round := range 3 {
			w.runFor(3 * second)
			old, counter := w.holder(), w.head.Counter
			w.finely("a head lands", func() bool { return w.head.Counter > counter })
			w.runFor(900 * ms)
			old.kill()
			if w.longestGap = 0; round > 0 {
				w.expectGap(2*second, 380*ms)
			}
			w.awaitService(3*second, w.others(old)...)
			old.start()
			w.awaitHealth()
		}
	})
}
