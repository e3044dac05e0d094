package protocol

import "github.com/cairn-kv/cairn/internal/format/head"

// recordOf returns the record that a process has published, if this node has read it. Of this
// process's own record, only the fields that the protocol sets are filled in.
func (m *Machine) recordOf(process head.Member) (head.Node, bool) {
	if process == m.Self {
		return m.record, true
	}
	return m.env.Record(process)
}

// agreedSettings returns the head's settings, but with this node's own value for each setting on
// which all the live peers agree with it.
func (m *Machine) agreedSettings(live func(*peer) bool) head.Settings {
	agreed := m.Settings
	for _, p := range m.peers {
		if !live(p) {
			continue
		}
		// A process whose record has not been read agrees to no change.
		record, known := m.recordOf(p.process)
		if !known {
			record.Settings = m.head.Settings
		}
		if record.Settings.Replicas != m.Settings.Replicas {
			agreed.Replicas = m.head.Replicas
		}
		if record.Settings.OutageLease != m.Settings.OutageLease {
			agreed.OutageLease = m.head.OutageLease
		}
		if record.Settings.TrustDisks != m.Settings.TrustDisks {
			agreed.TrustDisks = m.head.TrustDisks
		}
	}
	return agreed
}

// wantedSettings returns the settings that the head should have. They enter it as part of a change
// of the voters, since the size of the quorum must change together with those.
func (l *leader) wantedSettings() head.Settings {
	current := l.m.head.Settings
	if l.m.Settings == current || !l.m.listed || l.m.leave.requested {
		return current
	}
	// A few nodes that are cut off from the rest must not speak for the cluster. With learners, or
	// with fewer than two replicas, they may well be as many as a quorum.
	live, silent, _ := l.countNodes()
	if live <= silent {
		return current
	}
	agreed, healthy := l.m.agreedSettings(l.live), 1
	for _, p := range l.m.peers {
		if l.healthy(p) {
			healthy++
		}
	}
	// Wait for nodes that are catching up, if a larger quorum would force bucket mode without them.
	if healthy < agreed.Quorum() && agreed.Quorum() <= live && agreed.Replicas > current.Replicas {
		agreed.Replicas = current.Replicas
	}
	// A node that catches up must be able to spill what it fetches from this one's spill.
	if agreed.OutageLease == 0 && len(l.m.spill.chunks) > 0 {
		agreed.OutageLease = current.OutageLease
	}
	return agreed
}

// settingsAfterStop returns the settings for the first leader of a cluster that is new, or that
// was stopped. Any settings are safe there, because there are no voters and no holder.
func (m *Machine) settingsAfterStop() head.Settings {
	return m.agreedSettings(func(p *peer) bool { return p.heard != 0 && !m.silent(p) })
}
