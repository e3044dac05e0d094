package sim

import (
	"cmp"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// drawOtherSettings gives some runs a second set of settings. It has its own source of random
// numbers, so that a seed for which it changes nothing runs as it would without it.
func (w *world) drawOtherSettings(d dice) {
	if d.chance(0.2) {
		other := drawPlan(d)
		w.otherSettings = &other.config.Settings
	}
}

// limitDiskLoss keeps the loss of disks within what both sets of settings allow. How many
// may be lost is judged by the usual ones, so none is lost if the others might allow fewer.
func (w *world) limitDiskLoss() {
	if w.otherSettings == nil {
		return
	}
	usual, other := w.config.Settings, w.otherSettings
	w.unlimitedDiskLoss = false
	if other.Quorum() < usual.Quorum() || w.fullVoters() < 2 {
		w.diskLoss = 0
	}
}

// askedSettings returns the settings that a process which starts now asks for.
func (w *world) askedSettings() head.Settings { return *cmp.Or(w.rollout, &w.config.Settings) }

// beginRollout switches to whichever settings are not being asked for, and restarts
// the nodes in a random order. It does not wait for any of them to be ready.
func (w *world) beginRollout() {
	if w.rollout == nil {
		w.rollout = w.otherSettings
	} else {
		w.rollout = nil
	}
	w.tracef("", "A ROLLOUT of %+v", w.askedSettings())
	spread := pick(w.dice, 200*ms, 2*second)
	for _, n := range w.nodes {
		w.after(w.about(spread), func() {
			switch {
			case len(w.kinds) == 0 || !n.outdated():
			case w.chance(0.5):
				n.stop(n.start)
			default:
				n.kill()
				n.start()
			}
		})
	}
}

// endRollout restarts every node that does not ask for the plan's usual settings.
func (w *world) endRollout() {
	w.rollout = nil
	for _, n := range w.nodes {
		if n.outdated() {
			n.kill()
			n.start()
		}
	}
}

// outdated reports whether n is running with other settings than it would start with now.
func (n *node) outdated() bool { return n.process != nil && n.process.settings != n.w.askedSettings() }
