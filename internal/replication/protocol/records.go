package protocol

import "github.com/cairn-kv/cairn/internal/format/entry"

// Records returns the records after one position through a later one, or nil unless all of them are in memory, and whole.
func (m *Machine) Records(after, last entry.Position) []entry.Record {
	// The entries of a node that is restoring have not been applied, and so lack what they replaced.
	if m.restore.needed || after.Index >= last.Index || !m.log.contains(after) || !m.log.contains(last) || m.log.hasThin(after.Index, last.Index) {
		return nil
	}
	return m.log.records(after.Index, last.Index)
}
