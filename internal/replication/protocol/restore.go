package protocol

import (
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// restore is the way to catch up from chunks: at start, and whenever the
// leader or a takeover needs a log that reaches further than this one.
//
// A restore may take longer than the leader keeps its log, and the bucket may be
// slower than the writes. So the log goes on following the leader meanwhile. Its
// entries are not staged, and those that the bucket holds are handed to App.Defer.
type restore struct {
	needed     bool
	loading    bool
	lent       bool // a guest has yet to load what it was lent
	retryAt    MonoTime
	followedAt MonoTime       // when a node that stands by last restored
	from       entry.Position // a flushed tip, where the log starts if it does not reach so far
	reached    entry.Index    // by the last restore
}

func (m *Machine) maybeRestore() {
	r := &m.restore
	if !r.needed || r.loading || m.now < r.retryAt {
		return
	}
	// What the last restore brought may never have been shown. Showing it frees the
	// state before it, or this restore would make a third copy of the data.
	unshown := 0 < m.shown && m.shown < r.reached
	committed := m.source != nil && m.head.Epoch == m.epoch && r.reached <= m.source.committed
	if unshown && committed {
		m.shown = r.reached
		m.app.Publish(r.reached)
	}
	if m.spillFollowsState() {
		m.restoreFromSpill()
		return
	}
	r.loading = true
	usable := m.expectHead(false)
	m.app.Load(func(v head.Version, adopt func() entry.Position, err error) {
		r.loading = false
		if err != nil {
			m.logger.Error("cannot restore from the bucket", "error", err)
		}
		if !usable(v, err) {
			r.retryAt = m.now + m.retryPause()
			return
		}
		if m.learnHead(v); !m.superseded && m.halt == nil {
			m.rebase(adopt(), "bucket")
		}
	})
}

// spillFollowsState reports whether the spill has every entry between the app's committed state and the log.
func (m *Machine) spillFollowsState() bool {
	state := max(m.shown, m.restore.reached)
	return len(m.spill.chunks) > 0 && state != 0 && m.spill.chunks[0].After.Index <= state
}

// restoreFromSpill waits for the last of a copy, or the state would be behind again at once.
func (m *Machine) restoreFromSpill() {
	r := &m.restore
	if m.copying.from != "" {
		return
	}
	r.loading = true
	m.app.LoadSpilled(func(adopt func() entry.Position, err error) {
		if r.loading = false; err != nil {
			m.logger.Warn("cannot restore from the backlog, and will try again", "error", err)
			r.retryAt = m.now + m.ProgressTimeout
		} else if !m.superseded && m.halt == nil {
			m.rebase(adopt(), "backlog")
		}
	})
}

// rebase makes the log start at the state that was just adopted, and ends the restore.
func (m *Machine) rebase(at entry.Position, source string) {
	again := m.restore.reached != 0
	m.restore.reached = at.Index
	switch {
	case m.log.contains(at):
		m.settled = max(m.settled, at.Index)
		m.log.trimTo(0, at.Index)
		m.log.restage(m.app.Stage)
	case at.Index < m.settled:
		m.logger.Info("the restore ended before the log starts; restoring again", "tip", at, "log_starts_after", m.log.base)
		return
	default:
		m.restartLog(at)
	}
	m.restore.needed = false
	if m.standsBy() && again {
		return
	}
	m.logger.Info("restored from the "+source, "tip", at, "local_entries_after_it", m.log.items.Len())
}

// restartLog replaces a log that does not pass through a flushed tip. The bucket always wins.
func (m *Machine) restartLog(tip entry.Position) {
	if last := m.log.last(); last.Epoch != tip.Epoch || last.Epoch != m.head.Epoch { // or else it has only fallen behind its leader
		m.noteDropped()
	}
	m.log, m.settled = log{base: tip}, tip.Index
	m.disk.synced, m.disk.replace = 0, true
	if m.source != nil {
		m.source.matched, m.source.pending = 0, nil
	}
}

// fallBehind is called while the leader's log starts after oldest, which this one does not reach.
func (m *Machine) fallBehind(oldest entry.Position) {
	r := &m.restore
	if !r.needed {
		m.logger.Info("too far behind the leader; catching up from the bucket", "last", m.log.last(), "leader_starts_after", oldest)
	}
	if r.needed = true; r.from.Index < oldest.Index {
		r.from = m.head.Tip
	}
}

// joinStream moves the log of a node that is restoring to where its leader can go on from.
// It waits for that leader's head: if the bucket has been rolled back, the log must be saved.
func (m *Machine) joinStream() {
	r := &m.restore
	if r.needed && m.head.Epoch == m.epoch && r.from.Index > max(m.settled, m.log.base.Index) && !m.log.contains(r.from) {
		m.restartLog(r.from)
	}
}
