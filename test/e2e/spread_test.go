package e2e

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// A roamer is a client with a watch of its own key, and a stream of renewals. Neither stream is resumed if it breaks.
type roamer struct {
	*clientv3.Client
	key      string
	lease    int64
	events   pb.Watch_WatchClient
	renewals pb.Lease_LeaseKeepAliveClient
}

// newRoamers returns so many of package client, and as many behind a proxy.
func newRoamers(t *testing.T, c *cluster.Cluster, count int, o client.Options) (direct, proxied []*roamer) {
	ctx := clustertest.Context(t)
	proxy, err := c.AddClientProxy(ctx, c.Endpoints(), "--zone", o.Zone)
	must(t, err)
	start := func(etcd *clientv3.Client, key string) *roamer {
		lease, err := etcd.Grant(ctx, 3600)
		must(t, err)
		r := &roamer{Client: etcd, key: key, lease: int64(lease.ID)}
		r.renewals, err = pb.NewLeaseClient(etcd.ActiveConnection()).LeaseKeepAlive(ctx)
		must(t, err)
		r.events, err = pb.NewWatchClient(etcd.ActiveConnection()).Watch(ctx)
		must(t, err)
		must(t, r.events.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}}))
		_, err = r.events.Recv()
		must(t, err)
		return r
	}
	for i := range count {
		own, err := o.New(clientv3.Config{Endpoints: c.Endpoints(), Logger: zap.NewNop()})
		must(t, err)
		t.Cleanup(func() { own.Close() })
		direct = append(direct, start(own.Client, fmt.Sprint("direct/", i)))
		proxied = append(proxied, start(clustertest.Client(t, proxy.ClientAddress), fmt.Sprint("proxied/", i)))
	}
	return direct, proxied
}

// beat writes, and checks that this is the next event. It returns the members that served the write, the event and a renewal.
func (r *roamer) beat(t *testing.T) (revision int64, members [3]uint64) {
	put, err := r.Put(clustertest.Context(t), r.key, "")
	must(t, err)
	event, err := r.events.Recv()
	must(t, err)
	if len(event.Events) != 1 || event.Events[0].Kv.ModRevision != put.Header.Revision {
		t.Fatalf("%s was written at %d, and its watch got %v", r.key, put.Header.Revision, event)
	}
	must(t, r.renewals.Send(&pb.LeaseKeepAliveRequest{ID: r.lease}))
	renewed, err := r.renewals.Recv()
	must(t, err)
	return put.Header.Revision, [3]uint64{put.Header.MemberId, event.Header.MemberId, renewed.Header.MemberId}
}

// awaitRoamers waits until a node serves the writes, the watches and the renewals of so many in each group.
func awaitRoamers(t *testing.T, n *cluster.Node, wanted int, groups ...[]*roamer) {
	id := etcdapi.MemberID(n.Name)
	must(t, cluster.Await(clustertest.Context(t), "clients to come to "+n.Name, func(context.Context) error {
		var counts []int
		var revision int64
		for _, group := range groups {
			count := 0
			for _, r := range group {
				var members [3]uint64
				if revision, members = r.beat(t); members == [3]uint64{id, id, id} {
					count++
				}
			}
			counts = append(counts, count)
		}
		if slices.Min(counts) >= wanted {
			return nil
		}
		_, err := groups[0][0].Compact(clustertest.Context(t), revision) // which brings the watches' checkpoints forward
		must(t, err)
		return fmt.Errorf("it has %v of them", counts)
	}))
}

func TestClientsSpreadOntoANodeThatIsAdded(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 2})
	direct, proxied := newRoamers(t, c, 40, client.Options{Discover: true}) // none of 40 moves once in ten million runs
	added, err := c.AddNode()
	must(t, err)
	awaitRoamers(t, added, 1, direct, proxied)
	for _, n := range c.Nodes() {
		if status, err := direct[0].Status(clustertest.Context(t), n.ClientAddress); err != nil || status.Header.MemberId != etcdapi.MemberID(n.Name) {
			t.Errorf("a call about %s got %v, %v", n, status, err)
		}
	}
}

func TestClientsKeepToTheirZoneLeaveItWithItsNodeAndComeBack(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Zones: []string{"a", "b", "c"}})
	direct, proxied := newRoamers(t, c, 6, client.Options{Zone: "b"})
	own := c.Nodes()[1]
	awaitRoamers(t, own, 6, direct, proxied)
	own.Kill()
	for _, r := range slices.Concat(direct, proxied) {
		r.beat(t)
	}
	must(t, own.Start())
	awaitRoamers(t, own, 6, direct, proxied)
}

func TestAWatchOutlivesAMoveToANodeThatHasNoRoomForIt(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 2, Zones: []string{"a", "b"}})
	direct, proxied := newRoamers(t, c, 6, client.Options{Zone: "c", Discover: true})
	full, err := c.AddNode("--zone", "c", "--max-watches", "4")
	must(t, err)
	refused := regexp.MustCompile(`limit_refusals_total\{.*max-watches"\} [1-9]`)
	must(t, cluster.Await(clustertest.Context(t), "a watch to be refused there", func(ctx context.Context) error {
		metrics, _ := full.Get(ctx, "/metrics")
		var revision int64
		for _, r := range slices.Concat(direct, proxied) {
			revision, _ = r.beat(t)
		}
		if refused.Match(metrics) {
			return nil
		}
		_, err := direct[0].Compact(clustertest.Context(t), revision)
		must(t, err)
		return fmt.Errorf("none has been, by revision %d", revision)
	}))
}
