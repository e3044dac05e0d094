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

	"github.com/cairn-kv/cairn/bench/internal/floor"
	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/system"
	"github.com/cairn-kv/cairn/bench/internal/workload"
	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/s3"
	"github.com/cairn-kv/cairn/internal/format/head"
)

type emptyResult struct {
	// Entries is how many had come since the newest snapshot or outline, when the node started.
	Entries      int64        `json:"entries"`
	VoteSeconds  float64      `json:"vote_seconds"`
	ReadySeconds float64      `json:"ready_seconds"`
	ReadBytes    float64      `json:"read_bytes"`
	FloorSeconds float64      `json:"floor_seconds"`
	Calm         load.Latency `json:"calm_confirm"`
	During       load.Latency `json:"confirm"`
}

type empty struct {
	options
	keys, behind, rounds int
	calm                 time.Duration
	keepDisk             bool
}

func emptyCommand() *cobra.Command {
	var e empty
	cmd := e.command("empty", "Start a node on an empty disk under load, until it votes and has its values", e.run)
	e.addSystemFlags(cmd)
	f := cmd.Flags()
	e.load.StockClient, f.Lookup("stock-client").DefValue = false, "false"
	f.IntVar(&e.keys, "keys", 0, "play so many heartbeats of 100 to 600 bytes, in place of the fleet")
	f.IntVar(&e.behind, "behind", 0, "first write as fast as possible, until so many entries follow the newest snapshot")
	f.IntVar(&e.rounds, "rounds", 3, "how often a node is emptied")
	f.BoolVar(&e.keepDisk, "keep-disk", false, "only kill the node, and so time a restart on a warm disk")
	f.DurationVar(&e.calm, "calm", 5*time.Second, "how long the load is measured beforehand")
	return cmd
}

func (e *empty) run(ctx context.Context) error {
	if e.keys < 0 || e.keys > 10_000_000 || e.behind < 0 || e.calm <= 0 || e.rounds < 1 || e.system.Nodes < 3 || e.system.Nodes != e.system.Cairn.Replicas {
		return errors.New("--keys must be from 0 to 10,000,000, --behind must not be negative, --calm and --rounds must be positive, and --nodes must be at least 3 and equal --replicas")
	}
	if e.keys > 0 {
		e.load.Fleet, e.load.FloodWriters, e.load.Connections = workload.NewHeartbeats(e.prefix, e.keys), 4096, 4
	}
	if err := e.withSystem(ctx, system.Cairn, 0, func(s *system.System) error {
		return e.withGenerator(ctx, s.Endpoints, func(g *load.Generator, _ time.Duration) error { return e.measure(ctx, s, g) })
	}); err != nil {
		return err
	}
	t := table{{"entries to replay", "votes, s", "has its values, s", "read, GB", "that download alone, s", "confirm p99, ms", "beforehand"}}
	var vote, ready float64
	for _, r := range e.report.Empty {
		t.add(r.cells()...)
		vote, ready = max(vote, r.VoteSeconds), max(ready, r.ReadySeconds)
	}
	t.print()
	fmt.Printf("headline: worst_vote_s=%.1f worst_ready_s=%.1f\n", vote, ready)
	return nil
}

func (r *emptyResult) cells() []string {
	return strings.Fields(fmt.Sprintf("%d %.1f %.1f %.2f %.1f %.1f %.1f",
		r.Entries, r.VoteSeconds, r.ReadySeconds, r.ReadBytes/1e9, r.FloorSeconds, r.During.P99, r.Calm.P99))
}

func entriesToReplay(h head.Head) int64 {
	starts := slices.Concat([]head.Snapshot{{}}, h.Snapshots, h.Outlines())
	return int64(h.Tip.Index - starts[len(starts)-1].At.Index)
}

// fallBehind ends early if two snapshots come first, since the third would too.
func (e *empty) fallBehind(ctx context.Context, s *system.System) error {
	var before, snapshots int64
	_, err := s.Cluster.AwaitHead(ctx, "enough entries", func(h head.Head) bool {
		if entriesToReplay(h) < before {
			snapshots++
		}
		before = entriesToReplay(h)
		return before >= int64(e.behind) || snapshots > 2
	})
	return err
}

func (e *empty) measure(ctx context.Context, s *system.System, g *load.Generator) error {
	log.Printf("  writing until %d entries follow the newest snapshot", e.behind)
	if err := g.FloodWhile(func(ctx context.Context) error { return e.fallBehind(ctx, s) }); err != nil {
		return err
	}
	if err := e.attach(g, []workload.Watch{{Span: g.Fleet.All()}}, 1); err != nil {
		return err
	}
	for range e.rounds {
		var r emptyResult
		if err := e.round(ctx, s, g, &r); err != nil {
			return err
		}
		e.report.Empty = append(e.report.Empty, r)
		log.Printf("  %s", strings.Join(r.cells(), "  "))
	}
	return nil
}

func (e *empty) round(ctx context.Context, s *system.System, g *load.Generator, r *emptyResult) error {
	record, err := g.Run(e.rate, load.For(e.calm))
	if err != nil {
		return err
	}
	r.Calm = record.Summary().Confirm
	leader, err := s.Leader(ctx)
	if err != nil {
		return err
	}
	c := s.Cluster
	before, err := c.Head(ctx)
	if err != nil {
		return err
	}
	node := c.Nodes()[(leader+1)%len(c.Nodes())]
	node.Kill()
	if !e.keepDisk {
		if err := node.WipeDisk(); err != nil {
			return err
		}
	}
	log.Printf("  starting %s", node)
	usage, err := s.Measure(ctx, func() (err error) {
		record, err = g.Run(e.rate, func(ctx context.Context) error {
			h, err := c.Head(ctx)
			began := time.Now()
			if r.Entries, err = entriesToReplay(h), errors.Join(err, node.Start()); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, 5*e.load.Patience)
			defer cancel()
			_, err = c.AwaitHead(ctx, "its vote", func(h head.Head) bool {
				return slices.ContainsFunc(h.Voters, func(v head.Member) bool { return v.Name == node.Name && !slices.Contains(before.Voters, v) })
			})
			r.VoteSeconds = time.Since(began).Seconds()
			err = errors.Join(err, s.AwaitReady(ctx))
			r.ReadySeconds = time.Since(began).Seconds()
			return err
		})
		return err
	})
	if err != nil {
		return err
	}
	r.During, r.ReadBytes = record.Summary().Confirm, usage.Bucket.ReadBytesByNode[node.Name]
	b, err := s3.Open(ctx, c.BucketURL())
	if err == nil {
		r.FloorSeconds, err = downloadSeconds(ctx, b, r.ReadBytes)
	}
	return err
}

// downloadSeconds times a download of about so many bytes, newest objects first.
func downloadSeconds(ctx context.Context, b bucket.Bucket, bytes float64) (float64, error) {
	var objects []bucket.Object
	if err := floor.Retry(func() (err error) { objects, err = b.List(ctx, ""); return err }); err != nil {
		return 0, err
	}
	slices.SortFunc(objects, func(a, b bucket.Object) int { return b.Modified.Compare(a.Modified) })
	left := int64(bytes)
	objects = slices.DeleteFunc(objects, func(o bucket.Object) bool { left -= o.Bytes; return left+o.Bytes <= 0 })
	took, err := floor.Download(ctx, b, objects, 1)
	return took.Seconds(), err
}
