package protocol

import (
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// restore tracks catching up from the bucket. A process restores when it starts, and
// whenever its log is too short to follow the leader or to take over.
//
// A restore may take longer than the leader keeps its log, and the bucket may be slower
// than the writes. So the log goes on following the leader meanwhile. Its entries are not
// staged, and those that the bucket holds are handed to App.Defer.
type restore struct {
	needed  bool
	loading bool // an App.Load is in flight
	offline bool // the next App.Load comes from the local disk; see Start.Offline
	retryAt MonoTime
	from    entry.Position // a flushed tip at which to restart a log that does not reach it
	reached entry.Index    // where the last restore ended
}

// maybeRestore begins an App.Load if one is needed.
func (m *Machine) maybeRestore() {
	r := &m.restore
	if !r.needed || r.loading || m.now < r.retryAt {
		return
	}
	// The state from the last restore may never have been published. Publishing it frees the
	// state before it. Otherwise this restore would make a third copy of the data.
	if f := m.follower; f != nil && m.head.Epoch == m.epoch && 0 < m.published && m.published < r.reached && r.reached <= f.committed {
		m.published = r.reached
		m.app.Publish(r.reached)
	}
	r.loading = true
	usable := m.expectHead()
	if r.offline {
		// This load says nothing about the head that is in the bucket now.
		usable = func(_ head.Version, err error) bool { return err == nil }
		r.offline = false
	}
	m.app.Load(func(v head.Version, adopt func() entry.Position, err error) {
		r.loading = false
		if err != nil {
			m.logger.Error("cannot restore from the bucket", "error", err)
		}
		if !usable(v, err) {
			r.retryAt = m.now + m.BucketTimeout
			return
		}
		m.learnHead(v)
		if !m.superseded && m.halt == nil {
			m.rebase(adopt())
		}
	})
}

// rebase makes the log start at the state that was just adopted, and ends the restore. If the
// log has meanwhile been trimmed past that state, the restore has to be repeated.
func (m *Machine) rebase(at entry.Position) {
	m.restore.reached = at.Index
	switch {
	case m.log.contains(at):
		m.committed = max(m.committed, at.Index)
		m.log.trimTo(0, at.Index)
		m.log.restage(m.app.Stage)
	case at.Index < m.committed:
		m.logger.Info("the restore ended before the log starts; restoring again", "tip", at, "log_starts_after", m.log.base)
		return
	default:
		m.restartLog(at)
	}
	m.restore.needed = false
	m.logger.Info("restored from the bucket", "tip", at, "local_entries_after_it", len(m.log.items))
}

// restartLog replaces a log that does not pass through a flushed tip with an empty one that
// starts there. The bucket's history always wins, so nothing of value is lost.
func (m *Machine) restartLog(tip entry.Position) {
	m.log = log{base: tip}
	m.committed = tip.Index
	m.disk.synced = 0
	m.disk.replace = true
	if m.follower != nil {
		m.follower.matched = 0
		m.follower.pending = nil
	}
}

// fallBehind asks for a restore, because the leader's log starts after the position oldest
// and this log does not reach it.
func (m *Machine) fallBehind(oldest entry.Position) {
	r := &m.restore
	if !r.needed {
		m.logger.Info("too far behind the leader; catching up from the bucket", "last", m.log.last(), "leader_starts_after", oldest)
	}
	r.needed = true
	if r.from.Index < oldest.Index {
		r.from = m.head.Tip
	}
}

// joinStream restarts the log of a restoring node at a flushed tip, so that the leader can
// stream to it during the restore. It waits until it has seen that leader's head, because
// if the bucket has been rolled back, the old log must be saved rather than dropped.
func (m *Machine) joinStream() {
	r := &m.restore
	if r.needed && m.head.Epoch == m.epoch && r.from.Index > max(m.committed, m.log.base.Index) && !m.log.contains(r.from) {
		m.restartLog(r.from)
	}
}
