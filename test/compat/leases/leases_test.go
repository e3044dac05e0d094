// Package leases checks when key leases expire: at a fleet's scale, and while
// leaders come and go.
package leases

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

const (
	machines = 12_000
	fleetTTL = 20 * time.Second
)

// The test judges order, not speed: other writes must get revisions in among
// the expiries. With -v it also prints how long they took.
func TestWritesGoOnWhileAFleetsLeasesAreRenewedAndAllExpire(t *testing.T) {
	endpoints, ctx := target.Start(t).Endpoints(), clustertest.Context(t)
	client := clustertest.Client(t, endpoints...)
	deletions := client.Watch(ctx, "/machine/", clientv3.WithPrefix(), clientv3.WithFilterPut(), clientv3.WithRev(1))
	idle := startWriter(ctx, t, client)
	require.Eventually(t, func() bool { return idle.count() >= 100 }, clustertest.Patience, 10*time.Millisecond)
	idle.stop("with no leases")

	var group errgroup.Group
	group.SetLimit(256)
	for id := range int64(machines) {
		group.Go(func() error {
			grant := &pb.LeaseGrantRequest{ID: id + 1, TTL: int64(fleetTTL.Seconds())}
			if _, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseGrant(ctx, grant); err != nil {
				return err
			}
			_, err := client.Put(ctx, fmt.Sprint("/machine/", id), "", clientv3.WithLease(clientv3.LeaseID(grant.ID)))
			return err
		})
	}
	require.NoError(t, group.Wait())

	// Renew every few seconds until only renewals can have kept the leases alive.
	renewing, granted := startWriter(ctx, t, client), time.Now()
	var lastRenewal time.Time
	for every := time.Tick(3 * time.Second); lastRenewal.Sub(granted) < fleetTTL; <-every {
		lastRenewal = time.Now()
		renewAll(ctx, t, client)
		t.Logf("renewed %d leases in %v", machines, time.Since(lastRenewal).Round(time.Millisecond))
	}
	renewing.stop("during renewals")

	time.Sleep(time.Until(lastRenewal.Add(fleetTTL - time.Second)))
	require.Empty(t, deletions, "a lease expired early")
	expiring := startWriter(ctx, t, client)
	var expired []*mvccpb.KeyValue
	for len(expired) < machines {
		response, ok := <-deletions
		require.True(t, ok, "only %d leases expired", len(expired))
		require.GreaterOrEqual(t, time.Since(lastRenewal), fleetTTL, "a lease expired early")
		for _, event := range response.Events {
			expired = append(expired, event.Kv)
		}
	}
	t.Logf("the last lease expired %v after its TTL", (time.Since(lastRenewal) - fleetTTL).Round(time.Millisecond))
	expiring.stop("during the expiries")
	require.Len(t, expired, machines)
	// Each expiry takes one revision, so the rest of the span are other writes.
	between := expired[machines-1].ModRevision - expired[0].ModRevision + 1 - machines
	t.Logf("%d writes came between the first expiry and the last", between)
	require.Positive(t, between)
}

// renewAll renews every lease once, over streams that are spread across the nodes.
func renewAll(ctx context.Context, t *testing.T, client *clientv3.Client) {
	const streams = 120
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group errgroup.Group
	for first := range int64(streams) {
		stream, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(ctx)
		require.NoError(t, err)
		for id := first + 1; id <= machines; id += streams {
			require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: id}))
		}
		group.Go(func() error {
			for id := first + 1; id <= machines; id += streams {
				if renewal, err := stream.Recv(); err != nil || renewal.ID != id || renewal.TTL != int64(fleetTTL.Seconds()) {
					return fmt.Errorf("renewing lease %d gave %v, %v", id, renewal, err)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

// A writer puts one key again and again. Every put must succeed.
type writer struct {
	t       *testing.T
	running sync.WaitGroup
	quit    chan struct{}

	mu        sync.Mutex // guards latencies
	latencies []time.Duration
}

func startWriter(ctx context.Context, t *testing.T, client *clientv3.Client) *writer {
	w := &writer{t: t, quit: make(chan struct{})}
	t.Cleanup(w.running.Wait)
	w.running.Go(func() {
		for every := time.Tick(2 * time.Millisecond); ; {
			start := time.Now()
			if _, err := client.Put(ctx, "/other", ""); ctx.Err() != nil || !assert.NoError(t, err) {
				return
			}
			w.mu.Lock()
			w.latencies = append(w.latencies, time.Since(start))
			w.mu.Unlock()
			select {
			case <-w.quit:
				return
			case <-every:
			}
		}
	})
	return w
}

func (w *writer) count() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.latencies)
}

func (w *writer) stop(when string) {
	close(w.quit)
	w.running.Wait()
	require.NotEmpty(w.t, w.latencies)
	slices.Sort(w.latencies)
	at := func(percent int) time.Duration {
		return w.latencies[(len(w.latencies)-1)*percent/100].Round(10 * time.Microsecond)
	}
	w.t.Logf("%d puts %s: p50 %v, p99 %v, longest %v", len(w.latencies), when, at(50), at(99), at(100))
}
