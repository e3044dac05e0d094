package protocol

import (
	"github.com/cairn-kv/cairn/internal/head"
)

// restore is the way to catch up from the bucket: at start, and whenever the
// leader or a takeover needs a log that reaches further than this one.
// Meanwhile the log stands still, and the node answers seals from it.
type restore struct {
	needed  bool
	loading bool
	loaded  bool // ever
	retryAt Instant
}

func (m *Machine) load() {
	r := &m.restore
	if !r.needed || r.loading || m.now < r.retryAt {
		return
	}
	r.loading = true
	usable := m.expectHead()
	m.app.Load(func(v head.Version, adopt func(), err error) {
		r.loading = false
		if err != nil {
			m.logger.Error("cannot restore from the bucket", "error", err)
		}
		if !usable(v, err) {
			r.retryAt = m.now + m.Patience
			return
		}
		if m.learnHead(v); m.superseded || m.halt != nil {
			return
		}
		if !r.loaded || v.Tip.Index > m.settled {
			adopt()
			m.rebase(v)
		}
		r.needed, r.loaded = false, true
	})
}

// rebase makes the log start at the tip whose state was just adopted. The bucket
// always wins: a log that does not pass through its tip holds nothing of worth.
func (m *Machine) rebase(v head.Version) {
	m.settled = v.Tip.Index
	if m.log.contains(v.Tip) {
		m.log.trimTo(0, v.Tip.Index)
		m.log.restage(m.app.Stage)
	} else {
		m.log = log{base: v.Tip}
		m.disk.synced, m.disk.replace = 0, true
		if m.source != nil {
			m.source.matched = 0
		}
	}
	m.logger.Info("restored from the bucket", "tip", v.Tip, "local_entries_after_it", len(m.log.items))
}
