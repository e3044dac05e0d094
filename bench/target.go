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
	"github.com/cairn-kv/cairn/bench/internal/workload"
)

// The estimate of a run's disk space, in multiples of the packed values.
const (
	cacheOverhead = 1.6 // a node's cache before it is cleaned
	growthShare   = 0.3 // of what is written, the part that lengthens a first value
	bucketCopies  = 2   // a chunk and a snapshot
	logBytes      = 2e9 // of each node, whatever it stores
)

// A target is the fleet at ten times its size in three zones, with keys that come and go, and then a kill.
type target struct {
	fleet
	values   string
	storedGB float64
}

func targetCommand() *cobra.Command {
	t := target{fleet: fleet{shift: shift{duration: 2 * time.Minute, listAfter: 10 * time.Second, compactEvery: 30 * time.Second}}}
	cmd := t.command("target", "Play 6,000,000 keys, 30,000 writes a second and 500,000 watchers in three zones, and then kill the leader", t.run)
	t.addSystemFlags(cmd)
	flags := cmd.Flags()
	t.addFlags(flags)
	t.addTimelineFlag(flags)
	t.scale, flags.Lookup("scale").DefValue = 10, "10"
	t.load.StockClient, flags.Lookup("stock-client").DefValue = false, "false"
	t.system.Cairn.Zones, flags.Lookup("zones").DefValue = []string{"x", "y", "z"}, "[x,y,z]"
	flags.IntVar(&t.connections, "watch-connections", 0, "how many connections the watchers share (default 1,500 times --audience)")
	flags.StringVar(&t.values, "values", workload.Text, "what the values hold: text, kubernetes or random")
	flags.Float64Var(&t.storedGB, "stored-gb", 0, "cut each key's first value, so that they come to this (default: as much as fits)")
	return cmd
}

func (t *target) run(ctx context.Context) error {
	if t.duration <= 0 || t.connections < 0 || !(t.storedGB >= 0) {
		return errors.New("--duration, --watch-connections and --stored-gb must be positive")
	}
	if err := checkChoices("values", []string{t.values}, []string{workload.Text, workload.Kubernetes, workload.Random}); err != nil {
		return err
	}
	t.connections = cmp.Or(t.connections, (t.load.Fleet.Connections()+1)/2)
	if err := load.CheckOpenFiles(t.connections); err != nil {
		return fmt.Errorf("%w; give fewer --watch-connections", err)
	}
	if err := t.shapeFleet(); err != nil {
		return err
	}
	t.load.FillInBatches = true
	t.anyDisk = true // shapeFleet has the better estimate
	t.system.Cairn.Flags = append([]string{"--memory-bytes=16GiB", "--quota-backend-bytes=100GiB"}, t.system.Cairn.Flags...)
	err := t.withSystem(ctx, system.Cairn, 0, func(s *system.System) error {
		return t.withGenerator(ctx, s.Endpoints, func(g *load.Generator, loading time.Duration) error {
			log.Printf("  loaded in %.1f s", loading.Seconds())
			return t.withTimeline(ctx, s, g, func() error { return t.measureThenKill(ctx, s, g) })
		})
	})
	if err == nil {
		t.report.Shifts[0].printHeadline()
	}
	return err
}

func (t *target) measureThenKill(ctx context.Context, s *system.System, g *load.Generator) (err error) {
	if err := t.measure(ctx, s, g); err != nil {
		return err
	}
	r := t.report.Shifts[0]
	r.StoredBytes = g.Fleet.Bytes()
	r.print() // now, since the kill may never end
	if r.Kill, err = killLeader(s, g, t.rate); err != nil {
		return err
	}
	var after table
	after.addSummary("after the kill: ", r.Kill.Summary)
	after.addf("after the kill: longest gap", "%.1f ms between confirmed writes", r.Kill.LongestGap)
	after.print()
	return nil
}

// shapeFleet gives the fleet the target's traffic and as many of its bytes as fit, and says how many those are.
func (t *target) shapeFleet() error {
	whole := t.load.Fleet.WithChurn().WithValues(t.values)
	room := t.storedGB * 1e9
	if room == 0 {
		var err error
		if room, err = t.bytesThatFit(); err != nil {
			return err
		}
	}
	f := whole.WithFirstValuesWithin(int64(min(room, float64(whole.Bytes()))))
	if t.storedGB == 0 && float64(f.Bytes()) > room {
		return errors.New("this run would fill the disk: shorten --duration, or choose another --dir or --bucket-dir")
	}
	t.load.Fleet = f
	fmt.Printf("%d keys, %.0f writes a second, and %d watchers on %d connections; %s values\n", f.Keys(), t.rate, len(f.Watches()), t.connections, t.values)
	if f.Bytes() < whole.Bytes() {
		fmt.Printf("Only %.1f of the %.1f GB are loaded: each key's first value is cut to %d bytes. Every later write is whole.\n",
			float64(f.Bytes())/1e9, float64(whole.Bytes())/1e9, f.FirstBytesMax())
	}
	return nil
}

// bytesThatFit estimates how many bytes of first values leave room for the run.
func (t *target) bytesThatFit() (float64, error) {
	packed := 0.5
	if t.values == workload.Random {
		packed = 1
	}
	written := t.rate * workload.TargetWriteBytesMean * (t.warmUp + t.duration + killLeadIn + killWindow).Seconds()
	nodes := float64(t.system.Nodes)
	caches, bucket := nodes*cacheOverhead*packed, bucketCopies*packed // for each byte
	disk, err := system.DiskRoom(t.system.Dir)
	if err != nil {
		return 0, err
	}
	disk -= nodes*logBytes + caches*growthShare*written
	if t.system.BucketDir == "" {
		return (disk - bucket*written) / (caches + bucket), nil
	}
	elsewhere, err := system.DiskRoom(t.system.BucketDir)
	return min(disk/caches, elsewhere/bucket-written), err
}
