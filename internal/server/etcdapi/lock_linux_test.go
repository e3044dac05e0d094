package etcdapi_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

func allAcknowledged(conn *net.TCPConn) bool {
	var unacknowledged int
	must(0, must(conn.SyscallConn()).Control(func(fd uintptr) { unacknowledged, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }))
	return unacknowledged == 0
}

// A node that was paused finds the request, and behind it the end of the connection. The gateway answers pings regardless.
func TestANodeTakesNoPlaceForAJSONCallerThatHasHungUp(t *testing.T) {
	node := apitest.NewNode(t)
	reading, hungUp := make(chan struct{}), make(chan struct{})
	var first sync.Once
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSync: func(context.Context) error {
		first.Do(func() { close(reading); <-hungUp })
		return nil
	}}, etcdapi.Options{})
	must(node.Submit(t.Context(), store.Proposal{Command: store.Command{Kind: store.KindGrant, Lease: 1, TTL: 60}}))
	conn := must(net.Dial("tcp", f.address)).(*net.TCPConn)
	defer conn.Close()
	const body = `{"name": "bA==", "lease": 1}`
	must(fmt.Fprintf(conn, "POST /v3/lock/lock HTTP/1.1\r\nHost: cairn\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", len(body), body))
	<-reading
	must(conn.Write([]byte("\r\n"))) // which keeps net/http from noticing first
	must(0, conn.CloseWrite())
	eventually(t, "the node has acknowledged the end", func() bool { return allAcknowledged(conn) })
	close(hungUp)
	_, _ = io.Copy(io.Discard, conn)
	f.server.Stop(context.Background()) // waits for the call
	if node.History.Current().Revision() != 1 {
		t.Error("the key was put")
	}
}
