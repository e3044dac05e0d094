package grpcserver

import (
	"context"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"
)

// idleWorkersMax is how many goroutines may wait for a unary call. Reusing a goroutine saves growing a new one's
// stack, which is much of what a short call costs.
const idleWorkersMax = 128

// A nativeServer is the Server that speaks HTTP/2 itself.
type nativeServer struct {
	registry

	work        chan *nativeCall
	idleWorkers atomic.Int32

	mu      sync.Mutex // guards conns, which is nil after Shutdown
	conns   map[*conn]struct{}
	serving sync.WaitGroup
}

func newNativeServer(o Options) *nativeServer {
	return &nativeServer{registry: newRegistry(o), work: make(chan *nativeCall), conns: map[*conn]struct{}{}}
}

func (s *nativeServer) ServeConn(ctx context.Context, socket *Socket, stream io.ReadWriter) {
	c := newConn(ctx, s, socket, stream)
	s.mu.Lock()
	if s.conns == nil {
		s.mu.Unlock()
		socket.Close()
		return
	}
	s.conns[c] = struct{}{}
	s.serving.Add(1)
	s.mu.Unlock()
	defer s.serving.Done()

	c.serve()

	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, c)
}

func (s *nativeServer) Shutdown(ctx context.Context) {
	s.mu.Lock()
	conns := s.conns
	s.conns = nil
	s.mu.Unlock()
	if conns == nil {
		return
	}
	for c := range conns {
		c.goAway(http2.ErrCodeNo)
	}
	defer context.AfterFunc(ctx, func() {
		for c := range conns {
			c.socket.Close()
		}
	})()
	s.serving.Wait()
	close(s.work)
}

// start runs a call's handler on another goroutine.
func (s *nativeServer) start(c *nativeCall) {
	if c.method.streams {
		go c.run()
		return
	}
	select {
	case s.work <- c:
	default:
		go s.runWorker(c)
	}
}

func (s *nativeServer) runWorker(c *nativeCall) {
	for c != nil {
		c.run()
		c = nil // so that an idle worker does not keep the call alive
		if s.idleWorkers.Add(1) <= idleWorkersMax {
			c = <-s.work
		}
		s.idleWorkers.Add(-1)
	}
}
