package recovery

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestAFollowerThatCannotStoreTheBacklogSendsItsWatchersAway(t *testing.T) {
	s := start(t, "--backlog-bytes", "200000", "--recent-bytes", "50000")
	stream, err := pb.NewWatchClient(clustertest.Client(t, s.other.ClientAddress).ActiveConnection()).Watch(s.ctx)
	s.must(err)
	s.must(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k-79")}}}))
	_, err = stream.Recv()
	s.must(err)
	holder := clustertest.Client(t, s.other.ClientAddress)
	lease, err := holder.Grant(s.ctx, 15)
	s.must(err)
	renewals, err := holder.KeepAlive(s.ctx, lease.ID)
	s.must(err)
	reconnect := s.cutFromBucket()
	s.must(os.WriteFile(filepath.Join(s.other.DataDir, archive.SpillDir), nil, 0o600))
	s.putUntilSpilled(s.leader, "k")
	for err == nil {
		_, err = stream.Recv()
	}
	if !strings.Contains(err.Error(), "going on without this node") {
		t.Fatalf("the stream ended with %v", err)
	}
	if _, err := s.other.Get(s.ctx, "/serving"); err == nil {
		t.Error("/serving passes")
	}
	s.awaitMention(s.other, "going on without this node")
	for range len(renewals) + 2 {
		if <-renewals == nil {
			t.Fatal("it has stopped renewing a key lease, though it hears its leader")
		}
	}
	reconnect()
	s.must(cluster.Await(s.ctx, "it to serve again", func(ctx context.Context) error {
		_, err := s.other.Get(ctx, "/serving")
		return err
	}))
}
