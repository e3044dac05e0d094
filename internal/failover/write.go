package failover

import (
	"cmp"
	"context"
	"errors"
	"math"
	mathrand "math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
)

// unappliableID has a revision that no cluster reaches, so a write under it is never applied, and never in
// doubt. It gets a node's own error for a caller that is not let in, and so could not resolve an id.
var unappliableID = requestid.FormatID(requestid.ID{Since: math.MaxInt64})

// A write is the copies of one request.
type write struct {
	loop    retryLoop
	ask     Invoker
	request any
	timeout time.Duration // for the next copy
	bytes   int           // of its request

	id      string
	sender  sender // of an id that is not given
	given   bool   // the id is the caller's own
	tooOld  int    // how many of its ids were
	inDoubt bool   // some copy may have been applied

	began    time.Time // of its first copy
	overRate error     // a rate's refusal of a copy that was not the last
}

func (r *Retrier) newWrite(method string, request any) write {
	w := write{loop: retryLoop{retrier: r, method: method}, request: request, timeout: r.copyTimeout(request)}
	if message, ok := request.(proto.Message); ok {
		w.bytes = proto.Size(message)
		w.timeout += time.Duration(w.bytes) * time.Second / slowLinkBytesPerSecond
	}
	return w
}

func (w *write) isContested() bool { return w.loop.retrier.contests.lossTook(w.request) > 0 }

// adoptID takes the id that the call comes with, if any.
func (w *write) adoptID(ctx context.Context) error {
	if ids := metadata.ValueFromOutgoingContext(ctx, requestid.IDKey); len(ids) > 0 {
		if _, err := requestid.ParseID(ids[0]); err != nil {
			return requestid.Refused(codes.InvalidArgument, err)
		}
		w.id, w.given = ids[0], true
		w.inDoubt = requestid.IsRepeat(w.id, func(key string) []string { return metadata.ValueFromOutgoingContext(ctx, key) })
	}
	if answered, ok := ctx.Value(answeredKey{}).(*string); ok && *answered != "" {
		w.id, w.inDoubt = *answered, true
	}
	return nil
}

// tryNewID gives w a new id, and reports true, if that takes no call and the id need name no sender.
func (w *write) tryNewID(ctx context.Context) bool {
	r := w.loop.retrier
	since, ok := r.recentRevision(ctx)
	if ok {
		w.id = idSince(since)
	}
	return ok && r.Sender == nil
}

// labeled returns the context for w's next copy, which is a.
func (w *write) labeled(ctx context.Context, a *attempt) context.Context {
	a.sole = !w.inDoubt && (w.id != unappliableID || !w.loop.retrier.strays.Load())
	id, isRepeat := w.label(), strconv.FormatBool(!a.sole)
	if w.inDoubt && w.overRate == nil {
		ctx = metadata.AppendToOutgoingContext(ctx, requestid.NotLastKey, "true")
	}
	if w.given && !w.inDoubt { // it has its caller's mark
		return ctx
	}
	if !w.given && metadata.ValueFromOutgoingContext(ctx, requestid.RepeatKey) == nil {
		return metadata.AppendToOutgoingContext(ctx, requestid.IDKey, id, requestid.RepeatKey, isRepeat)
	}
	md, _ := metadata.FromOutgoingContext(ctx) // which is a copy
	md[requestid.IDKey], md[requestid.RepeatKey] = []string{id}, []string{isRepeat}
	return metadata.NewOutgoingContext(ctx, md)
}

// run sends copies until it has an answer, or gives up.
func (w *write) run(ctx context.Context, send func(context.Context) error) (err error) {
	r := w.loop.retrier
	if err := w.adoptID(ctx); err != nil {
		return err
	}
	if !w.inDoubt && !r.refused.maySend() {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	var leaveGate func(answered bool)  // after the first copy
	if r.RetryOverload && !w.inDoubt { // a proxy has a gate of its own
		if leaveGate = r.gate.enter(ctx, w.bytes, &r.findings.voterless, w.isContested); leaveGate == nil {
			return cmp.Or(status.FromContextError(ctx.Err()).Err(), rpctypes.ErrGRPCRequestTooManyRequests)
		}
		defer func() {
			if leaveGate != nil {
				leaveGate(false)
			}
		}()
	}
	for hasTurn := false; ; {
		if a := aheadOf(ctx); a != nil {
			w.id = a.id
		} else if !w.inDoubt && !w.given {
			if w.id, err = r.NewID(ctx, w.ask); errors.Is(err, rpctypes.ErrGRPCUserEmpty) || errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
				w.id = unappliableID
			} else if err != nil {
				return err
			}
			w.sender.guess(ctx, r)
		}
		sending := w.loop.begin(ctx)
		sending = w.labeled(sending, w.loop.last)
		began := w.loop.lastBegan
		w.began = cmp.Or(w.began, began)
		limited, cancel := context.WithDeadline(sending, began.Add(w.timeout))
		err = send(limited)
		if cancel(); leaveGate != nil {
			leaveGate(err == nil)
			leaveGate = nil
		}
		if status.Code(err) == codes.DeadlineExceeded || time.Since(began) >= w.timeout { // the node may be first to say so
			w.timeout *= 2
			w.loop.noteStrain()
		}
		if err == nil {
			r.refused.noteAnswer()
		}
		if w.overRate != nil && status.Code(err) == codes.Aborted && requestid.IsRefused(err) { // that refusal has called the id off
			err = w.overRate
		}
		if err == nil || !w.noteFailure(ctx, err) {
			return err
		}
		if r.RetryOverload && !w.inDoubt && errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
			if deadline, ok := ctx.Deadline(); r.refused.noteRefusal() || ok && time.Until(deadline) < 2*pauseMax {
				return err
			}
			if !hasTurn {
				end := r.refused.awaitTurn(ctx, pauseMax/2+mathrand.N(pauseMax/2))
				if hasTurn = end != nil; !hasTurn {
					return err
				}
				defer end()
				w.loop.pause = 0
			}
		}
		if err := w.loop.backOff(ctx, err); err != nil {
			return err
		}
	}
}

// label returns the id as a copy carries it. Copies can be taken for different users, as when a certificate is replaced.
// If the id names one, a node refuses the others. If it does not, and is private, the leader decides only one copy.
func (w *write) label() string {
	if w.given {
		return w.id
	}
	return requestid.AsOwn(w.sender.label(w.id))
}

// noteFailure notes what a copy's failure says, and reports whether to send another.
func (w *write) noteFailure(ctx context.Context, err error) bool {
	r := w.loop.retrier
	w.inDoubt = w.inDoubt || w.loop.sent() && !refused(err) && w.id != unappliableID
	if errors.Is(err, extension.ErrOtherMember) {
		setFlag(&r.strays)
	}
	switch {
	case !w.inDoubt && !w.given && unusableID(err):
		r.seenBy(ctx).Store(nil) // it was from before a recovery or a restore
		if w.loop.stay(); errors.Is(err, requestid.ErrTooOld) {
			w.tooOld++
		}
		return w.tooOld < tooOldMax
	case !w.inDoubt && w.sender.disproved(err): // or the guess may have been true of an earlier copy
		w.loop.stay()
		return true
	case w.inDoubt && signedInAgain(ctx, err):
		return true
	case !w.inDoubt && w.loop.lacksLeader(err):
		return false
	case requestid.IsOverRate(err):
		return w.outwaitsRate(ctx, err)
	case requestid.IsStopped(err): // which the caller must hear before its deadline
		deadline, ok := ctx.Deadline()
		return !ok || time.Until(deadline) > 2*pauseMax
	case errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests):
		w.loop.noteStrain()
		w.loop.stay()
		if w.outlastsCopy(ctx) {
			w.timeout *= 2
			return true
		}
		w.loop.pause = pauseMax // the refusal came at once, and so would the next
		return w.inDoubt || r.RetryOverload
	}
	return transient(err) || status.Code(err) == codes.DeadlineExceeded
}

// outwaitsRate reports whether a rate's refusal is to be followed by one last copy. A node
// lets a copy wait for half of its time, so that one is given twice what is left of the caller's patience.
func (w *write) outwaitsRate(ctx context.Context, refusal error) bool {
	left := time.Until(requestid.EndOfRatePatience(ctx, w.began))
	waitedTooLittle := time.Since(w.loop.lastBegan) > copyTimeoutMin/4 && left > pauseMax/2
	if w.overRate != nil || !waitedTooLittle && (!w.inDoubt || callerGoesOn(ctx)) {
		return false
	}
	w.overRate = refusal
	if w.loop.stay(); waitedTooLittle {
		w.timeout = 2 * left
	}
	return true
}

// callerGoesOn reports whether the caller of a proxy will itself follow a rate's refusal with another copy.
func callerGoesOn(ctx context.Context) bool {
	return len(metadata.ValueFromOutgoingContext(ctx, requestid.NotLastKey)) > 0
}

// outlastsCopy reports whether a write was refused only because its copy's time ran out in a queue, and its caller has more.
func (w *write) outlastsCopy(ctx context.Context) bool {
	deadline, ok := ctx.Deadline()
	return waitedItsTime(w.loop.lastBegan) && (!ok || time.Until(deadline) > 2*pauseMax)
}

// waitedItsTime reports whether a copy that began then is older than any that an overloaded node refuses for want of room.
func waitedItsTime(began time.Time) bool { return time.Since(began) > copyTimeoutMin*2/3 }

// resolve returns the error for a write that is in doubt. That one copy was turned
// down may say nothing of the others, so it asks the cluster.
func (w *write) resolve(ctx context.Context, failure error) error {
	timeout := w.loop.retrier.Patience // a node has just answered, so the cluster is there to be asked
	if !refused(failure) {
		timeout = copyTimeoutMin
	}
	asking, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	id := w.label() // under a given one that names nobody, a copy may be on its way as another user
	if w.loop.retrier.Relays {
		id = requestid.AsOwn(id)
	}
	revision := new(wrapperspb.Int64Value)
	if w.ask(asking, requestid.ResolvePath, wrapperspb.String(id), revision) == nil && revision.Value == 0 {
		return failure
	}
	return w.loop.retrier.Unknown(w.sender.label(w.id), cmp.Or(ctx.Err(), failure))
}

// refusersWords begin the errors of a node or a proxy, and that of credentials that kept a call from being sent.
var refusersWords = []string{"etcdserver: ", "cairn: ", "transport: per-RPC creds "}

// refused reports whether err shows that the copy it answers was not applied. A code alone
// does not, since a balancer that has lost a node's answer may give any in its place.
func refused(err error) bool {
	switch why := status.Convert(err); why.Code() {
	case codes.InvalidArgument, codes.NotFound, codes.FailedPrecondition, codes.OutOfRange,
		codes.PermissionDenied, codes.Unauthenticated, codes.Unimplemented:
		return slices.ContainsFunc(refusersWords, func(words string) bool { return strings.HasPrefix(why.Message(), words) })
	}
	return requestid.IsRefused(err) || isNoLeader(err) ||
		errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) || errors.Is(err, rpctypes.ErrGRPCNoSpace)
}

// unusableID reports whether err says that the cluster takes no copy under an id, because of its revision.
func unusableID(err error) bool {
	return errors.Is(err, requestid.ErrTooOld) || errors.Is(err, requestid.ErrSinceAhead)
}
