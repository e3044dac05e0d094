package protocol

import (
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A log gives way to a later leader's history, which has all that was confirmed. But the leader of a clone of the store
// can look just the same, and lack some. So no entry leaves the disk for another history before the Env has been handed it.
// Nothing in the protocol depends on what the Env does with it.

// Dropped is the unflushed end of a log that has given way.
type Dropped struct {
	Seen    head.Mark // of the newest head that the log is known to go on from
	Base    entry.Position
	Entries []*entry.Entry
}

// Last returns where the log ended.
func (d Dropped) Last() entry.Position {
	if n := len(d.Entries); n > 0 {
		return d.Entries[n-1].Position
	}
	return d.Base
}

// noteLogsHead remembers the head, unless it is by a later leader than the log's last entry.
func (m *Machine) noteLogsHead() {
	if m.head.Epoch <= m.log.last().Epoch {
		m.disk.seen = m.head.Mark()
	}
}

// noteDropped is called before the log gives way. One that the first head had passed already was the driver's to judge, at the start.
func (m *Machine) noteDropped() {
	m.noteLogsHead()
	d := &m.disk
	from := max(m.log.base.Index, d.seen.Tip.Index)
	if through := m.log.wholeThrough(from); !m.Light && d.seen.Counter != 0 && from < through {
		d.dropped = append(d.dropped, Dropped{d.seen, m.log.position(from), m.log.entries(from, through)})
	}
}
