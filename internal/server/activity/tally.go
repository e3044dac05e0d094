package activity

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

const (
	// nameBytesMax is where a longer name is cut.
	nameBytesMax = 256
	// depthMax is how many of a key's prefixes count, from the shortest.
	depthMax = 8
	// A table that reaches rowsMax keeps the rowsKept highest of each metric. A name that
	// has a thousandth of some load comes up again before that, and so stays.
	rowsMax  = 2048
	rowsKept = 100
)

// A table has the load of each name. Names that it has dropped start again from nothing, so no figure is too high.
type table map[string]*Load

func addTo[S string | []byte](t table, name S, load *Load) {
	name = name[:min(len(name), nameBytesMax)]
	if row := t[string(name)]; row != nil {
		row.add(load)
		return
	}
	if len(t) >= rowsMax {
		t.prune()
	}
	t[string(name)] = new(*load)
}

func (t table) prune() {
	rows, kept := slices.Collect(maps.Values(t)), map[*Load]bool{}
	for m := range metrics {
		some := slices.DeleteFunc(slices.Clone(rows), func(row *Load) bool { return row[m] == 0 })
		slices.SortFunc(some, func(a, b *Load) int { return cmp.Compare(b[m], a[m]) })
		for _, row := range some[:min(len(some), rowsKept)] {
			kept[row] = true
		}
	}
	maps.DeleteFunc(t, func(_ string, row *Load) bool { return !kept[row] })
}

// A Tally is the load of the busiest names of each kind.
type Tally struct {
	Total                            Load
	Users, Addresses, Prefixes, Keys table
}

// NewTally returns an empty Tally.
func NewTally() *Tally {
	return &Tally{Users: table{}, Addresses: table{}, Prefixes: table{}, Keys: table{}}
}

func (t *Tally) tables() [4]table { return [...]table{t.Users, t.Addresses, t.Prefixes, t.Keys} }

// A Caller is who caused some load. Without authentication there is no User.
type Caller struct{ User, Address string }

// add takes a zero range for load that is about no key. It counts a range under the prefix that its keys share, so that the pages of a list count together.
func (t *Tally) add(c Caller, keys entry.KeyRange, load *Load) {
	t.Total.add(load)
	if c.User != "" {
		addTo(t.Users, c.User, load)
	}
	addTo(t.Addresses, c.Address, load)
	if keys.Start == nil {
		return
	}
	name, single := nameOf(keys)
	name = name[:min(len(name), nameBytesMax)]
	if single {
		addTo(t.Keys, name, load)
	} else if len(name) <= 1 || name[len(name)-1] != separator {
		addTo(t.Prefixes, name, load)
	}
	// A leading separator tells no keys apart.
	for end, depth := nextPrefix(name, min(len(name), 1)), 0; end > 0 && depth < depthMax; end, depth = nextPrefix(name, end), depth+1 {
		addTo(t.Prefixes, name[:end], load)
	}
}

// Merge adds another tally's load to t.
func (t *Tally) Merge(other *Tally) { t.merge(other, 1) }

func (t *Tally) merge(other *Tally, seconds float64) {
	t.Total.add(new(other.Total.rate(seconds)))
	for i, from := range other.tables() {
		for name, load := range from {
			addTo(t.tables()[i], name, new(load.rate(seconds)))
		}
	}
}

func (t *Tally) prune() {
	for _, table := range t.tables() {
		table.prune()
	}
}

const separator = '/'

// nextPrefix returns the length of key's shortest prefix that is longer than after and ends in the separator, or 0.
func nextPrefix(key []byte, after int) int {
	if i := bytes.IndexByte(key[after:], separator); i >= 0 {
		return after + i + 1
	}
	return 0
}

// nameOf returns a range's one key, or else the longest prefix that all its keys have.
func nameOf(r entry.KeyRange) (name []byte, single bool) {
	n := 0
	for n < min(len(r.Start), len(r.End)) && r.Start[n] == r.End[n] {
		n++
	}
	switch endsThere := len(r.End) == n+1; {
	case endsThere && n == len(r.Start):
		return r.Start, r.End[n] == 0
	case endsThere && r.Start[n]+1 == r.End[n]:
		return r.Start[:n+1], false
	}
	return r.Start[:n], false
}
