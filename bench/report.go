package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/prometheus/procfs"

	"github.com/cairn-kv/cairn/bench/internal/load"
)

// A report is what --json holds: how it was measured, and one benchmark's results.
type report struct {
	Command string    `json:"command"`
	Commit  string    `json:"commit"`
	Started time.Time `json:"started"`
	Machine string    `json:"machine"`

	Floors     *diskFloors      `json:"floors,omitempty"`
	Runs       []*run           `json:"runs,omitempty"`
	Shifts     []*shiftResult   `json:"shifts,omitempty"`
	Outage     *outageResult    `json:"outage,omitempty"`
	Failover   *failoverResult  `json:"failover,omitempty"`
	Dead       []*deadRun       `json:"dead,omitempty"`
	Idle       *idleResult      `json:"idle,omitempty"`
	Heartbeats []*heartbeatsRun `json:"heartbeats,omitempty"`
	Overload   []*overloadRun   `json:"overload,omitempty"`
	Calls      []callRun        `json:"calls,omitempty"`
	Empty      []emptyResult    `json:"empty,omitempty"`
	Storm      *stormResult     `json:"storm,omitempty"`
	Retention  *retentionResult `json:"retention,omitempty"`
}

func newReport() report {
	commit, _ := exec.Command("git", "describe", "--always", "--dirty").Output() // blank outside a clone
	machine := fmt.Sprintf("%s/%s, %s, %d cores", runtime.GOOS, runtime.GOARCH, runtime.Version(), runtime.NumCPU())
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if cpus, err := proc.CPUInfo(); err == nil && len(cpus) > 0 {
			machine += " of " + cpus[0].ModelName
		}
		if memory, err := proc.Meminfo(); err == nil && memory.MemTotalBytes != nil {
			machine += fmt.Sprintf(", %d GiB", *memory.MemTotalBytes>>30)
		}
	}
	return report{
		Command: "bench " + strings.Join(os.Args[1:], " "), Commit: strings.TrimSpace(string(commit)),
		Started: time.Now().UTC().Truncate(time.Second), Machine: machine,
	}
}

func (r *report) save(path string) error {
	if path == "" {
		return nil
	}
	encoded, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o644)
}

// A table is printed with its columns aligned.
type table [][]string

func (t *table) add(cells ...string) { *t = append(*t, cells) }

func (t *table) addf(name, format string, a ...any) { t.add(name, fmt.Sprintf(format, a...)) }

func (t *table) addSummary(when string, s load.Summary) {
	t.addf(when+"writes", "%.0f a second for %.1f s; %d conflicts and %d errors retried", s.Rate, s.Seconds, s.Conflicts, s.Failures)
	t.add(when+"last watcher", s.LastWatcher.String())
	t.add(when+"broadcast", s.Broadcast.String())
	t.add(when+"confirm", s.Confirm.String())
	t.add(when+"read", s.Read.String())
	t.add(when+"generator's lag", s.Lag.String())
}

func (t table) print() {
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 3, ' ', 0)
	fmt.Fprintln(w)
	for _, cells := range t {
		fmt.Fprintln(w, strings.Join(cells, "\t"))
	}
	fmt.Fprintln(w)
	w.Flush()
}
