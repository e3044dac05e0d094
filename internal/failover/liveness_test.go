package failover

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/extension"
)

func TestAPoolThatKeepsLeavingLiveNodesWaitsLongerUntilItIsCalm(t *testing.T) {
	var d falseAlarms
	var got []time.Duration
	now := time.Now()
	for range 8 {
		got = append(got, d.scale(1, now))
		d.add(now)
		now = now.Add(falseAlarmsExpireAfter / 2)
	}
	got = append(got, d.scale(1, now.Add(falseAlarmsExpireAfter+64*probeTimeout)))
	if want := []time.Duration{1, 1, 2, 4, 8, 16, 32, 32, 1}; !slices.Equal(got, want) {
		t.Errorf("the timeouts grow as %d, and not as %d", got, want)
	}
}

// No node is ever seen to be ready, as happens to a client that is starved of processor time.
func TestAPoolThatFindsEveryNodeQuietWaitsEverLonger(t *testing.T) {
	n := new(node)
	p := &pool{nodes: []*node{n}}
	for range 4 {
		p.leave(n, Quiet)
	}
	now := time.Now()
	if deadline, why := p.probeDeadline(&link{socket: new(socket), waitingSince: now}, now); deadline.Sub(now) != 8*probeTimeout || why != Quiet {
		t.Errorf("it waits %v to leave as %s", deadline.Sub(now), why)
	}
}

// Deaths that follow each other closely must all be met promptly.
func TestOnlyANodeThatIsSoonReadyAgainCountsAsAFalseAlarm(t *testing.T) {
	now, ready := time.Now(), &extension.View{Ready: true}
	for name, c := range map[string]struct {
		node *node
		want int
	}{
		"slow":            {&node{leftAt: now.Add(-falseAlarmWindow / 2), link: &link{admitted: true, view: ready}}, 1},
		"dead":            {&node{leftAt: now.Add(-falseAlarmWindow / 2)}, 0},
		"still cut off":   {&node{leftAt: now.Add(-falseAlarmWindow / 2), link: &link{admitted: true, view: ready, leaveAt: now}}, 0},
		"back much later": {&node{leftAt: now.Add(-2 * falseAlarmWindow), link: &link{admitted: true, view: ready}}, 0},
	} {
		p := &pool{nodes: []*node{c.node}}
		p.countFalseAlarms(now)
		p.countFalseAlarms(now)
		if got := p.falseAlarms.recent(now); got != c.want {
			t.Errorf("a node that is %s counts as %d", name, got)
		}
	}
}
