package etcdapi

import (
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/internal/extension"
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

// follow sends nothing while nothing changes, so a whole fleet can keep it open.
func (s *Server) follow(stream grpc.ServerStream) error {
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

func (c Cluster) view() *extension.View {
	v := &extension.View{Cluster: c.ID, Self: c.Self, Leader: c.Leader, Epoch: uint64(c.Epoch), Ready: c.Ready}
	for _, m := range c.Members {
		v.Members = append(v.Members, extension.Member{ID: m.ID, ClientURL: m.ClientURL, Silent: m.Silent})
	}
	return v
}
