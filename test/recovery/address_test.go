package recovery

import (
	"context"
	"io"
	"log"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/cairn-kv/cairn/test/cluster"
)

// Nodes tell these two runs apart by whether the old endpoint still answers.

// newAddress returns a server that leads to s's store, and the flag for it.
func (s *lossScene) newAddress() (*httptest.Server, []string) {
	store, err := url.Parse(s.EmulatorURL())
	s.must(err)
	proxy := httputil.NewSingleHostReverseProxy(store)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	front := httptest.NewServer(proxy)
	s.t.Cleanup(front.Close)
	return front, []string{"--bucket", "s3://cairn/" + cluster.Prefix + "?endpoint=" + front.URL}
}

func TestNodesWhoseStoreHasLostItsAddressGoOnAtANewOneWithoutAnOperator(t *testing.T) {
	t.Parallel()
	s := newLossScene(t, cluster.Config{EmulatorFlags: quickBucket})
	old, flags := s.newAddress()
	for range 3 {
		_, err := s.AddNode(flags...)
		s.must(err)
	}
	s.awaitThreeVoters()
	s.writeSome("early")
	old.Close()
	_, flags = s.newAddress()
	for _, n := range s.Nodes() {
		n.Kill()
		n.Flags = append(n.Flags, flags...)
	}
	s.startAll()
	s.requireAllKept()
}

func TestNodesThatHaveCrashedDoNotServeACloneAtANewEndpoint(t *testing.T) {
	s := startQuick(t, 1)
	s.writeSome("early")
	n := s.Nodes()[0]
	n.Kill()
	clone := newLossScene(t, cluster.Config{NoInit: true, EmulatorFlags: quickBucket})
	s.cloneInto(clone)
	n.Flags = append(n.Flags, "--bucket", clone.BucketURL())
	s.must(n.Start())
	s.must(cluster.Await(s.ctx, "the node to wait", func(ctx context.Context) error {
		if h, err := clone.Head(ctx); err == nil && h.Epoch > 1 {
			t.Fatal("it serves the clone")
		}
		return mustMention(n.Log(), "has answered at its old endpoint")
	}))
}
