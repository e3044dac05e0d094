// Package client is etcd's Go client with quick failover and exactly-once writes. It leaves a dead node as
// soon as the cluster knows of the death, and a write is applied once however often it has to be sent.
//
// A [Client] is used as a clientv3.Client is, and works with etcd's recipes, such as package concurrency.
// When a node fails, reads, writes, watches and key leases all go on at another node, and the caller sees
// only a delay. A call goes on trying until it has an answer, its context ends, or it has been failing for
// five minutes.
//
// If a write fails with an [*UnknownError], it may have been applied, and [Client.Resolve] says whether it
// was. After any other error the write was not applied.
//
// A program that can only pass options to clientv3.New gets the same behaviour from [DialOptions].
package client

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/failover"
	"github.com/cairn-kv/cairn/internal/format/requestid"
)

// retryTimeout is how long a call may go on failing if its context has no earlier deadline. It is half of the
// ten minutes for which a cluster normally remembers a request id.
const retryTimeout = 5 * time.Minute

var (
	// ErrTooOld means that the cluster no longer remembers whether the request with that id was applied.
	ErrTooOld = requestid.ErrTooOld
	// ErrNotCairn means that the endpoints lead to another kind of server, such as etcd. The client refuses
	// to use it, because it would ignore request ids and apply a retried write twice.
	ErrNotCairn = failover.ErrNotCairn
	// ErrOtherCluster means that the endpoints no longer lead to the cluster that they first
	// led to. A Client never moves to another: close it, and make a new one.
	ErrOtherCluster = failover.ErrOtherCluster
)

// An ID names one write. It is text, and can be stored or given to `cairn resolve`.
type ID string

// An UnknownError says that a write may have been applied, or may yet be. Pass its ID to [Client.Resolve] to
// find out.
type UnknownError struct {
	ID    ID
	Cause error
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("the outcome of request %s is unknown: %v", e.ID, e.Cause)
}

func (e *UnknownError) Unwrap() error { return e.Cause }

// GRPCStatus returns the code Unknown. It hides the cause's code, after which clientv3 might send the write
// again under a new id.
func (e *UnknownError) GRPCStatus() *status.Status { return status.New(codes.Unknown, e.Error()) }

// A Client is a clientv3.Client that fails over, and whose writes are applied at most once.
type Client struct {
	*clientv3.Client
	retrier *failover.Retrier
}

// New is clientv3.New for a Cairn cluster. Given the addresses of at least two nodes, the client finds the
// rest. Given one address, it uses only that node.
func New(config clientv3.Config) (*Client, error) {
	retrier := newRetrier()
	config.DialOptions = retrier.DialOptions(config.DialOptions...)
	etcd, err := clientv3.New(config)
	if err != nil {
		return nil, err
	}
	return &Client{etcd, retrier}, nil
}

// DialOptions returns options for a clientv3.Config, with which that client fails over and retries as a
// [Client] does. It lacks only the methods NewID and Resolve.
//
// The options from one call serve one cluster, so call DialOptions again for another. They replace the
// connection's balancer, and leave its credentials, dialer and interceptors in force.
func DialOptions() []grpc.DialOption { return newRetrier().DialOptions() }

func newRetrier() *failover.Retrier {
	return &failover.Retrier{
		RetryTimeout: retryTimeout, RetryOverload: true,
		Unknown: func(id string, cause error) error { return &UnknownError{ID(id), cause} },
	}
}

// NewID returns an id for [WithID]. Most callers need not ask for one, since every write gets an id by
// itself. NewID is for a caller that stores the id before it writes, so that it can learn the outcome even
// after its own crash.
func (c *Client) NewID(ctx context.Context) (ID, error) {
	id, err := c.retrier.NewID(ctx, c.invoke)
	return ID(id), err
}

// WithID returns a context that gives a write the id. Use it for one write only. If the same write is made
// again with the same id, from any client, it is not applied again, and returns its first response.
func WithID(ctx context.Context, id ID) context.Context {
	md, _ := metadata.FromOutgoingContext(ctx)
	md = metadata.Join(md) // makes a map if md is nil
	md.Set(requestid.IDKey, string(id))
	return metadata.NewOutgoingContext(ctx, md)
}

// Resolve returns the revision at which the write with that id was committed. It returns 0 if the write
// changed nothing, and from then on the write can never be applied. It fails with [ErrTooOld] once the
// cluster may have forgotten the id, which is after ten minutes or about a million writes.
func (c *Client) Resolve(ctx context.Context, id ID) (revision int64, err error) {
	answer := new(wrapperspb.Int64Value)
	err = c.invoke(ctx, requestid.ResolvePath, wrapperspb.String(string(id)), answer)
	return answer.Value, err
}

func (c *Client) invoke(ctx context.Context, method string, request, reply any) error {
	return c.ActiveConnection().Invoke(ctx, method, request, reply)
}
