package check

import (
	"slices"
	"strings"

	h "promises/history"
)

// checkHeirs judges the clusters that restore, recover and import made.
func (c *checker) checkHeirs(run *h.Run) {
	byName := map[string]*h.Heir{}
	for _, heir := range run.Heirs {
		if byName[heir.Name] = heir; !c.holds(Inherited, heir.Err == "") {
			c.fail(Inherited, "%s did not serve: %s", heir.Name, heir.Err)
			continue
		}
		if heir.Whole && !c.holds(Inherited, len(heir.Deleted) == 0) {
			c.fail(Inherited, "the making of %s deleted %v", heir.Name, heir.Deleted)
		}
		c.checkInheritance(run, heir)
		for _, r := range heir.Resumed {
			if !c.holds(NewHistory, r.First != nil && r.First.Compacted > 0) {
				c.fail(NewHistory, "a watcher of %s resumed from %d on %s, and was not told to list again: it got %+v", r.Of, r.From, heir.Name, r.First)
			}
			if former := byName[r.Of]; former != nil {
				i := slices.IndexFunc(heir.Revs, func(rev int64) bool { return slices.Contains(former.Revs, rev) })
				if !c.holds(NewHistory, i < 0) {
					c.fail(NewHistory, "both %s and %s confirmed a write at revision %d", r.Of, heir.Name, heir.Revs[i])
				}
			}
		}
	}
}

// checkInheritance demands that an heir begin with the keys of some revision of the run. It leaves
// out those with leases, which may have expired since, and those that an earlier heir was given.
func (c *checker) checkInheritance(run *h.Run, heir *h.Heir) {
	lasting := func(kvs []h.KV) []h.KV {
		return slices.DeleteFunc(slices.Clone(kvs), func(kv h.KV) bool { return kv.Lease != 0 || strings.HasPrefix(kv.Key, h.HeirKeys) })
	}
	got, newest := lasting(heir.KVs), c.base
	for _, kv := range got {
		newest = max(newest, kv.Mod)
	}
	if newest == c.base {
		c.fail(Complete, "%s held none of the run's writes, which proves nothing", heir.Name)
		return
	}
	if owed := c.confirmed.runs[run].before(heir.T); heir.Whole {
		c.note("%s had to hold revision %d, and its newest key is of %d", heir.Name, owed, newest)
		newest = max(newest, owed)
	}
	// Only deletions and puts with leases can have followed the newest key, and those are never many in a row.
	ok := false
	for rev := newest; rev <= min(c.known, newest+1000) && !ok; rev++ {
		ok = slices.Equal(got, lasting(c.model.scan("", h.AllKeys, rev, nil)))
	}
	if !c.holds(Inherited, ok) {
		want := lasting(c.model.scan("", h.AllKeys, min(newest, c.known), nil))
		c.fail(Inherited, "%s began with the keys of no revision: against %d it has %v in place of %v", heir.Name, newest, difference(got, want), difference(want, got))
	}
}
