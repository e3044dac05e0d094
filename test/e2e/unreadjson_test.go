package e2e

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/known"
)

// The others read a trickle. If they read nothing, it would be a matter of chance whether the kernel cut them off in time.
func TestJSONWatchersThatHardlyReadGetNoOthersWatchEnded(t *testing.T) {
	known.SlowBug(t, "wears-4", "too many bytes in flight")
	c := clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1, Flags: []string{"--memory-bytes", "1GiB"}})
	ctx, writer, address := clustertest.Context(t), clustertest.Client(t, c.Endpoints()...), c.Endpoints()[0]
	for i := range 100 {
		must(t, errorOf(writer.Put(ctx, fmt.Sprint("k", i), randomText(100_000))))
	}
	deleted, err := writer.Delete(ctx, "k", clientv3.WithPrefix())
	must(t, err)
	watchFrom := func(host byte) *bufio.Reader {
		body := fmt.Sprintf(`{"create_request":{"key":"aw==","range_end":"bA==","prev_kv":true,"start_revision":%d}}`, deleted.Header.Revision)
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/v3/watch", strings.NewReader(body))
		must(t, err)
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
		response, err := (&http.Transport{DialContext: dialer.DialContext}).RoundTrip(request)
		must(t, err)
		t.Cleanup(func() { response.Body.Close() })
		return bufio.NewReader(response.Body)
	}
	for host := range byte(60) {
		slow := watchFrom(2 + host)
		go func() {
			for errorOf(slow.Discard(4<<10)) == nil {
				time.Sleep(50 * time.Millisecond)
			}
		}()
	}
	time.Sleep(5 * time.Second) // for them to take all the room
	lines := watchFrom(1)
	must(t, errorOf(lines.ReadString('\n'))) // that it was created
	if line, err := lines.ReadString('\n'); strings.Count(line, `"prev_kv"`) != 100 {
		t.Errorf("the watcher that reads got %.200s, %v", line, err)
	}
}
