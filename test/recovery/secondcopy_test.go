package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

var backupRevision = regexp.MustCompile(`(?m)^cairn_backup_revision (\S+)`)

// awaitBackup waits until a `cairn backup --follow` says that it has the revision, and returns the one that it names.
func (s *scene) awaitBackup(address string, revision int64) (reached int64) {
	s.must(cluster.Await(s.ctx, "the backup", func(context.Context) error {
		response, err := http.Get("http://" + address + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		metrics, _ := io.ReadAll(response.Body)
		if match := backupRevision.FindSubmatch(metrics); match != nil {
			number, _ := strconv.ParseFloat(string(match[1]), 64)
			if reached = int64(number); reached >= revision {
				return nil
			}
		}
		return fmt.Errorf("it has not reached revision %d: %s", revision, metrics)
	}))
	return reached
}

func (s *lossScene) deleteEverything() {
	s.must(cluster.Await(s.ctx, "a listing", func(ctx context.Context) error {
		objects, err := s.objects.List(ctx, "")
		var deletions errgroup.Group
		for _, o := range objects {
			deletions.Go(func() error {
				return cluster.Await(ctx, "a deletion", func(ctx context.Context) error { return s.objects.Delete(ctx, o.Name) })
			})
		}
		return errors.Join(err, deletions.Wait())
	}))
}

func TestTheSourceIsDeletedUnderLoadAndAClusterIsRestoredFromItsBackup(t *testing.T) {
	s := startLoss(t, 3, "--snapshot-bytes", "100000")
	// The second store has the backup, and then the new cluster.
	next := newLossScene(t, cluster.Config{NoInit: true})
	copyURL := strings.Replace(next.BucketURL(), cluster.Prefix, "copy", 1)
	spare, err := next.NewNode("--bucket", copyURL)
	s.must(err)
	s.writeSome("first")
	if said, err := s.cairn("", "backup", "--to", copyURL); err != nil || !strings.Contains(said, fmt.Sprint("reaches revision ", s.confirmed["first9"])) {
		t.Fatalf("a single run lacks writes that were confirmed before it: %v", err)
	}

	stop := s.keepWriting()
	var reached int64
	for round := range 2 {
		follower := s.command(s.ctx, "backup", "--follow", "--bucket", s.BucketURL(), "--to", copyURL, "--http-listen", spare.HTTPAddress)
		follower.Stderr = t.Output()
		s.must(follower.Start())
		h, err := s.AwaitHead(s.ctx, "a snapshot", func(h head.Head) bool {
			return len(h.Snapshots) > 0 && h.Snapshots[len(h.Snapshots)-1].At.Revision > reached
		})
		s.must(err)
		if reached = s.awaitBackup(spare.HTTPAddress, h.Tip.Revision); round == 1 {
			s.deleteEverything()
			s.awaitHalt(head.Missing)
		}
		s.must(follower.Process.Kill())
		_ = follower.Wait() // it was killed
	}
	stop()
	for _, n := range s.Nodes() {
		n.Kill()
	}

	s.must(spare.Start())
	if err := spare.AwaitExit(s.ctx); err == nil || !strings.Contains(spare.Log(), "holds a backup") {
		t.Errorf("a node on the backup ended with %v", err)
	}
	for _, command := range [][]string{{"init"}, {"adopt"}, {"recover", "--yes"}} {
		if said, err := s.command(s.ctx, append(command, "--bucket", copyURL)...).CombinedOutput(); err == nil || !strings.Contains(string(said), "holds a backup") {
			t.Errorf("cairn %s on the backup: %s", command, said)
		}
	}
	for _, command := range [][]string{{"verify"}, {"inspect", "objects"}, {"restore", "--to", next.BucketURL()}} {
		said, err := s.command(s.ctx, append(command, "--bucket", copyURL)...).CombinedOutput()
		t.Logf("cairn %s:\n%s", command, said)
		s.must(err)
	}
	n, err := next.AddNode()
	s.must(err)
	s.must(n.AwaitReady(s.ctx))
	restored, err := clustertest.Client(t, n.ClientAddress).Get(s.ctx, "", clientv3.WithPrefix())
	s.must(err)
	stored, last := map[string]int64{}, int64(0)
	for _, kv := range restored.Kvs {
		stored[string(kv.Key)], last = kv.ModRevision, max(last, kv.ModRevision)
	}
	if last < reached {
		t.Errorf("the backup said that it had revision %d, and restored %d", reached, last)
	}
	for key, revision := range s.confirmed {
		if revision <= last && stored[key] != revision || revision >= restored.Header.Revision {
			t.Fatalf("%s was confirmed at revision %d, and is at %d in a copy that reaches %d", key, revision, stored[key], last)
		}
	}
}
