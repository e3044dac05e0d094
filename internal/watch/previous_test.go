package watch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/internal/storage/values"
)

// withValuesInTheBucket runs a test on a node that keeps no value once it is flushed.
func withValuesInTheBucket(t *testing.T, o Options, test func(rig)) {
	t.Parallel()
	run(t, historytest.Options{RecentBytes: 1}, o, test)
}

// putLarge puts a value of about so many bytes that is like no other.
func (r rig) putLarge(key string, bytes int) int64 {
	unit := fmt.Sprintf("%8d", r.Revision())
	return r.Put(key, strings.Repeat(unit, bytes/len(unit)))
}

// breakBucket makes reads fail until mend is called.
func (r rig) breakBucket() (mend func()) {
	r.Bucket.Disturb(func() error { return errors.New("outage") })
	return func() { r.Bucket.Disturb(func() error { return nil }) }
}

// piecesBytes looks at the values that streams have loaded, and does not go by the hub's own count.
// All the streams must be waiting.
func piecesBytes(clients []*client) (bytes int) {
	for _, c := range clients {
		for _, kv := range c.piece.kvs {
			bytes += len(kv.Value.Bytes())
		}
	}
	return bytes
}

func TestOnlyTheStreamsThatWantAPreviousValueWaitForIt(t *testing.T) {
	withValuesInTheBucket(t, Options{}, func(r rig) {
		r.putLarge("a", 1000)
		r.Flush()
		r.putLarge("b", 1000)
		mend := r.breakBucket()
		waits, bare, atHand := r.connect(), r.connect(), r.connect()
		waits.watch(Request{Range: prefix(""), PrevKV: true})
		bare.watch(Request{Range: prefix("")})
		atHand.watch(Request{Range: prefix("b"), PrevKV: true})
		settle()
		r.putLarge("a", 1000)
		settle()
		r.putLarge("b", 1000)
		waits.must(waits.RequestProgress(r.t.Context()))
		bare.expect("1 created at 3", "1 PUT a@4", "1 PUT b@5")
		atHand.expect("1 created at 3", "1 PUT b@5 was @3")
		waits.expect("1 created at 3")
		mend()
		waits.expect("1 PUT a@4 was @2", "1 PUT b@5 was @3", "-1 progress 5")
	})
}

func TestAStreamThatWaitsForAValueHasSentAllBeforeIt(t *testing.T) {
	withValuesInTheBucket(t, Options{StreamBytes: 4 << 10}, func(r rig) {
		r.putLarge("a", 1000)
		r.Flush()
		r.breakBucket()
		c := r.connect()
		c.setReading(false)
		c.watch(Request{Range: prefix(""), PrevKV: true})
		settle()
		r.putLarge("b", 1000)
		r.Delete("a", "")
		settle()
		c.setReading(true)
		c.expect("1 created at 2", "1 PUT b@3")
	})
}

func TestAValueThatIsAtHandIsLoadedOnceAndOnlyIfItIsWanted(t *testing.T) {
	run(t, historytest.Options{}, Options{}, func(r rig) {
		r.putLarge("a", 1000)
		r.putLarge("b", 1000)
		r.putLarge("a", 1000)
		r.putLarge("b", 1000)
		records, _ := r.History.Recent(4)
		g, stream := r.hub.newGroup(4), r.hub.NewStream()
		for _, request := range []Request{{Range: prefix("")}, {Range: prefix("a"), PrevKV: true}, {Range: prefix("a"), PrevKV: true}} {
			g.add(&watcher{Request: request, stream: stream, next: g.next})
		}
		g.match(&g.own, records, 0)
		if loaded := atHandBytesMax - g.own.loader.budget; loaded != 1000 {
			r.t.Errorf("%d bytes were loaded", loaded)
		}
		if slices.ContainsFunc(g.own.events, func(e Event) bool { return e.previous != nil }) {
			r.t.Error("a value was left to the streams")
		}
	})
}

func TestTheHubLoadsLittleOfALargeDeletionThoughAllIsAtHand(t *testing.T) {
	run(t, historytest.Options{}, Options{}, func(r rig) {
		for i := range sharedChangesMin - 1 {
			r.putLarge(machine(i), atHandBytesMax*3/4)
		}
		c := r.connect()
		c.watch(Request{Range: prefix("machine"), PrevKV: true})
		settle()
		c.setReading(false)
		r.Delete("machine/", "machine0")
		settle()
		if bytes := outboxBytes([]*client{c}); bytes > atHandBytesMax {
			r.t.Errorf("the outbox holds %d bytes", bytes)
		}
		c.setReading(true)
		settle()
		c.verify()
	})
}

func TestAStreamLoadsTheValuesOfManyResponsesAtOnce(t *testing.T) {
	const keys = 100
	withValuesInTheBucket(t, Options{}, func(r rig) {
		c := r.connect()
		for i := range keys {
			r.putLarge(machine(i), 1000)
		}
		r.Flush()
		for i := range keys {
			c.watch(Request{Range: prefix(machine(i)), PrevKV: true})
		}
		settle()
		r.Bucket.Disturb(func() error { time.Sleep(bucketLatency); return nil })
		start := time.Now()
		r.Delete("machine/", "machine0")
		settle()
		if took := c.finished(start); took > keys/5*bucketLatency {
			r.t.Errorf("it took %v", took)
		}
	})
}

func TestTheValuesOfALargeDeletionComeFromTheBucketInOnePassForAllItsWatchers(t *testing.T) {
	const keys = 200
	sizes := historytest.Options{RecentBytes: 1, Values: values.Options{MemoryBytes: 64 << 20}}
	run(t, sizes, Options{QueuedBytes: 1 << 20}, func(r rig) {
		for i := range keys {
			r.putLarge(machine(i), 11<<10)
		}
		deleted := r.Delete("machine/", "machine0")
		r.Restart()
		r.hub = NewHub(r.History, r.hub.options)
		historytest.Background(r.t, r.hub.Run)
		r.Bucket.Disturb(func() error { time.Sleep(bucketLatency); return nil })
		start, clients := time.Now(), []*client{r.connect(), r.connect(), r.connect(), r.connect()}
		r.Bucket.BytesRead.Store(0)
		for _, c := range clients {
			c.watch(Request{Range: prefix("machine"), PrevKV: true, Start: deleted})
		}
		settle()
		for _, c := range clients {
			if took := c.finished(start); took > keys/10*bucketLatency {
				r.t.Errorf("it took %v", took)
			}
		}
		if read, stored := r.Bucket.BytesRead.Load(), r.Chunks()[0].Bytes; read > 3*stored {
			r.t.Errorf("%d bytes were read of %d", read, stored)
		}
	})
}

func TestAReplayFetchesAheadThePreviousValuesThatItsChunksOmit(t *testing.T) {
	const keys = 2000
	sizes := historytest.Options{RecentBytes: 1, BlockBytes: 16 << 10, Values: values.Options{MemoryBytes: 64 << 20}}
	run(t, sizes, Options{StreamBytes: 32 << 10}, func(r rig) {
		var start int64
		for round := range uint64(2) {
			start = r.Revision() + 1
			r.Away(func() { // so that the cache sees none of it
				for _, i := range rand.New(rand.NewPCG(round, 0)).Perm(keys) {
					r.putLarge(machine(i), 1000)
				}
			})
			r.Restart()
		}
		r.hub = NewHub(r.History, r.hub.options)
		historytest.Background(r.t, r.hub.Run)
		settle()
		c := r.connect()
		c.watch(Request{Range: prefix("machine"), PrevKV: true, Start: start})
		settle()
		c.verify()
		if singly := r.History.ValueStats().FromBucket; singly > keys/4 {
			r.t.Errorf("the stream had to fetch %d of %d values by itself", singly, keys)
		}
	})
}

func TestARefillAlsoFetchesTheValuesThatRecentRecordsReplaced(t *testing.T) {
	const keys = 2000
	sizes := historytest.Options{RecentBytes: 64 << 20, BlockBytes: 16 << 10, Values: values.Options{MemoryBytes: 64 << 20}}
	run(t, sizes, Options{StreamBytes: 32 << 10}, func(r rig) {
		putAll := func(seed uint64) {
			for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(keys) {
				r.putLarge(machine(i), 1000)
			}
		}
		r.Away(func() { putAll(0) })
		r.Restart()
		start := r.Revision() + 1
		putAll(1) // before the cache has been filled, as when a local log is applied
		r.hub = NewHub(r.History, r.hub.options)
		historytest.Background(r.t, r.hub.Run)
		settle()
		_, inMemory := r.History.Recent(start)
		c := r.connect()
		c.watch(Request{Range: prefix("machine"), PrevKV: true, Start: start})
		settle()
		c.verify()
		if singly := r.History.ValueStats().FromBucket; singly > keys/4 {
			r.t.Errorf("the stream had to fetch %d of %d values by itself (from memory: %v)", singly, keys, inMemory)
		}
	})
}

func TestALostPreviousValueEndsOnlyTheWatchThatNeedsIt(t *testing.T) {
	for last, lose := range map[string]func(rig){
		"2 compacted to 6": func(r rig) {
			r.Compact(6)
			r.Expire(6)
		},
		"2 canceled": func(r rig) { r.Lose(r.Chunks()[0]) },
	} {
		t.Run(last, func(t *testing.T) {
			withValuesInTheBucket(t, Options{ProgressInterval: time.Minute}, func(r rig) {
				r.putLarge("b", 1000)
				r.Flush()
				r.putLarge("a", 1000)
				r.Flush()
				lost := objname.Chunk(r.Chunks()[0])
				c := r.connect()
				c.setReading(false)
				c.watch(Request{Range: prefix("a"), PrevKV: true})
				c.watch(Request{Range: prefix("b"), PrevKV: true, Progress: true})
				c.watch(Request{Range: prefix("b")})
				time.Sleep(time.Second)
				r.Put("a0", "")
				r.putLarge("b", 1000)
				r.Flush()
				r.putLarge("a", 1000)
				settle() // a notice for the second watch now lies between its events
				r.putLarge("b", 1000)
				c.must(c.RequestProgress(r.t.Context()))
				time.Sleep(time.Second)
				lose(r)
				c.setReading(true)
				settle()
				for _, got := range c.got {
					if got.Canceled && got.CompactRevision == 0 && !strings.Contains(fmt.Sprint(got.Damage), lost) {
						r.t.Errorf("the damage is %v", got.Damage)
					}
				}
				c.got = slices.DeleteFunc(c.got, func(r response) bool { return r.Created })
				r.putLarge("b", 1000)
				settle()
				var second, others []string
				for _, got := range c.got {
					if got.ID == 2 {
						second = append(second, describe(got)...)
					} else {
						others = append(others, describe(got)...)
					}
				}
				want := []string{"1 PUT a0@4", "1 PUT a@6 was @3", "3 PUT b@5", "3 PUT b@7", "3 PUT b@8"} // and no notice, which would crash etcd's client
				if !slices.Equal(second, []string{last}) || !slices.Equal(others, want) {
					r.t.Errorf("the second watch got %q, and the others %q", second, others)
				}
				if stats := r.hub.Stats(); stats.Watchers != 2 || stats.Lagging != 0 || r.hub.memory.held() != 0 {
					r.t.Errorf("left over: %+v", stats)
				}
			})
		})
	}
}

func TestAValueThatIsLostInTheMiddleOfARevisionEndsTheStream(t *testing.T) {
	withValuesInTheBucket(t, Options{QueuedBytes: 256 << 10}, func(r rig) {
		r.putLarge("b", 1000)
		r.Flush()
		r.putLarge("a", 1000)
		r.Flush()
		c := r.connect()
		c.watch(Request{Range: prefix(""), PrevKV: true})
		c.expect("1 created at 3")
		c.setReading(false)
		r.Delete("a", "c")
		settle() // the stream has loaded the first value
		r.Flush()
		r.Compact(r.Put("c", ""))
		r.Expire(r.Revision())
		c.setReading(true)
		if c.expect(); !c.overtaken || r.hub.memory.held() != 0 {
			r.t.Errorf("the stream ended with %v, and %d bytes are held", c.broken, r.hub.memory.held())
		}
		resumed := r.connect()
		resumed.watch(Request{Range: prefix(""), PrevKV: true, Start: 4})
		resumed.expect("1 created at 5", "1 compacted to 5")
	})
}

func TestWatchersThatReplayALargeDeletionOneAfterAnotherShareItsEvents(t *testing.T) {
	withValuesInTheBucket(t, Options{}, func(r rig) {
		for i := range 300 {
			r.putLarge(machine(i), 8<<10)
		}
		deleted := r.Delete("machine/", "machine0")
		r.Flush()
		clients := make([]*client, 8)
		for i := range clients {
			clients[i] = r.connect()
			clients[i].setReading(false)
			clients[i].watch(Request{Range: prefix("machine"), PrevKV: true, Start: deleted})
			time.Sleep(time.Minute)
		}
		if one, all := outboxBytes(clients[:1]), outboxBytes(clients); all > 3*one {
			r.t.Errorf("one outbox holds %d bytes, and all hold %d", one, all)
		}
	})
}

func TestSlowWatchersOfAHugeDeletionHoldLittleOfItAndStopNobody(t *testing.T) {
	const watchers, keys, valueBytes, limit = 100, 60, 16 << 10, 1 << 20
	withValuesInTheBucket(t, Options{QueuedBytes: limit}, func(r rig) {
		for i := range keys {
			if r.putLarge(machine(i), valueBytes); i%20 == 19 {
				r.Flush()
			}
		}
		ledger := quota.NewLedger(quota.Limits{})
		reader := r.connect()
		reader.Account = ledger.User("reader")
		reader.watch(Request{Range: prefix("machine"), PrevKV: true})
		slow := make([]*client, watchers)
		for i := range slow {
			slow[i] = r.connect()
			slow[i].Account = ledger.User("slow")
			slow[i].watch(Request{Range: prefix("machine"), PrevKV: true})
		}
		settle()
		for _, c := range slow {
			c.setReading(false)
		}
		var reads atomic.Int64
		r.Bucket.Disturb(func() error {
			if reads.Add(1)%20 == 0 {
				return errors.New("internal error")
			}
			return nil
		})
		r.Delete("machine/", "machine0")
		time.Sleep(10 * time.Second) // not settle, as most of the streams poll for memory
		synctest.Wait()
		reader.verify()
		if bytes := piecesBytes(slow); bytes == 0 || bytes > limit/2 || !r.hub.ShortOfMemory() {
			r.t.Errorf("the streams have loaded %d bytes", bytes)
		}
		if bytes := outboxBytes(slow); bytes > watchers*keys*valueBytes/100 {
			r.t.Errorf("the outboxes hold %d bytes", bytes)
		}
	})
}

// A leader whose cache lacks a few values leaves them out of its chunks. The node that replays those
// has room for them all, and a bucket that answers in 175 ms. It must go faster than the fleet writes.
func TestAReplayOutrunsTheWritesThoughItsChunksOmitAFewPreviousValues(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	const revisions = 9000
	for _, every := range []int{revisions, 100} {
		t.Run(fmt.Sprintf("one in %d", every), func(t *testing.T) {
			replayOmitting(t, revisions, every, values.Options{MemoryBytes: 256 << 20})
		})
	}
}

// replayOmitting times a replay of so many revisions, of which one in every has its previous value omitted.
func replayOmitting(t *testing.T, revisions, every int, cache values.Options) {
	const valueBytes, writesPerSecond = 6700, 3000
	run(t, historytest.Options{RecentBytes: 1, Values: cache}, Options{}, func(r rig) {
		r.Away(func() { // so that the cache sees none of it
			for i := range revisions / every {
				r.putLarge(machine(i+1), valueBytes)
			}
		})
		r.Restart()
		start := r.Revision() + 1
		r.Away(func() {
			for i := range revisions {
				if i%every == 0 {
					r.putLarge(machine(i/every+1), valueBytes) // its previous value is omitted
				} else {
					r.putLarge(machine(0), valueBytes) // and this one's is in the same chunk
				}
			}
		})
		r.Restart()
		r.hub = NewHub(r.History, r.hub.options)
		historytest.Background(r.t, r.hub.Run)
		settle()

		r.Bucket.Throttle(func(int64) time.Duration { return 175 * time.Millisecond })
		c, began := r.connect(), time.Now()
		c.watch(Request{Range: prefix("machine"), PrevKV: true, Start: start})
		settle()
		c.verify()
		took := c.lastAt.Sub(began)
		r.t.Logf("%d revisions took %v, and the stream fetched %d values by itself", revisions, took, r.History.ValueStats().FromBucket)
		if took > time.Duration(revisions/writesPerSecond)*time.Second {
			r.t.Errorf("that is %.0f revisions a second", float64(revisions)/took.Seconds())
		}
	})
}

func TestAReplayOutrunsTheWritesThoughItsChunksOmitPreviousValuesAndTheCacheHasNoRoom(t *testing.T) {
	replayOmitting(t, 3000, 100, values.Options{})
}

// The values are three times what may be held, and each stretch of them must be given back for the next.
func TestAReplayHoldsTheValuesThatTheCacheHasNoRoomForAStretchAtATime(t *testing.T) {
	const keys, valueBytes, readAheadBytes = 120, 6700, 1 << 20
	run(t, historytest.Options{RecentBytes: 1, ReadAheadBytes: readAheadBytes}, Options{}, func(r rig) {
		var start int64
		for range 2 {
			start = r.Revision() + 1
			r.Away(func() {
				for i := range keys {
					r.putLarge(fmt.Sprint("machine", i), valueBytes)
				}
			})
		}
		c := r.connect()
		c.watch(Request{Range: prefix("machine"), PrevKV: true, Start: start})
		settle()
		c.verify()

		// Whatever one of these kept would be missing below.
		for range 8 {
			r.History.CacheOmitted(r.t.Context(), start, nil, nil).Close()
		}

		// Nothing is still held, so another look ahead gets its whole share, and no more.
		ahead := r.History.CacheOmitted(r.t.Context(), start, nil, nil)
		defer ahead.Close()
		var held int64
		for _, record := range r.Records()[keys:] {
			if !r.History.LoadNoWait(r.States[start-1].Get(record.Changes[0].Key), nil).NeedsLoading() {
				held++
			}
		}
		if bytes := held * valueBytes; held != ahead.Through+1-start || bytes > readAheadBytes/4 || bytes < readAheadBytes/5 {
			r.t.Errorf("%d values are held, for %d revisions", held, ahead.Through+1-start)
		}
	})
}

func TestADamagedPreviousValueIsFoundBeforeItsRevisionIsBegunThoughTheCacheHasNoRoom(t *testing.T) {
	withValuesInTheBucket(t, Options{QueuedBytes: 256 << 10}, func(r rig) {
		r.putLarge("b", 1000)
		r.Flush()
		r.putLarge("a", 1000)
		r.Flush()
		c := r.connect()
		c.watch(Request{Range: prefix(""), PrevKV: true})
		c.expect("1 created at 3")
		r.Lose(r.Chunks()[0])
		r.Delete("a", "c")
		if c.expect("1 canceled"); c.broken != nil {
			r.t.Errorf("the stream ended with %v", c.broken)
		}
	})
}

func TestASlowWatcherThatCompactionPassesGetsNoEventWithoutItsPreviousVersion(t *testing.T) {
	run(t, historytest.Options{}, Options{StreamBytes: 4 << 10}, func(r rig) {
		c := r.connect()
		c.watch(Request{Range: prefix("a"), PrevKV: true})
		settle()
		c.setReading(false)
		for range 100 {
			r.Put("a", strings.Repeat("v", 200))
		}
		settle()
		r.Compact(r.Revision())
		c.setReading(true)
		settle()
		c.verify()
		if last := c.got[len(c.got)-1]; last.CompactRevision != r.Revision() {
			r.t.Errorf("the watch ended with %q", describe(last))
		}
	})
}

// The bucket's blocks are decoded into memory that is used again.
func TestTheValuesThatAReplayHoldsAreItsOwn(t *testing.T) {
	run(t, historytest.Options{RecentBytes: 1}, Options{}, func(r rig) {
		var start int64
		for range 2 {
			start = r.Revision() + 1
			r.Away(func() {
				for i := range 40 {
					r.putLarge(fmt.Sprint("machine", i), 200_000)
				}
			})
		}
		c := r.connect()
		c.watch(Request{Range: prefix("machine"), PrevKV: true, Start: start})
		settle()
		c.verify()
	})
}
