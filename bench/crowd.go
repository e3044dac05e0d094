package main

import (
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/workload"
)

// A crowd is the storm on servers that someone else breaks: after a takeover, more watchers connect at once and replay history.
type crowd struct {
	step, every int
	revisions   int64
}

func (c *crowd) addFlags(f *pflag.FlagSet) {
	f.IntVar(&c.step, "storm-step", 0, "after the first takeover in this rate of --then, counted from 1, have more watchers replay history; 0 is never")
	f.IntVar(&c.every, "storm-every", 1, "the storm has a copy of one in so many of the watchers")
	f.Int64Var(&c.revisions, "storm-revisions", workload.PeakRate*3600, "how far back the storm's watchers start, at most")
}

// gather prepares the watchers, none of which starts before the revision oldest.
func (c crowd) gather(g *load.Generator, oldest int64) *load.Audience {
	var watches []workload.Watch
	for some := range slices.Chunk(g.Fleet.Watches(), c.every) {
		watches = append(watches, some[0])
	}
	random, newest := rand.New(rand.NewPCG(g.Seed, 1)), g.Revision()
	span := min(c.revisions, newest-oldest) + 1
	log.Printf("  the storm has %d watchers, from up to %d revisions back", len(watches), span-1)
	return g.NewAudience(watches, 1+g.Fleet.Connections()/c.every, func() int64 { return newest + 1 - random.Int64N(span) })
}

// replayAfterTakeover returns a wait for the replay, which may outlast the step.
func replayAfterTakeover(g *load.Generator, watchers *load.Audience) (wait func() error) {
	term := g.Term()
	var replay errgroup.Group
	replay.Go(func() error {
		if err := g.AwaitTermAfter(term); err != nil {
			return err
		}
		watchers.Join()
		took, err := watchers.CatchUp()
		log.Printf("  the storm has caught up: %v", took)
		g.Note("storm", watchers.Joined(), watchers.Joined()+time.Duration(took.Max*float64(time.Millisecond)), 0)
		return err
	})
	return replay.Wait
}
