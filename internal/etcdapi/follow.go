package etcdapi

import (
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/internal/extension"
	"github.com/cairn-kv/cairn/internal/rpc"
	"github.com/cairn-kv/cairn/internal/wait"
)

// followService is written by hand: its one call needs no messages of its own.
var followService = grpc.ServiceDesc{
	ServiceName: extension.Service,
	HandlerType: (*any)(nil),
	Streams: []grpc.StreamDesc{{
		StreamName:    extension.FollowMethod,
		ServerStreams: true,
		Handler:       func(server any, stream grpc.ServerStream) error { return server.(*Server).follow(stream) },
	}},
}

// follow sends no message while nothing changes, so a whole fleet can keep it open.
func (s *Server) follow(stream grpc.ServerStream) error {
	call := rpc.CallOf(stream.Context())
	s.followers.Store(call, nil)
	defer s.followers.Delete(call)
	for {
		c := s.backend.Cluster()
		if err := stream.SendMsg(c.view().Encode()); err != nil {
			return err
		}
		select {
		case <-c.Changed:
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}

// sendHeartbeats spares the clients that follow this node from probing it, which
// would cost the node several times as much.
func (s *Server) sendHeartbeats() {
	const tick = extension.BusyHeartbeat / 2
	for wait.Sleep(s.running, tick) == nil {
		for call := range s.followers.Range {
			call.(*rpc.Call).Heartbeat(int(extension.BusyHeartbeat/tick), int(extension.IdleHeartbeat/tick))
		}
	}
}

func (c Cluster) view() *extension.View {
	v := &extension.View{Cluster: c.ID, Self: c.Self, Leader: c.Leader, Epoch: uint64(c.Epoch), Ready: c.Ready}
	for _, m := range c.Members {
		v.Members = append(v.Members, extension.Member{ID: m.ID, ClientURL: m.ClientURL, Silent: m.Silent})
	}
	return v
}
