package store

import (
	"bytes"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// usualWrites are a put, a creation and an update, as Kubernetes sends them.
func usualWrites(key string, revision int64, value []byte) (encodings [3][]byte) {
	txn := Put(&pb.PutRequest{Key: []byte(key), Value: value, Lease: -7}).Txn
	encodings[0] = appendTxn(nil, txn)
	txn.Success[0].GetRequestPut().Lease = 0
	txn.Compare = []*pb.Compare{{Key: []byte(key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}}
	encodings[1] = appendTxn(nil, txn)
	txn.Failure = []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(key)}}}}
	encodings[2] = appendTxn(nil, txn)
	return encodings
}

// checkFolding uses one Unfolder for all, as the leader does.
func checkFolding(t *testing.T, u *Unfolder, b []byte) (folded bool) {
	c, folded := foldTxn(b)
	if !folded {
		return false
	}
	var want pb.TxnRequest
	u.Unfold(&c)
	if err := proto.Unmarshal(b, &want); err != nil || !proto.Equal(c.Txn, &want) || !c.Fold() || !proto.Equal(c.Transaction(), &want) {
		t.Fatalf("%x unfolds as %v, want %v (%v)", b, c.Transaction(), &want, err)
	}
	return true
}

func TestOnlyWhatUnfoldsToTheSameTransactionIsFolded(t *testing.T) {
	var u Unfolder
	for _, value := range [][]byte{nil, []byte("v"), bytes.Repeat([]byte("v"), 130)} {
		for _, b := range usualWrites("key", int64(len(value)), value) {
			if !checkFolding(t, &u, b) {
				t.Errorf("%x is not folded", b)
			}
			checkFolding(t, &u, bytes.Repeat(b, 2))
			for i := range b {
				if i > 0 && b[i-1] == 'v' && b[i] == 'v' {
					continue
				}
				checkFolding(t, &u, b[:i])
				checkFolding(t, &u, slices.Concat(b[:i], []byte{b[i] ^ 0x80}, b[i+1:]))
				for other := range 64 { // which are the tags of the first seven fields
					near := bytes.Clone(b)
					near[i] = byte(other)
					checkFolding(t, &u, near)
				}
			}
		}
	}
	if _, folded := foldTxn(usualWrites("k", 1, make([]byte, entry.PackedBytesMin))[0]); folded {
		t.Error("a value that could be packed is folded away")
	}
}

func TestAFoldedWriteIsDecodedAndDecidedWithoutAllocating(t *testing.T) {
	encoded := append([]byte{byte(KindTxn)}, usualWrites("key", 0, []byte("value"))[2]...)
	s, operands := Empty(), new(Operands)
	allocations := testing.AllocsPerRun(10, func() {
		c, _ := DecodeCommand(encoded)
		if v, body := s.DecideWithin(Quota{}, operands, Proposal{Command: c}, entry.Stamp{}); !v.Wrote || string(body.Changes[0].Value.Bytes()) != "value" {
			t.Fatalf("got %+v, %+v", v, body)
		}
	})
	if allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}
