package recovery

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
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

func TestAReadOnlyNodeSavesEveryConfirmedWriteOrNoSnapshot(t *testing.T) {
	s := start(t, "--flush-interval", "1s")
	mirror, err := s.AddNode("--read-only")
	s.must(err)
	defer mirror.Kill()
	s.must(mirror.AwaitReady(s.ctx))
	save := func() ([]byte, error) {
		stream, err := clustertest.Client(t, mirror.ClientAddress).Snapshot(s.ctx)
		if err != nil {
			return nil, err
		}
		defer stream.Close()
		return io.ReadAll(stream)
	}

	s.put(s.leader, "confirmed just now", "")
	if file, err := save(); err != nil || !bytes.Contains(file, []byte("confirmed just now")) {
		t.Errorf("the file lacks the last write: %v", err)
	}
	s.must(s.Emulator().Set(s.ctx, emulator.Settings{Outage: "errors"}))
	s.put(s.leader, "on the disks alone", "")
	if _, err := save(); err == nil || !strings.Contains(err.Error(), "may lack confirmed writes") {
		t.Errorf("in an outage: %v", err)
	}
}
