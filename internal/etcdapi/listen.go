package etcdapi

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc/test/bufconn"
)

const (
	// greetingTimeout is how long a new connection may take to say what it is.
	greetingTimeout = 20 * time.Second
	// acceptPause is the wait after a failed accept, for want of descriptors say.
	acceptPause = 50 * time.Millisecond
	// gatewayPipeBytes is buffered each way between the gateway and gRPC.
	gatewayPipeBytes = 256 << 10
)

// Serve serves gRPC and HTTP/1 on l, which it closes, until Stop. Call it once.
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

	for {
		conn, err := l.Accept()
		switch {
		case err == nil:
			go s.route(conn, toGRPC, toHTTP)
		case s.running.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			time.Sleep(acceptPause)
		}
	}
}

func (s *Server) route(conn net.Conn, toGRPC, toHTTP *handoff) {
	defer context.AfterFunc(s.running, func() { conn.Close() })()
	switch http2, err := speaksHTTP2(conn); {
	case err != nil:
		conn.Close()
	case http2:
		toGRPC.give(conn)
	default:
		toHTTP.give(conn)
	}
}

// speaksHTTP2 looks at a connection's first bytes without taking them. One that
// is not a socket is taken to speak it.
func speaksHTTP2(conn net.Conn) (bool, error) {
	const preface = "PRI "
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return true, nil
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = conn.SetReadDeadline(time.Now().Add(greetingTimeout))
	}
	if err != nil {
		return false, err
	}
	var first [len(preface)]byte
	err = raw.Read(func(fd uintptr) (done bool) {
		n, _, err := syscall.Recvfrom(int(fd), first[:], syscall.MSG_PEEK)
		return err != syscall.EAGAIN && (n <= 0 || n == len(first))
	})
	return string(first[:]) == preface, errors.Join(err, conn.SetReadDeadline(time.Time{}))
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
