package watch

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

// Senders are as many as the streams, so a crowd's would take every processor.
func TestALongReplayFromMemoryUnpacksForItsSendersAndTakesNoNearWatcher(t *testing.T) {
	t.Parallel()
	run(t, historytest.Options{RecentBytes: 1 << 30}, Options{StreamBytes: 16 << 10}, func(r rig) {
		putPacked := func(key string) (last int64) {
			for i := range 32 {
				last = r.Put(key, strings.Repeat(fmt.Sprint(i), 1000))
			}
			return last
		}
		first := r.Revision() + 1
		putPacked("packed/early")
		for range bulkRevisions {
			r.Put("other", "")
		}
		last := putPacked("packed/late") // which is too near the present to be planned ahead
		if records, _ := r.History.Recent(last); !records[0].Changes[0].Value.Packed() {
			r.t.Fatal("the values are not packed")
		}

		replay := newReplayer(r.hub)
		replay.passes = []*pass{newPass(replay, &watcher{next: first}, true)}
		for behind, apart := range map[int64]bool{bulkRevisions / spread / 2: true, bulkRevisions / 2: false} {
			if _, isNew := replay.passFor(&watcher{next: last - behind}); isNew != apart {
				r.t.Errorf("a watcher that is %d behind gets a pass of its own: %v", behind, isNew)
			}
		}

		// The pass waits for each of these in turn, with events in its outbox.
		var unread []*client
		for _, key := range []string{"packed/early", "packed/late"} {
			c := r.unserved()
			defer c.Close()
			c.watch(Request{Range: prefix(key), Start: first, PrevKV: true})
			unread = append(unread, c)
		}
		c := r.connect()
		c.watch(Request{Range: prefix("packed/"), Start: first, PrevKV: true})
		for range 16 {
			time.Sleep(patience / 4)
			synctest.Wait()
			for _, c := range unread {
				c.Stream.mu.Lock()
				queue := slices.Clone(c.queue)
				c.Stream.mu.Unlock()
				for _, response := range queue {
					if slices.ContainsFunc(response.Events, func(e Event) bool { return e.gaps[0] != nil && !e.gaps[0].filled.Load() }) {
						r.t.Fatalf("revision %d is left for a sender to unpack", response.Revision)
					}
				}
			}
		}
		settle()
		c.verify()
		if slices.ContainsFunc(unread, func(c *client) bool { return c.WorstLag().Revisions == 0 }) {
			r.t.Fatal("no event was queued")
		}
	})
}

func TestOnlyALongPassesEventsAddUpOverSeveralTurns(t *testing.T) {
	const (
		streams = 16 * turnsCouriers * turnsPerTickMin
		round   = 16 * turnsTick
		rounds  = 4 * (turnsSkippedMax + 1)
	)
	for mayWait, want := range map[bool][2]int{false: {rounds / 2, 2 * rounds}, true: {2, rounds / 4}} {
		run(t, historytest.Options{}, Options{}, func(r rig) {
			records, _ := r.History.Recent(r.Put("key", ""))
			clients := make([]*client, streams)
			for i := range clients {
				clients[i] = r.connect()
				clients[i].watch(Request{Range: prefix("nothing")})
			}
			settle()
			r.hub.replay.turns.longPasses.Add(1)
			event := []Event{encodeEvent(&records[0].Changes[0], nil)}
			for began := time.Now(); time.Since(began) < rounds*round; time.Sleep(turnsTick) {
				for _, c := range clients {
					c.queueEvents(c.watchers[1], parcel{events: event}, liveShare)
					c.notifySoon(mayWait)
				}
			}
			settle()
			responses := 0
			for _, c := range clients {
				if responses += len(c.got) - 1; c.queued != 0 {
					r.t.Fatalf("%d bytes were never sent", c.queued)
				}
			}
			if each := responses / streams; each < want[0] || each > want[1] {
				r.t.Errorf("with mayWait=%v, %d rounds gave each stream %d responses, want %d to %d", mayWait, rounds, each, want[0], want[1])
			}
		})
	}
}
