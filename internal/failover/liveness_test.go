package failover

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/extension"
)

func TestAPoolThatKeepsLeavingLiveNodesWaitsLongerUntilItIsCalm(t *testing.T) {
	var d mistakes
	var got []time.Duration
	now := time.Now()
	for range 8 {
		got = append(got, d.stretch(1, now))
		d.add(now)
		now = now.Add(calmAfter / 2)
	}
	got = append(got, d.stretch(1, now.Add(calmAfter)))
	if want := []time.Duration{1, 1, 2, 4, 8, 16, 32, 32, 1}; !slices.Equal(got, want) {
		t.Errorf("the timeouts grow as %d, and not as %d", got, want)
	}
}

// Deaths that follow each other closely must all be met promptly.
func TestOnlyANodeThatIsSoonReadyAgainCountsAsAMistake(t *testing.T) {
	now, ready := time.Now(), &extension.View{Ready: true}
	for name, c := range map[string]struct {
		node *node
		want int
	}{
		"slow":            {&node{leftAt: now.Add(-mistakeWindow / 2), link: &link{admitted: true, view: ready}}, 1},
		"dead":            {&node{leftAt: now.Add(-mistakeWindow / 2)}, 0},
		"still cut off":   {&node{leftAt: now.Add(-mistakeWindow / 2), link: &link{admitted: true, view: ready, abandonAt: now}}, 0},
		"back much later": {&node{leftAt: now.Add(-2 * mistakeWindow), link: &link{admitted: true, view: ready}}, 0},
	} {
		p := &pool{nodes: []*node{c.node}}
		p.countMistakes(now)
		p.countMistakes(now)
		if got := p.mistakes.recent(now); got != c.want {
			t.Errorf("a node that is %s counts as %d", name, got)
		}
	}
}
