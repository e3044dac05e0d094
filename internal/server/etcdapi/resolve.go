package etcdapi

import (
	"context"
	"errors"
	"math"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// resolveService describes the Resolve call. It is written by hand, because its one method uses only standard
// wrapper messages.
var resolveService = grpc.ServiceDesc{
	ServiceName: requestid.Service,
	HandlerType: (*any)(nil),
	Methods: []grpc.MethodDesc{{
		MethodName: requestid.ResolveMethod,
		Handler: func(server any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
			request := new(wrapperspb.StringValue)
			if err := decode(request); err != nil {
				return nil, err
			}
			info := &grpc.UnaryServerInfo{Server: server, FullMethod: requestid.ResolvePath}
			return intercept(ctx, request, info, func(ctx context.Context, _ any) (any, error) {
				return server.(*Server).resolve(ctx, request.Value)
			})
		},
	}},
}

func (s *Server) resolve(ctx context.Context, text string) (*wrapperspb.Int64Value, error) {
	id, err := requestid.ParseID(text)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "cairn: %v", err)
	}
	revision, err := s.resolveOrFence(ctx, id)
	if err != nil {
		return nil, err
	}
	return wrapperspb.Int64(revision), nil
}

// resolveOrFence returns the revision at which the caller's request was applied. If it was not applied,
// resolveOrFence fences the id so that no copy ever will be, and returns 0.
func (s *Server) resolveOrFence(ctx context.Context, id requestid.ID) (revision int64, err error) {
	result, err := s.submitFor(ctx, store.Proposal{Command: store.Command{Kind: store.KindFence}, ID: id, Repeat: true})
	if result.Refusal == store.Accepted || result.Refusal == store.TooOld || result.Refusal == store.SinceAhead {
		return result.AppliedAt(), err
	}
	return 0, nil // any other refusal has been logged, and so is final
}

// errorForAllCopies returns the error for the client of a call that failed with err. Most errors imply that a
// write was not applied. But if the request is a repeat, the check that refused it knew nothing of the earlier
// copies. So err is returned unchanged only once it is known to be true of every copy.
func (s *Server) errorForAllCopies(ctx context.Context, method string, request any, err error) error {
	id, repeat, malformed := requestid.Attached(ctx)
	if !repeat || malformed != nil || !requestid.TakesID(method, request) {
		return err
	}
	if _, applied := requestid.AppliedAt(err); applied {
		return err
	}
	state := s.history.Current()
	if state == nil {
		return errUnknown
	}
	caller, refusal := s.checkAccess(ctx, state, identified)
	if result, found := state.Remembered(ownedBy(id, caller, refusal)); found {
		return withoutResponse(result, err)
	}
	switch {
	case status.Code(err) == codes.Unavailable: // there is no leader to ask
		return errUnknown
	case refusal != auth.Allowed: // clients authenticate again on exactly this error, and know that it is only about this copy
		return refusal.Err()
	}
	revision, resolveErr := s.resolveOrFence(ctx, id)
	switch {
	case resolveErr == nil && revision == 0:
		return err
	case resolveErr == nil:
		return requestid.Applied(revision, err)
	case errors.Is(resolveErr, requestid.ErrTooOld) || errors.Is(resolveErr, refusalErrors[store.SinceAhead]):
		return resolveErr
	}
	return errUnknown
}

// ownedBy returns id with the caller as its owner. A caller that cannot be identified gets an owner tag that
// matches only requests made while authentication was off. The tag 0 would match everyone's.
func ownedBy(id requestid.ID, caller auth.Caller, refusal auth.Refusal) requestid.ID {
	id.Owner = caller.Tag()
	if id.Owner == 0 && refusal != auth.Allowed {
		id.Owner = math.MaxUint32
	}
	return id
}

// accepted returns the result of the caller's request, if this node knows that some copy of it was accepted.
func (s *Server) accepted(ctx context.Context) (result store.Result, found bool) {
	if id, _, _ := requestid.Attached(ctx); !id.IsZero() {
		state := s.history.Current()
		caller, refusal := s.checkAccess(ctx, state, identified)
		result, found = state.Remembered(ownedBy(id, caller, refusal))
	}
	return result, found && result.Refusal == store.Accepted
}

// withoutResponse returns the error for a request that has a result, but whose response cannot be sent for the
// given reason. If the request was applied, the error says at which revision.
func withoutResponse(result store.Result, reason error) error {
	if revision := result.AppliedAt(); revision != 0 {
		return requestid.Applied(revision, reason)
	}
	return reason
}
