package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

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
