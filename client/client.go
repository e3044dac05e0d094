// Package client is etcd's Go client with what it lacks: writes that are applied
// exactly once, however often they must be sent, and whose outcome can be learnt
// afterwards.
//
// A Client is used as a clientv3.Client is, recipes included. Its Put, Delete,
// Txn, Compact, Grant and Revoke go on trying the endpoints until they have an
// answer or their context ends. If the error is an *UnknownError, Resolve says
// what happened. After any other error the write was not applied.
package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/outcome"
	"github.com/cairn-kv/cairn/internal/store"
)

// sightingAgeMax is how long a revision that the client saw serves for new ids.
// The cluster remembers ids from that revision on, and only for so long.
const sightingAgeMax = 10 * time.Second

var (
	// ErrTooOld means that the cluster no longer remembers that far back.
	ErrTooOld = outcome.ErrTooOld
	// ErrNotCairn means that the server would ignore ids, and apply each repeat.
	ErrNotCairn = errors.New("the server is not Cairn")
)

// An ID names one write. It is text, and can be stored or given to `cairn resolve`.
type ID string

// An UnknownError says that a write may have been applied, or may yet be.
type UnknownError struct {
	ID    ID
	Cause error
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("the outcome of request %s is unknown: %v", e.ID, e.Cause)
}

func (e *UnknownError) Unwrap() error { return e.Cause }

// GRPCStatus hides the cause's code, on which clientv3 might retry the write.
func (e *UnknownError) GRPCStatus() *status.Status { return status.New(codes.Unknown, e.Error()) }

// A Client is a clientv3.Client whose writes are applied at most once.
type Client struct {
	*clientv3.Client
	seen    atomic.Pointer[sighting]
	isCairn atomic.Bool
}

type sighting struct {
	revision int64
	at       time.Time
}

// New is clientv3.New for a Cairn cluster.
func New(config clientv3.Config) (*Client, error) {
	c := new(Client)
	config.DialOptions = append(slices.Clip(config.DialOptions), grpc.WithChainUnaryInterceptor(c.intercept))
	var err error
	if c.Client, err = clientv3.New(config); err != nil {
		return nil, err
	}
	return c, nil
}

// NewID returns an id for WithID. Writes need none: it is for a caller that must
// store the id first, to learn the outcome even after its own crash.
func (c *Client) NewID(ctx context.Context) (ID, error) {
	id, err := c.newID(ctx)
	if err != nil {
		return "", err
	}
	return ID(outcome.FormatID(id)), nil
}

type idKey struct{}

// WithID returns the context for the one write that id names. Making the same
// write in it again, from any client, gives the first response again.
func WithID(ctx context.Context, id ID) context.Context { return context.WithValue(ctx, idKey{}, id) }

// Resolve returns the revision at which a write was committed. It returns 0 if
// the write changed nothing, and then it never will. It fails with ErrTooOld once
// the cluster may have forgotten: after ten minutes, or a million writes.
func (c *Client) Resolve(ctx context.Context, id ID) (revision int64, err error) {
	answer := new(wrapperspb.Int64Value)
	err = c.ask(ctx, outcome.ResolvePath, wrapperspb.String(string(id)), answer)
	return answer.Value, err
}

// ask makes a call that is safe to repeat, until some endpoint answers it.
func (c *Client) ask(ctx context.Context, method string, request, reply any) error {
	return persist(ctx, func(ctx context.Context) (bool, error) {
		err := c.ActiveConnection().Invoke(ctx, method, request, reply, grpc.WaitForReady(true))
		return transient(err), err
	})
}

func (c *Client) newID(ctx context.Context) (id store.RequestID, err error) {
	if err := c.checkServer(ctx); err != nil {
		return id, err
	}
	if seen := c.seen.Load(); seen != nil && time.Since(seen.at) < sightingAgeMax {
		id.Since = seen.revision
	} else {
		response := new(pb.StatusResponse)
		if err := c.ask(ctx, pb.Maintenance_Status_FullMethodName, &pb.StatusRequest{}, response); err != nil {
			return id, err
		}
		id.Since = response.GetHeader().GetRevision()
	}
	rand.Read(id.Nonce[:])
	return id, nil
}

// checkServer resolves an empty id, once. Only Cairn knows to reject it as such.
func (c *Client) checkServer(ctx context.Context) error {
	if c.isCairn.Load() {
		return nil
	}
	switch _, err := c.Resolve(ctx, ""); status.Code(err) {
	case codes.InvalidArgument:
		c.isCairn.Store(true)
		return nil
	case codes.OK, codes.Unimplemented:
		return ErrNotCairn
	default:
		return err
	}
}
