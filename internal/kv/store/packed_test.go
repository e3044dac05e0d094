package store

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

func TestAPackedCommandIsShorterAndReachesItsEntryAsItIs(t *testing.T) {
	c := nested(together(put("a", large("a")), put("b", "small")))
	original := proto.Clone(c.Txn)
	encoded := c.Packed().Append(nil)
	if len(encoded) > len(large("a"))/4 || !proto.Equal(c.Txn, original) {
		t.Errorf("packing gives %d bytes, and leaves %v", len(encoded), c.Txn)
	}
	decoded, err := DecodeCommand(encoded)
	if err != nil {
		t.Fatal(err)
	}
	l := newLeader()
	l.do(decoded.Packed())
	if a, b := l.records[0].Changes[0].Value, l.records[0].Changes[1].Value; !a.Packed() || string(a.Bytes()) != large("a") || string(b.Bytes()) != "small" {
		t.Errorf("the entry has %+v and %+v", a, b)
	}
	encoded[len(encoded)/2]++
	if _, err := DecodeCommand(encoded); err == nil {
		t.Error("a damaged value is accepted")
	}
}

func TestPackingKeepsEveryFieldOfAPut(t *testing.T) {
	r := &pb.PutRequest{Key: []byte("k"), Value: []byte(large("a")), Lease: 7, PrevKv: true, IgnoreValue: true, IgnoreLease: true}
	got := Put(r).Packed().Txn.Success[0].GetRequestPut()
	got.Value = entry.FromPack(got.Value).Bytes()
	if fields := r.ProtoReflect().Descriptor().Fields().Len(); fields != 6 || !proto.Equal(got, r) {
		t.Errorf("a put has %d fields, and became %v", fields, got)
	}
}

func TestADecisionLeavesItToALoaderToUnpackMuch(t *testing.T) {
	l := newLeader()
	for _, key := range []string{"a", "b"} {
		l.do(put(key, strings.Repeat(key, unpackedBytesMax+1)).Packed())
	}
	operands := Operands{Find: l.find}
	if v, _ := l.DecideWithin(Quota{}, &operands, Proposal{Command: when("a", "", pb.Compare_LESS, "b", put("x", ""))}, l.now); !v.Succeeded {
		t.Errorf("with one value: %+v", v)
	}
	p := Proposal{Command: when("a", "z", pb.Compare_LESS, "b", put("x", ""))}
	if v, _ := l.DecideWithin(Quota{}, &operands, p, l.now); v.Refusal != ValuesMissing || !operands.Needed[1].Value.Packed() {
		t.Fatalf("with two: %+v", v)
	}
	operands.Loaded = []*entry.KeyValue{operands.Needed[0], operands.Needed[1].Unpacked(nil)}
	if v, _ := l.DecideWithin(Quota{}, &operands, p, l.now); v.Refusal != Accepted || v.Succeeded {
		t.Errorf("once they are unpacked: %+v", v)
	}
}
