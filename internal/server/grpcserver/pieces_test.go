package grpcserver

import (
	"bytes"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

func TestAMessageInPiecesIsTheSameAndSharesItsLongValues(t *testing.T) {
	long := bytes.Repeat([]byte("v"), 100_000)
	var kvs []*mvccpb.KeyValue
	for i := range 40_000 {
		kv := &mvccpb.KeyValue{Key: fmt.Append(nil, i), ModRevision: int64(i), Lease: int64(i % 3), Value: long[:i%50]}
		if i < 200 {
			kv.Value = long
		}
		kvs = append(kvs, kv)
	}
	want := &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: 7}, Succeeded: true, Responses: []*pb.ResponseOp{
		{Response: &pb.ResponseOp_ResponsePut{ResponsePut: &pb.PutResponse{}}},
		{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: &pb.DeleteRangeResponse{Deleted: 9, PrevKvs: kvs}}},
		{Response: &pb.ResponseOp_ResponseRange{ResponseRange: &pb.RangeResponse{More: true, Kvs: []*mvccpb.KeyValue{{Key: long, Value: long}, {}}}}},
	}}
	size := proto.Size(want)
	encoded, err := encodeInPieces(want)
	if err != nil {
		t.Fatal(err)
	}
	whole, got, shared := bytes.Join(encoded, nil), new(pb.TxnResponse), 0
	if err := proto.Unmarshal(whole, got); err != nil || len(whole) != size || !proto.Equal(got, want) {
		t.Fatalf("%d bytes of %d decode to another message: %v", len(whole), size, err)
	}
	for _, piece := range encoded {
		if len(piece) > 0 && &piece[0] == &long[0] {
			shared++
		}
	}
	if shared != 202 {
		t.Errorf("%d long fields were not copied, want 202", shared)
	}
}
