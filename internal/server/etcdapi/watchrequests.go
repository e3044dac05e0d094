package etcdapi

import (
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/watch"
)

// anonymousRequestsMax bounds the refusals that a stream without a user can pile up unread.
const anonymousRequestsMax = 64

// errAnonymousStream has etcd's Go client open another stream, with a new token if it can get one.
var errAnonymousStream = status.Error(codes.Unavailable, "cairn: too many requests on a stream without a valid user")

// errNoStartRevision has a client open another stream, and ask for the watch again.
var errNoStartRevision = status.Error(codes.Unavailable, "cairn: no leader has said where a new watch begins")

// A watchReceiver carries out a stream's requests, in order. Those that arrive together are answered in one write.
type watchReceiver struct {
	*Server
	ctx    context.Context
	call   *grpcserver.Call
	stream *watch.Stream

	requests int // have been received
	// synced is how many of them had arrived before the last linearizable read that succeeded began.
	synced       int
	tokenRefused bool
}

func (s *watchReceiver) run(recv func() (*pb.WatchRequest, error)) error {
	ctx, stream := s.ctx, s.stream
	var seen int64 // the latest revision that a resumed watch may have seen on another node
	for {
		request, err := recv()
		s.requests++
		switch {
		case err != nil:
		case s.requests%anonymousRequestsMax == 0 && s.vetAnew() != nil:
			err = errAnonymousStream
		case request.GetCreateRequest() != nil:
			seen = max(seen, request.GetCreateRequest().StartRevision-1)
			err = s.create(request.GetCreateRequest())
		case request.GetCancelRequest() != nil:
			err = stream.Cancel(ctx, request.GetCancelRequest().WatchId)
		case request.GetProgressRequest() != nil:
			if stream.Resumable && seen > s.history.Current().Revision() {
				stream.SendAnswers()
				_ = s.sync(ctx) // a node that is still behind does not answer, and the client asks again
			}
			err = stream.RequestProgress(ctx)
		}
		if err != nil || s.call.Waiting() == 0 {
			stream.SendAnswers()
		}
		if err != nil {
			return err
		}
	}
}

func (s *watchReceiver) vetAnew() error {
	s.stream.SendAnswers()
	return s.vet(s.ctx)
}

// catchUpWithRequest succeeds once this node has every write that was confirmed before the
// present request arrived. All the requests that have arrived when its read begins share that.
func (s *watchReceiver) catchUpWithRequest() error {
	if s.synced >= s.requests {
		return nil
	}
	s.stream.SendAnswers()
	arrived := s.requests + s.call.Waiting()
	err := s.catchUp(s.ctx)
	if err == nil {
		s.synced = arrived
	}
	return err
}

// authorizeWatch is authorize that waits for a leader if it needs one. It returns why the watch is refused, or else why the stream must end.
func (s *watchReceiver) authorizeWatch(may rule) (refusal, err error) {
	ctx := forgetCaller(s.ctx)
	_, outcome := s.checkAccess(ctx, s.history.Current(), may)
	for outcome != auth.Allowed {
		s.stream.SendAnswers()
		if _, _, refusal = s.authorize(ctx, may); refusal == nil {
			break
		} else if !errors.Is(refusal, rpctypes.ErrGRPCTimeout) {
			return refusal, nil
		} else if err := awaitLeader(ctx, s.stream); err != nil {
			return nil, err
		}
	}
	s.checkAccess(s.ctx, s.history.Current(), anyone) // which remembers a caller of whom this node had not heard when the stream began
	return nil, nil
}

// create starts a watch. One without a start revision begins after every write
// that was confirmed before it was asked for, on whichever node, so it needs a leader.
//
// A stream whose token has expired since its first watch has one refused, as with etcd.
// The next ends the stream: etcd's Go client signs in again for nothing less.
func (s *watchReceiver) create(r *pb.WatchCreateRequest) error {
	ctx, stream := s.ctx, s.stream
	if r.StartRevision < 0 {
		return stream.Refuse(ctx, r.StartRevision, rpctypes.ErrCompacted)
	}
	foreign := func() bool { return entry.JumpedAhead(r.StartRevision, s.history.Current().Revision()) }
	if r.StartRevision == 0 && s.backend.Cluster().ReadOnly {
		return stream.Refuse(ctx, r.StartRevision, errMayBeBehind)
	}
	if m, ok := s.backend.(Mirror); ok && foreign() { // it may have yet to see a recovery
		stream.SendAnswers()
		if err := m.Refresh(ctx); err != nil {
			return err
		}
		// Or the bucket may be behind the cluster, by as many writes as a disk holds.
		const backlogMax = 10_000_000_000
		if foreign() && r.StartRevision < s.history.Current().Revision()+backlogMax && m.AwaitPresent(ctx) != nil && foreign() {
			return stream.Refuse(ctx, r.StartRevision, errMayBeBehind)
		}
	}
	for (r.StartRevision == 0 || foreign()) && s.catchUpWithRequest() != nil {
		if err := awaitLeader(ctx, stream); err != nil {
			return err
		}
	}
	if len(r.Key) == 0 {
		r.Key = []byte{0}
	}
	resumption, may := extension.ResumptionOf(r), mayRead(r.Key, r.RangeEnd)
	if resumption == extension.Ended {
		may = anyUser
	}
	refusal, err := s.authorizeWatch(may)
	if err != nil {
		return err
	}
	if refusal != nil {
		// If the stream is about to end for that, it does so now: etcd's Go client resumes a watch that has not been refused.
		if _, shutOut := s.checkAccess(ctx, s.history.Current(), anyUser); shutOut != auth.Allowed && stream.GoClient && len(stream.Ranges()) > 0 {
			return errNotPermitted(shutOut)
		}
		expired := stream.Account != nil && errors.Is(refusal, rpctypes.ErrGRPCInvalidAuthToken)
		if expired && s.tokenRefused {
			return errAnonymousStream
		}
		s.tokenRefused = s.tokenRefused || expired
		return stream.Refuse(ctx, r.StartRevision, refusal)
	}
	if stream.Account == nil { // the call's own is the anonymous one if this node had yet to hear of the user
		if stream.Account, err = s.ClientFor(ctx); err != nil {
			return err
		}
	}
	return stream.Watch(ctx, watch.Request{
		ID:       r.WatchId,
		KeepID:   resumption != extension.NotResumed,
		Running:  resumption == extension.Running,
		Ended:    resumption == extension.Ended,
		Foreign:  foreign(),
		Range:    entry.RangeOf(r.Key, r.RangeEnd),
		Start:    r.StartRevision,
		PrevKV:   r.PrevKv,
		NoPut:    slices.Contains(r.Filters, pb.WatchCreateRequest_NOPUT),
		NoDelete: slices.Contains(r.Filters, pb.WatchCreateRequest_NODELETE),
		Fragment: r.Fragment,
		Progress: r.ProgressNotify,
	})
}

// awaitLeader comes between two tries to reach a leader for a new watch. That is never refused for want of one:
// etcd refuses a watch only for its caller's mistake, and several clients do not notice. The stream's other watches
// go on meanwhile. A stream that can be resumed is ended instead, since another node may have a leader.
func awaitLeader(ctx context.Context, stream *watch.Stream) error {
	if stream.Resumable {
		return errNoStartRevision
	}
	return wait.Sleep(ctx, patrolInterval)
}
