package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A list that loses its view must get each key that has changed since from the bucket, by a request of its own.
// That slows it, so that more keys change. Hence a view stays for as long as it is read and there is room.
// See journal/770-a-list-that-did-not-end.md.

const (
	// A view that took work to make is kept for the list that is paging through it: at most keptViewsMax of them,
	// each until it has been idle for keptViewIdle. A list whose pages go to the nodes in turn leaves each idle for long.
	keptViewsMax = 16
	keptViewIdle = 30 * time.Second
	// The view of a list of the present takes no work, and every read with a limit leaves one. At least listedViewsMin of those are
	// kept, and more while they cost little, up to as many as are quick to look through.
	listedViewsMin, listedViewsMax = 2 * keptViewsMax, 2048
	// A write copies its path through the trees, which is up to about pathFactor times what it counts as having displaced.
	pathFactor = 8
	// When room is short, views that have been idle for about so much longer than others go first.
	idleStep = 2 * time.Second
)

// A tenure is a reader's use of an old state.
type tenure struct {
	base      *store.State // only its keys
	published int64        // History's, when base was the newest
	began     time.Time

	// History's lock guards these.
	used  time.Time
	paged bool // it has been read more than once
	first bool // it has given a first page, and nothing since
	listState
}

// newTenure needs History's lock.
func (h *History) newTenure(base *store.State, published int64) tenure {
	now := time.Now()
	h.replaced.newestBase = max(h.replaced.newestBase, base.Revision())
	return tenure{base: base.OnlyKeys(), published: published, began: now, used: now}
}

func (t *tenure) use() { t.used, t.paged, t.first, t.elsewhere = time.Now(), true, false, false }

// abandoned reports whether no reader is expected any more.
func (t *tenure) abandoned(now time.Time) bool {
	return now.Sub(t.used) > keptViewIdle && now.After(t.awaitedUntil)
}

func (t *tenure) isLikelyOver(now time.Time) bool { return t.ended && now.Sub(t.used) > keptViewIdle }

// expectedEnd expects a view to be read for as long again as it has been. So short reads of other revisions do not displace a long list between two pages.
func (t *tenure) expectedEnd() time.Time {
	end := t.used.Add(min(t.used.Sub(t.began), keptViewIdle))
	if !t.awaitedUntil.IsZero() && !t.ended {
		end = end.Add(keptViewIdle)
	}
	return end
}

// keptAlive estimates the memory that t costs, by History's published. However much is written, that is no more than its own keys.
func (t *tenure) keptAlive(published int64) int64 {
	return min(published-t.published, t.base.MemoryBytes())
}

type keptViews []*past

func (k keptViews) use(revision int64) *past {
	for _, p := range k {
		if p.revision == revision {
			p.use()
			return p
		}
	}
	return nil
}

func (k *keptViews) add(p *past) {
	if len(*k) == keptViewsMax {
		k.dropIdlest(1)
	}
	*k = append(*k, p)
}

func (k *keptViews) dropIdlest(count int) {
	byEnd := slices.SortedStableFunc(slices.Values(*k), func(a, b *past) int { return a.expectedEnd().Compare(b.expectedEnd()) })
	idlest := make(map[*past]bool, count)
	for _, p := range byEnd[:count] {
		idlest[p] = true
	}
	*k = slices.DeleteFunc(*k, func(p *past) bool { return idlest[p] })
}

// unsharedBytes estimates what the views, which are in the order of their states, keep alive beside what the first does.
func (k keptViews) unsharedBytes() (bytes int64) {
	for i := 1; i < len(k); i++ {
		bytes += min(pathFactor*(k[i].published-k[i-1].published), k[i].base.MemoryBytes())
	}
	return bytes
}

// useView returns the kept past at revision, or nil. The caller holds mu.
func (h *History) useView(revision int64) *past {
	if p := h.listed.find(revision); p != nil {
		p.use()
		return p
	}
	return h.kept.use(revision)
}

// tenures returns those of the kept views and of the holds. The caller holds mu.
func (h *History) tenures() (all []*tenure) {
	for _, p := range slices.Concat(h.kept, h.listed.keptViews) {
		all = append(all, &p.tenure)
	}
	for hold := range h.holds {
		all = append(all, &hold.tenure)
	}
	return all
}

// rank puts first the tenures that are being read, and of those the oldest, which have the most to lose. Other nodes' lists come next, then first pages, and last those whose lists have probably ended.
func rank(all []*tenure, now time.Time) []*tenure {
	slices.SortFunc(all, func(a, b *tenure) int {
		switch aIsOver, bIsOver := a.isLikelyOver(now), b.isLikelyOver(now); {
		case aIsOver && !bIsOver:
			return 1
		case bIsOver && !aIsOver:
			return -1
		case a.first && !b.first:
			return 1
		case b.first && !a.first:
			return -1
		case a.elsewhere && !b.elsewhere:
			return 1
		case b.elsewhere && !a.elsewhere:
			return -1
		}
		return cmp.Or(cmp.Compare(now.Sub(a.used)/idleStep, now.Sub(b.used)/idleStep), a.began.Compare(b.began))
	})
	return all
}

// unaffordable returns the tenures that keep too much alive. Any may keep twice Options.RecentBytes. Those that are being read
// share as much again, and half of the memory that the live keys leave unused: a restore needs the rest. The caller holds mu.
func (h *History) unaffordable(now time.Time) map[*tenure]bool {
	free, room := 2*h.options.RecentBytes, h.roomForViews()
	costly := slices.DeleteFunc(h.tenures(), func(t *tenure) bool { return h.published-t.published <= free })
	ended, charged := map[*tenure]bool{}, map[int64]bool{}
	for _, t := range rank(costly, now) {
		switch bytes := t.keptAlive(h.published); {
		case !t.paged && !t.first || t.abandoned(now) || !charged[t.base.Revision()] && bytes > room:
			ended[t] = true
		case !charged[t.base.Revision()]:
			charged[t.base.Revision()], room = true, room-bytes
		}
	}
	return ended
}

func (h *History) roomForViews() int64 {
	return 2*h.options.RecentBytes + max(0, h.options.KeysBytes-h.Current().MemoryBytes())/2
}

func (h *History) expireViews(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	ended := h.unaffordable(now)
	over := func(p *past) bool {
		if p.revision < h.Current().Compacted() {
			p.awaitedUntil = time.Time{}
		}
		return ended[&p.tenure] || p.abandoned(now)
	}
	h.kept, h.listed.keptViews = slices.DeleteFunc(h.kept, over), slices.DeleteFunc(h.listed.keptViews, over)
	h.listed.fit(h.roomForViews() / 4)
	for hold := range h.holds {
		// Each past has its difference, so holds may not keep alive those that others have displaced.
		v, isPast := hold.view.(pastView)
		if ended[&hold.tenure] || isPast && len(h.kept) == keptViewsMax && !slices.Contains(h.kept, v.past) {
			hold.letGo()
		}
	}
	if !h.hasViews() {
		h.replaced.runs = nil
	}
}

// hasViews needs mu.
func (h *History) hasViews() bool { return len(h.kept)+len(h.listed.keptViews)+len(h.holds) > 0 }
