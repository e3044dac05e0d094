// Package cluster runs the emulator and Cairn nodes as real processes on
// loopback, and does to them what the world does to servers. It serves tests
// (through package clustertest) and plain programs alike, and needs Linux.
//
// Any number of clusters may run at once, from any number of processes. Every
// child dies with the process that started it.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

// Config describes a cluster. The zero Config is an emulator with no nodes.
type Config struct {
	Nodes    int
	Replicas int      // 0 means 3
	Zones    []string // of the first nodes, in order
	Flags    []string // more flags for every `cairn serve`
	Env      []string // more environment for every node, as NAME=value
	// Proxies puts a proxy at each node's advertised peer address. Partitions need them.
	Proxies bool
	// Binary is the cairn command. If it is empty, Build makes one.
	Binary string
	// Dir holds the bucket, the disks and the logs, and is left in place. If it
	// is empty, a temporary one is made, which Close removes.
	Dir string
	// BucketFrom names a directory made by CopyBucket, which becomes the bucket.
	BucketFrom string
	// NoInit leaves out the `cairn init`, or `cairn adopt`, that is otherwise run as the first member starts.
	NoInit bool
	// EmulatorFlags are more flags for `cairn emulator`.
	EmulatorFlags []string
	// EmulatorAddress is where the emulator listens, if not on a free port of loopback.
	EmulatorAddress string
}

// A Cluster is one emulator and the nodes that live in its bucket. It is safe
// for concurrent use.
type Cluster struct {
	config    Config
	temporary bool
	ports     ports
	network   network
	prepare   func() error // prepareBucket, once

	emulator        *process
	emulatorAddress string
	haproxy         *process // or nil

	mu            sync.Mutex // guards what follows
	nodes         []*Node
	clientProxies []*ClientProxy
}

// Start launches the emulator and the nodes, and returns when all are ready.
// The context bounds only the start.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c := &Cluster{config: config}
	c.prepare = sync.OnceValue(c.prepareBucket)
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if c.config.Binary == "" {
		if c.config.Binary, err = Build(); err != nil {
			return err
		}
	}
	if c.config.Dir == "" {
		if c.config.Dir, err = os.MkdirTemp("", "cairn-cluster-"); err != nil {
			return err
		}
		c.temporary = true
	}
	if err := os.MkdirAll(c.LogDir(), 0o755); err != nil {
		return err
	}
	if err := c.startEmulator(ctx); err != nil {
		return err
	}
	for range c.config.Nodes {
		if _, err := c.AddNode(); err != nil {
			return err
		}
	}
	return c.AwaitReady(ctx)
}

// NewNode adds a node, named n0, n1 and so on, but does not start it. The flags
// come last on its command line, so they override the usual ones.
func (c *Cluster) NewNode(flags ...string) (*Node, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := &Node{Name: "n" + strconv.Itoa(len(c.nodes)), Binary: c.config.Binary, cluster: c}
	n.DataDir = filepath.Join(c.config.Dir, n.Name)
	if err := c.ports.reserve(&n.ClientAddress, &n.PeerAddress, &n.HTTPAddress, &n.proxyAddress); err != nil {
		return nil, err
	}
	advertised := n.PeerAddress
	if c.config.Proxies {
		advertised = n.proxyAddress
	}
	n.Flags = slices.Concat([]string{
		"--name", n.Name, "--bucket", c.BucketURL(), "--data-dir", n.DataDir,
		"--client-listen", n.ClientAddress, "--http-listen", n.HTTPAddress,
		"--peer-listen", n.PeerAddress, "--peer-advertise", advertised,
		"--replicas", strconv.Itoa(c.Replicas()),
	}, c.config.Flags, flags)
	if i := len(c.nodes); i < len(c.config.Zones) {
		n.zone = c.config.Zones[i]
		n.Flags = append(n.Flags, "--zone", n.zone)
	}
	n.Env = c.environment(n.Name)
	c.nodes = append(c.nodes, n)
	return n, nil
}

// AddNode adds a node and starts it, as in AddNode("--read-only"). It does not
// wait for the node to be ready.
func (c *Cluster) AddNode(flags ...string) (*Node, error) {
	n, err := c.NewNode(flags...)
	if err != nil {
		return nil, err
	}
	return n, n.Start()
}

// Replicas returns the nodes' --replicas.
func (c *Cluster) Replicas() int { return cmp.Or(c.config.Replicas, 3) }

// Nodes returns every node, running or not, in the order of their names.
func (c *Cluster) Nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Others returns every node but the given ones.
func (c *Cluster) Others(but ...*Node) []*Node {
	return slices.DeleteFunc(c.Nodes(), func(n *Node) bool { return slices.Contains(but, n) })
}

// Endpoints returns every node's client address, as host:port.
func (c *Cluster) Endpoints() []string {
	var endpoints []string
	for _, n := range c.Nodes() {
		endpoints = append(endpoints, n.ClientAddress)
	}
	return endpoints
}

// AwaitReady waits until every node that was started, and not stopped, is ready.
func (c *Cluster) AwaitReady(ctx context.Context) error {
	for _, n := range c.Nodes() {
		if p := n.process(); p != nil && !p.doomed.Load() {
			if err := n.AwaitReady(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// Leader waits for a running node that the head names as its holder, and that
// says itself that it leads.
func (c *Cluster) Leader(ctx context.Context) (leader *Node, err error) {
	err = Await(ctx, "a leader", func(ctx context.Context) error {
		h, err := c.Head(ctx)
		if err != nil {
			return err
		}
		for _, n := range c.Nodes() {
			if n.Name == h.Holder.Name && !h.Released && n.Running() && !n.Paused() {
				leader = n
				return n.confirmLeads(ctx)
			}
		}
		return fmt.Errorf("%v held epoch %d, and is gone", h.Holder, h.Epoch)
	})
	return leader, err
}

// LogDir returns the directory with a log for each node and for the emulator.
func (c *Cluster) LogDir() string { return filepath.Join(c.config.Dir, "logs") }

// Close kills every process. It reports those that panicked, had a data race,
// or exited when nobody had asked or expected them to.
func (c *Cluster) Close() error {
	errs := c.closeClientProxies()
	for _, n := range c.Nodes() {
		n.Kill()
	}
	for _, n := range c.Nodes() {
		errs = append(errs, n.misbehaviour())
	}
	for _, p := range []*process{c.haproxy, c.emulator} {
		if p != nil {
			p.kill()
			errs = append(errs, p.misbehaviour())
		}
	}
	c.network.close()
	c.ports.release()
	if c.temporary {
		errs = append(errs, os.RemoveAll(c.config.Dir))
	}
	return errors.Join(errs...)
}

const (
	pollInterval   = 25 * time.Millisecond
	attemptTimeout = 5 * time.Second
)

// A hopeless error ends an Await.
type hopeless struct{ error }

// Await polls until attempt returns nil. If the context ends first, the error
// says what was awaited and how the last attempt failed.
func Await(ctx context.Context, what string, attempt func(context.Context) error) error {
	var last error
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := attempt(attemptCtx)
		cancel()
		if err == nil || errors.As(err, new(hopeless)) {
			return err
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("waiting for %s: %w: %w", what, err, last)
		}
	}
}

func listening(ctx context.Context, address string) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return conn.Close()
}
