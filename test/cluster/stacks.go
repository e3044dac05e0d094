package cluster

import (
	"context"
	"sync"
	"syscall"
	"time"
)

// dumpPatience is how long the processes have to print their stacks.
const dumpPatience = 5 * time.Second

// DumpStacks ends the emulator and each running node with SIGQUIT, so that its log says where every goroutine was.
func (c *Cluster) DumpStacks() {
	ctx, cancel := context.WithTimeout(context.Background(), dumpPatience)
	defer cancel()
	all := []*process{c.emulator}
	for _, n := range c.Nodes() {
		if n.Running() {
			all = append(all, n.process())
		}
	}
	var dumps sync.WaitGroup // all at once, or the others' stacks would be those of a failover
	for _, p := range all {
		if p != nil && p.running() && !p.paused.Load() {
			p.doomed.Store(true)
			p.signal(syscall.SIGQUIT)
			dumps.Go(func() { _ = p.awaitExit(ctx) }) // its status is 2
		}
	}
	dumps.Wait()
}
