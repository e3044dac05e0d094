package store

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/fair"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/format/setting"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/limit"
)

// A Kind says what a Command asks for, and which of its fields count.
type Kind uint8

// The kinds of command.
const (
	KindTxn     Kind = iota + 1 // Txn, Revision
	KindCompact                 // Revision
	KindGrant                   // Lease, TTL, Margin
	KindRevoke                  // Lease
	KindRenew                   // Renewals, Margin
	KindClock                   // Lease: tell the leader's clock, and when that lease expires
	KindFence                   // give the verdict on the proposal's id, or see that there never is another
	KindAuth                    // Auth
	KindTokens                  // Tokens, Wall
	KindJump                    // Revision: skip ahead to it, unless the store is there already
	KindImport                  // Import
	KindLimit                   // Limit
	KindSet                     // Set
	kindEnd
)

func (k Kind) administers() bool {
	return k == KindCompact || k == KindAuth || k == KindLimit || k == KindSet
}

// These are added to KindTxn on the wire.
const (
	kindHasRevision = 0x80 // a Revision follows
	kindPacked      = 0x40 // the length of the plain transaction follows
	kindStale       = 0x20
)

// A Command is a request that only the leader can decide.
//
// A transaction has a Revision only if all that it does is to put a place in a lock or an election. If that key may have
// changed since, its compares fail. One without compares is refused as Overtaken, which leaves its id for another try.
type Command struct {
	Kind     Kind
	Txn      *pb.TxnRequest // is nil if the command is folded: see folded.go
	Revision int64
	Lease    int64
	TTL      int64 // seconds
	Renewals []Renewal
	Margin   int64 // milliseconds for which the leases outlast their TTLs
	Auth     *auth.Change
	Tokens   []auth.TokenRecord
	Wall     int64 // the sender's time, in Unix milliseconds
	Import   *Import
	Limit    *limit.Change
	Set      *setting.Change

	encoded []byte // what Txn was decoded from, if that is at hand. Txn must then stay as it is
	// plainBytes is 0 unless Txn's values are packed (see packed.go), and is then what TxnBytes was before.
	plainBytes int
	stale      bool // Txn's compares are known to fail: see stale.go
	fold       fold
}

// A Renewal is one caller's part of a KindRenew.
type Renewal struct {
	Caller auth.Caller
	Leases []int64
}

// Put returns the transaction that makes only this put.
func Put(r *pb.PutRequest) Command {
	return only(&pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: r}})
}

// DeleteRange returns the transaction that makes only this deletion.
func DeleteRange(r *pb.DeleteRangeRequest) Command {
	return only(&pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: r}})
}

func only(op *pb.RequestOp) Command {
	return Command{Kind: KindTxn, Txn: &pb.TxnRequest{Success: []*pb.RequestOp{op}}}
}

// Idempotent reports whether c may be carried out twice, and so needs no id.
func (c Command) Idempotent() bool {
	return c.Kind == KindRenew || c.Kind == KindClock || c.Kind == KindTokens || c.Kind == KindJump || c.Kind == KindImport
}

// Size returns a close upper bound on the length of c's encoding, with plain values.
func (c Command) Size() int {
	if c.Kind == KindImport {
		_, bytes := c.Import.weigh()
		return bytes
	}
	if c.Kind == KindAuth || c.Kind == KindRenew || c.Kind == KindLimit || c.Kind == KindSet {
		return len(c.Append(nil))
	}
	return 1 + 5*binary.MaxVarintLen64 + len(c.Tokens)*auth.TokenRecordBytesMax + c.TxnBytes()
}

// TxnBytes returns the length of the transaction's encoding, as its client sent it. Limits count that.
func (c *Command) TxnBytes() int {
	if c.isPacked() {
		return c.plainBytes
	}
	if c.encoded != nil {
		return len(c.encoded)
	}
	return proto.Size(c.Txn)
}

// Append appends c's encoding, which runs to the end of whatever contains it.
func (c Command) Append(b []byte) []byte {
	hasRevision := c.Kind == KindTxn && c.Revision != 0
	if b = append(b, byte(c.Kind)|flag(hasRevision, kindHasRevision)|flag(c.isPacked(), kindPacked)|flag(c.stale, kindStale)); hasRevision {
		b = appendInt(b, c.Revision)
	}
	if c.isPacked() {
		b = binary.AppendUvarint(b, uint64(c.plainBytes))
	}
	if c.encoded != nil {
		return append(b, c.encoded...)
	}
	if c.Kind == KindTxn {
		return appendTxn(b, c.Txn)
	}
	if c.Kind == KindAuth {
		return c.Auth.Append(b)
	}
	if c.Kind == KindImport {
		return c.Import.append(b)
	}
	if c.Kind == KindLimit {
		return c.Limit.Append(b)
	}
	if c.Kind == KindSet {
		return c.Set.Append(b)
	}
	if c.Kind == KindTokens {
		return auth.AppendTokenRecords(appendInt(b, c.Wall), c.Tokens)
	}
	for _, v := range [...]int64{c.Revision, c.Lease, c.TTL, c.Margin, int64(len(c.Renewals))} {
		b = appendInt(b, v)
	}
	for _, r := range c.Renewals {
		b = appendInt(r.Caller.Append(b), int64(len(r.Leases)))
		for _, id := range r.Leases {
			b = appendInt(b, id)
		}
	}
	return b
}

func (c *Command) txnEncoding() []byte {
	if c.encoded != nil {
		return c.encoded
	}
	return appendTxn(nil, c.Txn)
}

func appendTxn(b []byte, txn *pb.TxnRequest) []byte {
	b, err := proto.MarshalOptions{}.MarshalAppend(b, txn)
	if err != nil {
		panic(fmt.Sprintf("store: cannot encode a transaction: %v", err))
	}
	return b
}

// DecodeCommand decodes what Append wrote. The result may alias b.
func DecodeCommand(b []byte) (Command, error) {
	r := codec.NewReader(b)
	c := Command{Kind: Kind(r.Byte())}
	if flags := c.Kind & (kindHasRevision | kindPacked | kindStale); c.Kind&^flags == KindTxn {
		if c.Kind, c.stale = KindTxn, flags&kindStale != 0; flags&kindHasRevision != 0 {
			c.Revision = readInt(&r)
		}
		if flags&kindPacked != 0 {
			size := r.Uvarint()
			if c.plainBytes = int(size); size == 0 || size > math.MaxInt32 {
				r.Fail("a transaction of impossible length")
			}
		}
	}
	switch {
	case c.Kind == KindTxn:
		encoded := r.Take(r.Len())
		if folded, ok := foldTxn(encoded); ok && b[0] == byte(KindTxn) {
			if value := folded.fold.value.in(encoded); len(value) > entry.SmallValueBytesMax {
				folded.fold.sum = entry.NameOf(value).Sum
			}
			return folded, nil
		}
		decoded, ok := decodeAnyTxn(encoded)
		if c.Txn, c.encoded = decoded.Txn, decoded.encoded; !ok {
			r.Fail("bad transaction")
		} else if c.isPacked() && !c.packedValuesAreSound() {
			r.Fail("a packed value does not match its name")
		}
	case c.Kind == KindAuth:
		c.Auth = auth.ReadChange(&r)
	case c.Kind == KindImport:
		c.Import = readImport(&r)
	case c.Kind == KindLimit:
		c.Limit = limit.ReadChange(&r)
	case c.Kind == KindSet:
		c.Set = setting.ReadChange(&r)
	case c.Kind == KindTokens:
		c.Wall = readInt(&r)
		c.Tokens = auth.ReadTokenRecords(&r)
	case KindTxn < c.Kind && c.Kind < kindEnd:
		c.Revision, c.Lease, c.TTL, c.Margin = readInt(&r), readInt(&r), readInt(&r), readInt(&r)
		for range r.Count() {
			renewal := Renewal{Caller: auth.ReadCaller(&r)}
			for range r.Count() {
				renewal.Leases = append(renewal.Leases, readInt(&r))
			}
			c.Renewals = append(c.Renewals, renewal)
		}
	default:
		r.Fail("unknown kind")
	}
	if err := r.Finish(); err != nil {
		return Command{}, fmt.Errorf("command: %w", err)
	}
	return c, nil
}

// A RequestID makes a request safe to repeat.
type RequestID = requestid.ID

func appendRequestID(b []byte, id RequestID) []byte {
	return binary.AppendUvarint(appendInt(append(b, id.Nonce[:]...), id.Since), id.Owner)
}

func readRequestID(r *codec.Reader) (id RequestID) {
	copy(id.Nonce[:], r.Take(len(id.Nonce)))
	id.Since, id.Owner = readInt(r), r.Uvarint()
	return id
}

// A Proposal is a command on its way to the leader.
type Proposal struct {
	Command Command
	ID      RequestID
	// Repeat says that an earlier copy may still be on its way.
	Repeat bool
	// Digest is zero unless the id names no sender, so that other copies may be taken for other users.
	Digest Digest
	Caller auth.Caller
	// NoClientID says that ID, if any, is a node's own. No other request can come under it, so its receipt needs no sight.
	NoClientID bool
	// SpareLease, unless it is 0, is the id that a grant takes if its command's is in use. Each copy may have another.
	SpareLease int64
	// Claim says when the leader looks at the proposal, and has no part in the verdict.
	Claim fair.Claim
}

// A Digest tells the copies of a request from another user's request under the same id. It is a hash
// of what the request asks for, but for its lowest bit. That says that the id is private: it had been shown to nobody who could misuse it.
type Digest uint64

const digestPrivate Digest = 1

// Digest returns the same for every copy of a request, whichever node made c of it.
func (c Command) Digest(private bool) Digest {
	c.Txn = c.Transaction()
	c.Margin, c.encoded = 0, nil // two encoders may make different bytes of one transaction
	if c.Kind == KindTxn {
		c.Revision = 0
	}
	if c.Auth != nil {
		unsalted := *c.Auth
		unsalted.Secret, c.Auth = nil, &unsalted
	}
	sum := sha256.Sum256(c.Append(nil))
	d := max(Digest(binary.LittleEndian.Uint64(sum[:]))&^digestPrivate, 2)
	if private {
		d |= digestPrivate
	}
	return d
}

// The flags with which a proposal starts.
const (
	proposalRepeat = 1 << iota
	proposalHasCaller
	proposalHasDigest
	proposalNoClientID
	proposalHasSpare
	proposalHasClaim
)

// Append appends p's encoding, which runs to the end of whatever contains it.
func (p Proposal) Append(b []byte) []byte {
	hasCaller := p.Caller != auth.Caller{}
	flags := flag(p.Repeat, proposalRepeat) | flag(hasCaller, proposalHasCaller) | flag(p.Digest != 0, proposalHasDigest) |
		flag(p.NoClientID, proposalNoClientID) | flag(p.SpareLease != 0, proposalHasSpare) | flag(p.Claim != fair.Claim{}, proposalHasClaim)
	b = appendRequestID(append(b, flags), p.ID)
	if p.Digest != 0 {
		b = binary.AppendUvarint(b, uint64(p.Digest))
	}
	if p.SpareLease != 0 {
		b = appendInt(b, p.SpareLease)
	}
	if c := p.Claim; c != (fair.Claim{}) {
		b = binary.AppendUvarint(binary.AppendUvarint(b, c.Group), c.Member)
		b = appendInt(appendInt(b, c.Cost), int64(c.Left))
	}
	if hasCaller {
		b = p.Caller.Append(b)
	}
	return p.Command.Append(b)
}

// DecodeProposal decodes what Append wrote. The result may alias b.
func DecodeProposal(b []byte) (p Proposal, err error) {
	r := codec.NewReader(b)
	flags := r.Byte()
	if flags&^(proposalRepeat|proposalHasCaller|proposalHasDigest|proposalNoClientID|proposalHasSpare|proposalHasClaim) != 0 {
		r.Fail("unknown flags")
	}
	p.Repeat, p.NoClientID, p.ID = flags&proposalRepeat != 0, flags&proposalNoClientID != 0, readRequestID(&r)
	if flags&proposalHasDigest != 0 {
		p.Digest = Digest(r.Uvarint())
	}
	if flags&proposalHasSpare != 0 {
		p.SpareLease = readInt(&r)
	}
	if flags&proposalHasClaim != 0 {
		p.Claim = fair.Claim{Caller: fair.Caller{Group: r.Uvarint(), Member: r.Uvarint()}, Cost: readInt(&r), Left: time.Duration(readInt(&r))}
	}
	if flags&proposalHasCaller != 0 {
		p.Caller = auth.ReadCaller(&r)
	}
	if r.Err() != nil {
		return Proposal{}, fmt.Errorf("proposal: %w", r.Err())
	}
	p.Command, err = DecodeCommand(r.Take(r.Len()))
	return p, err
}
