package watch

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

var seeds = flag.Uint64("seeds", 40, "how many random histories to watch")

// everywhere runs a story with its history in memory, and again in the bucket.
func everywhere(t *testing.T, story func(rig)) {
	t.Run("memory", func(t *testing.T) { run(t, historytest.Options{}, Options{}, story) })
	t.Run("bucket", func(t *testing.T) { run(t, historytest.Options{RecentBytes: 1}, Options{}, story) })
}

func TestEveryWatchGetsExactlyItsEventsWhateverHappens(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for seed := range *seeds {
		try := func(name string, matchesMax int, longValues bool) {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(seed, 0))
				sizes := historytest.Options{RecentBytes: 1 << (8 + random.IntN(15)), BlockBytes: 1 << (8 + random.IntN(6))}
				o := Options{StreamBytes: 1 << (7 + random.IntN(10)), QueuedBytes: 1 << (12 + random.IntN(10)), ProgressInterval: 5 * time.Second}
				o.MatchesMax = matchesMax
				if longValues { // the clients share an account, of which those that stall must not hold all
					sizes.LongValues, sizes.WholeChunks, o.QueuedBytes = true, seed%4 == 0, max(o.QueuedBytes, 1<<20)
				}
				run(t, sizes, o, func(r rig) { torment(r, random) })
			})
		}
		try(fmt.Sprint(seed), 0, false)
		if seed%2 == 1 {
			try(fmt.Sprint(seed, "-small-plans"), 1<<(seed/2%10), false)
		} else {
			try(fmt.Sprint(seed, "-long-values"), 0, true)
		}
	}
}

func torment(r rig, random *rand.Rand) {
	r.Bucket.Disturb(func() error {
		if time.Sleep(rand.N(300 * time.Millisecond)); rand.N(50) == 0 {
			return errors.New("internal error")
		}
		return nil
	})
	clients := []*client{r.connect(), r.connect(), r.connect(), r.connect()}
	for range 1500 {
		c, compacted := clients[random.IntN(len(clients))], max(1, r.History.Current().Compacted())
		past := compacted + random.Int64N(r.Revision()-compacted+1)
		switch step := random.IntN(1000); {
		case step < 2 && past > compacted:
			r.Compact(past)
			r.Expire(past)
		case step < 8:
			r.Away(func() {
				for range random.IntN(20) {
					r.Scribble(random)
				}
			})
		case step < 40:
			r.Flush()
		case step < 70:
			time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
		case step < 85:
			c.setReading(random.IntN(2) == 0)
			c.setDelay(time.Duration(random.IntN(3)) * 10 * time.Millisecond)
		case step < 130:
			c.setReading(true)
			c.watch(Request{
				Range:  historytest.Range(random),
				Start:  []int64{0, past, past, max(1, past-20), r.Revision() + random.Int64N(10)}[random.IntN(5)],
				PrevKV: random.IntN(2) == 0, NoPut: random.IntN(8) == 0, NoDelete: random.IntN(8) == 0, Progress: random.IntN(4) == 0,
			})
		case step < 140:
			c.setReading(true)
			c.must(c.Cancel(r.t.Context(), random.Int64N(20)))
		case step < 160:
			c.setReading(true)
			c.must(c.RequestProgress(r.t.Context()))
		default:
			r.Scribble(random)
		}
	}
	for _, c := range clients {
		c.setReading(true)
		c.setDelay(0)
	}
	settle()
	for _, c := range clients {
		c.verifyResuming()
	}
	if stats := r.hub.Stats(); stats.Lagging != 0 || stats.QueuedBytes != 0 || r.hub.memory.held() != 0 {
		r.t.Fatalf("left over: %+v", stats)
	}
}

// No later event may be needed to push out an earlier one, whoever was to carry it.
func TestAWholeCrowdHasEachBurstBeforeTheNext(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	run(t, historytest.Options{}, Options{StreamBytes: 256}, func(r rig) {
		random := rand.New(rand.NewPCG(1, 2))
		clients := make([]*client, 2*promptMax)
		for i := range clients {
			clients[i] = r.connect()
			clients[i].watch(Request{Range: prefix("a")})
			clients[i].watch(Request{Range: prefix("ab"), PrevKV: true})
		}
		for range 20 {
			stalled := clients[random.IntN(len(clients))]
			stalled.setReading(false)
			for range 1 + random.IntN(1<<random.IntN(5)) {
				r.Put([]string{"aa", "ab"}[random.IntN(2)], "some value")
			}
			synctest.Wait()
			stalled.setReading(true)
			settle()
			for _, c := range clients {
				c.verify()
			}
		}
	})
}

func TestEventsAreEncodedAsProtobufWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	number := func() int64 { return int64(random.Uint64()) >> random.IntN(64) }
	version := func() *entry.KeyValue {
		return &entry.KeyValue{
			Key: []byte("k"), Value: entry.ValueOf(make([]byte, random.IntN(1<<random.IntN(17)))),
			CreateRevision: number(), ModRevision: number(), Version: number(), Lease: number(),
		}
	}
	for range 2000 {
		record := entry.Record{Entry: new(entry.Entry), Previous: []*entry.KeyValue{nil}}
		record.Changes = []entry.KeyValue{*version()}
		if random.IntN(2) == 0 {
			record.Previous[0] = version()
		}
		want, _ := proto.Marshal(&pb.WatchResponse{Events: owed([]entry.Record{record}, Request{PrevKV: true}, 0)})
		if got := encodeEvent(&record.Changes[0], record.Previous[0]).bytes; !bytes.Equal(got, want) || cap(got) > len(got)*13/10 {
			t.Fatalf("got %x in %d bytes, want %x", got, cap(got), want)
		}
		if previous := record.Previous[0]; previous != nil && previous.Value.Large() {
			e := encodeEvent(&record.Changes[0], previous.Unloaded())
			var decoded pb.WatchResponse
			err := proto.Unmarshal(slices.Concat(e.bytes, previous.Value.Bytes()), &decoded)
			if got, _ := proto.Marshal(&decoded); err != nil || !bytes.Equal(got, want) || e.Len() != len(want) {
				t.Fatalf("with its previous value last, got %x, want %x: %v", got, want, err)
			}
		}
	}
}

func TestIDsAreChosenAndRefusedAsInEtcd(t *testing.T) {
	run(t, historytest.Options{}, Options{}, func(r rig) {
		c, ctx := r.connect(), r.t.Context()
		for _, id := range []int64{1, 0, 0, 1} {
			c.must(c.Watch(ctx, Request{ID: id, Range: prefix("a")}))
		}
		c.must(c.Watch(ctx, Request{Range: entry.KeyRange{Start: []byte("a"), End: []byte("a")}}))
		for _, id := range []int64{0, 0, 9, 1} {
			c.must(c.Cancel(ctx, id))
		}
		c.must(c.Watch(ctx, Request{ID: 1, Range: prefix("b")}))
		r.Put("a", "")
		r.Put("b", "")
		c.expect("1 created at 1", "0 created at 1", "2 created at 1",
			"-1 refused: "+errDuplicateID.Error(), "-1 refused: "+errEmptyRange.Error(),
			"0 canceled", "1 canceled", "1 created at 1", "2 PUT a@2", "1 PUT b@3")
	})
}

// etcd's #18089 and #19179.
func TestAWatchFromTheCompactionRevisionGetsItsDeletion(t *testing.T) {
	everywhere(t, func(r rig) {
		r.Put("a", "")
		r.Flush()
		deleted := r.Delete("a", "")
		r.Put("a", "")
		r.Put("a", "")
		r.Compact(deleted)
		r.Flush()
		r.Expire(deleted)
		c := r.connect()
		c.watch(Request{Range: prefix("a"), Start: deleted, PrevKV: true})
		c.expect("1 created at 5", "1 DELETE a@3", "1 PUT a@4", "1 PUT a@5 was @4")
		c.watch(Request{Range: prefix("a"), Start: deleted - 1})
		c.expect("2 created at 5", "2 compacted to 3")
	})
}

// etcd's #15220.
func TestProgressComesAfterTheEventsThatItCovers(t *testing.T) {
	everywhere(t, func(r rig) {
		r.Put("a", "")
		r.Put("b", "")
		r.Flush()
		r.Bucket.Disturb(func() error { time.Sleep(time.Second); return nil })
		c := r.connect()
		c.must(c.RequestProgress(r.t.Context()))
		c.expect()
		c.watch(Request{Range: prefix("a"), Start: 1})
		c.must(c.RequestProgress(r.t.Context()))
		c.expect("1 created at 3", "1 PUT a@2", "-1 progress 3")
	})
}

func TestLaterEventsDoNotOvertakeAQueuedProgressNotice(t *testing.T) {
	run(t, historytest.Options{}, Options{}, func(r rig) {
		c := r.connect()
		c.setReading(false)
		c.watch(Request{Range: prefix("a")})
		synctest.Wait()
		r.Put("a", "")
		c.must(c.RequestProgress(r.t.Context()))
		synctest.Wait()
		r.Put("a", "")
		synctest.Wait()
		c.setReading(true)
		c.expect("1 created at 1", "1 PUT a@2", "-1 progress 2", "1 PUT a@3")
	})
}

// The client gives a stream's notice to every watch that it knows of by then.
func TestANewWatchDoesNotOvertakeAQueuedProgressNotice(t *testing.T) {
	run(t, historytest.Options{}, Options{}, func(r rig) {
		c := r.connect()
		c.setReading(false)
		c.watch(Request{Range: prefix("a")})
		synctest.Wait()
		r.Put("a", "")
		c.must(c.RequestProgress(r.t.Context()))
		synctest.Wait()
		c.watch(Request{Range: prefix("a"), Start: 1})
		synctest.Wait()
		c.setReading(true)
		c.expect("1 created at 1", "1 PUT a@2", "-1 progress 2", "2 created at 2", "2 PUT a@2")
	})
}

// etcd's #15271 and #20221: the client has seen revision 4 on another node.
func TestAWatchThatResumesOnANodeThatIsBehindNeverGoesBackInTime(t *testing.T) {
	run(t, historytest.Options{}, Options{ProgressInterval: time.Second}, func(r rig) {
		c := r.connect()
		c.watch(Request{Range: prefix("a"), Start: 5, Progress: true})
		r.Put("a", "")
		c.must(c.RequestProgress(r.t.Context()))
		settle()
		r.Away(func() { r.Put("a", "") })
		settle()
		r.Away(func() { r.Put("a", ""); r.Put("a", "") })
		settle()
		c.verify()
	})
}

func TestNoticesComeOnlyAfterAnIntervalWithoutEvents(t *testing.T) {
	const interval = 200 * time.Second // settle takes between one and two
	run(t, historytest.Options{}, Options{ProgressInterval: interval}, func(r rig) {
		c := r.connect()
		c.watch(Request{Range: prefix("a"), Progress: true})
		c.watch(Request{Range: prefix("b"), Progress: true})
		c.watch(Request{Range: prefix("c")})
		r.Put("a", "")
		c.expect("1 created at 1", "2 created at 1", "3 created at 1", "1 PUT a@2", "2 progress 2")
	})
}

func TestAJumpEndsTheWatchesThatItWouldLeaveAGapIn(t *testing.T) {
	everywhere(t, func(r rig) {
		c := r.connect()
		c.watch(Request{Range: prefix("a")})
		c.expect("1 created at 1")
		r.Jump(1000)
		c.expect("1 compacted to 1000")
		r.Put("a", "")
		c.watch(Request{Range: prefix("a"), Start: 1000})
		c.expect("2 created at 1001", "2 PUT a@1001")
	})
}

func TestClosingAStreamFreesAllThatItHeld(t *testing.T) {
	run(t, historytest.Options{RecentBytes: 1}, Options{StreamBytes: 1000}, func(r rig) {
		s := r.hub.NewStream()
		for start := range int64(3) {
			if err := s.Watch(r.t.Context(), Request{Range: prefix("a"), Start: 50 * start}); err != nil {
				t.Fatal(err)
			}
		}
		for range 80 {
			r.Put("a", "some value")
		}
		settle()
		ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
		defer cancel()
		if err := s.Refuse(ctx, 0, errEmptyRange); !errors.Is(err, context.DeadlineExceeded) {
			r.t.Fatalf("a client that reads nothing got another response queued: %v", err)
		}
		s.Close()
		settle()
		if stats := r.hub.Stats(); stats != (Stats{}) || r.hub.current.Load() != 0 || r.hub.memory.held() != 0 {
			r.t.Fatalf("left over: %+v", stats)
		}
	})
}

func TestACheckpointFollowsACompactionThoughNothingIsWritten(t *testing.T) {
	run(t, historytest.Options{}, Options{}, func(r rig) {
		c := r.connect()
		c.Resumable = true
		c.watch(Request{Range: prefix("quiet")})
		time.Sleep(2 * time.Second) // past the first checkpoint
		r.Put("a", "")
		last := r.Put("a", "")
		synctest.Wait()
		r.Compact(last)
		time.Sleep(checkpointInterval / 4) // before any is due by time
		c.mu.Lock()
		defer c.mu.Unlock()
		if got := c.got[len(c.got)-1]; !got.Checkpoint || got.Revision != last {
			r.t.Errorf("the last response is %q", describe(got))
		}
	})
}

// Otherwise a quiet watch whose stream breaks every ten seconds would never learn how far it has come.
func TestAResumedStreamSoonGetsACheckpoint(t *testing.T) {
	run(t, historytest.Options{}, Options{}, func(r rig) {
		start := r.Put("a", "")
		last := r.Put("a", "")
		c := r.connect()
		c.Resumable = true
		c.watch(Request{Range: prefix("quiet"), Start: start})
		time.Sleep(time.Second)
		synctest.Wait()
		if got := c.got[len(c.got)-1]; !got.Checkpoint || got.Revision != last {
			r.t.Errorf("the last response is %q", describe(got))
		}
	})
}
