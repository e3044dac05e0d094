package node

import (
	"context"

	"github.com/cairn-kv/cairn/internal/replication/wire"
	"github.com/cairn-kv/cairn/internal/server/admin"
)

// trouble implements etcdapi.Options.Trouble.
func (p *deps) trouble() (texts []string, stopsWrites bool) {
	trouble := p.admin.Trouble()
	return trouble.Texts(), trouble.Level() == admin.Stopped
}

// shareTrouble tells the other nodes of this one's trouble while it holds the lease, and then once that it is over.
func (m *member) shareTrouble(ctx context.Context) {
	var last admin.Level
	every(ctx, admin.TellInterval, func() {
		trouble := m.admin.SharedTrouble()
		message := &wire.Trouble{Level: uint64(trouble.Level()), Text: trouble.String()}
		if (last != 0 || message.Level != 0) && m.Status().Holder() == m.Protocol.Self {
			m.do(func() {
				for name := range m.roster.up {
					(*env)(m).Send(name, message)
				}
			})
		}
		last = trouble.Level()
	})
}
