package failover

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"math"
	mathrand "math/rand/v2"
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
	// A node may answer probes and yet sit on a write, so each copy has a time limit.
	// It doubles whenever it is reached, since the cluster or the link may be slow.
	copyTimeoutMin      = 2 * time.Second
	firstCopyTimeoutMax = 8 * time.Second
	// slowLinkBytesPerSecond gives a large request time to be sent, beyond that limit.
	slowLinkBytesPerSecond = 100 << 10
	// sightingAgeMax is how long a revision that a response showed serves for new ids.
	// The cluster remembers ids from that revision on, and only for so long.
	sightingAgeMax = 10 * time.Second
	// If tooOldMax new ids in a row are too old, the cluster has no room to remember the write, and another would not help.
	tooOldMax = 5
)

// The methods of locks and elections. Their own packages would bring etcd's server into every client.
const (
	lockMethod     = requestid.LockPath
	campaignMethod = requestid.CampaignPath
	observeMethod  = "/v3electionpb.Election/Observe"
)

// An Invoker makes a unary call.
type Invoker func(ctx context.Context, method string, request, reply any) error

func (r *Retrier) interceptUnary(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoker grpc.UnaryInvoker, options ...grpc.CallOption) error {
	once := func(ctx context.Context, method string, request, reply any) error {
		if err := invoker(ctx, method, request, reply, conn, options...); err != nil {
			return explainStranger(err)
		}
		return acceptReply(ctx, request, reply)
	}
	call := r.repeating(once)
	if requestid.TakesID(method, request) {
		ctx, call = r.signingIn(ctx, conn), r.exactlyOnce(once)
	} else if requestid.Queues(method) {
		ctx, call = r.signingIn(ctx, conn), r.repeatingLock(once)
	}
	// A repeat's header is that of its first response, which is no older than the call unless the id is.
	began, isOld := time.Now(), hasID(ctx)
	if a := aheadOf(ctx); a != nil {
		began = a.began
	}
	err := call(ctx, method, request, reply)
	switch response, ok := reply.(interface{ GetHeader() *pb.ResponseHeader }); {
	case errors.Is(err, rpctypes.ErrGRPCUserEmpty):
		r.seenBy(ctx).Store(nil)
	case errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken):
		r.accepted.remove(TokenOf(ctx))
	case err == nil && ok:
		r.noteRevision(ctx, method, response.GetHeader().GetRevision(), began, isOld)
	}
	return err
}

// noteRevision takes the revision in the response to a call that began then. isOld says that the call came with an id.
func (r *Retrier) noteRevision(ctx context.Context, method string, revision int64, began time.Time, isOld bool) {
	if revision <= 0 || strings.HasPrefix(method, requestid.AuthPrefix) { // anyone may sign in
		return
	}
	if isOld {
		began = time.Time{} // so it does not show how recent the revision is
	}
	raise(r.seenBy(ctx), seenRevision{revision, began})
	r.accepted.add(TokenOf(ctx))
}

// raise adds a sighting to those before it. The revision never goes back, since a node
// refuses a Campaign whose id is older than the value that it would replace.
func raise(seen *atomic.Pointer[seenRevision], next seenRevision) {
	for {
		last := seen.Load()
		if last != nil {
			next.revision = max(next.revision, last.revision)
			if last.at.After(next.at) {
				next.at = last.at
			}
		}
		if seen.CompareAndSwap(last, &next) {
			return
		}
	}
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
		w := r.newWrite(method, request)
		w.ask = r.repeating(once)
		began := time.Now()
		if a := aheadOf(ctx); a != nil {
			began = a.began
		}
		err := w.run(ctx, func(ctx context.Context) error { return once(ctx, method, request, reply) })
		r.lastWriteTook.Store(int64(time.Since(began)))
		if answered, ok := ctx.Value(answeredKey{}).(*string); ok && err == nil {
			*answered = w.id
		}
		if err == nil || !w.inDoubt {
			return err
		}
		return w.resolve(ctx, err)
	}
}

// answeredKey leads to the id of a context's write, once that has been answered.
type answeredKey struct{}

// Repeatable returns a context for one call. If that is a write, and is made again after
// it has been answered, it is a repeat: it gets the same answer, and is not applied again.
func Repeatable(ctx context.Context) context.Context {
	return context.WithValue(ctx, answeredKey{}, new(string))
}

// hasID reports whether a call comes with an id: its caller's, or that of its last answer.
func hasID(ctx context.Context) bool {
	answered, ok := ctx.Value(answeredKey{}).(*string)
	return len(metadata.ValueFromOutgoingContext(ctx, requestid.IDKey)) > 0 || ok && *answered != ""
}

// copyTimeout returns the limit for a write's first copy. While the cluster is slow, a fleet
// that began each write with the least would send it more copies than writes.
func (r *Retrier) copyTimeout() time.Duration {
	least := copyTimeoutMin
	if r.findings.oneNode.Load() { // if that stops, it finishes the first copy and takes no other
		least = finishTimeout
	}
	return min(max(2*time.Duration(r.lastWriteTook.Load()), least), firstCopyTimeoutMax)
}

// unappliableID has a revision that no cluster reaches, so a write under it is never applied, and never in
// doubt. It gets a node's own error for a caller that is not let in, and so could not resolve an id.
var unappliableID = requestid.FormatID(requestid.ID{Since: math.MaxInt64})

// A write is the copies of one request.
type write struct {
	loop    retryLoop
	ask     Invoker
	timeout time.Duration // for the next copy
	bytes   int           // of its request

	id      string
	sender  sender // of an id that is not given
	given   bool   // the id is the caller's own
	tooOld  int    // how many of its ids were
	inDoubt bool   // some copy may have been applied
}

func (r *Retrier) newWrite(method string, request any) write {
	w := write{loop: retryLoop{retrier: r, method: method}, timeout: r.copyTimeout()}
	if message, ok := request.(proto.Message); ok {
		w.bytes = proto.Size(message)
		w.timeout += time.Duration(w.bytes) * time.Second / slowLinkBytesPerSecond
	}
	return w
}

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
		if leaveGate = r.gate.enter(ctx, w.bytes); leaveGate == nil {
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

// refused reports whether err shows that the copy it answers was not applied.
func refused(err error) bool {
	switch status.Code(err) {
	case codes.InvalidArgument, codes.NotFound, codes.FailedPrecondition, codes.OutOfRange,
		codes.PermissionDenied, codes.Unauthenticated, codes.Unimplemented:
		return true
	}
	return requestid.IsRefused(err) || isNoLeader(err) ||
		errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) || errors.Is(err, rpctypes.ErrGRPCNoSpace)
}

// unusableID reports whether err says that the cluster takes no copy under an id, because of its revision.
func unusableID(err error) bool {
	return errors.Is(err, requestid.ErrTooOld) || errors.Is(err, requestid.ErrSinceAhead)
}

// A sender is the user that the ids of one call name. It is a guess, since credentials can reach a call unseen. But
// every copy carries it and a node checks it, so the id in an error names no user but the one whose copy may land.
type sender struct {
	name    string
	guessed bool
}

// guess follows NewID, since a certificate is known only once there is a connection.
func (s *sender) guess(ctx context.Context, r *Retrier) {
	if r.Sender != nil && !s.guessed {
		s.name, s.guessed = r.Sender(ctx), true
	}
}

func (s *sender) label(id string) string { return requestid.WithSender(id, s.name) }

// disproved reports whether err refutes the guess. The call then goes on without a name.
func (s *sender) disproved(err error) bool {
	if s.name == "" || !errors.Is(err, requestid.ErrOtherSender) {
		return false
	}
	s.name = ""
	return true
}

// A seenRevision is a revision that a response showed, and when its call began.
type seenRevision struct {
	revision int64
	at       time.Time
}

// seenBy returns the last sighting by calls with a token, or by those without, as ctx
// is. So a caller without one gets an id only while the cluster lets such callers in.
func (r *Retrier) seenBy(ctx context.Context) *atomic.Pointer[seenRevision] {
	if TokenOf(ctx) != "" {
		return &r.seenWithToken
	}
	return &r.seenWithout
}

// NewID returns a fresh request id. If it must ask the cluster for a revision, it uses ask.
func (r *Retrier) NewID(ctx context.Context, ask Invoker) (string, error) {
	if since, ok := r.recentRevision(ctx); ok {
		return idSince(since), nil
	}
	response := new(pb.StatusResponse)
	if err := ask(ctx, pb.Maintenance_Status_FullMethodName, &pb.StatusRequest{}, response); err != nil {
		return "", err
	}
	since := response.GetHeader().GetRevision()
	if seen := r.seenBy(ctx).Load(); seen != nil { // the node that answered may be behind
		since = max(since, seen.revision)
	}
	return idSince(since), nil
}

// recentRevision returns one that will do for a new id of ctx's caller, if it has seen one.
func (r *Retrier) recentRevision(ctx context.Context) (revision int64, ok bool) {
	seen, token := r.seenBy(ctx).Load(), TokenOf(ctx)
	if seen == nil || time.Since(seen.at) >= sightingAgeMax || !r.accepted.has(token) || token != "" && r.strays.Load() {
		return 0, false
	}
	return seen.revision, true
}

func idSince(revision int64) string {
	id := requestid.ID{Since: revision}
	rand.Read(id.Nonce[:])
	return requestid.FormatID(id)
}
