package watch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/internal/storage/values"
)

const (
	machines      = 1000
	longHistory   = 12_000
	bucketLatency = 200 * time.Millisecond
)

func machine(i int) string { return fmt.Sprintf("machine/%04d/", i%machines) }

// withLongHistory runs a test on many chunks, in a bucket that takes its time. It
// also tells the test how many bytes they have.
func withLongHistory(t *testing.T, test func(r rig, stored int64)) {
	t.Parallel()
	run(t, historytest.Options{RecentBytes: 256 << 10, BlockBytes: 1 << 10}, Options{StreamBytes: 8 << 10}, func(r rig) {
		for i := range longHistory {
			if r.Put(machine(i), fmt.Sprint(i)); i%20 == 0 {
				r.Flush()
				time.Sleep(time.Second) // for the index
			}
		}
		var stored int64
		for _, c := range r.Chunks() {
			stored += c.Bytes
		}
		r.Bucket.Disturb(func() error { time.Sleep(bucketLatency); return nil })
		test(r, stored)
	})
}

// finished checks what c got, and returns how long after start it had it all.
func (c *client) finished(start time.Time) time.Duration {
	c.rig.t.Helper()
	c.verify()
	return c.lastAt.Sub(start)
}

func TestAStormReadsHistoryAboutTwiceAtMost(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	withLongHistory(t, func(r rig, stored int64) {
		random := rand.New(rand.NewPCG(1, 1))
		var clients []*client
		for range 20 {
			c := r.connect()
			for range 20 {
				c.watch(Request{Range: prefix(machine(random.IntN(machines))), Start: 1 + random.Int64N(longHistory)})
			}
			clients = append(clients, c)
			time.Sleep(time.Millisecond)
		}
		settle()
		for _, c := range clients {
			c.verify()
		}
		if read := r.Bucket.BytesRead.Load(); read > 2*stored {
			r.t.Fatalf("read %d bytes of a history of %d", read, stored)
		}
	})
}

func TestOfTwoYoungPassesTheOneFurtherBehindTurnsBack(t *testing.T) {
	run(t, historytest.Options{}, Options{}, func(r rig) {
		r.Jump(16_000)
		replay := newReplayer(r.hub)
		far, near := newPass(replay, &watcher{next: 200}, false), newPass(replay, &watcher{next: 15_000}, false)
		for _, replay.passes = range [][]*pass{{far, near}, {near, far}} {
			if p, _ := replay.passFor(&watcher{next: 100}); p != far {
				r.t.Error("two passes would read all of history")
			}
		}
	})
}

func TestALoneNarrowWatcherReadsOnlyItsOwnBlocksAndAllAtOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	withLongHistory(t, func(r rig, stored int64) {
		c, start := r.connect(), time.Now()
		c.watch(Request{Range: prefix(machine(7)), Start: 1})
		settle()
		const events = longHistory / machines // each takes a block, and its chunk's footer
		if took, reads := c.finished(start), r.Bucket.Reads.Load(); reads > 2*events || took > 3*bucketLatency {
			r.t.Fatalf("%d reads in %v", reads, took)
		}
	})
}

func TestACrowdThatResumesFromLongAgoAndMissedNothingReadsNothing(t *testing.T) {
	run(t, historytest.Options{RecentBytes: 1}, Options{}, func(r rig) {
		start := r.Put("quiet", "") + 1
		for range 2 * joinChangesMax {
			r.Put("busy", "")
		}
		r.Flush()
		settle()
		r.Put("quiet", "")
		r.Bucket.Reads.Store(0)
		c := r.connect()
		for range 2 * selectiveMembersMax {
			c.watch(Request{Range: prefix("quiet"), Start: start})
		}
		settle()
		if c.verify(); r.Bucket.Reads.Load() != 0 {
			r.t.Fatalf("%d reads", r.Bucket.Reads.Load())
		}
	})
}

func TestAWatcherThatBoardsWhileTheIndexLoadsIsNotLeftOutOfTheSelection(t *testing.T) {
	run(t, historytest.Options{BlockBytes: 1}, Options{}, func(r rig) {
		r.Away(func() { r.Put("a", ""); r.Put("b", "") })
		r.Bucket.Disturb(func() error { time.Sleep(10 * time.Millisecond); return nil })
		c := r.connect()
		c.watch(Request{Range: prefix("a"), Start: 2})
		time.Sleep(5 * time.Millisecond)
		c.watch(Request{Range: prefix("b"), Start: 2})
		c.expect("1 created at 3", "2 created at 3", "1 PUT a@2", "2 PUT b@3")
	})
}

func TestWatchersALittleBehindDoNotWaitForThoseFarBehind(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	withLongHistory(t, func(r rig, _ int64) {
		far, near, nearer, start := r.connect(), r.connect(), r.connect(), time.Now()
		far.watch(Request{Range: prefix("machine/"), Start: 1})
		synctest.Wait()
		near.watch(Request{Range: prefix("machine/"), Start: r.Revision() - 600})
		nearer.watch(Request{Range: prefix("machine/"), Start: r.Revision() - 100})
		settle()
		if a, b, c := far.finished(start), near.finished(start), nearer.finished(start); a < 3*bucketLatency || b > 3*bucketLatency/2 || c > 0 {
			r.t.Fatalf("far, near and nearer took %v, %v and %v", a, b, c)
		}
	})
}

func TestStoppedAndSlowClientsDoNotHoldUpASharedPass(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	withLongHistory(t, func(r rig, _ int64) {
		var clients []*client
		for i := range 12 {
			c := r.connect()
			c.setReading(i < 2)
			clients = append(clients, c)
		}
		fast, dripping, start := clients[0], clients[1], time.Now()
		dripping.setDelay(100 * time.Millisecond)
		for _, c := range clients {
			c.watch(Request{Range: prefix("machine/0"), Start: 1})
		}
		settle()
		if took := fast.finished(start); took > 6*patience {
			r.t.Fatalf("the fast client took %v", took)
		}
		for _, c := range clients[1:3] {
			c.setReading(true)
			settle()
			c.verify()
		}
	})
}

func TestAClientThatStopsReadingCostsBoundedMemoryAndMissesNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	const streamBytes, valueBytes = 16 << 10, 1000
	run(t, historytest.Options{RecentBytes: 64 << 10}, Options{StreamBytes: streamBytes}, func(r rig) {
		stopped, tooLate, reading := r.connect(), r.connect(), r.connect()
		stopped.setReading(false)
		tooLate.setReading(false)
		for _, c := range []*client{stopped, tooLate, reading} {
			c.watch(Request{Range: prefix("a")})
		}
		for range 1000 {
			r.Put("a", strings.Repeat("x", valueBytes))
			synctest.Wait()
			r.Flush()
		}
		reading.verify() // no time has passed
		if s := r.hub.Stats(); s.Lagging != 2 || s.QueuedBytes > 2*(4*streamBytes+2*valueBytes) {
			r.t.Fatalf("%+v", s)
		}
		stopped.setReading(true)
		settle()
		stopped.verify()

		r.Compact(900)
		tooLate.setReading(true)
		settle()
		if tooLate.verify(); tooLate.got[len(tooLate.got)-1].CompactRevision != 900 {
			r.t.Fatal("no news of the compaction")
		}
	})
}

// etcd's #22264, at its worst.
func TestReplayWaitsOutTheBucketWhileLiveWatchesGoOn(t *testing.T) {
	run(t, historytest.Options{RecentBytes: 1}, Options{}, func(r rig) {
		r.Put("a", "")
		r.Flush()
		r.Bucket.Disturb(func() error { return errors.New("outage") })
		c := r.connect()
		c.watch(Request{Range: prefix("a"), Start: 2})
		c.watch(Request{Range: prefix("a")})
		r.Put("a", "")
		c.expect("1 created at 2", "2 created at 2", "2 PUT a@3")
		r.Bucket.Disturb(func() error { return nil })
		c.expect("1 PUT a@2", "1 PUT a@3")
	})
}

func TestALostChunkEndsOnlyTheWatchesThatNeedIt(t *testing.T) {
	run(t, historytest.Options{RecentBytes: 1}, Options{}, func(r rig) {
		for range 40 {
			r.Put("a", "")
			r.Flush()
		}
		r.Put("b", "")
		r.Flush()
		r.History.Select(r.t.Context(), nil, 0, 0) // brings the index up to date
		lost := r.Chunks()[1]
		r.Lose(lost)
		before, after := r.connect(), r.connect()
		for range selectiveMembersMax { // so that their pass reads every chunk
			after.watch(Request{Range: prefix("b"), Start: 2})
		}
		before.watch(Request{Range: prefix("a"), Start: 2})
		after.watch(Request{Range: prefix("a"), Start: 4})
		settle()
		if last := before.got[len(before.got)-1]; last.Damage == nil || !strings.Contains(last.Damage.Error(), objname.Chunk(lost)) {
			r.t.Errorf("the damage is %v", last.Damage)
		}
		before.expect("1 created at 42", "1 PUT a@2", "1 canceled")
		if after.verify(); slices.ContainsFunc(after.got, func(r response) bool { return r.Canceled }) {
			r.t.Error("a watch was ended that needs nothing of the chunk")
		}
	})
}

func TestWatchesThatResumeTogetherEachGetExactlyWhatTheyMissed(t *testing.T) {
	run(t, historytest.Options{}, Options{StreamBytes: 16 << 10}, func(r rig) {
		random := rand.New(rand.NewPCG(1, 2))
		for range 300 {
			r.Scribble(random)
		}
		clients := []*client{r.connect(), r.connect(), r.connect()}
		for i := range 2 * turnTasksMax {
			start := max(r.History.Current().Compacted()+1, r.Revision()-random.Int64N(1<<random.IntN(9)))
			clients[i%len(clients)].watch(Request{Range: historytest.Range(random), Start: start, PrevKV: i%2 == 0})
			if i%50 == 0 {
				r.Put(historytest.Key(random), "meanwhile")
			}
		}
		settle()
		for _, c := range clients {
			c.verify()
		}
	})
}

func TestAWatcherCatchesUpThoughRecordsLeaveMemoryFasterThanTheBucketAnswers(t *testing.T) {
	const perTick, tick = 10, 10 * time.Millisecond
	for name, c := range map[string]struct {
		recentBytes int64
		valueBytes  int
	}{
		"memory has only what the bucket lacks":  {1, 10},
		"a request outlasts all that can linger": {20 << 20, 40 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := rig{Node: historytest.Start(t, historytest.Options{RecentBytes: c.recentBytes}), t: t}
				r.hub = NewHub(r.History, Options{})
				historytest.Background(t, r.hub.Run)
				r.Bucket.Throttle(func(int64) time.Duration { return 300 * time.Millisecond })
				value := strings.Repeat("v", c.valueBytes)
				write := func(d time.Duration) {
					for i := range d / tick {
						for range perTick {
							r.Put(fmt.Sprint("other", r.Revision()), value)
							r.Put("watched", "")
						}
						if time.Sleep(tick); i%5 == 0 {
							r.Flush()
						}
					}
				}
				write(700 * time.Millisecond)
				client := r.connect()
				client.watch(Request{Range: prefix("watched"), Start: 1})
				write(1500 * time.Millisecond)
				if synctest.Wait(); r.hub.Stats().Lagging > 0 {
					t.Error("it still lags")
				}
				settle()
				client.verify()
			})
		})
	}
}

// withLongValues is withLongHistory for values that the chunks keep apart, and do not compress.
func withLongValues(t *testing.T, test func(r rig, stored int64)) {
	run(t, historytest.Options{RecentBytes: 64 << 10, BlockBytes: 32 << 10, WholeChunks: true, Values: values.Options{MemoryBytes: 64 << 20}}, Options{}, func(r rig) {
		random, value := rand.NewChaCha8([32]byte{}), make([]byte, 4000)
		for i := range 3 * machines {
			_, _ = random.Read(value)
			if r.Put(machine(7*i), string(value)); i%500 == 499 {
				r.Flush()
			}
		}
		var stored int64
		for _, c := range r.Chunks() {
			stored += c.Bytes
		}
		r.Bucket.Disturb(func() error { time.Sleep(bucketLatency); return nil })
		time.Sleep(5 * time.Second) // for the index
		r.Bucket.BytesRead.Store(0)
		test(r, stored)
	})
}

func TestAWatcherOfATenthOfTheKeysReadsLittleMoreThanATenthOfHistory(t *testing.T) {
	withLongValues(t, func(r rig, stored int64) {
		c := r.connect()
		c.watch(Request{Range: prefix("machine/01"), Start: 1, PrevKV: true})
		settle()
		if c.verify(); r.Bucket.BytesRead.Load() > stored*14/100 {
			r.t.Fatalf("read %d bytes of a history of %d", r.Bucket.BytesRead.Load(), stored)
		}
	})
}

// A pass unpacks a previous value only for a member that is owed it, and has planned ahead by the time that one boards.
func TestAWatcherThatBoardsAPassGetsThePreviousValuesFromTheSameChunks(t *testing.T) {
	const keys, rounds = 12, 10
	for _, matchesMax := range []int{0, 1} { // with which a deletion has too many for a plan
		sizes := historytest.Options{RecentBytes: 1, BlockBytes: 8 << 10, WholeChunks: true, LightBytes: 1}
		run(t, sizes, Options{MatchesMax: matchesMax}, func(r rig) {
			for round := range rounds {
				for key := range keys {
					r.Put(machine(key), strings.Repeat(fmt.Sprint(round, key), 1000))
				}
				if round%2 == 1 {
					r.Delete("machine/", "machine0")
				}
				r.Flush()
				time.Sleep(time.Second) // for the index
			}
			r.Bucket.Disturb(func() error { time.Sleep(bucketLatency); return nil })
			r.Bucket.Reads.Store(0)
			first, second := r.connect(), r.connect()
			first.watch(Request{Range: prefix("machine/"), Start: 1})
			time.Sleep(bucketLatency / 2)
			second.watch(Request{Range: prefix("machine/"), Start: 5, PrevKV: true})
			settle()
			first.verify()
			second.verify()
			if reads := r.Bucket.Reads.Load(); reads > 2*rounds { // each chunk, and its footer
				r.t.Fatalf("%d chunks took %d reads", rounds, reads)
			}
		})
	}
}

func TestAWatcherThatBoardsANarrowPassGetsItsOwnValues(t *testing.T) {
	withLongValues(t, func(r rig, _ int64) {
		first, second := r.connect(), r.connect()
		first.watch(Request{Range: prefix("machine/01"), Start: 1})
		time.Sleep(bucketLatency)
		second.watch(Request{Range: prefix("machine/05"), Start: 1000, PrevKV: true})
		settle()
		first.verify()
		second.verify()
	})
}

func TestACrowdThatWatchesAFifthOfTheKeysReadsLittleMoreThanAFifthOfHistory(t *testing.T) {
	withLongValues(t, func(r rig, stored int64) {
		c := r.connect()
		for i := 100; i < 200; i += 2 {
			c.watch(Request{Range: prefix(machine(i)), Start: 1, PrevKV: true})
			c.watch(Request{Range: prefix(machine(i + 600)), Start: 1})
		}
		settle()
		if c.verify(); r.Bucket.BytesRead.Load() > stored*2/5 {
			r.t.Fatalf("read %d bytes of a history of %d", r.Bucket.BytesRead.Load(), stored)
		}
	})
}

func TestWatchersThatBoardACrowdsPassGetTheirOwnValues(t *testing.T) {
	withLongValues(t, func(r rig, _ int64) {
		crowd, late := r.connect(), r.connect()
		for i := 100; i < 300; i += 2 {
			crowd.watch(Request{Range: prefix(machine(i)), Start: 1})
		}
		for _, i := range []int{101, 0, 999, 500} {
			time.Sleep(bucketLatency / 2)
			late.watch(Request{Range: prefix(machine(i)), Start: 1000, PrevKV: true})
		}
		settle()
		crowd.verify()
		late.verify()
	})
}
