package main

import (
	"context"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// schedule keeps every task bound to a live machine until the context ends. Any
// number of schedulers may run at once: they need no leader among them.
func schedule(ctx context.Context, client *clientv3.Client) error {
	return mirror(ctx, client, fleetPrefix, func(fleet keys) error {
		tasksOn := map[string]int{}
		for machine := range fleet.under(machinesPrefix) {
			tasksOn[machine] = 0
		}
		for binding, kv := range fleet.under(boundPrefix) {
			machine, task, _ := strings.Cut(binding, "/")
			if _, alive := tasksOn[machine]; alive {
				tasksOn[machine]++
			} else if moved, err := move(ctx, client, kv, pendingPrefix+task, machineExists(machine, false)); !moved {
				return err
			}
		}
		if len(tasksOn) == 0 {
			return nil
		}
		machines := slices.Sorted(maps.Keys(tasksOn))
		for task, kv := range fleet.under(pendingPrefix) {
			idlest := slices.MinFunc(machines, func(a, b string) int { return tasksOn[a] - tasksOn[b] })
			tasksOn[idlest]++
			if moved, err := move(ctx, client, kv, boundPrefix+idlest+"/"+task, machineExists(idlest, true)); !moved {
				return err
			}
		}
		return nil
	})
}

// move renames a task's key at one revision, if it is still as the scheduler saw
// it, so a task is never in two places or in none. Losing is no error: it means
// that something changed, and the watch will bring the news. The caller should
// wait for that: the rest of what it saw may be as stale, and trying it all after
// each change would take a million transactions for a burst of 1,400 tasks.
func move(ctx context.Context, client *clientv3.Client, task *mvccpb.KeyValue, to string, provided clientv3.Cmp) (moved bool, err error) {
	from := string(task.Key)
	response, err := client.Txn(ctx).
		If(clientv3.Compare(clientv3.ModRevision(from), "=", task.ModRevision), provided).
		Then(clientv3.OpDelete(from), clientv3.OpPut(to, string(task.Value))).
		Commit()
	return err == nil && response.Succeeded, err
}

func machineExists(machine string, exists bool) clientv3.Cmp {
	version := clientv3.Version(machinesPrefix + machine)
	if exists {
		return clientv3.Compare(version, ">", 0)
	}
	return clientv3.Compare(version, "=", 0)
}
