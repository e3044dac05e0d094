package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// The bucket lacks more than the leader sends a follower at once, as it does when puts take 2 s under the fleet's load.
func TestANodeWithAnEmptyDiskAnswersNothingUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Proxies: true, Flags: []string{"--lease", "5m", "--memory-bytes", "256MiB"}})
	ctx := clustertest.Context(t)
	leader, err := c.Leader(ctx)
	must(t, err)
	follower := c.Others(leader)[0]
	must(t, c.Emulator().SetClient(ctx, leader.Name, emulator.Settings{PutLatency: emulator.Exactly(time.Minute)}))
	writer, value := clustertest.Client(t, leader.ClientAddress), make([]byte, 1<<20)
	var confirmed int64
	for i := range 8 {
		rand.Read(value)
		put, err := writer.Put(ctx, fmt.Sprint("key", i), string(value))
		must(t, err)
		confirmed = put.Header.Revision
	}

	follower.Kill()
	must(t, follower.WipeDisk())
	c.LimitLink(leader, follower, 4<<20)
	must(t, follower.Start())
	var got *pb.RangeResponse
	must(t, cluster.Await(ctx, "the node's first answer", func(ctx context.Context) error {
		// A new connection each time, since a client that is turned away waits a second or more.
		conn, err := grpc.NewClient(follower.ClientAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
		must(t, err)
		defer conn.Close()
		got, err = pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("key"), RangeEnd: []byte("kez"), CountOnly: true, Serializable: true})
		return err
	}))
	if got.Header.Revision < confirmed {
		t.Errorf("revision %d was confirmed before the node started, and it answered at %d with %d of the 8 keys", confirmed, got.Header.Revision, got.Count)
	}
}
