package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/system"
	"github.com/cairn-kv/cairn/bench/internal/workload"
)

type heartbeatsResult struct {
	Rate  float64      `json:"writes_per_second"`
	Usage system.Usage `json:"usage"`
}

type heartbeats struct {
	options
	keys, writes int
}

func heartbeatsCommand() *cobra.Command {
	var h heartbeats
	cmd := h.command("heartbeats", "Measure how many small compare-and-sets a second reach one watcher of them all", func(ctx context.Context) error {
		if h.keys < 1 || h.writes < 1 || h.load.FloodWriters < 1 {
			return errors.New("--keys, --writes and --writers must be positive")
		}
		h.load.Fleet = workload.NewHeartbeats(h.prefix, h.keys)
		return h.withSystem(ctx, system.Cairn, 0, func(s *system.System) error {
			if err := h.withGenerator(ctx, s.Endpoints, func(g *load.Generator, _ time.Duration) error { return h.measure(ctx, s, g) }); err != nil {
				return err
			}
			h.print()
			return nil
		})
	})
	h.addSystemFlags(cmd)
	cmd.Flags().IntVar(&h.keys, "keys", 1_000_000, "how many heartbeats there are")
	cmd.Flags().IntVar(&h.writes, "writes", 2_000_000, "how many compare-and-sets to measure")
	cmd.Flags().IntVar(&h.load.FloodWriters, "writers", 2048, "how many are in flight")
	return cmd
}

func (h *heartbeats) measure(ctx context.Context, s *system.System, g *load.Generator) (err error) {
	if err := g.Watch([]workload.Watch{{Span: g.Fleet.All()}}, 1); err != nil {
		return err
	}
	log.Printf("  measuring %d writes", h.writes)
	r := new(heartbeatsResult)
	h.report.Heartbeats = r
	r.Usage, err = s.Measure(ctx, func() error {
		began := time.Now()
		err := g.Flood(h.writes)
		r.Rate = float64(h.writes) / time.Since(began).Seconds()
		return err
	})
	return err
}

func (h *heartbeats) print() {
	rate, usage := h.report.Heartbeats.Rate, h.report.Heartbeats.Usage
	var t table
	t.addf("confirmed and delivered", "%.0f writes a second", rate)
	t.addf("nodes' CPU", "%.1f cores, %.1f us a write", usage.Cores, usage.Cores/rate*1e6)
	t.addf("generator's CPU", "%.1f cores, %.1f us a write", usage.GeneratorCores, usage.GeneratorCores/rate*1e6)
	t.addf("largest node's memory", "%.0f MB", usage.MemoryBytes/1e6)
	t.print()
	fmt.Printf("headline: writes_per_second=%.0f node_us_per_write=%.1f\n", rate, usage.Cores/rate*1e6)
}
