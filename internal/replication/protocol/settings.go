package protocol

import (
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// The cluster's settings are in the head. Each follower tells the leader which it asks for,
// and the leader changes one only when the whole cluster is present and all ask for the same value.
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

// Settings returns those that this process asks for.
func (c *Config) Settings() head.Settings {
	return head.Settings{Replicas: c.Replicas, Periods: c.Periods}
}

// settingsToTell returns this node's settings now and then, so that they ride in few of its Acks.
func (m *Machine) settingsToTell(s *follower) head.Settings {
	if m.now < s.settingsAt {
		return head.Settings{}
	}
	s.settingsAt = m.now + m.ProgressTimeout
	return m.Settings()
}

// askedSettings returns what each node that is present asks for, this one first. It
// returns nothing while a node that has just arrived has yet to say.
func (l *leader) askedSettings() []head.Settings {
	asked := []head.Settings{l.Settings()}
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
	a, asked := &l.agreement, l.askedSettings()
	a.replicas, a.keep = l.head.Replicas, l.head.Keep
	if asked == nil || !l.listed {
		a.proposedAt = l.now
		return
	}
	a.keep.Nodes = max(a.keep.Nodes, len(asked))
	longest, alike := l.Periods, true
	for _, s := range asked {
		longest, alike = longest.Longest(s.Periods), alike && s.Periods == l.Periods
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
	if a.keep.Decided && len(asked) > 1 && alike && a.keep.Periods == l.Periods {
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
