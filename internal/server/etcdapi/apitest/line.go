package apitest

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

// A Line is a client's connection, whose server can be kept from hearing it.
type Line struct {
	*grpc.ClientConn
	Muted atomic.Bool   // what the client sends is lost
	Heard chan struct{} // is signaled when the server sends anything while the client is muted
}

// Dial returns a Line that lasts as long as the test.
func Dial(t testing.TB, address string) *Line {
	l := &Line{Heard: make(chan struct{}, 1)}
	// A fixed window keeps the client from sending pings of its own, whose answers would be heard.
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(1<<20),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return lineSocket{socket, l}, err
		}))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	l.ClientConn = conn
	return l
}

type lineSocket struct {
	net.Conn
	line *Line
}

func (s lineSocket) Write(b []byte) (int, error) {
	if s.line.Muted.Load() {
		return len(b), nil
	}
	return s.Conn.Write(b)
}

func (s lineSocket) Read(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	if s.line.Muted.Load() {
		wait.Wake(s.line.Heard)
	}
	return n, err
}
