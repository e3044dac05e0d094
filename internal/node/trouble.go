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

// shareTrouble tells of this node's trouble, and then once that it is over. The holder of the lease tells all the others, and they tell it.
func (m *member) shareTrouble(ctx context.Context) {
	var last admin.Level
	every(ctx, admin.TellInterval, func() {
		trouble := m.admin.SharedTrouble()
		message := &wire.Trouble{Level: uint64(trouble.Level()), Text: trouble.String()}
		if holder := m.Status().Holder(); last != 0 || message.Level != 0 {
			m.do(func() {
				for name := range m.roster.up {
					if holder == m.Protocol.Self || name == holder.Name {
						(*env)(m).Send(name, message)
					}
				}
			})
		}
		last = trouble.Level()
	})
}
