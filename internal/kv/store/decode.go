package store

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// A transaction is decoded on two nodes, and proto.Unmarshal would be a third of what a small write costs
// them. This decoder shares the bytes of keys and values with its input, and makes an allocation or two for each
// compare and operation. It knows all that an encoder makes of today's messages, and leaves the rest to that one.

// nestingMax is the deepest transaction that is not left to proto.Unmarshal.
const nestingMax = 32

// The numbers of TxnRequest's fields, and of RequestOp's.
const (
	txnCompare, txnSuccess, txnFailure = 1, 2, 3
	opRange, opPut, opDelete, opTxn    = 1, 2, 3, 4
)

// DecodeTxn returns the command for an encoded TxnRequest, which it keeps. It gives up on
// one with more than opsMax compares and operations, and on any that is malformed or odd.
// The command may be folded.
func DecodeTxn(encoded []byte, opsMax int) (_ Command, ok bool) {
	if c, ok := foldTxn(encoded); ok && opsMax >= 1+int(flag(c.fold.compares, 1)+flag(c.fold.reads, 1)) {
		return c, true
	}
	return decodeWhole(encoded, opsMax)
}

func decodeWhole(encoded []byte, opsMax int) (_ Command, ok bool) {
	d := txnDecoder{opsLeft: opsMax}
	txn := d.txn(encoded, 0)
	return Command{Kind: KindTxn, Txn: txn, encoded: encoded}, !d.failed
}

// DecodePut is DecodeTxn for a PutRequest, which it copies.
func DecodePut(encoded []byte) (Command, bool) { return decodeOnly(opPut, encoded) }

// DecodeDeleteRange is DecodeTxn for a DeleteRangeRequest, which it copies.
func DecodeDeleteRange(encoded []byte) (Command, bool) { return decodeOnly(opDelete, encoded) }

func decodeOnly(kind protowire.Number, request []byte) (Command, bool) {
	opBytes := 1 + protowire.SizeBytes(len(request))
	b := protowire.AppendTag(make([]byte, 0, 1+protowire.SizeBytes(opBytes)), txnSuccess, protowire.BytesType)
	b = protowire.AppendTag(protowire.AppendVarint(b, uint64(opBytes)), kind, protowire.BytesType)
	return DecodeTxn(protowire.AppendBytes(b, request), 1)
}

// DecodeRange is DecodeTxn for a RangeRequest.
func DecodeRange(encoded []byte, r *pb.RangeRequest) (ok bool) {
	var d txnDecoder
	d.rangeRequest(encoded, r)
	return !d.failed
}

// decodeAnyTxn is DecodeTxn that gives up only on what is malformed, and does not fold.
func decodeAnyTxn(encoded []byte) (Command, bool) {
	c, ok := decodeWhole(encoded, len(encoded))
	if !ok {
		c.Txn = new(pb.TxnRequest)
		ok = proto.Unmarshal(encoded, c.Txn) == nil
	}
	return c, ok
}

type txnDecoder struct {
	opsLeft int
	failed  bool
}

// A field is one of a message's. Its tag says which of the others it has.
type field struct {
	tag    uint64
	number int64
	bytes  []byte
}

// A tag is a field's number times eight, plus one of these.
const (
	isNumber = uint64(protowire.VarintType)
	isBytes  = uint64(protowire.BytesType)
)

// next takes the first field off a message, and reports whether there was one.
func (d *txnDecoder) next(message *[]byte, f *field) bool {
	b := *message
	if len(b) == 0 || d.failed {
		return false
	}
	var tag, value uint64
	n, m := 1, 1
	if len(b) >= 2 && b[0]|b[1] < 0x80 {
		tag, value = uint64(b[0]), uint64(b[1])
	} else {
		tag, n = protowire.ConsumeVarint(b)
		value, m = protowire.ConsumeVarint(b[max(n, 0):])
	}
	if d.failed = n < 0 || m < 0 || tag&7 == isBytes && value > uint64(len(b)-n-m); d.failed {
		return false
	}
	f.tag, f.number, b = tag, int64(value), b[n+m:]
	if tag&7 == isBytes {
		f.bytes, b = slices.Clip(b[:value]), b[value:]
	}
	*message = b
	return true
}

// A wholeTxn is a TxnRequest with room for its usual lists.
type wholeTxn struct {
	pb.TxnRequest
	compare          [1]*pb.Compare
	success, failure [1]*pb.RequestOp
}

func (d *txnDecoder) txn(b []byte, depth int) *pb.TxnRequest {
	x := new(wholeTxn)
	x.Compare, x.Success, x.Failure = x.compare[:0], x.success[:0], x.failure[:0]
	for f := (field{}); d.next(&b, &f); {
		if d.opsLeft--; d.opsLeft < 0 || depth > nestingMax {
			f.tag = 0
		}
		switch f.tag {
		case txnCompare<<3 | isBytes:
			x.Compare = append(x.Compare, d.compare(f.bytes))
		case txnSuccess<<3 | isBytes:
			x.Success = append(x.Success, d.op(f.bytes, depth))
		case txnFailure<<3 | isBytes:
			x.Failure = append(x.Failure, d.op(f.bytes, depth))
		default:
			d.failed = true
		}
	}
	return &x.TxnRequest
}

// A wholeCompare is a Compare with room for its usual target.
type wholeCompare struct {
	pb.Compare
	modRevision pb.Compare_ModRevision
}

func (d *txnDecoder) compare(b []byte) *pb.Compare {
	x := new(wholeCompare)
	for f := (field{}); d.next(&b, &f); {
		switch f.tag {
		case 1<<3 | isNumber:
			x.Result = pb.Compare_CompareResult(f.number)
		case 2<<3 | isNumber:
			x.Target = pb.Compare_CompareTarget(f.number)
		case 3<<3 | isBytes:
			x.Key = f.bytes
		case 4<<3 | isNumber:
			x.TargetUnion = &pb.Compare_Version{Version: f.number}
		case 5<<3 | isNumber:
			x.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: f.number}
		case 6<<3 | isNumber:
			x.TargetUnion, x.modRevision.ModRevision = &x.modRevision, f.number
		case 7<<3 | isBytes:
			x.TargetUnion = &pb.Compare_Value{Value: f.bytes}
		case 8<<3 | isNumber:
			x.TargetUnion = &pb.Compare_Lease{Lease: f.number}
		case 64<<3 | isBytes:
			x.RangeEnd = f.bytes
		default:
			d.failed = true
		}
	}
	return &x.Compare
}

// A wholeOp is a RequestOp with all that it points to.
type wholeOp[Choice, Request any] struct {
	op      pb.RequestOp
	choice  Choice
	request Request
}

func (d *txnDecoder) op(b []byte, depth int) *pb.RequestOp {
	var f field
	if !d.next(&b, &f) || len(b) > 0 {
		f.tag = 0
	}
	switch f.tag {
	case opRange<<3 | isBytes:
		x := new(wholeOp[pb.RequestOp_RequestRange, pb.RangeRequest])
		x.op.Request, x.choice.RequestRange = &x.choice, &x.request
		d.rangeRequest(f.bytes, &x.request)
		return &x.op
	case opPut<<3 | isBytes:
		x := new(wholeOp[pb.RequestOp_RequestPut, pb.PutRequest])
		x.op.Request, x.choice.RequestPut = &x.choice, &x.request
		d.put(f.bytes, &x.request)
		return &x.op
	case opDelete<<3 | isBytes:
		x := new(wholeOp[pb.RequestOp_RequestDeleteRange, pb.DeleteRangeRequest])
		x.op.Request, x.choice.RequestDeleteRange = &x.choice, &x.request
		d.deleteRange(f.bytes, &x.request)
		return &x.op
	case opTxn<<3 | isBytes:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: d.txn(f.bytes, depth+1)}}
	}
	d.failed = true
	return nil
}

func (d *txnDecoder) put(b []byte, r *pb.PutRequest) {
	for f := (field{}); d.next(&b, &f); {
		switch f.tag {
		case 1<<3 | isBytes:
			r.Key = f.bytes
		case 2<<3 | isBytes:
			r.Value = f.bytes
		case 3<<3 | isNumber:
			r.Lease = f.number
		case 4<<3 | isNumber:
			r.PrevKv = f.number != 0
		case 5<<3 | isNumber:
			r.IgnoreValue = f.number != 0
		case 6<<3 | isNumber:
			r.IgnoreLease = f.number != 0
		default:
			d.failed = true
		}
	}
}

func (d *txnDecoder) deleteRange(b []byte, r *pb.DeleteRangeRequest) {
	for f := (field{}); d.next(&b, &f); {
		switch f.tag {
		case 1<<3 | isBytes:
			r.Key = f.bytes
		case 2<<3 | isBytes:
			r.RangeEnd = f.bytes
		case 3<<3 | isNumber:
			r.PrevKv = f.number != 0
		default:
			d.failed = true
		}
	}
}

func (d *txnDecoder) rangeRequest(b []byte, r *pb.RangeRequest) {
	for f := (field{}); d.next(&b, &f); {
		switch f.tag {
		case 1<<3 | isBytes:
			r.Key = f.bytes
		case 2<<3 | isBytes:
			r.RangeEnd = f.bytes
		case 3<<3 | isNumber:
			r.Limit = f.number
		case 4<<3 | isNumber:
			r.Revision = f.number
		case 5<<3 | isNumber:
			r.SortOrder = pb.RangeRequest_SortOrder(f.number)
		case 6<<3 | isNumber:
			r.SortTarget = pb.RangeRequest_SortTarget(f.number)
		case 7<<3 | isNumber:
			r.Serializable = f.number != 0
		case 8<<3 | isNumber:
			r.KeysOnly = f.number != 0
		case 9<<3 | isNumber:
			r.CountOnly = f.number != 0
		case 10<<3 | isNumber:
			r.MinModRevision = f.number
		case 11<<3 | isNumber:
			r.MaxModRevision = f.number
		case 12<<3 | isNumber:
			r.MinCreateRevision = f.number
		case 13<<3 | isNumber:
			r.MaxCreateRevision = f.number
		default:
			d.failed = true
		}
	}
}
