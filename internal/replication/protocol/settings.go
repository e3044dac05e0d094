package protocol

import (
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/format/setting"
)

// The cluster's settings are in the head. Each follower tells the leader which it asks for,
// and the leader changes one only when the whole cluster is present and all ask for the same value.
// An override, which `cairn set` has put in the log, takes the place of every node's flag and waits for none.
//
// Agreement protects against wrong flags, and plays no part in the safety of a new quorum.
// That rests on one rule: Replicas changes only in a put that leaves the head without voters.
// So a set of voters has one quorum for as long as it is in force.

// absenceMax is how long a node that is away holds up a change. It is far longer than a
// restart takes, and ends so that a machine which is gone does not hold it up for good.
const absenceMax = 10 * time.Minute

// agreement is the settings that the head should have. The periods wait for its next put.
type agreement struct {
	replicas int
	keep     head.Keep

	// What the nodes that are present would change the settings to, and since when.
	proposed   head.Settings
	proposedAt MonoTime
}

// LeftOut says which of a process's periods are only defaults.
type LeftOut struct{ Retention, RestorePeriod, DeleteGrace bool }

// A wish is what a process asks for, and what that follows from beside its flags.
type wish struct {
	head.Settings
	keep      head.Keep // as it was when the overrides last changed
	overrides setting.Values
	first     bool
}

// newWish has a flag that was left out ask for the cluster's value, if that is longer than the default.
// So only a flag that is given can shorten the history.
func (c *Config) newWish(keep head.Keep, overrides setting.Values) wish {
	asked := head.Settings{Replicas: c.Replicas, Periods: c.Periods}
	if longest := asked.Longest(keep.Periods); keep.Decided {
		if c.LeftOut.Retention {
			asked.Retention = longest.Retention
		}
		if c.LeftOut.RestorePeriod {
			asked.RestorePeriod = longest.RestorePeriod
		}
		if c.LeftOut.DeleteGrace {
			asked.DeleteGrace = longest.DeleteGrace
		}
	}
	return wish{Settings: overrides.Over(asked), keep: keep, overrides: overrides}
}

// firstWish is for a process that has no state yet, and so knows no overrides. A recovery that has lost the head
// learns from the records how long the outage lease may be, so a new record does not understate it.
func (c *Config) firstWish(keep head.Keep) wish {
	w := c.newWish(keep, setting.Values{})
	w.OutageLease, w.first = max(w.OutageLease, keep.OutageLease), true
	return w
}

// updateWish follows the overrides, once there is a state.
func (m *Machine) updateWish() {
	if m.restore.needed {
		return
	}
	overrides, _ := m.app.Overrides()
	if m.wish.first || overrides != m.wish.overrides {
		m.wish.keep = m.head.Keep
	}
	if m.wish = m.newWish(m.wish.keep, overrides); m.record.Settings != m.wish.Settings {
		m.record.Settings = m.wish.Settings
		m.record.Serial++
	}
}

// settingsToTell returns this node's settings now and then, so that they ride in few of its Acks.
func (m *Machine) settingsToTell(s *follower) head.Settings {
	if m.now < s.settingsAt {
		return head.Settings{}
	}
	s.settingsAt = m.now + m.ProgressTimeout
	return m.wish.Settings
}

// askedSettings returns what each node that is present asks for, this one first. It
// returns nothing while a node that has just arrived has yet to say.
func (l *leader) askedSettings() []head.Settings {
	asked := []head.Settings{l.wish.Settings}
	for _, p := range l.peers {
		switch {
		case !l.live(p):
		case p.settings == head.Settings{}:
			return nil
		default:
			asked = append(asked, p.settings)
		}
	}
	return asked
}

// planSettings works out the agreement.
func (l *leader) planSettings() {
	a := &l.agreement
	a.replicas, a.keep = l.head.Replicas, l.head.Keep
	// The head may have a value from an entry that this leader has yet to commit. Older overrides, or the flags, would undo it.
	overrides, changing := l.app.Overrides()
	if changing || !l.opened() {
		return
	}
	l.updateWish()
	l.planByFlags()
	planned := overrides.Over(head.Settings{Replicas: a.replicas, Periods: a.keep.Periods})
	if overrides.Has(setting.OutageLease) && l.stored.Settings.OutageLease != planned.OutageLease {
		planned.OutageLease = l.head.Keep.OutageLease // until a record tells of it, as one does of any flag
	}
	a.replicas, a.keep.Periods = planned.Replicas, planned.Periods
}

// nextKeep returns that of the next head.
func (l *leader) nextKeep() head.Keep {
	if l.bound() && l.agreement.keep.OutageLease != l.head.Keep.OutageLease {
		return l.head.Keep
	}
	return l.agreement.keep
}

// changesPeriods reports whether the next head has other periods than those in force.
func (l *leader) changesPeriods() bool {
	return l.head.Keep.Decided && l.nextKeep().Periods != l.head.Keep.Periods
}

// planByFlags changes the agreement to what the nodes ask for.
func (l *leader) planByFlags() {
	a, asked := &l.agreement, l.askedSettings()
	if asked == nil || !l.listed {
		a.proposedAt = l.now
		return
	}
	a.keep.Nodes = max(a.keep.Nodes, len(asked))
	longest, alike := l.wish.Periods, true
	for _, s := range asked {
		longest, alike = longest.Longest(s.Periods), alike && s.Periods == l.wish.Periods
	}
	otherwise := head.Settings{Replicas: a.replicas, Periods: longest}
	if a.keep.Decided {
		if !a.keep.Seconded {
			a.keep.Periods = a.keep.Longest(longest)
		}
		otherwise.Periods = a.keep.Periods
	}

	known := max(a.keep.Nodes, l.recordedNames, len(l.peers)+1)
	if proposed := unanimous(asked, otherwise); proposed != a.proposed || len(asked) < max(l.head.Quorum, 2) {
		a.proposed, a.proposedAt = proposed, l.now
	}
	if len(asked) == known || l.now >= a.proposedAt+absenceMax {
		a.replicas, a.keep.Periods, a.keep.Decided = a.proposed.Replicas, a.proposed.Periods, true
	}
	if a.keep.Decided && len(asked) > 1 && alike && a.keep.Periods == l.wish.Periods {
		a.keep.Seconded = true
	}
}

// unanimous returns, for each setting, the value that all ask for, or else otherwise's.
func unanimous(asked []head.Settings, otherwise head.Settings) head.Settings {
	first, agreed := asked[0], asked[0]
	for _, s := range asked[1:] {
		if s.Replicas != first.Replicas {
			agreed.Replicas = otherwise.Replicas
		}
		if s.Retention != first.Retention {
			agreed.Retention = otherwise.Retention
		}
		if s.RestorePeriod != first.RestorePeriod {
			agreed.RestorePeriod = otherwise.RestorePeriod
		}
		if s.OutageLease != first.OutageLease {
			agreed.OutageLease = otherwise.OutageLease
		}
		if s.DeleteGrace != first.DeleteGrace {
			agreed.DeleteGrace = otherwise.DeleteGrace
		}
	}
	return agreed
}

// noteNames counts the nodes that have records, stopped or not.
func (m *Machine) noteNames(records []head.Node) {
	names := 1
	for _, n := range records {
		if n.Name != m.Self.Name && n.Name != head.Visitor {
			names++
		}
	}
	m.recordedNames = max(m.recordedNames, names)
}
