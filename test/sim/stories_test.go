package sim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// tellings is how many seeds each story is told with. They vary only latencies
// and requests. Times here are simulated, and so the same on every machine.
var tellings = flag.Uint64("tellings", 10, "how many seeds each story is told with")

var (
	storyFailed atomic.Bool
	told        sync.Map // the names of the top-level tests that have told a story
)

// tell starts a cluster under load, runs the story, and requires health after it.
func tell(t *testing.T, p plan, story func(w *world)) { tellTimes(t, *tellings, p, story) }

func tellTimes(t *testing.T, times uint64, p plan, story func(w *world)) {
	test, _, isVariant := strings.Cut(t.Name(), "/")
	if _, again := told.LoadOrStore(test, true); again && isVariant && testing.Short() {
		t.Skip("a short run tells one variant of each story")
	}
	t.Parallel()
	var gaps []time.Duration
	if storyFailed.Load() && flag.Lookup("test.failfast").Value.String() == "true" {
		t.Skip("another story has failed") // by itself the flag stops no parallel test
	}
	for seed := uint64(1); seed <= times && (seed == 1 || !hurried()); seed++ {
		var trace io.Writer
		if seed == *oneSeed {
			trace = os.Stdout
		}
		w := newWorld(p, newDice(seed), trace)
		w.messages = *messages
		err := w.play(func(w *world) {
			w.startClients()
			for _, n := range w.nodes {
				n.start()
			}
			w.awaitHealth()
			w.runFor(w.about(2 * second))
			w.longestGap = 0
			story(w)
			gaps = append(gaps, w.longestGap.Round(ms))
			if !w.forked {
				w.awaitHealth()
				w.checkBucket()
			}
		})
		if err != nil {
			storyFailed.Store(true)
			t.Fatalf("%v\nreplay: go test ./test/sim -run %s -seed %d", err, t.Name(), seed)
		}
	}
	slices.Sort(gaps)
	t.Logf("longest gap between confirmed writes: median %v, worst %v", gaps[len(gaps)/2], gaps[len(gaps)-1])
}

// tellAtTwoPaces tells a story once more with a leader whose puts are slow. A quick one
// may drop a voter while that still tries the bucket, and so hide a needless takeover.
func tellAtTwoPaces(t *testing.T, p plan, story func(w *world)) {
	t.Parallel()
	for _, slower := range []time.Duration{0, 600 * ms} {
		t.Run(fmt.Sprint("slower by ", slower), func(t *testing.T) {
			tell(t, p, func(w *world) {
				w.holder().weather.slowWrites = slower
				story(w)
				w.clearWeather()
			})
		})
	}
}

// timeToAnnounce is the longest that a leader needs before it goes by a head: a put of its record, and then a read.
func (w *world) timeToAnnounce() time.Duration { return 2 * (w.bucketLatency * 3 / 2) }

// expectFailover is expectGap, but for the time that the winner takes to announce itself, which has a limit of its own.
func (w *world) expectFailover(d, limit time.Duration) {
	var announcing time.Duration
	for end, epoch := w.now+d, w.head.Epoch; w.now < end; w.runFor(ms) {
		if p := w.holder().process; w.head.Epoch > epoch && p.replica.Route().Leader == p.self.Name && !p.replica.Status().Leading {
			announcing += ms
		}
	}
	w.expect(announcing <= w.timeToAnnounce(), "the winner serves after one put and one read")
	w.expectGap(0, limit+announcing)
}

// expectGap runs for d, and fails if writes have stopped for longer than limit.
func (w *world) expectGap(d, limit time.Duration) {
	w.runFor(d)
	if gap := max(w.longestGap, w.now-w.confirmedAt); gap > limit {
		w.fail("no write was confirmed for %v, over %v", gap, limit)
	}
}

func (w *world) expect(holds bool, claim string) {
	if !holds {
		w.fail("not so: %s%s", claim, w.describe())
	}
}

func (w *world) follower() *node { return w.others(w.holder())[0] }

func TestAKilledLeaderIsReplacedInOnePut(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old := w.holder()
		old.kill()
		w.expectFailover(3*second, 400*ms)
		w.expectGap(0, 400*ms) // even with the announcement
		old.start()
	})
}

func TestAVoterTakesOverRatherThanALearner(t *testing.T) {
	tell(t, usualPlan(7, 3), func(w *world) {
		w.afterRenewal()
		old := w.holder()
		voters := w.head.Voters
		old.kill()
		w.expectGap(3*second, 400*ms)
		w.expect(voters.Names(w.holder().name), "one of the voters leads")
		old.start()
	})
}

func TestAPausedLeaderWakesDeposed(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old := w.holder()
		old.process.pause()
		w.expectGap(20*second, second)
		epoch := w.head.Epoch
		old.process.resume() // with 20 seconds of requests waiting
		w.expectGap(3*second, second)
		w.expect(w.head.Epoch == epoch && w.holder() != old, "the successor stays")
	})
}

func TestALeaderCutOffFromEverythingIsReplaced(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		heal := exile(w, w.holder())
		w.expectGap(5*second, second)
		heal()
	})
}

func TestALeaderCutFromItsFollowersGivesWay(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old := w.holder()
		heal := w.isolate(old)
		w.awaitService(2500*ms, w.others(old)...)
		heal()
	})
}

func TestALeaderThatCannotBeHeardGivesWay(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	p := usualPlan(3, 1)
	p.datagrams, p.bucketLatency, p.diskLatency = true, 10*ms, 100*ms
	tell(t, p, func(w *world) {
		old := w.holder()
		heal := muteness(w, old)
		w.awaitService(5*second, w.others(old)...)
		heal()
	})
}

func TestAFollowerThatCannotHearDoesNotWinItsVoteBack(t *testing.T) {
	p := usualPlan(2, 3)
	p.datagrams, p.bucketLatency = true, 10*ms
	tell(t, p, func(w *world) {
		epoch := w.head.Epoch
		w.idle = true
		w.runFor(2 * second)
		deaf, dropped := w.follower(), false
		heal := deafness(w, deaf)
		staysOutFor := func(d time.Duration) {
			for end := w.now + d; w.now < end; w.runFor(w.tick) {
				votes := w.head.Voters.Names(deaf.name)
				w.expect(!dropped || !votes, "the deaf node does not vote again")
				dropped = !votes
			}
		}
		staysOutFor(3 * w.config.BucketTimeout)
		w.expect(dropped, "it has lost its vote")
		w.awaitService(second, w.holder()) // which gives it a write to restore from the bucket, and so news to acknowledge
		staysOutFor(2 * w.config.BucketTimeout)
		w.expect(w.head.Epoch == epoch, "the leader stays")
		heal()
	})
}

func TestALeaderCutFromTheBucketHandsOver(t *testing.T) { tellOfAHandOver(t, (*world).expectFailover) }

func TestAHandOverIsAsQuickAsBeforeWinnersAnnouncedThemselves(t *testing.T) {
	tellOfAHandOver(t, (*world).expectGap)
}

func tellOfAHandOver(t *testing.T, expectGap func(w *world, d, limit time.Duration)) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old := w.holder()
		heal := old.cutFromBucket()
		expectGap(w, 20*second, 400*ms)
		w.expect(w.holder() != old, "another node leads")
		heal()
	})
}

func TestALeaderThatGaveWayCanBeHandedTheLeaseAgain(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old := w.holder()
		heal := old.cutFromBucket()
		w.until("it has given way", func() bool { return w.holder() != old })
		heal()
		w.runFor(w.config.BucketTimeout)
		w.longestGap = 0
		handOver(w, old)
		w.expectGap(2*second, 400*ms)
		w.expect(w.holder() == old, "it leads again")
	})
}

func TestNobodyWaitsForASuccessorThatIsDead(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		successor := w.follower()
		handOver(w, successor)
		successor.kill()
		w.expectGap(4*second, second)
		successor.start()
	})
}

func TestNobodyWaitsForASuccessorThatIsDeadThoughItLivedToBeNamed(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		old, successor := w.holder(), w.follower()
		successor.weather.refusesPuts = true
		handOver(w, successor)
		w.finely("the leader has stepped down", func() bool { return old.process.replica.Route().Leader == "" })
		successor.kill()
		w.expectGap(4*second, second)
		w.clearWeather()
		successor.start()
	})
}

func TestAFollowersTroubleCostsNothing(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		epoch := w.head.Epoch
		for _, strike := range []fault{kill, powerLoss, pause, isolation, deafness, muteness, exile, failingDisk, cleanStop} {
			end := strike(w, w.follower())
			w.runFor(2 * second)
			end()
			w.awaitHealth()
		}
		w.expectGap(0, 150*ms) // the clients alone leave such gaps
		w.expect(w.head.Epoch == epoch, "the leader stays")
	})
}

func TestASlowBucketDelaysNoWrite(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		epoch := w.head.Epoch
		for _, n := range w.nodes {
			n.weather.slowWrites = 2 * second
		}
		w.expectGap(20*second, 150*ms)
		w.expect(w.head.Epoch == epoch, "the lease holds")

		old := w.holder()
		w.expect(w.head.Tip.Index < w.shown, "confirmed writes are not flushed yet")
		old.losePower()
		old.wipeDisk()
		w.expectGap(10*second, 2*3*second+second) // two puts at their slowest, which is three at their usual speed
		w.clearWeather()
		old.start()
	})
}

func TestWithoutTheBucketWritesStopAndReadsGoOn(t *testing.T) {
	p := usualPlan(3, 3)
	p.outageLease = 0
	tell(t, p, func(w *world) {
		heal := bucketOutage(w, nil)
		w.runFor(w.config.Lease + second)
		shown, reads := w.shown, 0
		for _, p := range w.processes() {
			p.read(second, func() { reads++ })
		}
		w.runFor(2 * second)
		w.expect(w.shown == shown && reads == 3, "nothing commits, and every node answers a read")
		heal()
		w.awaitService(5*second, w.nodes...)
	})
}

func TestAHungUploadDoesNotStallFlushing(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		w.holder().delayed = delayedPut{"chunks/", time.Minute}
		w.runFor(2 * second)
		shown := w.shown
		w.runFor(w.config.BucketTimeout + second)
		w.expect(w.head.Tip.Index >= shown, "flushing has gone on")
	})
}

func TestWritesConfirmedInsideTheHeadOutliveTheOnlyNode(t *testing.T) {
	p := usualPlan(1, 1)
	p.requestGap = 100 * ms
	tell(t, p, func(w *world) {
		for deadline := w.now + 5*second; w.head.InlineBytes() == 0; w.runFor(10 * ms) {
			w.expect(w.now < deadline, "the head carries a chunk")
		}
		n := w.holder()
		n.kill()
		n.wipeDisk()
		n.start()
	})
}

func TestARecordOverwrittenByALatePutIsRepaired(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		n := w.follower()
		n.kill()
		n.delayed, n.delayedBlindly = delayedPut{"nodes/", 2 * second}, true
		n.start()
		w.runFor(second)
		n.kill()
		heal := w.isolate(n)
		n.start()
		w.runFor(2 * second)
		w.expect(n.record != n.process.self, "the record is the dead process's")
		heal()
	})
}

func TestARecordOverwrittenLongAfterTheStartIsRepairedToo(t *testing.T) {
	t.Run("a voter's", func(t *testing.T) { overwriteRecordLate(t, 3, 140*second) })
	// A voter that has lost the leader writes its record anyway, as a trial of the bucket.
	t.Run("a learner's", func(t *testing.T) { overwriteRecordLate(t, 4, 110*second) })
}

func overwriteRecordLate(t *testing.T, nodes int, late time.Duration) {
	tell(t, usualPlan(nodes, 3), func(w *world) {
		n := w.follower()
		if i := slices.IndexFunc(w.nodes, func(n *node) bool { return !w.head.Voters.Names(n.name) }); i >= 0 {
			n = w.nodes[i]
		}
		w.idle = true
		n.kill()
		// As when a second process is given the name, well between two of the
		// first one's refreshes: they come after about 100 and 160 seconds.
		n.delayed, n.delayedBlindly = delayedPut{"nodes/", late}, true
		n.start()
		w.runFor(second)
		n.kill()
		n.start()
		w.runFor(late + second)
		w.expect(n.record != n.process.self, "the record is another process's")
		for _, other := range w.others(n) { // so that they have to read it
			other.kill()
			other.start()
		}
		w.idle = false
		w.runFor(second) // only a process that has started can be asked
		w.awaitService(w.config.Lease+4*second, w.nodes...)
	})
}

// A process that starts trusts no peer whose key it cannot find in the bucket.
func TestALeaderThatHasRunForLongMendsItsRecordWithinAMinute(t *testing.T) {
	p := usualPlan(3, 3)
	p.tick = 40 * ms
	tell(t, p, func(w *world) {
		leader, n := w.holder(), w.follower()
		w.idle = true
		w.runFor(220 * second)
		leader.record = head.Member{}
		n.kill()
		n.start()
		w.runFor(61 * second)
		w.expect(n.process.replica.Status().Ready, "the follower has joined")
		w.idle = false
	})
}

func TestAClusterShrinksToOneNodeAndGrowsBack(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		for _, voters := range []int{2, 0} {
			w.holder().losePower()
			w.runFor(10 * second)
			w.expect(len(w.head.Voters) == voters && w.now-w.confirmedAt < second, "the rest go on")
		}
		for _, n := range w.nodes {
			n.start()
		}
	})
}

func TestOfTwoVotersAFollowerWaitsJustLongEnoughToLearnThatItIsTheOneCutOff(t *testing.T) {
	tellOfTwoVoters(t, 2) // for the win, and for the head without voters
}

func TestOfTwoVotersAFailoverIsAsQuickAsBeforeWinnersAnnouncedThemselves(t *testing.T) {
	tellOfTwoVoters(t, 0)
}

func tellOfTwoVoters(t *testing.T, announcements time.Duration) {
	tell(t, usualPlan(2, 3), func(w *world) {
		epoch, heal := w.head.Epoch, w.isolate(w.follower())
		w.runFor(10 * second)
		w.expect(w.head.Epoch == epoch, "a live leader stays")
		heal()
		w.awaitHealth()
		old := w.holder()
		w.longestGap = 0
		old.losePower()
		w.expectGap(6*second, 4500*ms+announcements*w.timeToAnnounce())
		old.start()
	})
}

func TestAllLosePowerAndNothingIsLost(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		for _, n := range w.nodes {
			n.losePower()
		}
		w.nodes[0].wipeDisk()
		w.nodes[0].start()
		w.nodes[1].start()
		epoch := w.head.Epoch
		w.runFor(2 * w.config.Lease)
		w.expect(w.head.Epoch == epoch, "they wait for the last disk")
		w.nodes[2].start()
		w.runFor(second)
		w.awaitService(2*second, w.nodes...)
	})
}

func TestARollingRestartBarelyShows(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		for _, n := range w.nodes {
			p := n.process
			n.stop(n.start)
			w.awaitHealth()
			w.expect(p.replica.Left(), "it left cleanly")
		}
		w.expectGap(0, 400*ms)
	})
}

func TestAStoppedClusterRestartsFromTheBucketAlone(t *testing.T) {
	tell(t, usualPlan(3, 3), func(w *world) {
		stopAll(w)
		for _, n := range w.nodes {
			n.wipeDisk()
			n.start()
		}
		w.runFor(second)
		w.awaitService(2*second, w.nodes...)
	})
}

// A chunk that is too large to upload in time would stop the flush for good.
func TestSmallWritesOverLargeValuesMakeNoHugeChunk(t *testing.T) {
	p := usualPlan(3, 3)
	p.config.ChunkBytes, p.requestGap = 32<<10, 25*ms
	tell(t, p, func(w *world) {
		w.valueBytes = 24 << 10
		w.runFor(2 * second)
		w.valueBytes = 8
		w.runFor(2 * second)
	})
}

// It leads and votes because it started first. The cluster must never be a voter short meanwhile.
func TestALeaderThatIsTooSmallGivesUpTheLeaseAndThenItsVote(t *testing.T) {
	tell(t, usualPlan(4, 3), func(w *world) {
		small := w.holder().process.self
		setTooSmall := func(f func(head.Member) bool) {
			for _, n := range w.nodes {
				n.process.replica.TooSmall = f
			}
		}
		setTooSmall(func(m head.Member) bool { return m == small })
		for end := w.now + w.config.Lease; w.head.Voters.Contains(small); w.runFor(10 * ms) {
			w.expect(w.now < end, "it loses its vote")
			w.expect(len(w.head.Voters) == 3, "there are three voters throughout")
		}
		w.expect(w.head.Holder != small && len(w.head.Voters) == 3, "three others vote, and one of them leads")
		w.expectGap(second, second)
		setTooSmall(nil)
	})
}
