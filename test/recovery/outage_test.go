package recovery

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// startOutage returns a cluster that has lost the bucket until mend is called, once its survivor has a local snapshot.
func startOutage(t *testing.T) (s *scene, mend func()) {
	t.Parallel()
	s = &scene{t: t, ctx: clustertest.Context(t)}
	flags := []string{"--lease", "3s", "--outage-lease", "1h", "--leader-timeout", "2s"}
	s.Cluster = clustertest.Start(t, cluster.Config{Nodes: 3, Proxies: true, Flags: flags, EmulatorFlags: quickBucket})
	var err error
	s.leader, err = s.Leader(s.ctx)
	s.must(err)
	s.other, s.survivor = s.Others(s.leader)[0], s.Others(s.leader)[1]
	s.putAndFlush("flushed")
	var mends []func()
	for _, n := range s.Nodes() {
		mends = append(mends, s.cutFromBucket(n))
	}
	s.must(cluster.Await(s.ctx, "a local snapshot", func(context.Context) error { return findLocalSnapshot(s.survivor) }))
	return s, func() {
		for _, mend := range mends {
			mend()
		}
	}
}

func findLocalSnapshot(n *cluster.Node) error {
	_, err := os.Stat(filepath.Join(n.DataDir, "local-snapshot"))
	return err
}

// readSerializably asks over a new connection, so that no delay before redialling hides an early answer.
func readSerializably(ctx context.Context, n *cluster.Node) (revision int64, err error) {
	conn, err := grpc.NewClient(n.ClientAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	response, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("flushed"), Serializable: true})
	return response.GetHeader().GetRevision(), err
}

// Its local snapshot is as old as the outage, and so are the users and the permissions in it.
func TestANodeThatRestartsInAnOutageCatchesUpBeforeItAnswers(t *testing.T) {
	s, mend := startOutage(t)
	defer mend()
	s.survivor.Kill()
	var last int64
	for i := range 16 {
		value := make([]byte, 256<<10)
		rand.Read(value) // so that it does not compress
		last = s.put(s.leader, fmt.Sprint(i), string(value))
	}
	s.LimitLink(s.leader, s.survivor, 4<<20)
	s.must(s.survivor.Start())
	var first int64
	s.must(cluster.Await(s.ctx, "an answer", func(ctx context.Context) (err error) {
		first, err = readSerializably(ctx, s.survivor)
		return err
	}))
	if first < last {
		t.Errorf("its first answer is of revision %d, but %d was confirmed before it started", first, last)
	}
}

// The file holds a key that the node's record goes on naming for as long as the node stays away.
func TestANodeThatLeavesAsAnOutageEndsDeletesItsLocalSnapshot(t *testing.T) {
	s, mend := startOutage(t)
	stopped := make(chan error)
	go func() { stopped <- s.survivor.Stop(s.ctx) }()
	s.must(cluster.Await(s.ctx, "it to begin stopping", func(context.Context) error { return mustMention(s.survivor.Log(), "stopping") }))
	mend()
	s.must(<-stopped)
	if err := findLocalSnapshot(s.survivor); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the local snapshot is still there (%v)", err)
	}
}
