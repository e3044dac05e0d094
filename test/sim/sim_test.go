package sim

import (
	"bytes"
	"cmp"
	"flag"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	oneSeed   = flag.Uint64("seed", 0, "replay this seed alone, with a trace")
	firstSeed = flag.Uint64("first", 1, "the first seed to run")
	seedCount = flag.Uint64("seeds", 0, "how many seeds to run (default $CAIRN_SIM_SEEDS, or 10,000, or 200 with -short or -race)")
	failsMax  = flag.Int64("failures", 5, "stop after this many seeds have failed")
	// -messages shows what the nodes told each other. It is off because that buries the rest of a trace. Give it when a seed's trace
	// does not explain its failure. The gain was not measured. journal/63-simulation.md is about the simulation, but does not decide
	// this.
	messages = flag.Bool("messages", false, "trace every message too")
)

// hurried reports whether to do only a little. A run has one goroutine at a time,
// so the race detector has nothing to find, and makes it ten times slower.
func hurried() bool {
	info, ok := debug.ReadBuildInfo()
	return testing.Short() || ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func seedsToRun() uint64 {
	fromEnv, _ := strconv.ParseUint(os.Getenv("CAIRN_SIM_SEEDS"), 10, 64)
	if hurried() {
		return cmp.Or(*seedCount, fromEnv, 200)
	}
	return cmp.Or(*seedCount, fromEnv, 10_000)
}

func TestMain(m *testing.M) {
	// Runs are small and short-lived, so by default the collector would never rest.
	debug.SetGCPercent(500)
	os.Exit(m.Run())
}

func runSeed(seed uint64, trace io.Writer) (*world, error) {
	outages := newDice(seed ^ 1<<61)
	w := drawWorld(seed, trace, func(p *plan) {
		p.drawOutages(outages)
		p.keepLaggards(seed)
	})
	w.drawRollout(newDice(seed + 1<<62))
	w.rollout.OutageLease = pick(outages, 0, 2*w.config.Lease, w.outageLease)
	return w, w.play(swarm)
}

// drawWorld returns a seed's world, in which every node keeps its settings.
func drawWorld(seed uint64, trace io.Writer, adjust func(*plan)) *world {
	d := newDice(seed)
	p := drawPlan(d)
	p.drawValues(newDice(^seed))
	p.checkpoints = seed&withCheckpoints != 0
	adjust(&p)
	w := newWorld(p, d, trace)
	w.messages = *messages
	return w
}

func TestSeeds(t *testing.T) { runSeeds(t, seedsToRun(), runSeed) }

func runSeeds(t *testing.T, seeds uint64, runSeed func(uint64, io.Writer) (*world, error)) {
	if *oneSeed != 0 {
		if _, err := runSeed(*oneSeed, os.Stdout); err != nil {
			t.Fatalf("seed %d: %v", *oneSeed, err)
		}
		return
	}
	var (
		started atomic.Uint64
		failed  atomic.Int64
		workers sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := started.Add(1); n <= seeds && failed.Load() < *failsMax; n = started.Add(1) {
				seed := *firstSeed + n - 1
				if _, err := runSeed(seed, nil); err != nil {
					failed.Add(1)
					t.Errorf("seed %d: %v\nreplay: go test ./test/sim -run %s -seed %[1]d", seed, err, t.Name())
				}
			}
		})
	}
	workers.Wait()
}

func TestASeedReplaysIdentically(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for seed := range uint64(20) {
		var first, second bytes.Buffer
		a, _ := runSeed(seed, &first)
		runSeed(seed, &second)
		if !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d gives two traces", seed)
		}
		b, _ := runSeed(seed, nil)
		if a.events.pushed != b.events.pushed || a.newest().Position() != b.newest().Position() || a.Uint64() != b.Uint64() {
			t.Errorf("seed %d runs differently when it is traced", seed)
		}
	}
}

// Two puts fit within the follower's wait, but not with their announcements. So the wait starts again at each.
func TestAFollowerThatCannotHearItsOnlyOtherVoterDoesNotDeposeIt(t *testing.T) {
	p := usualPlan(2, 3)
	p.config.BucketTimeout, p.bucketLatency, p.requestGap = second, 350*ms, 25*ms
	tell(t, p, func(w *world) {
		epoch, heal := w.head.Epoch, deafness(w, w.follower())
		w.runFor(5 * second)
		w.expect(w.head.Epoch == epoch, "the leader stays")
		heal()
	})
}
