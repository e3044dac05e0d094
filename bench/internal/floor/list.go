package floor

import (
	"net"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/bench/internal/load"
	"github.com/cairn-kv/cairn/bench/internal/wire"
)

// WithPages runs work beside a server with no store, which is for one list. That asks endpoint for each
// page once, and keeps it encoded in memory. So the same list again costs only its bytes, and its client's work.
func WithPages(endpoint string, work func(address string) error) error {
	source, err := load.Dial(endpoint)
	if err != nil {
		return err
	}
	defer source.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	var pages sync.Map // by their first keys
	server := grpc.NewServer(grpc.ForceServerCodecV2(wire.Codec), grpc.WriteBufferSize(128<<10), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		var r pb.RangeRequest
		if err := stream.RecvMsg(&r); err != nil {
			return err
		}
		if _, known := pages.Load(string(r.Key)); !known {
			keep := wire.Sink(func(page []byte) { pages.Store(string(r.Key), wire.Encoded{append([]byte(nil), page...)}) })
			if err := source.Invoke(stream.Context(), pb.KV_Range_FullMethodName, &r, keep, grpc.ForceCodecV2(wire.Codec)); err != nil {
				return err
			}
		}
		page, _ := pages.Load(string(r.Key))
		return stream.SendMsg(page)
	}))
	go server.Serve(listener)
	defer server.Stop()
	return work(listener.Addr().String())
}
