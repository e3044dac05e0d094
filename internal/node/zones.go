package node

import (
	"github.com/cairn-kv/cairn/internal/replication/transport"
	"github.com/cairn-kv/cairn/internal/replication/wire"
)

// billed reports whether bytes to a peer are likely to cross zones, and so are worth processor time.
// Where a zone is unknown, only voters are taken to be apart. That bounds the streams for
// which a leader compresses each entry again, as relays do where the zones are known.
func (m *member) billed(name string) bool {
	if own, theirs := m.Protocol.Zone, m.roster.zones[name]; own != "" && theirs != "" {
		return own != theirs
	}
	return m.votes(name) && m.votes(m.Name)
}

func quoting(bytesMax int64) transport.Quoting {
	return transport.Quoting{BytesMax: bytesMax, Subject: wire.Subject, NewFinder: func() transport.Finder { return new(wire.ValueFinder).Find }}
}
