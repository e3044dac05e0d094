package faults

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// A leader turns away the writes in its line that have less than a tenth of their time left. A crowd keeps
// the line from emptying, and stalls too short for a takeover age it on any machine.
func TestWritesThatAnOverloadedLeaderTurnsAwayNeverApplyThoughItDies(t *testing.T) {
	const stall = 1600 * time.Millisecond
	tr := begin(t, setup{flags: []string{"--leader-timeout", "3s"}})
	disperse := tr.crowd()
	for range 3 {
		leader, before := tr.leader(), tr.turnedAway()
		stalls := 0
		tr.must(cluster.Await(tr.patience(), "a write to be turned away", func(context.Context) error {
			if tr.turnedAway() > before {
				return nil
			}
			for _, address := range tr.cluster.Endpoints() {
				tr.load.Burst(address)
				tr.load.BurstUntil(address, time.Now().Add(stall*11/10))
			}
			time.Sleep(5 * time.Millisecond) // for some of those to get in line
			leader.Pause()
			stalls++
			time.Sleep(stall)
			leader.Resume()
			time.Sleep(stall / 4)
			return errors.New("none has been")
		}))
		t.Logf("%s turned a write away after %d stalls", leader, stalls)
		leader.Kill()
		tr.awaitSuccessor(leader)
		tr.mend()
		tr.awaitAllVote()
	}
	disperse()
	tr.end()
}

// turnedAway returns how many of the leaders' refusals have reached the nodes that their clients asked.
func (tr *trial) turnedAway() (writes int) {
	for _, n := range tr.cluster.Nodes() {
		tr.must(cluster.Await(tr.patience(), "the metrics", func(ctx context.Context) error {
			metrics, err := n.Get(ctx, "/metrics")
			found := regexp.MustCompile(`(?m)^cairn_queue_dropped_total\{reason="leader"\} (.*)`).FindSubmatch(metrics)
			if found == nil {
				return errors.Join(err, errors.New("they lack that count"))
			}
			count, err := strconv.ParseFloat(string(found[1]), 64)
			writes += int(count)
			return err
		}))
	}
	return writes
}

// crowd keeps each node sending the leader transactions that are slow to decide.
// They write nothing, and so need not be on the record.
//
// Each walks tens of thousands of keys, so that deciding it takes far longer than
// sending it. Otherwise, on a few cores, the leader outruns the callers and its line is empty.
func (tr *trial) crowd() (disperse func()) {
	const callersEach = 100
	holds := clientv3.Compare(clientv3.Version("/"), ">", 0).WithPrefix()
	fails := clientv3.Compare(clientv3.Version("never"), ">", 0)
	ctx, cancel := context.WithCancel(tr.Context())
	compares := append(slices.Repeat([]clientv3.Cmp{holds}, sized(120, 2)), fails)
	var callers sync.WaitGroup
	for _, address := range tr.cluster.Endpoints() {
		client := clustertest.Client(tr.T, address)
		for range callersEach {
			callers.Go(func() {
				for ctx.Err() == nil {
					_, _ = client.Txn(ctx).If(compares...).Then(clientv3.OpPut("never", "")).Commit()
				}
			})
		}
	}
	disperse = func() {
		cancel()
		callers.Wait()
	}
	tr.Cleanup(disperse)
	return disperse
}
