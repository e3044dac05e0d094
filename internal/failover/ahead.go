package failover

import (
	"bytes"
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/balancer"

	"github.com/cairn-kv/cairn/internal/failover/grpcclient"
	"github.com/cairn-kv/cairn/internal/format/requestid"
)

// An Ahead is the first attempt at a unary call, sent with no goroutine to wait for it. Nearly all succeed, and need no more
// than that. It judges no failure: the call is then made as any other, and finds its first attempt already sent.
type Ahead struct {
	retrier *Retrier
	ctx     context.Context // only its values count
	method  string
	request any

	began   time.Time
	attempt attempt
	id      string        // of a write
	timeout time.Duration // the same
	call    grpcclient.Call
	done    func(balancer.DoneInfo) // is nil unless it is under way
}

// SendAhead fills in a, and reports whether it has sent the request, which it does only if nothing must be waited for. The
// tag then goes to the Channel's function once the attempt has ended. The call must not be a Lock or a Campaign.
func (c *Channel) SendAhead(ctx context.Context, a *Ahead, method string, request, tag any) bool {
	r := c.retrier
	a.retrier, a.ctx, a.method, a.request, a.began, a.attempt.findings = r, ctx, method, request, time.Now(), &r.findings
	a.attempt.method = method
	if requestid.TakesID(method, request) {
		w := r.newWrite(method, request)
		if w.adoptID(ctx) != nil || !w.given && !w.tryNewID(ctx) {
			return false
		}
		a.id, a.timeout, ctx = w.id, w.timeout, endingBy(w.labeled(ctx, &a.attempt), a.began.Add(w.timeout))
	}
	ctx = context.WithValue(ctx, attemptKey{}, &a.attempt)
	conn, done, _, _ := c.tryPick(ctx)
	if conn == nil {
		return false
	}
	a.done = done
	a.call.SetPayer(r.payerFor(ctx, request))
	if !a.call.Start(withTicket(ctx), conn, method, request, tag) {
		a.finish(context.Canceled)
		return false
	}
	return true
}

// OverdueAt returns when the call must be given a goroutine, to see to a node that sits on it.
func OverdueAt(began time.Time) time.Time { return began.Add(copyTimeoutMin) }

// endingBy returns a context that shows a deadline, and has no timer for it.
func endingBy(ctx context.Context, deadline time.Time) context.Context {
	if own, ok := ctx.Deadline(); ok && own.Before(deadline) {
		return ctx
	}
	return shownDeadline{ctx, deadline}
}

type shownDeadline struct {
	context.Context
	deadline time.Time
}

func (c shownDeadline) Deadline() (time.Time, bool) { return c.deadline, true }

// Response completes the call, if its attempt has succeeded with a response of less than bytesMax.
func (a *Ahead) Response(bytesMax int) (encoded []byte, ok bool) {
	if a.done == nil {
		return nil, false
	}
	encoded, ok = a.call.Response()
	if !ok || len(encoded) >= bytesMax {
		return nil, false
	}
	revision := revisionOf(encoded)
	if a.attempt.acceptRevision(revision, isRead(a.request)) != nil {
		return nil, false
	}
	if a.id != "" {
		const succeededField = 2 // of a TxnResponse
		a.retrier.noteWrite(a.request, findField(encoded, succeededField).integer == 0, time.Since(a.began))
	}
	a.retrier.noteRevision(a.ctx, a.method, revision, a.began, hasID(a.ctx))
	encoded = bytes.Clone(encoded)
	a.call.Close()
	a.finish(nil)
	return encoded, true
}

// Overloaded completes a write, and reports true, if its attempt has been refused for overload, and it would not be sent again.
func (a *Ahead) Overloaded() bool {
	r := a.retrier
	if a.done == nil || r.RetryOverload || waitedItsTime(a.began) ||
		!errors.Is(a.call.Failure(), rpctypes.ErrGRPCRequestTooManyRequests) || hasID(a.ctx) {
		return false
	}
	setFlag(&a.attempt.picked.Load().traffic.strained)
	a.Close()
	return true
}

type aheadKey struct{}

// Continue returns the context in which to make the call with Invoke, if Response has not completed it. Close must follow.
func (a *Ahead) Continue(ctx context.Context) context.Context {
	return context.WithValue(ctx, aheadKey{}, a)
}

// Close ends the attempt, if that is still under way.
func (a *Ahead) Close() {
	if a.done != nil {
		a.call.Close()
		a.finish(context.Canceled)
	}
}

// aheadOf returns the attempt that was sent ahead of a call, until that has been awaited.
func aheadOf(ctx context.Context) *Ahead {
	if a, ok := ctx.Value(aheadKey{}).(*Ahead); ok && a.done != nil {
		return a
	}
	return nil
}

func (a *Ahead) await(ctx context.Context, reply any) error {
	err := a.call.Await(ctx, reply)
	a.finish(err)
	return err
}

func (a *Ahead) finish(err error) {
	a.done(balancer.DoneInfo{Err: err, BytesReceived: err == nil})
	a.done = nil
}
