package sim

import (
	"io"
	"testing"
	"time"
)

func init() {
	mistakes = append(mistakes,
		mistake{name: "a leader keeps nothing for a laggard", story: "TestANodeThatIsSlowForSecondsStaysOnTheStream", edits: []edit{
			{"replication/protocol/laggards.go", "after = m.leader.keepAfter", "after = 0"}}},
		mistake{name: "a relay keeps nothing for a laggard", story: "TestANodeThatIsSlowForSecondsStaysOnTheStream", edits: []edit{
			{"replication/protocol/laggards.go", "after = m.source.keepAfter", "after = 0"}}},
		mistake{name: "a laggard may take any memory", story: "TestALaggardTakesOnlySoMuchMemory", edits: []edit{
			{"replication/protocol/laggards.go", " && m.log.memoryAfter(index) <= m.LaggardBytes", ""}}})
}

// laggardPlan has logs that would hold little beyond what the bucket lacks.
func laggardPlan(laggardBytes int64) plan {
	p := crowdPlan()
	p.config.RecentBytes, p.config.LaggardBytes, p.config.FlushInterval = 1<<10, laggardBytes, 200*ms
	p.valueBytes, p.requestGap = 1<<10, 10*ms
	return p
}

// restoresWithin runs for d, and reports whether n had to restore.
func (w *world) restoresWithin(d time.Duration, n *node) (restored bool) {
	for end := w.now + d; w.now < end; w.runFor(5 * ms) {
		restored = restored || n.process.replica.Status().Restoring
	}
	return restored
}

func TestANodeThatIsSlowForSecondsStaysOnTheStream(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]fault{
		"paused": pause,
		"a narrow link": func(_ *world, n *node) func() {
			n.limitPeerLinks(20 << 10)
			return func() { n.limitPeerLinks(0) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, laggardPlan(8<<20), func(w *world) {
				_, crowd := w.crowdOfY()
				laggard := crowd[0]
				end := slow(w, laggard)
				w.expect(!w.restoresWithin(4*second, laggard), "it does not restore while it is slow")
				w.expect(laggard.process.shown.Position().Index+50 < w.head.Tip.Index, "it is behind the bucket")
				end()
				direct := &w.holder().process.links[laggard.index].entriesSent
				before := *direct
				w.expect(!w.restoresWithin(second, laggard), "nor afterwards")
				w.expect(name != "paused" || *direct == before, "it catches up from its inlet")
				w.expectCurrent(crowd, second, 20*ms)
			})
		})
	}
}

func TestALaggardTakesOnlySoMuchMemory(t *testing.T) {
	tell(t, laggardPlan(64<<10), func(w *world) {
		_, crowd := w.crowdOfY()
		resume := pause(w, crowd[0])
		w.runFor(4 * second)
		resume()
		w.expect(w.restoresWithin(second, crowd[0]), "it has left the log")
	})
}

// withLaggards is the bit of a seed that has logs kept for slow followers, and trimmed by age, as a real node's are.
const withLaggards = 1 << 41

func (p *plan) keepLaggards(seed uint64) {
	if seed&withLaggards == 0 {
		return
	}
	c, d := &p.config, newDice(seed).fork("laggards")
	c.LaggardBytes, c.OldBytes, c.RecentTime = pick[int64](d, 32<<10, 1<<20), pick[int64](d, 0, 1<<10), pick(d, second, 5*second, c.RecentTime)
	if p.memoryBytes > 0 {
		p.memoryBytes += c.LaggardBytes
	}
}

func TestLaggardSeeds(t *testing.T) {
	searches := []func(uint64, io.Writer) (*world, error){runSeed, runZonedSeed, runOutageSeed, runTrustedDiskSeed}
	runSeeds(t, (seedsToRun()+39)/40, func(seed uint64, trace io.Writer) (*world, error) {
		return searches[seed%uint64(len(searches))](seed|withLaggards, trace)
	})
}
