package wire

import (
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// A Swap is a transaction that puts a value, or deletes its key, if the key is at a revision, and otherwise reads the key.
// A Client takes one as both request and response, and then makes no garbage of a swap that succeeds.
type Swap struct {
	Key, Value []byte
	Base       int64
	Delete     bool
	SwapAnswer
}

// A SwapAnswer holds the parts of etcd's response that the checker needs.
type SwapAnswer struct {
	Succeeded      bool
	Revision, Term int64
	Found          []*mvccpb.KeyValue
}

// Request returns s as other clients take it.
func (s *Swap) Request() *pb.TxnRequest {
	change := Put(s.Key, s.Value)
	if s.Delete {
		change.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: s.Key}}
	}
	return &pb.TxnRequest{Compare: []*pb.Compare{IsAt(s.Key, s.Base)}, Success: []*pb.RequestOp{change}, Failure: []*pb.RequestOp{Get(s.Key, nil)}}
}

// Fill sets the answer from a response that is decoded already.
func (s *Swap) Fill(r *pb.TxnResponse) {
	s.SwapAnswer = SwapAnswer{r.Succeeded, r.Header.GetRevision(), int64(r.Header.GetRaftTerm()), Fetched(r)}
}

// Field numbers in etcd's rpc.proto.
const (
	txnCompare, txnSuccess, txnFailure            = 1, 2, 3
	compareTarget, compareKey, compareModRevision = 2, 3, 6
	opRange, opPut, opDelete                      = 1, 2, 3
	requestKey, requestValue                      = 1, 2
	txnHeader, txnSucceeded                       = 1, 2
	headerRevision, headerTerm                    = 3, 4
)

// append appends the very bytes that proto.Marshal makes of s.Request().
func (s *Swap) append(b []byte) []byte {
	size := func(contentBytes int) int { return 1 + protowire.SizeBytes(contentBytes) }
	begin := func(number protowire.Number, contentBytes int) []byte {
		return protowire.AppendVarint(protowire.AppendTag(b, number, protowire.BytesType), uint64(contentBytes))
	}
	integer := func(number protowire.Number, v int64) []byte {
		return protowire.AppendVarint(protowire.AppendTag(b, number, protowire.VarintType), uint64(v))
	}
	keyBytes, valueBytes := size(len(s.Key)), size(len(s.Value))

	b = begin(txnCompare, 2+keyBytes+1+protowire.SizeVarint(uint64(s.Base)))
	b = integer(compareTarget, int64(pb.Compare_MOD))
	b = append(begin(compareKey, len(s.Key)), s.Key...)
	b = integer(compareModRevision, s.Base)

	if s.Delete {
		b = begin(txnSuccess, size(keyBytes))
		b = begin(opDelete, keyBytes)
		b = append(begin(requestKey, len(s.Key)), s.Key...)
	} else {
		b = begin(txnSuccess, size(keyBytes+valueBytes))
		b = begin(opPut, keyBytes+valueBytes)
		b = append(begin(requestKey, len(s.Key)), s.Key...)
		b = append(begin(requestValue, len(s.Value)), s.Value...)
	}

	b = begin(txnFailure, size(keyBytes))
	b = begin(opRange, keyBytes)
	return append(begin(requestKey, len(s.Key)), s.Key...)
}

// parse is Fill for an encoded response.
func (s *Swap) parse(b []byte) error {
	s.SwapAnswer = SwapAnswer{}
	var malformed bool
	for f := (fields{rest: b, malformed: &malformed}); f.next(); {
		s.Succeeded = s.Succeeded || f.number == txnSucceeded && f.integer != 0
		for header := f.inner(); f.number == txnHeader && header.next(); {
			switch header.number {
			case headerRevision:
				s.Revision = header.integer
			case headerTerm:
				s.Term = header.integer
			}
		}
	}
	if malformed {
		return errors.New("malformed response to a transaction")
	}
	if s.Succeeded {
		return nil
	}
	whole := new(pb.TxnResponse)
	err := proto.Unmarshal(b, whole)
	s.Fill(whole)
	return err
}

// IsAt compares a key's last revision.
func IsAt(key []byte, revision int64) *pb.Compare {
	return &pb.Compare{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}
}

// Put is a transaction's put.
func Put(key, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}}
}

// Get is a transaction's read.
func Get(key, end []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key, RangeEnd: end}}}
}

// Fetched returns what a transaction's one Get found.
func Fetched(r *pb.TxnResponse) []*mvccpb.KeyValue {
	if len(r.Responses) != 1 {
		return nil
	}
	return r.Responses[0].GetResponseRange().GetKvs()
}
