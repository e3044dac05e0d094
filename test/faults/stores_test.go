package faults

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

var oneWriteASecond = emulator.Quirks{NameInterval: emulator.Exactly(time.Second)}

func TestNodesStartServeAndFailOverOnAStoreThatTurnsWritesAway(t *testing.T) {
	parallel(t)
	for name, quirks := range map[string]emulator.Quirks{"one write a second to a name": oneWriteASecond, "409 for every race": {Conflicts: true}} {
		t.Run(name, func(t *testing.T) {
			tr := begin(t, setup{})
			tr.setBucket(func(s *emulator.Settings) { s.Quirks = quirks })
			for range sized(2, 5) {
				tr.carryOn()
				leader := tr.leader()
				leader.Kill()
				tr.awaitSuccessor(leader)
				tr.must(leader.WipeDisk())
				tr.must(leader.Start())
				tr.must(leader.AwaitReady(tr.patience()))
				tr.awaitHead("its return as a voter", func(h head.Head) bool { return len(h.Voters) == 3 && h.Tip.Epoch == h.Epoch })
				tr.awaitWrites(leader)
			}
			tr.end()
		})
	}
}

func TestOneNodeIsMadeServesAndRestartsWithOneWriteASecondToAName(t *testing.T) {
	parallel(t)
	c, ctx := clustertest.Start(t, cluster.Config{Replicas: 1, Flags: []string{"--lease", shortLease.String()}}), clustertest.Context(t)
	tr := &trial{T: t, cluster: c}
	tr.must(c.Emulator().Set(ctx, emulator.Settings{Quirks: oneWriteASecond}))
	n, err := c.AddNode()
	tr.must(err)
	tr.must(n.AwaitReady(ctx))
	client, keys := clustertest.Client(t, n.ClientAddress), []string{"a", "b", "c"}
	for _, key := range keys {
		tr.must(errorOf(client.Put(ctx, key, key)))
	}
	n.Kill()
	tr.must(n.WipeDisk())
	tr.must(n.Start())
	tr.must(n.AwaitReady(tr.patience()))
	for _, key := range keys {
		got, err := client.Get(tr.patience(), key)
		if tr.must(err); len(got.Kvs) != 1 || string(got.Kvs[0].Value) != key {
			t.Errorf("%s holds %v", key, got.Kvs)
		}
	}
}

func TestPassing404sHaltNobodyAndALostHeadStillDoes(t *testing.T) {
	tr := begin(t, setup{})
	misses := func(s *emulator.Settings) { s.FalseMissRate = 0.3 }
	halted := func(n *cluster.Node) bool { return strings.Contains(n.Log(), string(head.Missing)) }
	tr.setBucket(misses)
	tr.carryOn()
	leader := tr.leader()
	leader.Kill()
	tr.awaitSuccessor(leader)
	tr.must(leader.Start())
	tr.must(leader.AwaitReady(tr.patience()))
	tr.end()
	for _, n := range tr.cluster.Nodes() {
		if halted(n) {
			t.Errorf("%s took the head for lost", n.Name)
		}
	}

	tr.setBucket(misses)
	leader = tr.leader()
	tr.must(cluster.Await(tr.patience(), "a halt", func(context.Context) error {
		_ = os.Remove(tr.cluster.ObjectPath("head")) // again, if a put was landing just then
		if !halted(leader) {
			return errors.New("it goes on")
		}
		return nil
	}))
}
