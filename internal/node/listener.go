package node

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"github.com/cairn-kv/cairn/internal/storage/history"
)

// portTimeout is how long listen waits for a port that is taken. After a node has been
// killed, its fastclose watcher holds its ports for a moment longer.
const portTimeout = time.Second

// listen opens the address that the named flag gave.
func listen(flag, address string) (*net.TCPListener, error) {
	for began := time.Now(); ; time.Sleep(tickInterval) {
		listener, err := net.Listen("tcp", address)
		if err == nil {
			return listener.(*net.TCPListener), nil
		}
		if !errors.Is(err, syscall.EADDRINUSE) || time.Since(began) > portTimeout {
			return nil, fmt.Errorf("%s: %w", flag, err)
		}
	}
}

// listeners are one incarnation's ports. A read-only node has none for peers.
type listeners struct{ clients, peers net.Listener }

// openListeners opens the ports for clients and peers. It refuses a client port that
// other machines could reach without TLS, unless the operator has asked for that.
func (c *Config) openListeners() (l listeners, err error) {
	clients, err := listen("--client-listen", c.ClientListen)
	if err != nil {
		return l, err
	}
	if c.API.TLS == nil && !c.InsecureListen && !clients.Addr().(*net.TCPAddr).IP.IsLoopback() {
		clients.Close()
		return l, fmt.Errorf("--client-listen %s is open to other machines, without TLS: give --cert-file and --key-file, or --insecure-listen", c.ClientListen)
	}
	l.clients = wrapListener(clients, c.WrapClientListener)
	if c.ReadOnly {
		return l, nil
	}
	peers, err := listen("--peer-listen", c.PeerListen)
	if err != nil {
		l.close()
		return listeners{}, err
	}
	l.peers = wrapListener(peers, c.WrapPeerListener)
	return l, nil
}

func wrapListener(l *net.TCPListener, wrap func(*net.TCPListener) net.Listener) net.Listener {
	if wrap == nil {
		return l
	}
	return wrap(l)
}

func (l listeners) close() {
	l.clients.Close()
	if l.peers != nil {
		l.peers.Close()
	}
}

// A readyListener is the listener for clients. Until the node has restored a state and caught up, it closes
// each new connection, so that the client tries another node rather than wait. The exception is a takeover
// that is held up before there is a state: no other node can serve then either, so clients are let in to be
// told that there is no leader.
//
// While the cluster is waiting for this very node, a connection is held instead of closed. The client has
// nowhere better to go, and would wait a second or more before it dialled again.
type readyListener struct {
	net.Listener
	role    role
	history *history.History
	awaited func() bool
}

func (l readyListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		for err == nil && !l.acceptsClients() && l.awaited() {
			time.Sleep(tickInterval)
		}
		if err != nil || l.acceptsClients() {
			return conn, err
		}
		conn.Close()
	}
}

func (l readyListener) acceptsClients() bool {
	if l.history.Current() != nil {
		return !l.role.Status().CatchingUp
	}
	select {
	case <-l.role.Leaderless(): // this is also closed during a long restore, when WaitingFor is empty
		return l.role.Status().WaitingFor != ""
	default:
		return false
	}
}
