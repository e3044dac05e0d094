package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-kv/cairn/bench/internal/trace"
)

// A merge is the traces of one run.
type merge struct {
	generators, machines []*trace.File
	timeline             bool
}

func mergeCommand() *cobra.Command {
	var m merge
	cmd := &cobra.Command{
		Use:   "merge TRACE...",
		Short: "Join the traces of generators and machines into one set of figures",
		Args:  cobra.MinimumNArgs(1),
		RunE:  func(_ *cobra.Command, paths []string) error { return m.run(paths) },
	}
	cmd.Flags().BoolVar(&m.timeline, "timeline", false, "also print each second's p99, of all generators and of each")
	return cmd
}

func (m *merge) run(paths []string) error {
	for _, path := range paths {
		f, err := trace.Read(path)
		if err != nil {
			return err
		}
		if len(f.Samples) > 0 {
			m.machines = append(m.machines, f)
		} else {
			m.generators = append(m.generators, f)
		}
	}
	spells := m.spells()
	if len(spells) == 0 {
		return errors.New("no generator has traced anything")
	}
	if m.timeline {
		m.timelineTable().print()
	}
	writes := table{{"to the last watcher, ms", "from", "s", "due a second", "p50", "p90", "p99", "max", "confirm p50", "p99", "lag p99", "unfinished", "gap", "each generator's p99"}}
	for _, s := range spells {
		writes.add(m.row(s, nil)...)
		if stalls := m.stalls(s); len(stalls) > 0 && strings.HasSuffix(s.Name, stepSpell) {
			writes.add(m.row(trace.Spell{Name: fmt.Sprintf("  but for %d s in which a probe stalled", len(stalls)), From: s.From, To: s.To}, stalls)...)
		}
		if s.Name == loadingSpell || strings.HasSuffix(s.Name, stepSpell) {
			m.machineTable(s).print()
		}
	}
	writes.print()
	var failures []error
	for _, g := range m.generators {
		verdict := cmp.Or(g.Verdict, "it has not ended")
		if fmt.Printf("%s: %s\n", g.Path, verdict); !strings.HasPrefix(verdict, passed) {
			failures = append(failures, fmt.Errorf("%s has not passed its audit", g.Path))
		}
	}
	return errors.Join(failures...)
}

// spells returns the generators' spells in order. Those of one name that overlap by half are one, which lasts from the first start to the last end.
func (m *merge) spells() (joined []trace.Spell) {
	var all []trace.Spell
	for _, g := range m.generators {
		all = append(all, g.Spells...)
	}
	slices.SortFunc(all, func(a, b trace.Spell) int { return a.From.Compare(b.From) })
	for _, s := range all {
		i := slices.IndexFunc(joined, func(j trace.Spell) bool { return j.Name == s.Name && s.From.Sub(j.From) < j.To.Sub(s.From) })
		if i < 0 {
			joined = append(joined, s)
			continue
		}
		joined[i].Gap = max(joined[i].Gap, s.Gap)
		if s.To.After(joined[i].To) {
			joined[i].To = s.To
		}
	}
	return joined
}

// stalls returns the seconds of a spell in which the network stalled between some two machines.
func (m *merge) stalls(s trace.Spell) map[int64]bool {
	seconds := map[int64]bool{}
	for _, machine := range m.machines {
		for _, stall := range machine.Spells {
			for unix := max(stall.From.Unix(), s.From.Unix()); unix <= min(stall.To.Unix(), s.To.Unix()-1); unix++ {
				seconds[unix] = true
			}
		}
	}
	return seconds
}

// between sums the writes that were due from one second through another, of all generators and of each.
func (m *merge) between(from, through int64, except map[int64]bool) (all trace.Second, eachP99 string) {
	for _, g := range m.generators {
		var own trace.Second
		for _, second := range g.Seconds {
			if from <= second.Unix && second.Unix <= through && !except[second.Unix] {
				own.Add(second)
			}
		}
		all.Add(&own)
		eachP99 += fmt.Sprintf("%.0f ", own.LastWatcher.Milliseconds(0.99))
	}
	return all, eachP99
}

// row leaves out the second in which a spell ends, which belongs to the next.
func (m *merge) row(s trace.Spell, except map[int64]bool) []string {
	from, through := s.From.Unix(), max(s.From.Unix(), s.To.Unix()-1)
	all, each := m.between(from, through, except)
	watcher, confirm := all.LastWatcher.Milliseconds, all.Confirm.Milliseconds
	figures := fmt.Sprintf("%s %.0f %d %.1f %.1f %.1f %.0f %.1f %.1f %.1f %d %d", s.From.UTC().Format(time.TimeOnly), s.To.Sub(s.From).Seconds(),
		all.Confirm.Count()/max(1, int(through-from+1)-len(except)), watcher(0.5), watcher(0.9), watcher(0.99), watcher(1), confirm(0.5), confirm(0.99),
		all.Lag.Milliseconds(0.99), all.Unfinished, s.Gap.Milliseconds())
	return slices.Concat([]string{s.Name}, strings.Fields(figures), []string{each})
}

func (m *merge) timelineTable() table {
	var seconds []int64
	for _, g := range m.generators {
		for _, second := range g.Seconds {
			seconds = append(seconds, second.Unix)
		}
	}
	slices.Sort(seconds)
	t := table{{"second", "due, last watcher p50 and p99, confirm p99", "each generator's p99"}}
	for _, unix := range slices.Compact(seconds) {
		all, each := m.between(unix, unix, nil)
		t.add(time.Unix(unix, 0).UTC().Format(time.TimeOnly), fmt.Sprintf("%6d %7.1f %7.1f %7.1f", all.Confirm.Count(),
			all.LastWatcher.Milliseconds(0.5), all.LastWatcher.Milliseconds(0.99), all.Confirm.Milliseconds(0.99)), each)
	}
	return t
}

func (m *merge) machineTable(s trace.Spell) table {
	t := table{{s.Name + " from " + s.From.UTC().Format(time.TimeOnly), "leads for, s", "user", "kernel", "withheld", "disk", "idle", "node's cores",
		"MB/s in", "out", "disk read", "written", "to bucket", "in a sync, %", "each, ms", "a write, ms", "queued", "GB of memory"}}
	for _, machine := range m.machines {
		for _, leads := range []float64{1, 0} {
			if rises, means, seconds := sumSamples(machine.Samples, s, leads); seconds > 0 {
				t.add(append([]string{machine.Path, fmt.Sprintf("%.0f", leads*seconds)}, machineFigures(rises, means, seconds)...)...)
			}
		}
	}
	return t
}

func machineFigures(rises, means map[string]float64, seconds float64) []string {
	cpu := (rises["cpu_user"] + rises["cpu_kernel"] + rises["cpu_withheld"] + rises["cpu_disk"] + rises["cpu_idle"]) / 100
	megabytes := func(name string) float64 { return rises[name] / seconds / 1e6 }
	each := func(sum, count string) float64 { return 1000 * rises[sum] / max(rises[count], 1) }
	const syncs, writes = "cairn_log_sync_duration_seconds", "cairn_write_duration_seconds"
	return strings.Fields(fmt.Sprintf("%.0f %.0f %.0f %.0f %.0f %.1f %.0f %.0f %.0f %.0f %.0f %.0f %.2f %.1f %.1f %.1f",
		rises["cpu_user"]/cpu, rises["cpu_kernel"]/cpu, rises["cpu_withheld"]/cpu, rises["cpu_disk"]/cpu, rises["cpu_idle"]/cpu,
		rises["process_cpu_seconds_total"]/seconds, megabytes("received_bytes"), megabytes("sent_bytes"),
		megabytes("disk_read_bytes"), megabytes("disk_written_bytes"), megabytes(`cairn_bucket_bytes_total{operation="put"}`),
		100*rises[syncs+"_sum"]/seconds, each(syncs+"_sum", syncs+"_count"),
		each(writes+"_sum", writes+"_count"), each("cairn_queue_wait_seconds_total", writes+"_count"), means["process_resident_memory_bytes"]/1e9))
}

// sumSamples returns how much each value rose in a spell while the node led (1) or did not (0), its mean then, and for how long that was.
// A counter that falls has begun again.
func sumSamples(samples []*trace.Sample, s trace.Spell, leads float64) (rises, means map[string]float64, seconds float64) {
	samples = slices.DeleteFunc(slices.Clone(samples), func(sample *trace.Sample) bool { return sample.At.Before(s.From) || sample.At.After(s.To) })
	rises, means = map[string]float64{}, map[string]float64{}
	last := map[string]float64{}
	for i, sample := range samples {
		if i > 0 && sample.Values["etcd_server_is_leader"] == leads {
			took := sample.At.Sub(samples[i-1].At).Seconds()
			seconds += took
			for name, value := range sample.Values {
				if before, seen := last[name]; seen {
					rises[name] += max(0, value-before)
				}
				means[name] += value * took
			}
		}
		maps.Copy(last, sample.Values)
	}
	for name := range means {
		means[name] /= seconds
	}
	return rises, means, seconds
}
