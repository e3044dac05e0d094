package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/known"
)

// Each of three nodes has one core to itself, and they are offered far more writes than they can take, with five watchers for each.
// It needs six quiet cores, since a leader that other programs starve is rightly replaced. See journal/1110-no-collapse-after-a-stall.md.
func TestAnOverloadedLeaderWithOneCoreKeepsItsLease(t *testing.T) {
	known.SlowBug(t, "one-core", "the overloaded leader was replaced")
	const connections, callersEach, overload = 3000, 6, 30 * time.Second
	var rest unix.CPUSet
	must(t, unix.SchedGetaffinity(0, &rest))
	if rest.Count() < 6 {
		t.Fatal("it needs six cores")
	}
	all := rest
	defer pin(t, os.Getpid(), &all)
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Env: []string{"GOMAXPROCS=1"}, Flags: []string{"--memory-bytes", "2GiB"}})
	for i, nodes := 0, c.Nodes(); len(nodes) > 0; i++ {
		if rest.IsSet(i) {
			var core unix.CPUSet
			core.Set(i)
			rest.Clear(i)
			pin(t, nodes[0].PID(), &core)
			nodes = nodes[1:]
		}
	}
	pin(t, c.EmulatorPID(), &rest)
	pin(t, os.Getpid(), &rest)
	var clients []*clientv3.Client
	for i := range connections {
		clients = append(clients, clustertest.Client(t, c.Endpoints()[i%3]))
	}
	before, err := c.Head(clustertest.Context(t))
	must(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), overload)
	defer cancel()
	var callers sync.WaitGroup
	var confirmed atomic.Int64
	value := strings.Repeat("v", 4<<10)
	for i, client := range clients {
		callers.Go(func() {
			for range client.Watch(ctx, fmt.Sprint(i%(connections/5), "/"), clientv3.WithPrefix(), clientv3.WithPrevKV()) {
			}
		})
		for range callersEach {
			callers.Go(func() {
				for ctx.Err() == nil {
					key := fmt.Sprint(rand.N(connections/5), "/", rand.N(30))
					attempt, cancel := context.WithTimeout(ctx, 2*time.Second)
					if _, err := client.Put(attempt, key, value); err == nil {
						confirmed.Add(1)
					}
					cancel()
				}
			})
		}
	}
	callers.Wait()

	after, err := c.Head(clustertest.Context(t))
	must(t, err)
	t.Logf("%d writes were confirmed in %v", confirmed.Load(), overload)
	if after.Epoch != before.Epoch {
		t.Errorf("the overloaded leader was replaced: the epoch went from %d to %d", before.Epoch, after.Epoch)
	}
}
