package etcdapi

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// fillAtRandom goes by the descriptor, so that a field which etcd adds is filled too.
func fillAtRandom(m protoreflect.Message, dice *rand.Rand) {
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		field, n := fields.Get(i), dice.Uint64()>>(7*dice.IntN(16))
		switch {
		case field.IsList():
		case field.Kind() == protoreflect.MessageKind:
			fillAtRandom(m.Mutable(field).Message(), dice)
		default:
			m.Set(field, protoreflect.ValueOf(map[protoreflect.Kind]any{
				protoreflect.BoolKind: n%2 == 1, protoreflect.Int64Kind: int64(n), protoreflect.Uint64Kind: n,
				protoreflect.StringKind: strings.Repeat("x", int(n%300)),
			}[field.Kind()]))
		}
	}
}

func TestAWatchResponsesHeadIsEncodedAsProtobufWould(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		r := new(pb.WatchResponse)
		fillAtRandom(r.ProtoReflect(), dice)
		want, err := proto.MarshalOptions{}.MarshalAppend([]byte("before"), r)
		if got := appendWatchHead([]byte("before"), r); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("%v is encoded as %x, want %x (%v)", r, got, want, err)
		}
	}
}

func BenchmarkWatchHead(b *testing.B) {
	r := &pb.WatchResponse{Header: &pb.ResponseHeader{ClusterId: 1 << 63, MemberId: 1 << 62, Revision: 1 << 30, RaftTerm: 3}, WatchId: 12}
	space := make([]byte, 0, 64)
	b.Run("by hand", func(b *testing.B) {
		for b.Loop() {
			appendWatchHead(space, r)
		}
	})
	b.Run("by reflection", func(b *testing.B) {
		for b.Loop() {
			_, _ = proto.MarshalOptions{}.MarshalAppend(space, r)
		}
	})
}
