// Package activity tells an operator who uses a cluster, and what for: the busiest callers and keys, the
// prefixes that take the room, and the slow calls. Its memory is bounded however many names it meets.
package activity

import (
	"fmt"
	"slices"
	"strings"
)

// A Metric is one kind of load.
type Metric int

// The metrics. All but Lag are sums.
const (
	Writes       Metric = iota // puts, deletions and changes to leases that were asked for
	BytesWritten               // of their keys and values
	Reads                      // of a key or a range
	BytesRead                  // of responses and events
	Events                     // sent to watchers
	Lag                        // the most revisions by which a watcher is behind
	metrics
)

// MetricNames are the metrics as flags and JSON name them.
var MetricNames = [metrics]string{"writes", "bytes_written", "reads", "bytes_read", "events", "lag"}

// ParseMetric takes one of MetricNames, with hyphens or underscores.
func ParseMetric(name string) (Metric, error) {
	if i := slices.Index(MetricNames[:], strings.ReplaceAll(name, "-", "_")); i >= 0 {
		return Metric(i), nil
	}
	return 0, fmt.Errorf("%q is not one of %s", name, strings.Join(MetricNames[:], ", "))
}

// A Load has an amount of each Metric.
type Load [metrics]float64

func (l *Load) add(more *Load) {
	for m := range Lag {
		l[m] += more[m]
	}
	l[Lag] = max(l[Lag], more[Lag])
}

// rate returns l's sums for each of so many seconds.
func (l Load) rate(seconds float64) Load {
	for m := range Lag {
		l[m] /= seconds
	}
	return l
}
