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

// A visit plays the workload against servers that someone else runs, and breaks.
type visit struct {
	options
	shift
	endpoints  []string
	rates      []float64
	generators int64
	usePackage bool
	asTarget   bool
	shared     int
}

func loadCommand() *cobra.Command {
	v := &visit{shift: shift{duration: time.Minute}}
	cmd := v.command("load", "Play the workload against servers that are already running", func(ctx context.Context) error {
		for i := range v.endpoints {
			v.endpoints[i] = strings.TrimPrefix(v.endpoints[i], "http://")
		}
		if v.asTarget {
			v.load.Fleet, v.load.FillInBatches = v.load.Fleet.WithChurn(), true
		}
		if v.usePackage {
			v.load.Connect = func() (load.Conn, error) { return clientKind{connect: packageClient}.dial(v.endpoints) }
			v.load.AttemptTimeout = v.load.Patience
		}
		if v.shared > 0 {
			v.load.Connect = sharing(v.endpoints, v.shared)
		}
		if err := v.withGenerator(ctx, v.endpoints, v.work); err != nil {
			return err
		}
		for _, r := range v.report.Shifts {
			r.print()
		}
		v.report.Shifts[0].printHeadline()
		return nil
	})
	f := cmd.Flags()
	f.StringSliceVar(&v.endpoints, "endpoints", []string{"127.0.0.1:2379"}, "the servers, as host:port")
	f.StringSliceVar(&v.load.WatchEndpoints, "watch-endpoints", nil, "the servers for watchers (default: --endpoints)")
	v.addFlags(f)
	f.Float64SliceVar(&v.rates, "then", nil, "more rates to measure, after --rate")
	f.Int64Var(&v.generators, "generators", 1, "how many generators move in step: each with its own --prefix, all with one new --seed")
	// This measures what users of package client get: a p99 of 1.07 s across an unplugged leader, at a tenth of the size, where the
	// stock client waited 40 s at full size (README.md). It is off because most users have the stock client, with which etcd is
	// measured too. Give it to measure the package. See journal/140-one-failover-with-two-faces.md.
	f.BoolVar(&v.usePackage, "package-client", false, "connect through package client, which chooses the nodes and repeats calls itself")
	// This spares a server that no proxy can front a packet for each delivery: it is for the relay, on a network that drops
	// packets. It is off because a fleet's machines have a connection each. See journal/646-ten-times-in-three-zones.md.
	f.IntVar(&v.shared, "shared-connections", 0, "put all calls and streams on so many connections to each endpoint, as a proxy would")
	// This gives several machines the target's traffic. It is off so that figures compare with the fleet's. See journal/1082-the-target-on-nine-machines.md.
	f.BoolVar(&v.asTarget, "target", false, "write as the target does: 7 KB in the mean, with keys that come and go")
	cmd.MarkFlagsMutuallyExclusive("package-client", "watch-endpoints", "shared-connections")
	return cmd
}

func (v *visit) work(g *load.Generator, loading time.Duration) error {
	log.Printf("  loaded in %.1f s", loading.Seconds())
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
		cores := system.MeterCores(os.Getpid())
		r, err := v.play(g, "given", rate)
		if err != nil {
			return err
		}
		r.Usage.GeneratorCores, v.report.Shifts = cores(), append(v.report.Shifts, r)
	}
	return nil
}

func (v *visit) meet(g *load.Generator, stage string) error {
	if v.generators <= 1 {
		return nil
	}
	return g.Meet(fmt.Sprint(v.load.Seed, "-", stage), v.generators)
}
