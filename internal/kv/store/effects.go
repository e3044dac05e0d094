package store

import (
	"fmt"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// effects is what an entry does besides changing keys. It is stored as a list
// of tagged items, the dedup record first: see docs/reference/formats/effects.md.
type effects struct {
	id        requestid.ID // zero if there is no dedup record
	result    Result
	compacts  bool
	compactTo int64
	floor     int64 // the new floor for dedup records, or 0 for no change
	leases    []edit[Lease]
	policy    *auth.Edit
	tokens    []auth.TokenRecord
}

const (
	tagDedupRecord = iota + 1
	tagCompaction
	tagFloor
	tagLease
	tagLeaseEnd
	tagPolicy
	tagTokens
)

// dedupRecordBytes is the room that is reserved for an encoded dedup record. It is only a hint.
const dedupRecordBytes = 32

func (fx *effects) append(b []byte) []byte {
	if !fx.id.IsZero() {
		b = fx.result.Append(appendRequestID(append(b, tagDedupRecord), fx.id))
	}
	if fx.compacts {
		b = appendInt(append(b, tagCompaction), fx.compactTo)
	}
	if fx.floor != 0 {
		b = appendInt(append(b, tagFloor), fx.floor)
	}
	for _, e := range fx.leases {
		if e.remove {
			b = appendInt(append(b, tagLeaseEnd), e.item.ID)
		} else {
			b = appendInt(appendInt(appendInt(append(b, tagLease), e.item.ID), e.item.TTL), e.item.Expiry)
		}
	}
	if fx.policy != nil {
		b = fx.policy.Append(append(b, tagPolicy))
	}
	if len(fx.tokens) > 0 {
		b = auth.AppendTokenRecords(append(b, tagTokens), fx.tokens)
	}
	return b
}

func decodeEffects(b []byte) (fx effects, err error) {
	r := codec.NewReader(b)
	for r.Len() > 0 {
		switch tag := r.Byte(); tag {
		case tagDedupRecord:
			fx.id, fx.result = readRequestID(&r), ReadResult(&r)
		case tagCompaction:
			fx.compacts, fx.compactTo = true, readInt(&r)
		case tagFloor:
			fx.floor = readInt(&r)
		case tagLease:
			fx.leases = append(fx.leases, edit[Lease]{item: Lease{readInt(&r), readInt(&r), readInt(&r)}})
		case tagLeaseEnd:
			fx.leases = append(fx.leases, edit[Lease]{item: Lease{ID: readInt(&r)}, remove: true})
		case tagPolicy:
			fx.policy = auth.ReadEdit(&r)
		case tagTokens:
			fx.tokens = auth.ReadTokenRecords(&r)
		default:
			return effects{}, fmt.Errorf("%w: effect %d", codec.ErrUnknownVersion, tag)
		}
	}
	return fx, r.Err()
}

// applyEffects modifies s, which must be a new copy that is not yet shared.
func (s *State) applyEffects(fx *effects) {
	if !fx.id.IsZero() {
		s.requests.add(newDedupRecord(fx.id, fx.result, s.stamp.Clock))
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
	if len(fx.tokens) > 0 {
		s.tokens.apply(fx.tokens)
	}
	s.leases.apply(fx.leases)
}

// DedupRecordOf returns the id and the result of the request that e records, if it records one.
func DedupRecordOf(e *entry.Entry) (requestid.ID, Result, bool) {
	if len(e.Effects) == 0 || e.Effects[0] != tagDedupRecord {
		return requestid.ID{}, Result{}, false
	}
	r := codec.NewReader(e.Effects[1:])
	id, result := readRequestID(&r), ReadResult(&r)
	return id, result, r.Err() == nil
}
