package grpcserver_test

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// A pausable connection reads nothing while it is locked.
type pausable struct {
	net.Conn
	*sync.RWMutex
}

func (p pausable) Read(b []byte) (int, error) {
	n, err := p.Conn.Read(b)
	p.RLock()
	defer p.RUnlock()
	return n, err
}

func TestTLSSurvivesASocketThatFillsUpAndNeverBlocksAWriter(t *testing.T) {
	calls := make(chan *grpcserver.Call)
	f := newFixture(t, service{stream: func(call *grpcserver.Call) error { calls <- call; return deaf(call) }})
	ca, l := certstest.NewCA(t), must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	own := ca.Issue("server")
	config := &tls.Config{Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(own.CertFile, own.KeyFile))}, NextProtos: []string{"h2"}}
	go func() {
		socket := &grpcserver.Socket{Conn: must(l.Accept())}
		if secure := tls.Server(socket, config); secure.Handshake() == nil {
			f.ServeConn(t.Context(), socket, secure)
		}
	}()
	var paused sync.RWMutex
	conn := must(grpc.NewClient(l.Addr().String(), grpc.WithTransportCredentials(credentials.NewTLS(ca.Client())),
		grpc.WithStaticStreamWindowSize(1<<30), grpc.WithStaticConnWindowSize(1<<30),
		grpc.WithContextDialer(func(_ context.Context, to string) (net.Conn, error) {
			return pausable{must(net.Dial("tcp", to)), &paused}, nil
		})))
	defer conn.Close()
	stream := openStream(t.Context(), conn)
	call := <-calls

	for range 3 {
		if err := conn.Invoke(t.Context(), unaryPath, noise(1), new(message)); err != nil {
			t.Fatal(err)
		}
		var sent []*message
		paused.Lock()
		for m := noise(30_001); call.TryWrite(must(proto.Marshal(m))); m = noise(30_001) {
			sent = append(sent, m)
			call.Flush()
		}
		if paused.Unlock(); len(sent) == 0 || len(sent) > 2000 {
			t.Fatalf("%d messages were taken", len(sent))
		}
		for i, m := range sent {
			if got := new(message); stream.RecvMsg(got) != nil || !proto.Equal(m, got) {
				t.Fatalf("message %d of %d came wrong", i, len(sent))
			}
		}
	}
}
