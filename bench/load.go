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
	"github.com/cairn-kv/cairn/internal/base/wait"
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

// A visit plays the workload against servers that someone else runs, and breaks.
type visit struct {
	options
	endpoints  []string
	duration   time.Duration
	rates      []float64
	takeover   bool
	generators int64
	usePackage bool
	listAfter  time.Duration

	result run
	table  table
}

func loadCommand() *cobra.Command {
	v := &visit{result: run{System: "given"}}
	cmd := v.command("load", "Play the workload against servers that are already running", func(ctx context.Context) error {
		for i := range v.endpoints {
			v.endpoints[i] = strings.TrimPrefix(v.endpoints[i], "http://")
		}
		if v.usePackage {
			v.load.Connect = func() (load.Conn, error) { return clientKind{connect: packageClient}.dial(v.endpoints) }
			v.load.AttemptTimeout = v.load.Patience
		}
		v.report.Runs = []*run{&v.result}
		if err := v.withGenerator(ctx, v.endpoints, v.play); err != nil {
			return err
		}
		v.table.print()
		fmt.Printf("headline: p99_ms=%.2f writes_per_second=%.0f\n", v.result.Steady.LastWatcher.P99, v.result.Steady.Rate)
		return nil
	})
	f := cmd.Flags()
	f.StringSliceVar(&v.endpoints, "endpoints", []string{"127.0.0.1:2379"}, "the servers, as host:port")
	f.StringSliceVar(&v.load.WatchEndpoints, "watch-endpoints", nil, "the servers for watchers (default: --endpoints)")
	f.DurationVar(&v.duration, "duration", time.Minute, "how long to measure each rate")
	f.Float64SliceVar(&v.rates, "then", nil, "more rates to measure, after --rate")
	// This gains the figures of a failover on a cluster that the benchmark did not start. It is off because the load then goes on
	// until someone strikes the leader. Give it when you will. It gains no speed, so there is no figure. See
	// journal/55-several-generators.md.
	f.BoolVar(&v.takeover, "takeover", false, "at the end, keep up --rate until you have struck the leader, and measure that")
	f.Int64Var(&v.generators, "generators", 1, "how many generators move in step: each with its own --prefix, all with one new --seed")
	// This measures what users of package client get: a p99 of 1.07 s across an unplugged leader, at a tenth of the size, where the
	// stock client waited 40 s at full size (README.md). It is off because most users have the stock client, with which etcd is
	// measured too. Give it to measure the package. See journal/140-one-failover-with-two-faces.md.
	f.BoolVar(&v.usePackage, "package-client", false, "connect through package client, which chooses the nodes and repeats calls itself")
	// This shows what a list of all keys does to writes. It is off because that would spoil the steady figures. Give it if your
	// clients list. It gains no speed, so there is no figure. See journal/215-six-million-keys.md.
	f.DurationVar(&v.listAfter, "list-after", 0, "so long into the last rate, list all of the fleet's keys in pages (default: never)")
	cmd.MarkFlagsMutuallyExclusive("package-client", "watch-endpoints")
	return cmd
}

func (v *visit) play(g *load.Generator, loading time.Duration) error {
	v.result.LoadSeconds = loading.Seconds()
	v.table.addf("loading", "%.1f s", loading.Seconds())
	if err := v.meet(g, "loaded"); err != nil {
		return err
	}
	if err := v.attach(g, g.Fleet.Watches(), g.Fleet.Connections()); err != nil {
		return err
	}
	for i, rate := range append([]float64{v.rate}, v.rates...) {
		if err := v.meet(g, fmt.Sprint("rate", i)); err != nil {
			return err
		}
		during := load.For(v.duration)
		if v.listAfter > 0 && i == len(v.rates) {
			during = v.listing(g)
		}
		if err := v.measure(g, rate, during); err != nil {
			return err
		}
	}
	if v.takeover {
		return v.measureTakeover(g)
	}
	return nil
}

func (v *visit) meet(g *load.Generator, stage string) error {
	if v.generators <= 1 {
		return nil
	}
	return g.Meet(fmt.Sprint(v.load.Seed, "-", stage), v.generators)
}

// listing lasts for the duration, or until a list of everything has ended if that is later.
func (v *visit) listing(g *load.Generator) func(context.Context) error {
	return func(ctx context.Context) error {
		if err := wait.Sleep(ctx, v.listAfter); err != nil {
			return err
		}
		began := time.Now()
		if err := g.List(ctx, g.Fleet.All(), 0, listPageKeys); err != nil {
			return err
		}
		v.table.addf("list", "%.1f s", time.Since(began).Seconds())
		return wait.Sleep(ctx, v.duration-v.listAfter-time.Since(began))
	}
}

func (v *visit) measure(g *load.Generator, rate float64, during func(context.Context) error) error {
	log.Printf("  measuring %.0f writes a second for %v", rate, v.duration)
	cores := system.MeterCores(os.Getpid())
	record, err := g.Run(rate, during)
	if err != nil {
		return err
	}
	s, usage := newStretch(record, record.From, record.To), system.Usage{GeneratorCores: cores()}
	if v.result.Steady == nil {
		v.result.Steady, v.result.Usage = s, usage
	}
	v.result.Ramp = append(v.result.Ramp, rampStep{rate, s.Summary, usage})
	log.Printf("  offered %.0f, confirmed %.0f a second; confirm %v; last watcher %v", rate, s.Rate, s.Confirm, s.LastWatcher)
	v.addStretch(fmt.Sprintf("at %.0f: ", rate), s)
	v.table.addf(fmt.Sprintf("at %.0f: generator's CPU", rate), "%.1f cores", usage.GeneratorCores)
	return nil
}

// measureTakeover dates the fault by the start of the longest gap between confirmations.
func (v *visit) measureTakeover(g *load.Generator) error {
	if err := v.meet(g, "takeover"); err != nil {
		return err
	}
	term := g.Term()
	record, err := g.Run(v.rate, func(ctx context.Context) error {
		if err := wait.Sleep(ctx, killLeadIn); err != nil {
			return err
		}
		log.Printf("  strike the leader now")
		if err := g.AwaitTermAfter(term); err != nil {
			return err
		}
		return wait.Sleep(ctx, killWindow)
	})
	if err != nil {
		return err
	}
	// Later gaps are only those between the last stragglers.
	struck, served := record.LongestSilence(record.To - killWindow)
	v.result.Kill = newStretch(record, struck, struck+killWindow)
	v.result.Kill.LongestGap = milliseconds(served - struck)
	v.addStretch("takeover: ", v.result.Kill)
	return nil
}

func (v *visit) addStretch(when string, s *stretch) {
	v.table.addSummary(when, s.Summary)
	v.table.addf(when+"longest gap", "%.1f ms between confirmed writes", s.LongestGap)
}
