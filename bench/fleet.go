package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/system"
)

// bucketLogInterval is far less than the emulator's log covers.
const bucketLogInterval = 2 * time.Second

// A fleet is a shift on servers that the benchmark starts.
type fleet struct {
	options
	shift
	systems     []string
	connections int
	timeline    bool
	leases      keyLeases
}

func fleetCommand() *cobra.Command {
	f := fleet{shift: shift{duration: 10 * time.Minute, listAfter: time.Minute, compactEvery: 3 * time.Minute}}
	cmd := f.command("fleet", "Play the fleet at any scale for ten minutes, through snapshots, compactions and a list of every key", f.run)
	f.addSystemFlags(cmd)
	flags := cmd.Flags()
	f.addFlags(flags)
	f.addTimelineFlag(flags)
	f.leases.addFlags(flags)
	f.load.StockClient, flags.Lookup("stock-client").DefValue = false, "false"
	flags.StringSliceVar(&f.systems, "systems", []string{system.Cairn}, "what to measure, in order; a name may be repeated")
	flags.IntVar(&f.connections, "watch-connections", 0, "how many connections the watchers share (default 3,000 times --audience)")
	return cmd
}

func (f *fleet) run(ctx context.Context) error {
	if f.duration <= 0 || f.connections < 0 || len(f.systems) == 0 {
		return errors.New("--duration and --watch-connections must be positive, and --systems must name one")
	}
	f.connections = cmp.Or(f.connections, f.load.Fleet.Connections())
	if err := load.CheckOpenFiles(f.connections); err != nil {
		return fmt.Errorf("%w; give fewer --watch-connections", err)
	}
	if err := checkChoices("systems", f.systems, []string{system.Cairn, system.Etcd, system.Relay}); err != nil {
		return err
	}
	for _, name := range f.systems {
		if err := f.withSystem(ctx, name, f.rate*f.duration.Seconds(), func(s *system.System) error {
			return f.withGenerator(ctx, s.Endpoints, func(g *load.Generator, loading time.Duration) error {
				log.Printf("  loaded in %.1f s", loading.Seconds())
				return f.leases.during(ctx, s.Endpoints, len(g.Fleet.Machines()), f.connections, func() error {
					return f.withTimeline(ctx, s, g, func() error { return f.measure(ctx, s, g) })
				})
			})
		}); err != nil {
			return err
		}
		f.report.Shifts[len(f.report.Shifts)-1].print()
	}
	f.report.Shifts[0].printHeadline(f.report.Shifts[1:]...)
	return nil
}

func (f *fleet) measure(ctx context.Context, s *system.System, g *load.Generator) error {
	if err := f.attach(g, g.Fleet.Watches(), f.connections); err != nil {
		return err
	}
	shift := f.shift
	if s.Name == system.Relay { // which has no history
		shift.listAfter, shift.compactEvery = 0, 0
	}
	since, origin, snapshotting := time.Now(), time.Now().Add(-g.Now()), map[time.Duration]bool{}
	noteSnapshots := func() error {
		if s.Cluster == nil {
			return nil
		}
		requests, err := s.Cluster.Emulator().Log(ctx, since)
		for _, request := range requests {
			if since = request.Start.Add(1); putsSnapshot(request) {
				second := request.Start.Sub(origin).Truncate(time.Second)
				snapshotting[second-time.Second], snapshotting[second] = true, true
			}
		}
		return err
	}
	var r *shiftResult
	usage, err := s.Measure(ctx, func() error {
		return beside(ctx, func(context.Context) (err error) {
			r, err = shift.play(g, s.Name, f.rate)
			return err
		}, routine{bucketLogInterval, noteSnapshots})
	})
	if err != nil {
		return err
	}
	r.note("during snapshots", func(due time.Duration) bool { return snapshotting[due.Truncate(time.Second)] })
	r.Usage, f.report.Shifts = usage, append(f.report.Shifts, r)
	return nil
}
