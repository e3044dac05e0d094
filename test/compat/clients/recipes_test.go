package clients

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

func session(t *testing.T, endpoints ...string) *concurrency.Session {
	s, err := concurrency.NewSession(clustertest.Client(t, endpoints...), concurrency.WithTTL(10))
	require.NoError(t, err)
	return s
}

func TestMutexAdmitsOneHolderAtATime(t *testing.T) {
	t.Parallel()
	const contenders, turns = 6, 25
	endpoints, ctx := target.Start(t).Endpoints(), clustertest.Context(t)
	var group errgroup.Group
	var holders atomic.Int32
	for i := range contenders {
		s := session(t, endpoints[i%len(endpoints)])
		mutex := concurrency.NewMutex(s, "/mutex")
		group.Go(func() error {
			for range turns {
				if err := mutex.Lock(ctx); err != nil {
					return err
				}
				n := holders.Add(1)
				write, err := s.Client().Txn(ctx).If(mutex.IsOwner()).Then(clientv3.OpPut("/guarded", "")).Commit()
				if holders.Add(-1); err != nil || n != 1 || !write.Succeeded {
					return fmt.Errorf("with %d holders, a guarded write gave %v, %v", n, write, err)
				}
				if err := mutex.Unlock(ctx); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestElectionOutlastsAFailoverAndEndsWithItsWinnersSession(t *testing.T) {
	t.Parallel()
	cluster, ctx := target.Start(t), clustertest.Context(t)
	firstSession := session(t, cluster.Endpoints()...)
	first := concurrency.NewElection(firstSession, "/election")
	second := concurrency.NewElection(session(t, cluster.Endpoints()...), "/election")
	require.NoError(t, first.Campaign(ctx, "first"))
	elected := make(chan error, 1)
	go func() { elected <- second.Campaign(ctx, "second") }()
	leaders := second.Observe(ctx)
	next := func() string {
		leader, ok := <-leaders
		require.True(t, ok, "the observer gave up")
		return string(leader.Kvs[0].Value)
	}
	require.Equal(t, "first", next())
	require.Eventually(t, func() bool {
		candidates, err := firstSession.Client().Get(ctx, "/election/", clientv3.WithPrefix())
		return err == nil && candidates.Count == 2
	}, clustertest.Patience, 10*time.Millisecond)

	cluster.Restart(cluster.KillLeader())
	require.NoError(t, first.Proclaim(ctx, "still first"))
	require.Equal(t, "still first", next())
	require.Empty(t, elected)

	firstSession.Orphan() // as if its process had died
	require.NoError(t, <-elected)
	require.Equal(t, "second", next())
}

func TestSTMTransfersKeepTheTotal(t *testing.T) {
	t.Parallel()
	const accounts, tellers, transfers = 5, 6, 50
	endpoints := target.Start(t).Endpoints()
	balance := func(s concurrency.STM, account int) int {
		n, _ := strconv.Atoi(s.Get(fmt.Sprint("/account/", account))) // 0 until first written
		return n
	}
	transfer := func(s concurrency.STM) error {
		from := rand.N(accounts)
		for account, change := range map[int]int{from: -1, (from + 1) % accounts: +1} {
			s.Put(fmt.Sprint("/account/", account), strconv.Itoa(balance(s, account)+change))
		}
		return nil
	}
	audit := func(s concurrency.STM) error {
		total := 0
		for account := range accounts {
			total += balance(s, account)
		}
		if total != 0 {
			return fmt.Errorf("the accounts add up to %d", total)
		}
		return nil
	}
	group, ctx := errgroup.WithContext(clustertest.Context(t))
	for i := range tellers {
		client := clustertest.Client(t, endpoints[i%len(endpoints)])
		group.Go(func() (err error) {
			for n := 0; n < transfers && err == nil; n++ {
				err = atomically(ctx, client, transfer, audit)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
}

func atomically(ctx context.Context, client *clientv3.Client, steps ...func(concurrency.STM) error) error {
	for _, step := range steps {
		if _, err := concurrency.NewSTM(client, step, concurrency.WithAbortContext(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func TestTheServersLockAdmitsOneHolderAtATimeThroughFailovers(t *testing.T) {
	t.Parallel()
	cluster, ctx := target.StartCairn(t), clustertest.Context(t)
	var (
		group          errgroup.Group
		holders, turns atomic.Int32
		done           atomic.Bool
	)
	for range 6 {
		s := session(t, cluster.Endpoints()...)
		locks := v3lockpb.NewLockClient(s.Client().ActiveConnection())
		group.Go(func() error {
			for !done.Load() && ctx.Err() == nil {
				// Giving up and trying again at once races with the first call's withdrawal.
				impatient, cancel := context.WithTimeout(ctx, rand.N(40*time.Millisecond))
				held, err := locks.Lock(impatient, &v3lockpb.LockRequest{Name: []byte("/lock"), Lease: int64(s.Lease())})
				if cancel(); err != nil {
					continue
				}
				n := holders.Add(1)
				first, err := s.Client().Get(ctx, "/lock/", clientv3.WithFirstCreate()...)
				if holders.Add(-1); n != 1 || err == nil && (len(first.Kvs) == 0 || !bytes.Equal(first.Kvs[0].Key, held.Key)) {
					return fmt.Errorf("%s is one of %d holders, and the queue begins with %v", held.Key, n, first)
				}
				turns.Add(1)
				// Unlock could land late, on the key of this lease's next turn.
				for err == nil {
					ours := clientv3.Compare(clientv3.ModRevision(string(held.Key)), "=", first.Kvs[0].ModRevision)
					if _, err := s.Client().Txn(ctx).If(ours).Then(clientv3.OpDelete(string(held.Key))).Commit(); err == nil || ctx.Err() != nil {
						break
					}
				}
			}
			return s.Close()
		})
	}
	for range 3 {
		for goal := turns.Load() + 50; turns.Load() < goal && wait.Sleep(ctx, time.Millisecond) == nil; {
		}
		cluster.Restart(cluster.KillLeader())
	}
	done.Store(true)
	require.NoError(t, group.Wait())
}
