package wire

import (
	"bytes"
	"reflect"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

func TestASwapIsSentAsAnyClientWouldSendIt(t *testing.T) {
	for n := 1; n < 40_000; n += 1 + n/50 {
		s := Swap{Key: bytes.Repeat([]byte("k"), 1+n%300), Value: bytes.Repeat([]byte("v"), n), Base: 1<<(n%63) - 1}
		if want, err := proto.Marshal(s.Request()); err != nil || !bytes.Equal(s.append(nil), want) {
			t.Fatalf("a key of %d bytes, a value of %d and revision %d are encoded otherwise: %v", len(s.Key), n, s.Base, err)
		}
	}
}

func TestASwapsAnswerIsReadAsAnyClientWouldReadIt(t *testing.T) {
	var s Swap
	header, kv := &pb.ResponseHeader{ClusterId: 1, MemberId: 2, Revision: 300, RaftTerm: 4}, &mvccpb.KeyValue{Key: []byte("key"), ModRevision: 9}
	failed, _ := proto.Marshal(&pb.TxnResponse{Header: header, Responses: []*pb.ResponseOp{
		{Response: &pb.ResponseOp_ResponseRange{ResponseRange: &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{kv}}}}}})
	if err := s.parse(failed); err != nil || s.Succeeded || s.Revision != 300 || len(s.Found) != 1 || !proto.Equal(s.Found[0], kv) {
		t.Errorf("a failure is read as %+v, %v", s, err)
	}
	succeeded, _ := proto.Marshal(&pb.TxnResponse{Header: header, Succeeded: true, Responses: []*pb.ResponseOp{
		{Response: &pb.ResponseOp_ResponsePut{ResponsePut: &pb.PutResponse{Header: &pb.ResponseHeader{Revision: 7}}}}}})
	if err := s.parse(succeeded); err != nil || !reflect.DeepEqual(s.SwapAnswer, SwapAnswer{true, 300, 4, nil}) {
		t.Errorf("a success is read as %+v, %v", s, err)
	}
	if s.parse(succeeded[:len(succeeded)-1]) == nil {
		t.Error("a response that is cut short is accepted")
	}
}
