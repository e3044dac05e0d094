package store

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// Most writes put one key, perhaps if it is at some revision, and otherwise read it. As protobuf's messages that is four
// objects, which outweigh a small value, and which the leader's step would have to fetch from another core one after another.
// So such a command travels folded: it has no Txn, only its encoding and a few numbers. Whoever needs the messages
// unfolds it into memory that is used again and again. No rule has a second form for folded commands.

// FoldedBytesMax bounds the encoding of a folded command, so that it never has a value to pack.
const FoldedBytesMax = entry.PackedBytesMin - 1

// A fold is all that such a transaction says.
type fold struct {
	key, value      extent // the key is never empty
	compares, reads bool
	modRevision     int64
	lease           int64
	sum             uint64 // the value's checksum, or 0 if the leader's step has to work that out
}

// An extent is a part of the encoding.
type extent struct{ from, to uint16 }

// extentOf returns where part is, given where it ends.
func extentOf(part []byte, end int) extent {
	if len(part) == 0 {
		return extent{}
	}
	return extent{uint16(end - len(part)), uint16(end)}
}

func (e extent) in(b []byte) []byte { return b[e.from:e.to:e.to] }

// IsFolded reports whether c is a transaction without its Txn.
func (c *Command) IsFolded() bool { return c.Kind == KindTxn && c.Txn == nil && c.fold.key.to > 0 }

// Fold takes back the Txn that an Unfolder has lent c, and reports whether c is then folded.
func (c *Command) Fold() bool {
	if c.fold.key.to > 0 {
		c.Txn = nil
	}
	return c.IsFolded()
}

// foldedValue returns the value that c puts.
func (c *Command) foldedValue() entry.Value {
	value := c.fold.value.in(c.encoded)
	return entry.ValueID{Size: uint32(len(value)), Sum: c.fold.sum}.Value(value)
}

// Transaction returns c's Txn, which it makes anew if c is folded.
func (c *Command) Transaction() *pb.TxnRequest {
	if c.IsFolded() {
		return new(Unfolder).unfold(c)
	}
	return c.Txn
}

// An Unfolder has the messages of one transaction. The zero one is ready.
type Unfolder struct {
	txn     wholeTxn
	compare wholeCompare
	put     wholeOp[pb.RequestOp_RequestPut, pb.PutRequest]
	read    wholeOp[pb.RequestOp_RequestRange, pb.RangeRequest]
}

// Unfold lends c a Txn, if it is folded. That is good until u is used again.
func (u *Unfolder) Unfold(c *Command) {
	if c.IsFolded() {
		c.Txn = u.unfold(c)
	}
}

func (u *Unfolder) unfold(c *Command) *pb.TxnRequest {
	f, x, key := &c.fold, &u.txn, c.fold.key.in(c.encoded)
	if x.Success == nil {
		u.compare.Target, u.compare.TargetUnion = pb.Compare_MOD, &u.compare.modRevision
		u.put.op.Request, u.put.choice.RequestPut = &u.put.choice, &u.put.request
		u.read.op.Request, u.read.choice.RequestRange = &u.read.choice, &u.read.request
		x.compare[0], x.success[0], x.failure[0] = &u.compare.Compare, &u.put.op, &u.read.op
		x.Compare, x.Success, x.Failure = x.compare[:], x.success[:], x.failure[:]
	}
	u.compare.Key, u.compare.modRevision.ModRevision, u.read.request.Key = key, f.modRevision, key
	u.put.request.Key, u.put.request.Value, u.put.request.Lease = key, f.value.in(c.encoded), f.lease
	x.Compare, x.Failure = x.Compare[:flag(f.compares, 1)], x.Failure[:flag(f.reads, 1)]
	return &x.TxnRequest
}

// foldTxn returns the folded command for an encoded TxnRequest, if it can be one. It keeps encoded.
func foldTxn(encoded []byte) (_ Command, ok bool) {
	if len(encoded) > FoldedBytesMax {
		return Command{}, false
	}
	var (
		d              txnDecoder
		f              fold
		compared, read []byte
	)
	for b, x := encoded, (field{}); d.next(&b, &x); {
		switch {
		case x.tag == txnCompare<<3|isBytes && !f.compares:
			f.compares = true
			compared, f.modRevision = d.foldCompare(x.bytes)
		case x.tag == txnSuccess<<3|isBytes && f.key.to == 0:
			d.foldPut(d.only(opPut, x.bytes), len(encoded)-len(b), &f)
		case x.tag == txnFailure<<3|isBytes && !f.reads:
			f.reads, read = true, d.only(1, d.only(opRange, x.bytes))
		default:
			d.failed = true
		}
	}
	key := f.key.in(encoded)
	oneKey := (!f.compares || bytes.Equal(compared, key)) && (!f.reads || bytes.Equal(read, key))
	ok = !d.failed && len(key) > 0 && oneKey
	return Command{Kind: KindTxn, encoded: encoded, fold: f}, ok
}

// only returns the bytes of a message's field, and fails if that has any other.
func (d *txnDecoder) only(number uint64, b []byte) []byte {
	var x field
	if !d.next(&b, &x) || len(b) > 0 || x.tag != number<<3|isBytes {
		d.failed = true
	}
	return x.bytes
}

func (d *txnDecoder) foldCompare(b []byte) (key []byte, modRevision int64) {
	var isOfMod, hasRevision bool
	for x := (field{}); d.next(&b, &x); {
		switch x.tag {
		case 2<<3 | isNumber:
			isOfMod = x.number == int64(pb.Compare_MOD)
		case 3<<3 | isBytes:
			key = x.bytes
		case 6<<3 | isNumber:
			hasRevision, modRevision = true, x.number
		default:
			d.failed = true
		}
	}
	d.failed = d.failed || !isOfMod || !hasRevision
	return key, modRevision
}

// foldPut reads a PutRequest that has its end there in the transaction.
func (d *txnDecoder) foldPut(b []byte, end int, f *fold) {
	for x := (field{}); d.next(&b, &x); {
		switch x.tag {
		case 1<<3 | isBytes:
			f.key = extentOf(x.bytes, end-len(b))
		case 2<<3 | isBytes:
			f.value = extentOf(x.bytes, end-len(b))
		case 3<<3 | isNumber:
			f.lease = x.number
		default:
			d.failed = true
		}
	}
	d.failed = d.failed || f.key.to == 0
}
