package e2e

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestAnObserverOfAnEmptyElectionThatMovesInAnOutageHearsOfItsWinner(t *testing.T) {
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{"--memory-bytes", "512MiB"}})
	leader, err := c.Leader(ctx)
	must(t, err)
	session, followers := clustertest.Client(t, leader.ClientAddress), c.Others(leader)
	must(t, errorOf(session.Put(ctx, "key", "")))
	proxy, err := c.AddClientProxy(ctx, []string{followers[0].ClientAddress, followers[1].ClientAddress})
	must(t, err)
	var observers errgroup.Group
	for range 24 { // so that each follower has some
		observer, err := v3electionpb.NewElectionClient(dialPlain(t, proxy.ClientAddress)).Observe(ctx, &v3electionpb.LeaderRequest{Name: []byte("post")})
		must(t, err)
		observers.Go(func() error { return errorOf(observer.Recv()) })
	}
	for i := range 1500 { // more keys come and go than the index in memory holds
		var puts []clientv3.Op
		for range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("churn/%x", randomText(200)), ""))
		}
		must(t, errorOf(session.Txn(ctx).Then(puts...).Commit()))
		if i%10 == 9 {
			must(t, errorOf(session.Delete(ctx, "churn/", clientv3.WithPrefix())))
		}
	}
	time.Sleep(4 * time.Second) // for the nodes to leave that history to the bucket
	leader, err = c.Leader(ctx) // the lead may have moved in all that time
	must(t, err)
	victim := followers[0]
	if victim == leader {
		victim = followers[1]
	}
	must(t, c.Emulator().Set(ctx, emulator.Settings{Outage: emulator.OutageErrors}))
	victim.Kill()
	time.Sleep(3 * time.Second) // for its observers to move
	must(t, errorOf(session.Put(ctx, "post/winner", "")))

	outage := time.AfterFunc(15*time.Second, func() { _ = c.Emulator().Set(ctx, emulator.Settings{}) })
	err = observers.Wait()
	inTime := outage.Stop()
	if must(t, err); !inTime {
		t.Error("some observers heard of the winner only once the bucket was back")
	}
}
