package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/system"
)

// timelineStep is the resolution of latency over time.
const timelineStep = 250 * time.Millisecond

// A stretch is some time under load. Its timeline starts from the fault, if there was one.
type stretch struct {
	load.Summary
	LongestGap float64       `json:"longest_gap_ms"` // between confirmations
	Timeline   []load.Moment `json:"timeline,omitempty"`
}

// newStretch summarises the writes of record that were due from one time to another.
func newStretch(record *load.Record, from, to time.Duration) *stretch {
	return &stretch{record.Between(from, to).Summary(), milliseconds(record.LongestGap()), record.Timeline(from, timelineStep)}
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

func loadCommand() *cobra.Command {
	var o options
	var endpoints []string
	var duration time.Duration
	cmd := o.command("load", "Play the workload against servers that are already running", func(ctx context.Context) error {
		for i := range endpoints {
			endpoints[i] = strings.TrimPrefix(endpoints[i], "http://")
		}
		r := &run{System: "given"}
		if err := o.withGenerator(ctx, endpoints, func(g *load.Generator, loading time.Duration) error {
			r.LoadSeconds = loading.Seconds()
			if err := o.attach(g, g.Fleet.Watches(), g.Fleet.Connections()); err != nil {
				return err
			}
			log.Printf("  measuring %.0f writes a second for %v", o.rate, duration)
			cores := system.MeterCores(os.Getpid())
			record, err := g.Run(o.rate, load.For(duration))
			if err == nil {
				r.Usage.GeneratorCores = cores()
				r.Steady = newStretch(record, record.From, record.To)
			}
			return err
		}); err != nil {
			return err
		}
		o.report.Runs = []*run{r}

		var t table
		t.addf("loading", "%.1f s", r.LoadSeconds)
		t.addSummary("", r.Steady.Summary)
		t.addf("longest gap", "%.1f ms between confirmed writes", r.Steady.LongestGap)
		t.addf("generator's CPU", "%.1f cores", r.Usage.GeneratorCores)
		t.print()
		fmt.Printf("headline: p99_ms=%.2f writes_per_second=%.0f\n", r.Steady.LastWatcher.P99, r.Steady.Rate)
		return nil
	})
	cmd.Flags().StringSliceVar(&endpoints, "endpoints", []string{"127.0.0.1:2379"}, "the servers, as host:port")
	cmd.Flags().DurationVar(&duration, "duration", time.Minute, "how long to measure")
	return cmd
}
