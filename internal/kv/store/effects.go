package store

import (
	"cmp"
	"fmt"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/setting"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/limit"
)

// effects is what an entry does besides changing keys. It is stored as a list
// of tagged items, the receipt first: see docs/reference/formats/effects.md.
type effects struct {
	id        RequestID // zero if there is no receipt
	verdict   Result
	digest    Digest
	sight     sight
	author    []byte // a user's name
	compacts  bool
	compactTo int64
	floor     int64 // 0 if it stays
	leases    []edit[Lease]
	policy    *auth.Edit
	tokens    []auth.TokenRecord
	source    Source // zero if it stays
	limits    []limit.Limit
	overrides *setting.Values // all of them, or nil if they stay

	policyChange *auth.Change
	expires      bool // the leases that end have run out, and were not revoked
}

const (
	tagReceipt = iota + 1
	tagCompaction
	tagFloor
	tagLease
	tagLeaseEnd
	tagPolicy
	_ // token records without KeptUntil
	tagTokens
	tagDigest
	tagActiveLease
	tagSource
	tagSight     = 14
	tagAuthor    = 15
	tagLimit     = 24
	tagOverrides = 25
)

const (
	tagPolicyChange = iota + 16
	tagLeaseExpiry
)

// changeState reports whether a command's effects are more than its receipt.
func (fx *effects) changeState() bool {
	return fx.compacts || len(fx.leases) > 0 || fx.policy != nil || fx.policyChange != nil || len(fx.tokens) > 0 ||
		fx.source.Cluster != 0 || len(fx.limits) > 0 || fx.overrides != nil
}

func (fx *effects) append(b []byte) []byte {
	if !fx.id.IsZero() {
		b = appendReceipt(b, fx.id, fx.verdict)
		if fx.digest != 0 {
			b = appendInt(append(b, tagDigest), int64(fx.digest))
		}
		if fx.sight != (sight{}) {
			b = append(append(b, tagSight), fx.sight[:]...)
		}
	}
	b = appendAuthor(b, fx.author)
	if fx.compacts {
		b = appendInt(append(b, tagCompaction), fx.compactTo)
	}
	if fx.floor != 0 {
		b = appendInt(append(b, tagFloor), fx.floor)
	}
	for _, e := range fx.leases {
		if e.remove {
			b = appendInt(append(b, cmp.Or(flag(fx.expires, tagLeaseExpiry), tagLeaseEnd)), e.item.ID)
			continue
		}
		tag := byte(tagLease)
		if e.item.Active {
			tag = tagActiveLease
		}
		b = appendInt(appendInt(appendInt(append(b, tag), e.item.ID), e.item.TTL), e.item.Expiry)
	}
	if fx.policy != nil {
		b = fx.policy.Append(append(b, tagPolicy))
	}
	if fx.policyChange != nil {
		b = fx.policyChange.Append(append(b, tagPolicyChange))
	}
	if len(fx.tokens) > 0 {
		b = auth.AppendTokenRecords(append(b, tagTokens), fx.tokens)
	}
	if fx.source.Cluster != 0 {
		b = appendInt(appendInt(append(b, tagSource), int64(fx.source.Cluster)), fx.source.SwitchedAt)
	}
	for i := range fx.limits {
		b = fx.limits[i].Append(append(b, tagLimit))
	}
	if fx.overrides != nil {
		b = fx.overrides.Append(append(b, tagOverrides))
	}
	return b
}

func appendReceipt(b []byte, id RequestID, v Result) []byte {
	return v.Append(appendRequestID(append(b, tagReceipt), id))
}

func appendAuthor[Name string | []byte](b []byte, name Name) []byte {
	if len(name) == 0 {
		return b
	}
	return codec.AppendBytes(append(b, tagAuthor), name)
}

func decodeEffects(b []byte) (fx effects, err error) {
	if err = fx.decode(b); err != nil {
		return effects{}, err
	}
	return fx, nil
}

// decode fills in fx, which is zero.
func (fx *effects) decode(b []byte) error {
	r := codec.NewReader(b)
	for r.Len() > 0 {
		switch tag := r.Byte(); tag {
		case tagReceipt:
			fx.id, fx.verdict = readRequestID(&r), ReadResult(&r)
		case tagDigest:
			fx.digest = Digest(r.Uvarint())
		case tagSight:
			copy(fx.sight[:], r.Take(len(fx.sight)))
		case tagAuthor:
			fx.author = r.Bytes()
		case tagCompaction:
			fx.compacts, fx.compactTo = true, readInt(&r)
		case tagFloor:
			fx.floor = readInt(&r)
		case tagLease, tagActiveLease:
			fx.leases = append(fx.leases, edit[Lease]{item: Lease{readInt(&r), readInt(&r), readInt(&r), tag == tagActiveLease}})
		case tagLeaseEnd, tagLeaseExpiry:
			fx.expires = tag == tagLeaseExpiry
			fx.leases = append(fx.leases, edit[Lease]{item: Lease{ID: readInt(&r)}, remove: true})
		case tagPolicy:
			fx.policy = auth.ReadEdit(&r)
		case tagPolicyChange:
			fx.policyChange = auth.ReadChange(&r)
		case tagTokens:
			fx.tokens = auth.ReadTokenRecords(&r)
		case tagSource:
			fx.source = Source{r.Uvarint(), readInt(&r)}
		case tagOverrides:
			fx.overrides = new(setting.ReadValues(&r))
		case tagLimit:
			fx.limits = append(fx.limits, limit.Read(&r))
		default:
			return fmt.Errorf("%w: effect %d", codec.ErrUnknownVersion, tag)
		}
	}
	return r.Err()
}

// applyEffects applies all but the leases. It modifies s, which nobody else has seen yet.
func (s *State) applyEffects(fx *effects) {
	if !fx.id.IsZero() {
		r := newDedupRecord(fx.id, fx.verdict, s.stamp.Clock)
		r.digest, r.sight = fx.digest, fx.sight
		s.requests.add(r)
	}
	if fx.compacts {
		s.compacted = fx.compactTo
	}
	if fx.floor != 0 {
		s.requests.raiseFloor(fx.floor)
	}
	if fx.policy != nil {
		s.policy = s.policy.Apply(fx.policy)
	}
	if fx.policyChange != nil {
		s.policy = s.policy.After(fx.policyChange)
	}
	if len(fx.tokens) > 0 {
		s.tokens.apply(fx.tokens)
	}
	if fx.source.Cluster != 0 {
		s.source = fx.source
	}
	if fx.overrides != nil {
		s.overrides = fx.overrides
	}
	if len(fx.limits) > 0 {
		s.limits = s.limits.With(fx.limits, s)
	}
}

// AuthorOf returns the name of the user whose request e records. It is empty if
// authentication was off, if a node acted by itself, or if e is from v0.4.0 or earlier.
func AuthorOf(e *entry.Entry) string {
	fx, _ := decodeEffects(e.Effects) // what fails to decode has no author
	return string(fx.author)
}

// NonceOf returns the nonce of the request that e recorded, or zeros. It is quicker than DedupRecordOf.
func NonceOf(e *entry.Entry) (nonce [16]byte) {
	if len(e.Effects) > len(nonce) && e.Effects[0] == tagReceipt {
		return [16]byte(e.Effects[1:])
	}
	return nonce
}

// DedupRecordOf returns the request that e recorded, if any, and the verdict on it.
func DedupRecordOf(e *entry.Entry) (RequestID, Result, bool) {
	if len(e.Effects) == 0 || e.Effects[0] != tagReceipt {
		return RequestID{}, Result{}, false
	}
	r := codec.NewReader(e.Effects[1:])
	id, v := readRequestID(&r), ReadResult(&r)
	return id, v, r.Err() == nil
}
