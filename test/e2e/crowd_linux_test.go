package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/known"
)

// pin keeps every thread of a process to some cores.
func pin(t *testing.T, pid int, cores *unix.CPUSet) {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	must(t, err)
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.SchedSetaffinity(id, cores) // it may have ended
	}
}

// crowdACore keeps so many threads busy on one core until ctx ends, and returns that.
func crowdACore(ctx context.Context, t *testing.T, tasks *sync.WaitGroup, threads int) *unix.CPUSet {
	var allowed, core unix.CPUSet
	must(t, unix.SchedGetaffinity(0, &allowed))
	for i := 0; core.Count() == 0; i++ {
		if allowed.IsSet(i) {
			core.Set(i)
		}
	}
	for range threads {
		tasks.Go(func() {
			runtime.LockOSThread() // and so the thread ends with it
			for err := unix.SchedSetaffinity(0, &core); err == nil; err = ctx.Err() {
			}
		})
	}
	return &core
}

// Three nodes share one core with four busy threads. They carry a crowd of stock clients through
// the leader's death, and must do as well with package client. Each client takes three descriptors.
func TestACrowdOfClientsRecoversFromTheLeadersDeath(t *testing.T) {
	known.SlowBug(t, "X6", "it has not recovered")
	const crowd, every, window = 6000, 4 * time.Second, 8 * time.Second
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Env: []string{"GOMAXPROCS=1"}, Flags: []string{"--memory-bytes", "2GiB", "--leader-timeout", "1s"}})
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	var written, dialed atomic.Int64
	dialer := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		dialed.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})
	for i := range crowd {
		options := []grpc.DialOption{dialer, grpc.WithReadBufferSize(2048), grpc.WithWriteBufferSize(2048)}
		machine, err := client.New(clientv3.Config{Endpoints: c.Endpoints(), DialOptions: options, Logger: zap.NewNop()})
		must(t, err)
		tasks.Go(func() {
			defer machine.Close()
			key := fmt.Sprint("machine/", i)
			events := machine.Watch(ctx, key)
			for due := time.After(rand.N(every)); ctx.Err() == nil; {
				select {
				case <-events:
				case <-due:
					due = time.After(every)
					if _, err := machine.Put(ctx, key, "alive"); err == nil {
						written.Add(1)
					}
				}
			}
		})
		time.Sleep(2 * time.Millisecond)
	}

	core := crowdACore(ctx, t, &tasks, 4)
	for _, n := range c.Nodes() {
		pin(t, n.PID(), core)
	}
	measure := func(when string) (writes int64) {
		written.Store(0)
		dialed.Store(0)
		time.Sleep(window)
		t.Logf("%s: %d writes and %d new connections in %v", when, written.Load(), dialed.Load(), window)
		return written.Load()
	}
	leader, err := c.Leader(ctx)
	must(t, err)
	measure("before")
	leader.Kill()
	time.Sleep(4 * time.Second)
	must(t, leader.Start())
	pin(t, leader.PID(), core)
	// The stock client is back at its rate within one window.
	for i := range 6 {
		if writes := measure(fmt.Sprint(time.Duration(i)*window, " after")); i >= 1 && writes < int64(crowd*window/every)*3/4 {
			t.Error("it has not recovered")
		}
	}
}
