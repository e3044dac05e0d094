package faults

import (
	"context"
	"errors"
	"sync"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// Writers that always wait fill the backlog again as soon as a flush makes room.
func TestAKeyLeaseExpiresWhileWritesOutrunTheBucket(t *testing.T) {
	const writers, ttlSeconds = 16, 8
	b := beginBulk(t, cluster.Config{Nodes: 3, Flags: []string{"--backlog-bytes", "2MiB"}})
	b.awaitAllVote()
	client := clustertest.Client(t, b.leader().ClientAddress)
	lease, err := client.Grant(b.patience(), ttlSeconds)
	b.must(err)
	put, err := client.Put(b.patience(), "/lock", "held", clientv3.WithLease(lease.ID))
	b.must(err)
	b.setBucket(func(s *emulator.Settings) { s.BytesPerSecond = 500_000 })

	writing, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for range writers {
		running.Go(func() {
			for writing.Err() == nil {
				_ = b.putOnce(writing, client) // many wait until they time out
			}
		})
	}
	changes := <-client.Watch(b.patience(), "/lock", clientv3.WithRev(put.Header.Revision+1))
	stop()
	running.Wait()
	b.setBucket(func(*emulator.Settings) {})
	if len(changes.Events) != 1 || changes.Events[0].Type != clientv3.EventTypeDelete {
		t.Fatalf("the lease has not expired: the watch of its key gave %v, %v", changes.Events, changes.Err())
	}
}

// The follower's link from the leader needs ten minutes for the writes. It has heard
// neither of the leases nor of their keys, so only the leader can say who may renew them.
func TestAFollowerThatIsFarBehindRenewsKeyLeases(t *testing.T) {
	const ttlSeconds, linkRate = 600, 20_000
	b := beginBulk(t, cluster.Config{Nodes: 3, Proxies: true, Flags: []string{"--leader-timeout", "10s"}})
	b.awaitAllVote()
	ctx, leader, follower := b.patience(), b.leader(), b.follower()
	near, far := clustertest.Client(t, leader.ClientAddress), clustertest.Client(t, follower.ClientAddress)
	b.must(errors.Join(
		errorOf(near.UserAdd(ctx, "root", "secret")), errorOf(near.UserGrantRole(ctx, "root", "root")),
		errorOf(near.UserAdd(ctx, "m7", "secret")), errorOf(near.RoleAdd(ctx, "m7")), errorOf(near.UserGrantRole(ctx, "m7", "m7")),
		errorOf(near.RoleGrantPermission(ctx, "m7", "/m7/", "/m70", clientv3.PermissionType(clientv3.PermReadWrite))),
		errorOf(near.AuthEnable(ctx))))
	signIn := func(user string) context.Context {
		signedIn, err := far.Authenticate(ctx, user, "secret")
		b.must(err)
		return metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, signedIn.Token)
	}
	root, m7 := signIn("root"), signIn("m7")
	b.must(errorOf(far.Get(m7, "/m7/lock")))

	b.cluster.LimitLink(leader, follower, linkRate)
	defer b.cluster.LimitLink(leader, follower, 0)
	for range 600 * linkRate / bulkValueBytes {
		b.must(b.putOnce(root, near))
	}
	hold := func(key string) clientv3.LeaseID {
		lease, err := near.Grant(root, ttlSeconds)
		b.must(err)
		b.must(errorOf(near.Put(root, key, "", clientv3.WithLease(lease.ID))))
		return lease.ID
	}
	own, others := hold("/m7/lock"), hold("/m8/lock")
	if renewed, err := far.KeepAliveOnce(m7, own); err != nil || renewed.TTL != ttlSeconds {
		t.Fatalf("renewing gave %v, %v", renewed, err)
	}
	if err := errorOf(far.KeepAliveOnce(m7, others)); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Errorf("renewing another user's lease gave %v", err)
	}
	b.must(errorOf(near.Revoke(root, own)))
	if err := errorOf(far.KeepAliveOnce(m7, own)); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		t.Errorf("renewing a revoked lease gave %v", err)
	}
	if got, err := far.Get(m7, "/m7/", clientv3.WithPrefix(), clientv3.WithSerializable()); err != nil || got.Header.Revision >= b.revision {
		t.Errorf("the follower is not behind: %v, %v", got, err)
	}
}

func errorOf[T any](_ T, err error) error { return err }
