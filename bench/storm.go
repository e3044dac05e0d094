package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/bench/internal/floor"
	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/system"
	"github.com/cairn-kv/cairn/bench/internal/workload"
	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/s3"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/cluster"
)

const (
	stormCacheBytes = 1 << 30
	// One watcher in currentEvery is there before the storm, and is timed. That is
	// prime so as to pick some of every kind.
	currentEvery = 7
	// Latecomers join in mid-storm, and are only a little behind.
	latecomers       = 100
	latecomersJoin   = 2 * time.Second
	latecomersBehind = 5 * time.Second
	listPageKeys     = 500
	// Every watcher of a rack or more stalls, on this many connections.
	stalledConnections = 100
)

type stormResult struct {
	System         string  `json:"system"`
	HistoryWrites  int     `json:"history_writes"`
	HistorySeconds float64 `json:"history_seconds"` // that writing it took
	// HistoryBytes is the size of the chunks that hold it.
	HistoryBytes float64 `json:"history_bytes"`

	Calm load.Summary `json:"calm"`
	// The lone watcher and the old read both go back to the start of the history.
	LoneWatcherSeconds float64      `json:"lone_watcher_seconds"`
	OldReadSeconds     float64      `json:"old_read_seconds"`
	ListSeconds        float64      `json:"list_seconds"`
	ListFloorSeconds   float64      `json:"list_floor_seconds"`
	DuringList         load.Summary `json:"during_list"`

	DuringStall  load.Summary `json:"during_stall"`
	StallUsage   system.Usage `json:"stall_usage"`
	StallCatchUp load.Latency `json:"stall_catch_up"`

	Storm            *stretch     `json:"storm,omitempty"`
	Replaying        *stretch     `json:"replaying,omitempty"` // the storm, once its watchers have connected
	CatchUp          load.Latency `json:"catch_up"`
	LatecomerCatchUp load.Latency `json:"latecomer_catch_up"`
	ReplayedBytes    float64      `json:"replayed_bytes"`
	FurtherTakeovers int64        `json:"further_takeovers"`
	Usage            system.Usage `json:"usage"`
	DownloadSeconds  float64      `json:"download_floor_seconds"`
	PushSeconds      float64      `json:"push_floor_seconds"`

	RebuildSeconds      float64      `json:"rebuild_seconds"`
	RebuildBytes        float64      `json:"rebuild_bytes"`
	RebuildFloorSeconds float64      `json:"rebuild_floor_seconds"`
	DuringRebuild       load.Summary `json:"during_rebuild"`
}

var stormParts = []string{"lone", "list", "stall", "storm", "rebuild"}

type storm struct {
	options
	name          string
	parts         []string
	history, calm time.Duration
	heartbeats    bool

	servers   *system.System
	generator *load.Generator
	result    stormResult
	oldest    int64           // the revision just before the history
	loaded    []bucket.Object // the chunks from before it
	chunks    []bucket.Object // that hold the history
	bucket    bucket.Bucket   // nil unless it is Cairn
}

func stormCommand() *cobra.Command {
	var s storm
	cmd := s.command("storm", "Kill the leader, and have every watcher replay history at once", s.run)
	s.addSystemFlags(cmd)
	// The replaying watchers stand for thousands of machines. With gRPC's client they would starve the servers.
	s.load.StockClient, cmd.Flag("stock-client").DefValue = false, "false"
	cmd.Flags().StringVar(&s.name, "system", system.Cairn, "cairn or etcd, which is not rebuilt")
	cmd.Flags().StringSliceVar(&s.parts, "parts", stormParts, "what to measure")
	cmd.Flags().DurationVar(&s.history, "history", time.Hour, "how much history to write first, counted at --rate")
	cmd.Flags().DurationVar(&s.calm, "calm", 20*time.Second, "length of the calm measurement, and half that of the stall")
	cmd.Flags().BoolVar(&s.heartbeats, "heartbeats", false, "give the machines no tasks, so that every write is small")
	return cmd
}

func (s *storm) run(ctx context.Context) error {
	if err := errors.Join(checkChoices("parts", s.parts, stormParts),
		checkChoices("system", []string{s.name}, []string{system.Cairn, system.Etcd})); err != nil {
		return err
	}
	if s.heartbeats {
		s.load.Fleet = workload.NewWithTasks(s.prefix, s.scale, 0)
	}
	s.report.Storm = &s.result
	s.result.System, s.result.HistoryWrites = s.name, max(1, int(s.rate*s.history.Seconds()))
	s.system.Cairn.Flags = slices.Insert(s.system.Cairn.Flags, 0, fmt.Sprint("--cache-bytes=", stormCacheBytes))
	// The storm and the rest are guessed to take a tenth of the history's time, and a minute.
	err := s.withSystem(ctx, s.name, s.rate*(s.history*11/10+time.Minute).Seconds(), func(servers *system.System) error {
		return s.withGenerator(ctx, servers.Endpoints, func(g *load.Generator, _ time.Duration) error {
			s.servers, s.generator = servers, g
			return s.measure(ctx)
		})
	})
	s.result.print()
	if r := &s.result; err == nil {
		fmt.Printf("headline: caught_up_s=%.1f floor_s=%.1f storm_p99_ms=%.2f calm_p99_ms=%.2f lone_s=%.2f list_s=%.1f rebuild_s=%.1f\n",
			r.CatchUp.Max/1000, max(r.DownloadSeconds, r.PushSeconds), orZero(r.Storm).Confirm.P99, r.Calm.Confirm.P99,
			r.LoneWatcherSeconds, r.ListSeconds, r.RebuildSeconds)
	}
	return err
}

func (s *storm) measure(ctx context.Context) error {
	g := s.generator
	if err := s.writeHistory(ctx); err != nil {
		return err
	}
	var current []workload.Watch
	for some := range slices.Chunk(g.Fleet.Watches(), currentEvery) {
		current = append(current, some[0])
	}
	if err := s.attach(g, current, 1+g.Fleet.Connections()/currentEvery); err != nil {
		return err
	}
	log.Printf("  calm for %v", s.calm)
	calm, err := g.Run(s.rate, load.For(s.calm))
	if err != nil {
		return err
	}
	s.result.Calm = calm.Summary()
	for i, part := range []func(context.Context) error{s.goBackAlone, s.list, s.stall, s.replay, s.rebuild} {
		if name := stormParts[i]; slices.Contains(s.parts, name) {
			if err := part(ctx); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

func (s *storm) writeHistory(ctx context.Context) (err error) {
	g := s.generator
	if c := s.servers.Cluster; c != nil {
		if s.bucket, err = s3.Open(ctx, c.BucketURL()); err != nil {
			return err
		}
	}
	if s.loaded, err = s.flushedChunks(ctx); err != nil {
		return err
	}
	log.Printf("  writing %v of history: %d writes", s.history, s.result.HistoryWrites)
	s.oldest = g.Revision()
	began := g.Now()
	if err := g.Flood(s.result.HistoryWrites); err != nil {
		return err
	}
	s.result.HistorySeconds = (g.Now() - began).Seconds()
	// A real bucket is elsewhere. The emulator's gigabytes of dirty pages would go to the logs' disk in mid-storm.
	syscall.Sync()
	return nil
}

// findHistory notes the chunks that a storm will need: all since the keys were
// loaded, the calm and the other parts included.
func (s *storm) findHistory(ctx context.Context) error {
	all, err := s.flushedChunks(ctx)
	loaded := map[string]bool{}
	for _, o := range s.loaded {
		loaded[o.Name] = true
	}
	s.chunks = slices.DeleteFunc(all, func(o bucket.Object) bool { return loaded[o.Name] })
	return err
}

// flushedChunks waits until the bucket has every write, and lists its chunks.
func (s *storm) flushedChunks(ctx context.Context) ([]bucket.Object, error) {
	if s.bucket == nil {
		return nil, nil
	}
	wait, cancel := context.WithTimeout(ctx, s.load.Patience)
	defer cancel()
	if _, err := s.servers.Cluster.AwaitHead(wait, "a flush", func(h head.Head) bool { return h.Tip.Revision >= s.generator.Revision() }); err != nil {
		return nil, err
	}
	return s.objects(ctx, "chunks/")
}

func (s *storm) objects(ctx context.Context, prefix string) (objects []bucket.Object, err error) {
	err = floor.Retry(func() (err error) {
		objects, err = s.bucket.List(ctx, prefix)
		return err
	})
	return objects, err
}

// timed returns the ordinary load's figures while work runs, and how long that took.
func (s *storm) timed(work func(context.Context) error) (during load.Summary, seconds float64, err error) {
	record, err := s.generator.Run(s.rate, work)
	if err != nil {
		return during, 0, err
	}
	during = record.Summary()
	return during, during.Seconds, nil
}

func (s *storm) goBackAlone(context.Context) (err error) {
	g := s.generator
	log.Printf("  one machine's watcher, and a read of another's keys, from the start of the history")
	machines := g.Fleet.Machines()
	lone := g.NewAudience([]workload.Watch{{Span: machines[len(machines)/2]}}, 1, func() int64 { return s.oldest + 1 })
	if _, err := g.Run(s.rate, func(context.Context) error {
		lone.Join()
		took, err := lone.CatchUp()
		s.result.LoneWatcherSeconds = took.Max / 1000
		return err
	}); err != nil {
		return err
	}
	_, s.result.OldReadSeconds, err = s.timed(func(ctx context.Context) error { return g.List(ctx, machines[0], s.oldest, 0) })
	return err
}

func (s *storm) list(ctx context.Context) (err error) {
	g := s.generator
	log.Printf("  listing every key at one revision, in pages of %d", listPageKeys)
	s.result.DuringList, s.result.ListSeconds, err = s.timed(func(ctx context.Context) error {
		return g.List(ctx, g.Fleet.All(), 0, listPageKeys)
	})
	if err != nil {
		return err
	}
	log.Printf("  listed in %.1f s; measuring the floor", s.result.ListSeconds)
	revision := g.Revision()
	return floor.WithPages(s.servers.Endpoints[0], func(address string) error {
		list := func(ctx context.Context) error {
			return g.ListFrom(ctx, address, g.Fleet.All(), revision, listPageKeys)
		}
		if err = list(ctx); err == nil {
			_, s.result.ListFloorSeconds, err = s.timed(list)
		}
		return err
	})
}

// stall has a second set of wide watchers stop reading, and then catch up. They
// leave afterwards, so as not to weigh on the storm.
func (s *storm) stall(ctx context.Context) (err error) {
	g, r := s.generator, &s.result
	machine := g.Fleet.Machines()[0]
	wide := slices.DeleteFunc(slices.Clone(g.Fleet.Watches()), func(w workload.Watch) bool { return w.End-w.First <= machine.End-machine.First })
	log.Printf("  %d wide watchers stop reading for %v", len(wide), 2*s.calm)
	start := g.Revision() + 1
	stalled := g.NewAudience(wide, stalledConnections, func() int64 { return start })
	resume := stalled.Stall()
	stalled.Join()
	r.StallUsage, err = s.servers.Measure(ctx, func() (err error) {
		r.DuringStall, _, err = s.timed(load.For(2 * s.calm))
		return err
	})
	if resume(); err != nil {
		return err
	}
	if _, err = g.Run(s.rate, func(context.Context) (err error) {
		r.StallCatchUp, err = stalled.CatchUp()
		return err
	}); err != nil {
		return err
	}
	return stalled.Leave()
}

func (s *storm) replay(ctx context.Context) error {
	g, r := s.generator, &s.result
	random := rand.New(rand.NewPCG(g.Seed, 1))
	crowd := g.NewAudience(g.Fleet.Watches(), g.Fleet.Connections(), func() int64 { return s.oldest + 1 + random.Int64N(int64(r.HistoryWrites)) })
	if err := errors.Join(s.findHistory(ctx), s.emptyCaches()); err != nil {
		return err
	}
	log.Printf("  storm: killing the leader after %v", killLeadIn)
	var term int64
	record, err := g.Run(s.rate, func(ctx context.Context) error {
		if err := wait.Sleep(ctx, killLeadIn); err != nil {
			return err
		}
		leader, err := s.servers.Leader(ctx)
		if err != nil {
			return err
		}
		term = g.Term()
		s.servers.Processes[leader].Kill()
		if err := g.AwaitTermAfter(term); err != nil {
			return err
		}
		term = g.Term()
		r.Usage, err = s.servers.Measure(ctx, func() error { return s.stampede(ctx, crowd) })
		return err
	})
	if err != nil {
		return err
	}
	took := time.Duration(r.CatchUp.Max * float64(time.Millisecond))
	r.Storm = newStretch(record, crowd.Joined(), crowd.Joined()+took)
	if took > latecomersJoin {
		r.Replaying = newStretch(record, crowd.Joined()+latecomersJoin, crowd.Joined()+took)
	}
	r.FurtherTakeovers = g.Term() - term
	s.logPasses()
	log.Printf("  storm: caught up in %.1f s; measuring the floors", r.CatchUp.Max/1000)
	return s.measureFloors(ctx, crowd.ReplayedBytes())
}

// logPasses repeats what the nodes say their replays waited for.
func (s *storm) logPasses() {
	if s.servers.Cluster == nil {
		return
	}
	for _, n := range s.servers.Cluster.Nodes() {
		for line := range strings.Lines(n.Log()) {
			if _, figures, found := strings.Cut(line, `replayed history"`); found {
				log.Printf("  storm: a pass of %s:%s", n.Name, figures)
			}
		}
	}
}

// emptyCaches deletes what the nodes have cached on disk, which may vanish at any time.
func (s *storm) emptyCaches() (err error) {
	if s.servers.Cluster == nil {
		return nil
	}
	for _, n := range s.servers.Cluster.Nodes() {
		files, _ := filepath.Glob(filepath.Join(n.DataDir, "cache", "*")) // fails only on a bad pattern
		for _, file := range files {
			err = errors.Join(err, os.RemoveAll(file))
		}
	}
	return err
}

func (s *storm) stampede(ctx context.Context, crowd *load.Audience) (err error) {
	g := s.generator
	crowd.Join()
	if err := wait.Sleep(ctx, latecomersJoin); err != nil {
		return err
	}
	var watches []workload.Watch
	for _, machine := range g.Fleet.Machines()[:min(latecomers, len(g.Fleet.Machines()))] {
		watches = append(watches, workload.Watch{Span: machine})
	}
	start := max(s.oldest+1, g.Revision()-int64(s.rate*latecomersBehind.Seconds()))
	late := g.NewAudience(watches, len(watches), func() int64 { return start })
	late.Join()
	if s.result.CatchUp, err = crowd.CatchUp(); err != nil {
		return err
	}
	s.result.LatecomerCatchUp, err = late.CatchUp()
	return err
}

func (s *storm) measureFloors(ctx context.Context, replayed []int64) error {
	for _, n := range replayed {
		s.result.ReplayedBytes += float64(n)
	}
	push, err := floor.Push(ctx, replayed)
	if s.result.PushSeconds = push.Seconds(); err != nil || s.bucket == nil {
		return err
	}
	for _, o := range s.chunks {
		s.result.HistoryBytes += float64(o.Bytes)
	}
	download, err := floor.Download(ctx, s.bucket, s.chunks, len(s.servers.Processes)-1)
	s.result.DownloadSeconds = download.Seconds()
	return err
}

// rebuild starts the node that the storm killed, or else a follower, on an empty disk.
func (s *storm) rebuild(ctx context.Context) error {
	c, r := s.servers.Cluster, &s.result
	if c == nil {
		return nil
	}
	victim := slices.IndexFunc(c.Nodes(), func(n *cluster.Node) bool { return !n.Running() })
	if victim < 0 {
		leader, err := s.servers.Leader(ctx)
		if err != nil {
			return err
		}
		victim = (leader + 1) % len(c.Nodes())
	}
	node := c.Nodes()[victim]
	node.Kill()
	if err := node.WipeDisk(); err != nil {
		return err
	}
	log.Printf("  rebuilding %s from an empty disk", node)
	usage, err := s.servers.Measure(ctx, func() (err error) {
		r.DuringRebuild, r.RebuildSeconds, err = s.timed(func(ctx context.Context) error {
			if err := node.Start(); err != nil {
				return err
			}
			return s.servers.AwaitReady(ctx)
		})
		return err
	})
	if err != nil {
		return err
	}
	r.RebuildBytes = usage.Bucket.ReadBytesByNode[node.Name]
	r.RebuildFloorSeconds, err = downloadSeconds(ctx, s.bucket, r.RebuildBytes)
	return err
}

func (r *stormResult) print() {
	var t table
	t.addf("history", "%d writes, written in %.1f s", r.HistoryWrites, r.HistorySeconds)
	t.addSummary("calm: ", r.Calm)
	if r.LoneWatcherSeconds > 0 {
		t.addf("a lone narrow watcher", "current in %.2f s", r.LoneWatcherSeconds)
		t.addf("an old read of one machine", "%.2f s", r.OldReadSeconds)
	}
	if r.ListSeconds > 0 {
		t.addf("paged list of every key", "%.1f s, and %.1f s with no store; confirm %v", r.ListSeconds, r.ListFloorSeconds, r.DuringList.Confirm)
	}
	if r.DuringStall.Seconds > 0 {
		t.addf("stalled readers", "confirm %v; %.2f GB of memory; current %.1f s after they read again",
			r.DuringStall.Confirm, r.StallUsage.MemoryBytes/1e9, r.StallCatchUp.Max/1000)
	}
	if r.Storm != nil {
		t.addSummary("storm: ", r.Storm.Summary)
		if r.Replaying != nil {
			t.addf(fmt.Sprint("storm: confirm, after ", latecomersJoin), "%v", r.Replaying.Confirm)
		}
		t.addf("storm: caught up", "all in %.1f s, half in %.1f s; latecomers in %.2f s", r.CatchUp.Max/1000, r.CatchUp.P50/1000, r.LatecomerCatchUp.Max/1000)
		t.addf("storm: floors", "%.1f s to push %.2f GB; %.1f s to download %.2f GB to each node", r.PushSeconds, r.ReplayedBytes/1e9, r.DownloadSeconds, r.HistoryBytes/1e9)
		t.addf("storm: further takeovers", "%d", r.FurtherTakeovers)
		t.addf("storm: CPU", "%.1f cores, and %.1f for the generator", r.Usage.Cores, r.Usage.GeneratorCores)
		t.addf("storm: largest node", "%.2f GB of memory at its peak, %.2f GB of disk at the end", r.Usage.PeakMemoryBytes/1e9, r.Usage.DiskBytes/1e9)
		var read []string
		for name, bytes := range orZero(r.Usage.Bucket).ReadBytesByNode {
			read = append(read, fmt.Sprintf("%s %.2f GB (%.2f times the history)", name, bytes/1e9, bytes/r.HistoryBytes))
		}
		if slices.Sort(read); len(read) > 0 {
			t.add("storm: read from the bucket", strings.Join(read, ", "))
		}
	}
	if r.RebuildSeconds > 0 {
		t.addf("rebuild", "%.1f s; its %.2f GB download in %.1f s; confirm %v", r.RebuildSeconds, r.RebuildBytes/1e9, r.RebuildFloorSeconds, r.DuringRebuild.Confirm)
	}
	t.print()
}
