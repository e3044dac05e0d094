package etcdapi_test

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/internal/storage/values"
	"github.com/cairn-kv/cairn/internal/watch"
)

func TestManyJSONWatchersAllGetALargeDeletion(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	const watchers = 20
	n := historytest.Start(t, historytest.Options{Values: values.Options{MemoryBytes: 64 << 20}})
	putKeys(n, "a", 60, strings.Repeat("v", 100<<10))
	hub, l := watch.NewHub(n.History, watch.Options{QueuedBytes: 4 << 20}), must(net.Listen("tcp", "127.0.0.1:0"))
	historytest.Background(t, hub.Run)
	server := etcdapi.New(apitest.NewNode(t), n.History, hub, etcdapi.Options{Limits: quota.Limits{quota.Bytes: 64 << 20}})
	go server.Serve(l)
	t.Cleanup(func() { server.Stop(t.Context()) })
	heard, browser := make(chan []byte, watchers), &http.Client{Timeout: 5 * time.Minute} // so much JSON is slow under the race detector
	for range watchers {
		r := must(browser.Post("http://"+l.Addr().String()+"/v3/watch", "application/json", strings.NewReader(`{"create_request":{"key":"YQ==","range_end":"Yg==","prev_kv":true}}`)))
		defer r.Body.Close()
		go func() {
			beginning, _ := io.ReadAll(io.LimitReader(r.Body, 500))
			heard <- beginning
			_, _ = io.Copy(io.Discard, r.Body)
		}()
	}
	n.Delete("a", "b")
	for range watchers {
		if beginning := string(<-heard); !strings.Contains(beginning, "DELETE") {
			t.Fatal("a watcher got no events:", beginning)
		}
	}
}
