package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/system"
	"github.com/cairn-kv/cairn/bench/internal/trace"
)

// timelineStep is the resolution of latency over time.
const timelineStep = 250 * time.Millisecond

// partySilence is how long generators wait for one that shows no sign of life.
const partySilence = 30 * time.Second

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
	crowd            crowd
	endpoints        []string
	then             []string
	generators       int
	party, tracePath string
	usePackage       bool
	asTarget         bool
	shared           int
}

func loadCommand() *cobra.Command {
	v := &visit{shift: shift{duration: time.Minute}}
	cmd := v.command("load", "Play the workload against servers that are already running", v.run)
	f := cmd.Flags()
	f.StringSliceVar(&v.endpoints, "endpoints", []string{"127.0.0.1:2379"}, "the servers, as host:port")
	f.StringSliceVar(&v.load.WatchEndpoints, "watch-endpoints", nil, "the servers for watchers (default: --endpoints)")
	v.addFlags(f)
	v.crowd.addFlags(f)
	f.StringSliceVar(&v.then, "then", nil, "more rates to measure after --rate, each as RATE or RATE:DURATION")
	f.IntVar(&v.generators, "generators", 1, "how many generators move in step, each with its own --prefix")
	f.StringVar(&v.party, "party", "", "a name for those generators, which the store has not seen before (default: --seed)")
	f.StringVar(&v.tracePath, "trace", "", "file for each second's latencies, from which merge makes figures for all the generators")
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

func (v *visit) run(ctx context.Context) (err error) {
	steps, err := v.steps()
	if err != nil {
		return err
	}
	for i := range v.endpoints {
		v.endpoints[i] = strings.TrimPrefix(v.endpoints[i], "http://")
	}
	if v.asTarget {
		v.load.Fleet, v.load.FillInBatches = v.load.Fleet.WithChurn().AsOneOf(v.generators), true
	}
	if v.usePackage {
		v.load.Connect = func() (load.Conn, error) { return clientKind{connect: packageClient}.dial(v.endpoints) }
		v.load.AttemptTimeout = v.load.Patience
	}
	if v.shared > 0 {
		v.load.Connect = sharing(v.endpoints, v.shared)
	}
	v.load.Party = load.Party{Name: cmp.Or(v.party, fmt.Sprint(v.load.Seed)), Size: v.generators, Silence: partySilence}
	if v.load.Trace, err = trace.Create(v.tracePath); err != nil {
		return err
	}
	var generator *load.Generator
	err = v.withGenerator(ctx, v.endpoints, func(g *load.Generator, loading time.Duration) error {
		generator = g
		log.Printf("  loaded in %.1f s", loading.Seconds())
		g.Note(loadingSpell, 0, loading, 0)
		return v.work(g, steps)
	})
	v.load.Trace.Write(trace.Line{Verdict: verdict(generator, err)})
	if err = errors.Join(err, v.load.Trace.Close()); err != nil {
		return err
	}
	for _, r := range v.report.Shifts {
		r.print()
	}
	fmt.Println(verdict(generator, nil))
	v.report.Shifts[0].printHeadline()
	return nil
}

// passed begins the verdict of a generator that found no wrong answer, and finished its audit.
const passed = "passed"

func verdict(g *load.Generator, err error) string {
	if err != nil {
		return "failed: " + err.Error()
	}
	watches, events := g.LostToCompaction()
	return fmt.Sprintf("%s: %d writes, %d errors retried; %d watches were cancelled as compacted, and %d events passed over",
		passed, g.Confirmed(), g.Failures(), watches, events)
}

// A step is a shift at one rate.
type step struct {
	shift
	rate float64
}

func (v *visit) steps() ([]step, error) {
	steps := []step{{v.shift, v.rate}}
	for _, text := range v.then {
		next := step{shift: v.shift}
		rate, duration, timed := strings.Cut(text, ":")
		var rateErr, durationErr error
		if next.rate, rateErr = strconv.ParseFloat(rate, 64); timed {
			next.duration, durationErr = time.ParseDuration(duration)
		}
		if rateErr != nil || durationErr != nil || !(next.rate > 0) || next.duration <= 0 {
			return nil, fmt.Errorf("--then: %q is not a positive RATE or RATE:DURATION", text)
		}
		steps = append(steps, next)
	}
	if c := v.crowd; c.step < 0 || c.step > len(v.then) || c.every < 1 || c.revisions < 1 {
		return nil, errors.New("--storm-step must name a rate of --then, and --storm-every and --storm-revisions must be positive")
	}
	return steps, nil
}

func (v *visit) work(g *load.Generator, steps []step) error {
	if err := g.Meet(); err != nil {
		return err
	}
	if err := v.attach(g, g.Fleet.Watches(), g.Fleet.Connections()); err != nil {
		return err
	}
	oldest, awaitStorm := g.Revision(), func() error { return nil }
	for i, s := range steps {
		var storm *load.Audience
		if i > 0 && i == v.crowd.step {
			storm = v.crowd.gather(g, oldest)
		}
		if err := g.Meet(); err != nil {
			return err
		}
		if storm != nil {
			awaitStorm = replayAfterTakeover(g, storm)
		}
		cores := system.MeterCores(os.Getpid())
		r, err := s.play(g, "given", s.rate)
		if err != nil {
			return err
		}
		r.Usage.GeneratorCores, v.report.Shifts = cores(), append(v.report.Shifts, r)
	}
	if err := awaitStorm(); err != nil {
		return err
	}
	return g.Meet() // or its audit would slow those that are still measuring
}
