package cluster

import (
	"context"
	"sync"
	"syscall"
	"time"
)

// dumpPatience is how long the nodes have to print their stacks.
const dumpPatience = 5 * time.Second

// DumpStacks ends each running node with SIGQUIT, so that its log says where every goroutine was.
func (c *Cluster) DumpStacks() {
	ctx, cancel := context.WithTimeout(context.Background(), dumpPatience)
	defer cancel()
	var dumps sync.WaitGroup // all at once, or the others' stacks would be those of a failover
	for _, n := range c.Nodes() {
		if n.Running() && !n.Paused() {
			n.MayExit()
			n.process().signal(syscall.SIGQUIT)
			dumps.Go(func() { _ = n.AwaitExit(ctx) }) // its status is 2
		}
	}
	dumps.Wait()
}
