// Package embed runs a Cairn node inside another program, or inside its tests.
//
// [Start] returns a running [Node]. Wait for it with [Node.WaitReady], talk to it through
// [Node.Client] or any etcd client, and stop it with [Node.Close]. Nodes that are given the
// same bucket form one cluster, whether they share a process or not.
//
// A node leaves its process as it found it. It does not change GOMAXPROCS, the collector's
// settings, any limit, or any global logger or metrics registry. It handles no signal, starts no other
// process, and never exits. It does have these effects:
//
//   - It registers a balancer with gRPC, under a name of its own. Libraries that it imports add
//     /debug/vars, /debug/requests and /debug/events to http.DefaultServeMux.
//   - All the nodes of a process share one pipe, which stays open once it has been used.
//   - On Linux they also share one event loop, which may keep a core busy while writes are
//     frequent. It ends with the last node.
//   - A node panics if one of its own invariants is broken, since going on could give a wrong answer.
//
// See docs/guide/embedding.md.
package embed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/client"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/node"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// ErrStopped is WaitReady's error for a node that has stopped.
var ErrStopped = errors.New("the node has stopped")

// Init makes a new, empty cluster in a bucket, as `cairn init` does, unless there is one already.
// Call it once, and not whenever a node starts: a mistyped URL would then make a second cluster.
func Init(ctx context.Context, bucket string) error {
	_, _, err := node.Init(ctx, bucket, nil, slog.New(slog.DiscardHandler))
	return err
}

// InitEncrypted is Init for a cluster that is encrypted with the first key in a file. See docs/operate/security.md.
func InitEncrypted(ctx context.Context, bucket, keyFile string) error {
	if keyFile == "" {
		return errors.New("the name of the key file is empty")
	}
	keys, err := crypt.Load(keyFile)
	if err == nil {
		_, _, err = node.Init(ctx, bucket, keys, slog.New(slog.DiscardHandler))
	}
	return err
}

// A Node is a running node. Its methods are safe for concurrent use.
type Node struct {
	usesTLS bool
	stop    context.CancelCauseFunc
	status  atomic.Pointer[func() protocol.Status] // nil until it has found its cluster

	listening            chan struct{} // is closed once the next two are set
	clientAddr, httpAddr net.Addr

	done chan struct{} // is closed once err is set
	err  error
}

// Start checks the configuration, opens the ports for clients and HTTP, and returns while the node goes on
// starting. WaitReady and Wait report a failure to open the data directory or the bucket.
//
// The node runs until it is closed or ctx ends, which stops it as Close does. So ctx must
// not be one that is meant to bound only the start: give that one to WaitReady.
func Start(ctx context.Context, config Config) (*Node, error) {
	c, err := config.nodeConfig()
	if err != nil {
		return nil, err
	}
	n := &Node{usesTLS: config.ClientTLS.CertFile != "", listening: make(chan struct{}), done: make(chan struct{})}
	ctx, n.stop = context.WithCancelCause(ctx)
	var once sync.Once
	c.Host.Listening = func(clients, http net.Addr) {
		once.Do(func() {
			n.clientAddr, n.httpAddr = clients, http
			close(n.listening)
		})
	}
	c.Host.Serving = func(status func() protocol.Status) { n.status.Store(&status) }
	go func() {
		defer close(n.done)
		defer n.stop(nil)
		n.err = node.Run(ctx, c, cmp.Or(config.Logger, slog.New(slog.DiscardHandler)).With("node", c.Name))
		n.status.Store(nil)
	}()
	select {
	case <-n.listening:
	case <-n.done:
	}
	if n.clientAddr == nil {
		return nil, cmp.Or(n.err, ErrStopped)
	}
	return n, nil
}

func (n *Node) currentStatus() (s protocol.Status) {
	if status := n.status.Load(); status != nil {
		s = (*status)()
	}
	return s
}

// WaitReady looks at the node's status after a tenth of the time that it has waited so far,
// within these bounds. A quick start is noticed quickly, and a long restore costs few wake-ups.
const pollIntervalMin, pollIntervalMax = time.Millisecond, 50 * time.Millisecond

// WaitReady returns once the node serves clients, and votes if it is needed to. If the node
// stops first, the error wraps ErrStopped and the reason. If ctx ends first, the node goes on starting.
func (n *Node) WaitReady(ctx context.Context) error {
	for began := time.Now(); !n.currentStatus().Ready; {
		select {
		case <-time.After(min(max(time.Since(began)/10, pollIntervalMin), pollIntervalMax)):
		case <-ctx.Done():
			return ctx.Err()
		case <-n.done:
			if n.err != nil {
				return fmt.Errorf("%w: %w", ErrStopped, n.err)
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
	if n.clientAddr.Network() == "unix" {
		return nil, errors.New("the node serves clients only on a Unix socket: use etcd's own client, or give ClientListen a TCP address too")
	}
	return client.New(clientv3.Config{Endpoints: []string{n.clientAddr.String()}, Logger: zap.NewNop()})
}

// ClientAddr returns the address at which the node listens for etcd clients, with the port that the system chose.
func (n *Node) ClientAddr() net.Addr { return n.clientAddr }

// HTTPAddr returns the address of the node's status page, metrics and health checks.
func (n *Node) HTTPAddr() net.Addr { return n.httpAddr }

// IsLeader reports whether the node led the cluster a moment ago. It is for tests and displays,
// and must not be used as a lock.
func (n *Node) IsLeader() bool { return n.currentStatus().Leading }

// Close stops the node cleanly, as SIGTERM stops `cairn serve`, and returns what Wait does. It may be called more than once.
func (n *Node) Close() error {
	n.stop(nil)
	return n.Wait()
}

// Kill stops the node without handing over or leaving, so that to clients and other nodes
// it seems to have crashed. It is for tests of a failover, and returns once the node has stopped.
func (n *Node) Kill() {
	n.stop(node.ErrKilled)
	<-n.done
}

// Wait returns once the node has stopped and released its ports and its data directory.
// The error says why the node failed, or why it could not leave the cluster cleanly.
func (n *Node) Wait() error {
	<-n.done
	return n.err
}
