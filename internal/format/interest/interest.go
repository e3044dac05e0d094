// Package interest is how a light node says, in a few bytes for each watcher, which keys' values it wants.
//
// A range is widened to a prefix, and the prefixes go into a Bloom filter. So a key is looked up with one pass over its
// bytes, however many ranges there are. A filter may name keys that nobody asked for, and never leaves one out.
package interest

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

const (
	// prefixBytesMax is where a longer prefix is cut.
	prefixBytesMax = 255
	// prefixesPerWord gives each 16 bits, with which about one lookup in 200 is wrong for each length in use.
	prefixesPerWord = 4
	// wordsMax bounds a filter at 2 MiB. With over a million prefixes it names more and more keys.
	wordsMax = 1 << 18

	fnvOffset, fnvPrime = 14695981039346656037, 1099511628211
)

// A Prefix stands for the keys that start with some bytes. It is comparable.
type Prefix struct {
	hash   uint64
	length uint8
}

// PrefixOf returns the Prefix with these bytes.
func PrefixOf(b []byte) Prefix {
	p := Prefix{hash: fnvOffset}
	for _, c := range b[:min(len(b), prefixBytesMax)] {
		p = p.then(c)
	}
	return p
}

func (p Prefix) then(c byte) Prefix { return Prefix{(p.hash ^ uint64(c)) * fnvPrime, p.length + 1} }

// Covering returns a prefix of every key in r.
func Covering(r entry.KeyRange) Prefix {
	n := 0
	for n < len(r.Start) && n < len(r.End) && r.Start[n] == r.End[n] {
		n++
	}
	if n < len(r.Start) && n+1 == len(r.End) && r.Start[n]+1 == r.End[n] { // as the end of a prefix is
		n++
	}
	return PrefixOf(r.Start[:n])
}

// A Filter is a set of prefixes. It is immutable.
type Filter struct {
	lengths [(prefixBytesMax + 1) / 64]uint64 // has a bit for each that is in use
	words   []uint64
	id      uint64
}

// NewFilter returns the filter of some prefixes.
func NewFilter(prefixes []Prefix) *Filter {
	f := &Filter{words: make([]uint64, min(len(prefixes)/prefixesPerWord+1, wordsMax))}
	for _, p := range prefixes {
		word, mask := f.place(p)
		*word |= mask
		f.lengths[p.length/64] |= 1 << (p.length % 64)
	}
	return f.withID()
}

func (f *Filter) withID() *Filter {
	f.id = xxhash.Sum64(f.Append(nil)) | 1
	return f
}

// ID tells f from other filters. It is never 0.
func (f *Filter) ID() uint64 { return f.id }

// Bytes returns about how long f's encoding is.
func (f *Filter) Bytes() int { return 8 * (len(f.lengths) + len(f.words)) }

// place returns the word that p belongs in, and its four bits there.
func (f *Filter) place(p Prefix) (word *uint64, mask uint64) {
	high, low := bits.Mul64(p.hash^p.hash>>32, 0x9e3779b97f4a7c15)
	h := high ^ low
	i, _ := bits.Mul64(h, uint64(len(f.words)))
	return &f.words[i], 1<<(h%64) | 1<<(h>>6%64) | 1<<(h>>12%64) | 1<<(h>>18%64)
}

// Has reports whether key may start with one of f's prefixes.
func (f *Filter) Has(key []byte) bool {
	for p := PrefixOf(nil); ; p = p.then(key[p.length]) {
		if f.lengths[p.length/64]>>(p.length%64)&1 != 0 {
			if word, mask := f.place(p); *word&mask == mask {
				return true
			}
		}
		if int(p.length) == min(len(key), prefixBytesMax) {
			return false
		}
	}
}

// CanSpare reports whether e has large values, and f has none of their keys.
func (f *Filter) CanSpare(e *entry.Entry) (can bool) {
	for i := range e.Changes {
		if kv := &e.Changes[i]; kv.Value.Large() {
			if can = !f.Has(kv.Key); !can {
				return false
			}
		}
	}
	return can
}

// Append appends f's encoding: the bits of its lengths, the number of its words as a uvarint, and those.
func (f *Filter) Append(b []byte) []byte {
	for _, word := range f.lengths {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	b = binary.AppendUvarint(b, uint64(len(f.words)))
	for _, word := range f.words {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	return b
}

// ReadFilter reads what Append wrote.
func ReadFilter(r *codec.Reader) *Filter {
	f := new(Filter)
	for i := range f.lengths {
		f.lengths[i] = r.Uint64()
	}
	n := r.Count()
	if n == 0 || n > wordsMax {
		r.Fail("a filter of impossible size")
		return nil
	}
	f.words = make([]uint64, n)
	for i := range f.words {
		f.words[i] = r.Uint64()
	}
	return f.withID()
}
