package proxy_test

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/proxy"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

// A member is one of several servers of a node, with an id of its own.
type member struct {
	*apitest.Node
	id uint64
}

func (m member) Cluster() etcdapi.Cluster {
	c := m.Node.Cluster()
	c.Self = m.id
	return c
}

func TestAStreamThatMovesPassesOverANodeWithoutRoomForItsWatches(t *testing.T) {
	t.Parallel()
	node := populated(t)
	var servers []*etcdapi.Server
	var endpoints []string
	for i, o := range []etcdapi.Options{{Zone: "near"}, {Limits: quota.Limits{quota.Watches: 1}}, {}} {
		server, address := node.Serve(t, member{node, uint64(i + 1)}, o)
		servers, endpoints = append(servers, server), append(endpoints, address)
	}
	address := start(t, proxy.Config{Endpoints: endpoints, API: frontend.Options{Zone: "near"}})
	var streams []twoWatches
	for len(streams) < 20 { // each goes to the full node by a chance of one in two
		if w := watchTwo(t, node, address); servers[0].Usage()[quota.Watches].Held == int64(2*len(streams)+2) {
			streams = append(streams, w)
		}
	}
	servers[0].Stop(t.Context())
	revision := streams[0].put("sibling")
	for _, w := range streams {
		if r := w.next(); len(r.Events) != 1 || r.Events[0].Kv.ModRevision != revision {
			t.Fatal("after the move:", r)
		}
	}
}

func TestAProxysJSONCallersAreSpreadOverTheNodes(t *testing.T) {
	t.Parallel()
	node := apitest.NewNode(t)
	var endpoints []string
	for id := range uint64(3) {
		_, address := node.Serve(t, member{node, id + 1}, etcdapi.Options{})
		endpoints = append(endpoints, address)
	}
	address, browser := start(t, proxy.Config{Endpoints: endpoints}), &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	used := map[string]bool{}
	for began := time.Now(); len(used) < len(endpoints) && time.Since(began) < 30*time.Second; time.Sleep(10 * time.Millisecond) {
		response, err := browser.Post("http://"+address+"/v3/kv/range", "application/json", strings.NewReader(`{"key": "YQ=="}`))
		must(t, err)
		var body struct {
			Header struct {
				Member string `json:"member_id"`
			}
		}
		must(t, json.NewDecoder(response.Body).Decode(&body))
		response.Body.Close()
		used[body.Header.Member] = true
	}
	if len(used) < len(endpoints) {
		t.Error("the connections went only to", used)
	}
}

func TestAWatchInFragmentsGetsPastALargeRevisionBesideABusyOne(t *testing.T) {
	t.Parallel()
	const keys = 12
	n := historytest.Start(t, historytest.Options{RecentBytes: 1})
	for i := range keys {
		n.Put("large/"+strconv.Itoa(i), strings.Repeat("x", 1<<20))
	}
	deleted := n.Delete("large/", "large0")
	busy := n.Put("busy", "")
	n.Flush()
	node := apitest.NewNodeOver(t, archive.New(n.Bucket, archive.Options{}), n.History)
	_, address := node.Serve(t, node, etcdapi.Options{})
	c := dial(t, clientv3.Config{}, start(t, proxy.Config{Endpoints: []string{address}, API: frontend.Options{Limits: quota.Limits{quota.Bytes: 16 << 20}}}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	other := c.Watch(ctx, "busy", clientv3.WithRev(busy))
	for large := c.Watch(ctx, "large/", clientv3.WithPrefix(), clientv3.WithRev(deleted), clientv3.WithPrevKV(), clientv3.WithFragment()); ; {
		select {
		case <-other:
		case <-time.After(time.Millisecond):
			n.Put("busy", "")
		case r := <-large:
			if len(r.Events) != keys {
				t.Errorf("got %d events: %v, %v", len(r.Events), r.Err(), ctx.Err())
			}
			return
		}
	}
}
