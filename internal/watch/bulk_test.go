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
		putPacked := func(key string) {
			for i := range 32 {
				r.Put(key, strings.Repeat(fmt.Sprint(i), 1000))
			}
		}
		first := r.Put("packed/early", "") // so that both watchers have missed something long ago
		r.Put("packed/late", "")
		for range bulkRevisions {
			r.Put("other", "")
		}
		putPacked("packed/early")

		replay := newReplayer(r.hub)
		replay.passes = []*pass{newPass(replay, &watcher{next: first}, true)}
		for behind, apart := range map[int64]bool{bulkRevisions / spread / 2: true, bulkRevisions / 2: false} {
			if _, isNew := replay.passFor(&watcher{next: r.Revision() - behind}); isNew != apart {
				r.t.Errorf("a watcher that is %d behind gets a pass of its own: %v", behind, isNew)
			}
		}

		// The pass waits for each of these in turn, with events in its outbox.
		unread := []*client{r.unserved(), r.unserved()}
		for i, key := range []string{"packed/early", "packed/late"} {
			defer unread[i].Close()
			unread[i].watch(Request{Range: prefix(key), Start: first, PrevKV: true})
		}
		hadPacked := map[*client]bool{}
		for step := range 16 {
			if time.Sleep(patience / 4); step == 0 {
				putPacked("packed/late") // too near the present to be planned ahead
			}
			synctest.Wait()
			for _, c := range unread {
				c.Stream.mu.Lock()
				queue := slices.Clone(c.queue)
				c.Stream.mu.Unlock()
				for _, response := range queue {
					for _, e := range response.Events {
						if g := e.gaps[0]; g != nil {
							if hadPacked[c] = true; !g.filled.Load() {
								r.t.Fatalf("revision %d is left for a sender to unpack", response.Revision)
							}
						}
					}
				}
			}
		}
		if len(hadPacked) < len(unread) {
			r.t.Fatal("no packed value was queued")
		}
		c := r.connect()
		c.watch(Request{Range: prefix("packed/"), Start: first, PrevKV: true})
		time.Sleep(10 * patience) // settling would take long with so many recent records
		synctest.Wait()
		c.verify()
	})
}

func TestOnlyALongPassesEventsAddUpOverSeveralTurns(t *testing.T) {
	const (
		streams = 8 * turnsCouriers * turnsPerTickMin
		round   = 8 * turnsTick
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
			synctest.Wait()
			r.hub.replay.turns.longPasses.Add(1)
			event := []Event{encodeEvent(&records[0].Changes[0], nil)}
			for began := time.Now(); time.Since(began) < rounds*round; time.Sleep(turnsTick) {
				for _, c := range clients {
					c.queueEvents(c.watchers[1], parcel{events: event}, liveShare)
					c.notifySoon(mayWait)
				}
			}
			time.Sleep(patience)
			synctest.Wait()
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
