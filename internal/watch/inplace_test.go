package watch

import (
	"testing"
	"testing/synctest"

	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

func TestAWriterDeliversAFewEventsItselfAndLeavesACrowdToTheHub(t *testing.T) {
	run(t, historytest.Options{}, Options{}, func(r rig) {
		c := r.connect()
		c.watch(Request{Range: prefix("few")})
		for range inPlaceMatchesMax + 1 {
			c.watch(Request{Range: prefix("crowd")})
		}
		settle()
		r.Notify = func() {}
		if revision := r.Put("few", "1"); !r.hub.deliverInPlace() || r.hub.delivered.Load() != revision {
			t.Error("one event was left for the hub")
		}
		if revision := r.Put("crowd", "2"); r.hub.deliverInPlace() || r.hub.delivered.Load() == revision {
			t.Error("the writer has served a crowd")
		}
		r.hub.Notify(true)
		synctest.Wait()
		c.verify()
	})
}
