package etcdapi

import (
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/incoming"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/server/frontend"
)

// leaderlessFor returns the Backend's Leaderless if the caller requires a
// leader, or else nil.
func (s *Server) leaderlessFor(ctx context.Context) <-chan struct{} {
	if slices.Contains(incoming.Values(ctx, rpctypes.MetadataRequireLeaderKey), rpctypes.MetadataHasLeader) {
		return s.backend.Leaderless()
	}
	return nil
}

// requiringLeader returns a handler that stops waiting once leaderless is closed. It spares the calls that may wait
// for long in any case, and signing in, which has errors of its own.
func requiringLeader(leaderless <-chan struct{}, method string, handler grpc.UnaryHandler) grpc.UnaryHandler {
	if leaderless == nil || requestid.Queues(method) || method == pb.Auth_Authenticate_FullMethodName {
		return handler
	}
	return func(ctx context.Context, request any) (any, error) {
		ctx, cancel := context.WithCancelCause(ctx) // which lasts as long as the call, as a handler may expect
		returned := make(chan struct{})
		defer close(returned)
		go func() {
			select {
			case <-leaderless:
				cancel(rpctypes.ErrGRPCNoLeader)
			case <-returned:
			}
		}()
		response, err := handler(ctx, request)
		_, applied := requestid.AppliedAt(err)
		gaveUp := errors.Is(err, context.Canceled) || status.Code(err) == codes.Canceled || status.Code(err) == codes.Unavailable
		switch {
		case applied || !gaveUp || !errors.Is(context.Cause(ctx), rpctypes.ErrGRPCNoLeader):
			return response, err
		case requestid.TakesID(method, request) && !requestid.IsRefused(err):
			return nil, frontend.ErrUnknown
		}
		return nil, rpctypes.ErrGRPCNoLeader
	}
}
