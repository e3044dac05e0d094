package recovery

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// killingWinners returns the bucket's URL for nodes that die as their bid for an epoch after that one lands.
func (s *lossScene) killingWinners(after head.Head) (bucketURL string) {
	target, err := url.Parse(s.EmulatorURL())
	s.must(err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.Method != http.MethodPut || !strings.HasSuffix(r.Request.URL.Path, "/head") {
			return nil
		}
		h, err := s.Head(s.ctx)
		for _, n := range s.Nodes() {
			if err == nil && h.Epoch > after.Epoch && n.Name == h.Holder.Name {
				n.Kill()
			}
		}
		return err
	}
	server := httptest.NewServer(proxy)
	s.t.Cleanup(func() {
		server.Listener.Close()
		server.CloseClientConnections()
	})
	return strings.Replace(s.BucketURL(), s.EmulatorURL(), server.URL, 1)
}

// putBack makes the head and the records what they are in objects.
func (s *lossScene) putBack(objects map[string][]byte) {
	for name := range s.download() {
		if strings.HasPrefix(name, "nodes/") {
			s.must(cluster.Await(s.ctx, "a deletion", func(ctx context.Context) error { return s.objects.Delete(ctx, name) }))
		}
	}
	// Rewriting these would make the bucket a copy.
	maps.DeleteFunc(objects, func(name string, _ []byte) bool { return strings.HasPrefix(name, "identity/") })
	s.upload(objects)
}

// twoWinners leaves one node running, with confirmed writes that the bucket lacks. The first winner dies before it has an
// opening entry. The second knows of no voters, and uploads its own. Then the newest head and records are put back.
func twoWinners(t *testing.T, meanwhile func(s *lossScene, second *cluster.Node)) (s *lossScene, survivor *cluster.Node, won head.Head) {
	s = newLossScene(t, cluster.Config{Nodes: 1, Replicas: 3, EmulatorFlags: quickBucket, Flags: []string{"--flush-interval", "1h", "--leader-timeout", "2s"}})
	leader := s.Nodes()[0]
	s.writeSome("early")
	older := map[string][]byte{"head": s.readHead()}
	alone, err := head.Decode(older["head"])
	s.must(err)
	bucketURL := s.killingWinners(alone)
	for range 2 {
		_, err := s.AddNode("--bucket", bucketURL)
		s.must(err)
	}
	s.awaitThreeVoters()
	s.writeSome("unflushed")
	for _, n := range s.Nodes() {
		c := clustertest.Client(t, n.ClientAddress)
		s.must(cluster.Await(s.ctx, n.Name+" to have them", func(ctx context.Context) error {
			_, err := s.keys(ctx, c)
			return err
		}))
	}
	leader.Kill()
	won, err = s.AwaitHead(s.ctx, "a winner", func(h head.Head) bool { return h.Epoch > alone.Epoch })
	s.must(err)
	for _, n := range s.Others(leader) {
		if n.Kill(); n.Name != won.Holder.Name {
			survivor = n
		}
	}
	newest := s.download()

	s.putBack(older)
	second, err := s.AddNode()
	s.must(err)
	s.must(second.AwaitReady(s.ctx))
	meanwhile(s, second)
	s.must(second.Stop(s.ctx))
	s.putBack(newest)
	survivor.Flags = append(survivor.Flags, "--bucket", s.BucketURL())
	s.must(survivor.Start())
	return s, survivor, won
}

func TestARecoveryDoesNotDropWritesForTheOpeningEntryOfAWinnerThatLeftNoRecord(t *testing.T) {
	t.Parallel()
	s, survivor, won := twoWinners(t, func(*lossScene, *cluster.Node) {})
	gone := s.Others(survivor)[:2]
	s.must(cluster.Await(s.ctx, "the survivor to save its log", func(context.Context) error {
		said, _ := s.cairn("no\n", "recover", assumeStopped, giveUp(gone...))
		if strings.Contains(said, survivor.Name+" saved its log") {
			t.Fatal("recover would drop confirmed writes that a running node has")
		}
		return mustMention(said, "is reached in the log of "+survivor.Name)
	}))

	// As the guide says.
	for name := range s.download() {
		if strings.HasPrefix(name, "chunks/") && strings.HasSuffix(name, fmt.Sprint(".e", won.Epoch)) {
			s.must(cluster.Await(s.ctx, "a deletion", func(ctx context.Context) error { return s.objects.Delete(ctx, name) }))
		}
	}
	s.recoverWithout(gone, "from the log of "+survivor.Name)
	s.requireAllKept()
}

func TestARecoveryDoesNotDropWritesUnsaidForASecondWinnerThatWentOn(t *testing.T) {
	s, survivor, _ := twoWinners(t, func(s *lossScene, second *cluster.Node) { s.put(second, "second", "") })
	gone := s.Others(survivor)[:2]
	var said string
	s.must(cluster.Await(s.ctx, "the survivor to save its log", func(context.Context) error {
		said, _ = s.cairn("no\n", "recover", assumeStopped, giveUp(gone...))
		if strings.Contains(said, survivor.Name+" saved its log") {
			return nil
		}
		return mustMention(said, "the log of "+survivor.Name)
	}))
	// It may refuse, keep that log, or say that its writes are lost.
	if strings.Contains(said, "Type yes") && !regexp.MustCompile(`the log of `+survivor.Name+`|\b`+survivor.Name+`\b.*LOST`).MatchString(said) {
		t.Error("a running node has confirmed writes, and recover would drop them unsaid")
	}
}
