// Package dev runs a whole cluster on one machine: the emulator and some nodes,
// each a child process.
//
// Nothing outlives it, however it ends. Each child holds the reading end of a
// pipe, its tether, and stops cleanly when all writing ends have closed, which
// the kernel sees to if we are killed. The nodes share our hold on the
// emulator's tether, so the bucket is there until the last of them has flushed.
package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
)

// Config describes a cluster.
type Config struct {
	// Executable is the cairn command. It must pass its context through Tethered.
	Executable string
	// Dir holds the bucket, the nodes' data and the logs.
	Dir   string
	Nodes int
	// Port is the first node's client port. Its peer and HTTP ports follow, each
	// further node's are 10 higher, and the emulator's is the one below.
	Port int
	// BucketProfile is the store that the emulator imitates, or empty for its defaults.
	BucketProfile emulator.Profile
	// EncryptionKeyFile may be empty.
	EncryptionKeyFile string
	// Out is told what a person needs to know.
	Out io.Writer
}

const (
	nodesMax     = 25
	portsPerNode = 10
	// restartDelay leaves time to watch the cluster cope without a node.
	restartDelay = 3 * time.Second
)

type cluster struct {
	Config
	bucket    *child
	bucketURL string
	nodes     []*child
	addresses []string // all that the children listen on
	endpoints []string
	outMu     sync.Mutex // guards Out
}

// Run runs a cluster until ctx ends or a child fails, and returns when every
// child has exited.
func Run(ctx context.Context, config Config) error {
	if config.Nodes < 1 || config.Nodes > nodesMax {
		return fmt.Errorf("the number of nodes must be from 1 to %d", nodesMax)
	}
	if portMax := math.MaxUint16 - config.Nodes*portsPerNode; config.Port < 2 || config.Port > portMax {
		return fmt.Errorf("the port must be from 2 to %d", portMax)
	}
	c := plan(config)
	for _, address := range c.addresses {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return fmt.Errorf("%w (is etcd or another cairn dev running? --port moves all the ports)", err)
		}
		listener.Close()
	}
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return err
	}
	err := c.run(ctx)
	if ctx.Err() != nil {
		err = nil
		c.say("\nStopping: the nodes flush to the bucket first.")
	}
	return errors.Join(err, c.stop())
}

func plan(config Config) *cluster {
	c := &cluster{Config: config}
	address := func(port int) string {
		c.addresses = append(c.addresses, fmt.Sprintf("127.0.0.1:%d", port))
		return c.addresses[len(c.addresses)-1]
	}
	store := address(c.Port - 1)
	c.bucketURL = fmt.Sprintf("s3://%s/dev?endpoint=http://%s", emulator.Bucket, store)
	c.bucket = &child{
		name:     "emulator",
		args:     append([]string{"emulator", "--listen", store, "--dir", filepath.Join(c.Dir, "emulator")}, c.BucketProfile.Args()...),
		readyURL: "http://" + store + "/_control/settings",
	}
	for i := range c.Nodes {
		name, port := fmt.Sprintf("node%d", i+1), c.Port+i*portsPerNode
		client, peer, http := address(port), address(port+1), address(port+2)
		c.endpoints = append(c.endpoints, client)
		c.nodes = append(c.nodes, &child{
			name: name,
			args: append([]string{"serve", "--name", name, "--data-dir", filepath.Join(c.Dir, name),
				"--bucket", c.bucketURL,
				"--client-listen", client, "--peer-listen", peer, "--peer-advertise", peer, "--http-listen", http}, c.keyFlag()...),
			readyURL: "http://" + http + "/readyz",
		})
	}
	return c
}

func (c *cluster) keyFlag() []string {
	if c.EncryptionKeyFile == "" {
		return nil
	}
	return []string{"--encryption-key-file", c.EncryptionKeyFile}
}

func (c *cluster) run(ctx context.Context) error {
	c.say("Starting. Data and logs are in %s.", c.Dir)
	if err := c.bucket.start(c.Config); err != nil {
		return err
	}
	if err := c.bucket.awaitReady(ctx); err != nil {
		return err
	}
	// Dir may have been copied, with the nodes' disks in it. Each command does nothing unless it is needed.
	for _, command := range [][]string{append([]string{"init"}, c.keyFlag()...), {"adopt", "--assume-no-original", "--skip-verify"}} {
		if err := c.runOnBucket(ctx, command); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		select {
		case <-c.bucket.exited:
			return c.bucket.failure()
		case <-ctx.Done():
			return nil
		}
	})
	group.Go(func() error {
		if err := c.eachNode(ctx, c.startNode); err != nil {
			return err
		}
		c.announce()
		return c.eachNode(ctx, c.keepRunning)
	})
	return group.Wait()
}

// runOnBucket runs a subcommand to its end.
func (c *cluster) runOnBucket(ctx context.Context, command []string) error {
	tool := &child{name: command[0], args: append(command, "--bucket", c.bucketURL)}
	if err := tool.start(c.Config); err != nil {
		return err
	}
	defer tool.stop()
	select {
	case <-tool.exited:
	case <-ctx.Done():
		return ctx.Err()
	}
	if !tool.cmd.ProcessState.Success() {
		return tool.failure()
	}
	return nil
}

// eachNode calls f for all nodes at once, and cancels the rest if one fails.
func (c *cluster) eachNode(ctx context.Context, f func(context.Context, *child) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range c.nodes {
		group.Go(func() error { return f(ctx, node) })
	}
	return group.Wait()
}

func (c *cluster) startNode(ctx context.Context, node *child) error {
	if err := node.start(c.Config, c.bucket.parentPipe); err != nil {
		return err
	}
	return node.awaitReady(ctx)
}

func (c *cluster) announce() {
	c.say("\n  %-8s  pid %-7d  http://%s", c.bucket.name, c.bucket.cmd.Process.Pid, c.addresses[0])
	for i, node := range c.nodes {
		c.say("  %-8s  pid %-7d  %s  status page %s", node.name, node.cmd.Process.Pid, c.endpoints[i], strings.TrimSuffix(node.readyURL, "readyz"))
	}
	c.say("\nReady. Try:\n\n  etcdctl --endpoints %s put greeting hello\n", strings.Join(c.endpoints, ","))
	c.say("Kill a node to see the others carry on. Ctrl-C stops everything.")
}

// keepRunning restarts a node that someone stops or kills, but not one that fails.
func (c *cluster) keepRunning(ctx context.Context, node *child) error {
	for {
		select {
		case <-node.exited:
		case <-ctx.Done():
			return nil
		}
		if node.cmd.ProcessState.ExitCode() > 0 {
			return node.failure()
		}
		c.say("%s ended with %v. It returns in %v.", node.name, node.cmd.ProcessState, restartDelay)
		node.parentPipe.Close()
		if wait.Sleep(ctx, restartDelay) != nil {
			return nil
		}
		if err := node.start(c.Config, c.bucket.parentPipe); err != nil {
			return err
		}
		c.say("%s is back, with pid %d.", node.name, node.cmd.Process.Pid)
	}
}

func (c *cluster) stop() error {
	nodesErr := c.eachNode(context.Background(), func(_ context.Context, node *child) error { return node.stop() })
	return errors.Join(nodesErr, c.bucket.stop())
}

func (c *cluster) say(format string, args ...any) {
	c.outMu.Lock()
	defer c.outMu.Unlock()
	fmt.Fprintf(c.Out, format+"\n", args...)
}
