package node

import (
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/server/admin"
	"github.com/cairn-kv/cairn/internal/storage/history"
)

// openingAfterStandby is longer than the takeover from an earlier release takes.
const openingAfterStandby = 10 * time.Second

// A clientGate turns clients away until the node has caught up, so that they go to a node that has.
type clientGate struct {
	admin    *admin.Server
	accepts  atomic.Pointer[func() bool] // nil until the node has a role
	standsBy atomic.Pointer[func() bool] // likewise
	closing  <-chan struct{}
}

// check is a frontend.Gate.
func (g *clientGate) check() (open bool, reason string) {
	if g.awaitTakeover(); holds(&g.accepts) && !holds(&g.standsBy) {
		return true, ""
	}
	return false, g.admin.Trouble().String()
}

// awaitTakeover leaves new connections unanswered while the node stands by. gRPC sends no call on those, and uses them the
// moment that they are answered. If they were refused, it would back off for up to two minutes, and miss the takeover.
func (g *clientGate) awaitTakeover() {
	for until := (time.Time{}); ; {
		if holds(&g.standsBy) {
			until = time.Now().Add(openingAfterStandby)
		} else if time.Now().After(until) || holds(&g.accepts) {
			return
		}
		select {
		case <-g.closing:
			return
		case <-time.After(tickInterval):
		}
	}
}

func holds(condition *atomic.Pointer[func() bool]) bool {
	f := condition.Load()
	return f != nil && (*f)()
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
