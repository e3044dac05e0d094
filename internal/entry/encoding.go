package entry

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/codec"
)

// An entry is encoded as below. Whatever contains it carries the format's
// version and the entry's length.
//
//	checksum  8 bytes, xxhash64 of everything after it
//	parent    8 bytes, the checksum of the entry before
//	uvarints  epoch, index, revision, wall, clock
//	byte      1 if the revision is a jump
//	uvarint   number of changes, and for each:
//	            key, value (behind their lengths)
//	            uvarints create revision, version, lease
//	effects   behind their length

const (
	checksumBytes     = 8
	headerBytesMax    = 2*checksumBytes + 1 + 7*binary.MaxVarintLen64
	perChangeBytesMax = 5 * binary.MaxVarintLen64
)

// Next makes the entry that follows after. It copies what it needs of body, and
// sets the changes' ModRevision itself.
func Next(after Position, epoch Epoch, stamp Stamp, body Body) *Entry {
	revision := after.Revision
	switch {
	case body.JumpTo != 0:
		revision = body.JumpTo
	case len(body.Changes) > 0:
		revision++
	}
	size := headerBytesMax + len(body.Effects)
	for i := range body.Changes {
		size += perChangeBytesMax + len(body.Changes[i].Key) + len(body.Changes[i].Value)
	}

	b := make([]byte, checksumBytes, size)
	b = binary.LittleEndian.AppendUint64(b, uint64(after.Checksum))
	for _, v := range [...]uint64{uint64(epoch), uint64(after.Index + 1), uint64(revision), uint64(stamp.Wall), uint64(stamp.Clock)} {
		b = binary.AppendUvarint(b, v)
	}
	b = codec.AppendBool(b, body.JumpTo != 0)
	b = binary.AppendUvarint(b, uint64(len(body.Changes)))
	for i := range body.Changes {
		kv := &body.Changes[i]
		b = codec.AppendBytes(b, kv.Key)
		b = codec.AppendBytes(b, kv.Value)
		b = binary.AppendUvarint(b, uint64(kv.CreateRevision))
		b = binary.AppendUvarint(b, uint64(kv.Version))
		b = binary.AppendUvarint(b, uint64(kv.Lease))
	}
	b = codec.AppendBytes(b, body.Effects)
	binary.LittleEndian.PutUint64(b, xxhash.Sum64(b[checksumBytes:]))

	e, err := new(Entry).parse(b)
	if err != nil {
		panic(fmt.Sprintf("entry: cannot read back a new entry: %v", err))
	}
	return e
}

// Decode checks and decodes one entry. The entry keeps b.
func Decode(b []byte) (*Entry, error) {
	return new(Entry).Decode(b)
}

// Decode is the function Decode, into the memory of an entry that nobody uses any more.
func (e *Entry) Decode(b []byte) (*Entry, error) {
	if len(b) < checksumBytes || binary.LittleEndian.Uint64(b) != xxhash.Sum64(b[checksumBytes:]) {
		return nil, fmt.Errorf("%w: entry does not match its checksum", codec.ErrCorrupt)
	}
	return e.parse(b)
}

func (e *Entry) parse(b []byte) (*Entry, error) {
	r := codec.NewReader(b)
	spare := e.Changes
	*e = Entry{encoded: b}
	e.Checksum = Checksum(r.Uint64())
	e.parent = Checksum(r.Uint64())
	e.Epoch = Epoch(r.Uvarint())
	e.Index = Index(r.Uvarint())
	e.Revision = int64(r.Uvarint())
	e.Wall = int64(r.Uvarint())
	e.Clock = int64(r.Uvarint())
	if r.Bool() {
		e.JumpTo = e.Revision
	}
	if n := r.Count(); n > cap(spare) {
		e.Changes = make([]KeyValue, n)
	} else if n > 0 {
		e.Changes = spare[:n]
	}
	for i := range e.Changes {
		e.Changes[i] = KeyValue{
			Key:            r.Bytes(),
			Value:          r.Bytes(),
			CreateRevision: int64(r.Uvarint()),
			ModRevision:    e.Revision,
			Version:        int64(r.Uvarint()),
			Lease:          int64(r.Uvarint()),
		}
	}
	e.Effects = r.Bytes()
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("entry: %w", err)
	}
	return e, nil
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
