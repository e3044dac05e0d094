package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/known"
)

// A client that was left with the leader's address alone would be stranded by its death.
func TestAStockClientThatSyncsKeepsTheVotersThatAreDown(t *testing.T) {
	known.Bug(t, "F14", `the endpoints are \[[^ ]+\]`)
	t.Parallel()
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 3}), clustertest.Context(t)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	leader, err := c.Leader(ctx)
	check(err)
	for _, n := range c.Others(leader) {
		check(n.Stop(ctx))
	}
	check(cluster.Await(ctx, "the leader to go on alone", func(ctx context.Context) error {
		h, err := c.Head(ctx)
		if err == nil && len(h.Voters) > 1 {
			err = fmt.Errorf("the voters are %v", h.Voters)
		}
		return err
	}))
	client := clustertest.Client(t, leader.ClientAddress)
	_, err = client.Put(ctx, "key", "")
	check(err)
	if check(client.Sync(ctx)); len(client.Endpoints()) != 3 {
		t.Error("the endpoints are", client.Endpoints())
	}
}

// Its address may go to another cluster, which a stock client would then take for its own.
func TestAVoterThatWasStoppedLeavesTheMemberList(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 3}), clustertest.Context(t)
	leader, err := c.Leader(ctx)
	if err == nil {
		err = c.Others(leader)[0].Stop(ctx)
	}
	if err != nil {
		t.Fatal(err)
	}
	client := clustertest.Client(t, leader.ClientAddress)
	if err := cluster.Await(ctx, "the list to shrink", func(ctx context.Context) error {
		client.SetEndpoints(leader.ClientAddress)
		err := client.Sync(ctx)
		if err == nil && len(client.Endpoints()) != 2 {
			err = fmt.Errorf("the endpoints are %v", client.Endpoints())
		}
		return err
	}); err != nil {
		t.Error(err)
	}
}

// A sync leaves out learners, even the one that answered it.
func TestAClientThatSyncedAtALearnerTurnsBackToIt(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 2, Replicas: 1, Flags: []string{"--lease", "3s"}}), clustertest.Context(t)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	leader, err := c.Leader(ctx)
	check(err)
	learner := c.Others(leader)[0].ClientAddress
	ours, err := client.New(clientv3.Config{Endpoints: []string{learner}, Logger: zap.NewNop()})
	check(err)
	defer ours.Close()
	check(ours.Sync(ctx))
	leader.Kill()
	stock := clustertest.Client(t, learner)
	check(cluster.Await(ctx, "the learner to take over", func(ctx context.Context) error {
		_, err := stock.Put(ctx, "key", "")
		return err
	}))
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if _, err := ours.Put(ctx, "key", ""); err != nil {
		t.Error("it is stranded at", ours.Endpoints(), err)
	}
}
