package etcdapi

import (
	"context"
	"errors"
	"math"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/auth"
	"github.com/cairn-kv/cairn/internal/outcome"
	"github.com/cairn-kv/cairn/internal/store"
)

// outcomeService is written by hand: its one call needs no messages of its own.
var outcomeService = grpc.ServiceDesc{
	ServiceName: outcome.Service,
	HandlerType: (*any)(nil),
	Methods: []grpc.MethodDesc{{
		MethodName: outcome.ResolveMethod,
		Handler: func(server any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
			request := new(wrapperspb.StringValue)
			if err := decode(request); err != nil {
				return nil, err
			}
			info := &grpc.UnaryServerInfo{Server: server, FullMethod: outcome.ResolvePath}
			return intercept(ctx, request, info, func(ctx context.Context, _ any) (any, error) {
				return server.(*Server).resolve(ctx, request.Value)
			})
		},
	}},
}

func (s *Server) resolve(ctx context.Context, text string) (*wrapperspb.Int64Value, error) {
	id, err := outcome.ParseID(text)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "cairn: %v", err)
	}
	revision, err := s.settle(ctx, id)
	if err != nil {
		return nil, err
	}
	if revision == 0 { // which speaks only of the caller's own requests, but will be taken for "never"
		id.Owner = auth.Caller{Name: outcome.Sender(text)}.Tag()
		switch err := s.history.Current().CheckUnapplied(id); {
		case errors.Is(err, store.TooOld):
			return nil, outcome.ErrTooOld
		case err != nil:
			return nil, status.Errorf(codes.PermissionDenied, "cairn: %v", err)
		}
	}
	return wrapperspb.Int64(revision), nil
}

// settle returns the revision at which the caller's request was applied, or else
// sees to it that no copy ever is, and returns 0.
func (s *Server) settle(ctx context.Context, id store.RequestID) (revision int64, err error) {
	v, err := s.submitFor(ctx, store.Proposal{Command: store.Command{Kind: store.KindFence}, ID: id, Repeat: true})
	if v.Refusal == store.Accepted || v.Refusal == store.TooOld || v.Refusal == store.SinceAhead {
		return v.AppliedAt(), err
	}
	return 0, nil // any other refusal has been logged, and so is final
}

// errorForAllCopies returns what to tell the sender of a call that failed with err.
// Most errors say that a write was not applied, but whichever check turned away a
// repeat knew nothing of the earlier copies. So such an error stands only once it is
// true of them all.
func (s *Server) errorForAllCopies(ctx context.Context, method string, request any, err error) error {
	id, repeat, malformed := outcome.Attached(ctx)
	if !repeat || malformed != nil || !outcome.TakesID(method, request) {
		return err
	}
	if _, applied := outcome.AppliedAt(err); applied {
		return err
	}
	state := s.history.Current()
	if state == nil {
		return errUnknown
	}
	caller, refusal := s.judge(ctx, state, anyUser)
	if v, found := state.Remembered(ownedBy(id, caller, refusal)); found {
		return withoutResponse(v, err)
	}
	switch {
	case status.Code(err) == codes.Unavailable: // there is no leader to ask
		return errUnknown
	case refusal != auth.Allowed: // clients sign in again on exactly this error, which speaks only of this copy
		return refusal.Err()
	}
	revision, unsettled := s.settle(ctx, id)
	switch {
	case unsettled == nil && revision == 0:
		return err
	case unsettled == nil:
		return outcome.Applied(revision, err)
	case errors.Is(unsettled, outcome.ErrTooOld) || errors.Is(unsettled, refusalErrors[store.SinceAhead]):
		return unsettled
	}
	return errUnknown
}

// ownedBy returns id as a caller's. One who cannot be identified gets a tag that finds
// only the requests from when there were no users, whereas 0 would find everyone's.
func ownedBy(id store.RequestID, caller auth.Caller, refusal auth.Refusal) store.RequestID {
	if id.Owner = caller.Tag(); id.Owner == 0 && refusal != auth.Allowed {
		id.Owner = math.MaxUint64
	}
	return id
}

// accepted returns the verdict on the caller's request, if this node knows that some copy was accepted.
func (s *Server) accepted(ctx context.Context) (v store.Verdict, found bool) {
	if id, _, _ := outcome.Attached(ctx); !id.IsZero() {
		state := s.history.Current()
		caller, refusal := s.judge(ctx, state, anyUser)
		v, found = state.Remembered(ownedBy(id, caller, refusal))
	}
	return v, found && v.Refusal == store.Accepted
}

// withoutResponse returns the error for a request that has the verdict v, but cannot
// be answered for the given reason.
func withoutResponse(v store.Verdict, reason error) error {
	if revision := v.AppliedAt(); revision != 0 {
		return outcome.Applied(revision, reason)
	}
	return reason
}
