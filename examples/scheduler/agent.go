package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
)

// machineTTLSeconds is how long a silent machine keeps its tasks.
// It outlasts the keepalive, so that an agent can leave a node that hangs.
const machineTTLSeconds = 30

// serve is one machine's agent. It offers the machine, and calls run with the
// tasks that are bound to it, until the context ends or its lease is lost.
func serve(ctx context.Context, client *clientv3.Client, machine string, run func(tasks []string)) error {
	if strings.Contains(machine, "/") {
		return fmt.Errorf("the machine %q has a slash in its name, which would end it in a binding's key", machine)
	}
	session, err := concurrency.NewSession(client, concurrency.WithTTL(machineTTLSeconds), concurrency.WithContext(ctx))
	if err != nil {
		return err
	}
	defer session.Orphan()
	if _, err := client.Put(ctx, machinesPrefix+machine, "", clientv3.WithLease(session.Lease())); err != nil {
		return err
	}
	// Without the lease, the tasks will be given to other machines.
	defer run(nil)
	prefix := boundPrefix + machine + "/"
	return mirror(session.Ctx(), client, prefix, func(bound keys) error {
		run(slices.Sorted(maps.Keys(bound.under(prefix))))
		return nil
	})
}
