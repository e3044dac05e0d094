package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/base/fair"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/replica"
)

func init() {
	const line = "replication/replica/line.go"
	mistakes = append(mistakes,
		mistake{name: "a run of writes outgrows the backlog", story: "TestTwoCallersTakeTurns", edits: []edit{
			{line, "min(runCostMax, r.BacklogRoom()/2/fair.BytesPerCost)", "int64(runCostMax)"}}},
		mistake{name: "a run goes on behind a large write", story: "TestTwoCallersTakeTurns", edits: []edit{
			{line, " || newest.Exceeds(&a.Proposal.Command, r.StepKeys)", ""}}})
}

// overloadedPlan has a leader that can decide a hundred writes a second.
func overloadedPlan() plan {
	p := usualPlan(3, 3)
	p.decisionTime, p.requestGap = 5*ms, 50*ms
	return p
}

// offer makes so many writes a second for d, and returns them.
func (w *world) offer(rate int, d time.Duration) (writes []*write) {
	for end := w.now + d; w.now < end; w.runFor(second / time.Duration(rate)) {
		p := pick(w.dice, w.nodes...).process
		x := w.newWrite(p)
		p.write(x, 10*second)
		writes = append(writes, x)
	}
	return writes
}

func TestOverloadLevelsOff(t *testing.T) {
	tell(t, overloadedPlan(), func(w *world) {
		epoch := w.head.Epoch
		w.offer(400, 3*second)
		read := false
		w.follower().process.read(50*ms, func() { read = true })
		writes := w.offer(400, 4*second)
		w.offer(40, 2*second)
		w.expectGap(0, 300*ms)
		var puts, swaps int
		for _, x := range writes {
			w.expect(x.answered, "every write is soon carried out or turned away")
			if x.revision != 0 && x.expects >= 0 {
				swaps++
			} else if x.revision != 0 {
				puts++
			}
		}
		w.expect(w.head.Epoch == epoch, "the leader stays")
		w.expect(read, "a read does not wait behind writes")
		w.expect(puts > 150, "the leader works as fast as it can")
		w.expect(swaps > puts/5, "compare-and-sets on busy keys still succeed")
	})
}

// A broken stream makes a follower repeat writes that are still in line, or whose
// entries the slow disks have yet to commit.
func TestOverloadTurnsAwayNoWriteThatALeaderMayHaveTaken(t *testing.T) {
	p := overloadedPlan()
	p.diskLatency = 100 * ms
	tell(t, p, func(w *world) {
		for range 4 {
			w.offer(400, 2*second)
			w.breakStream(w.holder().process.links[w.follower().index].stream)
		}
		w.runFor(10 * second)
	})
}

// put makes a write for a caller, and returns where the time that it takes will be. That stays 0 unless it is carried out.
func (w *world) put(p *process, group uint64, left time.Duration) (x *write, took *time.Duration) {
	x, took = w.begin(&write{expects: -1, puts: &pb.PutRequest{Key: keyName(int(group))}}, false), new(time.Duration)
	x.proposal.Claim = fair.Claim{Caller: fair.Caller{Group: group}, Cost: 1 + int64(w.valueBytes/fair.BytesPerCost), Left: left}
	p.submit(replica.NewWrite(x.proposal), 10*second, func(v store.Result, err error) {
		if x.answered = err == nil; x.answered {
			if p.checkVerdict(x, v); v.Wrote {
				*took = w.now - x.began
			}
		}
	})
	return x, took
}

// expectModestBeside has one caller make a write every gap, and another ten a second. It returns the first one's.
func (w *world) expectModestBeside(gap, left, limit time.Duration) (flood []*write) {
	w.idle = true
	var modest []*time.Duration
	for end := w.now + 4*second; w.now < end; {
		valueBytes := w.valueBytes
		w.valueBytes = 8
		_, took := w.put(pick(w.dice, w.nodes...).process, 2, 5*second)
		modest, w.valueBytes = append(modest, took), valueBytes
		for next := w.now + 100*ms; w.now < next; w.runFor(gap) {
			x, _ := w.put(pick(w.dice, w.nodes...).process, 1, left)
			flood = append(flood, x)
		}
	}
	for _, n := range w.nodes {
		w.expect(n.process.replica.CallersAreMixed(), "every node hears that the callers differ")
	}
	w.runFor(left + second)
	for _, took := range modest {
		w.expect(*took > 0 && *took < limit, fmt.Sprintf("a modest caller's write is soon carried out, and not in %v", *took))
	}
	w.idle = false
	return flood
}

func TestAModestCallerGoesAheadOfAFloodWhoseLateWritesAreDropped(t *testing.T) {
	tell(t, overloadedPlan(), func(w *world) {
		const left = 400 * ms
		for _, x := range w.expectModestBeside(2500*time.Microsecond, left, 100*ms) {
			w.expect(x.answered, "every write is carried out or turned away")
			if x.revision != 0 {
				stamp := w.atRevision(x.revision).Stamp().Clock - w.atRevision(x.seen.Revision).Stamp().Clock
				w.expect(stamp < (left+200*ms).Milliseconds() || x.number < 100, "no write is decided after its time")
			}
		}
	})
}

// The leader takes several writes from its line at once, and each of these can stop it before the rest.
func TestTwoCallersTakeTurnsThoughTheirWritesStopTheLine(t *testing.T) {
	for name, large := range map[string]bool{"by filling the backlog": false, "by their size": true} {
		t.Run(name, func(t *testing.T) {
			p := usualPlan(3, 3)
			p.requestGap = 100 * ms
			if large {
				p.config.StepKeys, p.computeTime = 0, 5*ms
			} else {
				p.config.BacklogBytes, p.valueBytes, p.bucketLatency = 4<<10, 3<<10, 10*ms
			}
			tell(t, p, func(w *world) {
				w.idle = true
				w.runFor(3 * second)
				var writes [2][]*write
				for range 12 {
					for caller := range writes {
						x, _ := w.put(w.holder().process, uint64(1+caller), 0)
						writes[caller] = append(writes[caller], x)
					}
				}
				w.finely("all are applied", func() bool {
					var left [2]int
					for caller := range writes {
						left[caller] = len(slices.DeleteFunc(slices.Clone(writes[caller]), func(x *write) bool { return x.revision != 0 }))
					}
					w.expect(max(left[0], left[1])-min(left[0], left[1]) <= 2, fmt.Sprintf("neither is far ahead, with %v left", left))
					return left == [2]int{}
				})
				w.idle = false
			})
		})
	}
}

func TestAModestCallerDoesNotWaitForABacklogThatAnotherHasFilled(t *testing.T) {
	p := usualPlan(3, 3)
	p.config.BacklogBytes, p.valueBytes, p.requestGap = 1<<20, 32<<10, 25*ms
	tell(t, p, func(w *world) {
		waited := 0
		for _, x := range w.expectModestBeside(4*ms, second, 100*ms) {
			if x.revision == 0 {
				waited++
			}
		}
		w.expect(waited > 0, "the backlog has held up the flood")
	})
}
