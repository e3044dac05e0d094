package cluster

import (
	"context"
	"syscall"
	"time"
)

// dumpPatience is how long the nodes have to print their stacks.
const dumpPatience = 5 * time.Second

// DumpStacks ends each running node with SIGQUIT, so that its log says where every goroutine was.
func (c *Cluster) DumpStacks() {
	ctx, cancel := context.WithTimeout(context.Background(), dumpPatience)
	defer cancel()
	for _, n := range c.Nodes() {
		if n.Running() && !n.Paused() {
			n.MayExit()
			n.process().signal(syscall.SIGQUIT)
			_ = n.AwaitExit(ctx) // its status is 2
		}
	}
}
