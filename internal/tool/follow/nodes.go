package follow

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/frontend"
)

// pieceBytes is less than a node takes in a message, whatever its --max-request-bytes.
const pieceBytes = 256 << 10

// nodes is a client of the new cluster, with a stream to one of its nodes.
type nodes struct {
	client   *clientv3.Client
	progress atomic.Pointer[etcdapi.ImportProgress] // the last answer
	hangUp   context.CancelFunc

	mu     sync.Mutex // is held for a command and its answer
	stream grpc.ClientStream
}

// connect reaches the nodes that have records in the bucket, and checks that they follow this etcd.
func (m *mover) connect(ctx context.Context) (*nodes, error) {
	config := m.Etcd
	var err error
	if config.Endpoints, err = m.findNodes(ctx); err != nil {
		return nil, err
	}
	n := new(nodes)
	if n.client, err = dial(ctx, config); errors.Is(err, rpctypes.ErrAuthFailed) && m.NodeUser != "" {
		config.Username, config.Password = m.NodeUser, m.NodePassword
		n.client, err = dial(ctx, config)
	}
	if errors.Is(err, rpctypes.ErrAuthFailed) {
		return nil, finalf("the nodes: %v. If the password is newer than their copy, give the old one as --node-user", err)
	} else if err != nil {
		return nil, fmt.Errorf("the nodes: %w", err)
	}
	if err = n.open(ctx); err == nil {
		err = m.checkCluster(n.progress.Load())
	}
	if err != nil {
		n.close()
		return nil, err
	}
	return n, nil
}

// findNodes returns the addresses that may be sent root's password and the data.
func (m *mover) findNodes(ctx context.Context) (endpoints []string, _ error) {
	keys := m.Archive.Options().Keys
	_ = keys.Reload()                                      // a file that cannot be read leaves the keys as they were
	if _, err := m.Archive.ExistingHead(ctx); err != nil { // which tells what keys are still in use
		return nil, err
	}
	records, err := m.Archive.CurrentNodes(ctx, m.cluster)
	if err != nil {
		return nil, err
	}
	// etcd's client goes by the first endpoint's scheme, whatever certificates it has. A signed record may be an old one.
	needsTLS := keys != nil && (m.Etcd.TLS != nil || slices.ContainsFunc(m.Etcd.Endpoints, hasTLS))
	reason := errors.New("no node has been started on the bucket")
	for _, r := range records {
		switch {
		case r.Left:
		case !keys.Trusts(r):
			reason = fmt.Errorf("the record of node %q is not signed with the encryption key: run this build on the nodes", r.Name)
		case needsTLS && !hasTLS(r.ClientURL):
			reason = fmt.Errorf("node %q is at %s, but this command uses TLS: give the node --cert-file and --key-file", r.Name, r.ClientURL)
		default:
			endpoints = append(endpoints, r.ClientURL)
		}
	}
	if len(endpoints) == 0 {
		return nil, reason
	}
	return endpoints, nil
}

func hasTLS(endpoint string) bool {
	return strings.HasPrefix(endpoint, "https:") || strings.HasPrefix(endpoint, "unixs:")
}

func (m *mover) checkCluster(p *etcdapi.ImportProgress) error {
	switch {
	case p.Cluster != m.cluster:
		return fmt.Errorf("a node of another cluster, %x, has the address of one of this cluster's", p.Cluster)
	case p.Source.Cluster == 0:
		return finalf("the bucket already holds a cluster, which `cairn import --follow` did not make: use an empty prefix")
	case p.Source.Cluster != m.source:
		return finalf("the cluster in the bucket is a copy of another etcd, whose id is %x and not %x", p.Source.Cluster, m.source)
	}
	return nil
}

// open makes the stream. That outlives ctx, so that an interruption leaves no switch in doubt.
func (n *nodes) open(ctx context.Context) (err error) {
	ctx, n.hangUp = context.WithCancel(clientv3.WithRequireLeader(context.WithoutCancel(ctx)))
	timeout := time.AfterFunc(callTimeout, n.hangUp)
	n.stream, err = n.client.ActiveConnection().NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, etcdapi.ImportPath)
	if timeout.Stop(); err != nil {
		return fmt.Errorf("the nodes: %w", err)
	}
	return n.send(new(store.Import))
}

func (n *nodes) close() {
	n.hangUp()
	n.client.Close()
}

// A refusal says that the cluster did not carry out all of a command, and never will.
type refusal struct{ etcdapi.ImportProgress }

func (r refusal) Error() string {
	switch r.Refusal {
	case store.NoSpace:
		return "etcd's data does not fit in the nodes' quota: give them more --memory-bytes, a larger disk or a higher --quota-backend-bytes, and run it again"
	case store.TooLarge:
		return fmt.Sprintf("etcd's revision %d changes more than Cairn can at one revision. %s, once etcd has compacted past it", r.Revision+1, startOver)
	case store.LeaseNotFound:
		return "one of etcd's keys names a lease that etcd no longer has: delete that key or put it again"
	case store.LeaseFull:
		return "one of etcd's leases holds more keys than Cairn can delete at one revision: spread them over several"
	}
	return fmt.Sprintf("after revision %d, etcd and the cluster do not hold the same (%v). %s", r.Revision, r.Refusal, startOver)
}

// send has a command decided, and notes the cluster's progress.
func (n *nodes) send(im *store.Import) error {
	encoded := store.Command{Kind: store.KindImport, Import: im}.Append(nil)
	n.mu.Lock()
	defer n.mu.Unlock()
	defer time.AfterFunc(frontend.DefaultWriteTimeout, n.hangUp).Stop()
	for _, piece := range append(slices.Collect(slices.Chunk(encoded, pieceBytes)), nil) {
		if n.stream.SendMsg(wrapperspb.Bytes(piece)) != nil {
			break // receiving tells why
		}
	}
	answer, progress := new(wrapperspb.BytesValue), new(etcdapi.ImportProgress)
	if err := n.stream.RecvMsg(answer); err != nil {
		return fmt.Errorf("the nodes: %w", err)
	}
	if err := json.Unmarshal(answer.Value, progress); err != nil {
		return fmt.Errorf("the nodes' answer: %w", err)
	}
	if n.progress.Store(progress); progress.Refusal != store.Accepted {
		return finalError{refusal{*progress}}
	}
	return nil
}

// await returns once the cluster has committed a revision.
func (n *nodes) await(ctx context.Context, revision int64) error {
	for n.progress.Load().Revision < revision {
		if err := wait.Sleep(ctx, time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}
