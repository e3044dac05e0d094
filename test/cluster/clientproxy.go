package cluster

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// A ClientProxy is `cairn proxy` on addresses that outlast its processes. One
// goroutine at a time may use it.
type ClientProxy struct {
	Name                       string
	ClientAddress, HTTPAddress string

	cluster   *Cluster
	binary    string
	args      []string
	processes []*process // the newest last
}

// AddClientProxy starts a proxy that is given some endpoints, and waits until it is ready.
func (c *Cluster) AddClientProxy(ctx context.Context, endpoints []string, flags ...string) (*ClientProxy, error) {
	binary, err := Build() // the nodes may be of a version that has no proxy
	if err != nil {
		return nil, err
	}
	p := &ClientProxy{cluster: c, binary: binary}
	if err := c.ports.reserve(&p.ClientAddress, &p.HTTPAddress); err != nil {
		return nil, err
	}
	p.args = slices.Concat([]string{
		"proxy", "--endpoints", strings.Join(endpoints, ","), "--client-listen", p.ClientAddress, "--http-listen", p.HTTPAddress,
	}, flags)
	c.mu.Lock()
	p.Name = "proxy" + strconv.Itoa(len(c.clientProxies))
	c.clientProxies = append(c.clientProxies, p)
	c.mu.Unlock()
	return p, p.Start(ctx)
}

// Start starts a process, and waits until it is ready.
func (p *ClientProxy) Start(ctx context.Context) error {
	started, err := p.cluster.spawn(p.Name, p.binary, p.args, nil)
	if err != nil {
		return err
	}
	p.processes = append(p.processes, started)
	return started.await(ctx, func(ctx context.Context) error {
		_, err := p.Get(ctx, "/readyz")
		return err
	})
}

func (p *ClientProxy) process() *process { return p.processes[len(p.processes)-1] }

// PID returns the id of the newest process.
func (p *ClientProxy) PID() int { return p.process().pid() }

// Kill is kill -9, and returns when the process is gone.
func (p *ClientProxy) Kill() { p.process().kill() }

// Stop sends SIGTERM, and waits for a clean exit.
func (p *ClientProxy) Stop(ctx context.Context) error {
	p.process().doomed.Store(true)
	p.process().signal(syscall.SIGTERM)
	return p.process().awaitExit(ctx)
}

// Get fetches a path, such as /metrics, from the proxy's HTTP address.
func (p *ClientProxy) Get(ctx context.Context, path string) ([]byte, error) {
	return get(ctx, "http://"+p.HTTPAddress+path)
}

func (c *Cluster) closeClientProxies() (errs []error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.clientProxies {
		for _, run := range p.processes {
			run.kill()
			errs = append(errs, run.misbehaviour())
		}
	}
	return errs
}
