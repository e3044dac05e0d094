// Scheduler shows the job that Cairn is made for, with nothing but etcd's stock
// client: schedulers bind tasks to machines by compare-and-set, and each
// machine's agent watches its own prefix. Start a cluster, and then
//
//	go run ./examples/scheduler
//	etcdctl put /fleet/pending/web "serve pages"
//
// All state is in three kinds of key:
//
//	/fleet/machines/MACHINE    there for as long as the agent renews its lease
//	/fleet/pending/TASK        a task that waits for a machine
//	/fleet/bound/MACHINE/TASK  a task that the machine is to run; delete it to stop it
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

const (
	fleetPrefix    = "/fleet/"
	machinesPrefix = fleetPrefix + "machines/"
	pendingPrefix  = fleetPrefix + "pending/"
	boundPrefix    = fleetPrefix + "bound/"
)

// connect sets a keepalive. Without one, a call or a watch at a node that hangs would wait for ever.
func connect(endpoints []string) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{Endpoints: endpoints, DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: 3 * time.Second})
}

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:2379", "the cluster's client addresses, with commas between")
	machines := flag.String("machines", "ash,birch,cedar", "the machines whose agents run in this process")
	flag.Parse()
	client, err := connect(strings.Split(*endpoints, ","))
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	interrupted, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	group, ctx := errgroup.WithContext(interrupted)
	group.Go(func() error { return schedule(ctx, client) })
	for machine := range strings.SplitSeq(*machines, ",") {
		group.Go(func() error {
			return serve(ctx, client, machine, func(tasks []string) { fmt.Println(machine, "runs", tasks) })
		})
	}
	if err := group.Wait(); interrupted.Err() == nil {
		log.Fatal(err)
	}
}
