package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/cairn-kv/cairn/bench/internal/system"
)

// A figure is one line of the comparison. Its value is 0 if it wasn't measured.
type figure struct {
	name     string
	headline string // its name in the last line, if it is there
	value    func(*run) float64
}

func orZero[T any](p *T) *T { return cmp.Or(p, new(T)) }

var figures = []figure{
	{"steady p99 to the last watcher, ms", "p99_ms", func(r *run) float64 { return orZero(r.Steady).LastWatcher.P99 }},
	{"  p50", "", func(r *run) float64 { return orZero(r.Steady).LastWatcher.P50 }},
	{"  p99.9", "", func(r *run) float64 { return orZero(r.Steady).LastWatcher.P999 }},
	{"  max", "", func(r *run) float64 { return orZero(r.Steady).LastWatcher.Max }},
	{"  confirm p50", "", func(r *run) float64 { return orZero(r.Steady).Confirm.P50 }},
	{"  confirm p99", "", func(r *run) float64 { return orZero(r.Steady).Confirm.P99 }},
	{"  read p50", "", func(r *run) float64 { return orZero(r.Steady).Read.P50 }},
	{"  read p99", "", func(r *run) float64 { return orZero(r.Steady).Read.P99 }},
	{"  generator's lag p99", "", func(r *run) float64 { return orZero(r.Steady).Lag.P99 }},
	{"a broadcast to its last watcher, p50, ms", "broadcast_ms", func(r *run) float64 { return orZero(r.Steady).Broadcast.P50 }},
	{"  max", "", func(r *run) float64 { return orZero(r.Steady).Broadcast.Max }},
	{"p99 across a leader kill, ms", "kill_p99_ms", func(r *run) float64 { return orZero(r.Kill).LastWatcher.P99 }},
	{"  max", "", func(r *run) float64 { return orZero(r.Kill).LastWatcher.Max }},
	{"  longest gap between confirmations", "", func(r *run) float64 { return orZero(r.Kill).LongestGap }},
	{"most writes a second", "most_writes", mostWrites},
	{"CPU of the nodes at steady peak, cores", "cores", func(r *run) float64 { return r.Usage.Cores }},
	{"  generator", "", func(r *run) float64 { return r.Usage.GeneratorCores }},
	{"  emulator", "", func(r *run) float64 { return orZero(r.Usage.Bucket).EmulatorCores }},
	{"MB a second between nodes", "peer_mb", func(r *run) float64 { return r.Usage.PeerBytesPerSecond / 1e6 }},
	{"  bytes between zones, for each write", "zone_bytes", func(r *run) float64 { return r.Usage.ZoneBytesPerSecond / max(orZero(r.Steady).Rate, 1) }},
	{"confirm p99 during the burst, ms", "burst_p99_ms", func(r *run) float64 { return r.Burst.Confirm.P99 }},
	{"  the contended transactions' own", "", func(r *run) float64 { return r.Contended.P99 }},
	{"loading, s", "load_s", func(r *run) float64 { return r.LoadSeconds }},
	{"memory of a node at steady peak, GB", "", func(r *run) float64 { return r.Usage.MemoryBytes / 1e9 }},
	{"  most since it started", "", func(r *run) float64 { return r.Usage.PeakMemoryBytes / 1e9 }},
	{"disk of a node, GB", "", func(r *run) float64 { return r.Usage.DiskBytes / 1e9 }},
	{"bucket at steady peak, dollars a month", "", func(r *run) float64 { return orZero(r.Usage.Bucket).DollarsAMonth() }},
	{"  puts and lists a second", "", func(r *run) float64 { return orZero(r.Usage.Bucket).PutsPerSecond }},
	{"  gets a second", "", func(r *run) float64 { return orZero(r.Usage.Bucket).GetsPerSecond }},
	{"  MB put a second", "", func(r *run) float64 { return orZero(r.Usage.Bucket).PutBytesPerSecond / 1e6 }},
	{"  GB stored", "", func(r *run) float64 { return orZero(r.Usage.Bucket).StoredBytes / 1e9 }},
	{"bucket when idle and empty, dollars a month", "", func(r *run) float64 { return orZero(orZero(r.Idle).Bucket).DollarsAMonth() }},
}

func mostWrites(r *run) (most float64) {
	for _, step := range r.Ramp {
		if step.sustained() {
			most = max(most, step.Rate)
		}
	}
	return most
}

// values returns what one system's runs measured, sorted.
func (f figure) values(runs []*run, name string) (values []float64) {
	for _, r := range runs {
		if v := f.value(r); r.System == name && v != 0 {
			values = append(values, v)
		}
	}
	slices.Sort(values)
	return values
}

func median(sorted []float64) float64 { return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2 }

// number keeps three significant digits, or all before the point.
func number(v float64) string {
	return strconv.FormatFloat(v, 'f', min(3, max(0, 2-int(math.Floor(math.Log10(max(v, 1e-3)))))), 64)
}

func (c *comparison) print() {
	t := table{append(append([]string{""}, c.systems...), "cairn / etcd")}
	for _, f := range figures {
		cells, medians := []string{f.name}, map[string]float64{}
		for _, name := range c.systems {
			cell := "-"
			if values := f.values(c.report.Runs, name); len(values) > 0 {
				medians[name] = median(values)
				if cell = number(medians[name]); len(values) > 1 {
					cell += fmt.Sprintf(" (%s-%s)", number(values[0]), number(values[len(values)-1]))
				}
			}
			cells = append(cells, cell)
		}
		if cairn, etcd := medians[system.Cairn], medians[system.Etcd]; cairn != 0 && etcd != 0 {
			cells = append(cells, number(cairn/etcd))
		}
		if len(medians) > 0 {
			t.add(cells...)
		}
	}
	t.print()
	floors := c.report.Floors
	fmt.Printf("one synced, replicated append: %v\n", floors.Append)
	fmt.Printf("the disk syncs %.0f MB/s, at which three logs would take %.1f s to load\n",
		floors.SyncedBytesPerSecond/1e6, 3*float64(c.load.Fleet.Bytes())/floors.SyncedBytesPerSecond)
}

func (c *comparison) printHeadline() {
	line := "headline:"
	for _, f := range figures {
		for _, name := range c.systems {
			if values := f.values(c.report.Runs, name); f.headline != "" && len(values) > 0 {
				line += fmt.Sprintf(" %s_%s=%s", name, f.headline, number(median(values)))
			}
		}
	}
	fmt.Println(line)
}
