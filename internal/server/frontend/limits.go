package frontend

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"syscall"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/storage/values"
)

const (
	// ResponseBytesFree of a response are left to the limit on streams.
	ResponseBytesFree = 4 << 10
	// headerBytesMax bounds a call's metadata.
	headerBytesMax = 64 << 10
	// descriptorsKept are not for clients, beside the share of the cache of values: the log, peers and the bucket
	// must never go without. Under a low limit on open files, half are.
	descriptorsKept = 1024
)

// LimitError returns the status that tells a client of a limit.
func LimitError(err error) error {
	return status.Error(codes.ResourceExhausted, "cairn: "+err.Error())
}

// connectionsPossible returns how many connections the limit on open files allows.
func connectionsPossible() int64 {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return math.MaxInt64
	}
	limit := int64(min(files.Cur, math.MaxInt64))
	return max(limit-descriptorsKept-int64(values.FilesPossible()), limit/2)
}

// AccountOf returns the account of a call that has been let in.
func AccountOf(ctx context.Context) *quota.Account { return grpcserver.CallOf(ctx).Account() }

// chargingResponses returns an interceptor that charges for each response of another's,
// until it is written, which for a client that does not read may be never.
func (s *Frontend) chargingResponses(next grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		mayAskAgain := s.options.Repeatable != nil && (onlyReads(request) || requestid.TakesID(info.FullMethod, request))
		if mayAskAgain {
			ctx = s.options.Repeatable(ctx)
		}
		response, err := next(ctx, request, info, handler)
		ask := func() (any, error) { return next(ctx, request, info, handler) }
		if unpaid, ok := errors.AsType[quota.NoRoomError](err); ok {
			return s.askAgain(ctx, unpaid.Bytes, ask)
		} else if err != nil {
			return nil, err
		}
		// One that did not come from build shares its bytes with the store, or is a proxy's.
		call, size := grpcserver.CallOf(ctx), int64(proto.Size(response.(proto.Message)))
		if call.Fit(size) || size < ResponseBytesFree {
			return response, nil
		}
		if mayAskAgain && onlyReads(request) {
			if call.TryKeep(size) {
				return response, nil
			}
			return s.askAgain(ctx, size, ask)
		}
		// It is at hand already, so it would be in no account while it waited for room.
		release, err := call.Account().Borrow(size, onlyReads(request))
		switch {
		case err == nil:
			context.AfterFunc(ctx, release)
			return response, nil
		case onlyReads(request):
			return nil, LimitError(err)
		case !mayAskAgain:
			return nil, ErrUnknown // a refusal would say that nothing was written
		}
		return s.askWriteAgain(ctx, size, appliedAt(response), ask)
	}
}

// askWriteAgain is askAgain for a write that was applied at a revision, or else changed nothing, though its repeat
// may. While no response shows a change, a refusal is true, and a repeat that is in doubt says so by its own error.
func (s *Frontend) askWriteAgain(ctx context.Context, size, applied int64, ask func() (any, error)) (any, error) {
	response, err := s.askAgain(ctx, size, func() (any, error) {
		response, err := ask()
		applied = cmp.Or(applied, appliedAt(response))
		return response, err
	})
	if err != nil && applied != 0 {
		return nil, requestid.Applied(applied, err)
	}
	return response, err
}

// askAgain waits, with empty hands, for the room that a response lacked, and then asks for it again.
func (s *Frontend) askAgain(ctx context.Context, size int64, ask func() (any, error)) (any, error) {
	call := grpcserver.CallOf(ctx)
	for wanted := size; ; wanted = size + size/4 { // it is growing, and must not outgrow each room in turn
		room := call.Account().Room()
		if err := s.Await(ctx, &room, wanted); err != nil {
			return nil, cmp.Or(status.FromContextError(ctx.Err()).Err(), LimitError(err))
		}
		call.Keep(&room)
		response, err := ask()
		if unpaid, ok := errors.AsType[quota.NoRoomError](err); ok {
			size = unpaid.Bytes
		} else if err != nil {
			return nil, err
		} else if size = int64(proto.Size(response.(proto.Message))); call.TryKeep(size) {
			call.Fit(size)
			return response, nil
		}
	}
}

// appliedAt returns the revision at which a response shows that its write was applied, or 0.
func appliedAt(response any) int64 {
	switch r := response.(type) {
	case *pb.PutResponse:
		return r.GetHeader().GetRevision()
	case *pb.DeleteRangeResponse: // it is large, so it has deleted something
		return r.GetHeader().GetRevision()
	case *pb.TxnResponse:
		if showsChange(r) {
			return r.GetHeader().GetRevision()
		}
	}
	return 0
}

// showsChange reports whether a transaction, or one within it, has put or deleted a key.
func showsChange(txn *pb.TxnResponse) bool {
	return slices.ContainsFunc(txn.GetResponses(), func(op *pb.ResponseOp) bool {
		return op.GetResponsePut() != nil || op.GetResponseDeleteRange().GetDeleted() > 0 || showsChange(op.GetResponseTxn())
	})
}

// onlyReads reports whether a request that can have a large response changes nothing.
func onlyReads(request any) bool {
	switch r := request.(type) {
	case *pb.RangeRequest, *pb.LeaseTimeToLiveRequest, *pb.LeaseLeasesRequest:
		return true
	case *pb.TxnRequest:
		return !requestid.Writes(r)
	}
	return false
}

// Await gives up once the client's line has stood still for as long as a write may take.
func (s *Frontend) Await(ctx context.Context, room *quota.Room, bytes int64) error {
	return room.Await(ctx, bytes, cmp.Or(s.options.WriteTimeout, DefaultWriteTimeout), connectionOf(ctx))
}

// An OversizeError is why there is no room for a response.
type OversizeError struct{ Err error }

func (o OversizeError) Error() string {
	return o.Err.Error() + "; read a large range with a limit, or by RangeStream"
}
