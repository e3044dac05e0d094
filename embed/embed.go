// Package embed runs a Cairn node inside another program, or inside its tests.
//
// [Start] returns a running [Node]. Wait for it with [Node.WaitReady], talk to it through
// [Node.Client] or any etcd client, and stop it with [Node.Close]. Nodes that are given the
// same bucket form one cluster, whether they share a process or not.
//
// A node leaves its process as it found it. It does not change GOMAXPROCS, the collector's
// settings or any global logger or metrics registry. It handles no signal, starts no other
// process, and never exits. See docs/guide/embedding.md.
package embed

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/node"
)

// ErrStopped is WaitReady's error for a node that has stopped.
var ErrStopped = errors.New("the node has stopped")

// A Node is a running node. Its methods are safe for concurrent use.
type Node struct {
	node    *node.Node
	usesTLS bool
}

// Start checks the configuration, opens the node's ports, and returns while the node goes on
// starting in the background. WaitReady and Wait report a failure to open the data directory
// or the bucket's cluster.
//
// The node runs until it is closed or ctx ends, which stops it as Close does. So ctx must
// not be one that is meant to bound only the start: give that one to WaitReady.
func Start(ctx context.Context, config Config) (*Node, error) {
	n, err := node.Start(ctx, config.nodeConfig())
	if err != nil {
		return nil, err
	}
	return &Node{node: n, usesTLS: config.ClientTLS.CertFile != ""}, nil
}

// WaitReady looks at the node's status after a tenth of the time that it has waited so far,
// within these bounds. A quick start is noticed quickly, and a long restore costs few wake-ups.
const pollIntervalMin, pollIntervalMax = time.Millisecond, 50 * time.Millisecond

// WaitReady returns once the node serves clients, and has become a voter unless the cluster
// has enough of those. If the node stops first, the error wraps ErrStopped and the reason.
// If ctx ends first, the node goes on starting.
func (n *Node) WaitReady(ctx context.Context) error {
	for began := time.Now(); !n.node.Status().Ready; {
		select {
		case <-time.After(min(max(time.Since(began)/10, pollIntervalMin), pollIntervalMax)):
		case <-ctx.Done():
			return ctx.Err()
		case <-n.node.Done():
			if err := n.node.Wait(); err != nil {
				return fmt.Errorf("%w: %w", ErrStopped, err)
			}
			return ErrStopped
		}
	}
	return nil
}

// Client returns a new client of this node alone, which the caller must close. For a client that
// moves to another node when this one stops, or that needs TLS or a password, call [client.New].
func (n *Node) Client() (*client.Client, error) {
	if n.usesTLS {
		return nil, errors.New("the node serves clients over TLS: call client.New with a TLS configuration")
	}
	return client.New(clientv3.Config{Endpoints: []string{n.ClientAddr().String()}, Logger: zap.NewNop()})
}

// ClientAddr returns the address at which the node listens for etcd clients.
// Like the other addresses, it has the port that the system chose if the configuration gave 0.
func (n *Node) ClientAddr() net.Addr { return n.node.ClientAddr() }

// PeerAddr returns the address at which the node listens for other nodes, or nil if it is read-only.
func (n *Node) PeerAddr() net.Addr { return n.node.PeerAddr() }

// HTTPAddr returns the address of the node's status page, metrics and health checks.
func (n *Node) HTTPAddr() net.Addr { return n.node.HTTPAddr() }

// IsLeader reports whether the node led the cluster a moment ago. It is for tests and displays,
// and must not be used as a lock.
func (n *Node) IsLeader() bool { return n.node.Status().Leading }

// MappedBytes returns the memory that the node holds outside Go's heap just now. A program that
// sets a memory limit for Go's runtime can subtract it from that limit.
func (n *Node) MappedBytes() int64 { return n.node.MappedBytes() }

// Close stops the node cleanly, and returns what Wait does. The node gives its clients' calls
// 5 s to finish. Then it hands over if it leads, and leaves the voters, for which it allows 20 s.
// Close may be called more than once.
func (n *Node) Close() error {
	n.node.Stop()
	return n.node.Wait()
}

// Kill stops the node without handing over or leaving, so that to clients and other nodes
// it seems to have crashed. It is for tests of a failover. It returns once the node has stopped.
func (n *Node) Kill() {
	n.node.Kill()
	<-n.node.Done()
}

// Wait returns once the node has stopped and released its ports and its data directory.
// The error says why the node failed, or why it could not leave the cluster cleanly.
func (n *Node) Wait() error { return n.node.Wait() }
