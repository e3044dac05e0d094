package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/outcome"
	"github.com/cairn-kv/cairn/internal/store"
	"github.com/cairn-kv/cairn/internal/wait"
)

// A paused node never answers, so each attempt has a time limit. Both it and the
// pause between attempts double, up to a bound.
const (
	attemptTimeMin = 2 * time.Second
	attemptTimeMax = 32 * time.Second
	pauseMin       = 10 * time.Millisecond
	pauseMax       = time.Second
	// patience bounds a call whose context doesn't, well within an id's lifetime.
	patience = 5 * time.Minute
)

// intercept sees every call below clientv3's own retries.
func (c *Client) intercept(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) (err error) {
	send := func(ctx context.Context) error { return invoke(ctx, method, request, reply, conn, options...) }
	switch request.(type) {
	case *pb.PutRequest, *pb.DeleteRangeRequest, *pb.TxnRequest, *pb.CompactionRequest, *pb.LeaseGrantRequest, *pb.LeaseRevokeRequest:
		err = c.write(ctx, send)
	default:
		err = send(ctx)
	}
	if r, ok := reply.(interface{ GetHeader() *pb.ResponseHeader }); ok && err == nil && r.GetHeader().GetRevision() > 0 {
		c.seen.Store(&sighting{r.GetHeader().Revision, time.Now()})
	}
	return err
}

// write sends copies of one request until it learns the outcome, or gives up.
func (c *Client) write(ctx context.Context, send func(context.Context) error) (err error) {
	var id store.RequestID
	// The request is in doubt once some copy may have been applied. The caller's
	// own id may have been used before.
	given, inDoubt := ctx.Value(idKey{}).(ID)
	if inDoubt {
		if id, err = outcome.ParseID(string(given)); err != nil {
			return err
		}
		if err := c.checkServer(ctx); err != nil {
			return &UnknownError{given, err}
		}
	}

	err = persist(ctx, func(ctx context.Context) (again bool, err error) {
		if !inDoubt {
			if id, err = c.newID(ctx); err != nil {
				return errors.Is(err, context.DeadlineExceeded), err
			}
		}
		err = send(outcome.Attach(ctx, id, inDoubt))
		switch {
		case !inDoubt && errors.Is(err, ErrTooOld):
			c.seen.Store(nil)
			return true, err
		case !inDoubt && errors.Is(err, rpctypes.ErrGRPCNoLeader):
			return false, err // the caller asked not to wait for one
		}
		inDoubt = inDoubt || !refused(err)
		return transient(err), err
	})
	if err == nil || !inDoubt {
		return err
	}
	// That one copy was turned down may say nothing of the others.
	text := ID(outcome.FormatID(id))
	if revision, resolveErr := c.Resolve(ctx, text); resolveErr == nil && revision == 0 {
		return err
	}
	return &UnknownError{text, err}
}

// persist calls attempt for as long as it asks, and returns its last error, or
// the context's if that ended first.
func persist(ctx context.Context, attempt func(context.Context) (again bool, err error)) error {
	start := time.Now()
	for limit, pause := attemptTimeMin, pauseMin; ; limit, pause = min(2*limit, attemptTimeMax), min(2*pause, pauseMax) {
		limited, cancel := context.WithTimeout(ctx, limit)
		again, err := attempt(limited)
		cancel()
		switch {
		case err != nil && ctx.Err() != nil:
			return ctx.Err()
		case !again || time.Since(start) > patience:
			return err
		}
		if err := wait.Sleep(ctx, pause/2+rand.N(pause/2)); err != nil {
			return err
		}
	}
}

// transient reports whether another attempt, or another node, may do better.
func transient(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Internal || overloaded(err)
}

// refused reports whether err shows that the copy it answers was not applied.
func refused(err error) bool {
	switch status.Code(err) {
	case codes.InvalidArgument, codes.NotFound, codes.FailedPrecondition, codes.OutOfRange,
		codes.PermissionDenied, codes.Unauthenticated, codes.Unimplemented:
		return true
	}
	return err != nil && (outcome.IsRefused(err) || overloaded(err))
}

func overloaded(err error) bool { return errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) }
