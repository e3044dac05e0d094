package failover

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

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
	options = keepingEncoding(options)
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
			began, w.timeout = a.began, cmp.Or(a.timeout, w.timeout)
		}
		err := w.run(ctx, func(ctx context.Context) error { return once(ctx, method, request, reply) })
		txn, _ := reply.(*pb.TxnResponse)
		r.noteWrite(request, err == nil && !txn.GetSucceeded(), time.Since(began))
		if answered, ok := ctx.Value(answeredKey{}).(*string); ok && err == nil {
			*answered = w.id
		}
		if err == nil || !w.inDoubt || requestid.IsOverRate(err) && callerGoesOn(ctx) {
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
func (r *Retrier) copyTimeout(request any) time.Duration {
	least := copyTimeoutMin
	if r.findings.oneNode.Load() { // if that stops, it finishes the first copy and takes no other
		least = finishTimeout
	}
	asLoser := min(lossFactor*r.contests.lossTook(request), 2*extension.LoserWaitMax)
	return min(max(2*time.Duration(r.lastWriteTook.Load()), least, asLoser), firstCopyTimeoutMax)
}
