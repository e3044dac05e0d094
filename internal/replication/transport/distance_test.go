package transport

import (
	"net"
	"sync"
	"testing"
	"time"
)

// A distantListener's first answer on each connection comes a round trip late.
type distantListener struct {
	net.Listener
	roundTrip time.Duration
}

type distantConn struct {
	*net.TCPConn
	travel func()
}

func (l distantListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return distantConn{conn.(*net.TCPConn), sync.OnceFunc(func() { time.Sleep(l.roundTrip) })}, nil
}

func (c distantConn) Write(b []byte) (int, error) {
	c.travel()
	return c.TCPConn.Write(b)
}

func TestPeersConnectThoughARoundTripTakesOverASecond(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	t.Parallel()
	var d directory
	distant := func(c *Config) { c.Listener = distantListener{c.Listener, 1200 * time.Millisecond} }
	a, b := d.start(t, "a", distant), d.start(t, "b", distant)
	connect(a, b)
	exchange(a, b)
}
