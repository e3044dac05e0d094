package etcdapi

import (
	"context"
	"errors"
	"math"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/base/incoming"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/frontend"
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
	sender, named := requestid.Sender(text)
	v, err := s.settle(ctx, id, !named)
	if err != nil {
		return nil, err
	}
	if v.AppliedAt() == 0 {
		id.Owner = auth.Caller{Name: sender}.Tag()
		unsettled := !named && s.othersMaySend(id, v) // first, so that nothing is applied after the check below
		switch err := s.history.Current().CheckUnapplied(id); {
		case errors.Is(err, store.TooOld):
			return nil, requestid.ErrTooOld
		case err != nil || unsettled:
			return nil, status.Errorf(codes.PermissionDenied, "cairn: %v", store.ErrOtherUsers)
		}
	}
	return wrapperspb.Int64(v.AppliedAt()), nil
}

// settle is fence, but for a plain id it makes sure that the verdict holds for other users' copies too.
func (s *Server) settle(ctx context.Context, id store.RequestID, plain bool) (store.Result, error) {
	v, err := s.fence(ctx, id, plain)
	if err == nil && plain && s.othersMaySend(id, v) { // the verdict was that of another call of the caller's, just ahead of this one
		return s.fence(ctx, id, true)
	}
	return v, err
}

// othersMaySend reports whether another user could still apply a request under a plain id, on which the caller has the verdict v.
func (s *Server) othersMaySend(id store.RequestID, v store.Result) bool {
	state := s.history.Current()
	return !v.ShowsSender() && state.Policy().Enabled() && !state.UnnamedIsFenced(id)
}

// fence returns the verdict on the caller's request, and sees to it that no copy ever gets another.
// With unnamed, it also calls off other users' copies whose ids name nobody.
func (s *Server) fence(ctx context.Context, id store.RequestID, unnamed bool) (store.Result, error) {
	p := store.Proposal{Command: store.Command{Kind: store.KindFence}, ID: id, Repeat: true}
	if unnamed {
		p.Digest = p.Command.Digest(false)
	}
	v, err := s.submitFor(ctx, p)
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
	hasEarlierCopies := repeat && malformed == nil && (requestid.TakesID(method, request) || requestid.Queues(method))
	if !hasEarlierCopies || errors.Is(err, requestid.ErrPlaceLost) {
		return err
	}
	ofThisCopy := errors.Is(err, requestid.ErrOtherSender) ||
		requestid.IsOverRate(err) && !requestid.Queues(method) && len(incoming.Values(ctx, requestid.NotLastKey)) > 0
	if _, applied := requestid.AppliedAt(err); applied || ofThisCopy {
		return err
	}
	state := s.history.Current()
	if state == nil {
		return frontend.ErrUnknown
	}
	caller, refusal := s.checkAccess(ctx, state, anyUser)
	// A verdict speaks only of its owner's copies, and copies can come as different users.
	unlessAnothers := func() error {
		if caller.Name != "" && refusal == auth.Allowed &&
			(!requestid.MaySend(ctx, caller.Name) || errors.Is(s.history.Current().CheckUnapplied(id), store.ErrOtherUsers)) {
			return requestid.ErrOtherSender
		}
		return err
	}
	nameless, private := requestid.Nameless(ctx)
	plain := nameless && !private
	switch v, found := state.Remembered(ownedBy(id, caller, refusal)); {
	case found && v.AppliedAt() != 0:
		return withoutResponse(v, err)
	case found && !(plain && s.othersMaySend(id, v)):
		return unlessAnothers()
	case status.Code(err) == codes.Unavailable: // there is no leader to ask
		return frontend.ErrUnknown
	case refusal != auth.Allowed: // clients sign in again on exactly this error, which speaks only of this copy
		return refusal.Err()
	}
	v, unsettled := s.settle(ctx, id, plain)
	switch {
	case unsettled == nil && v.AppliedAt() == 0:
		return unlessAnothers()
	case unsettled == nil:
		return requestid.Applied(v.AppliedAt(), err)
	case errors.Is(unsettled, requestid.ErrTooOld) || errors.Is(unsettled, refusalErrors[store.SinceAhead]):
		return unsettled
	}
	return frontend.ErrUnknown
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
