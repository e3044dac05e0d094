package frontend

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/cairn-kv/cairn/internal/base/loop"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

const (
	// greetingTimeout is how long a new connection may take to say what it is.
	greetingTimeout = 20 * time.Second
	// acceptPause is the wait after a failed accept, for want of descriptors say.
	acceptPause = 50 * time.Millisecond
	// complaintInterval is the least time between log lines about connections.
	complaintInterval = 10 * time.Second
	// gatewayPipeBytes is buffered each way between the gateway and gRPC.
	gatewayPipeBytes = 256 << 10
)

// A tcpConn is a *net.TCPConn or a unixConn, or one that is wrapped.
type tcpConn interface {
	net.Conn
	syscall.Conn
}

// Serve serves gRPC and HTTP on l, a TCP listener that it closes, until Stop.
// Call it once.
func (s *Frontend) Serve(l net.Listener) error {
	defer l.Close()
	defer context.AfterFunc(s.running, func() { l.Close() })()

	pipe := bufconn.Listen(gatewayPipeBytes)
	context.AfterFunc(s.running, func() { pipe.Close() })
	gateway, closeGateway, err := s.newGateway(pipe)
	if err != nil {
		return err
	}
	s.http.Handler = markingStrangers(gateway)
	toHTTP := newHandoff(l.Addr())
	go s.http.Serve(toHTTP) // fails only with its listener, which ends only by Stop
	go func() {
		s.ServePipe(pipe)
		_ = closeGateway()
	}()
	go s.sendHeartbeats()
	go s.sendViews()
	go s.closeRevoked()

	for {
		conn, err := l.Accept()
		switch {
		case err == nil:
			if s.options.Loop {
				conn = loop.Wrap(conn)
			}
			go s.route(conn.(tcpConn), toHTTP)
		case s.running.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			time.Sleep(acceptPause)
		}
	}
}

// ServePipe serves gRPC to the gateway, on connections within the process. It returns once pipe and all of them are closed.
func (s *Frontend) ServePipe(pipe net.Listener) {
	var serving sync.WaitGroup
	for conn, err := pipe.Accept(); err == nil; conn, err = pipe.Accept() {
		socket := &grpcserver.Socket{Conn: conn}
		serving.Go(func() { s.grpc.ServeConn(s.options.ConnContext(s.running, conn), socket, socket) })
	}
	serving.Wait()
}

// route gives a connection of HTTP/2 to package grpcserver, and any other to net/http.
func (s *Frontend) route(socket tcpConn, toHTTP *handoff) {
	c, err := s.connections.add(socket)
	if err != nil {
		s.logRefusal(socket, err)
	}
	if c == nil {
		return
	}
	greeted := context.AfterFunc(s.running, func() { socket.Close() })
	stream, http2, err := s.negotiate(c, socket)
	switch greeted(); {
	case err != nil:
		c.Close()
	case http2:
		setUserTimeout(socket)
		s.grpc.ServeConn(s.options.ConnContext(withConnection(s.running, c), c), &c.Socket, stream)
		c.Close()
	default:
		toHTTP.give(&http1Conn{Conn: stream, frontend: s, socket: c})
	}
}

// negotiate makes the TLS handshake, if one is due, and learns what the client speaks.
func (s *Frontend) negotiate(c *connection, socket tcpConn) (stream net.Conn, http2 bool, err error) {
	c.local = overLoopback(socket)
	c.trusted = s.options.AdmitStrangers || c.local && !s.options.Exposed
	if s.options.TLS == nil {
		http2, err = speaksHTTP2(socket)
		return c, http2, err
	}
	ctx, cancel := context.WithTimeout(s.running, greetingTimeout)
	defer cancel()
	secure := tls.Server(c, s.options.TLS)
	if err = c.handshakeTLS(ctx, secure); err != nil && !errors.Is(err, io.EOF) { // EOF: a probe of the port
		s.options.ObserveDenial(auth.DeniedHandshake)
		s.logRefusal(c, err)
	}
	if err != nil {
		return nil, false, err
	}
	if chains := secure.ConnectionState().VerifiedChains; len(chains) > 0 {
		c.trusted = true
		s.connections.certified.Store(c, &certified{chains: chains})
		if s.options.ClientCertAuth {
			c.user = chains[0][0].Subject.CommonName
		}
	}
	return peek(secure)
}

// http2Prefix begins every connection of HTTP/2, and no request of HTTP/1.
const http2Prefix = "PRI "

// A peekedConn is TLS whose first bytes have been read already.
type peekedConn struct {
	net.Conn
	first []byte
}

// peek learns what a client speaks from its first bytes. That need not be what TLS agreed
// on: Go's HTTP/1 client offers h2 if it shares its configuration with one that speaks it.
func peek(secure *tls.Conn) (_ net.Conn, http2 bool, _ error) {
	c := &peekedConn{secure, make([]byte, len(http2Prefix))}
	if err := c.SetReadDeadline(time.Now().Add(greetingTimeout)); err != nil {
		return nil, false, err
	}
	_, err := io.ReadFull(secure, c.first)
	return c, string(c.first) == http2Prefix, errors.Join(err, c.SetReadDeadline(time.Time{}))
}

func (c *peekedConn) Read(p []byte) (int, error) {
	if len(c.first) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.first)
	c.first = c.first[n:]
	return n, nil
}

func (s *Frontend) logRefusal(conn net.Conn, err error) {
	s.warnings.Do(func() {
		s.options.Logger.Warn("refusing a client's connection", "from", conn.RemoteAddr(), "error", err)
	})
}

// speaksHTTP2 looks at a socket's first bytes without taking them.
func speaksHTTP2(socket tcpConn) (bool, error) {
	raw, err := socket.SyscallConn()
	if err == nil {
		err = socket.SetReadDeadline(time.Now().Add(greetingTimeout))
	}
	if err != nil {
		return false, err
	}
	var first [len(http2Prefix)]byte
	err = raw.Read(func(fd uintptr) (done bool) {
		n, _, err := syscall.Recvfrom(int(fd), first[:], syscall.MSG_PEEK)
		return err != syscall.EAGAIN && (n <= 0 || n == len(first))
	})
	return string(first[:]) == http2Prefix, errors.Join(err, socket.SetReadDeadline(time.Time{}))
}

// A handoff is a listener whose connections were accepted elsewhere.
type handoff struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newHandoff(addr net.Addr) *handoff {
	return &handoff{addr: addr, conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (h *handoff) give(conn net.Conn) {
	select {
	case h.conns <- conn:
	case <-h.closed:
		conn.Close()
	}
}

func (h *handoff) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *handoff) Close() error {
	h.once.Do(func() { close(h.closed) })
	return nil
}

func (h *handoff) Addr() net.Addr { return h.addr }
