package watch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

func TestEveryWatchGetsExactlyItsEventsThoughRecordsAreThin(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for seed := range (*seeds + 3) / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			sizes := historytest.Options{Thin: true, LongValues: true, RecentBytes: 1 << (12 + random.IntN(12))}
			o := Options{StreamBytes: 1 << (9 + random.IntN(10)), MatchesMax: int(seed%2) << random.IntN(10)}
			run(t, sizes, o, func(r rig) { torment(r, random) })
		})
	}
}

// putThin puts a large value whose record is thin, and returns its revision.
func (r rig) putThin(key string) int64 {
	for {
		revision := r.Put(key, strings.Repeat("large", 100))
		if records, _ := r.History.Recent(revision); records[0].Thin() {
			return revision
		}
	}
}

func TestOnlyTheWatchersThatAreOwedAValueThatWasNotSentWaitForIt(t *testing.T) {
	run(t, historytest.Options{Thin: true}, Options{}, func(r rig) {
		r.putThin("a")
		r.Flush() // so that the peer no longer has it
		r.Bucket.Disturb(func() error { return errors.New("outage") })
		c := r.connect()
		c.watch(Request{Range: prefix("a"), Start: 2})
		c.watch(Request{Range: prefix("a"), Start: 2, NoPut: true})
		c.watch(Request{Range: prefix("b")})
		r.Put("b", "")
		c.expect("1 created at 2", "2 created at 2", "3 created at 2", "3 PUT b@3")
		r.Bucket.Disturb(func() error { return nil })
		c.expect("1 PUT a@2")
		if stats := r.hub.Stats(); stats.Lagging != 0 {
			r.t.Errorf("%d watchers lag", stats.Lagging)
		}
	})
}

func TestALostValueOfAThinRecordEndsOnlyTheWatchThatNeedsIt(t *testing.T) {
	run(t, historytest.Options{Thin: true}, Options{}, func(r rig) {
		r.putThin("a")
		r.Flush()
		r.Put("a", "")
		last := r.putThin("b")
		r.Flush()
		r.Lose(r.Chunks()[0])
		lost, sound := r.connect(), r.connect()
		lost.watch(Request{Range: prefix("a"), Start: 2})
		sound.watch(Request{Range: prefix("b"), Start: 2})
		lost.expect(fmt.Sprint("1 created at ", last), "1 canceled")
		sound.verify()
		if end := sound.got[len(sound.got)-1]; end.Canceled || len(end.events) == 0 {
			r.t.Errorf("the other watch ends with %+v", end)
		}
	})
}

func TestEveryWatchIsNotedOnceAsItBeginsAndOnceAsItEnds(t *testing.T) {
	counts := make(chan int, 10)
	run(t, historytest.Options{}, Options{NoteWatch: func(_ entry.KeyRange, by int) { counts <- by }}, func(r rig) {
		c := r.connect()
		c.must(c.Cancel(r.t.Context(), c.watch(Request{Range: prefix("a")})))
		c.watch(Request{Range: prefix("b")})
		settle()
		c.Close()
		if got := fmt.Sprint(<-counts, <-counts, <-counts, <-counts, len(counts)); got != "1 -1 1 -1 0" {
			r.t.Errorf("it was told %s", got)
		}
	})
}

func TestAWriterLeavesAValueThatWasNotSentToTheHub(t *testing.T) {
	run(t, historytest.Options{Thin: true}, Options{}, func(r rig) {
		c := r.connect()
		c.watch(Request{Range: prefix("a")})
		settle()
		r.Notify = func() { r.hub.Notify(true) }
		r.putThin("a")
		settle()
		c.verify()
	})
}
