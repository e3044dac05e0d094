package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/system"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
)

const (
	// faultLeadIn is the calm before each fault: long enough for a slow put to be in flight.
	faultLeadIn = 3 * time.Second
	// afterMending keeps the load up while what the victim held is confirmed. With
	// no load, the time between two of those stragglers would count as a gap.
	afterMending = time.Second
	slowPut      = 2 * time.Second
)

// A fault strikes the leader, or a follower. Mending is the same for all.
type fault struct {
	name      string
	follower  bool
	cairnOnly bool
	bucket    func(*emulator.Settings) // what ails it meanwhile, or nil
	ifNamed   bool                     // it needs other flags, so it is not among the defaults
	wholeZone bool                     // it strikes every node of the victim's zone, and their disks are lost
	strike    func(ctx context.Context, s *system.System, victim int) error
}

func kill(_ context.Context, s *system.System, victim int) error {
	s.Processes[victim].Kill()
	return nil
}

func terminate(ctx context.Context, s *system.System, victim int) error {
	return s.Processes[victim].Stop(ctx)
}

func pause(_ context.Context, s *system.System, victim int) error {
	s.Processes[victim].Pause()
	return nil
}

func cutFromPeers(_ context.Context, s *system.System, victim int) error {
	s.Cluster.Isolate(s.Cluster.Nodes()[victim])
	return nil
}

func cutOff(ctx context.Context, s *system.System, victim int) error {
	silence := emulator.Settings{Outage: emulator.OutageSilence}
	return errors.Join(s.Cluster.Emulator().SetClient(ctx, s.Cluster.Nodes()[victim].Name, silence), cutFromPeers(ctx, s, victim))
}

// upgrade restarts the nodes with this source's build, by the steps of docs/operate/upgrade.md.
func upgrade(ctx context.Context, s *system.System, leader int) error {
	binary, err := cluster.Build()
	if err != nil {
		return err
	}
	old := s.Cluster.Nodes()[leader]
	followers := s.Cluster.Others(old)
	extra, err := s.Cluster.NewNode()
	if err != nil {
		return err
	}
	for i, n := range append([]*cluster.Node{extra}, followers...) {
		if n.Binary = binary; n != extra {
			err = n.Stop(ctx)
		}
		if err := errors.Join(err, n.Start()); err != nil {
			return err
		}
		if err := cluster.Await(ctx, n.Name+" to stand by", func(ctx context.Context) error {
			if _, err := n.Get(ctx, "/readyz"); err != nil && i < len(followers) && strings.Contains(err.Error(), "stands by") {
				return nil
			}
			_, err := extra.Get(ctx, "/serving")
			return err
		}); err != nil {
			return err
		}
	}
	old.Kill()
	old.Binary = binary
	return nil
}

// upgradeAtOnce stops every node, and starts them all with this source's build.
func upgradeAtOnce(ctx context.Context, s *system.System, _ int) error {
	binary, err := cluster.Build()
	if err != nil {
		return err
	}
	var stops errgroup.Group
	for _, n := range s.Cluster.Nodes() {
		stops.Go(func() error { return n.Stop(ctx) })
	}
	if err := stops.Wait(); err != nil {
		return err
	}
	for _, n := range s.Cluster.Nodes() {
		n.Binary = binary
		err = errors.Join(err, n.Start())
	}
	return err
}

func slowPuts(s *emulator.Settings) { s.PutLatency = emulator.Exactly(slowPut) }

func noBucket(s *emulator.Settings) { s.Outage = emulator.OutageErrors }

var faults = []fault{
	{name: "kill", strike: kill},
	{name: "pause", strike: pause},
	{name: "restart", strike: terminate},
	{name: "cut-off", cairnOnly: true, strike: cutOff},
	{name: "cut-from-followers", cairnOnly: true, strike: cutFromPeers},
	{name: "kill-slow-puts", cairnOnly: true, bucket: slowPuts, strike: kill},
	{name: "pause-slow-puts", cairnOnly: true, ifNamed: true, bucket: slowPuts, strike: pause},
	{name: "kill-outage", cairnOnly: true, ifNamed: true, bucket: noBucket, strike: kill},
	{name: "pause-outage", cairnOnly: true, ifNamed: true, bucket: noBucket, strike: pause},
	{name: "upgrade", cairnOnly: true, ifNamed: true, strike: upgrade},
	{name: "upgrade-at-once", cairnOnly: true, ifNamed: true, strike: upgradeAtOnce},
	{name: "zone-loss", cairnOnly: true, wholeZone: true, strike: pause},
	{name: "follower-kill", follower: true, strike: kill},
	{name: "follower-pause", follower: true, strike: pause},
}

type failoverResult struct {
	System string        `json:"system"`
	Faults []*faultTrial `json:"faults"`
	Calm   *stretch      `json:"calm,omitempty"`
	// CalmTakeovers were all needless.
	CalmTakeovers int64 `json:"calm_takeovers"`
}

type faultTrial struct {
	Fault string   `json:"fault"`
	Load  *stretch `json:"load"`
	// Needless counts takeovers, from the lead-in until all was mended, beyond the
	// one that a leader's fault calls for.
	Needless int64 `json:"needless_takeovers"`
	// LateUploads are the puts and deletes that a paused leader began after it woke, but for its own record.
	LateUploads []emulator.Request `json:"late_uploads,omitempty"`
}

type failover struct {
	options
	name    string
	faults  []string
	rounds  int
	calm    time.Duration
	lasting time.Duration
	proxy   bool
}

func failoverCommand() *cobra.Command {
	var f failover
	cmd := f.command("failover", "Measure the longest gap between confirmed writes through each kind of fault", f.run)
	f.addSystemFlags(cmd)
	cmd.Flags().StringVar(&f.name, "system", system.Cairn, "cairn or etcd, which is only killed, paused and restarted")
	cmd.Flags().StringSliceVar(&f.faults, "faults", faultNames(false), "what to do; with --cairn-flag=--succession=auto or always, also pause-slow-puts, kill-outage and pause-outage; with --cairn-binary, also upgrade and upgrade-at-once")
	cmd.Flags().DurationVar(&f.lasting, "lasting", 3*time.Second, "how long a fault lasts, if writes have by then flowed for a second")
	cmd.Flags().IntVar(&f.rounds, "rounds", 10, "how many times to do each")
	cmd.Flags().DurationVar(&f.calm, "calm", time.Minute, "how long to count takeovers first, with no fault")
	// Stock clients wait seconds for a paused node, and the proxy does not. It is off because etcd's runs have none. Give it
	// to measure the p99 across a silent leader: see journal/792-a-silent-leader-behind-the-proxy.md.
	cmd.Flags().BoolVar(&f.proxy, "proxy", false, "send all of Cairn's clients through cairn proxy")
	return cmd
}

func faultNames(ifNamed bool) (names []string) {
	for _, f := range faults {
		if ifNamed || !f.ifNamed {
			names = append(names, f.name)
		}
	}
	return names
}

func (f *failover) run(ctx context.Context) error {
	if err := errors.Join(checkChoices("faults", f.faults, faultNames(true)),
		checkChoices("system", []string{f.name}, []string{system.Cairn, system.Etcd})); err != nil {
		return err
	}
	zones := f.system.Cairn.Zones
	if len(zones) > 0 && len(zones) != f.system.Nodes {
		return fmt.Errorf("--zones: give one for each of the %d --nodes", f.system.Nodes)
	}
	chosen := slices.DeleteFunc(slices.Clone(faults), func(c fault) bool {
		return !slices.Contains(f.faults, c.name) || c.cairnOnly && f.name != system.Cairn || c.wholeZone && len(zones) == 0
	})
	if len(chosen) == 0 && len(f.faults) > 0 {
		return errors.New("--faults: none can be done, since etcd is only killed, paused and restarted, and zone-loss needs --zones")
	}
	// The proxies that cuts need add a hop, so they are there only for those.
	f.system.Cairn.Proxies = slices.ContainsFunc(chosen, func(c fault) bool { return strings.HasPrefix(c.name, "cut") })
	f.report.Failover = &failoverResult{System: f.name}
	writes := f.rate * (f.calm + time.Duration(f.rounds*len(chosen))*(faultLeadIn+2*f.lasting)).Seconds()
	err := f.withSystem(ctx, f.name, writes, func(s *system.System) error {
		if err := f.useProxy(ctx, s); err != nil {
			return err
		}
		return f.withGenerator(ctx, s.Endpoints, func(g *load.Generator, _ time.Duration) error {
			err := f.attach(g, g.Fleet.Watches(), g.Fleet.Connections())
			if err == nil && f.calm > 0 {
				err = f.stayCalm(g)
			}
			for i := 0; err == nil && i < f.rounds*len(chosen); i++ {
				err = f.try(ctx, s, g, chosen[i%len(chosen)])
			}
			return err
		})
	})
	headline := f.print(chosen)
	if err == nil {
		fmt.Println(headline)
	}
	return err
}

func (f *failover) useProxy(ctx context.Context, s *system.System) error {
	if !f.proxy || f.name != system.Cairn {
		return nil
	}
	k := clientKinds[slices.IndexFunc(clientKinds, func(k clientKind) bool { return k.name == "proxy" })]
	address, _, err := k.startProxy(s, ctx)
	f.load.Connect = func() (load.Conn, error) { return k.dial([]string{address}) }
	f.load.AttemptTimeout = f.load.Patience // the proxy repeats calls itself
	return err
}

func (f *failover) stayCalm(g *load.Generator) error {
	log.Printf("  calm for %v", f.calm)
	before := g.Takeovers()
	record, err := g.Run(f.rate, load.For(f.calm))
	if err == nil {
		f.report.Failover.Calm = newStretch(record, record.From, record.To)
		f.report.Failover.CalmTakeovers = g.Takeovers() - before
	}
	return err
}

// try does one fault under load, and mends it. Writes go on until the victim is
// mended and a little longer, but not for all its catching up, which would only fill the disk.
func (f *failover) try(ctx context.Context, s *system.System, g *load.Generator, c fault) error {
	before := g.Takeovers()
	var victim int
	var struck, mended time.Duration
	record, err := g.Run(f.rate, func(ctx context.Context) (err error) {
		if victim, struck, mended, err = c.inflict(ctx, s, g, f.lasting); err != nil {
			return err
		}
		return wait.Sleep(ctx, afterMending)
	})
	if err == nil {
		err = s.AwaitReady(ctx)
	}
	if err == nil {
		err = g.Flood(1) // to learn the term
	}
	var late []emulator.Request
	if err == nil && s.Cluster != nil && strings.HasPrefix(c.name, "pause") {
		late, err = uploadsSince(ctx, s.Cluster, victim, time.Now().Add(mended-g.Now()))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.name, err)
	}
	trial := &faultTrial{c.name, newStretch(record, struck, mended), g.Takeovers() - before, late}
	if !c.follower {
		trial.Needless = max(0, trial.Needless-1)
	}
	f.report.Failover.Faults = append(f.report.Failover.Faults, trial)
	log.Printf("  %s: longest gap %.0f ms, last watcher p99 %.0f ms, %d takeovers", c.name, trial.Load.LongestGap, trial.Load.LastWatcher.P99, g.Takeovers()-before)
	for _, r := range late {
		log.Printf("  after waking, the old leader sent %+v", r)
	}
	return nil
}

// uploadsSince returns a node's puts and deletes, but for the puts of its own record.
func uploadsSince(ctx context.Context, c *cluster.Cluster, node int, since time.Time) ([]emulator.Request, error) {
	name := c.Nodes()[node].Name
	requests, err := c.Emulator().Log(ctx, since)
	return slices.DeleteFunc(requests, func(r emulator.Request) bool {
		uploads := r.Operation == emulator.Delete || r.Operation == emulator.Put && path.Base(r.Object) != name
		return r.Client != name || !uploads
	}), err
}

func (c fault) inflict(ctx context.Context, s *system.System, g *load.Generator, lasting time.Duration) (victim int, struck, mended time.Duration, err error) {
	if c.bucket != nil {
		usual, err := s.Cluster.Emulator().Settings(ctx)
		if err != nil {
			return 0, 0, 0, err
		}
		ailing := usual
		c.bucket(&ailing)
		if err := s.Cluster.Emulator().Set(ctx, ailing); err != nil {
			return 0, 0, 0, err
		}
		defer func() { _ = s.Cluster.Emulator().Set(ctx, usual) }() // a dead emulator fails the run anyway
	}
	// The jitter keeps the fault from always meeting the same phase of flushes and heartbeats.
	if err := wait.Sleep(ctx, faultLeadIn+time.Duration(g.Revision()%1000)*slowPut/1000); err != nil {
		return 0, 0, 0, err
	}
	if victim, err = s.Leader(ctx); err != nil {
		return 0, 0, 0, err
	}
	if c.follower {
		victim = (victim + 1) % len(s.Processes)
	}
	term, struck := g.Term(), g.Now()
	victims := c.victims(s, victim)
	for _, victim := range victims {
		if err := c.strike(ctx, s, victim); err != nil {
			return 0, 0, 0, err
		}
	}
	if !c.follower {
		if err := g.AwaitTermAfter(term); err != nil {
			return 0, 0, 0, err
		}
	}
	if err := wait.Sleep(ctx, max(time.Second, struck+lasting-g.Now())); err != nil {
		return 0, 0, 0, err
	}
	mended = g.Now()
	for _, victim := range victims {
		if c.wholeZone {
			s.Processes[victim].Kill()
			err = errors.Join(err, s.Cluster.Nodes()[victim].WipeDisk())
		}
		err = errors.Join(err, mend(ctx, s, victim))
	}
	return victim, struck, mended, err
}

func (c fault) victims(s *system.System, first int) (all []int) {
	if !c.wholeZone {
		return []int{first}
	}
	nodes := s.Cluster.Nodes()
	for _, n := range s.Cluster.ZoneOf(nodes[first]) {
		all = append(all, slices.Index(nodes, n))
	}
	return all
}

func mend(ctx context.Context, s *system.System, victim int) error {
	if s.Cluster != nil {
		s.Cluster.Heal()
		if err := s.Cluster.Emulator().ResetClient(ctx, s.Cluster.Nodes()[victim].Name); err != nil {
			return err
		}
	}
	if p := s.Processes[victim]; p.Running() {
		p.Resume()
		return nil
	}
	return s.Processes[victim].Start()
}

func (f *failover) print(chosen []fault) (headline string) {
	result := f.report.Failover
	t := table{{"longest gap between confirmed writes, ms", "median", "worst", "rounds", "needless takeovers", "last watcher's p99: median (worst)"}}
	headline = "headline:"
	total := result.CalmTakeovers
	for _, c := range chosen {
		var gaps, p99s []float64
		var needless int64
		for _, trial := range result.Faults {
			if trial.Fault == c.name {
				gaps, needless = append(gaps, trial.Load.LongestGap), needless+trial.Needless
				p99s = append(p99s, trial.Load.LastWatcher.P99)
			}
		}
		if slices.Sort(gaps); len(gaps) > 0 {
			t.add(c.name, number(median(gaps)), number(slices.Max(gaps)), fmt.Sprint(len(gaps)), fmt.Sprint(needless), medianAndWorst(p99s))
			headline += fmt.Sprintf(" %s_ms=%s", strings.ReplaceAll(c.name, "-", "_"), number(median(gaps)))
		}
		total += needless
	}
	if result.Calm != nil {
		t.add(fmt.Sprintf("no fault, for %v", f.calm), "-", number(result.Calm.LongestGap), "1", fmt.Sprint(result.CalmTakeovers), number(result.Calm.LastWatcher.P99))
	}
	t.print()
	return fmt.Sprintf("%s needless_takeovers=%d", headline, total)
}
