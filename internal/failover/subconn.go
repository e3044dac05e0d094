package failover

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/balancer"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/resolver"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/failover/grpcclient"
)

// A subConn is the part of balancer.SubConn that a pool uses.
type subConn struct {
	balancer.SubConn // nil

	address resolver.Address
	creds   credentials.TransportCredentials
	report  func(balancer.SubConnState)
	ended   func(tags []any)
	ctx     context.Context // ends with Shutdown, and so does the goroutine of Connect
	cancel  context.CancelFunc
	conn    atomic.Pointer[grpcclient.Conn] // nil unless it is connected
	pause   time.Duration                   // after the last attempt to connect

	// A balancer allows a hundred streams or so on a connection. The calls beyond that get spare ones, which end with Shutdown.
	mu      sync.Mutex // guards what follows
	spares  []*grpcclient.Conn
	opening chan struct{} // is closed when the next has been tried; nil unless that is under way
}

// withRoom returns a connection for a call, or else a channel that is closed when there may be one. The pool closes replaced.
func (s *subConn) withRoom(replaced <-chan struct{}) (*grpcclient.Conn, <-chan struct{}) {
	if conn := s.conn.Load(); conn == nil || conn.HasRoom() { // if it has just ended, the pool is being told
		return conn, replaced
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, spare := range slices.Backward(s.spares) {
		if spare.HasRoom() {
			return spare, nil
		}
	}
	if s.opening == nil {
		s.opening = make(chan struct{})
		go s.serveSpare()
	}
	return nil, s.opening
}

func (s *subConn) serveSpare() {
	tried := func(spares ...*grpcclient.Conn) {
		s.mu.Lock()
		defer s.mu.Unlock()
		close(s.opening)
		s.spares, s.opening = append(s.spares, spares...), nil
	}
	if s.connectAnd(func(conn *grpcclient.Conn) {
		conn.OnGoAway = func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.spares = slices.DeleteFunc(s.spares, func(other *grpcclient.Conn) bool { return other == conn })
		}
		tried(conn)
		conn.Serve()
		conn.OnGoAway()
	}) != nil {
		_ = wait.Sleep(s.ctx, reconnect.Backoff.BaseDelay) // the calls that wait look again either way
		tried()
	}
}

// Connect tries once, and reports the state Idle when it is time to try again.
func (s *subConn) Connect() {
	go func() {
		if err := s.connectAnd(s.serve); err != nil {
			s.report(balancer.SubConnState{ConnectivityState: connectivity.TransientFailure, ConnectionError: err})
			b := reconnect.Backoff
			s.pause = min(max(b.BaseDelay, time.Duration(b.Multiplier*float64(s.pause))), b.MaxDelay)
			_ = wait.Sleep(s.ctx, time.Duration(float64(s.pause)*(1+b.Jitter*(2*rand.Float64()-1)))) // the context is looked at next
		}
		if s.ctx.Err() == nil {
			s.report(balancer.SubConnState{ConnectivityState: connectivity.Idle})
		}
	}()
}

// connectAnd connects, and has the connection served until that ends. It fails only if it cannot connect.
func (s *subConn) connectAnd(serve func(*grpcclient.Conn)) error {
	connecting, cancel := context.WithTimeout(s.ctx, reconnect.MinConnectTimeout)
	defer cancel()
	raw, err := new(net.Dialer).DialContext(connecting, "tcp", s.address.Addr)
	if err != nil {
		return err
	}
	defer raw.Close()
	defer context.AfterFunc(s.ctx, func() { raw.Close() })()
	stopTimeout := context.AfterFunc(connecting, func() { raw.Close() })
	conn, err := s.greet(connecting, raw)
	if inTime := stopTimeout(); !inTime {
		return fmt.Errorf("no answer in %v", reconnect.MinConnectTimeout)
	}
	if err == nil {
		serve(conn)
	}
	return err
}

func (s *subConn) serve(conn *grpcclient.Conn) {
	s.conn.Store(conn)
	defer s.conn.Store(nil)
	s.report(balancer.SubConnState{ConnectivityState: connectivity.Ready})
	conn.OnGoAway = func() {
		s.conn.Store(nil)
		s.report(balancer.SubConnState{ConnectivityState: connectivity.Idle})
	}
	conn.Serve()
}

func (s *subConn) greet(ctx context.Context, raw net.Conn) (*grpcclient.Conn, error) {
	socket, _, err := s.creds.ClientHandshake(ctx, s.address.ServerName, raw)
	if err != nil {
		return nil, fmt.Errorf("the TLS handshake failed: %w", err)
	}
	scheme := "http"
	if s.creds.Info().SecurityProtocol == "tls" {
		scheme = "https"
	}
	return grpcclient.New(socket, scheme, s.address.ServerName, s.ended)
}

// GetOrBuildProducer is called only as the state Ready is reported.
func (s *subConn) GetOrBuildProducer(b balancer.ProducerBuilder) (balancer.Producer, func()) {
	return b.Build(s.conn.Load())
}

func (s *subConn) Shutdown() { s.cancel() }
