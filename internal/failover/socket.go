package failover

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"
)

// A socket notes when it last received anything, and how much it has received.
type socket struct {
	net.Conn
	opened time.Time
	heard  atomic.Int64 // nanoseconds after opened
	bytes  atomic.Int64
}

func (s *socket) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	if n > 0 {
		s.heard.Store(int64(time.Since(s.opened)))
		s.bytes.Add(int64(n))
	}
	return n, err
}

func (s *socket) heardAt() time.Time { return s.opened.Add(time.Duration(s.heard.Load())) }

// socketCapture is the caller's credentials, and hands each new socket to its node.
// The handshake is the one place where a balancer can reach a socket, whichever
// dialer the caller has chosen.
type socketCapture struct {
	credentials.TransportCredentials
	perCall credentials.PerRPCCredentials
	latest  *atomic.Pointer[socket]
}

func (c socketCapture) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	s := &socket{Conn: raw, opened: time.Now()}
	c.latest.Store(s)
	return c.TransportCredentials.ClientHandshake(ctx, authority, s)
}

// captureBundle is a socketCapture in the form that gRPC takes for one connection.
type captureBundle struct{ capture socketCapture }

func (b captureBundle) TransportCredentials() credentials.TransportCredentials { return b.capture }
func (b captureBundle) PerRPCCredentials() credentials.PerRPCCredentials       { return b.capture.perCall }
func (b captureBundle) NewWithMode(string) (credentials.Bundle, error)         { return b, nil }
