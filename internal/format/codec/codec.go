// Package codec holds the primitives that Cairn's binary formats are made of,
// and the two errors that every decoder shares.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
)

var (
	// ErrCorrupt marks bytes that no encoder could have written.
	ErrCorrupt = errors.New("corrupt data")
	// ErrUnknownVersion marks a format that this build cannot read.
	ErrUnknownVersion = errors.New("unknown format version")
)

// Migration tells an operator what to do with a bucket or a data directory whose format is unknown.
const Migration = "Another version of Cairn wrote it, and nothing has been changed. To move the data, run `etcdctl snapshot save` " +
	"against a node of that version, and `cairn import` the file into an empty prefix. Then start the nodes there with empty data directories"

// AppendBytes appends p behind its length.
func AppendBytes[T ~[]byte | ~string](b []byte, p T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(p))), p...)
}

// AppendBool appends one byte, 0 or 1.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// A Reader decodes untrusted bytes. After its first failure every method
// returns zero, so a decoder checks for an error once, at the end.
type Reader struct {
	rest []byte
	err  error
}

// NewReader returns a Reader whose results alias b.
func NewReader(b []byte) Reader { return Reader{rest: b} }

// Fail records that the input is corrupt, unless a failure is already recorded.
func (r *Reader) Fail(reason string) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrCorrupt, reason)
	}
	r.rest = nil
}

// Err returns the first failure.
func (r *Reader) Err() error { return r.err }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// Finish returns the first failure, counting unread bytes as one.
func (r *Reader) Finish() error {
	if len(r.rest) > 0 {
		r.Fail("trailing bytes")
	}
	return r.err
}

// Uvarint reads what binary.AppendUvarint wrote.
func (r *Reader) Uvarint() uint64 {
	if b := r.rest; len(b) > 0 && b[0] < 0x80 {
		r.rest = b[1:]
		return uint64(b[0])
	} else if len(b) >= 8 {
		// The lengths of revisions and times vary, and a loop's last branch would often be mispredicted.
		if word := binary.LittleEndian.Uint64(b); word&continues != continues {
			n := bits.TrailingZeros64(^word&continues) + 1
			r.rest = b[n/8:]
			return gather(word << (64 - n) >> (64 - n))
		}
	}
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.Fail("bad varint")
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// continues has the bit of each byte that says that a varint goes on.
const continues = 0x8080808080808080

// gather joins the low seven bits of each byte.
func gather(w uint64) uint64 {
	w = w&0x007f007f007f007f | w&0x7f007f007f007f00>>1
	w = w&0x00003fff00003fff | w&0x3fff00003fff0000>>2
	return w&0x000000000fffffff | w&0x0fffffff00000000>>4
}

// Uint64 reads eight little-endian bytes.
func (r *Reader) Uint64() uint64 {
	if b := r.Take(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Take(1); b != nil {
		return b[0]
	}
	return 0
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Count reads the length of a list whose items take at least a byte each, so
// that the result is safe to allocate by.
func (r *Reader) Count() int {
	n := r.Uvarint()
	if n > uint64(len(r.rest)) {
		r.Fail("length runs past the end")
		return 0
	}
	return int(n)
}

// Bytes reads what AppendBytes wrote. Empty comes back as nil.
func (r *Reader) Bytes() []byte {
	if n := r.Count(); n > 0 {
		return r.Take(n)
	}
	return nil
}

// Take reads exactly n bytes.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Fail("truncated")
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Encrypted is added to the version of a format whose contents are encrypted, so that a build without encryption refuses it.
const Encrypted = 128
