package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// hideLastChunks has a leader confirm that many chunks through the bucket while the others are away, and die. Its record is
// deleted and the head is put back, so the bucket is as if it had uploaded them and named none.
func (w *world) hideLastChunks(count int, away fault) (back func()) {
	leader := w.holder()
	w.idle = true
	w.runFor(6 * second)
	w.afterRenewal()
	w.runFor(200 * ms)
	last := w.head.Head
	backs := []func(){w.isolate(leader)}
	for _, n := range w.others(leader) {
		backs = append(backs, away(w, n))
	}
	w.idle = false
	w.finely("the chunks are named", func() bool { return len(w.head.Chunks) >= len(last.Chunks)+count })
	w.idle = true
	leader.kill()
	w.runFor(second)
	w.expect(w.head.Index == last.Index && w.head.InlineBytes() == 0, "no index has been made, and each chunk has its object")
	w.expect(w.objects.Delete(context.Background(), objname.Node(last.Cluster, leader.name)) == nil, "a record can be deleted")
	w.replaceHead(head.Version{Head: last})
	w.forked = true
	return func() {
		for _, back := range backs {
			back()
		}
		limit := 3 * w.config.Lease
		if speed := leader.downlink.bytesPerSecond; speed > 0 {
			// The winner needs the chunks, and the head before its bid and after it. Its link may carry nothing else.
			limit = time.Duration(w.tailBytes()+2*int64(len(w.head.Encode()))) * second / time.Duration(speed)
		}
		leader.wipeDisk()
		leader.start()
		w.idle = false
		w.runFor(second)
		w.awaitService(limit, w.others(leader)...)
	}
}

// tailBytes returns the size of the chunks that the head does not name.
func (w *world) tailBytes() (bytes int64) {
	_, chunks, err := w.auditor().TraceTail(context.Background(), &w.head.Head, w.head.Tip.Index)
	w.expect(err == nil && len(chunks) > 0, "a chunk is not named")
	for _, c := range chunks {
		bytes += c.Bytes
	}
	return bytes
}

func tailPlan() plan {
	p := rollbackPlan(3)
	p.policy.IndexChunks = 1000
	return p
}

func TestNodesThatWereAwayInheritTheChunksThatAnOlderHeadDoesNotName(t *testing.T) {
	t.Parallel()
	for i, away := range []fault{pause, cutOff, kill} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			tell(t, tailPlan(), func(w *world) {
				back := w.hideLastChunks(3, away)
				back()
				w.runFor(3 * second)
			})
		})
	}
}

func TestAThrottledWinnerInheritsTheChunksThatTheHeadDoesNotName(t *testing.T) {
	tell(t, tailPlan(), func(w *world) {
		back := w.hideLastChunks(3, cutOff)
		w.readsPerSecond = 5
		back()
	})
}

// A winner that gave way would leave the next one to begin again.
func TestATakeoverEndsHoweverLongTheChunksTakeToRead(t *testing.T) {
	t.Parallel()
	for name, hinder := range map[string]func(*world){
		"slow replies": func(w *world) { w.bucketLatency = 500 * ms },
		"throttled":    func(w *world) { w.readsPerSecond = 3 },
		"slow link": func(w *world) {
			for _, n := range w.nodes {
				n.downlink.bytesPerSecond = 10 << 10
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := tailPlan()
			p.config.ChunkBytes, p.valueBytes, p.requestGap = 4<<10, 4<<10, 10*ms
			tell(t, p, func(w *world) {
				back := w.hideLastChunks(48, cutOff)
				hinder(w)
				back()
			})
		})
	}
}

// One chunk takes longer than a read may be silent, or its first byte takes nearly as long as the bucket allows.
func TestAWinnerWaitsForAChunkThatIsOnlySlow(t *testing.T) {
	t.Parallel()
	for name, hinder := range map[string]func(n *node, chunkBytes int64){
		"slow link": func(n *node, chunkBytes int64) { n.downlink.bytesPerSecond = chunkBytes / 25 },
		"late":      func(n *node, _ int64) { n.weather.lateChunks = requestTimeout - second },
	} {
		t.Run(name, func(t *testing.T) {
			p := tailPlan()
			p.valueBytes = 64 << 10
			tell(t, p, func(w *world) {
				back := w.hideLastChunks(1, cutOff)
				bytes := w.tailBytes()
				for _, n := range w.nodes {
					w.after(ms, func() { hinder(n, bytes) }) // since back clears the weather
				}
				back()
				w.clearWeather()
			})
		})
	}
}

func TestAWinnerWhoseReadsOfChunksHangGivesWay(t *testing.T) { hangWinnersReads(t, false) }

// Each attempt brings the same bytes again.
func TestAWinnerWhoseReadsOfChunksStopHalfwayGivesWay(t *testing.T) { hangWinnersReads(t, true) }

func hangWinnersReads(t *testing.T, halfway bool) {
	tell(t, tailPlan(), func(w *world) {
		old := w.holder()
		back := w.hideLastChunks(3, cutOff)
		var hinderWinner func()
		hinderWinner = func() {
			winner := w.holder()
			if winner == nil || winner == old {
				w.after(ms, hinderWinner)
				return
			}
			winner.weather.ignoresChunks, winner.weather.beginsChunks = true, halfway
			w.after(2*w.config.Lease, func() {
				w.expect(w.holder() != winner, "the winner has given way")
				winner.weather.ignoresChunks = false
			})
		}
		hinderWinner()
		back()
	})
}

// The second winner dies before it has looked. To its followers, it has made those chunks itself.
func TestASecondWinnersSuccessorInheritsTheFirstOnesChunks(t *testing.T) {
	p := usualPlan(7, 7)
	p.bucketLatency, p.requestGap, p.policy.IndexChunks = 20*ms, 50*ms, 1000
	tell(t, p, func(w *world) {
		old := w.holder()
		w.idle = true
		w.runFor(6 * second)
		w.afterRenewal()
		last := w.head
		old.kill()
		rest := w.others(old)
		late, _ := w.holdUpABid(8*second, rest)
		cutOff(w, late)
		w.finely("another has won", func() bool { return w.holder() != old })
		first := w.holder()
		w.expect(first != late, "the bid is held up")
		w.isolate(first)
		rest = slices.DeleteFunc(rest, func(n *node) bool { return n == first || n == late })
		for _, n := range rest {
			cutOff(w, n)
		}
		w.awaitService(3*second, first)
		first.kill()
		w.runFor(100 * ms)
		w.erase(last.Head, late, objname.NodesPrefix)
		w.replaceHead(last)
		w.forked = true
		w.until("the bid has landed", func() bool { return w.holder() == late })
		w.clearWeather()
		late.weather.refusesLists = true
		w.until("it is followed", func() bool { return rest[0].process.replica.Route().Leader == late.name })
		w.runFor(200 * ms)
		late.kill()
		w.awaitService(w.config.Lease, rest...)
	})
}
