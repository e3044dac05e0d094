package failover

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
)

const (
	// The first retry is sent at once. The pause before later ones doubles from pauseMin to pauseMax.
	pauseMin = 10 * time.Millisecond
	pauseMax = 500 * time.Millisecond
	// An attempt that lasted healthyAfter must have been a stream that worked, since no node lets a read wait
	// so long. Its failure starts a new count of failures.
	healthyAfter = 25 * time.Second
	// waitedAfter takes the place of healthyAfter for a call that waits by design, such as Watch or Lock.
	// Such a call may get no response from several nodes in a row, and yet be working. A node that rejects it
	// does so at once.
	waitedAfter = time.Second
	// internalErrorsMax bounds the retries after the code Internal. A load balancer that resets a stream
	// causes that code, but so does a request that will never work.
	internalErrorsMax = 3
	// leaderlessNodesMax is how many attempts may meet a node without a leader before a caller that requires
	// a leader is told. The first such node may only be cut off, or have just restarted.
	leaderlessNodesMax = 2
)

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
	next := &attempt{cluster: &l.retrier.cluster}
	if l.last != nil {
		next.avoid = l.last.picked.Load()
	}
	l.last, l.lastBegan = next, time.Now()
	return context.WithValue(ctx, attemptKey{}, next)
}

// sent reports whether the last attempt may have reached a node.
func (l *retryLoop) sent() bool { return l.last.picked.Load() != nil }

// stay lets the next attempt go to the same node, because the node was not at fault.
func (l *retryLoop) stay() { l.last = nil }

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
	if now.Sub(l.failingSince) > l.retrier.RetryTimeout || l.internalErrors > internalErrorsMax {
		return failure
	}
	if l.pause > 0 {
		_ = wait.Sleep(ctx, l.pause/2+rand.N(l.pause/2)) // it fails only if the context has ended, which is checked next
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

// waitsForLeader reports whether a node would keep the call open for as long as it had no leader.
// RetryTimeout does not apply to such a call.
func (l *retryLoop) waitsForLeader(ctx context.Context) bool {
	return (l.method == pb.Watch_Watch_FullMethodName || l.method == observeMethod) && !requiresLeader(ctx)
}

// again decides whether to retry a call that is always safe to repeat. It returns nil once it is time for the
// next attempt, and otherwise the error for the caller.
func (l *retryLoop) again(ctx context.Context, failure error) error {
	if failure == errMisplaced {
		l.stay()
		return nil
	}
	if l.worked(failure) {
		l.progressed()
	}
	if !transient(failure) || l.lacksLeader(failure) {
		return failure
	}
	return l.backOff(ctx, failure)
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

// errMisplaced ends an attempt that has not failed, but whose Affinity has moved.
var errMisplaced = errors.New("the stream is moving to another node")

// isResumePoint reports whether a stream can move to another node after this response at next to no cost. A
// watch stream's checkpoints come at random times and never while a watch lags, so a fleet moves gradually
// and has little to replay.
func isResumePoint(response any) bool {
	switch r := response.(type) {
	case *pb.WatchResponse:
		return r.WatchId == extension.CheckpointID && len(r.Events) == 0 && !r.Created && !r.Canceled
	case *pb.LeaseKeepAliveResponse:
		return true
	}
	return false
}

// transient reports whether another attempt, or another node, may do better.
func transient(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.Internal
}

// isNoLeader reports whether err answers a caller that asked not to wait for a leader.
func isNoLeader(err error) bool { return errors.Is(err, rpctypes.ErrGRPCNoLeader) }
