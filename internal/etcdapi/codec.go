package etcdapi

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/watch"
)

// A splicedResponse is a WatchResponse whose events are already encoded.
type splicedResponse struct {
	head   pb.WatchResponse // all but the events
	events []watch.Event
}

// splicingCodec is gRPC's protobuf codec, and also sends a *splicedResponse. A
// protobuf message is its fields end to end, so the events follow the rest as they
// are, and are first copied when they go into the connection's buffer.
type splicingCodec struct{ encoding.CodecV2 }

func newSplicingCodec() splicingCodec { return splicingCodec{encoding.GetCodecV2(grpcproto.Name)} }

func (c splicingCodec) Marshal(v any) (mem.BufferSlice, error) {
	if r, ok := v.(*chargedResponse); ok {
		return r.encode()
	}
	r, ok := v.(*splicedResponse)
	if !ok {
		return c.CodecV2.Marshal(v)
	}
	head, err := proto.Marshal(&r.head)
	if err != nil {
		return nil, err
	}
	mem.BufferSlice(r.events).Ref() // gRPC frees them once they are written
	return append(append(make(mem.BufferSlice, 0, 1+len(r.events)), mem.SliceBuffer(head)), r.events...), nil
}
