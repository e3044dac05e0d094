package sim

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/replica"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// coldPlan has nodes whose caches have no value.
func coldPlan() plan {
	p := scaledPlan(128)
	p.lostShare, p.loadTime, p.requestGap = 1, ms, 10*ms
	return p
}

// putCold puts a value that no client touches, and runs until only the bucket has it.
func (w *world) putCold(key []byte, valueBytes int) []byte {
	x := &write{expects: -1, puts: &pb.PutRequest{Key: key}}
	w.valueBytes, valueBytes = valueBytes, w.valueBytes
	w.holder().process.write(w.begin(x, true), ages)
	w.valueBytes = valueBytes
	w.until("it is applied", func() bool { return x.revision != 0 })
	w.until("the leader has forgotten it", func() bool {
		_, found := w.holder().process.Find(w.newest().Get(key).ValueID())
		return w.head.Tip.Revision >= x.revision && !found
	})
	return x.puts.Value
}

// swapValue puts a key if it has a value.
func (w *world) swapValue(through *node, key, value []byte) *write {
	compare := &pb.Compare{Key: key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: value}}
	x := w.begin(&write{expects: -1, comparesValue: compare, puts: &pb.PutRequest{Key: key}}, false)
	through.process.write(x, time.Hour)
	return x
}

// A lagging node may show any retained state. The oldest have values that only the first chunk or an older snapshot still holds.
func TestTheBucketHasEveryValueOfTheOldestRetainedStates(t *testing.T) {
	p := usualPlan(3, 3)
	p.requestGap, p.valueBytes, p.config.FlushInterval = 25*ms, 1000, 200*ms
	p.policy = archive.Policy{Retention: second, RestorePeriod: 3 * second, SnapshotChunks: 2}
	tell(t, p, func(w *world) {
		nowhere := func(entry.ValueID) ([]byte, bool) { return nil, false }
		for end := w.now + 10*second; w.now < end; w.runFor(500 * ms) {
			for _, s := range w.states[w.head.Floor.Index:min(w.head.Floor.Index+3, w.head.Tip.Index)] {
				w.checkValues("an old state", s, nowhere)
			}
		}
		w.expect(w.head.Floor.Index > 0 && len(w.head.Snapshots) > 1, "the floor has risen, and there are several snapshots")
	})
}

// The write that waits is larger than all that a follower forwards on a slow link.
func TestAWriteThatWaitsForAValueHoldsUpNoOther(t *testing.T) {
	tell(t, coldPlan(), func(w *world) {
		key := []byte("cold")
		for _, through := range []*node{w.holder(), w.follower()} {
			value := w.putCold(key, int(w.config.WindowBytes/8))
			w.loadsHang = w.now + 4*w.config.BucketTimeout
			waiting := w.swapValue(through, key, value)
			for w.now < w.loadsHang-100*ms {
				other := w.newWrite(through.process)
				through.process.write(other, ages)
				w.runFor(100 * ms)
				w.expect(other.answered, "another write at the same node is answered at once")
				w.expect(!waiting.answered && waiting.revision == 0, "the write waits for its value")
			}
			w.until("it is answered", func() bool { return waiting.answered })
			w.expect(waiting.revision != 0, "it is applied")
		}
	})
}

func TestOfTheWritesThatWaitedForOneValueOnlyOneSwapsIt(t *testing.T) {
	tell(t, coldPlan(), func(w *world) {
		key := []byte("cold")
		for _, kill := range []bool{false, true} {
			value, leader := w.putCold(key, 1000), w.holder()
			w.loadsHang = w.now + w.between(100*ms, 8*second)
			var swaps []*write
			for _, n := range w.others(leader) {
				swaps = append(swaps, w.swapValue(n, key, value))
			}
			if w.runFor(50 * ms); kill {
				leader.kill()
				leader.start()
			}
			w.until("both are answered", func() bool { return swaps[0].answered && swaps[1].answered })
			w.expect((swaps[0].revision == 0) != (swaps[1].revision == 0), "just one is applied")
		}
	})
}

// The write has one value at hand, of an entry that never commits, and waits for another. By then the spill has an heir's entry at that revision.
func TestAWriteWaitsForAValueWhileAnEntryThatItHasReadIsDropped(t *testing.T) {
	p := spillPlan(3)
	p.config.Succession, p.loadTime = always, ms
	tellWithOutageLease(t, p, func(w *world) {
		w.putCold([]byte("cold0"), p.valueBytes)
		old, heal := w.holder(), bucketOutage(w, nil)
		w.runFor(second)
		// The memory may have filled before the outage was noticed, and then neither write would be decided.
		w.until("the backlog has moved to the disk", func() bool {
			return len(old.process.spill.Chunks()) > 0 && old.process.replica.Route().Accepting
		})
		reconnect := w.isolate(old)
		w.loadsHang = w.now + 6*second
		old.process.write(w.begin(&write{expects: -1, puts: &pb.PutRequest{Key: []byte("cold1")}}, false), second)
		compare := &pb.Compare{Key: []byte("cold"), RangeEnd: []byte("cole"), Target: pb.Compare_VALUE, Result: pb.Compare_NOT_EQUAL, TargetUnion: &pb.Compare_Value{Value: make([]byte, p.valueBytes)}}
		x, loads := w.begin(&write{expects: -1, comparesValue: compare, puts: &pb.PutRequest{Key: keyName(0)}}, false), w.loads
		old.process.write(x, time.Hour)
		w.until("an heir leads", func() bool { return w.holder() != old })
		w.expect(w.loads > loads, "the write waits for a value")
		w.runFor(500 * ms)
		reconnect()
		w.runFor(7 * second)
		w.expect(old.process.archive.Spilled().Tip.Epoch > w.head.Epoch, "the old leader has spilled an heir's entries")
		heal()
		w.until("it is answered", func() bool { return x.answered })
	})
}

// Each value of these keys is replaced, and its successor leaves memory, before any load of it ends.
func TestAWriteThatNeedsTheValuesOfBusyKeysIsNotPutOffForEver(t *testing.T) {
	p := coldPlan()
	p.loadTime, p.config.FlushInterval, p.bucketLatency = 2*second, 100*ms, 10*ms
	tell(t, p, func(w *world) {
		w.putCold([]byte("cold0"), 1000)
		w.putCold([]byte("cold1"), 1000)
		compare := &pb.Compare{Key: []byte("cold"), RangeEnd: []byte("cole"), Target: pb.Compare_VALUE, Result: pb.Compare_NOT_EQUAL, TargetUnion: &pb.Compare_Value{Value: make([]byte, 1000)}}
		x := w.begin(&write{expects: -1, comparesValue: compare, puts: &pb.PutRequest{Key: keyName(0)}}, false)
		w.follower().process.write(x, time.Hour)
		for end := w.now + 5*second; x.revision == 0; {
			w.expect(w.now < end, "one load is enough")
			w.putCold([]byte("cold0"), 1000)
			w.putCold([]byte("cold1"), 1000)
		}
	})
}

// Seed 8234346 found this. The successors that all parked writes share have room for one of these values.
func TestAWriteThatNeedsMoreOfBusyKeysThanAWindowIsNotPutOffForEver(t *testing.T) {
	p := coldPlan()
	p.loadTime, p.config.FlushInterval, p.bucketLatency, p.config.WindowBytes = 2*second, 100*ms, 10*ms, 2<<10
	tell(t, p, func(w *world) {
		putAll := func() {
			for i := range 3 {
				w.putCold(fmt.Append(nil, "cold", i), 3000)
			}
		}
		putAll()
		compare := &pb.Compare{Key: []byte("cold"), RangeEnd: []byte("cole"), Target: pb.Compare_VALUE, Result: pb.Compare_NOT_EQUAL, TargetUnion: &pb.Compare_Value{Value: make([]byte, 3000)}}
		x := w.begin(&write{expects: -1, comparesValue: compare, puts: &pb.PutRequest{Key: keyName(0)}}, false)
		w.follower().process.write(x, time.Hour)
		for end := w.now + 15*second; x.revision == 0; putAll() {
			w.expect(w.now < end, "a few loads are enough")
		}
	})
}

// A follower goes on forwarding while its writes wait, so the leader needs a bound of its own.
func TestALeaderHoldsFewOfTheWritesThatWaitForValues(t *testing.T) {
	tell(t, coldPlan(), func(w *world) {
		const writes = 100
		key := []byte("cold")
		value, before := w.putCold(key, 1000), w.loads
		w.loadsHang, w.idle, w.valueBytes = w.now+second, true, int(w.config.WindowBytes/8)
		var swaps []*write
		for range writes {
			swaps = append(swaps, w.swapValue(w.follower(), key, value))
		}
		w.valueBytes = 100
		w.runFor(900 * ms)
		w.expect(w.loads-before < 10, "the writes that are loading fit in a window")
		w.runFor(second)
		answered := 0
		for _, x := range swaps {
			if x.answered {
				answered++
			}
		}
		w.expect(answered > 0 && answered < 20, "those that it kept in line fit in another")
		for _, x := range swaps {
			w.until("the rest are answered when they are repeated", func() bool { return x.answered })
		}
		w.idle = false
	})
}

// Only once the first compare has failed is it known that the second needs its value.
func TestAWriteThatNeedsOneSlowLoadAfterAnotherIsAnswered(t *testing.T) {
	for _, loadTime := range []time.Duration{second, 7 * second} {
		t.Run(fmt.Sprint(loadTime), func(t *testing.T) {
			p := coldPlan()
			p.loadTime, p.requestGap = loadTime, 100*ms
			tell(t, p, func(w *world) {
				differs := func(key string) []*pb.Compare {
					w.putCold([]byte(key), 1000)
					return []*pb.Compare{{Key: []byte(key), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: make([]byte, 1000)}}}
				}
				otherwise := &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Compare: differs("cold1")}}}
				txn := &pb.TxnRequest{Compare: differs("cold0"), Failure: []*pb.RequestOp{otherwise}}
				answered := false
				w.holder().process.submit(replica.NewWrite(store.Proposal{Command: store.Command{Kind: store.KindTxn, Txn: txn}}), time.Hour,
					func(_ store.Result, err error) { answered = err == nil })
				w.runFor(2 * time.Minute)
				w.expect(answered, "it is answered in two minutes")
			})
		})
	}
}

// Seeds 7003177 and 7025862 found this. More writes need values than the leader can load,
// and their clients give up after five seconds. One whose client waits must get its turn.
func TestAWriteThatHasWaitedLongestForItsValueIsNotPassedOverForEver(t *testing.T) {
	for _, gap := range []time.Duration{second, 25 * ms} {
		t.Run(fmt.Sprint("another every ", gap), func(t *testing.T) {
			p := coldPlan()
			p.loadTime, p.requestGap, p.config.WindowBytes = second, 100*ms, 8<<10
			tell(t, p, func(w *world) {
				key := []byte("cold")
				w.putCold(key, 1000)
				differs := func() *write {
					compare := &pb.Compare{Key: key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: make([]byte, 1000)}}
					return w.begin(&write{expects: -1, comparesValue: compare, puts: &pb.PutRequest{Key: key}}, false)
				}
				busy := true
				w.every(gap, func() {
					if busy {
						pick(w.dice, w.nodes...).process.write(differs(), 5*second)
					}
				})
				w.runFor(5 * second)
				patient := differs()
				w.follower().process.write(patient, time.Hour)
				w.runFor(20 * second) // for which a node holds a client's write
				w.expect(patient.answered, "the write is answered")
				busy = false
			})
		})
	}
}
