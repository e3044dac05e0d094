package etcdapi

import (
	"context"
	"crypto/tls"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/cairn-kv/cairn/internal/quota"
)

const (
	// A connection over the limit stays for refusedLifetime, to be told why. Beyond
	// refusedMax of those, one is closed without a word.
	refusedLifetime = time.Second
	refusedMax      = 64
)

// A connection is what is known of one client's socket. gRPC hands it to each
// call on that socket, as its AuthInfo.
type connection struct {
	socket  *net.TCPConn
	account *quota.Account
	refusal error // answers every call, if there was no room for the connection

	// These are set before any call can see them.
	tls  *tls.Conn // nil without TLS
	user string    // that its certificate names, if that counts
}

func (*connection) AuthType() string { return "cairn" }

// connectionOf returns nil if the call came through the gateway.
func connectionOf(ctx context.Context) *connection {
	p, _ := peer.FromContext(ctx)
	c, _ := p.AuthInfo.(*connection)
	return c
}

// connections are a server's open sockets. They go to gRPC unwrapped, since it
// would keep a read buffer for each idle one of any other type. Nothing then tells
// of their closing, so sweep looks.
type connections struct {
	credentials.TransportCredentials // all but ServerHandshake

	ledger  *quota.Ledger
	open    sync.Map // of *connection, by socket
	refused atomic.Int32
}

// add returns nil if it has closed the socket, and an error if that is over a limit.
func (all *connections) add(socket *net.TCPConn) (*connection, error) {
	c := &connection{socket: socket, account: all.ledger.Open(socket.RemoteAddr().(*net.TCPAddr).IP.String())}
	err := c.account.Take(quota.Connections, 1)
	if err != nil {
		c.refusal = limitError(err)
		if all.refused.Add(1) > refusedMax {
			socket.Close()
			all.release(c)
			return nil, err
		}
		time.AfterFunc(refusedLifetime, func() { socket.Close() })
	}
	all.open.Store(socket, c)
	return c, err
}

func (all *connections) release(c *connection) {
	if c.refusal == nil {
		c.account.Release(quota.Connections, 1)
	} else {
		all.refused.Add(-1)
	}
	c.account.Close()
}

// sweep forgets the sockets that have been closed. It makes no system calls.
func (all *connections) sweep() {
	for socket, c := range all.open.Range {
		if raw, err := c.(*connection).socket.SyscallConn(); err != nil || raw.Control(func(uintptr) {}) != nil {
			all.open.Delete(socket)
			all.release(c.(*connection))
		}
	}
}

func (all *connections) find(conn net.Conn) *connection {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	found, _ := all.open.Load(conn)
	c, _ := found.(*connection)
	return c
}

// ServerHandshake gives gRPC the outcome of the handshake that route has made.
func (all *connections) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if _, isSocket := conn.(*net.TCPConn); !isSocket {
		return conn, nil, nil // the gateway's pipe
	}
	switch c := all.find(conn); {
	case c == nil:
		return nil, nil, net.ErrClosed
	case c.tls != nil:
		return c.tls, c, nil
	default:
		return conn, c, nil
	}
}

// accountOf returns the account to charge a call to.
func (all *connections) accountOf(ctx context.Context) (*quota.Account, error) {
	if c := connectionOf(ctx); c != nil {
		return c.account, c.refusal
	}
	// The gateway puts its client's address after any that the client claims.
	chain := strings.Join(metadata.ValueFromIncomingContext(ctx, "x-forwarded-for"), ", ")
	account := all.ledger.Open(chain[strings.LastIndex(chain, " ")+1:])
	account.Close() // the client's connection keeps it open
	return account, nil
}
