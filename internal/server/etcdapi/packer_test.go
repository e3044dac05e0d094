package etcdapi_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// The smaller value takes the path without a goroutine, and the larger does not.
func TestAValueIsPackedOnArrivalAndNoClientSeesThat(t *testing.T) {
	n := apitest.NewNode(t)
	f := serveFaulty(t, apitest.Faulty{Node: n}, etcdapi.Options{})
	f.server.SeemBusy()
	kv, key := f.kv(), []byte("k")
	for _, size := range []int{7000, 1 << 20} {
		var value []byte
		for len(value) < size {
			value = fmt.Appendf(value, `"field":"%x",`, rand.Uint64())
		}
		get := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}
		put := func(r *pb.PutRequest) *pb.RequestOp {
			return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: r}}
		}
		wrote, err := kv.Txn(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{put(&pb.PutRequest{Key: key, Value: value}), get}})
		if err != nil || !bytes.Equal(wrote.Responses[1].GetResponseRange().Kvs[0].Value, value) {
			t.Fatalf("a write of %d bytes does not read its own value: %v", size, err)
		}
		if records, _ := n.History.Recent(wrote.Header.Revision); !records[0].Changes[0].Value.Dense() || len(records[0].Bytes()) > size/2 {
			t.Errorf("the entry of %d bytes takes %d", size, len(records[0].Bytes()))
		}
		if read, err := kv.Range(t.Context(), get.GetRequestRange()); err != nil || !bytes.Equal(read.Kvs[0].Value, value) {
			t.Errorf("a read gives other bytes: %v", err)
		}
		kept, err := kv.Txn(t.Context(), &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: value}}},
			Success: []*pb.RequestOp{put(&pb.PutRequest{Key: key, IgnoreValue: true, PrevKv: true}), get},
		})
		if err != nil || !kept.Succeeded || !bytes.Equal(kept.Responses[0].GetResponsePut().PrevKv.Value, value) || !bytes.Equal(kept.Responses[1].GetResponseRange().Kvs[0].Value, value) {
			t.Errorf("the value is not compared, replaced and kept as it was written: %v", err)
		}
	}
}

func TestALightLoadIsLeftToTheStreams(t *testing.T) {
	n := apitest.NewNode(t)
	kv := serveFaulty(t, apitest.Faulty{Node: n}, etcdapi.Options{}).kv()
	for size, want := range map[int]bool{7000: false, 100_000: true} {
		wrote, err := kv.Put(t.Context(), &pb.PutRequest{Key: []byte("k"), Value: make([]byte, size)})
		if err != nil {
			t.Fatal(err)
		}
		if records, _ := n.History.Recent(wrote.Header.Revision); records[0].Changes[0].Value.Packed() != want {
			t.Errorf("a value of %d bytes is packed: %v", size, !want)
		}
	}
}
