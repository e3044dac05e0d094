package wire

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

func marshal(t testing.TB, m proto.Message) []byte {
	b, err := proto.Marshal(m)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func sample(t testing.TB) []byte {
	kv := &mvccpb.KeyValue{Key: []byte("key"), Value: make([]byte, 4100), ModRevision: 9, Version: 2}
	return marshal(t, &pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 9}, WatchId: 3, Events: []*mvccpb.Event{{Kv: kv}}})
}

func FuzzParseAgreesWithTheGeneratedCode(f *testing.F) {
	f.Add(sample(f))
	f.Add(marshal(f, &pb.WatchResponse{Created: true, Canceled: true}))
	f.Add(marshal(f, &pb.WatchResponse{Events: []*mvccpb.Event{{Type: mvccpb.DELETE, PrevKv: &mvccpb.KeyValue{ModRevision: 4}}}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		var got WatchResponse
		_ = got.Parse(b) // must not panic
		var want pb.WatchResponse
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(b, &want) != nil {
			return
		}
		if err := got.Parse(marshal(t, &want)); err != nil || got.WatchID != want.WatchId ||
			got.Created != want.Created || got.Canceled != want.Canceled || len(got.Events) != len(want.Events) {
			t.Fatalf("got %+v, %v; want %v", got, err, &want)
		}
		same := func(a KeyValue, b *mvccpb.KeyValue) bool {
			return bytes.Equal(a.Key, b.GetKey()) && bytes.Equal(a.Value, b.GetValue()) && a.Revision == b.GetModRevision()
		}
		for i, e := range want.Events {
			if g := got.Events[i]; g.Delete != (e.Type != mvccpb.PUT) || !same(g.Current, e.Kv) || !same(g.Previous, e.PrevKv) {
				t.Fatalf("got %+v, want %v", g, e)
			}
		}
	})
}

func BenchmarkParse(b *testing.B) {
	message := sample(b)
	b.Run("wire", func(b *testing.B) {
		var r WatchResponse
		for b.Loop() {
			_ = r.Parse(message)
		}
	})
	b.Run("generated", func(b *testing.B) {
		for b.Loop() {
			_ = proto.Unmarshal(message, new(pb.WatchResponse))
		}
	})
}

func FuzzMessagesSurviveAnyFraming(f *testing.F) {
	f.Add([]byte("one,,three,and a fourth that is longer"), uint8(0))
	f.Add([]byte("one,,three,and a fourth that is longer"), uint8(11))
	f.Fuzz(func(t *testing.T, list []byte, frameBytes uint8) {
		var body []byte
		for message := range bytes.SplitSeq(list, []byte(",")) {
			body = append(binary.BigEndian.AppendUint32(append(body, 0), uint32(len(message))), message...)
		}
		var got [][]byte
		s := stream{sink: func(message []byte) { got = append(got, bytes.Clone(message)) }}
		for frame := range slices.Chunk(body, 1+int(frameBytes)) {
			s.receive(frame)
		}
		if joined := bytes.Join(got, []byte(",")); !bytes.Equal(joined, list) {
			t.Fatalf("got %q, want %q", joined, list)
		}
	})
}
