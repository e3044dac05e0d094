package faults

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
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

// A toldTTL is what a holder was last told of its lease.
type toldTTL struct {
	lease   clientv3.LeaseID
	seconds int64
	at      time.Time // no later than when the node sent it
}

// No TTL is shortened before its request has waited this long.
const shortenedAfter = 2 * time.Second

// Without voters a takeover outlasts most leases, and their clock stands still for it. So that time is
// not counted here: each lease must have left what it was told, less the time for which some node led.
func TestAShortenedTTLHoldsThoughItsLeaderFailsJustAfterwards(t *testing.T) {
	if !*full {
		t.Skip("it waits for leases to expire, for over a minute each time: give -full")
	}
	for _, fault := range []string{"killed", "paused", "cut off"} {
		t.Run(fault, func(t *testing.T) {
			const renewedTTL, grantedTTL, slowGrantTakes = 40, 20, 4 * time.Second
			b := beginBulk(t, cluster.Config{Nodes: 3, Replicas: 1, Proxies: true})
			putsTake := func(d time.Duration, nodes ...*cluster.Node) {
				b.setBucket(func(s *emulator.Settings) { *s = emulator.Settings{PutLatency: emulator.Exactly(d)} }, nodes...)
			}
			leader, follower := b.leader(), b.follower()
			asked, survivor := clustertest.Client(t, leader.ClientAddress), clustertest.Client(t, follower.ClientAddress)
			if fault == "cut off" {
				asked = survivor
			}
			renewed, err := asked.Grant(b.patience(), renewedTTL)
			b.must(err)

			// Twenty seconds without a renewal make that lease idle, so its next needs a commit.
			time.Sleep(20 * time.Second)
			putsTake(2700 * time.Millisecond)
			b.must(errorOf(asked.Put(b.patience(), "/slow", "")))
			sent := time.Now()
			granted, err := asked.Grant(b.patience(), grantedTTL)
			b.must(err)

			putsTake(time.Hour, leader)
			if fault == "killed" {
				b.cluster.Isolate(leader) // so that no log keeps the next renewal
			}
			told := []toldTTL{{granted.ID, granted.TTL, sent.Add(slowGrantTakes)}, b.firstAnswer(asked, renewed.ID)}
			sent = time.Now()
			unlogged, err := asked.KeepAliveOnce(b.patience(), granted.ID)
			b.must(err)
			told = append(told, toldTTL{granted.ID, unlogged.TTL, sent})
			if granted.TTL != grantedTTL || told[1].seconds >= renewedTTL || unlogged.TTL != grantedTTL {
				t.Fatalf("the idle lease's TTL, and no other, should be shortened: %+v", told)
			}
			switch fault {
			case "killed":
				leader.Kill()
			case "paused":
				leader.Pause()
			case "cut off":
				b.cluster.Isolate(leader)
				b.setBucket(func(s *emulator.Settings) { s.Outage = emulator.OutageSilence }, leader)
			}
			failed := time.Now()
			b.setBucket(func(*emulator.Settings) {})

			vacant, read := failed, failed // the head was still the old leader's when the last read but one began
			b.awaitHead("a successor", func(h head.Head) bool {
				if h.Holder.Name == leader.Name {
					vacant, read = read, time.Now()
				}
				return h.Holder.Name != leader.Name
			})
			b.mend()
			b.requireTTLsHold(survivor, told, vacant.Sub(failed))
		})
	}
}

// firstAnswer renews a lease again and again, without waiting, until one renewal is answered.
func (b *bulk) firstAnswer(client *clientv3.Client, lease clientv3.LeaseID) toldTTL {
	ctx, cancel := context.WithCancel(b.patience())
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	for answers := make(chan toldTTL); ; b.must(ctx.Err()) {
		asking.Go(func() {
			sent := time.Now()
			if answer, err := client.KeepAliveOnce(ctx, lease); err == nil {
				select {
				case answers <- toldTTL{lease, answer.TTL, sent.Add(shortenedAfter)}:
				case <-ctx.Done():
				}
			}
		})
		select {
		case told := <-answers:
			return told
		case <-time.After(250 * time.Millisecond):
		}
	}
}

// requireTTLsHold follows leases until they have expired. Their clock has stood still for so long.
func (b *bulk) requireTTLsHold(client *clientv3.Client, told []toldTTL, stood time.Duration) {
	b.must(cluster.Await(b.patience(), "the leases to expire", func(ctx context.Context) (alive error) {
		for _, x := range told {
			answer, err := client.TimeToLive(ctx, x.lease)
			if err != nil {
				return err
			}
			// An answer is rounded down, and is -1 for a lease that is gone.
			due := time.Duration(x.seconds)*time.Second + stood - time.Since(x.at)
			if left := time.Duration(answer.TTL+1) * time.Second; left < due {
				b.Fatalf("a lease that was told of %d s has at most %v left, and not %v", x.seconds, left, due)
			}
			if answer.TTL >= 0 {
				alive = errors.New("one is alive")
			}
		}
		return alive
	}))
}

func errorOf[T any](_ T, err error) error { return err }
