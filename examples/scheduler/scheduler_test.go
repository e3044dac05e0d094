package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestEachTaskRunsOnceThoughSchedulersRaceAndMachinesAndLeadersDie(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Nodes: 3})
	client := clustertest.Client(t, c.Endpoints()...)
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(clustertest.Context(t))
	defer cancel()

	var mu sync.Mutex // guards tasksOn
	tasksOn := map[string][]string{}
	startMachine := func(ctx context.Context, machine string) {
		running.Go(func() {
			_ = serve(ctx, client, machine, func(tasks []string) {
				mu.Lock()
				defer mu.Unlock()
				tasksOn[machine] = tasks
			})
		})
	}
	var submitted []string
	submit := func() {
		for range 20 {
			task := fmt.Sprintf("task%02d", len(submitted))
			if _, err := client.Put(ctx, pendingPrefix+task, ""); err != nil {
				t.Fatal(err)
			}
			submitted = append(submitted, task)
		}
	}
	awaitAllOn := func(machines ...string) {
		err := cluster.Await(ctx, fmt.Sprint("every task to run once on ", machines), func(context.Context) error {
			mu.Lock()
			defer mu.Unlock()
			var tasks []string
			for _, machine := range machines {
				tasks = append(tasks, tasksOn[machine]...)
			}
			if slices.Sort(tasks); !slices.Equal(tasks, submitted) {
				return fmt.Errorf("running: %v", tasksOn)
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}

	for range 3 {
		running.Go(func() { _ = schedule(ctx, client) })
	}
	doomed, powerOff := context.WithCancel(ctx)
	startMachine(doomed, "ash")
	submit()
	awaitAllOn("ash")

	startMachine(ctx, "birch")
	startMachine(ctx, "cedar")
	submit()
	awaitAllOn("ash", "birch", "cedar")

	powerOff()
	leader, err := c.Leader(ctx)
	if err != nil {
		t.Fatal(err)
	}
	leader.Kill()
	awaitAllOn("birch", "cedar")
}

type countingKV struct {
	clientv3.KV
	transactions atomic.Int64
}

func (kv *countingKV) Txn(ctx context.Context) clientv3.Txn {
	kv.transactions.Add(1)
	return kv.KV.Txn(ctx)
}

// A singleWatcher hands over one revision at a time, as a node may.
type singleWatcher struct{ clientv3.Watcher }

func (w singleWatcher) Watch(ctx context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	single := make(chan clientv3.WatchResponse)
	go func() {
		defer close(single)
		for response := range w.Watcher.Watch(ctx, key, options...) {
			for events := response.Events; len(events) > 0; events = events[len(response.Events):] {
				n := 1
				for n < len(events) && events[n].Kv.ModRevision == events[0].Kv.ModRevision {
					n++
				}
				response.Events = events[:n]
				select {
				case single <- response:
				case <-ctx.Done():
					return
				}
			}
		}
	}()
	return single
}

func TestABurstOfTasksTakesAFewTransactionsForEach(t *testing.T) {
	const tasks = 50
	c := clustertest.Start(t, cluster.Config{Nodes: 3})
	client := clustertest.Client(t, c.Endpoints()...)
	kv := &countingKV{KV: client.KV}
	client.KV, client.Watcher = kv, singleWatcher{client.Watcher}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(clustertest.Context(t))
	defer cancel()
	put := func(key string) {
		if _, err := client.Put(ctx, key, ""); err != nil {
			t.Fatal(err)
		}
	}
	awaitAllBound := func() {
		err := cluster.Await(ctx, "every task to be bound", func(ctx context.Context) error {
			pending, err := client.Get(ctx, pendingPrefix, clientv3.WithPrefix())
			if err == nil && pending.Count > 0 {
				err = fmt.Errorf("%d are pending", pending.Count)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}

	put(machinesPrefix + "ash")
	for task := range tasks {
		put(fmt.Sprint(pendingPrefix, task))
	}
	running.Go(func() { _ = schedule(ctx, client) })
	awaitAllBound()
	put(pendingPrefix + "last")
	awaitAllBound()
	if n := kv.transactions.Load(); n > 3*tasks {
		t.Errorf("%d tasks took %d transactions", tasks, n)
	}
}

func TestAMachineWithASlashInItsNameIsRefused(t *testing.T) {
	if err := serve(t.Context(), nil, "rack1/m1", nil); err == nil {
		t.Error("it was offered")
	}
}

func TestTasksAreBoundThoughTheSchedulersNodeHangs(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 3})
	hung := c.Nodes()[0]
	client, err := connect([]string{hung.ClientAddress})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(clustertest.Context(t))
	defer cancel()
	operator := clustertest.Client(t, c.Others(hung)[0].ClientAddress)
	bind := func(task string) {
		isNew := []clientv3.Cmp{clientv3.Compare(clientv3.Version(pendingPrefix+task), "=", 0)}
		submit := []clientv3.Op{clientv3.OpPut(machinesPrefix+"ash", ""), clientv3.OpPut(pendingPrefix+task, "")}
		err := cluster.Await(ctx, task+" to be bound", func(ctx context.Context) error {
			bound, err := operator.Txn(ctx).If(clientv3.Compare(clientv3.Version(boundPrefix+"ash/"+task), ">", 0)).
				Else(clientv3.OpTxn(isNew, submit, nil)).Commit()
			if err == nil && !bound.Succeeded {
				err = errors.New("it is pending")
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	running.Go(func() { _ = schedule(ctx, client) })
	bind("first")
	client.SetEndpoints(c.Endpoints()...) // its watch stays where it is
	hung.Pause()
	bind("second")
}
