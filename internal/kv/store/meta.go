package store

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// metaVersion numbers the format in docs/reference/formats/store-meta.md. When it or an effect changes, raise
// the format of package head too: only that is checked before a node goes on from a bucket.
const metaVersion = 7

// storedReceiptBytes is room enough for the usual receipt without an owner.
const storedReceiptBytes = 21

// AppendMeta appends all of s but its keys. Equal states give equal bytes.
func (s *State) AppendMeta(b []byte) []byte {
	b = slices.Grow(b, (1+s.requests.count)*storedReceiptBytes)
	b = entry.AppendPosition(append(b, metaVersion), s.position)
	for _, v := range [...]int64{s.stamp.Wall, s.stamp.Clock, s.epochBegan, int64(s.requests.count)} {
		b = appendInt(b, v)
	}
	var last dedupRecord
	for r := range s.requests.all() {
		v := r.result()
		v.Revision -= last.revision
		b = append(b, r.nonce[:]...)
		flags := len(b)
		b = appendInt(appendInt(v.Append(b), r.clock-last.clock), int64(r.owner))
		if r.owner != 0 {
			b = appendInt(b, int64(r.digest))
		}
		if r.sight != (sight{}) {
			b[flags] |= verdictHasSight
			b = append(b, r.sight[:]...)
		}
		last = r
	}

	// The rest is written as the effects that would bring it about.
	fx := effects{compacts: s.compacted != neverCompacted, compactTo: s.compacted, floor: s.requests.floor, tokens: s.tokens.all(), source: s.source, limits: s.limits.Set().All(), overrides: s.overrides}
	for l := range s.Leases() {
		fx.leases = append(fx.leases, edit[Lease]{item: l})
	}
	if s.policy != auth.Initial() {
		fx.policy = s.policy.Whole()
	}
	return fx.append(b)
}

// Load returns the state that has this meta and these keys, which it keeps. The
// parts must be sorted, disjoint and in order.
func Load(meta []byte, parts [][]*entry.KeyValue) (*State, error) {
	s, err := decodeMeta(meta)
	if err == nil {
		err = s.loadKeys(slices.Concat(parts...))
	}
	if err != nil {
		return nil, fmt.Errorf("load the store: %w", err)
	}
	return s, nil
}

func decodeMeta(meta []byte) (*State, error) {
	r := codec.NewReader(meta)
	if version := r.Byte(); r.Err() == nil && version != metaVersion {
		return nil, fmt.Errorf("%w %d: this build reads %d", codec.ErrUnknownVersion, version, metaVersion)
	}
	s := Empty()
	s.position = entry.ReadPosition(&r)
	s.stamp = entry.Stamp{Wall: readInt(&r), Clock: readInt(&r)}
	s.epochBegan, s.vacancies.since = readInt(&r), s.Revision()
	s.deleted.since = s.Revision()
	var last dedupRecord
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		var id RequestID
		copy(id.Nonce[:], r.Take(len(id.Nonce)))
		flags := r // which are the verdict's first byte
		v := ReadResult(&r)
		v.Revision += last.revision
		last = newDedupRecord(id, v, last.clock+readInt(&r))
		if last.owner = r.Uvarint(); last.owner != 0 {
			last.digest = Digest(r.Uvarint())
		}
		if flags.Byte()&verdictHasSight != 0 {
			copy(last.sight[:], r.Take(len(last.sight)))
		}
		s.requests.add(last)
	}
	if r.Err() != nil {
		return nil, r.Err()
	}
	fx, err := decodeEffects(r.Take(r.Len()))
	if err != nil {
		return nil, err
	}
	s.applyEffects(&fx)
	s.leases.apply(fx.leases, grantRecord{by: s.position.Index}, nil)
	return s, nil
}

func (s *State) loadKeys(keys []*entry.KeyValue) error {
	growth := leaseGrowth{}
	for i, kv := range keys {
		if kv.Deleted() || i > 0 && bytes.Compare(keys[i-1].Key, kv.Key) >= 0 {
			return fmt.Errorf("%w: key %d is deleted or out of order", codec.ErrCorrupt, i)
		}
		s.bytes += keyValueBytes(kv)
		s.resident += residentBytes(kv)
		s.memory += memoryBytes(kv)
		s.places += placeBytes(kv)
		growth.add(nil, kv)
	}
	s.keys = newKeyTable(keys, s.resident)
	s.limits = s.limits.Set().Counted(s)
	s.leases.apply(nil, unknownGrant, growth)
	return nil
}
