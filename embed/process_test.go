package embed_test

import (
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

// A process is what an embedded node must leave as it found it.
type process struct {
	settings   map[string]string
	goroutines map[string]string // each stack, by the goroutine's number
}

func observeProcess(t *testing.T) process { return process{settings(t), goroutines()} }

func settings(t *testing.T) map[string]string {
	all := map[string]string{
		"the default logger":   fmt.Sprintf("%p", slog.Default()),
		"the default registry": fmt.Sprint(metricNames(t, prometheus.DefaultGatherer)),
	}
	samples := []metrics.Sample{{Name: "/sched/gomaxprocs:threads"}, {Name: "/gc/gogc:percent"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(samples)
	for _, sample := range samples {
		all[sample.Name] = fmt.Sprint(sample.Value.Uint64())
	}
	var files syscall.Rlimit
	check(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files))
	all["the limit on files"] = fmt.Sprint(files)
	status, _ := os.ReadFile("/proc/self/status") // which only Linux has
	all["signals and huge pages"] = fmt.Sprint(regexp.MustCompile(`(SigIgn|SigCgt|THP_enabled):.*`).FindAllString(string(status), -1))
	mappings, _ := os.ReadFile("/proc/self/smaps")
	all["mappings that ask for huge pages"] = fmt.Sprint(regexp.MustCompile(`VmFlags:.* hg`).Match(mappings))
	_, err := syscall.Wait4(-1, nil, syscall.WNOHANG, nil)
	all["having no child"] = fmt.Sprint(err == syscall.ECHILD)
	return all
}

func metricNames(t *testing.T, gatherer prometheus.Gatherer) (names []string) {
	families, err := gatherer.Gather()
	check(t, err)
	for _, family := range families {
		names = append(names, family.GetName())
	}
	return names
}

func goroutines() map[string]string {
	dump := make([]byte, 16<<20)
	stacks := map[string]string{}
	for stack := range strings.SplitSeq(string(dump[:runtime.Stack(dump, true)]), "\n\n") {
		stacks[strings.Fields(stack)[1]] = stack
	}
	return stacks
}

func (before process) expectSameSettings(t *testing.T) {
	t.Helper()
	for name, now := range settings(t) {
		if now != before.settings[name] {
			t.Errorf("%s was %s, and is now %s", name, before.settings[name], now)
		}
	}
}

// expectNoNewGoroutines waits, since a goroutine that served a closed connection takes a moment to end.
func (before process) expectNoNewGoroutines(t *testing.T) {
	t.Helper()
	eventually(t, func() error {
		left := goroutines()
		maps.DeleteFunc(left, func(id, _ string) bool { return before.goroutines[id] != "" })
		if len(left) > 0 {
			return fmt.Errorf("goroutines are left:\n%s", strings.Join(slices.Collect(maps.Values(left)), "\n\n"))
		}
		return nil
	})
}

func TestImportingThePackageAddsNoMetricsOrProfiles(t *testing.T) {
	for _, name := range metricNames(t, prometheus.DefaultGatherer) {
		if !strings.HasPrefix(name, "go_") && !strings.HasPrefix(name, "process_") {
			t.Errorf("the default registry has %s", name)
		}
	}
	if _, pattern := http.DefaultServeMux.Handler(httptest.NewRequest("GET", "/debug/pprof/", nil)); pattern != "" {
		t.Errorf("http.DefaultServeMux serves %s", pattern)
	}
}
