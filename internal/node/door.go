package node

import (
	"net"

	"github.com/cairn-kv/cairn/internal/storage/history"
)

// A readyListener is the clients' listener. Until the node has caught up it hangs up on
// them, so that they go to a node that has, rather than wait out a rebuild. When
// a takeover is held up nobody can do better, and it lets them in to hear that.
type readyListener struct {
	net.Listener
	role    role
	history *history.History
}

func (d readyListener) Accept() (net.Conn, error) {
	for {
		conn, err := d.Listener.Accept()
		if err != nil || d.acceptsClients() {
			return conn, err
		}
		conn.Close()
	}
}

func (d readyListener) acceptsClients() bool {
	if d.history.Current() != nil && !d.role.Cluster().CatchingUp {
		return true
	}
	select {
	case <-d.role.Leaderless(): // as it also is while the node restores
		return d.role.Status().WaitingFor != ""
	default:
		return false
	}
}
