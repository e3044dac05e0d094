package etcdapi_test

import (
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/watch"
)

// A tellingListener hands out a second descriptor of each socket that it accepts. The first is closed once the loop adopts the socket.
type tellingListener struct {
	net.Listener
	accepted chan *os.File
}

func (l tellingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- must(conn.(*net.TCPConn).File())
	}
	return conn, err
}

func TestTheKernelIsToldToGiveUpOnAClientThatAcknowledgesNothing(t *testing.T) {
	node, l := apitest.NewNode(t), tellingListener{must(net.Listen("tcp", "127.0.0.1:0")), make(chan *os.File, 1)}
	server := etcdapi.New(node, node.History, watch.NewHub(node.History, watch.Options{}), etcdapi.Options{})
	go server.Serve(l)
	t.Cleanup(func() { server.Stop(t.Context()) })
	if err := get(t.Context(), dialFrom(t, 1, l.Addr().String()), "a"); err != nil {
		t.Fatal(err)
	}
	socket := <-l.accepted
	defer socket.Close()
	var millis int
	err := must(socket.SyscallConn()).Control(func(fd uintptr) {
		millis = must(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT))
	})
	if millis != 20_000 {
		t.Error(millis, err)
	}
}
