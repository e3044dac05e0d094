package protocol

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// `cairn recover` talks to no node. So a node saves its log in the bucket once it has had
// no leader, and has seen the head stand still, for a whole lease. It seals the epoch
// first, which makes the saved log final: it has all that the node can ever acknowledge
// under that head. A seal is always safe. If the leader comes back, it costs a takeover.

// A logSave is the saving of the log under one head.
type logSave struct {
	counter uint64 // of the head
	last    entry.Position
	saving  bool
	saved   bool
	retryAt MonoTime
}

func (m *Machine) saveLogIfStuck(v *leaderless) {
	due := max(v.since, m.headSince) + m.head.Lease
	if m.regime() == bucketMode || m.headReads.answered < due || m.put != nil || m.anyHearsLeader(false) {
		return
	}
	if m.hasCaretaker() && !m.departure.requested {
		return // a quorum is alive, and the seal would end its reads
	}
	if v.save == nil || v.save.counter != m.head.Counter {
		v.save = &logSave{counter: m.head.Counter}
		m.record.Serial++
	}
	s := v.save
	// A takeover may fetch committed entries whatever has been sealed. They are saved too, once no more come.
	if holds := m.holdsThrough(); s.last != (entry.Position{}) && m.record.Holds != holds {
		m.record.Holds, s.retryAt = holds, m.now+m.retryPause()
		m.record.Serial++
	}
	// No leader is sealed out while the bucket takes no puts: see trial.go.
	if s.saved && s.last == m.lastWhole() || m.landedSent < due {
		return
	}
	m.showSaving()
	if s.saving || m.now < s.retryAt {
		return
	}
	m.seal(m.head.LastEpoch(), true)
	m.record.Holds, s.saved = m.holdsThrough(), false
	log := head.SavedLog{Node: m.Self.Name, Seen: m.head.Mark(), Base: m.log.base, Last: m.lastWhole(), Process: m.Self.Incarnation, Sealed: true}
	if m.log.contains(m.storedTip()) {
		log.Base = m.storedTip()
	}
	for _, voter := range m.head.Voters {
		if voter.Name == m.Self.Name && slices.Contains(m.remembered, voter.Incarnation) && m.diskFault() == "" {
			log.Process = voter.Incarnation
		}
	}
	m.saveLog(s, log)
}

// showSaving keeps the record changing. For as long as it does, `cairn recover` waits for this node's log.
func (m *Machine) showSaving() {
	if m.now >= m.changedAt+m.recordPauseMin() && m.recorded == m.record.Serial {
		m.record.Serial++
	}
}

func (m *Machine) saveLog(s *logSave, log head.SavedLog) {
	if m.log.hasThin(log.Base.Index, log.Last.Index) { // those are in the bucket or the spill
		log.Base = m.storedTip()
	}
	s.saving, s.last = true, log.Last
	m.env.SaveLog(log, m.log.entries(log.Base.Index, log.Last.Index), func(err error) {
		s.saving, s.saved, s.retryAt = false, err == nil, m.now+m.retryPause()
		if err != nil {
			m.logger.Error("cannot save the log in the bucket, and will try again", "error", err)
			return
		}
		m.logger.Info("saved the log in the bucket, for `cairn recover`", "last", log.Last)
	})
}
