package activity

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// ErrNeedsCredentials refuses a caller of the HTTP port, which takes none.
var ErrNeedsCredentials = errors.New("this cluster shows its users and keys only to callers with credentials: run `cairn top`")

// RowsMax is the most rows of a table that can be asked for.
const RowsMax = rowsKept

// A TopRequest asks who is busiest.
type TopRequest struct {
	Seconds int `json:"seconds"`
	Rows    int `json:"rows"`
	// By is one of MetricNames. If it is empty, each table has the leaders of every metric.
	By string `json:"by,omitempty"`
}

// Validate returns an error that names the flag of `cairn top`.
func (r TopRequest) Validate() error {
	if r.Seconds < 1 || r.Seconds > SecondsMax {
		return fmt.Errorf("--for must be from 1s to %ds", SecondsMax)
	}
	if _, err := ParseMetric(r.By); err != nil && r.By != "" {
		return fmt.Errorf("--by: %w", err)
	}
	return validateRows(r.Rows)
}

func validateRows(rows int) error {
	if rows < 1 || rows > RowsMax {
		return fmt.Errorf("--rows must be from 1 to %d", RowsMax)
	}
	return nil
}

// A Row is one name's load. All but its lag is for each second.
type Row struct {
	Name         string  `json:"name"` // see Text
	Writes       float64 `json:"writes"`
	BytesWritten float64 `json:"bytes_written"`
	Reads        float64 `json:"reads"`
	BytesRead    float64 `json:"bytes_read"`
	Events       float64 `json:"events"`
	Lag          int64   `json:"lag"`
}

func rowOf(name string, l *Load) Row {
	round := func(m Metric) float64 { return math.Round(l[m]*100) / 100 }
	return Row{name, round(Writes), round(BytesWritten), round(Reads), round(BytesRead), round(Events), int64(l[Lag])}
}

// Top ranks a cluster's callers and keys.
type Top struct {
	Seconds int `json:"seconds"`
	// Missing names the nodes whose load is left out, since they did not answer.
	Missing   []string `json:"missing_nodes,omitempty"`
	Total     Row      `json:"total"`
	Users     []Row    `json:"users"`
	Addresses []Row    `json:"addresses"`
	Prefixes  []Row    `json:"prefixes"`
	Keys      []Row    `json:"keys"`
}

// A Viewer is what the one who asks may learn.
type Viewer struct {
	MayRead func(entry.KeyRange) bool
	// Admin lets them see every user and address. Anyone else sees only User.
	Admin bool
	User  string
}

// Rank answers a valid request from t, which it uses up.
func (t *Tally) Rank(r TopRequest, v Viewer) Top {
	if !v.Admin {
		clear(t.Addresses)
		maps.DeleteFunc(t.Users, func(name string, _ *Load) bool { return name != v.User })
	}
	maps.DeleteFunc(t.Prefixes, func(name string, _ *Load) bool { return !v.MayRead(entry.PrefixRange([]byte(name))) })
	maps.DeleteFunc(t.Keys, func(name string, _ *Load) bool {
		if len(name) == nameBytesMax { // it stands for every key that begins so
			return !v.MayRead(entry.PrefixRange([]byte(name)))
		}
		return !v.MayRead(entry.RangeOf([]byte(name), nil))
	})
	by := []Metric{Writes, BytesWritten, Reads, BytesRead, Events, Lag}
	if m, err := ParseMetric(r.By); err == nil {
		by = []Metric{m}
	}
	alone := func(string, Metric) bool { return false }
	return Top{
		Seconds: r.Seconds, Total: rowOf("", &t.Total),
		Users: t.Users.rank(by, r.Rows, alone), Addresses: t.Addresses.rank(by, r.Rows, alone),
		Prefixes: t.Prefixes.rank(by, r.Rows, t.Prefixes.explainedByLonger), Keys: t.Keys.rank(by, r.Rows, alone),
	}
}

// mostly is the share of a prefix's load from which a longer prefix is shown in its place.
const mostly = 0.9

func (t table) explainedByLonger(prefix string, m Metric) bool {
	if len(prefix) <= 1 || prefix[len(prefix)-1] != separator { // it has only the load of ranges that name it
		return false
	}
	for other, load := range t {
		if load[m] >= mostly*t[prefix][m] && len(other) > len(prefix) && strings.HasPrefix(other, prefix) {
			return true
		}
	}
	return false
}

// rank takes the highest name of each metric, then the second highest of each, and so on.
func (t table) rank(by []Metric, n int, explained func(name string, m Metric) bool) []Row {
	queues := make([][]string, len(by))
	for i, m := range by {
		names := slices.SortedFunc(maps.Keys(t), func(a, b string) int { return cmp.Or(cmp.Compare(t[b][m], t[a][m]), cmp.Compare(a, b)) })
		for _, name := range names {
			if len(queues[i]) < n && t[name][m] > 0 && !explained(name, m) {
				queues[i] = append(queues[i], name)
			}
		}
	}
	rows, taken := []Row{}, map[string]bool{}
	for place := range n {
		for _, queue := range queues {
			if place < len(queue) && len(rows) < n && !taken[queue[place]] {
				rows, taken[queue[place]] = append(rows, rowOf(Text(queue[place]), t[queue[place]])), true
			}
		}
	}
	return rows
}
