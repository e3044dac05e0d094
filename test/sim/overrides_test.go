package sim

import (
	"context"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/setting"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

func changeOf(t *testing.T, assignments []string, unset ...string) setting.Change {
	c, err := setting.ParseChange(assignments, unset)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// set returns once the leader has confirmed a change.
func (w *world) set(c setting.Change) {
	confirmed := false
	w.holder().process.set(c, func(v store.Result, err error) { confirmed = err == nil && v.Refusal == store.Accepted })
	w.finely("the change is confirmed", func() bool { return confirmed })
}

func (w *world) expectRetention(retention, d time.Duration) {
	for end := w.now + d; w.now < end; w.runFor(5 * ms) {
		w.expect(w.head.Keep.Retention == retention, "the retention stays")
	}
}

func shortRetentionPlan(nodes int) plan {
	p := usualPlan(nodes, 3)
	p.requestGap, p.policy.Retention = 100*ms, time.Hour
	return p
}

func TestAnOverrideWaitsForNoNodeAndOutlivesRestartsUntilItIsUnset(t *testing.T) {
	tell(t, shortRetentionPlan(5), func(w *world) {
		away := w.follower()
		away.kill()
		w.set(changeOf(t, []string{"retention=24h", "replicas=4"}))
		w.runFor(4 * second)
		w.expect(w.head.Keep.Retention == 24*time.Hour && w.head.Replicas == 4 && len(w.head.Voters) == 4, "the overrides are in force")
		away.start()
		for _, n := range w.nodes {
			n.restartWith(nil, false)
		}
		w.expectRetention(24*time.Hour, 2*w.config.Lease)
		w.awaitService(serviceLimit, w.nodes...)
		w.set(changeOf(t, nil, "retention", "replicas"))
		w.runFor(5 * second)
		w.expect(w.head.Settings() == w.settings(), "the flags decide again")
	})
}

func TestALeaderDoesNotUndoAnOverrideThatItHasYetToCommit(t *testing.T) {
	p := shortRetentionPlan(3)
	p.config.FlushInterval = 200 * ms
	tell(t, p, func(w *world) {
		w.idle = true
		w.set(changeOf(t, []string{"retention=2h"}))
		w.runFor(10 * second)
		old, others := w.holder(), w.others(w.holder())
		old.process.set(changeOf(t, []string{"retention=24h"}), func(store.Result, error) {})
		w.runFor(w.linkLatency)
		for _, n := range others {
			w.path(old, n).delay += time.Minute // they get the entry, and do not hear that it is committed
		}
		w.finely("the head has the override", func() bool { return w.head.Keep.Retention == 24*time.Hour })
		old.kill()
		for _, n := range others {
			w.path(old, n).delay -= time.Minute
		}
		w.finely("another has won", func() bool { return w.holder() != old })
		for _, n := range others {
			n.diskHangs = w.now + second
		}
		w.expectRetention(24*time.Hour, 5*second)
		old.start()
		w.idle = false
	})
}

// A recovery that has lost the head has only the records to tell it how long a quorum may go on.
func TestSomeRecordTellsOfAnOverriddenOutageLeaseForAsLongAsTheHeadHasIt(t *testing.T) {
	tell(t, shortRetentionPlan(3), func(w *world) {
		const long = 100 * time.Hour
		expectRecorded := func(d time.Duration) {
			for end := w.now + d; w.now < end; w.runFor(10 * ms) {
				w.expect(w.head.Keep.OutageLease <= w.longestRecordedOutageLease(), "the head's outage lease is in a record")
			}
		}
		w.awaitOutageLease()
		for _, n := range w.nodes {
			n.weather.slowRecord = 3 * second
		}
		w.set(changeOf(t, []string{"outage-lease=100h"}))
		expectRecorded(2 * second)
		w.clearWeather()
		w.until("it is in force", func() bool { return w.head.Keep.OutageLease == long })
		for _, n := range w.nodes {
			n.restartWith(nil, false)
		}
		expectRecorded(5 * second)
	})
}

func init() {
	mistakes = append(mistakes,
		mistake{name: "an override waits for all nodes", story: "TestAnOverrideWaitsForNoNode", edits: []edit{
			{"replication/protocol/settings.go", "planned := overrides.Over(", "planned := setting.Values{}.Over("}}},
		mistake{name: "a leader plans by overrides that are changing", story: "TestALeaderDoesNotUndoAnOverride", edits: []edit{
			{"replication/protocol/settings.go", "if changing || ", "if false && changing || "}}},
		mistake{name: "the head has an outage lease before any record", story: "TestSomeRecordTellsOfAnOverriddenOutageLease", edits: []edit{
			{"replication/protocol/settings.go", "if overrides.Has(setting.OutageLease) && ", "if false && "}}},
		mistake{name: "a new record understates the outage lease", story: "TestSomeRecordTellsOfAnOverriddenOutageLease", edits: []edit{
			{"replication/protocol/settings.go", "max(w.OutageLease, keep.OutageLease)", "w.OutageLease"}}})
}

func (w *world) longestRecordedOutageLease() (longest time.Duration) {
	records, _ := archive.New(w.objects, archive.Options{}).ReadNodes(context.Background(), w.head.Cluster)
	for _, n := range records {
		longest = max(longest, n.Settings.OutageLease)
	}
	return longest
}
