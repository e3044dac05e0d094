package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/system"
	"github.com/cairn-kv/cairn/bench/internal/workload"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

// singlyLoadedKeysMax take ten seconds to load with a request each. More are loaded in batches.
const singlyLoadedKeysMax = 1_000_000

// watchersPerConnection keeps a connection's requests within HTTP/2's initial window.
const watchersPerConnection = 400

type heartbeatsRun struct {
	System string       `json:"system"`
	Rate   float64      `json:"writes_per_second"`
	Usage  system.Usage `json:"usage"`
	// Seconds has the writes that were confirmed in each.
	Seconds []int64  `json:"seconds"`
	Periods []period `json:"periods"`
	Steady  *stretch `json:"steady,omitempty"`
	Kill    *stretch `json:"kill,omitempty"`
}

// A period is the time from one compaction to the next.
type period struct {
	Rate float64 `json:"writes_per_second"`
	// Backlog is how many seconds of confirmed writes the bucket lacked at its end.
	Backlog     float64 `json:"backlog_seconds"`
	MemoryBytes float64 `json:"memory_bytes"` // the largest node's
}

type heartbeats struct {
	options
	systems, watchers []string
	keys              int
	duration, period  time.Duration
	openLoop, kill    bool
}

func heartbeatsCommand() *cobra.Command {
	var h heartbeats
	cmd := h.command("heartbeats", "Measure small compare-and-sets on many keys: how many a second reach their watchers, or how soon at --rate", h.run)
	h.addSystemFlags(cmd)
	f := cmd.Flags()
	cmd.PreRun = func(*cobra.Command, []string) { h.openLoop = f.Changed("rate") }
	f.Lookup("rate").Usage = "writes a second, in an open loop (default: as many as --writers can make)"
	h.load.StockClient, f.Lookup("stock-client").DefValue = false, "false"
	f.StringSliceVar(&h.systems, "systems", []string{system.Cairn}, "what to measure, in order; a name may be repeated")
	f.StringSliceVar(&h.watchers, "watchers", []string{"all", "collections", "racks"}, "the spans that have a watcher each: all, collections, racks or machines")
	f.IntVar(&h.keys, "keys", 1_000_000, "how many heartbeats there are")
	f.DurationVar(&h.duration, "duration", time.Minute, "how long to measure")
	f.DurationVar(&h.period, "compact-every", time.Minute, "how often the history before the last such time is discarded")
	f.IntVar(&h.load.FloodWriters, "writers", 4096, "how many writes are in flight, without --rate")
	f.IntVar(&h.load.Connections, "connections", 4, "how many connections to each node carry the writes")
	f.BoolVar(&h.kill, "kill", false, "end by killing the leader, at --rate")
	return cmd
}

func (h *heartbeats) run(ctx context.Context) error {
	if h.keys < 1 || h.duration <= 0 || h.period <= 0 || h.load.FloodWriters < 1 || h.load.Connections < 1 || len(h.systems) == 0 {
		return errors.New("--keys, --duration, --compact-every, --writers and --connections must be positive, and --systems must name one")
	}
	if h.kill && !h.openLoop {
		return errors.New("--kill needs --rate")
	}
	fleet := workload.NewHeartbeats(h.prefix, h.keys)
	spans := map[string][]workload.Span{"all": {fleet.All()}, "collections": fleet.Collections(), "racks": fleet.Racks(), "machines": fleet.Machines()}
	if err := errors.Join(checkChoices("systems", h.systems, []string{system.Cairn, system.Etcd}),
		checkChoices("watchers", h.watchers, []string{"all", "collections", "racks", "machines"})); err != nil {
		return err
	}
	var watches []workload.Watch
	for _, kind := range h.watchers {
		for _, span := range spans[kind] {
			watches = append(watches, workload.Watch{Span: span})
		}
	}
	h.load.Fleet, h.load.FillInBatches = fleet, h.keys > singlyLoadedKeysMax
	for _, name := range h.systems {
		r := &heartbeatsRun{System: name}
		h.report.Heartbeats = append(h.report.Heartbeats, r)
		if err := h.withSystem(ctx, name, 0, func(s *system.System) error {
			return h.withGenerator(ctx, s.Endpoints, func(g *load.Generator, _ time.Duration) error { return h.measure(ctx, s, g, watches, r) })
		}); err != nil {
			return err
		}
		r.print()
	}
	h.report.Heartbeats[0].printHeadline()
	return nil
}

func (h *heartbeats) measure(ctx context.Context, s *system.System, g *load.Generator, watches []workload.Watch, r *heartbeatsRun) (err error) {
	log.Printf("  attaching %d watchers, and warming up", len(watches))
	if err := g.Watch(watches, 1+len(watches)/watchersPerConnection); err != nil {
		return err
	}
	var record *load.Record
	play := func(during func(context.Context) error) (err error) {
		if !h.openLoop {
			return g.FloodWhile(during)
		}
		record, err = g.Run(h.rate, during)
		return err
	}
	if err := play(load.For(h.warmUp)); err != nil {
		return err
	}
	log.Printf("  measuring for %v", h.duration)
	if r.Usage, err = s.Measure(ctx, func() error {
		began, before := time.Now(), g.Confirmed()
		err := play(func(ctx context.Context) error { return h.compact(ctx, s, g, r) })
		r.Rate = float64(g.Confirmed()-before) / time.Since(began).Seconds()
		return err
	}); err != nil || !h.openLoop {
		return err
	}
	r.Steady = newStretch(record, record.From, record.To)
	if h.kill {
		r.Kill, err = killLeader(s, g, h.rate)
	}
	return err
}

// compact compacts as Kubernetes does until the duration is over, and notes each period.
func (h *heartbeats) compact(ctx context.Context, s *system.System, g *load.Generator, r *heartbeatsRun) error {
	var compacted int64
	for end := g.Now() + h.duration; g.Now() < end; {
		began, before, revision := g.Now(), g.Confirmed(), g.Revision()
		if err := r.countSeconds(ctx, g, min(h.period, end-began)); err != nil {
			return err
		}
		p := period{Rate: float64(g.Confirmed()-before) / (g.Now() - began).Seconds()}
		for _, node := range s.Processes {
			p.MemoryBytes = max(p.MemoryBytes, system.ResidentBytes(node.PID()))
		}
		if s.Cluster != nil {
			head, err := s.Cluster.Head(ctx)
			if err != nil {
				return err
			}
			p.Backlog = float64(g.Revision()-head.Tip.Revision) / max(p.Rate, 1)
		}
		r.Periods = append(r.Periods, p)
		if g.Now() < end && revision > compacted {
			if err := g.Compact(revision); err != nil {
				return err
			}
			compacted = revision
		}
	}
	return nil
}

// countSeconds waits so long, and notes the writes of each whole second.
func (r *heartbeatsRun) countSeconds(ctx context.Context, g *load.Generator, d time.Duration) error {
	end := g.Now() + d
	for g.Now()+time.Second <= end {
		before := g.Confirmed()
		if err := wait.Sleep(ctx, time.Second); err != nil {
			return err
		}
		r.Seconds = append(r.Seconds, g.Confirmed()-before)
	}
	return wait.Sleep(ctx, end-g.Now())
}

func (r *heartbeatsRun) print() {
	t := table{{r.System}}
	var rates, backlogs, memories string
	for _, p := range r.Periods {
		rates, backlogs, memories = rates+fmt.Sprintf("%.0f ", p.Rate/1000), backlogs+fmt.Sprintf("%.1f ", p.Backlog), memories+fmt.Sprintf("%.1f ", p.MemoryBytes/1e9)
	}
	t.addf("confirmed and delivered", "%.0f writes a second", r.Rate)
	t.add("thousands a second, by period", rates)
	if len(r.Seconds) > 0 {
		t.addf("slowest second", "%d writes", slices.Min(r.Seconds))
	}
	if r.Usage.Bucket != nil {
		t.add("seconds that the bucket is behind", backlogs)
	}
	t.add("largest node's memory, GB", memories)
	t.addf("nodes' CPU", "%.1f cores, %.1f us a write", r.Usage.Cores, r.Usage.Cores/r.Rate*1e6)
	t.addf("generator's CPU", "%.1f cores, %.1f us a write", r.Usage.GeneratorCores, r.Usage.GeneratorCores/r.Rate*1e6)
	t.addf("between zones", "%.0f bytes a write", r.Usage.ZoneBytesPerSecond/r.Rate)
	if r.Steady != nil {
		t.add("last watcher", r.Steady.LastWatcher.String())
		t.add("confirm", r.Steady.Confirm.String())
		t.add("generator's lag", r.Steady.Lag.String())
	}
	if r.Kill != nil {
		t.addf("last watcher, across the kill", "%v; longest gap %.0f ms", r.Kill.LastWatcher, r.Kill.LongestGap)
	}
	t.print()
}

func (r *heartbeatsRun) printHeadline() {
	fmt.Printf("headline: writes_per_second=%.0f node_us_per_write=%.1f", r.Rate, r.Usage.Cores/r.Rate*1e6)
	if r.Steady != nil {
		fmt.Printf(" p99_ms=%.2f", r.Steady.LastWatcher.P99)
	}
	fmt.Println()
}
