package sim

import (
	"cmp"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/format/setting"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/replica"
)

// drawRollout gives one run in five other settings, to roll out and back while the faults last.
func (p *plan) drawRollout(d dice) {
	if d.chance(0.2) {
		other := drawPlan(d)
		p.rollout = other.settings()
	}
}

// settings returns those that the nodes ask for, unless they have flags of their own.
func (p *plan) settings() head.Settings {
	return head.Settings{
		Replicas: p.config.Replicas,
		Periods:  head.Periods{Retention: p.policy.Retention, RestorePeriod: p.policy.RestorePeriod, DeleteGrace: p.policy.DeleteGrace, OutageLease: p.outageLease},
	}
}

// settings returns those that n's next process asks for.
func (n *node) settings() head.Settings { return *cmp.Or(n.flags, new(n.w.settings())) }

// beginRollouts switches all nodes between the two sets of settings, by restarts that wait for nothing, or else by `cairn set`.
func (w *world) beginRollouts() {
	if w.rollout.Replicas == 0 {
		return
	}
	// How many disks may be lost is judged by the usual settings, so none is if the others might allow fewer.
	w.reckless = false
	if w.rollout.Replicas/2+1 < w.quorum() || w.fullVoters() == 0 {
		w.diskLoss = 0
	}
	var roll func(flags, next *head.Settings)
	roll = func(flags, next *head.Settings) {
		if len(w.kinds) == 0 {
			return
		}
		w.say("", "A ROLLOUT of %+v", flags)
		spread := pick(w.dice, 200*ms, 2*second)
		bySet := w.chance(0.3)
		for _, n := range w.nodes {
			w.later(w.about(spread), func() {
				if len(w.kinds) > 0 && bySet {
					n.override(flags)
				} else if len(w.kinds) > 0 {
					n.restartWith(flags, w.chance(0.5))
				}
			})
		}
		w.later(w.between(3*second, 10*second), func() { roll(next, flags) })
	}
	roll(&w.rollout, nil)
}

// endRollouts puts every node back on the usual settings.
func (w *world) endRollouts() {
	for _, n := range w.nodes {
		n.flags = nil
		if n.process != nil && n.process.settings != w.settings() {
			n.restartWith(nil, false)
		}
	}
	if w.rollout.Replicas != 0 {
		w.keepUnsetting()
	}
}

// keepUnsetting takes away every override, also one that is still on its way.
func (w *world) keepUnsetting() {
	for _, p := range w.processes() {
		if state := p.replica.Committed(); state != nil && state.Overrides() != (setting.Values{}) {
			p.node.override(nil)
		}
	}
	w.after(second, w.keepUnsetting)
}

// override asks n, if it runs, to set all of those settings, or to unset all if there are none.
func (n *node) override(s *head.Settings) {
	c, _ := setting.ParseChange(nil, []string{"replicas", "retention", "restore-period", "delete-grace", "outage-lease"})
	if s != nil {
		c = setting.Change{Set: setting.InForce(&head.Head{Replicas: s.Replicas, Keep: head.Keep{Periods: s.Periods, Decided: true}})}
	}
	if p := n.process; p != nil && p.replica != nil {
		p.set(c, func(store.Result, error) {})
	}
}

func (p *process) set(c setting.Change, end func(store.Result, error)) {
	p.submit(replica.NewWrite(store.Proposal{Command: store.Command{Kind: store.KindSet, Set: &c}}), requestTimeout, end)
}

// restartWith changes n's flags, and restarts it if it is running.
func (n *node) restartWith(flags *head.Settings, cleanly bool) {
	n.flags = flags
	switch {
	case n.process == nil:
	case cleanly:
		n.stop(n.start)
	default:
		n.kill()
		n.start()
	}
}
