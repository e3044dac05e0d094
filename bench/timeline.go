package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/spf13/pflag"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/system"
)

const (
	// timelineDelay is how many seconds a row waits for its writes to finish.
	timelineDelay = 2
	probeInterval = 20 * time.Millisecond
)

func (f *fleet) addTimelineFlag(flags *pflag.FlagSet) {
	// This shows when a run goes wrong, and what was busy then. It is off because it is a line a second, and sorts 90,000 numbers for each.
	// Give it to find a cause. See journal/1070-why-the-target-collapsed.md.
	flags.BoolVar(&f.timeline, "timeline", false, "log each second's latencies, and what the processes, the disks and the host did in it")
}

// withTimeline runs work, and logs a row for each second of it if that was asked for.
func (f *fleet) withTimeline(ctx context.Context, s *system.System, g *load.Generator, work func() error) error {
	if !f.timeline {
		return work()
	}
	type second struct {
		ended    time.Time
		from, to load.Mark
		rest     string
	}
	var waiting []second
	pids := []int{os.Getpid()}
	if s.Cluster != nil {
		pids = append(pids, s.Cluster.EmulatorPID())
	}
	for _, p := range s.Processes {
		pids = append(pids, p.PID())
	}
	meter := system.MeterMachine(pids)
	probe, err := s.NewSyncProbe()
	if err != nil {
		return err
	}
	defer probe.Close()
	mark, confirmed, failures := g.Mark(), g.Confirmed(), g.Failures()
	log.Print("timeline: ended | last watcher p50 p99, confirm p99, lag p99, in ms | confirmed, errors | " +
		"cores of the generator, the emulator and each node | cores withheld by the host | MB written by each | the slowest sync of a probe, ms")
	row := func() error {
		rest := fmt.Sprintf("%6d %5d | %v | %3.0f", g.Confirmed()-confirmed, g.Failures()-failures, meter(), milliseconds(probe.TakeSlowest()))
		last := second{time.Now(), mark, g.Mark(), rest}
		mark, confirmed, failures = last.to, g.Confirmed(), g.Failures()
		if waiting = append(waiting, last); len(waiting) > timelineDelay {
			first := waiting[0]
			l := g.Glance(first.from, first.to)
			log.Printf("timeline: %s | %6.1f %6.1f %6.1f %6.1f | %s", first.ended.Format("04:05.0"), l.LastWatcher.P50, l.LastWatcher.P99, l.Confirm.P99, l.Lag.P99, first.rest)
			waiting = waiting[1:]
		}
		return nil
	}
	return beside(ctx, func(context.Context) error { return work() }, routine{time.Second, row}, routine{probeInterval, probe.Sync})
}
