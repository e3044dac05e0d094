package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/system"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
)

// retentionSamples is into how many stretches a run is cut.
const retentionSamples = 30

type retentionResult struct {
	Samples []retentionSample `json:"samples"`
	// The writes that were due within a second of a snapshot's put, of a delete, and of neither.
	Snapshotting load.Latency `json:"snapshotting_confirm"`
	Deleting     load.Latency `json:"deleting_confirm"`
	Otherwise    load.Latency `json:"other_confirm"`
	// Cycle is the bucket's use from the end of the first snapshot to the end of the last.
	Cycle        *system.BucketUsage `json:"cycle,omitempty"`
	CycleSeconds float64             `json:"cycle_seconds"`
}

type retentionSample struct {
	system.Usage
	HeadBytes int64        `json:"head_bytes"`
	Confirm   load.Latency `json:"confirm"`
	from, to  time.Duration
}

type retention struct {
	options
	retention, duration time.Duration

	servers   *system.System
	generator *load.Generator
	result    retentionResult
	requests  []emulator.Request
	// putBytes is the mean size of a put in each request's sample.
	putBytes []float64
}

func retentionCommand() *cobra.Command {
	var r retention
	cmd := r.command("retention", "Write for many times the retention, and see what levels off and what it costs", r.run)
	r.addSystemFlags(cmd)
	cmd.Flags().DurationVar(&r.retention, "retention", 5*time.Minute, "Cairn's --retention and --restore-period")
	cmd.Flags().DurationVar(&r.duration, "duration", 30*time.Minute, "how long to write")
	return cmd
}

func (r *retention) run(ctx context.Context) error {
	r.report.Retention = &r.result
	r.system.Cairn.Flags = slices.Insert(r.system.Cairn.Flags, 0, fmt.Sprint("--retention=", r.retention), fmt.Sprint("--restore-period=", r.retention))
	return r.withSystem(ctx, system.Cairn, r.rate*r.duration.Seconds(), func(servers *system.System) error {
		return r.withGenerator(ctx, servers.Endpoints, func(g *load.Generator, _ time.Duration) error {
			r.servers, r.generator = servers, g
			if err := r.attach(g, g.Fleet.Watches(), g.Fleet.Connections()); err != nil {
				return err
			}
			record, err := g.Run(r.rate, r.sample)
			if err == nil {
				r.summarize(record)
				r.result.print()
			}
			return err
		})
	})
}

func (r *retention) sample(ctx context.Context) error {
	c := r.servers.Cluster
	for since := time.Now(); len(r.result.Samples) < retentionSamples; {
		s := retentionSample{from: r.generator.Now()}
		var err error
		if s.Usage, err = r.servers.Measure(ctx, func() error { return wait.Sleep(ctx, r.duration/retentionSamples) }); err != nil {
			return err
		}
		head, err := os.Stat(c.ObjectPath("head"))
		if err != nil {
			return err
		}
		requests, err := c.Emulator().Log(ctx, since)
		if err != nil {
			return err
		}
		for _, request := range requests {
			since = request.Start.Add(1)
			r.requests = append(r.requests, request)
			r.putBytes = append(r.putBytes, s.Bucket.PutBytesPerSecond/max(s.Bucket.PutsPerSecond, 1e-9))
		}
		s.HeadBytes, s.to = head.Size(), r.generator.Now()
		r.result.Samples = append(r.result.Samples, s)
		log.Printf("  %s", strings.Join(s.cells(), "  "))
	}
	return nil
}

func (r *retention) summarize(record *load.Record) {
	for i, s := range r.result.Samples {
		r.result.Samples[i].Confirm = record.Between(s.from, s.to).Summary().Confirm
	}
	began := time.Now().Add(-r.generator.Now())
	snapshotting, deleting := map[time.Duration]bool{}, map[time.Duration]bool{}
	var snapshotEnds []int
	for i, request := range r.requests {
		chore := deleting
		if putsSnapshot(request) {
			if chore = snapshotting; strings.HasSuffix(request.Object, "/meta") && !request.Applied.IsZero() {
				snapshotEnds = append(snapshotEnds, i)
			}
		} else if request.Operation != emulator.Delete {
			continue
		}
		second := request.Start.Sub(began).Truncate(time.Second)
		chore[second-time.Second], chore[second], chore[second+time.Second] = true, true, true
	}
	confirm := func(in func(second time.Duration) bool) load.Latency {
		return record.Where(func(due time.Duration) bool { return in(due.Truncate(time.Second)) }).Summary().Confirm
	}
	r.result.Snapshotting = confirm(func(s time.Duration) bool { return snapshotting[s] })
	r.result.Deleting = confirm(func(s time.Duration) bool { return deleting[s] })
	r.result.Otherwise = confirm(func(s time.Duration) bool { return !snapshotting[s] && !deleting[s] })
	if n := len(snapshotEnds); n > 1 {
		r.bill(snapshotEnds[0], snapshotEnds[n-1])
	}
}

func putsSnapshot(r emulator.Request) bool {
	return r.Operation == emulator.Put && strings.HasPrefix(r.Object, cluster.Prefix+"/snapshots/")
}

// bill works out the bucket's use after one request, through another. Its stored
// bytes are the live data's, since the price adds what the default retention keeps.
func (r *retention) bill(after, through int) {
	seconds := r.requests[through].Start.Sub(r.requests[after].Start).Seconds()
	b := &system.BucketUsage{StoredBytes: float64(r.generator.Fleet.Bytes())}
	for i := after + 1; i <= through; i++ {
		switch r.requests[i].Operation {
		case emulator.Put, emulator.List:
			b.PutsPerSecond += 1 / seconds
			b.PutBytesPerSecond += r.putBytes[i] / seconds
		case emulator.Get:
			b.GetsPerSecond += 1 / seconds
		}
	}
	r.result.Cycle, r.result.CycleSeconds = b, seconds
}

func (s *retentionSample) cells() []string {
	return []string{
		s.to.Round(time.Second).String(), fmt.Sprintf("%.2f", s.Bucket.StoredBytes/1e9), fmt.Sprint(s.HeadBytes),
		fmt.Sprintf("%.2f", s.MemoryBytes/1e9), fmt.Sprintf("%.2f", s.DiskBytes/1e9),
	}
}

func (r *retentionResult) print() {
	t := table{{"after", "bucket, GB", "head, bytes", "memory, GB", "disk, GB", "confirm p99, ms"}}
	for _, s := range r.Samples {
		t.add(append(s.cells(), fmt.Sprintf("%.2f", s.Confirm.P99))...)
	}
	t.print()
	t = nil
	t.addf("confirm while snapshotting", "%v, of %d", r.Snapshotting, r.Snapshotting.Count)
	t.addf("confirm while deleting", "%v, of %d", r.Deleting, r.Deleting.Count)
	t.addf("confirm otherwise", "%v, of %d", r.Otherwise, r.Otherwise.Count)
	if b := r.Cycle; b != nil {
		t.addf("over whole snapshot cycles", "%.0f s: %.2f puts and lists, %.2f gets and %.1f MB a second; $%.2f a month",
			r.CycleSeconds, b.PutsPerSecond, b.GetsPerSecond, b.PutBytesPerSecond/1e6, b.DollarsAMonth())
	}
	t.print()
	last := r.Samples[len(r.Samples)-1]
	fmt.Printf("headline: bucket_gb=%.2f head_bytes=%d peak_memory_gb=%.2f dollars=%.2f\n",
		last.Bucket.StoredBytes/1e9, last.HeadBytes, last.PeakMemoryBytes/1e9, orZero(r.Cycle).DollarsAMonth())
}
