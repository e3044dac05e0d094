package sim

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/interest"
)

// want has a light process ask for the values of those keys.
func (p *process) want(keys ...int) {
	var prefixes []interest.Prefix
	for _, key := range keys {
		prefixes = append(prefixes, interest.PrefixOf(keyName(key)))
	}
	p.do(fromClient, func() { p.replica.SetInterest(interest.NewFilter(prefixes)) })
}

// changeInterest has a light process want a few other keys every so often.
func (p *process) changeInterest(d dice) {
	if !p.w.fickle || !p.isLight() {
		return
	}
	p.want(d.Perm(p.w.keyCount)[:pick(d, 0, 1, p.w.keyCount/2)]...)
	p.after(d.about(2*second), func() { p.changeInterest(d) })
}

// checkWhole fails if entries that must have their values do not.
func (p *process) checkWhole(verb string, entries ...*entry.Entry) {
	if i := slices.IndexFunc(entries, (*entry.Entry).Thin); i >= 0 {
		p.w.fail("%v %s %v, which is thin", p.self, verb, entries[i].Position)
	}
}

// cameThin reports whether the recent record that wrote a value lacks it. The voters' logs then answer for it.
func (p *process) cameThin(id entry.ValueID) bool {
	return slices.ContainsFunc(p.recent, func(r entry.Record) bool { return r.Revision == id.Revision && r.Thin() })
}
