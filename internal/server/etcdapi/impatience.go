package etcdapi

import (
	"context"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	// patienceMin is less than any sensible timeout. A client that asks again sooner was not waiting for the answer.
	patienceMin = 50 * time.Millisecond
	// readAheadMax bounds the requests that are read while a new watch waits. All but two are tiny.
	readAheadMax = 256
	// No request but one for a new watch has more than plainBytesMax, unless it is padded.
	plainBytesMax = 1 << 10
)

var errWatchGivenUp = status.Error(codes.Unavailable, "cairn: a watch was asked for while the last was still waiting, and their answers could be mixed up")

// Impatience notices that python3-etcd3 has given up on a new watch. That client asks for one at a time, and takes the
// next answer for the one that it is waiting for. After a timeout it would give one watch's events to another, so its
// stream must end first. Other clients share its user agent: one that asks for several at once is left alone.
//
// It is nil for a stream that needs none.
type Impatience struct {
	mu         sync.Mutex // guards all below
	unanswered int
	askedAt    time.Time
	pipelines  bool
	served     bool // a watch has been created
	err        error
}

// ImpatienceOf returns what a watch stream of that user agent needs.
func ImpatienceOf(agent string) *Impatience {
	if !strings.Contains(agent, "grpc-python") {
		return nil
	}
	return new(Impatience)
}

// Ask notes a request as it arrives, and returns the error with which the stream must end, if any.
func (i *Impatience) Ask(r *pb.WatchRequest) error {
	if i == nil || r.GetCreateRequest() == nil {
		return nil
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	switch {
	case i.unanswered == 0 || i.pipelines:
	case time.Since(i.askedAt) < patienceMin:
		i.pipelines = true
	default:
		i.err = errWatchGivenUp
	}
	i.unanswered++
	i.askedAt = time.Now()
	return i.err
}

// Answer notes a response that is about to be sent. If it fails, the stream must end instead.
//
// The client takes a refusal for success, and never signs in again. So a stale token or a missing right ends a stream that has no watch to lose.
func (i *Impatience) Answer(r *pb.WatchResponse) error {
	if i == nil || !r.GetCreated() {
		return nil
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	i.unanswered--
	i.served = i.served || !r.Canceled
	if !i.served && r.CancelReason == rpctypes.ErrGRPCInvalidAuthToken.Error() {
		return rpctypes.ErrGRPCInvalidAuthToken
	}
	if !i.served && r.CancelReason == rpctypes.ErrGRPCPermissionDenied.Error() {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return i.err
}

func (i *Impatience) isNeeded() bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	return !i.pipelines
}

// readAhead returns recv for a caller that may be busy with one request when the next arrives. As with recv,
// each stays charged to its client until the caller asks for the next: retain is rpc.Call's.
func (i *Impatience) readAhead(ctx context.Context, end context.CancelCauseFunc, recv func() (*pb.WatchRequest, error), retain func() (bytes int64, release func())) func() (*pb.WatchRequest, error) {
	if i == nil {
		return recv
	}
	type retained struct {
		request *pb.WatchRequest
		release func()
	}
	var err error // may be read once ahead is closed
	ahead := make(chan retained, readAheadMax)
	go func() { // ends with the stream
		defer close(ahead)
		for i.isNeeded() {
			var r *pb.WatchRequest
			if r, err = recv(); err != nil {
				return
			}
			if err = i.Ask(r); err != nil {
				end(err)
				return
			}
			charge, release := retain() // for the bytes as they came, which may be many more than they decode to
			padded := r.GetCreateRequest() == nil && max(charge, int64(proto.Size(r))) > plainBytesMax
			select {
			case ahead <- retained{r, release}:
			case <-ctx.Done():
				err = ctx.Err()
				return
			}
			if padded { // python3-etcd3 pads nothing, and no limit holds back a call that has the node to itself
				i.mu.Lock()
				i.pipelines = true
				i.mu.Unlock()
			}
		}
	}()
	var release func() // of the request that the caller has
	return func() (*pb.WatchRequest, error) {
		if release != nil {
			release()
		}
		next, ok := <-ahead
		if release = next.release; ok {
			return next.request, nil
		} else if err != nil {
			return nil, err
		}
		return recv()
	}
}
