package etcdapi

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

const (
	// A connection that is over the limit stays open for refusedLifetime, so that its calls can be told why they are
	// refused. If refusedMax such connections are open already, it is closed at once.
	refusedLifetime = time.Second
	refusedMax      = 64
)

// A connection is one client's socket, and what is known of it.
type connection struct {
	grpcserver.Socket
	address, port string
	client        *admission.Client // the client for its address
	refusal       error             // the error for all its calls, if the connection is over the limit
	user          string            // the common name in its certificate, with ClientCertAuth

	handshake *handshake // nil except during the TLS handshake

	// Both functions may be called any number of times.
	markAuthenticated func() // records a call that was not anonymous, after which the connection cannot be evicted
	release           func() // stops counting the connection
}

// Close closes the socket, and frees the connection's place under the limit.
func (c *connection) Close() error {
	defer c.release()
	return c.Socket.Close()
}

type connectionKey struct{}

// withConnection returns a context from which connectionOf gets the *connection beneath conn.
func withConnection(ctx context.Context, conn net.Conn) context.Context {
	if plain, ok := conn.(*http1Conn); ok {
		conn = plain.Conn
	}
	if secure, ok := conn.(*peekedConn); ok {
		conn = secure.Conn.(*tls.Conn).NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, conn)
}

// connectionOf returns the connection that a call arrived on, or nil for a gRPC call made by the gateway.
func connectionOf(ctx context.Context) *connection {
	c, _ := ctx.Value(connectionKey{}).(*connection)
	return c
}

// An http1Conn charges each HTTP/1 request's headers to the anonymous client, from when they arrive until the
// request ends.
type http1Conn struct {
	net.Conn
	inBody atomic.Bool

	// These belong to the goroutine that reads the headers, which also calls noteHTTP1State.
	headerBytes int64
	memory      admission.Holding
}

const (
	// headerFactor is how many times their length headers can take once net/http has put them in a map.
	headerFactor = 16
	// headerBytesFree is net/http's read buffer, which the limit on connections already allows for.
	headerBytesFree = 4 << 10
)

func (c *http1Conn) Read(p []byte) (int, error) {
	if c.inBody.Load() {
		return c.Conn.Read(p)
	}
	if !c.memory.Try(headerFactor * (c.headerBytes - headerBytesFree)) {
		return 0, c.memory.Refuse()
	}
	n, err := c.Conn.Read(p)
	c.headerBytes += int64(n)
	return n, err
}

// trackHTTP1State is the http.Server's ConnState hook. It tells an http1Conn when headers end, and when a request
// does.
func trackHTTP1State(conn net.Conn, state http.ConnState) {
	c := conn.(*http1Conn)
	c.inBody.Store(state != http.StateNew && state != http.StateIdle)
	if state != http.StateActive {
		c.headerBytes = 0
		c.memory.Set(0)
	}
}

// connections counts a server's open sockets.
type connections struct {
	admission *admission.Controller
	pending   admission.Pending // the connections that may be evicted, having made no call that was not anonymous
	refused   atomic.Int32
}

// add counts a new socket. It returns an error if the socket is over a limit. It then still returns a connection,
// which refuses every call, unless there are too many of those and it has closed the socket.
func (all *connections) add(socket tcpConn) (*connection, error) {
	remote := socket.RemoteAddr().(*net.TCPAddr)
	address := admission.AddressOf(remote.IP)
	c := &connection{
		Socket: grpcserver.Socket{Conn: socket}, address: address, port: strconv.Itoa(remote.Port), client: all.admission.Open(address),
		markAuthenticated: func() {},
	}
	err := all.makeRoom(c)
	if err != nil {
		c.refusal = grpcserver.OverLimit(err)
	} else {
		// To evict the connection, Pending closes its socket. The socket's reader then fails, and closes c.
		c.markAuthenticated = sync.OnceFunc(all.pending.Add(address, socket))
	}
	c.release = sync.OnceFunc(func() {
		if c.refusal == nil {
			c.client.Release(admission.Connections, 1)
		} else {
			all.refused.Add(-1)
		}
		c.markAuthenticated()
		c.client.Close()
	})
	if err != nil {
		refused := all.refused.Add(1)
		if refused > refusedMax {
			c.Close()
			return nil, err
		}
		time.AfterFunc(refusedLifetime, func() { c.Close() })
	}
	return c, err
}

// makeRoom counts a new connection against the limit. At the limit, it evicts a pending connection if there is
// one.
func (all *connections) makeRoom(c *connection) error {
	err := c.client.Take(admission.Connections, 1)
	if err == nil {
		return nil
	}
	evict := all.pending.Evict
	if errors.Is(err, admission.ErrShare) {
		evict = all.pending.EvictFrom
	}
	evicted := evict(c.address)
	if !evicted {
		return err
	}
	c.client.Force(admission.Connections, 1)
	return nil
}
