package frontend

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

const (
	// A connection over the limit stays for refusedLifetime, to be told why. Beyond
	// refusedMax of those, one is closed without a word.
	refusedLifetime = time.Second
	refusedMax      = 64
)

// A connection is one client's socket, and what is known of it.
type connection struct {
	grpcserver.Socket
	address string
	account *quota.Account // of its address
	refusal error          // answers every call, if there was no room for the connection
	user    string         // that its certificate names, if that counts
	trusted bool           // its caller is no stranger
	local   bool           // both its ends are loopback addresses

	// anonymous is its address's account for anonymous calls, and spare its own for
	// when that is full.
	anonymous *quota.Account
	spare     func() *quota.Account
	// Of the anonymous calls, sign-ins first try the address's signIn, and Follow the connection's follower.
	signIn   *quota.Account
	follower func() *quota.Account

	handshake *handshake // is nil before and after that

	// Both may be called any number of times.
	keep    func() // says that it has made a call that was not anonymous
	release func()
}

// Close gives the connection's place to another.
func (c *connection) Close() error {
	defer c.release()
	return c.Socket.Close()
}

type connectionKey struct{}

// withConnection returns the context for the calls on a connection.
func withConnection(ctx context.Context, c *connection) context.Context {
	return context.WithValue(ctx, connectionKey{}, c)
}

// connectionOf returns nil for a call that the gateway has made.
func connectionOf(ctx context.Context) *connection {
	c, _ := ctx.Value(connectionKey{}).(*connection)
	return c
}

// CertifiedUser returns the user whom the certificate of a call's connection names, if that counts.
// It reports false for a call that the gateway has made.
func CertifiedUser(ctx context.Context) (name string, direct bool) {
	if c := connectionOf(ctx); c != nil {
		return c.user, true
	}
	return "", false
}

// connections counts a server's open sockets.
type connections struct {
	ledger    *quota.Ledger
	anonymous *quota.Ledger // is for calls that lack credentials while authentication is on
	signIns   *quota.Ledger // is as large again, for those of them that sign in
	pending   quota.Pending // have not been kept
	refused   atomic.Int32
	certified sync.Map // a *certified for each *connection that has shown a certificate
}

// add returns nil if it has closed the socket, and an error if that is over a limit.
func (all *connections) add(socket tcpConn) (*connection, error) {
	address := quota.AddressOf(socket.RemoteAddr().(*net.TCPAddr).IP)
	c := &connection{
		Socket: grpcserver.Socket{Conn: socket}, address: address, account: all.ledger.Open(address),
		anonymous: all.anonymous.Open(address), spare: sync.OnceValue(newSpareAccount), keep: func() {},
		signIn: all.signIns.Open(address), follower: sync.OnceValue(newFollowerAccount),
	}
	err := all.makeRoom(c)
	if err != nil {
		c.refusal = LimitError(err)
	} else {
		// Whoever serves the socket then fails to read it, and closes c.
		c.keep = sync.OnceFunc(all.pending.Add(address, socket))
	}
	release := sync.OnceFunc(func() {
		if c.refusal == nil {
			c.account.Release(quota.Connections, 1)
		} else {
			all.refused.Add(-1)
		}
		c.keep()
		c.account.Close()
		c.anonymous.Close()
		c.signIn.Close()
	})
	c.release = func() {
		all.certified.Delete(c) // each time: a refused connection may be closed first as its handshake ends
		release()
	}
	if err != nil {
		if all.refused.Add(1) > refusedMax {
			c.Close()
			return nil, err
		}
		time.AfterFunc(refusedLifetime, func() { c.Close() })
	}
	return c, err
}

// makeRoom counts a new connection. At the limit it takes the place of a pending one.
func (all *connections) makeRoom(c *connection) error {
	err := c.account.Take(quota.Connections, 1)
	if err == nil {
		return nil
	}
	evict := all.pending.Evict
	if errors.Is(err, quota.ErrShare) {
		evict = all.pending.EvictFrom
	}
	if !evict(c.address) {
		return err
	}
	c.account.Force(quota.Connections, 1)
	return nil
}
