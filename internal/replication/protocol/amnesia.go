package protocol

import (
	"slices"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A machine that is put back with its memory has the same incarnation, and has forgotten what it did since. A leader
// can find that out, since only it makes the entries and the heads of its epoch. It then has no say in closing
// that epoch: its log may lack confirmed writes, and may have others in their place.
//
// This cannot help if the leader first hears only nodes that lack the entries it forgot, or hears none and finds no chunk of them.

// checkOwnEntries takes in where another node's log ends.
func (m *Machine) checkOwnEntries(theirs entry.Position) {
	author := m.led == m.epoch && m.log.last().Epoch == m.epoch
	if author && theirs.Epoch == m.epoch && theirs.Index > m.log.base.Index && !m.log.contains(theirs) {
		m.disown(m.epoch)
	}
}

// checkOwnHead takes in a head that is newer than the one known.
func (m *Machine) checkOwnHead(h *head.Head) {
	if h.Holder == m.Self && h.Counter > m.counterPut {
		m.disown(h.Epoch)
	}
}

// traceOwnChunks is a leader's look for a successor, which also finds a chunk of its own after h's tip that it has forgotten.
// Only one that follows the tip by its checksums counts, since an abandoned branch may have used the same numbers.
func (l *leader) traceOwnChunks(copies int, h head.Head) request {
	remembered := func(o bucket.Object) bool {
		c, _ := objname.Parse(o.Name)
		return l != l.leader || c.Writer != l.epoch || c.Last <= l.log.base.Index ||
			c.Last <= l.log.last().Index && l.log.position(c.Last).Checksum == c.Checksum
	}
	return func(answered func(error)) {
		hedge(copies, func(done func(Traces, error)) { l.env.TraceNext(h, done) }, func(found Traces, err error) {
			if found.Made.Index != 0 {
				l.noteMade(found.Made)
			}
			strange := slices.DeleteFunc(found.Tail, remembered)
			if len(strange) == 0 {
				answered(err)
				return
			}
			l.env.ReadTail(strange, h.Tip, func(entries []*entry.Entry, err error) {
				if n := len(entries); n > 0 && l == l.leader {
					l.checkOwnEntries(entries[n-1].Position)
				}
				answered(err)
			})
		})
	}
}

func (m *Machine) disown(epoch entry.Epoch) {
	if m.forgotten >= epoch {
		return
	}
	m.logger.Error("this process has done things that it does not remember; was its machine put back from a snapshot? The other voters must take over", "epoch", epoch)
	if m.leader != nil {
		m.leader.stepDown("it has forgotten a part of its epoch")
	}
	m.forgotten, m.vacancy, m.caretaker = epoch, nil, nil
	m.dropAfter(m.settled)
	m.disk.synced, m.disk.replace = 0, true // or the next process would offer those entries
}

// disowned reports whether this process must leave takeovers to the other voters. An entry of a later epoch follows all that it forgot.
func (m *Machine) disowned() bool {
	return m.forgotten != 0 && m.log.last().Epoch <= m.forgotten && m.regime() == quorumMode
}

// contradicts reports whether a would replace an entry of its own epoch, which may have been confirmed.
func (m *Machine) contradicts(a *Append) bool {
	return m.log.last().Epoch == a.Epoch && a.After.Index < m.log.last().Index && slices.ContainsFunc(a.Entries, func(e *entry.Entry) bool {
		return e.Index <= m.log.last().Index && m.log.position(e.Index).Epoch == a.Epoch && !m.log.contains(e.Position)
	})
}
