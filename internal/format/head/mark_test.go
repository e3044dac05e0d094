package head

import (
	"errors"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

func TestAMarkAdmitsOnlyItsHeadAndLaterOnes(t *testing.T) {
	marked := Head{Cluster: 7, Counter: 10, Epoch: 3, Holder: Member{"a", 1}, Manifest: Manifest{Tip: entry.Position{Epoch: 3, Index: 20}}}
	for name, c := range map[string]struct {
		change func(*Head)
		want   error
		forked bool
	}{
		"itself":               {change: func(*Head) {}},
		"a renewal":            {change: func(h *Head) { h.Counter++ }},
		"a takeover":           {change: func(h *Head) { h.Counter, h.Epoch, h.Holder = 11, 4, Member{"b", 2} }},
		"a lossy recovery":     {change: func(h *Head) { h.Counter, h.Epoch, h.Recovered, h.Tip.Index = 5, 4, 4, 9 }},
		"none":                 {change: func(h *Head) { *h = Head{} }, want: Missing},
		"another cluster's":    {change: func(h *Head) { h.Cluster, h.Counter = 8, 99 }, want: Replaced},
		"the one before":       {change: func(h *Head) { h.Counter-- }, want: RolledBack},
		"an older one, led on": {change: func(h *Head) { h.Counter, h.Epoch, h.Tip.Index = 12, 4, 15 }, want: RolledBack, forked: true},
		"an older one, bid on": {change: func(h *Head) { h.Counter, h.Epoch = 11, 5 }, want: RolledBack, forked: true},
		"a rival's":            {change: func(h *Head) { h.Counter, h.Holder, h.Tip.Index = 50, Member{"b", 2}, 90 }, want: RolledBack, forked: true},
	} {
		h := marked
		c.change(&h)
		if err := marked.Mark().Check(&h); !errors.Is(err, c.want) || err != nil && marked.Mark().Forked(&h) != c.forked {
			t.Errorf("%s: got %v, want %v, forked: %t", name, err, c.want, c.forked)
		}
	}
}
