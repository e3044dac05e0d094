package faults

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// BenchmarkSpreading prints how 300 watchers are shared among the nodes after a rolling restart, and
// after each of two learners is added. Each must get every event once. Run it with -benchtime 1x.
func BenchmarkSpreading(b *testing.B) {
	for _, route := range []string{"package", "proxy"} {
		b.Run(route, func(b *testing.B) { measureSpreading(b, route == "proxy") })
	}
}

func measureSpreading(b *testing.B, throughProxy bool) {
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	c := clustertest.Start(b, cluster.Config{Nodes: 3})
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	endpoints := c.Endpoints()
	if throughProxy {
		proxy, err := c.AddClientProxy(ctx, endpoints)
		must(err)
		endpoints = []string{proxy.ClientAddress}
	}
	connect := func() *client.Client {
		session, err := client.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
		must(err)
		b.Cleanup(func() { session.Close() })
		return session
	}

	var on [300]atomic.Uint64
	var moves atomic.Int64
	for i := range on {
		events := connect().Watch(ctx, "key", clientv3.WithCreatedNotify())
		on[i].Store((<-events).Header.MemberId)
		clients.Go(func() {
			version := int64(0)
			for response := range events {
				for _, event := range response.Events {
					if version++; event.Kv.Version != version {
						b.Errorf("version %d came in place of %d", event.Kv.Version, version)
					}
					if on[i].Swap(response.Header.MemberId) != response.Header.MemberId {
						moves.Add(1)
					}
				}
			}
			if ctx.Err() == nil {
				b.Error("a watch has ended")
			}
		})
	}
	writer := connect()
	clients.Go(func() {
		for wait.Sleep(ctx, 100*time.Millisecond) == nil {
			if _, err := writer.Put(ctx, "key", ""); err != nil && ctx.Err() == nil {
				b.Error(err)
			}
		}
	})
	report := func(after string) {
		for elapsed := time.Duration(0); elapsed <= time.Minute; elapsed += 10 * time.Second {
			shares := map[uint64]int{}
			for i := range on {
				shares[on[i].Load()]++
			}
			fmt.Printf("%v after %s, %d moves:", elapsed, after, moves.Swap(0))
			for _, n := range c.Nodes() {
				fmt.Print(" ", shares[etcdapi.MemberID(n.Name)])
			}
			fmt.Println()
			time.Sleep(10 * time.Second)
		}
	}
	for _, n := range c.Nodes() {
		must(n.Stop(ctx))
		must(n.Start())
		must(c.AwaitReady(ctx))
	}
	report("a rolling restart")
	for range 2 {
		_, err := c.AddNode()
		must(err)
		report("a learner was added")
	}
}
