package node

import (
	"sync/atomic"

	"github.com/cairn-kv/cairn/internal/server/admin"
	"github.com/cairn-kv/cairn/internal/storage/history"
)

// A clientGate turns clients away until the node has caught up, so that they go to a node that has.
type clientGate struct {
	admin   *admin.Server
	accepts atomic.Pointer[func() bool] // nil until the node has a role
}

// check is a frontend.Gate.
func (g *clientGate) check() (open bool, reason string) {
	if accepts := g.accepts.Load(); accepts != nil && (*accepts)() {
		return true, ""
	}
	return false, g.admin.Trouble().String()
}

// acceptsClients reports whether the node has caught up. When a takeover is held up
// no other node can do better, and it lets clients in to hear that.
func acceptsClients(r role, h *history.History) bool {
	if h.Current() != nil && !r.Cluster().CatchingUp {
		return true
	}
	select {
	case <-r.Leaderless(): // as it also is while the node restores
		return r.Status().WaitingFor != ""
	default:
		return false
	}
}
