package failover

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
)

const (
	// A node may answer probes and yet never answer a write, so each attempt has a timeout. It starts at
	// attemptTimeoutMin, and doubles whenever it is reached, since the cluster or the link may be slow.
	attemptTimeoutMin = 2 * time.Second
	// slowLinkBytesPerSecond is the speed by which that timeout is extended, so that a large request has time
	// to be sent.
	slowLinkBytesPerSecond = 100 << 10
	// seenRevisionAgeMax is how long a revision from a response is used for new ids. An id is valid only
	// while the cluster remembers all ids since its revision, so an old revision would shorten its life.
	seenRevisionAgeMax = 10 * time.Second
)

// The methods of locks and elections. Their own packages would bring etcd's server into every client.
const (
	lockMethod     = "/v3lockpb.Lock/Lock"
	campaignMethod = "/v3electionpb.Election/Campaign"
	observeMethod  = "/v3electionpb.Election/Observe"
)

// An Invoker makes a unary call.
type Invoker func(ctx context.Context, method string, request, reply any) error

func (r *Retrier) interceptUnary(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoker grpc.UnaryInvoker, options ...grpc.CallOption) error {
	once := func(ctx context.Context, method string, request, reply any) error {
		return invoker(ctx, method, request, reply, conn, options...)
	}
	call := r.repeating(once)
	if requestid.TakesID(method, request) {
		call = r.exactlyOnce(once)
	} else if method == lockMethod || method == campaignMethod {
		call = r.repeatingLock(once)
	}
	err := call(ctx, method, request, reply)
	response, ok := reply.(interface{ GetHeader() *pb.ResponseHeader })
	switch {
	case errors.Is(err, rpctypes.ErrGRPCUserEmpty):
		r.seenBy(ctx).Store(nil)
	case err == nil && ok && response.GetHeader().GetRevision() > 0 && !strings.HasPrefix(method, requestid.AuthPrefix): // anyone may sign in, so that proves no access
		r.seenBy(ctx).Store(&seenRevision{response.GetHeader().Revision, time.Now()})
	}
	return err
}

// repeating returns an Invoker for calls that are safe to repeat.
func (r *Retrier) repeating(once Invoker) Invoker {
	return func(ctx context.Context, method string, request, reply any) error {
		for loop := (retryLoop{retrier: r, method: method}); ; {
			err := once(loop.begin(ctx), method, request, reply)
			if err == nil {
				return nil
			}
			if err := loop.again(ctx, err); err != nil {
				return err
			}
		}
	}
}

// exactlyOnce returns an Invoker for writes.
func (r *Retrier) exactlyOnce(once Invoker) Invoker {
	return func(ctx context.Context, method string, request, reply any) error {
		w := write{loop: retryLoop{retrier: r, method: method}, ask: r.repeating(once), timeout: attemptTimeoutMin}
		if message, ok := request.(proto.Message); ok {
			w.timeout += time.Duration(proto.Size(message)) * time.Second / slowLinkBytesPerSecond
		}
		err := w.run(ctx, func(ctx context.Context) error { return once(ctx, method, request, reply) })
		if err == nil || !w.inDoubt {
			return err
		}
		return w.resolve(ctx, err)
	}
}

// unappliableID has a revision that no cluster reaches, so a write with this id is never applied, and never
// in doubt. It is used for a caller that the cluster does not let in, and that therefore could not resolve a
// real id. The write is still sent, so that the caller gets the node's own error.
var unappliableID = requestid.FormatID(requestid.ID{Since: math.MaxInt64})

// A write is the state that the attempts of one write request share.
type write struct {
	loop    retryLoop
	ask     Invoker
	timeout time.Duration // for the next attempt

	id      string
	given   bool // the caller gave the id
	inDoubt bool // some attempt may have been applied
}

// run makes attempts until it has an answer, or gives up. While no attempt can have been applied, each gets a
// fresh id.
func (w *write) run(ctx context.Context, send func(context.Context) error) (err error) {
	r := w.loop.retrier
	md, _ := metadata.FromOutgoingContext(ctx)
	if ids := md[requestid.IDKey]; len(ids) > 0 {
		if _, err := requestid.ParseID(ids[0]); err != nil {
			return requestid.Refused(codes.InvalidArgument, err)
		}
		w.id = ids[0]
		w.given = true
		w.inDoubt = requestid.IsRepeat(md[requestid.RepeatKey])
	}
	for {
		if !w.inDoubt && !w.given {
			w.id, err = r.NewID(ctx, w.ask)
			if errors.Is(err, rpctypes.ErrGRPCUserEmpty) || errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
				w.id = unappliableID
			} else if err != nil {
				return err
			}
		}
		labeled := metadata.Join(md)
		labeled[requestid.IDKey] = []string{w.id}
		labeled[requestid.RepeatKey] = []string{strconv.FormatBool(w.inDoubt)}
		limited, cancel := context.WithTimeout(metadata.NewOutgoingContext(w.loop.begin(ctx), labeled), w.timeout)
		err = send(limited)
		cancel()
		if status.Code(err) == codes.DeadlineExceeded {
			w.timeout *= 2
		}
		if err == nil {
			return nil
		}
		mayRepeat := w.noteFailure(ctx, err)
		if !mayRepeat {
			return err
		}
		if err := w.loop.backOff(ctx, err); err != nil {
			return err
		}
	}
}

// noteFailure records whether a failed attempt may have been applied, and reports whether to make another.
func (w *write) noteFailure(ctx context.Context, err error) (mayRepeat bool) {
	r := w.loop.retrier
	w.inDoubt = w.inDoubt || w.loop.sent() && !refused(err) && w.id != unappliableID
	switch {
	case !w.inDoubt && !w.given && (errors.Is(err, requestid.ErrTooOld) || errors.Is(err, requestid.ErrSinceAhead)):
		r.seenBy(ctx).Store(nil) // the id's revision was from before a recovery or a restore
		w.loop.stay()
		return true
	case !w.inDoubt && w.loop.lacksLeader(err):
		return false
	case errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests):
		w.loop.stay()
		return w.inDoubt || r.RetryOverload
	}
	return transient(err) || status.Code(err) == codes.DeadlineExceeded
}

// resolve returns the error for a write that is in doubt. The refusal of the last attempt may say nothing
// about the earlier ones, so resolve asks the cluster. Only if no attempt was applied does the caller get an
// ordinary error.
func (w *write) resolve(ctx context.Context, failure error) error {
	timeout := w.loop.retrier.RetryTimeout // a node has just answered, so the cluster is there to be asked
	if !refused(failure) {
		timeout = attemptTimeoutMin
	}
	asking, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	revision := new(wrapperspb.Int64Value)
	err := w.ask(asking, requestid.ResolvePath, wrapperspb.String(w.id), revision)
	if err == nil && revision.Value == 0 {
		return failure
	}
	return w.loop.retrier.Unknown(w.id, cmp.Or(ctx.Err(), failure))
}

// refused reports whether err shows that the attempt which it answers was not applied.
func refused(err error) bool {
	switch status.Code(err) {
	case codes.InvalidArgument, codes.NotFound, codes.FailedPrecondition, codes.OutOfRange,
		codes.PermissionDenied, codes.Unauthenticated, codes.Unimplemented:
		return true
	}
	return requestid.IsRefused(err) || isNoLeader(err) ||
		errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) || errors.Is(err, rpctypes.ErrGRPCNoSpace)
}

// A seenRevision is the revision in a response's header, and the time at which it arrived.
type seenRevision struct {
	revision int64
	at       time.Time
}

// seenBy returns the place for the latest revision seen by calls like ctx's: those with a token, or those
// without. They are kept apart so that a caller without a token gets a real id only while the cluster lets
// such callers in.
func (r *Retrier) seenBy(ctx context.Context) *atomic.Pointer[seenRevision] {
	md, _ := metadata.FromOutgoingContext(ctx)
	if tokens := slices.Concat(md[rpctypes.TokenFieldNameGRPC], md[rpctypes.TokenFieldNameSwagger]); len(tokens) > 0 && tokens[0] != extension.AnonymousToken {
		return &r.seenWithToken
	}
	return &r.seenWithout
}

// NewID returns a fresh request id. If it must ask the cluster for a revision, it uses ask.
func (r *Retrier) NewID(ctx context.Context, ask Invoker) (string, error) {
	var id requestid.ID
	if seen := r.seenBy(ctx).Load(); seen != nil && time.Since(seen.at) < seenRevisionAgeMax {
		id.Since = seen.revision
	} else {
		response := new(pb.StatusResponse)
		if err := ask(ctx, pb.Maintenance_Status_FullMethodName, &pb.StatusRequest{}, response); err != nil {
			return "", err
		}
		id.Since = response.GetHeader().GetRevision()
	}
	rand.Read(id.Nonce[:])
	return requestid.FormatID(id), nil
}
