package sim

import (
	"testing"
)

func TestReadsGoOnThoughAPutOfTheHeadLosesItsAnswerWhileGetsAreRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	tell(t, usualPlan(3, 3), func(w *world) {
		for _, n := range w.nodes {
			n.weather.refusesReads = true
		}
		w.holder().delayed = delayedPut{prefix: "head", by: w.bucketLatency}
		w.runFor(requestTimeout + 2*w.config.Lease)
		w.requireReads()
		w.clearWeather()
	})
}

func TestReadsGoOnThoughTheLeaderStallsWhileListingsAreRefused(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		for _, n := range w.nodes {
			n.weather.refusesLists = true
		}
		w.runFor(2 * second)
		resume := pause(w, w.holder())
		w.runFor(second)
		resume()
		w.runFor(w.config.Lease)
		w.requireReadsAtLeast()
		w.clearWeather()
	})
}

func TestReadsGoOnThoughConnectionsToTheLeaderAreRefusedInAnOutage(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		leader, heal := w.holder(), bucketOutage(w, nil)
		w.runFor(2 * second)
		reconnect := w.isolate(leader)
		w.seemDead(leader)
		w.runFor(second)
		reconnect()
		w.runFor(w.config.Lease)
		w.requireReadsAtLeast()
		heal()
	})
}
