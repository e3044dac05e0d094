package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/system"
	"github.com/cairn-kv/cairn/bench/internal/workload"
	"github.com/cairn-kv/cairn/client"
)

const (
	// calmShare of the capacity is offered before and after the overload.
	calmShare = 0.5
	// A cluster is well once it refuses no more, and for a second no wellStep has a p99 over both wellP99 and twice that of the calm.
	wellStep = 250 * time.Millisecond
	wellP99  = 100.0 // ms
)

type overloadRun struct {
	Client string `json:"client"`
	// Capacity is the mean of what a closed loop made before the overload, and after it. Offered goes by the first.
	Capacity   float64    `json:"capacity_writes_per_second"`
	Capacities [2]float64 `json:"capacity_before_and_after"`
	Offered    float64    `json:"offered_writes_per_second"`
	Confirmed  float64    `json:"confirmed_writes_per_second"`
	// BySecond is Confirmed for each second of the overload, and of the calm after it.
	BySecond []float64    `json:"confirmed_by_second"`
	Calm     load.Summary `json:"calm"`
	Served   load.Summary `json:"served"`
	Refused  load.Latency `json:"refused"`
	// WellAfter is as long as the calm if the cluster was never well again.
	WellAfter float64      `json:"well_after_seconds"`
	Takeovers int64        `json:"takeovers"`
	Usage     system.Usage `json:"usage"`
}

type overload struct {
	options
	clients        []string
	heartbeats     int
	times          float64
	duration, calm time.Duration
	capacityGiven  bool
}

func overloadCommand() *cobra.Command {
	var o overload
	cmd := o.command("overload", "Measure a cluster's capacity, and then offer it more, in an open loop that gives up what is refused", o.run)
	o.addSystemFlags(cmd)
	f := cmd.Flags()
	cmd.PreRun = func(*cobra.Command, []string) { o.capacityGiven = f.Changed("rate") }
	f.Lookup("rate").Usage = "the capacity, in writes a second (default: as many as --writers can make)"
	o.load.AttemptTimeout, f.Lookup("attempt-timeout").DefValue = 4*time.Second, "4s"
	_ = f.MarkHidden("stock-client") // --clients says so
	f.StringSliceVar(&o.clients, "clients", []string{"plain"}, "the clients to try: lean, plain, proxy or package")
	f.IntVar(&o.heartbeats, "heartbeats", 0, "write so many small keys (default: the fleet's keys)")
	f.Float64Var(&o.times, "times", 2, "how many times the capacity to offer")
	f.DurationVar(&o.duration, "duration", 20*time.Second, "length of the overload")
	f.DurationVar(&o.calm, "calm", 8*time.Second, "length of the calm after it, at half the capacity, and of the measurement of the capacity")
	f.IntVar(&o.load.FloodWriters, "writers", 2048, "how many writes are in flight while the capacity is measured")
	f.IntVar(&o.load.Connections, "connections", 8, "how many connections for each node carry the writes")
	return cmd
}

func (o *overload) run(ctx context.Context) error {
	if o.heartbeats < 0 || !(o.times >= 1) || o.duration <= 0 || o.calm <= 0 || o.load.FloodWriters < 1 || o.load.Connections < 1 {
		return errors.New("--heartbeats, --duration, --calm, --writers and --connections must be positive, and --times at least 1")
	}
	if err := checkChoices("clients", o.clients, []string{"lean", "plain", "proxy", "package"}); err != nil {
		return err
	}
	watches, connections := o.load.Fleet.Watches(), o.load.Fleet.Connections()
	if o.heartbeats > 0 {
		o.load.Fleet, watches = workload.NewHeartbeats(o.prefix, o.heartbeats), nil
		for _, span := range append(o.load.Fleet.Racks(), o.load.Fleet.All()) {
			watches = append(watches, workload.Watch{Span: span})
		}
		connections = 1 + len(watches)/watchersPerConnection
	}
	for _, name := range o.clients {
		r := &overloadRun{Client: name}
		o.report.Overload = append(o.report.Overload, r)
		if err := o.withSystem(ctx, system.Cairn, 0, func(s *system.System) error {
			through, err := o.through(ctx, s, name)
			if err != nil {
				return err
			}
			return through.withGenerator(ctx, s.Endpoints, func(g *load.Generator, _ time.Duration) error {
				if err := g.Watch(watches, connections); err != nil {
					return err
				}
				return o.measure(ctx, s, g, r)
			})
		}); err != nil {
			return err
		}
		r.print()
	}
	r := o.report.Overload[0]
	fmt.Printf("headline: confirmed_share=%.2f refusal_max_ms=%.0f well_after_s=%.2f takeovers=%d\n", r.Confirmed/r.Capacity, r.Refused.Max, r.WellAfter, r.Takeovers)
	return nil
}

// through returns the options for a generator that uses one kind of client.
func (o *overload) through(ctx context.Context, s *system.System, kind string) (options, error) {
	through := o.options
	through.load.StockClient = kind != "lean"
	through.load.Refused = func(err error) bool { return errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) }
	switch kind {
	case "proxy":
		address, _, err := s.StartProxy(ctx)
		through.load.Connect = func() (load.Conn, error) { return load.Dial(address) }
		return through, err
	case "package": // which answers a refusal by waiting, until the call's deadline
		through.load.Connect = func() (load.Conn, error) { return connOf(packageClient(s.Endpoints)) }
		through.load.Refused = func(err error) bool {
			_, unknown := errors.AsType[*client.UnknownError](err)
			return !unknown
		}
	}
	return through, nil
}

func (o *overload) measure(ctx context.Context, s *system.System, g *load.Generator, r *overloadRun) (err error) {
	if err := g.FloodWhile(load.For(o.warmUp)); err != nil {
		return err
	}
	if r.Capacities[0], err = o.capacity(g); err != nil {
		return err
	}
	r.Offered = o.times * r.Capacities[0]
	log.Printf("  offering %.0f writes a second for %v, between calms", r.Offered, o.duration)
	lead, term := o.calm/2, g.Term()
	var record *load.Record
	if r.Usage, err = s.Measure(ctx, func() (err error) {
		record, err = g.RunShaped(r.Offered, func(t time.Duration) float64 {
			if lead <= t && t < lead+o.duration {
				return 1
			}
			return calmShare / o.times
		}, load.For(lead+o.duration+o.calm))
		return err
	}); err != nil {
		return err
	}
	r.Takeovers = g.Term() - term
	r.judge(record, record.From+lead, record.From+lead+o.duration)
	r.Capacities[1], err = o.capacity(g)
	r.Capacity = (r.Capacities[0] + r.Capacities[1]) / 2
	return err
}

// capacity returns how many writes a second a closed loop gets confirmed and delivered.
func (o *overload) capacity(g *load.Generator) (float64, error) {
	if o.capacityGiven {
		return o.rate, nil
	}
	log.Printf("  measuring the capacity")
	began, before := g.Now(), g.Confirmed()
	err := g.FloodWhile(load.For(o.calm))
	return float64(g.Confirmed()-before) / (g.Now() - began).Seconds(), err
}

// judge takes the figures from a record whose overload lasted from one time to another.
func (r *overloadRun) judge(record *load.Record, from, to time.Duration) {
	calm, _ := record.Between(record.From, from).WithoutRefusals()
	served, refused := record.Between(from, to).WithoutRefusals()
	r.Calm, r.Served, r.Refused, r.Confirmed = calm.Summary(), served.Summary(), refused, record.ConfirmedRate(from, to)
	for t := from; t+time.Second <= record.To; t += time.Second {
		r.BySecond = append(r.BySecond, record.ConfirmedRate(t, t+time.Second))
	}
	for t := to; t+wellStep <= record.To; t += wellStep {
		served, refused := record.Between(t, t+wellStep).WithoutRefusals()
		s := served.Summary()
		slow := max(s.Confirm.P99, s.LastWatcher.P99) > max(wellP99, 2*r.Calm.LastWatcher.P99)
		if refused.Count > 0 || slow && (t-to).Seconds() < r.WellAfter+1 {
			r.WellAfter = (t + wellStep - to).Seconds()
		}
	}
}

func (r *overloadRun) print() {
	t := table{{r.Client}}
	var rates string
	for _, rate := range r.BySecond {
		rates += fmt.Sprintf("%.0f ", 100*rate/r.Capacity)
	}
	t.addf("capacity before, after", "%.0f, %.0f writes a second", r.Capacities[0], r.Capacities[1])
	t.addf("offered, confirmed", "%.0f, %.0f (%.0f%%)", r.Offered, r.Confirmed, 100*r.Confirmed/r.Capacity)
	t.add("% of capacity, by second", rates)
	t.addf("refused", "%d: %v", r.Refused.Count, r.Refused)
	t.add("confirm", r.Served.Confirm.String())
	t.addf("last watcher", "%v; calm p99 %.0f ms", r.Served.LastWatcher, r.Calm.LastWatcher.P99)
	t.add("generator's lag", r.Served.Lag.String())
	t.addf("conflicts, errors, takeovers", "%d, %d, %d", r.Served.Conflicts, r.Served.Failures, r.Takeovers)
	t.addf("well again after", "%.2f s", r.WellAfter)
	t.addf("cores of nodes, generator", "%.1f, %.1f", r.Usage.Cores, r.Usage.GeneratorCores)
	t.print()
}
