package load

import (
	"context"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// etcd's Go client panics, with "send on closed channel", if the answer to one of its own cancellations
// and then a progress notice both arrive while the watch's goroutine is kept from finishing. A starved
// machine can bring that about with any server, and it would end every story in the process. The client
// has no use for that answer, and shows it to nobody, so it is kept from it. Any other end of a watch gets through.
var withoutAnswersToCancels = grpc.WithChainStreamInterceptor(
	func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, streamer grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := streamer(ctx, desc, conn, method, options...)
		if err != nil || method != pb.Watch_Watch_FullMethodName || ctx.Value(bareKey{}) != nil {
			return stream, err
		}
		return &cancelingStream{ClientStream: stream}, nil
	})

// bareKey marks the context of a stream that checks those answers itself.
type bareKey struct{}

type cancelingStream struct {
	grpc.ClientStream
	asked sync.Map // the ids that the client has canceled
}

func (s *cancelingStream) SendMsg(m any) error {
	if cancel := m.(*pb.WatchRequest).GetCancelRequest(); cancel != nil {
		s.asked.Store(cancel.WatchId, nil)
	}
	return s.ClientStream.SendMsg(m)
}

func (s *cancelingStream) RecvMsg(m any) error {
	for r := m.(*pb.WatchResponse); ; r.Reset() {
		if err := s.ClientStream.RecvMsg(r); err != nil || !r.Canceled || r.Created || r.CompactRevision != 0 || r.CancelReason != "" {
			return err
		}
		if _, asked := s.asked.LoadAndDelete(r.WatchId); !asked {
			return nil
		}
	}
}
