package failover

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
)

const (
	// The first repeat goes at once. The pause before each later one doubles.
	pauseMin = 10 * time.Millisecond
	pauseMax = 500 * time.Millisecond
	// A node that is behind is asked again until the pause has grown past catchUpPauseMax. Most catch up
	// by then, and an Affinity that left at once could never settle on a learner.
	catchUpPauseMax = 16 * pauseMin
	// An attempt that lasted healthyAfter, which is longer than a node lets a read
	// wait, was a stream that worked. Its failure starts a new count.
	healthyAfter = 25 * time.Second
	// waitedAfter is the same for a call that waits by design. Such a call may have nothing
	// else to show for several nodes in a row. One that is turned away is so at once.
	waitedAfter = time.Second
	// internalErrorsMax bounds the repeats after the code Internal. A balancer that
	// resets a stream gives it, but so does a request that will never work.
	internalErrorsMax = 3
	// leaderlessNodesMax is how many attempts may meet a node without a leader before a
	// caller that requires one is told. The first may only be cut off, or just back.
	leaderlessNodesMax = 2
)

var errDiverted = status.Error(codes.Unavailable, "cairn: the node's answers arrive too slowly")

var errStranger = status.Error(codes.Unavailable, "cairn: a balancer has taken the call to a server that is not of this cluster")

// explainStranger makes the refusal of such a server one that another attempt may get past. It
// leaves a write in doubt, since the balancer may have given that to the right node too.
func explainStranger(err error) error {
	if extension.MetStranger(err) {
		return errStranger
	}
	// gRPC makes a code of a balancer's error page, which would pass for a node's answer.
	if why := status.Convert(err); !transient(err) && strings.HasPrefix(why.Message(), "unexpected HTTP status code") {
		return status.Error(codes.Internal, why.Message())
	}
	return err
}

// A retryLoop paces the attempts of one call.
type retryLoop struct {
	retrier *Retrier
	method  string

	last      *attempt
	lastBegan time.Time

	failingSince    time.Time
	pause           time.Duration
	internalErrors  int
	leaderlessNodes int
}

// begin returns the context for the next attempt, which goes to another node if there is one.
func (l *retryLoop) begin(ctx context.Context) context.Context {
	if a := aheadOf(ctx); a != nil {
		l.last, l.lastBegan = &a.attempt, a.began
		return context.WithValue(ctx, attemptKey{}, l.last)
	}
	next := &attempt{findings: &l.retrier.findings, method: l.method}
	if l.last != nil {
		next.avoid = l.last.picked.Load()
	}
	l.last, l.lastBegan = next, time.Now()
	return context.WithValue(ctx, attemptKey{}, next)
}

// sent reports whether the last attempt may have reached a node.
func (l *retryLoop) sent() bool { return l.last.picked.Load() != nil }

// stay keeps the next attempt on the same node, which was not at fault.
func (l *retryLoop) stay() { l.last = nil }

// noteStrain tells the pool that the last attempt's node may have more than it can bear.
func (l *retryLoop) noteStrain() {
	if n := l.last.picked.Load(); n != nil {
		setFlag(&n.traffic.strained)
	}
}

// progressed starts a new count of failures.
func (l *retryLoop) progressed() {
	l.failingSince, l.pause, l.internalErrors, l.leaderlessNodes = time.Time{}, 0, 0, 0
}

// lacksLeader notes a failure, and reports whether it is time to tell a caller that
// requires a leader that there is none.
func (l *retryLoop) lacksLeader(failure error) bool {
	if !isNoLeader(failure) {
		return false
	}
	l.leaderlessNodes++
	return !l.sent() || l.leaderlessNodes > leaderlessNodesMax
}

// backOff waits until the call may be sent again after a failure. If it may not,
// it returns the error for the caller.
func (l *retryLoop) backOff(ctx context.Context, failure error) error {
	now := time.Now()
	if l.failingSince.IsZero() || l.waitsForLeader(ctx) {
		l.failingSince = now
	}
	if status.Code(failure) == codes.Internal {
		l.internalErrors++
	}
	if now.Sub(l.failingSince) > l.retrier.Patience || l.internalErrors > internalErrorsMax {
		return failure
	}
	if l.pause > 0 {
		_ = wait.Sleep(ctx, l.pause/2+rand.N(l.pause/2)) // the context is looked at next
	}
	if err := ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	l.pause = min(max(2*l.pause, pauseMin), pauseMax)
	if l.retrier.OnRetry != nil {
		l.retrier.OnRetry(l.method)
	}
	return nil
}

// waitsForLeader reports whether the call is one that a node would keep for as long as it had no leader.
func (l *retryLoop) waitsForLeader(ctx context.Context) bool {
	return (l.method == pb.Watch_Watch_FullMethodName || l.method == observeMethod) && !requiresLeader(ctx)
}

// lasts reports whether the call is a stream that has no end of its own.
func (l *retryLoop) lasts() bool {
	return l.method == pb.Watch_Watch_FullMethodName || l.method == pb.Lease_LeaseKeepAlive_FullMethodName || l.method == observeMethod
}

// again is backOff for a call that is always safe to repeat, after any failure.
func (l *retryLoop) again(ctx context.Context, failure error) error {
	failure = explainStranger(failure)
	if l.last.diverted.Load() && status.Code(failure) == codes.Canceled {
		failure = errDiverted
	}
	if foundNoRoom(failure) {
		l.noteStrain()
	}
	if l.worked(failure) {
		l.progressed()
	}
	if l.retrier.SignsIn && l.method == pb.Auth_Authenticate_FullMethodName && foundNoRoom(failure) {
		return l.backOff(ctx, failure) // each stream that is resumed signs in, and would end with this error
	}
	if !transient(failure) && !signedInAgain(ctx, failure) || l.lacksLeader(failure) {
		return failure
	}
	err := l.backOff(ctx, failure)
	if behind := errors.Is(failure, errBehind); err == nil && behind && l.pause <= catchUpPauseMax {
		l.stay()
	} else if n := l.last.picked.Load(); n != nil {
		n.traffic.lagged.Store(behind)
	}
	return err
}

// worked reports whether the last attempt was doing its job until it failed.
func (l *retryLoop) worked(failure error) bool {
	switch lasted := time.Since(l.lastBegan); l.method {
	case pb.Watch_Watch_FullMethodName, pb.Lease_LeaseKeepAlive_FullMethodName, lockMethod, campaignMethod, observeMethod:
		nodeGaveUp := errors.Is(failure, rpctypes.ErrGRPCTimeout) || requestid.IsRefused(failure)
		return lasted > waitedAfter && l.sent() && !nodeGaveUp
	default:
		return lasted > healthyAfter
	}
}

// transient reports whether another attempt, or another node, may do better.
func transient(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.Internal
}

// foundNoRoom reports whether err is a refusal by one of a node's limits on what its clients hold.
func foundNoRoom(err error) bool {
	return status.Code(err) == codes.ResourceExhausted && strings.HasPrefix(status.Convert(err).Message(), noRoomPrefix)
}

const noRoomPrefix = "cairn: too many "

// wasAnonymous reports whether such a refusal was of a call without valid credentials.
func wasAnonymous(err error) bool { return strings.Contains(err.Error(), quota.ErrAnonymous.Error()) }

// isNoLeader reports whether err answers a caller that asked not to wait for a leader.
func isNoLeader(err error) bool { return errors.Is(err, rpctypes.ErrGRPCNoLeader) }
