package abuse

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// send writes a request, hangs up its own side, and waits for the other side to.
func send(ctx context.Context, address, request string) {
	conn := must(net.Dial("tcp", address))
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	go func() {
		_, _ = io.WriteString(conn, request) // the process may have hung up
		_ = conn.(*net.TCPConn).CloseWrite()
	}()
	_, _ = io.Copy(io.Discard, conn)
}

func TestBadJSONStreamsLeaveNothingInTheLog(t *testing.T) {
	t.Parallel()
	ctx := clustertest.Context(t)
	n := clustertest.Start(t, cluster.Config{Nodes: 1, Binary: *command}).Nodes()[0]
	const chosen = "text of the caller's choosing"
	for _, body := range []string{`{"create_request":{"key":"` + chosen + `"}}`, strings.Repeat(`{"create_request":{}}`, 1000)} {
		response := must(http.Post("http://"+n.ClientAddress+"/v3/lease/keepalive", "", strings.NewReader(body)))
		response.Body.Close()
		send(ctx, n.ClientAddress, fmt.Sprintf("POST /v3/watch HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(body), body))
	}
	if log := n.Log(); strings.Contains(log, chosen) || strings.Contains(log, "Failed to") {
		t.Errorf("%.2000s", log)
	}
}
