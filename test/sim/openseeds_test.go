package sim

import (
	"testing"

	"github.com/cairn-kv/cairn/test/known"
)

// A change elsewhere can make these seeds miss their bugs, so they run only with -known.

func TestWritesGoOnThoughTheNamedSuccessorIsStillRestoring(t *testing.T) {
	known.SlowBug(t, "seeds-4", "no write was confirmed for 5s")
	if _, err := runSeed(990026337, nil); err != nil {
		t.Fatal(err)
	}
}

func TestWritesGoOnThoughTheSmallerSideOfACutTakesOverFirst(t *testing.T) {
	known.SlowBug(t, "seeds-4", "no write was confirmed for 5s")
	if _, err := runCutSeed(3300002351, nil); err != nil {
		t.Fatal(err)
	}
}

func TestANodeThatReadsTwoChunksAtATimeIsBackWithinHalfAMinute(t *testing.T) {
	known.SlowBug(t, "seeds-5", "no progress in 1m0s: a is not ready")
	if _, err := runOutageSeed(3100000928, nil); err != nil {
		t.Fatal(err)
	}
}

func TestWritesAreConfirmedThoughTheBacklogHoldsOneAndCommitsWaitForTheBucket(t *testing.T) {
	known.SlowBug(t, "queue-1", "no write was confirmed for 5s")
	if _, err := runSeed(1200015810, nil); err != nil {
		t.Fatal(err)
	}
}

func TestWritesGoOnSoonThoughACutLeavesFourSidesAndTheBucketIsSlow(t *testing.T) {
	known.SlowBug(t, "seeds-6", "no write was confirmed for 5s")
	if _, err := runCutSeed(1400100206, nil); err != nil {
		t.Fatal(err)
	}
}

func TestTheLeadSettlesThoughMostLinksAreCutOneWay(t *testing.T) {
	known.SlowBug(t, "seeds-7", "the lead keeps moving")
	if _, err := runZonedSeed(1509000556, nil); err != nil {
		t.Fatal(err)
	}
}

func TestALearnerServesInAnOutageThoughItHadJustMissedAnEntry(t *testing.T) {
	known.SlowBug(t, "seeds-9", "d does not serve")
	if _, err := runOutageSeed(3100001257, nil); err != nil {
		t.Fatal(err)
	}
}
