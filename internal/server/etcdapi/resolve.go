package etcdapi

import (
	"context"
	"errors"
	"math"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// resolveService is written by hand: its one call needs no messages of its own.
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
	v, err := s.fence(ctx, id)
	if err != nil {
		return nil, err
	}
	if v.AppliedAt() == 0 { // which speaks only of the caller's own requests, but will be taken for "never"
		state := s.history.Current()
		sender, named := requestid.Sender(text)
		id.Owner = auth.Caller{Name: sender}.Tag()
		sent := v.Refusal != store.Fenced && v.Refusal.Denial() == auth.Allowed // a fence gets no other verdict by itself
		unknownSender := !named && !sent && state.Policy().Enabled()
		if unknownSender {
			id.Owner = nobody
		}
		switch err := state.CheckUnapplied(id); {
		case errors.Is(err, store.TooOld):
			return nil, requestid.ErrTooOld
		case err != nil && unknownSender:
			return nil, status.Errorf(codes.PermissionDenied, "cairn: %v. If you sent it, add @ and your user name to its id", err)
		case err != nil:
			return nil, status.Errorf(codes.PermissionDenied, "cairn: %v", err)
		}
	}
	return wrapperspb.Int64(v.AppliedAt()), nil
}

// fence returns the verdict on the caller's request, and sees to it that no copy ever gets another.
func (s *Server) fence(ctx context.Context, id store.RequestID) (store.Result, error) {
	v, err := s.submitFor(ctx, store.Proposal{Command: store.Command{Kind: store.KindFence}, ID: id, Repeat: true})
	if v.Refusal == store.Accepted || v.Refusal == store.TooOld || v.Refusal == store.SinceAhead {
		return v, err
	}
	return v, nil // any other refusal has been logged, and so is final
}

// errorForAllCopies returns what to tell the sender of a call that failed with err.
// Most errors say that a write was not applied, but whichever check turned away a
// repeat knew nothing of the earlier copies. So such an error stands only once it is
// true of them all.
func (s *Server) errorForAllCopies(ctx context.Context, method string, request any, err error) error {
	id, repeat, malformed := requestid.Attached(ctx)
	if !repeat || malformed != nil || !requestid.TakesID(method, request) {
		return err
	}
	if _, applied := requestid.AppliedAt(err); applied || errors.Is(err, requestid.ErrOtherSender) { // which speaks only of this copy
		return err
	}
	state := s.history.Current()
	if state == nil {
		return errUnknown
	}
	caller, refusal := s.checkAccess(ctx, state, anyUser)
	if v, found := state.Remembered(ownedBy(id, caller, refusal)); found {
		return withoutResponse(v, err)
	}
	switch {
	case status.Code(err) == codes.Unavailable: // there is no leader to ask
		return errUnknown
	case refusal != auth.Allowed: // clients sign in again on exactly this error, which speaks only of this copy
		return refusal.Err()
	}
	v, unsettled := s.fence(ctx, id)
	switch {
	case unsettled == nil && v.AppliedAt() == 0:
		return err
	case unsettled == nil:
		return requestid.Applied(v.AppliedAt(), err)
	case errors.Is(unsettled, requestid.ErrTooOld) || errors.Is(unsettled, refusalErrors[store.SinceAhead]):
		return unsettled
	}
	return errUnknown
}

// invitingNoSecondWrite returns an interceptor that applies outcome.WithoutID to another's errors.
func invitingNoSecondWrite(next grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		response, err := next(ctx, request, info, handler)
		if err != nil && requestid.TakesID(info.FullMethod, request) && len(metadata.ValueFromIncomingContext(ctx, requestid.IDKey)) == 0 {
			err = requestid.WithoutID(err)
		}
		return response, err
	}
}

// nobody is an owner that finds only the receipts that hold for all users, whereas 0 would find everyone's.
const nobody = math.MaxUint64

// ownedBy returns id as a caller's, or as nobody's if they cannot be identified.
func ownedBy(id store.RequestID, caller auth.Caller, refusal auth.Refusal) store.RequestID {
	if id.Owner = caller.Tag(); id.Owner == 0 && refusal != auth.Allowed {
		id.Owner = nobody
	}
	return id
}

// accepted returns the verdict on the caller's request, if this node knows that some copy was accepted.
func (s *Server) accepted(ctx context.Context) (v store.Result, found bool) {
	if id, _, _ := requestid.Attached(ctx); !id.IsZero() {
		state := s.history.Current()
		caller, refusal := s.checkAccess(ctx, state, anyUser)
		v, found = state.Remembered(ownedBy(id, caller, refusal))
	}
	return v, found && v.Refusal == store.Accepted
}

// withoutResponse returns the error for a request that has the verdict v, but cannot
// be answered for the given reason.
func withoutResponse(v store.Result, reason error) error {
	if revision := v.AppliedAt(); revision != 0 {
		return requestid.Applied(revision, reason)
	}
	return reason
}
