package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/bench/internal/floor"
	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/system"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	floorTime = 2 * time.Second
	idleTime  = 20 * time.Second
	burstTime = 10 * time.Second
	// The kill's figure is for the writes due in killWindow after it.
	killLeadIn = 5 * time.Second
	killWindow = 10 * time.Second

	// The search for the most writes a second raises the rate by rampFactor until
	// a step's p99 passes sustainedP99, then halves the interval a few times.
	rampFactor     = 1.5
	rampBisections = 2
	sustainedP99   = 500 // ms
)

var allRows = []string{"idle", "steady", "burst", "most", "kill"}

// A run is one system's turn, on fresh data. Rows that were left out are empty.
type run struct {
	System      string        `json:"system"`
	Error       string        `json:"error,omitempty"`
	LoadSeconds float64       `json:"load_seconds"`
	Idle        *system.Usage `json:"idle,omitempty"`
	Steady      *stretch      `json:"steady,omitempty"`
	Usage       system.Usage  `json:"usage"` // during Steady
	// Burst is the ordinary load during the burst, and Contended the burst's own transactions.
	Burst     load.Summary `json:"burst,omitzero"`
	Contended load.Latency `json:"contended,omitzero"`
	Ramp      []rampStep   `json:"ramp,omitempty"`
	Kill      *stretch     `json:"kill,omitempty"`
}

type rampStep struct {
	Offered float64 `json:"offered_per_second"`
	load.Summary
	Usage system.Usage `json:"usage"`
}

func (s rampStep) sustained() bool { return s.LastWatcher.P99 <= sustainedP99 }

type diskFloors struct {
	Append               load.Latency `json:"synced_replicated_append"`
	SyncedBytesPerSecond float64      `json:"synced_bytes_per_second"`
}

type comparison struct {
	options
	systems, rows  []string
	rounds         int
	duration, step time.Duration
	rateMax        float64
}

func compareCommand() *cobra.Command {
	var c comparison
	cmd := c.command("compare", "Run Cairn, etcd and the floor in turn, and print them side by side", c.compare)
	c.addSystemFlags(cmd)
	f := cmd.Flags()
	f.StringSliceVar(&c.systems, "systems", []string{system.Cairn, system.Etcd, system.Relay}, "what to run")
	f.StringSliceVar(&c.rows, "rows", allRows, "what to measure, besides the loading")
	f.IntVar(&c.rounds, "rounds", 1, "turns for each system; the table has medians")
	f.DurationVar(&c.duration, "duration", 30*time.Second, "length of the steady measurement")
	f.DurationVar(&c.step, "step", 8*time.Second, "length of each step in the search for the most writes a second")
	f.Float64Var(&c.rateMax, "max-rate", 150_000, "where that search stops")
	return cmd
}

func (c *comparison) compare(ctx context.Context) (err error) {
	if err := errors.Join(checkChoices("rows", c.rows, allRows),
		checkChoices("systems", c.systems, []string{system.Cairn, system.Etcd, system.Relay})); err != nil {
		return err
	}
	log.Print("measuring the disk")
	floors := new(diskFloors)
	if floors.Append, err = floor.ReplicatedAppend(ctx, c.system.Dir, floorTime); err != nil {
		return err
	}
	if floors.SyncedBytesPerSecond, err = floor.SyncedThroughput(c.system.Dir, floorTime); err != nil {
		return err
	}
	c.report.Floors = floors

	// One system's failure leaves the others' turns, and its own earlier rows, standing.
	var failures []error
	for turn := 0; turn < c.rounds*len(c.systems) && ctx.Err() == nil; turn++ {
		r := &run{System: c.systems[turn%len(c.systems)]}
		c.report.Runs = append(c.report.Runs, r)
		writes := c.rate * (c.warmUp + c.duration + burstTime + killLeadIn + killWindow).Seconds()
		if err := c.withSystem(ctx, r.System, writes, func(s *system.System) error { return c.measure(ctx, s, r) }); err != nil {
			r.Error = err.Error()
			log.Printf("  %s FAILED: %v", r.System, err)
			failures = append(failures, fmt.Errorf("%s: %w", r.System, err))
		}
	}
	c.print()
	if err := errors.Join(append(failures, ctx.Err())...); err != nil {
		return err
	}
	c.printHeadline()
	return nil
}

func (c *comparison) wants(row string) bool { return slices.Contains(c.rows, row) }

func (c *comparison) measure(ctx context.Context, s *system.System, r *run) error {
	if c.wants("idle") && s.Cluster != nil {
		log.Printf("  idle for %v, once as long again has passed for the start's requests to die down", idleTime)
		if err := wait.Sleep(ctx, idleTime); err != nil {
			return err
		}
		usage, err := s.Measure(ctx, func() error { return wait.Sleep(ctx, idleTime) })
		if err != nil {
			return err
		}
		r.Idle = &usage
	}
	return c.withGenerator(ctx, s.Endpoints, func(g *load.Generator, loading time.Duration) error {
		r.LoadSeconds = loading.Seconds()
		log.Printf("  loaded in %.1f s", r.LoadSeconds)
		t := trial{c, s, g, r}
		err := c.attach(g, g.Fleet.Watches(), g.Fleet.Connections())
		if err == nil && c.wants("steady") {
			err = t.steady(ctx)
		}
		if err == nil && c.wants("burst") {
			err = t.burst()
		}
		if err == nil && c.wants("most") {
			err = t.ramp(ctx)
		}
		if err == nil && c.wants("kill") && len(s.Processes) > 1 {
			t.result.Kill, err = killLeader(t.servers, t.generator, t.rate)
		}
		return err
	})
}

// A trial is a run in progress, with its keys loaded and its watchers attached.
type trial struct {
	*comparison
	servers   *system.System
	generator *load.Generator
	result    *run
}

func (t trial) play(ctx context.Context, rate float64, d time.Duration) (record *load.Record, usage system.Usage, err error) {
	usage, err = t.servers.Measure(ctx, func() (err error) {
		record, err = t.generator.Run(rate, load.For(d))
		return err
	})
	return record, usage, err
}

func (t trial) steady(ctx context.Context) error {
	log.Printf("  steady: %.0f writes a second for %v", t.rate, t.duration)
	record, usage, err := t.play(ctx, t.rate, t.duration)
	if err != nil {
		return err
	}
	t.result.Steady, t.result.Usage = newStretch(record, record.From, record.To), usage
	log.Printf("  steady: last watcher %v; %.1f cores", t.result.Steady.LastWatcher, usage.Cores)
	return nil
}

func (t trial) burst() error {
	log.Printf("  burst: contended transactions and big lists for %v", burstTime)
	record, err := t.generator.Run(t.rate, func(ctx context.Context) (err error) {
		t.result.Contended, err = t.generator.Burst(ctx, burstTime)
		return err
	})
	if err != nil {
		return err
	}
	t.result.Burst = record.Summary()
	log.Printf("  burst: confirm %v", t.result.Burst.Confirm)
	return nil
}

func (t trial) ramp(ctx context.Context) error {
	good, bad := 0.0, math.Inf(1)
	for rate, bisections := t.rate, 0; bisections <= rampBisections && good < t.rateMax; {
		// A fast system writes more than can be foreseen, so ask at each step.
		if err := t.checkDisk(t.servers.Name, 0, rate*t.step.Seconds()); err != nil {
			return err
		}
		record, usage, err := t.play(ctx, rate, t.step)
		if err != nil {
			return err
		}
		step := rampStep{rate, record.Summary(), usage}
		t.result.Ramp = append(t.result.Ramp, step)
		log.Printf("  most: offered %.0f, confirmed %.0f a second; last watcher p99 %.1f ms, lag p99 %.1f ms; %.1f cores, generator %.1f",
			rate, step.Rate, step.LastWatcher.P99, step.Lag.P99, usage.Cores, usage.GeneratorCores)
		if step.sustained() {
			good = rate
		} else {
			bad = rate
		}
		if rate = min(good*rampFactor, t.rateMax); !math.IsInf(bad, 1) {
			rate = (good + bad) / 2
			bisections++
		}
	}
	return nil
}

// killLeader measures the writes that are due after the leader is killed.
func killLeader(s *system.System, g *load.Generator, rate float64) (*stretch, error) {
	log.Printf("  kill: the leader, after %v", killLeadIn)
	var killed time.Duration
	record, err := g.Run(rate, func(ctx context.Context) error {
		if err := wait.Sleep(ctx, killLeadIn); err != nil {
			return err
		}
		leader, err := s.Leader(ctx)
		if err != nil {
			return err
		}
		killed = g.Now()
		s.Processes[leader].Kill()
		return wait.Sleep(ctx, killed+killWindow-g.Now())
	})
	if err != nil {
		return nil, err
	}
	after := newStretch(record, killed, killed+killWindow)
	log.Printf("  kill: last watcher %v; longest gap %.0f ms", after.LastWatcher, after.LongestGap)
	return after, nil
}
