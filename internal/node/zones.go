package node

import (
	"github.com/cairn-kv/cairn/internal/replication/transport"
	"github.com/cairn-kv/cairn/internal/replication/wire"
)

// billed reports whether bytes to a peer cross zones. Halving them takes a tenth more of the processors, so
// it is off for nodes without a --zone. Give one wherever traffic is billed: see journal/690-bytes-between-zones.md.
func (m *member) billed(name string) bool {
	own, theirs := m.Protocol.Zone, m.roster.zones[name]
	return own != "" && theirs != "" && own != theirs
}

func quoting(bytesMax int64) transport.Quoting {
	return transport.Quoting{BytesMax: bytesMax, Subject: wire.Subject, NewFinder: func() transport.Finder { return new(wire.ValueFinder).Find }}
}
