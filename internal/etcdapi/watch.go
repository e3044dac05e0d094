package etcdapi

import (
	"context"
	"errors"
	"io"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/watch"
)

type watchService struct {
	*Server
	pb.UnsafeWatchServer
}

// Watch goes on sending after the client has closed its side, as etcd does: the
// JSON gateway depends on that.
func (s watchService) Watch(conn pb.Watch_WatchServer) error {
	ctx, cancel := context.WithCancelCause(s.rememberCaller(conn.Context()))
	defer cancel(nil)
	stream := s.hub.NewStream()
	defer stream.Close()
	stream.Account = s.account(ctx)
	g := &guard{ctx, cancel, stream}
	s.guards.Store(g, nil)
	defer s.guards.Delete(g)
	go func() { // ends with the stream, just after this call
		if err := s.receive(ctx, conn, stream); !errors.Is(err, io.EOF) {
			cancel(err)
		}
	}()

	var message splicedResponse // is done with when SendMsg returns
	err := stream.Send(ctx, func(r *watch.Response) error {
		if r.Range != nil && s.history.Current().Policy().Enabled() {
			if err := s.checkWatch(ctx, *r.Range); err != nil {
				return err
			}
		}
		return s.send(conn, r, &message)
	})
	if errors.Is(err, context.Canceled) {
		return rpctypes.ErrGRPCWatchCanceled
	}
	return err
}

func (s watchService) receive(ctx context.Context, conn pb.Watch_WatchServer, stream *watch.Stream) error {
	for {
		request, err := conn.Recv()
		switch {
		case err != nil:
		case request.GetCreateRequest() != nil:
			err = s.create(ctx, stream, request.GetCreateRequest())
		case request.GetCancelRequest() != nil:
			err = stream.Cancel(ctx, request.GetCancelRequest().WatchId)
		case request.GetProgressRequest() != nil:
			err = stream.RequestProgress(ctx)
		}
		if err != nil {
			return err
		}
	}
}

// create starts a watch. One without a start revision begins after every write
// that was confirmed before it was asked for, on whichever node. If no leader
// vouches for that in time, it is refused, and the stream's other watches go on.
func (s watchService) create(ctx context.Context, stream *watch.Stream, r *pb.WatchCreateRequest) error {
	if r.StartRevision < 0 {
		return stream.Refuse(ctx, rpctypes.ErrCompacted)
	}
	if r.StartRevision == 0 && s.sync(ctx) != nil {
		return stream.Refuse(ctx, rpctypes.ErrNoLeader)
	}
	if len(r.Key) == 0 {
		r.Key = []byte{0}
	}
	if _, _, err := s.authorize(ctx, mayRead(r.Key, r.RangeEnd)); err != nil {
		return stream.Refuse(ctx, err)
	}
	return stream.Watch(ctx, watch.Request{
		ID:       r.WatchId,
		Range:    entry.RangeOf(r.Key, r.RangeEnd),
		Start:    r.StartRevision,
		PrevKV:   r.PrevKv,
		NoPut:    slices.Contains(r.Filters, pb.WatchCreateRequest_NOPUT),
		NoDelete: slices.Contains(r.Filters, pb.WatchCreateRequest_NODELETE),
		Fragment: r.Fragment,
		Progress: r.ProgressNotify,
	})
}

func (s watchService) send(conn pb.Watch_WatchServer, r *watch.Response, message *splicedResponse) error {
	if r.Damage != nil {
		// The whole stream ends, for no other answer is both true and heard: etcd's
		// Go client hides why a single watch was canceled, unless it was compacted.
		return status.Errorf(codes.DataLoss, "cairn: cannot read the history: %v", r.Damage)
	}
	message.head = pb.WatchResponse{
		Header:          s.header(r.Revision),
		WatchId:         r.ID,
		Created:         r.Created,
		Canceled:        r.Canceled,
		CompactRevision: r.CompactRevision,
		CancelReason:    r.Reason,
	}
	for events := r.Events; ; {
		n := len(events)
		if r.MayFragment && n > 1 {
			message.head.Fragment = true
			n = fitting(events, s.options.MaxRequestBytes+messageOverheadBytes-proto.Size(&message.head))
		}
		message.events, events = events[:n], events[n:]
		message.head.Fragment = len(events) > 0
		err := conn.SendMsg(message)
		if message.events = nil; err != nil || len(events) == 0 {
			return err
		}
	}
}

// fitting returns how many events take less than room, but at least one.
func fitting(events []watch.Event, room int) int {
	for i, event := range events {
		if room -= event.Len(); room <= 0 {
			return max(1, i)
		}
	}
	return len(events)
}
