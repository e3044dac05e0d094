package recovery

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestAReadOnlyNodeThatHasYetToSeeARecoveryDoesNotCallItsRevisionsCompacted(t *testing.T) {
	s := start(t)
	emulator, err := url.Parse(s.EmulatorURL())
	s.must(err)
	forward := httputil.NewSingleHostReverseProxy(emulator)
	var cut atomic.Bool
	gate := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if cut.Load() {
			http.Error(w, "cut", http.StatusServiceUnavailable)
			return
		}
		forward.ServeHTTP(w, r)
	}))
	defer gate.Close()
	mirror, err := s.AddNode("--read-only", "--bucket", strings.Replace(s.BucketURL(), s.EmulatorURL(), gate.URL, 1))
	s.must(err)
	defer mirror.Kill()
	s.must(mirror.AwaitReady(s.ctx))

	cut.Store(true)
	s.other.Pause()
	s.survivor.Pause()
	s.leader.Kill()
	s.other.Kill()
	s.survivor.Kill()
	s.recoverWithout([]*cluster.Node{s.leader, s.other, s.survivor}, "from the bucket alone")
	s.must(s.survivor.Start())
	revision := s.put(s.survivor, "new", "")

	watcher := clustertest.Client(t, mirror.ClientAddress)
	time.AfterFunc(2*time.Second, func() { cut.Store(false) })
	if r := <-watcher.Watch(s.ctx, "new", clientv3.WithRev(revision)); len(r.Events) != 1 {
		t.Errorf("a watch from %d got %+v: %v", revision, r, r.Err())
	}
	if r := <-watcher.Watch(s.ctx, "new", clientv3.WithRev(revision+1e9)); r.CompactRevision == 0 {
		t.Errorf("a watch from another history got %+v: %v", r, r.Err())
	}
}
