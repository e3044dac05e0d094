package e2e

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/server/status"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// endlessLease outlasts a test's timeout, so a test that passes with it has not waited for any part of the lease.
var endlessLease = []string{"--lease", "1h"}

func bucketIn(outage emulator.Outage) emulator.Settings {
	settings := emulator.Defaults()
	settings.Outage = outage
	return settings
}

func TestALeaderCutOffFromEverythingEndsTheWatchesThatRequireALeader(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Proxies: true, Flags: endlessLease})
	ctx := clustertest.Context(t)
	awaitStatus(t, c.BucketURL(), "three voters", whole)
	leader, err := c.Leader(ctx)
	must(t, err)
	watch := clustertest.Client(t, leader.ClientAddress).Watch(clientv3.WithRequireLeader(ctx), "key", clientv3.WithCreatedNotify())
	<-watch

	must(t, c.Emulator().SetClient(ctx, leader.Name, bucketIn(emulator.OutageSilence)))
	c.Isolate(leader)
	if ended := <-watch; !errors.Is(ended.Err(), rpctypes.ErrNoLeader) {
		t.Errorf("the watch ended with %v", ended.Err())
	}
}

func TestTheStatusPageSaysWhenTheBucketFails(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Flags: endlessLease})
	ctx := clustertest.Context(t)
	awaitStatus(t, c.BucketURL(), "three voters", whole)
	awaitFailing := func(want bool) {
		t.Helper()
		must(t, cluster.Await(ctx, fmt.Sprint("bucket_failing to be ", want), func(ctx context.Context) error {
			body, err := c.Nodes()[0].Get(ctx, "/status")
			var s status.Cluster
			if err != nil || json.Unmarshal(body, &s) != nil || s.Leader == "" || s.BucketFailing != want {
				return fmt.Errorf("the status is %s, %v", body, err)
			}
			return nil
		}))
	}
	for _, outage := range []emulator.Outage{emulator.OutageSilence, emulator.OutageErrors, emulator.OutageWrites} {
		awaitFailing(false)
		must(t, c.Emulator().Set(ctx, bucketIn(outage)))
		if outage == emulator.OutageWrites { // which only a put can show
			must(t, errorOf(clustertest.Client(t, c.Endpoints()...).Put(ctx, "key", "value")))
		}
		awaitFailing(true)
		must(t, c.Emulator().Set(ctx, emulator.Defaults()))
	}
}

// This checks each row of the table in docs/guide/guarantees.md.
func TestWhatGoesOnAndWhatWaitsInAnOutagePastTheLease(t *testing.T) {
	t.Parallel()
	for _, outage := range []emulator.Outage{emulator.OutageErrors, emulator.OutageSilence} {
		t.Run(string(outage), func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{"--lease", "4s", "--recent-bytes", "100000"}})
			ctx := clustertest.Context(t)
			awaitStatus(t, c.BucketURL(), "three voters", whole)
			client := clustertest.Client(t, c.Endpoints()...)
			put := func(key string) int64 {
				t.Helper()
				value := make([]byte, 10_000)
				rand.Read(value)
				response, err := client.Put(ctx, key, string(value))
				must(t, err)
				return response.Header.Revision
			}
			lease, err := client.Grant(ctx, 600)
			must(t, err)
			old := put("replaced")
			put("large")
			var recent int64
			for range 30 { // so that the first writes leave memory
				recent = put("replaced")
			}
			must(t, errorOf(client.Put(ctx, "small", "value")))
			_, err = c.AwaitHead(ctx, "the flush", func(h head.Head) bool { return h.Tip.Revision > recent })
			must(t, err)
			var live []clientv3.WatchChan
			for _, n := range c.Nodes() {
				awaitMetric(t, n, fmt.Sprint("cairn_flushed_revision ", recent+1))
				watch := clustertest.Client(t, n.ClientAddress).Watch(clientv3.WithRequireLeader(ctx), "live", clientv3.WithCreatedNotify())
				<-watch
				live = append(live, watch)
			}

			must(t, c.Emulator().Set(ctx, bucketIn(outage)))
			var replays []clientv3.WatchChan
			var reads []chan error
			for _, n := range c.Nodes() {
				awaitMetric(t, n, "cairn_accepting_writes 0")
				client := clustertest.Client(t, n.ClientAddress)
				// What waits for the bucket comes first, to show that it holds up nothing else.
				replays = append(replays, client.Watch(ctx, "replaced", clientv3.WithRev(old)))
				read := make(chan error, 1)
				go func() { read <- errorOf(client.Get(ctx, "replaced", clientv3.WithRev(old))) }()
				reads = append(reads, read)

				must(t, errorOf(client.Get(clientv3.WithRequireLeader(ctx), "small")))
				must(t, errorOf(client.Get(ctx, "small", clientv3.WithSerializable())))
				must(t, errorOf(client.Get(ctx, "large")))
				must(t, errorOf(client.Get(ctx, "replaced", clientv3.WithRev(recent-1))))
				must(t, errorOf(client.Txn(ctx).If(clientv3.Compare(clientv3.Value("small"), "=", "value")).Then(clientv3.OpGet("large")).Commit()))
				must(t, errorOf(client.TimeToLive(ctx, lease.ID)))
				if created := <-client.Watch(clientv3.WithRequireLeader(ctx), "new", clientv3.WithCreatedNotify()); !created.Created || created.Err() != nil {
					t.Errorf("%s refused a new watch: %v", n, created.Err())
				}
				requireEvent(t, client.Watch(ctx, "replaced", clientv3.WithRev(recent)), recent)
			}
			if outage == emulator.OutageErrors { // a bucket that is silent takes minutes to give up on
				requireLostValueUnavailable(t, c.Nodes()[0], "large")
			}

			must(t, c.Emulator().Set(ctx, emulator.Defaults()))
			revision := put("live")
			for i := range c.Nodes() {
				requireEvent(t, live[i], revision)
				requireEvent(t, replays[i], old)
				must(t, <-reads[i])
			}
		})
	}
}

func requireEvent(t *testing.T, watch clientv3.WatchChan, revision int64) {
	t.Helper()
	if r := <-watch; len(r.Events) == 0 || r.Events[0].Kv.ModRevision != revision {
		t.Fatalf("a watch that was due revision %d got %d events, and %v", revision, len(r.Events), r.Err())
	}
}

// requireLostValueUnavailable empties n's cache of values, and reads key without the stock client's retries.
func requireLostValueUnavailable(t *testing.T, n *cluster.Node, key string) {
	t.Helper()
	kv := pb.NewKVClient(clustertest.Client(t, n.ClientAddress).ActiveConnection())
	must(t, cluster.Await(clustertest.Context(t), "the read to fail", func(ctx context.Context) error {
		files, _ := filepath.Glob(filepath.Join(n.DataDir, "values", "*"))
		for _, file := range files {
			_ = os.Truncate(file, 0) // the node may have removed it
		}
		if _, err := kv.Range(ctx, &pb.RangeRequest{Key: []byte(key)}); grpcstatus.Code(err) != codes.Unavailable {
			return fmt.Errorf("it ended with %v", err)
		}
		return nil
	}))
}
