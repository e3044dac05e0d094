package e2e

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// megabyteKeys is how many keys putMegabytes writes for each megabyte.
const megabyteKeys = 100

// putMegabytes writes the first keys under /keys/, or rewrites them.
func putMegabytes(t *testing.T, client *clientv3.Client, megabytes int) {
	t.Helper()
	must(t, inParallel(clustertest.Context(t), 4, megabytes, func(ctx context.Context, i int) error {
		return putMany(ctx, client, i*megabyteKeys, megabyteKeys, 1_000_000/megabyteKeys)
	}))
}

// putInMemory writes keys whose values are small enough to stay in memory, and which
// count for about so many megabytes of it.
func putInMemory(ctx context.Context, client *clientv3.Client, megabytes int) error {
	const keysPerTxn, txnsPerMegabyte = 100, 20
	return inParallel(ctx, 256, megabytes*txnsPerMegabyte, func(ctx context.Context, i int) error {
		return putMany(ctx, client, i*keysPerTxn, keysPerTxn, entry.SmallValueBytesMax)
	})
}

// dialSlowly returns a connection that takes in little more than its caller reads.
func dialSlowly(t *testing.T, n *cluster.Node) *grpc.ClientConn {
	const windowBytes = 64 << 10 // gRPC's least. Setting one stops it from growing.
	conn, err := grpc.NewClient(n.ClientAddress, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithInitialWindowSize(windowBytes), grpc.WithInitialConnWindowSize(windowBytes), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestStalledListsDoNotKeepACopyOfTheDataEach(t *testing.T) {
	t.Parallel()
	const megabytes, lists = 25, 12
	c, ctx := startWithMemory(t, 256), clustertest.Context(t)
	n := c.Nodes()[0]
	client := clustertest.Client(t, n.ClientAddress)
	var streams []pb.KV_RangeStreamClient
	var firsts []*pb.RangeResponse
	for range lists {
		putMegabytes(t, client, megabytes)
		stream, err := pb.NewKVClient(dialSlowly(t, n)).RangeStream(ctx, &pb.RangeRequest{Key: []byte("/keys/"), RangeEnd: []byte("/keys0")})
		must(t, err)
		first, err := stream.Recv()
		must(t, err)
		streams, firsts = append(streams, stream), append(firsts, first.RangeResponse)
	}
	// Each list is still of the revision at which it began.
	for _, i := range []int{0, lists - 1} {
		whole := firsts[i]
		for whole.Header == nil {
			part, err := streams[i].Recv()
			must(t, err)
			whole.Kvs, whole.Header = append(whole.Kvs, part.RangeResponse.Kvs...), part.RangeResponse.Header
		}
		if len(whole.Kvs) != megabytes*megabyteKeys {
			t.Fatalf("list %d has %d keys", i, len(whole.Kvs))
		}
		for _, kv := range whole.Kvs {
			if kv.Version != int64(i+1) {
				t.Fatalf("list %d has version %d of %s", i, kv.Version, kv.Key)
			}
		}
	}
}

func TestSlowWatchersThatReplayAHugeDeletionShareOneCopyOfIt(t *testing.T) {
	t.Parallel()
	const megabytes, watchers = 80, 8
	c, ctx := startWithMemory(t, 512), clustertest.Context(t)
	n := c.Nodes()[0]
	client := clustertest.Client(t, n.ClientAddress)
	putMegabytes(t, client, megabytes)
	deleted, err := client.Delete(ctx, "/keys/", clientv3.WithPrefix())
	must(t, err)
	awaitFlushed(t, c, deleted.Header.Revision)

	var streams []pb.Watch_WatchClient
	var firsts []*pb.WatchResponse
	for range watchers {
		stream, err := pb.NewWatchClient(dialSlowly(t, n)).Watch(ctx)
		must(t, err)
		create := &pb.WatchCreateRequest{Key: []byte("/keys/"), RangeEnd: []byte("/keys0"), StartRevision: deleted.Header.Revision, PrevKv: true, Fragment: true}
		must(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
		must(t, errorOf(stream.Recv()))
		first, err := stream.Recv()
		must(t, err)
		streams, firsts = append(streams, stream), append(firsts, first)
	}
	must(t, inParallel(ctx, watchers, watchers, func(_ context.Context, i int) (err error) {
		for response, next := firsts[i], 0; err == nil; response, err = streams[i].Recv() {
			for _, event := range response.Events {
				if key := fmt.Sprintf("/keys/%012d", next); string(event.PrevKv.Key) != key || len(event.PrevKv.Value) == 0 {
					return fmt.Errorf("watcher %d got %s in place of %s, or no value", i, event.PrevKv.Key, key)
				}
				next++
			}
			if next == megabytes*megabyteKeys {
				return nil
			}
		}
		return err
	}))
}

// startUneven starts a leader with much memory, and two voters with so many mebibytes each.
func startUneven(t *testing.T, mebibytes int) (c *cluster.Cluster, big *cluster.Node) {
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 1, Flags: []string{"--memory-bytes", "12GiB"}}), clustertest.Context(t)
	for range 2 {
		must(t, errorOf(c.AddNode("--memory-bytes", fmt.Sprint(mebibytes, "MiB"))))
	}
	must(t, c.AwaitReady(ctx))
	must(t, errorOf(c.AwaitHead(ctx, "three voters", func(h head.Head) bool { return len(h.Voters) == 3 })))
	big = c.Nodes()[0]
	t.Cleanup(func() { clustertest.RequirePeak(t, mebibytes, c.Others(big)...) })
	return c, big
}

func TestALeaderLetsInNoMoreDataThanItsSmallestVoterHolds(t *testing.T) {
	t.Parallel()
	c, big := startUneven(t, 256)
	client, ctx := clustertest.Client(t, big.ClientAddress), clustertest.Context(t)
	if err := putInMemory(ctx, client, 300); !errors.Is(err, rpctypes.ErrNoSpace) {
		t.Fatalf("writing more than the followers' memory ended with %v", err)
	}
	if list, err := client.AlarmList(ctx); err != nil || len(list.Alarms) != 1 {
		t.Errorf("the alarms of %s are %v, %v", big, list, err)
	}
	awaitMetric(t, big, `cairn_quota_used_ratio 1(\.\d+)?`)
	if size, quota := sumOf(t, big, "etcd_mvcc_db_total_size_in_bytes"), sumOf(t, big, "etcd_server_quota_backend_bytes"); size < quota {
		t.Errorf("to etcd's alerts a full store has %v bytes of %v", size, quota)
	}
	awaitMetric(t, big, `cairn_backlog_limit_bytes 1.6777216e\+07`)
	requireMatches(t, cairn(t, "status", "--bucket", c.BucketURL()), `^quota +1\d\d% of .* or 29.4 MB in memory, which is what fits in n1.*NOSPACE`)
}

func TestASpareThatIsTooSmallForTheDataDoesNotVoteAndSaysWhy(t *testing.T) {
	t.Parallel()
	const megabytes = 32 // a node of 256 MiB has room for 29
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{"--memory-bytes", "2GiB"}}), clustertest.Context(t)
	awaitStatus(t, c.BucketURL(), "three voters", whole)
	spare, err := c.AddNode("--memory-bytes", "256MiB")
	must(t, err)
	must(t, spare.AwaitReady(ctx))
	client := clustertest.Client(t, spare.ClientAddress)
	must(t, putInMemory(ctx, client, megabytes))

	leader, err := c.Leader(ctx)
	must(t, err)
	must(t, leader.Stop(ctx))
	must(t, leader.Start())
	must(t, leader.AwaitReady(ctx))
	must(t, errorOf(client.Put(ctx, "one more", "key")))
	if h, err := c.Head(ctx); err != nil || h.Voters.Names(spare.Name) {
		t.Fatalf("the voters are %v, %v", h.Voters, err)
	}
	awaitMetric(t, spare, `cairn_quota_used_ratio 0\.0\d+`)
	requireMatches(t, cairn(t, "status", "--bucket", c.BucketURL()), `^quota +\d% of`, `^n3 .*does not fit in its --memory-bytes`)

	// A leader always votes, so the spare must not take the lease either.
	for _, n := range c.Others(spare) {
		must(t, n.Stop(ctx))
	}
	must(t, cluster.Await(ctx, "the spare to refuse the lease", func(ctx context.Context) error {
		if h, err := c.Head(ctx); err == nil && h.Holder.Name == spare.Name {
			t.Fatal("the spare has taken the lease")
		}
		if !strings.Contains(spare.Log(), "a node with enough memory") {
			return errors.New("its log does not say what it waits for")
		}
		return nil
	}))
	for _, n := range c.Others(spare) {
		must(t, n.Start())
	}
	must(t, errorOf(c.AwaitHead(ctx, "three voters", func(h head.Head) bool { return len(h.Voters) == 3 })))
	must(t, errorOf(client.Put(ctx, "yet another", "key")))

	must(t, errorOf(client.Delete(ctx, "/keys/", clientv3.WithPrefix())))
	must(t, leader.Stop(ctx))
	must(t, errorOf(c.AwaitHead(ctx, "the spare's vote, now that the data fits", func(h head.Head) bool { return h.Voters.Names(spare.Name) })))
}

// With nobody to compare itself with, it takes the lease, and so sets the quota.
func TestASpareThatIsTooSmallAndStartsFirstGivesWayToLargerNodes(t *testing.T) {
	t.Parallel()
	const megabytes = 32 // a node of 256 MiB has room for 29
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1, Flags: []string{"--memory-bytes", "2GiB"}}), clustertest.Context(t)
	large := c.Nodes()[0]
	must(t, putInMemory(ctx, clustertest.Client(t, large.ClientAddress), megabytes))
	must(t, large.Stop(ctx))
	spare, err := c.AddNode("--memory-bytes", "256MiB")
	must(t, err)
	must(t, spare.AwaitReady(clustertest.Context(t)))
	must(t, large.Start())
	client := clustertest.Client(t, spare.ClientAddress)
	must(t, cluster.Await(clustertest.Context(t), "a write", func(ctx context.Context) error { return errorOf(client.Put(ctx, "one more", "key")) }))
}

func TestALeaderKeepsNoLongerABacklogThanItsSmallestVoterHolds(t *testing.T) {
	t.Parallel()
	c, big := startUneven(t, 256)
	client, ctx := clustertest.Client(t, big.ClientAddress), clustertest.Context(t)
	outage := emulator.Defaults()
	outage.Outage = emulator.OutageErrors
	must(t, c.Emulator().Set(ctx, outage))
	// The followers' memory is the test. The writes end when one is held up, as one must be.
	_ = inParallel(ctx, 4, 300, func(ctx context.Context, _ int) error {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		return putMany(ctx, client, 0, megabyteKeys, 1_000_000/megabyteKeys)
	})
}

func TestANodeThatStartsWithTooLittleMemoryForTheDataSaysSo(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 1, Flags: []string{"--memory-bytes", "4GiB"}}), clustertest.Context(t)
	client := clustertest.Client(t, c.Endpoints()...)
	must(t, putInMemory(ctx, client, 300))
	for _, flags := range [][]string{{"--memory-bytes", "256MiB"}, {"--memory-bytes", "256MiB", "--read-only"}} {
		small, err := c.AddNode(flags...)
		must(t, err)
		must(t, cluster.Await(ctx, "a complaint", func(context.Context) error {
			if !strings.Contains(small.Log(), "more live data than fits in --memory-bytes") {
				return errors.New("there is none in the log")
			}
			return nil
		}))
		small.Kill()
	}
}
