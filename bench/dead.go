package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/system"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	// surveyTime is the load that shows which node is the busiest.
	surveyTime = time.Second
	// deathLeadIn is the least load before a death. Up to as much again is added,
	// so that deaths do not all meet the same phase of flushes and heartbeats.
	deathLeadIn = time.Second
	// deathLeadOut keeps the load up past the window, so that its last gap is a real one.
	deathLeadOut = 500 * time.Millisecond
	// proxySettling lets a new proxy meet the nodes before its idle memory is read.
	proxySettling = 3 * time.Second
)

// A death strikes the node that has the most clients, which is first made the leader or a follower.
type death struct {
	name   string
	leader bool
	// wholeZone says that every other node of its zone is struck with it.
	wholeZone bool
	strike    func(ctx context.Context, s *system.System, victim int) error
}

func unplug(_ context.Context, s *system.System, victim int) error {
	return s.Machines[victim].Unplug()
}

func cutFromClients(_ context.Context, s *system.System, victim int) error {
	return s.Machines[victim].CutFromClients()
}

var deaths = []death{
	{name: "leader-unplugged", leader: true, strike: unplug},
	{name: "leader-paused", leader: true, strike: pause},
	{name: "follower-unplugged", strike: unplug},
	{name: "follower-paused", strike: pause},
	{name: "client-cut", strike: cutFromClients},
	{name: "zone-unplugged", leader: true, wholeZone: true, strike: unplug},
}

// A deadRun is one kind of client's turn, on fresh data.
type deadRun struct {
	Client string        `json:"client"`
	Error  string        `json:"error,omitempty"`
	Steady *stretch      `json:"steady,omitempty"`
	Usage  system.Usage  `json:"usage"` // during Steady
	Proxy  *proxyUsage   `json:"proxy,omitempty"`
	Trials []*deathTrial `json:"trials"`
}

type proxyUsage struct {
	IdleBytes   float64 `json:"idle_bytes"`
	SteadyBytes float64 `json:"steady_bytes"`
	Cores       float64 `json:"cores"`
}

// A deathTrial's Load is the writes that were due in the killWindow after a death.
type deathTrial struct {
	Fault string   `json:"fault"`
	Load  *stretch `json:"load"`
	// Failures counts failed calls and broken streams, from the lead-in until the node was back.
	Failures int64 `json:"failures"`
	// Share is the victim's part of all that the nodes were sending their clients, if that is known.
	Share float64 `json:"victims_share,omitempty"`
}

type deadMachine struct {
	options
	clients, faults []string
	chosen          []death // by faults
	endpoints       []string
	rounds, idle    int
	steady, rest    time.Duration
}

func deadCommand() *cobra.Command {
	var d deadMachine
	cmd := d.command("dead", "Measure what a machine that dies in silence costs each kind of client", d.run)
	d.addSystemFlags(cmd)
	f := cmd.Flags()
	f.StringSliceVar(&d.clients, "clients", clientNames(), "the clients to try; all but etcd's use Cairn")
	f.StringSliceVar(&d.faults, "faults", deathNames(), "what to do")
	f.IntVar(&d.rounds, "rounds", 10, "how many times to do each")
	f.DurationVar(&d.steady, "duration", 20*time.Second, "length of the steady measurement that comes first")
	// A rest lets clients find a mended node before the next death; on an earlier build 9 s of it brought the median from 1.2-1.6 s to
	// 0.53 s. Idle clients show what a fleet adds to a failover, which is no gain in speed. Both are off because they make a run longer
	// or heavier. Give them to measure those cases. See journal/136-measuring-a-dead-machine.md.
	f.DurationVar(&d.rest, "rest", 0, "time for clients to reconnect to a mended node before the next round; without it they crowd on one node")
	f.IntVar(&d.idle, "idle-clients", 0, "how many idle users of package client to connect as well")
	f.StringSliceVar(&d.endpoints, "endpoints", nil, "servers of your own, which you strike and mend --rounds times")
	_ = f.MarkHidden("stock-client") // it exists, and here there is no other
	return cmd
}

func clientNames() (names []string) {
	for _, k := range clientKinds {
		names = append(names, k.name)
	}
	return names
}

func deathNames() (names []string) {
	for _, d := range deaths {
		names = append(names, d.name)
	}
	return names
}

func (d *deadMachine) run(ctx context.Context) error {
	if err := errors.Join(checkChoices("clients", d.clients, clientNames()), checkChoices("faults", d.faults, deathNames())); err != nil {
		return err
	}
	zones := d.system.Cairn.Zones
	if len(zones) > 0 && len(zones) != d.system.Nodes {
		return fmt.Errorf("--zones: give one for each of the %d --nodes", d.system.Nodes)
	}
	d.chosen = slices.DeleteFunc(slices.Clone(deaths), func(c death) bool { return !slices.Contains(d.faults, c.name) || c.wholeZone && len(zones) == 0 })
	if len(d.chosen) == 0 && len(d.faults) > 0 {
		return errors.New("--faults: zone-unplugged needs --zones")
	}
	kinds := slices.DeleteFunc(slices.Clone(clientKinds), func(k clientKind) bool { return !slices.Contains(d.clients, k.name) })
	if d.endpoints != nil && (len(kinds) != 1 || kinds[0].name == "haproxy") {
		return errors.New("with --endpoints, give one of --clients other than haproxy")
	}
	if d.endpoints == nil {
		var systems []string
		for _, k := range kinds {
			systems = append(systems, k.system)
		}
		d.system.Machines = true
		if err := system.EnterNamespace(d.system, systems); err != nil {
			return err
		}
	}
	// One client's failure leaves the others' turns, and its own earlier trials, standing.
	var failures []error
	for _, k := range kinds {
		r := &deadRun{Client: k.name}
		d.report.Dead = append(d.report.Dead, r)
		err := d.withServers(ctx, k, func(s *system.System) error {
			return withIdleClients(ctx, s.Endpoints, d.idle, func() error { return d.measure(ctx, s, k, r) })
		})
		if err != nil {
			r.Error = err.Error()
			log.Printf("  %s FAILED: %v", k.name, err)
			failures = append(failures, fmt.Errorf("%s: %w", k.name, err))
		}
	}
	headline := d.print()
	if failures == nil {
		fmt.Println(headline)
	}
	return errors.Join(failures...)
}

func (d *deadMachine) withServers(ctx context.Context, k clientKind, work func(*system.System) error) error {
	if d.endpoints == nil {
		round := surveyTime + 2*deathLeadIn + killWindow
		return d.withSystem(ctx, k.system, d.rate*(d.steady+time.Duration(d.rounds*len(d.chosen))*round).Seconds(), work)
	}
	s, err := system.Given(d.endpoints, d.system)
	if err != nil {
		return err
	}
	return s.Close(work(s))
}

func (d *deadMachine) measure(ctx context.Context, s *system.System, k clientKind, r *deadRun) error {
	endpoints, proxyPID := s.Endpoints, 0
	if k.startProxy != nil {
		address, pid, err := k.startProxy(s, ctx)
		if err == nil {
			err = wait.Sleep(ctx, proxySettling)
		}
		if err != nil {
			return err
		}
		endpoints, proxyPID, r.Proxy = []string{address}, pid, &proxyUsage{IdleBytes: system.ResidentBytes(pid)}
	}
	o := d.options
	o.load.Connect = func() (load.Conn, error) { return k.dial(endpoints) }
	if k.repeats {
		o.load.AttemptTimeout = o.load.Patience
	}
	// Every kind has as many connections for its writes as the nodes would get directly.
	return o.withGenerator(ctx, s.Endpoints, func(g *load.Generator, _ time.Duration) error {
		err := o.attach(g, g.Fleet.Watches(), g.Fleet.Connections())
		if err == nil && d.steady > 0 {
			err = d.measureSteady(ctx, s, g, proxyPID, r)
		}
		if err != nil {
			return err
		}
		if d.endpoints != nil {
			return repeat(d.rounds, r, func(int) (*deathTrial, error) { return d.observe(ctx, s, g) })
		}
		return repeat(d.rounds*len(d.chosen), r, func(i int) (*deathTrial, error) { return d.inflict(ctx, s, g, d.chosen[i%len(d.chosen)]) })
	})
}

func (d *deadMachine) measureSteady(ctx context.Context, s *system.System, g *load.Generator, proxyPID int, r *deadRun) (err error) {
	proxyCores := system.MeterCores(proxyPID)
	r.Usage, err = s.Measure(ctx, func() error {
		record, err := g.Run(d.rate, load.For(d.steady))
		if err == nil {
			r.Steady = &stretch{Summary: record.Summary()}
			log.Printf("  steady: last watcher %v; generator's lag %v", r.Steady.LastWatcher, r.Steady.Lag)
		}
		return err
	})
	if r.Proxy != nil {
		r.Proxy.Cores, r.Proxy.SteadyBytes = proxyCores(), system.ResidentBytes(proxyPID)
	}
	return err
}

func repeat(times int, r *deadRun, try func(i int) (*deathTrial, error)) error {
	for i := range times {
		t, err := try(i)
		if err != nil {
			return err
		}
		r.Trials = append(r.Trials, t)
		log.Printf("  %s, %s: last watcher p99 %.0f ms, confirm p99 %.0f ms, longest gap %.0f ms, %d failed",
			r.Client, t.Fault, t.Load.LastWatcher.P99, t.Load.Confirm.P99, t.Load.LongestGap, t.Failures)
	}
	return nil
}

// inflict does one death. The victim stays dead until every write has reached every watcher.
func (d *deadMachine) inflict(ctx context.Context, s *system.System, g *load.Generator, c death) (*deathTrial, error) {
	failures := g.Failures()
	victims, share, err := d.busiest(s, g, c.wholeZone)
	if err != nil {
		return nil, err
	}
	victim := victims[0]
	leader, err := s.Leader(ctx)
	switch {
	case err != nil:
	case c.leader && leader != victim:
		err = s.MoveLeader(ctx, victim)
	case !c.leader && leader == victim:
		err = s.MoveLeader(ctx, (victim+1)%len(s.Processes))
	}
	if err != nil {
		return nil, err
	}
	window, err := d.playThrough(g, func(ctx context.Context) (time.Duration, error) {
		if err := wait.Sleep(ctx, deathLeadIn+time.Duration(g.Revision()%1000)*deathLeadIn/1000); err != nil {
			return 0, err
		}
		struck := g.Now()
		var strikes errgroup.Group
		for _, victim := range victims {
			strikes.Go(func() error { return c.strike(ctx, s, victim) })
		}
		return struck, strikes.Wait()
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.name, err)
	}
	for _, victim := range victims {
		if err := s.Machines[victim].Plug(); err != nil {
			return nil, err
		}
		s.Processes[victim].Resume()
	}
	err = errors.Join(s.AwaitReady(ctx), wait.Sleep(ctx, d.rest))
	return &deathTrial{c.name, window, g.Failures() - failures, share}, err
}

// observe measures one death that someone else causes, and waits for them to mend it.
func (d *deadMachine) observe(ctx context.Context, s *system.System, g *load.Generator) (*deathTrial, error) {
	failures, fault := g.Failures(), "follower"
	window, err := d.playThrough(g, func(ctx context.Context) (time.Duration, error) {
		log.Printf("  strike a machine now")
		death, err := s.AwaitDeath(ctx)
		if death.Led {
			fault = "leader"
		}
		return g.Now() - time.Since(death.At), err
	})
	if err != nil {
		return nil, err
	}
	log.Printf("  mend it now")
	err = s.AwaitReady(ctx)
	return &deathTrial{Fault: fault, Load: window, Failures: g.Failures() - failures}, err
}

// playThrough keeps up the load through a strike, which says when it was, and the window after it.
func (d *deadMachine) playThrough(g *load.Generator, strike func(context.Context) (time.Duration, error)) (*stretch, error) {
	var struck time.Duration
	record, err := g.Run(d.rate, func(ctx context.Context) (err error) {
		if struck, err = strike(ctx); err != nil {
			return err
		}
		return wait.Sleep(ctx, struck+killWindow+deathLeadOut-g.Now())
	})
	if err != nil {
		return nil, err
	}
	record = record.Between(struck-deathLeadIn, record.To)
	from, to := record.LongestSilence(struck + killWindow)
	return &stretch{Summary: record.Between(struck, struck+killWindow).Summary(), LongestGap: milliseconds(to - from)}, nil
}

// busiest returns the node that sends its clients the most, or all of the zone that does, and their share of all that is sent.
func (d *deadMachine) busiest(s *system.System, g *load.Generator, wholeZone bool) (nodes []int, share float64, err error) {
	sent := make([]float64, len(s.Machines))
	read := func() error {
		for i, m := range s.Machines {
			bytes, err := m.BytesToClients()
			if err != nil {
				return err
			}
			sent[i] = bytes - sent[i]
		}
		return nil
	}
	if err := read(); err != nil {
		return nil, 0, err
	}
	if _, err := g.Run(d.rate, load.For(surveyTime)); err != nil {
		return nil, 0, err
	}
	if err := read(); err != nil {
		return nil, 0, err
	}
	var all float64
	for _, bytes := range sent {
		all += bytes
	}
	zones := d.system.Cairn.Zones
	for first := range sent {
		var group []int
		var bytes float64
		for i := range sent {
			if i == first || wholeZone && zones[i] == zones[first] {
				group, bytes = append(group, i), bytes+sent[i]
			}
		}
		// A zone of one node would be no more than a leader's death.
		if part := bytes / max(all, 1); len(group) > len(nodes) || len(group) == len(nodes) && part > share {
			nodes, share = group, part
		}
	}
	return nodes, share, nil
}

func (d *deadMachine) print() (headline string) {
	steady := table{{"steady, ms", "p50", "p99", "confirm p50", "nodes' cores", "proxy's cores", "its MB, idle", "and loaded"}}
	trials := table{{"after a death, ms: median (worst)", "rounds", "p99 to the last watcher", "write gap", "failed calls"}}
	headline = "headline:"
	for _, r := range d.report.Dead {
		if s := r.Steady; s != nil {
			cells := []string{r.Client, number(s.LastWatcher.P50), number(s.LastWatcher.P99), number(s.Confirm.P50), number(r.Usage.Cores)}
			if p := r.Proxy; p != nil {
				cells = append(cells, number(p.Cores), number(p.IdleBytes/1e6), number(p.SteadyBytes/1e6))
			}
			steady.add(cells...)
		}
		for _, fault := range append(deathNames(), "leader", "follower") {
			var p99s, gaps, failures []float64
			for _, t := range r.Trials {
				if t.Fault == fault {
					p99s, gaps, failures = append(p99s, t.Load.LastWatcher.P99), append(gaps, t.Load.LongestGap), append(failures, float64(t.Failures))
				}
			}
			if len(p99s) > 0 {
				trials.add(r.Client+", "+fault, fmt.Sprint(len(p99s)), medianAndWorst(p99s), medianAndWorst(gaps), medianAndWorst(failures))
				headline += fmt.Sprintf(" %s_%s_ms=%.0f", r.Client, strings.ReplaceAll(fault, "-", "_"), median(p99s))
			}
		}
	}
	steady.print()
	trials.print()
	return headline
}

// medianAndWorst sorts values.
func medianAndWorst(values []float64) string {
	slices.Sort(values)
	return fmt.Sprintf("%.0f (%.0f)", median(values), slices.Max(values))
}
