package etcdapi

import (
	"context"
	"crypto/tls"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/quota"
	"github.com/cairn-kv/cairn/internal/rpc"
)

const (
	// A connection over the limit stays for refusedLifetime, to be told why. Beyond
	// refusedMax of those, one is closed without a word.
	refusedLifetime = time.Second
	refusedMax      = 64
)

// A connection is one client's socket, and what is known of it.
type connection struct {
	rpc.Socket
	account *quota.Account
	refusal error  // answers every call, if there was no room for the connection
	user    string // that its certificate names, if that counts
	release func() // may be called any number of times
}

// Close gives the connection's place to another.
func (c *connection) Close() error {
	defer c.release()
	return c.Socket.Close()
}

type connectionKey struct{}

// noteConnection returns the context for the calls on a *connection, or on TLS over one.
func noteConnection(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, conn)
}

// connectionOf returns nil for a call that the gateway has made.
func connectionOf(ctx context.Context) *connection {
	c, _ := ctx.Value(connectionKey{}).(*connection)
	return c
}

// connections counts a server's open sockets.
type connections struct {
	ledger  *quota.Ledger
	refused atomic.Int32
}

// add returns nil if it has closed the socket, and an error if that is over a limit.
func (all *connections) add(socket tcpConn) (*connection, error) {
	c := &connection{Socket: rpc.Socket{Conn: socket}, account: all.ledger.Open(socket.RemoteAddr().(*net.TCPAddr).IP.String())}
	c.release = sync.OnceFunc(func() {
		if c.refusal == nil {
			c.account.Release(quota.Connections, 1)
		} else {
			all.refused.Add(-1)
		}
		c.account.Close()
	})
	err := c.account.Take(quota.Connections, 1)
	if err != nil {
		c.refusal = limitError(err)
		if all.refused.Add(1) > refusedMax {
			c.Close()
			return nil, err
		}
		time.AfterFunc(refusedLifetime, func() { c.Close() })
	}
	return c, err
}

// accountFor returns the account to charge a call to.
func (all *connections) accountFor(ctx context.Context) (*quota.Account, error) {
	if c := connectionOf(ctx); c != nil {
		return c.account, c.refusal
	}
	// The gateway puts its client's address after any that the client claims.
	chain := strings.Join(metadata.ValueFromIncomingContext(ctx, "x-forwarded-for"), ", ")
	account := all.ledger.Open(chain[strings.LastIndex(chain, " ")+1:])
	account.Close() // the client's connection keeps it open
	return account, nil
}
