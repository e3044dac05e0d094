package etcdapi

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

	"github.com/cairn-kv/cairn/internal/auth"
)

const (
	// greetingTimeout is how long a new connection may take to say what it is.
	greetingTimeout = 20 * time.Second
	// acceptPause is the wait after a failed accept, for want of descriptors say.
	acceptPause = 50 * time.Millisecond
	// patrolInterval is how long a closed connection may still count as open, and
	// an idle watch outlive its permission.
	patrolInterval = time.Second
	// complaintInterval is the least time between log lines about connections.
	complaintInterval = 10 * time.Second
	// gatewayPipeBytes is buffered each way between the gateway and gRPC.
	gatewayPipeBytes = 256 << 10
)

// Serve serves gRPC and HTTP/1 on l, a TCP listener that it closes, until Stop.
// Call it once.
//
// Each connection goes whole to one server or the other, so gRPC keeps its own
// transport and the bare socket.
func (s *Server) Serve(l net.Listener) error {
	defer l.Close()
	defer context.AfterFunc(s.running, func() { l.Close() })()

	pipe := bufconn.Listen(gatewayPipeBytes)
	gateway, closeGateway, err := s.newGateway(pipe)
	if err != nil {
		return err
	}
	s.http.Handler = gateway
	toGRPC, toHTTP := newHandoff(l.Addr()), newHandoff(l.Addr())
	// A server fails only with its listener, and these end only by Stop.
	go s.grpc.Serve(toGRPC)
	go s.http.Serve(toHTTP)
	go func() {
		defer closeGateway()
		_ = s.grpc.Serve(pipe)
	}()

	go s.patrol()

	for {
		conn, err := l.Accept()
		switch {
		case err == nil:
			go s.route(conn.(*net.TCPConn), toGRPC, toHTTP)
		case s.running.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			time.Sleep(acceptPause)
		}
	}
}

func (s *Server) patrol() {
	for checked := auth.Initial(); ; {
		select {
		case <-time.After(patrolInterval):
		case <-s.running.Done():
			return
		}
		s.connections.sweep()
		if state := s.history.Current(); state != nil && state.Policy() != checked {
			checked = state.Policy()
			s.checkAllWatches()
		}
	}
}

func (s *Server) route(socket *net.TCPConn, toGRPC, toHTTP *handoff) {
	defer context.AfterFunc(s.running, func() { socket.Close() })()
	c, err := s.connections.add(socket)
	if err != nil {
		s.complain(socket, err)
	}
	if c == nil {
		return
	}
	switch http2, err := s.greet(c); {
	case err != nil:
		socket.Close()
	case http2:
		toGRPC.give(socket)
	case c.tls != nil:
		toHTTP.give(c.tls)
	default:
		toHTTP.give(socket)
	}
}

// greet makes the TLS handshake, if one is due, and learns what the client speaks.
func (s *Server) greet(c *connection) (http2 bool, err error) {
	if s.options.TLS == nil {
		return speaksHTTP2(c.socket)
	}
	ctx, cancel := context.WithTimeout(s.running, greetingTimeout)
	defer cancel()
	c.tls = tls.Server(c.socket, s.options.TLS)
	if err = c.tls.HandshakeContext(ctx); err != nil && !errors.Is(err, io.EOF) { // EOF: a probe of the port
		s.options.ObserveDenial(auth.DeniedHandshake)
		s.complain(c.socket, err)
	}
	state := c.tls.ConnectionState()
	if s.options.ClientCertAuth && len(state.VerifiedChains) > 0 {
		c.user = state.VerifiedChains[0][0].Subject.CommonName
	}
	return state.NegotiatedProtocol == "h2", err
}

func (s *Server) complain(conn net.Conn, err error) {
	s.complaints.Do(func() {
		s.options.Logger.Warn("refusing a client's connection", "from", conn.RemoteAddr(), "error", err)
	})
}

// speaksHTTP2 looks at a socket's first bytes without taking them.
func speaksHTTP2(socket *net.TCPConn) (bool, error) {
	const preface = "PRI "
	raw, err := socket.SyscallConn()
	if err == nil {
		err = socket.SetReadDeadline(time.Now().Add(greetingTimeout))
	}
	if err != nil {
		return false, err
	}
	var first [len(preface)]byte
	err = raw.Read(func(fd uintptr) (done bool) {
		n, _, err := syscall.Recvfrom(int(fd), first[:], syscall.MSG_PEEK)
		return err != syscall.EAGAIN && (n <= 0 || n == len(first))
	})
	return string(first[:]) == preface, errors.Join(err, socket.SetReadDeadline(time.Time{}))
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
