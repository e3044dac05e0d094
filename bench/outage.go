package main

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/system"
	"github.com/cairn-kv/cairn/bench/internal/workload"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
)

const (
	// outageStages is into how many stretches the outage is cut, to show that nothing grows but the disks' use.
	outageStages = 5
	// drainedWithin is how far the bucket may be behind when the backlog counts as drained. It is a little
	// more than the usual delay of a flush.
	drainedWithin = 3 * time.Second
)

type outageResult struct {
	Stages []outageStage `json:"stages"`
	// These two go back to the start of the outage, at its end.
	LoneWatcherSeconds float64 `json:"lone_watcher_seconds"`
	OldReadSeconds     float64 `json:"old_read_seconds"`
	Takeovers          int64   `json:"takeovers"`
}

type outageStage struct {
	Name    string       `json:"name"`
	Seconds float64      `json:"seconds"`
	Load    *stretch     `json:"load"`
	Usage   system.Usage `json:"usage"`
}

type outage struct {
	options
	duration, calm time.Duration
	kind           string

	servers   *system.System
	generator *load.Generator
	result    outageResult
}

func outageCommand() *cobra.Command {
	var o outage
	cmd := o.command("outage", "Keep writing while the bucket is down, and then while the backlog drains", o.run)
	o.addSystemFlags(cmd)
	cmd.Flags().DurationVar(&o.duration, "duration", 10*time.Minute, "how long the bucket is down")
	cmd.Flags().DurationVar(&o.calm, "calm", time.Minute, "how long to measure before the outage")
	cmd.Flags().StringVar(&o.kind, "kind", string(emulator.OutageErrors), "how the bucket is down: errors or silence")
	return cmd
}

func (o *outage) run(ctx context.Context) error {
	if err := checkChoices("kind", []string{o.kind}, []string{string(emulator.OutageErrors), string(emulator.OutageSilence)}); err != nil {
		return err
	}
	o.report.Outage = &o.result
	// Each node's disk holds the outage's writes too.
	writes := o.rate * (o.calm.Seconds() + o.duration.Seconds()*float64(1+o.system.Nodes))
	return o.withSystem(ctx, system.Cairn, writes, func(servers *system.System) error {
		return o.withGenerator(ctx, servers.Endpoints, func(g *load.Generator, _ time.Duration) error {
			o.servers, o.generator = servers, g
			if err := o.attach(g, g.Fleet.Watches(), g.Fleet.Connections()); err != nil {
				return err
			}
			before := g.Takeovers()
			if err := o.play(ctx); err != nil {
				return err
			}
			o.result.Takeovers = g.Takeovers() - before
			o.result.print()
			return nil
		})
	})
}

func (o *outage) play(ctx context.Context) error {
	bucket := o.servers.Cluster.Emulator()
	usual, err := bucket.Settings(ctx)
	if err != nil {
		return err
	}
	if err := o.measure(ctx, "before", load.For(o.calm)); err != nil {
		return err
	}
	down, first := usual, o.generator.Revision()
	down.Outage = emulator.Outage(o.kind)
	if err := bucket.Set(ctx, down); err != nil {
		return err
	}
	for i := range time.Duration(outageStages) {
		if err := o.measure(ctx, fmt.Sprint("down, until ", o.duration*(i+1)/outageStages), load.For(o.duration/outageStages)); err != nil {
			return err
		}
	}
	if err := o.measure(ctx, "down, reading back", func(ctx context.Context) error { return o.readBack(ctx, first) }); err != nil {
		return err
	}
	if err := bucket.Set(ctx, usual); err != nil {
		return err
	}
	return o.measure(ctx, "draining", o.awaitDrained)
}

// measure plays the load while during runs.
func (o *outage) measure(ctx context.Context, name string, during func(context.Context) error) error {
	var record *load.Record
	usage, err := o.servers.Measure(ctx, func() (err error) {
		record, err = o.generator.Run(o.rate, during)
		return err
	})
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	s := outageStage{name, (record.To - record.From).Seconds(), newStretch(record, record.From, record.To), usage}
	o.result.Stages = append(o.result.Stages, s)
	log.Printf("  %v", s.cells())
	return nil
}

// readBack watches one machine from a revision, and reads another's keys at it. The revision is from the
// start of the outage, so the bucket has none of what they need.
func (o *outage) readBack(ctx context.Context, revision int64) error {
	g := o.generator
	machines := g.Fleet.Machines()
	lone := g.NewAudience([]workload.Watch{{Span: machines[len(machines)/2]}}, 1, func() int64 { return revision + 1 })
	lone.Join()
	took, err := lone.CatchUp()
	if err != nil {
		return err
	}
	began := time.Now()
	err = g.List(ctx, machines[0], revision, 0)
	o.result.LoneWatcherSeconds, o.result.OldReadSeconds = took.Max/1000, time.Since(began).Seconds()
	return err
}

func (o *outage) awaitDrained(ctx context.Context) error {
	for {
		h, err := o.servers.Cluster.Head(ctx)
		if err != nil || float64(o.generator.Revision()-h.Tip.Revision) <= o.rate*drainedWithin.Seconds() {
			return err
		}
		if err := wait.Sleep(ctx, timelineStep); err != nil {
			return err
		}
	}
}

func (s *outageStage) cells() []string {
	return []string{
		s.Name, number(s.Seconds), number(s.Load.Rate), number(s.Load.Confirm.P99), number(s.Load.LastWatcher.P99), number(s.Load.LongestGap),
		fmt.Sprintf("%.2f", s.Usage.Cores), fmt.Sprintf("%.2f", s.Usage.MemoryBytes/1e9), fmt.Sprintf("%.2f", s.Usage.DiskBytes/1e9),
	}
}

func (r *outageResult) print() {
	t := table{{"stage", "seconds", "writes a second", "confirm p99, ms", "last watcher p99, ms", "longest gap, ms", "cores", "memory, GB", "disk, GB"}}
	var worst float64
	for _, s := range r.Stages {
		t.add(s.cells()...)
	}
	t.print()
	for _, s := range r.Stages[1:][:outageStages] {
		worst = max(worst, s.Load.LastWatcher.P99)
	}
	drain := r.Stages[len(r.Stages)-1]
	fmt.Printf("headline: before_p99_ms=%.2f outage_p99_ms=%.2f drain_p99_ms=%.2f drain_seconds=%.0f peak_memory_gb=%.2f watch_back_seconds=%.2f read_back_seconds=%.2f takeovers=%d\n",
		r.Stages[0].Load.LastWatcher.P99, worst, drain.Load.LastWatcher.P99, drain.Seconds, drain.Usage.PeakMemoryBytes/1e9, r.LoneWatcherSeconds, r.OldReadSeconds, r.Takeovers)
}
