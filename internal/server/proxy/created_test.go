package proxy_test

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// npm's etcd3 resumes after the revision of any response.
func TestAWatchIsCreatedAtNoRevisionThatItHasYetToReplay(t *testing.T) {
	node := apitest.NewNode(t)
	_, address := node.Serve(t, node, etcdapi.Options{})
	direct := dial(t, clientv3.Config{}, address)
	for range 4 {
		_, err := direct.Put(t.Context(), "key", "")
		must(t, err)
	}
	proxied := dial(t, clientv3.Config{}, start(t, proxy.Config{Endpoints: []string{address}}))
	for name, c := range map[string]*clientv3.Client{"a node": direct, "a proxy": proxied} {
		for from, want := range map[int64]int64{0: 5, 1: 1, 3: 2, 5: 4, 6: 5, 9: 8} {
			if r := <-c.Watch(t.Context(), "key", clientv3.WithRev(from), clientv3.WithCreatedNotify()); !r.Created || r.Header.Revision != want {
				t.Errorf("%s created a watch from %d at %d, %v", name, from, r.Header.GetRevision(), r.Err())
			}
		}
	}
}
