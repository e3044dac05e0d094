package etcdapi

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/internal/extension"
	"github.com/cairn-kv/cairn/internal/rpc"
	"github.com/cairn-kv/cairn/internal/wait"
)

// ServeViews adds the call with which clients follow the cluster. The channel that view
// returns is closed once that view is out of date. It must precede Serve.
func (s *Frontend) ServeViews(view func() (*extension.View, <-chan struct{})) {
	// The service is written by hand: its one call needs no messages of its own.
	s.RegisterService(&grpc.ServiceDesc{
		ServiceName: extension.Service,
		Streams: []grpc.StreamDesc{{
			StreamName:    extension.FollowMethod,
			ServerStreams: true,
			Handler:       func(_ any, stream grpc.ServerStream) error { return s.follow(stream, view) },
		}},
	}, nil)
}

// follow sends no message while nothing changes, so a whole fleet can keep it open.
func (s *Frontend) follow(stream grpc.ServerStream, view func() (*extension.View, <-chan struct{})) error {
	call := rpc.CallOf(stream.Context())
	s.followers.Store(call, nil)
	defer s.followers.Delete(call)
	for {
		current, changed := view()
		if err := stream.SendMsg(current.Encode()); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-s.running.Done():
			return rpctypes.ErrGRPCStopped
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}

// sendHeartbeats spares the clients that follow this node from probing it, which
// would cost the node several times as much.
func (s *Frontend) sendHeartbeats() {
	const tick = extension.BusyHeartbeat / 2
	for wait.Sleep(s.running, tick) == nil {
		for call := range s.followers.Range {
			call.(*rpc.Call).Heartbeat(int(extension.BusyHeartbeat/tick), int(extension.IdleHeartbeat/tick))
		}
	}
}

func (s *Server) view() (*extension.View, <-chan struct{}) {
	c := s.backend.Cluster()
	v := &extension.View{Cluster: c.ID, Self: c.Self, Leader: c.Leader, Epoch: uint64(c.Epoch), Ready: c.Ready}
	for _, m := range c.Members {
		v.Members = append(v.Members, extension.Member{ID: m.ID, ClientURL: m.ClientURL, Silent: m.Silent})
	}
	return v, c.Changed
}
