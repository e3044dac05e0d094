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

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

const (
	// negotiationTimeout bounds each step by which a new connection shows its protocol: the TLS handshake, its first
	// bytes, and the headers of an HTTP/1 request.
	negotiationTimeout = 20 * time.Second
	// acceptPause is the wait after Accept fails, as it does when the process is out of file descriptors.
	acceptPause = 50 * time.Millisecond
	// warningInterval is the least time between two warnings about clients.
	warningInterval = 10 * time.Second
	// gatewayPipeBytes is the buffer, in each direction, of the in-memory connection from the gateway to the gRPC
	// server.
	gatewayPipeBytes = 256 << 10
)

// A tcpConn is a *net.TCPConn, or a wrapper that still gives access to its descriptor.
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
	s.http.Handler = gateway
	toHTTP := grpcserver.NewHandoff(l.Addr())
	go s.http.Serve(toHTTP) // returns when Stop closes the listener
	go s.servePipe(pipe, closeGateway)
	s.subscribers.start(s.running)

	for {
		conn, err := l.Accept()
		switch {
		case err == nil:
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

// servePipe serves the gateway's gRPC calls until Stop, and then closes the gateway's client.
func (s *Frontend) servePipe(pipe net.Listener, closeGateway func() error) {
	var serving sync.WaitGroup
	for conn, err := pipe.Accept(); err == nil; conn, err = pipe.Accept() {
		socket := &grpcserver.Socket{Conn: conn}
		serving.Go(func() { s.grpc.ServeConn(s.running, socket, socket) })
	}
	serving.Wait()
	_ = closeGateway()
}

// route serves one accepted connection: with the gRPC server if it speaks HTTP/2, and otherwise with net/http.
func (s *Frontend) route(socket tcpConn, toHTTP *grpcserver.Handoff) {
	c, err := s.connections.add(socket)
	if err != nil {
		s.logRefusal(socket, err)
	}
	if c == nil {
		return
	}
	stopClosing := context.AfterFunc(s.running, func() { socket.Close() })
	stream, http2, err := s.negotiate(c, socket)
	stopClosing()
	switch {
	case err != nil:
		c.Close()
	case http2:
		setUserTimeout(socket)
		s.grpc.ServeConn(s.options.ConnContext(withConnection(s.running, c), c), &c.Socket, stream)
		c.Close()
	default:
		toHTTP.Give(&http1Conn{Conn: stream, memory: s.admission.Anonymous().Holding(admission.Arrivals)})
	}
}

// negotiate makes the TLS handshake, if TLS is on, and finds out whether the client speaks HTTP/2.
func (s *Frontend) negotiate(c *connection, socket tcpConn) (stream net.Conn, http2 bool, err error) {
	if s.options.TLS == nil {
		http2, err = speaksHTTP2(socket)
		return c, http2, err
	}
	ctx, cancel := context.WithTimeout(s.running, negotiationTimeout)
	defer cancel()
	secure := tls.Server(c, s.options.TLS)
	err = c.handshakeTLS(ctx, secure)
	if err != nil && !errors.Is(err, io.EOF) { // an EOF is only a health check of the port
		s.options.ObserveDenial(auth.DeniedHandshake)
		s.logRefusal(c, err)
	}
	state := secure.ConnectionState()
	if s.options.ClientCertAuth && len(state.VerifiedChains) > 0 {
		c.user = state.VerifiedChains[0][0].Subject.CommonName
	}
	if err != nil {
		return nil, false, err
	}
	return peek(secure)
}

// preferHTTP1 returns config changed so that a client that offers both protocols gets HTTP/1.1.
// grpc-go refuses HTTP/2 requests that are not gRPC, so this is how curl and browsers reach the
// gateway beside it. gRPC's clients offer only HTTP/2, and still get that.
func preferHTTP1(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	config = config.Clone()
	config.NextProtos = []string{"http/1.1", "h2"}
	if configForClient := config.GetConfigForClient; configForClient != nil {
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			config, err := configForClient(hello)
			return preferHTTP1(config), err
		}
	}
	return config
}

// http2Prefix begins every HTTP/2 connection, and no HTTP/1 request.
const http2Prefix = "PRI "

// A peekedConn is a TLS connection whose first bytes have been read already, and are returned again by Read.
type peekedConn struct {
	net.Conn
	first []byte
}

// peek tells from a client's first bytes whether it speaks HTTP/2. The protocol that TLS agreed on cannot be
// trusted: Go's HTTP/1 client offers h2 if it shares its tls.Config with an HTTP/2 client.
func peek(secure *tls.Conn) (_ net.Conn, http2 bool, _ error) {
	c := &peekedConn{secure, make([]byte, len(http2Prefix))}
	if err := c.SetReadDeadline(time.Now().Add(negotiationTimeout)); err != nil {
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

// speaksHTTP2 is peek for a connection without TLS. It leaves the bytes in the socket.
func speaksHTTP2(socket tcpConn) (bool, error) {
	raw, err := socket.SyscallConn()
	if err == nil {
		err = socket.SetReadDeadline(time.Now().Add(negotiationTimeout))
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
