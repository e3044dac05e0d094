package store

import (
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// fillRandomly sets some of a message's fields, whichever etcd's API has by now.
func fillRandomly(rng *rand.Rand, m protoreflect.Message, depth int) {
	for i := range m.Descriptor().Fields().Len() {
		f := m.Descriptor().Fields().Get(i)
		switch {
		case f.IsList():
			for range rng.IntN(max(4-depth, 1)) {
				fillRandomly(rng, m.Mutable(f).List().AppendMutable().Message(), depth+1)
			}
		case rng.IntN(2) == 0 && (f.ContainingOneof() == nil || i > 0):
		case f.Kind() == protoreflect.MessageKind:
			fillRandomly(rng, m.Mutable(f).Message(), depth)
		case f.Kind() == protoreflect.BytesKind:
			m.Set(f, protoreflect.ValueOfBytes([]byte("some bytes")[:rng.IntN(11)]))
		case f.Kind() == protoreflect.BoolKind:
			m.Set(f, protoreflect.ValueOfBool(true))
		case f.Kind() == protoreflect.EnumKind:
			m.Set(f, protoreflect.ValueOfEnum(protoreflect.EnumNumber(rng.IntN(7)-1)))
		default:
			m.Set(f, protoreflect.ValueOfInt64(int64(rng.Uint64())>>rng.IntN(64)))
		}
	}
}

func randomEncoding(rng *rand.Rand, m proto.Message) []byte {
	fillRandomly(rng, m.ProtoReflect(), 0)
	b, _ := proto.Marshal(m)
	return b
}

func TestWhatAnEncoderMakesIsDecodedWithoutProtobuf(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		txn, put, deletion, read, gotRead := new(pb.TxnRequest), new(pb.PutRequest), new(pb.DeleteRangeRequest), new(pb.RangeRequest), new(pb.RangeRequest)
		if c, ok := DecodeTxn(randomEncoding(rng, txn), 1<<20); !ok || !proto.Equal(c.Transaction(), txn) {
			t.Fatalf("%v decodes as %v, %v", txn, c.Transaction(), ok)
		}
		if c, ok := DecodePut(randomEncoding(rng, put)); !ok || !proto.Equal(c.Transaction(), Put(put).Txn) {
			t.Fatalf("%v decodes as %v, %v", put, c.Transaction(), ok)
		}
		if c, ok := DecodeDeleteRange(randomEncoding(rng, deletion)); !ok || !proto.Equal(c.Transaction(), DeleteRange(deletion).Txn) {
			t.Fatalf("%v decodes as %v, %v", deletion, c.Transaction(), ok)
		}
		if !DecodeRange(randomEncoding(rng, read), gotRead) || !proto.Equal(gotRead, read) {
			t.Fatalf("%v decodes as %v", read, gotRead)
		}
	}
}

func TestADigestDoesNotDependOnTheOrderOfFields(t *testing.T) {
	c, ok := DecodePut([]byte("\x12\x01v\x0a\x01k"))
	if want := Put(&pb.PutRequest{Key: []byte("k"), Value: []byte("v")}); !ok || c.Digest(false) != want.Digest(false) {
		t.Error("two copies of one request differ")
	}
}

func FuzzATransactionDecodesAsProtobufWould(f *testing.F) {
	f.Add(Put(&pb.PutRequest{Key: []byte("k"), Value: []byte("v"), Lease: 7, PrevKv: true}).Append(nil)[1:])
	for _, c := range sampleCommands {
		f.Add(c.Append(nil)[1:])
	}
	for seed := range uint64(20) {
		f.Add(randomEncoding(rand.New(rand.NewPCG(seed, 0)), new(pb.TxnRequest)))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		checkFolding(t, new(Unfolder), b)
		var want pb.TxnRequest
		got, ok := decodeAnyTxn(b)
		if err := proto.Unmarshal(b, &want); ok != (err == nil) || ok && !proto.Equal(got.Txn, &want) {
			t.Fatalf("got %v (%v), want %v (%v)", got.Txn, ok, &want, err)
		}
	})
}
