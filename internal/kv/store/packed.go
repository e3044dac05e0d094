package store

import (
	"bytes"
	"encoding/binary"
	"iter"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// The node that a client asked packs the large values of its transaction, and the leader copies those bytes into
// the entry. In such a command the value of every put, unless that is empty, has one of two forms:
//
//	0, and the plain bytes
//	the plain length as a uvarint, the xxhash64 of the plain bytes, and the packed value
//
// It is good only for deciding. Answers and digests are made of the command that the client sent.

// PackableValues yields the values that Packed would try to pack.
func (c *Command) PackableValues() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if c.Kind == KindTxn && !c.isPacked() {
			eachPut(c.Txn, func(r *pb.PutRequest) bool { return len(r.Value) < entry.PackedBytesMin || yield(r.Value) })
		}
	}
}

// eachPut visits the puts of all branches, in the order of their encoding, until visit reports false.
func eachPut(txn *pb.TxnRequest, visit func(*pb.PutRequest) bool) bool {
	for _, ops := range [...][]*pb.RequestOp{txn.GetSuccess(), txn.GetFailure()} {
		for _, op := range ops {
			if r := op.GetRequestPut(); r != nil && !visit(r) {
				return false
			}
			if inner := op.GetRequestTxn(); inner != nil && !eachPut(inner, visit) {
				return false
			}
		}
	}
	return true
}

func (c *Command) isPacked() bool { return c.plainBytes > 0 }

// Packed returns a command that decides as c does, with its values packed, or c if none has shrunk. It takes
// about 6 µs for each KB. It uses the memory of *scratch, which it grows to fit, and the result does not.
func (c Command) Packed(scratch *[]byte) Command {
	if c.Kind != KindTxn || c.isPacked() {
		return c
	}
	shrunk := false
	pack := func(b, plain []byte) []byte {
		if len(plain) >= entry.PackedBytesMin {
			id := entry.NameOf(plain)
			header := binary.LittleEndian.AppendUint64(binary.AppendUvarint(b, uint64(id.Size)), id.Sum)
			if b, packed := id.TryPacking(header, plain); packed {
				shrunk = true
				return b
			}
		}
		return append(append(b, 0), plain...)
	}
	plain := c.txnEncoding()
	if *scratch = (txnRewriter{pack, pack}).appendTxn((*scratch)[:0], plain); !shrunk {
		return c
	}
	if packed, ok := decodeAnyTxn(bytes.Clone(*scratch)); ok {
		c.Txn, c.encoded, c.plainBytes = packed.Txn, packed.encoded, len(plain)
	}
	return c
}

// readPutValue reads a put's value in a packed command. The name is zero unless the value is packed.
func readPutValue(b []byte) (_ entry.ValueID, stored []byte) {
	r := codec.NewReader(b)
	var id entry.ValueID
	if size := r.Uvarint(); size > 0 {
		id = entry.ValueID{Size: uint32(min(size, 1<<32-1)), Sum: r.Uint64()}
	}
	return id, r.Take(r.Len())
}

// valueOfPut returns the value that r gives its key.
func valueOfPut(r *pb.PutRequest, packed bool) entry.Value {
	if !packed || len(r.Value) == 0 {
		return entry.ValueOf(r.Value)
	}
	id, stored := readPutValue(r.Value)
	if id.Size == 0 {
		return entry.ValueOf(stored)
	}
	return id.Value(stored)
}

// packedValuesAreSound checks each packed value against its name, and that all would fit in the transaction that the client sent.
func (c *Command) packedValuesAreSound() bool {
	left := c.plainBytes
	return eachPut(c.Txn, func(r *pb.PutRequest) bool {
		id, stored := readPutValue(r.Value)
		left -= int(id.Size)
		if plain := len(r.Value) == 0 || r.Value[0] == 0; plain {
			return true
		}
		worthPacking := id.Size >= entry.PackedBytesMin && len(stored) < int(id.Size)
		return left >= 0 && worthPacking && id.Matches(stored)
	})
}

// AppendPackedValues appends those of c's values that are packed, in the order in which they lie in its encoding.
func (c *Command) AppendPackedValues(values [][]byte) [][]byte {
	if c.isPacked() {
		eachPut(c.Txn, func(r *pb.PutRequest) bool {
			if id, stored := readPutValue(r.Value); id.Size > 0 {
				values = append(values, stored)
			}
			return true
		})
	}
	return values
}
