package entry

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// An entry is encoded as below. Whatever contains it carries the format's
// version and the entry's length.
//
//	checksum  8 bytes, xxhash64 of the rest of the summary
//	length    4 bytes, of the summary
//	parent    8 bytes, the checksum of the entry before
//	uvarints  epoch, index, revision, wall, clock
//	byte      1 if the revision is a jump, plus 2 if there is a salt, plus 4 if a timing, plus 8: see values
//	timing    three uvarints, or none: how far back Committed is, Took, and 1 more than the Skew in zigzag
//	salt      8 random bytes, or none
//	uvarint   number of changes, and for each:
//	            key       behind its length
//	            value     its length, and then its bytes or, if it is large, their xxhash64
//	            uvarints  create revision, version, lease
//	effects   behind their length
//	values    the large ones, in order: with flag 8 each in its stored form, behind its length, and otherwise plain
//
// All but the last part is the entry's summary. It has all that a state keeps, and
// carries the chain of checksums, so a restore need not read the values. Every new entry
// with a large value has flag 8, so that chain does not depend on what was packed, or how.

const (
	checksumBytes = 8
	prefixBytes   = checksumBytes + 4
)

// uvarintBytes returns the length of the numbers' encodings.
func uvarintBytes(numbers ...int64) (n int) {
	for _, v := range numbers {
		n += (bits.Len64(uint64(v)|1) + 6) / 7
	}
	return n
}

// Next makes the entry that follows after. It copies what it needs of body, and
// sets the changes' ModRevision itself.
func Next(after Position, epoch Epoch, stamp Stamp, body Body) *Entry {
	return (*Stock)(nil).Next(after, epoch, stamp, &body, nil)
}

// Next is the function Next, with memory from s.
func (s *Stock) Next(after Position, epoch Epoch, stamp Stamp, body *Body, salt Salt) *Entry {
	return s.next(after, epoch, stamp, body, salt, nil)
}

// next gives the entry the memory of changes, unless that is nil. It may be the body's own.
func (s *Stock) next(after Position, epoch Epoch, stamp Stamp, body *Body, salt Salt, changes []KeyValue) *Entry {
	revision, flags := after.Revision, byte(0)
	switch {
	case body.JumpTo != 0:
		revision, flags = body.JumpTo, jumps
	case len(body.Changes) > 0:
		revision++
	}
	header := [...]int64{int64(epoch), int64(after.Index + 1), revision, stamp.Wall, stamp.Clock}
	timing := stamp.append(make([]byte, 0, timingBytesMax), after.Index+1)
	if len(timing) > 0 {
		flags |= timed
	}
	size := prefixBytes + checksumBytes + uvarintBytes(header[:]...) + 1 + len(timing) + uvarintBytes(int64(len(body.Changes)), int64(len(body.Effects))) + len(body.Effects)
	for i := range body.Changes {
		kv := &body.Changes[i]
		size += len(kv.Key) + len(kv.Value.Stored()) + uvarintBytes(int64(len(kv.Key)), int64(kv.Value.Len()), kv.CreateRevision, kv.Version, kv.Lease)
		if kv.Value.Large() {
			size, flags = size+checksumBytes+uvarintBytes(int64(len(kv.Value.bytes))), flags|storesValues
		}
	}
	if salt != nil {
		size, flags = size+saltBytes, flags|salted
	}

	// The entry is filled in as it is encoded, with just what Decode would make of the bytes.
	e, b := s.entry(size, len(body.Changes))
	e.Position, e.Stamp = Position{Epoch: epoch, Index: after.Index + 1, Revision: revision}, stamp
	e.JumpTo, e.parent, e.storesValues = body.JumpTo, after.Checksum, flags&storesValues != 0
	if changes != nil {
		e.Changes = changes
	}
	e.makeChanges(len(body.Changes), e.Changes)
	b = binary.LittleEndian.AppendUint64(b[:prefixBytes], uint64(after.Checksum))
	for _, v := range header {
		b = binary.AppendUvarint(b, uint64(v))
	}
	if b = append(append(b, flags), timing...); salt != nil {
		b = binary.LittleEndian.AppendUint64(b, salt())
	}
	b = binary.AppendUvarint(b, uint64(len(body.Changes)))
	for i := range body.Changes {
		warmChangesAt(body.Changes, i)
		kv, own := &body.Changes[i], &e.Changes[i]
		b = codec.AppendBytes(b, kv.Key)
		own.Key = tail(b, len(kv.Key))
		var v Value
		if kv.Value.Len() > 0 {
			v = kv.Value.at(i)
		}
		if b = v.append(b); !v.Large() {
			v.bytes = tail(b, v.Len())
		}
		own.Value, own.CreateRevision, own.ModRevision, own.Version, own.Lease = v, kv.CreateRevision, revision, kv.Version, kv.Lease
		b = binary.AppendUvarint(b, uint64(kv.CreateRevision))
		b = binary.AppendUvarint(b, uint64(kv.Version))
		b = binary.AppendUvarint(b, uint64(kv.Lease))
	}
	b = codec.AppendBytes(b, body.Effects)
	e.Effects = tail(b, len(body.Effects))
	binary.LittleEndian.PutUint32(b[checksumBytes:], uint32(len(b)))
	e.Checksum = Checksum(xxhash.Sum64(b[checksumBytes:]))
	binary.LittleEndian.PutUint64(b, uint64(e.Checksum))
	for i := range body.Changes {
		if v := body.Changes[i].Value; v.Large() {
			b = codec.AppendBytes(b, v.bytes)
			e.Changes[i].Value.bytes = tail(b, len(v.bytes))
		}
	}
	e.encoded = b
	return e
}

// tail returns the last n bytes of b as a codec.Reader would: nil if there are none.
func tail(b []byte, n int) []byte {
	if n == 0 {
		return nil
	}
	return b[len(b)-n : len(b) : len(b)]
}

// makeChanges gives e so many changes, in the memory of spare if they fit.
func (e *Entry) makeChanges(n int, spare []KeyValue) {
	switch {
	case n == 0:
		e.Changes = nil
	case n <= cap(spare):
		e.Changes = spare[:n]
	default:
		e.Changes = make([]KeyValue, n)
	}
}

// Decode checks and decodes one entry. The entry keeps b.
func Decode(b []byte) (*Entry, error) {
	return new(entryWithChange).entry().Decode(b)
}

// Decode is the function Decode, into the memory of an entry that nobody uses any more.
func (e *Entry) Decode(b []byte) (*Entry, error) {
	if _, err := e.DecodeSummary(summaryOf(b)); err != nil {
		return nil, err
	}
	if err := e.attachValues(b); err != nil {
		return nil, err
	}
	for i := range e.Changes {
		if kv := &e.Changes[i]; kv.Value.Large() && !kv.ValueID().Matches(kv.Value.bytes) {
			return nil, fmt.Errorf("%w: %v does not match its checksum", codec.ErrCorrupt, kv.ValueID())
		}
	}
	return e, nil
}

// Summary returns e's encoding without its large values.
func (e *Entry) Summary() []byte { return summaryOf(e.encoded) }

// IsSummary reports whether b, which starts with a summary, has nothing after that.
func IsSummary(b []byte) bool { return len(summaryOf(b)) == len(b) }

// summaryOf returns the summary that b starts with, or nil if b is too short.
func summaryOf(b []byte) []byte {
	if len(b) < prefixBytes || uint64(binary.LittleEndian.Uint32(b[checksumBytes:])) > uint64(len(b)) {
		return nil
	}
	return b[:binary.LittleEndian.Uint32(b[checksumBytes:])]
}

// DecodeSummary is Decode for what Summary returned. The entry's large values are not
// loaded and it has no Bytes, so it can be applied but not sent or stored.
func (e *Entry) DecodeSummary(b []byte) (*Entry, error) {
	if len(b) < prefixBytes || binary.LittleEndian.Uint64(b) != xxhash.Sum64(b[checksumBytes:]) {
		return nil, fmt.Errorf("%w: entry does not match its checksum", codec.ErrCorrupt)
	}
	if err := e.parseSummary(b); err != nil {
		return nil, err
	}
	return e, nil
}

// Assemble is Decode for an entry's summary, and the stored forms of its large values in order. It copies them.
func Assemble(summary []byte, stored [][]byte) (*Entry, error) {
	e, err := new(entryWithChange).entry().DecodeSummary(summary)
	if err != nil {
		return nil, err
	}
	size := len(summary)
	for _, value := range stored {
		size += uvarintBytes(int64(len(value))) + len(value)
	}
	b := append(make([]byte, 0, size), summary...)
	for i := range e.Changes {
		switch kv := &e.Changes[i]; {
		case !kv.Value.Large():
		case len(stored) == 0:
			return nil, fmt.Errorf("%w: %v is missing from its entry", codec.ErrCorrupt, kv.ValueID())
		case e.storesValues:
			b, stored = codec.AppendBytes(b, stored[0]), stored[1:]
		default:
			if b, err = kv.ValueID().AppendPlain(b, stored[0]); err != nil {
				return nil, err
			}
			stored = stored[1:]
		}
	}
	if len(stored) > 0 {
		return nil, fmt.Errorf("%w: entry %v is given too many values", codec.ErrCorrupt, e.Position)
	}
	return e.Decode(b)
}

// attachValues loads the large values from b, which is all of e's encoding.
func (e *Entry) attachValues(b []byte) error {
	r := codec.NewReader(b[len(summaryOf(b)):])
	for i := range e.Changes {
		switch v := &e.Changes[i].Value; {
		case !v.Large():
		case !e.storesValues:
			v.bytes = r.Take(v.Len())
		default:
			if v.bytes = r.Bytes(); len(v.bytes) == 0 || len(v.bytes) > v.Len() {
				r.Fail("a value of impossible length")
			}
		}
	}
	e.encoded = b
	if err := r.Finish(); err != nil {
		return fmt.Errorf("entry's values: %w", err)
	}
	return nil
}

func (e *Entry) parseSummary(b []byte) error {
	r := codec.NewReader(b)
	spare := e.Changes
	*e = Entry{}
	e.Checksum = Checksum(r.Uint64())
	r.Take(prefixBytes - checksumBytes)
	e.parent = Checksum(r.Uint64())
	e.Epoch = Epoch(r.Uvarint())
	e.Index = Index(r.Uvarint())
	e.Revision = int64(r.Uvarint())
	e.Wall = int64(r.Uvarint())
	e.Clock = int64(r.Uvarint())
	flags := r.Byte()
	if e.storesValues = flags&storesValues != 0; flags > jumps|salted|timed|storesValues {
		r.Fail("unknown flags")
	}
	if flags&timed != 0 {
		e.Timing = readTiming(&r, e.Index)
	}
	if flags&jumps != 0 {
		e.JumpTo = e.Revision
	}
	if flags&salted != 0 {
		r.Take(saltBytes)
	}
	e.makeChanges(r.Count(), spare)
	for i := range e.Changes {
		e.Changes[i] = KeyValue{
			Key:            r.Bytes(),
			Value:          readValue(&r, i),
			CreateRevision: int64(r.Uvarint()),
			ModRevision:    e.Revision,
			Version:        int64(r.Uvarint()),
			Lease:          int64(r.Uvarint()),
		}
	}
	e.Effects = r.Bytes()
	if err := r.Finish(); err != nil {
		return fmt.Errorf("entry: %w", err)
	}
	return nil
}

// AppendPosition appends p's encoding.
func AppendPosition(b []byte, p Position) []byte {
	b = binary.AppendUvarint(b, uint64(p.Epoch))
	b = binary.AppendUvarint(b, uint64(p.Index))
	b = binary.AppendUvarint(b, uint64(p.Revision))
	return binary.LittleEndian.AppendUint64(b, uint64(p.Checksum))
}

// ReadPosition reads what AppendPosition wrote.
func ReadPosition(r *codec.Reader) Position {
	return Position{
		Epoch:    Epoch(r.Uvarint()),
		Index:    Index(r.Uvarint()),
		Revision: int64(r.Uvarint()),
		Checksum: Checksum(r.Uint64()),
	}
}
