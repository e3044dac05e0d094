package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/history"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/test/known"
)

func TestAWatcherFromAnotherNodeWaitsForTheBucketToTellWhatItHasMissed(t *testing.T) {
	run(t, historytest.Options{}, Options{}, func(r rig) {
		r.Away(func() {
			r.Put("gone", "")
			r.Delete("gone", "")
		})
		r.Put("other", "")
		r.Compact(r.Put("other", ""))
		r.Bucket.Disturb(func() error { return errors.New("no answer") })
		c := r.connect()
		c.watch(Request{Range: prefix("quiet"), Start: 2, Running: true})
		c.watch(Request{Range: prefix("gone"), Start: 2, Running: true})
		c.watch(Request{Range: prefix("quiet"), Start: 4, Running: true}) // memory has all that it needs
		r.Put("quiet", "")
		c.expect("1 created at 5", "2 created at 5", "3 created at 5", "3 PUT quiet@6")

		r.Bucket.Disturb(func() error { return nil })
		settle()
		c.sortByID()
		c.expect("1 PUT quiet@6", "2 compacted to 5")
	})
}

func TestAWatcherFromAnotherNodeIsToldOfACompactionIfTheBucketCannotTellWhatItHasMissed(t *testing.T) {
	for name, remove := range map[string]func(rig){
		"deleted": func(r rig) { r.Expire(3) },
		"damaged": func(r rig) { r.Lose(r.Chunks()[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, historytest.Options{}, Options{}, func(r rig) {
				r.Away(func() {
					r.Put("other", "")
					r.Flush()
					r.Compact(r.Put("other", ""))
				})
				remove(r)
				c := r.connect()
				c.watch(Request{Range: prefix("quiet"), Start: 2, Running: true})
				c.expect("1 created at 3", "1 compacted to 3")
			})
		})
	}
}

func TestAQuietWatcherThatHasSkippedACompactionIsOutOfReachOfTheNext(t *testing.T) {
	run(t, historytest.Options{}, Options{}, func(r rig) {
		r.Put("other", "")
		r.Compact(r.Put("other", ""))
		changed := r.Put("busy", "")
		last := r.Put("other", "")
		settle()
		h := NewHub(r.History, Options{}) // which does not run, so the test gets its tasks
		historytest.Background(r.t, func(ctx context.Context) { h.overtakenInMemory.run(ctx, h) })
		for key, want := range map[string]int64{"quiet": last + 1, "busy": changed} {
			h.admit(&watcher{Request: Request{Range: prefix(key), Running: true}, next: 2})
			if w := (<-h.tasks).place; w.next != want {
				r.t.Errorf("%s goes on from %d, not %d", key, w.next, want)
			}
		}
	})
}

func TestAQuietWatcherOutlivesACompactionThatComesJustAsItIsPlaced(t *testing.T) {
	placeAfterACompaction(t, func(rig) {})
}

func TestAQuietWatcherThatLagsOutlivesACompactionThoughTheBucketHasDroppedThatStretch(t *testing.T) {
	known.Bug(t, "F93", "compacted to")
	placeAfterACompaction(t, func(r rig) { r.Expire(r.Revision() + 1) })
}

func placeAfterACompaction(t *testing.T, meanwhile func(rig)) {
	run(t, historytest.Options{RecentBytes: 1}, Options{}, func(r rig) {
		admitted := r.Put("other", "")
		c := r.connect()
		var w *watcher
		_ = c.request(r.t.Context(), func(now *store.State) {
			w = c.create(Request{ID: 1, Range: prefix("quiet"), Start: admitted + 1, Running: true}, now)
		})
		r.Put("other", "")
		r.Compact(r.Put("other", ""))
		r.Flush()
		meanwhile(r)
		settle()
		r.hub.post(task{place: w})
		r.Put("quiet", "")
		c.expect("1 created at 2", "1 PUT quiet@5")
	})
}

func TestOnlyAWatcherThatWasOwedSomethingEndsWhenItsNodeSkipsPastACompaction(t *testing.T) {
	run(t, historytest.Options{}, Options{}, func(r rig) {
		c := r.connect()
		c.watch(Request{Range: prefix("quiet"), PrevKV: true})
		c.watch(Request{Range: prefix("busy")})
		c.expect("1 created at 1", "2 created at 1")
		r.Away(func() {
			r.Put("busy", "")
			r.Put("other", "")
			r.Compact(r.Put("other", ""))
		})
		c.expect("2 compacted to 4")
		r.Put("quiet", "")
		c.expect("1 PUT quiet@5")
	})
}

func TestAWatcherIsNotOwedTheCompactedChangesThatItFilters(t *testing.T) {
	for name, recentBytes := range map[string]int64{"in memory": 0, "in the bucket": 1} {
		t.Run(name, func(t *testing.T) {
			run(t, historytest.Options{RecentBytes: recentBytes}, Options{}, func(r rig) {
				r.Put("deleted", "")
				r.Put("put", "")
				r.Delete("deleted", "")
				r.Compact(r.Put("other", ""))
				r.Flush()
				settle()
				c := r.connect()
				for _, key := range []string{"put", "deleted"} {
					c.watch(Request{Range: prefix(key), Start: 3, Running: true, NoPut: true})
					c.watch(Request{Range: prefix(key), Start: 3, Running: true, NoDelete: true})
				}
				settle()
				c.sortByID()
				c.expect("1 created at 5", "2 created at 5", "2 compacted to 5", "3 created at 5", "3 compacted to 5", "4 created at 5")
			})
		})
	}
}

func TestDamageLeavesInDoubtOnlyTheOvertakenWatchersThatNeedIt(t *testing.T) {
	run(t, historytest.Options{}, Options{}, func(r rig) {
		r.Away(func() {
			for range 6 {
				r.Put("other", "")
				r.Flush()
			}
			r.Compact(r.Put("other", ""))
		})
		lost := r.Chunks()[1]
		r.Lose(lost)
		var cursors []history.Cursor
		for next := int64(2); next < 8; next++ {
			cursors = append(cursors, history.Cursor{Range: prefix("quiet"), Next: next})
		}
		oldest, err := r.History.SkipCompacted(r.t.Context(), cursors)
		for i, c := range cursors {
			if from := int64(2 + i); err != nil || (c.Next == oldest) != (from > lost.Last.Revision) {
				r.t.Errorf("with revision %d lost, a cursor has gone from %d to %d: %v", lost.Last.Revision, from, c.Next, err)
			}
		}
	})
}

// Their keys take 6 MB, so they are sifted in several parts.
func TestWatchersFromAnotherNodeAreToldApartHoweverManyKeysHaveChanged(t *testing.T) {
	key := func(i int) string { return fmt.Sprintf("%04d/", i) }
	run(t, historytest.Options{RecentBytes: 1}, Options{}, func(r rig) {
		for i := 0; i < 600; i += 2 {
			if r.Put(key(i)+strings.Repeat("k", 20_000), ""); i%100 == 0 {
				r.Flush()
			}
		}
		compacted := r.Put("other", "")
		r.Compact(compacted)
		c := r.connect()
		var want []string
		for i := range 600 {
			id := c.watch(Request{Range: prefix(key(i)), Start: 2, Running: true})
			if want = append(want, fmt.Sprint(id, " created at ", compacted)); i%2 == 0 {
				want = append(want, fmt.Sprint(id, " compacted to ", compacted))
			}
		}
		settle()
		c.sortByID()
		c.expect(want...)
	})
}

func (c *client) sortByID() {
	c.mu.Lock()
	defer c.mu.Unlock()
	slices.SortStableFunc(c.got, func(a, b response) int { return cmp.Compare(a.ID, b.ID) })
}
