package throttle

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/cairn-kv/cairn/internal/base/size"
	"github.com/cairn-kv/cairn/internal/kv/limit"
	"github.com/cairn-kv/cairn/internal/server/activity"
)

// Exceeded is the error that names a limit.
type Exceeded struct {
	limit.Subject
	Measure limit.Measure
	Amount  int64
}

// Error ends in etcd's words for the like, by which some clients know it.
func (e Exceeded) Error() string {
	etcds := "mvcc: database space exceeded"
	if e.Measure.IsRate() {
		etcds = "too many requests"
	}
	return fmt.Sprintf("%v has reached its limit of --%v %s: etcdserver: %s", e.Subject, e.Measure, amountText(e.Measure, e.Amount, size.Format), etcds)
}

func amountText(m limit.Measure, amount int64, bytesText func(int64) string) string {
	text := strconv.FormatInt(amount, 10)
	if !m.IsCount() {
		text = bytesText(amount)
	}
	if m.IsRate() {
		text += "/s"
	}
	return text
}

// A Report is the limits, and what is used of each.
type Report struct {
	// MayBeStale says that no leader has confirmed these to be the newest.
	MayBeStale bool  `json:"may_be_stale,omitempty"`
	Limits     []Row `json:"limits"`
}

// A Row is one bound.
type Row struct {
	Prefix  string `json:"prefix,omitempty"` // see activity.Text
	User    string `json:"user,omitempty"`
	Measure string `json:"measure"`
	Limit   int64  `json:"limit"`
	// Used is what the prefix holds or, for a rate, the cluster's mean in the last few seconds.
	Used int64 `json:"used"`
	// Counting says that Used leaves out keys that have yet to be counted.
	Counting bool      `json:"counting,omitempty"`
	Until    time.Time `json:"until,omitzero"`
	// Then is the limit that comes back at Until, if any.
	Then int64 `json:"then,omitempty"`
}

// Report returns the limits in a table, or only those of one subject.
func (t *Throttle) Report(table *limit.Table, only *limit.Subject) Report {
	report := Report{Limits: []Row{}}
	t.eachBound(table, func(l *limit.Limit, m limit.Measure, used int64) {
		if only != nil && *only != l.Subject {
			return
		}
		b := l.Bounds[m]
		row := Row{Prefix: activity.Text(l.Name), Measure: m.String(), Limit: b.Amount, Used: used, Counting: !m.IsRate() && l.Uncounted != "", Then: b.Then}
		if l.IsUser {
			row.Prefix, row.User = "", row.Prefix
		}
		if b.Until != 0 {
			row.Until = time.UnixMilli(b.Until).UTC()
		}
		report.Limits = append(report.Limits, row)
	})
	return report
}

func (t *Throttle) eachBound(table *limit.Table, visit func(_ *limit.Limit, _ limit.Measure, used int64)) {
	rates, now := t.Rates(), t.now()
	for place, l := range table.Set().All() {
		for m := range limit.Measures {
			switch b := rates.byKey[key{l.Subject, m}]; {
			case l.Bounds[m].Amount == 0:
			case !m.IsRate():
				visit(&l, m, table.Use(place).Of(m))
			case b != nil:
				visit(&l, m, b.recentRate(now))
			default:
				visit(&l, m, 0)
			}
		}
	}
}

// IsCounting reports whether some prefix has keys that its limits do not yet count.
func (r Report) IsCounting() bool {
	return slices.ContainsFunc(r.Limits, func(row Row) bool { return row.Counting })
}

// WriteTable writes r for a person to read.
func (r Report) WriteTable(w io.Writer) error {
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if len(r.Limits) == 0 {
		fmt.Fprintln(out, "There are no limits on what you asked about.")
	} else {
		fmt.Fprintln(out, "MEASURE\tLIMIT\tUSED\tSHARE\tENDS\tON")
	}
	for _, row := range r.Limits {
		m, _ := limit.ParseMeasure(row.Measure)
		used, ends, on := amountText(m, row.Used, func(n int64) string { return activity.BytesText(float64(n)) }), "never", "prefix "+row.Prefix
		if row.Counting {
			used = "over " + used
		}
		if !row.Until.IsZero() {
			ends = row.Until.Format(time.RFC3339)
		}
		if row.Then != 0 {
			ends += ", then " + amountText(m, row.Then, size.Format)
		}
		if row.User != "" {
			on = "user " + row.User
		}
		fmt.Fprintf(out, "%s\t%s\t%s\t%.0f%%\t%s\t%s\n", row.Measure, amountText(m, row.Limit, size.Format), used, 100*float64(row.Used)/float64(row.Limit), ends, on)
	}
	if r.MayBeStale {
		fmt.Fprintln(out, "No leader has confirmed these to be the newest.")
	}
	return out.Flush()
}

// Stats sum up the bounds of one measure, so that metrics need no name and are always few.
type Stats struct {
	Bounds   int
	ShareMax float64 // the most that is used of any
	// These count this node's calls.
	Slowed, Refused int64
}

// Stats returns those of each measure.
func (t *Throttle) Stats(table *limit.Table) (all [limit.Measures]Stats) {
	for m := range all {
		all[m].Slowed, all[m].Refused = t.counts[m].slowed.Load(), t.counts[m].refused.Load()
	}
	t.eachBound(table, func(l *limit.Limit, m limit.Measure, used int64) {
		all[m].Bounds++
		all[m].ShareMax = max(all[m].ShareMax, float64(used)/float64(l.Bounds[m].Amount))
	})
	return all
}

// RefusedBy counts a write that the leader has refused for a size, and returns its error. It is nil if that bound has gone since.
func (t *Throttle) RefusedBy(ref limit.Ref) error {
	l, m, found := t.Rates().set.Named(ref)
	if !found {
		return nil
	}
	t.counts[m].refused.Add(1)
	return Exceeded{l.Subject, m, l.Bounds[m].Amount}
}
