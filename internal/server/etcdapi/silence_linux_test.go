package etcdapi_test

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/watch"
)

// A tellingListener tells of each connection that it accepts.
type tellingListener struct {
	net.Listener
	accepted chan net.Conn
}

func (l tellingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- conn
	}
	return conn, err
}

func TestTheKernelIsToldToGiveUpOnAClientThatAcknowledgesNothing(t *testing.T) {
	node, l := apitest.NewNode(t), tellingListener{must(net.Listen("tcp", "127.0.0.1:0")), make(chan net.Conn, 1)}
	server := etcdapi.New(node, node.History, watch.NewHub(node.History, watch.Options{}), etcdapi.Options{})
	go server.Serve(l)
	t.Cleanup(func() { server.Stop(t.Context()) })
	if err := get(t.Context(), dialFrom(t, 1, l.Addr().String()), "a"); err != nil {
		t.Fatal(err)
	}
	var millis int
	err := must((<-l.accepted).(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		millis = must(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT))
	})
	if millis != 20_000 {
		t.Error(millis, err)
	}
}
