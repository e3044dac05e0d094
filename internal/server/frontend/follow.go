package frontend

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// ServeViews adds the call with which clients follow the cluster.
// The channel that view returns is closed once that view is out of date. It must precede Serve.
func (s *Frontend) ServeViews(view func() (*extension.View, <-chan struct{})) {
	s.views.get = func() (*extension.View, <-chan struct{}) {
		v, changed := view()
		v.Zone = s.options.Zone
		return v, changed
	}
	// The service is written by hand: its call needs no messages of its own.
	s.RegisterService(&grpc.ServiceDesc{
		ServiceName: extension.Service,
		Streams: []grpc.StreamDesc{{
			StreamName:    extension.FollowMethod,
			ServerStreams: true,
			Handler:       func(_ any, stream grpc.ServerStream) error { return s.follow(stream) },
		}},
	}, nil)
}

// follow sends no message while nothing changes, so a whole fleet can keep it open.
func (s *Frontend) follow(stream grpc.ServerStream) error {
	// The request is mostly padding, and the answer must show that it arrived.
	request := new(wrapperspb.BytesValue)
	if err := stream.RecvMsg(request); err != nil {
		return err
	}
	if v := request.Value; len(v) > 0 && v[0] != extension.Version {
		return status.Errorf(codes.FailedPrecondition, "cairn: the proxy or client has version %d of Cairn's additions to the API, "+
			"and this build has %d: use the same build for both", v[0], extension.Version)
	}
	c := &subscriber{call: grpcserver.CallOf(stream.Context()), book: s.views.tickets.open(), wake: make(chan struct{}, 1)}
	defer func() {
		if s.running.Err() == nil { // a server that is stopping still takes the writes that are on their way
			s.views.tickets.close(c.book)
		}
	}()
	s.subscribers.Store(c, nil)
	defer s.subscribers.Delete(c)
	for slowMessages, receiving := c.call.SlowMessages(), false; ; {
		if err := c.send(&s.views, receiving); err != nil {
			return err
		}
		select {
		case <-c.wake:
			receiving = false
		case <-slowMessages:
			receiving = true
		case <-s.running.Done():
			return rpctypes.ErrGRPCStopped
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}

// announcing returns an interceptor that has large responses announced to the callers that ask for that.
func announcing(next grpc.StreamServerInterceptor) grpc.StreamServerInterceptor {
	return func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if ctx := stream.Context(); len(metadata.ValueFromIncomingContext(ctx, extension.AnnounceKey)) > 0 {
			grpcserver.CallOf(ctx).Announce = extension.Announcement
		}
		return next(service, stream, info, handler)
	}
}

// sendHeartbeats spares the clients that follow this node from probing it, which
// would cost the node several times as much.
func (s *Frontend) sendHeartbeats() {
	const tick = extension.BusyHeartbeat / 2
	for wait.Doze(s.running, tick) == nil {
		for c := range s.subscribers.Range {
			c.(*subscriber).call.Heartbeat(int(extension.BusyHeartbeat/tick), int(extension.IdleHeartbeat/tick))
		}
	}
}

// WakeSubscribers sends a new view to each client that follows the cluster.
func (s *Frontend) WakeSubscribers() { s.views.refresh() }

// HasSubscribers reports whether any client follows the cluster.
func (s *Frontend) HasSubscribers() bool {
	for range s.subscribers.Range {
		return true
	}
	return false
}
