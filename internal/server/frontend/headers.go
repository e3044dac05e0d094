package frontend

import (
	"context"
	"net"
	"net/http"
	"sync"

	"github.com/cairn-kv/cairn/internal/base/quota"
)

// Headers take memory before anybody knows whom to charge, and over HTTP/1 up to sixteen
// times their size. Long ones are rare, so only a few connections may have them at once.
// One more closes the oldest from the address that has most.
const (
	// longHeadersDivisor is how many times fewer that is than all connections.
	longHeadersDivisor = 64
	longHeadersMin     = 64
	// Over HTTP/1, headers are long while more than unfinishedHeaderBytes wait for the rest.
	// If they then cost over headerCostMax, they are so until their request has ended.
	unfinishedHeaderBytes = 2 << 10
	headerCostMax         = 16 << 10
	headerFieldBytes      = 64
)

// noteLongHeaders counts a connection among those few, until done is called.
func (s *Frontend) noteLongHeaders(c *connection) (done func()) {
	if c == nil { // the gateway's own
		return func() {}
	}
	most := int(max(s.options.Limits[quota.Connections]/longHeadersDivisor, longHeadersMin))
	for s.longHeaders.Len() >= most && s.longHeaders.Evict(c.address) {
	}
	return s.longHeaders.Add(c.address, c.Conn)
}

// An http1Conn is a *connection, or TLS over one, as net/http reads it.
type http1Conn struct {
	net.Conn
	frontend *Frontend
	socket   *connection

	mu          sync.Mutex // guards what follows
	headerBytes int        // of the next request; -1 once it has all its headers
	done        func()     // is not nil while the headers are long
}

type http1Key struct{}

func noteHTTP1(ctx context.Context, conn net.Conn) context.Context {
	c := conn.(*http1Conn)
	return context.WithValue(withConnection(ctx, c.socket), http1Key{}, c)
}

func (c *http1Conn) Read(p []byte) (int, error) {
	c.mu.Lock()
	if c.headerBytes > unfinishedHeaderBytes {
		c.setLong(true)
	}
	c.mu.Unlock()
	n, err := c.Conn.Read(p)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.headerBytes >= 0 {
		c.headerBytes += n
	}
	return n, err
}

// setLong needs the lock.
func (c *http1Conn) setLong(long bool) {
	switch {
	case long && c.done == nil:
		c.done = c.frontend.noteLongHeaders(c.socket)
	case !long && c.done != nil:
		c.done()
		c.done = nil
	}
}

// begin is called once a request has all its headers.
func (c *http1Conn) begin(r *http.Request) {
	cost := len(r.RequestURI) + len(r.Host) + headerFieldBytes*len(r.Trailer)
	for name, values := range r.Header {
		for _, value := range values {
			cost += len(name) + len(value) + headerFieldBytes
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.headerBytes = -1
	c.setLong(cost > headerCostMax)
}

// trackHTTP1 is a ConnState that notes the end of each request.
func trackHTTP1(conn net.Conn, state http.ConnState) {
	if c := conn.(*http1Conn); state == http.StateIdle || state == http.StateClosed {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.headerBytes = 0
		c.setLong(false)
	}
}
