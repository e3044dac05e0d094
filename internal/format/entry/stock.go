package entry

import (
	"iter"
	"slices"
)

// A Stock is memory for the next few entries and versions, under 150 KB in all. It changes no answer. The zero
// one is ready, a nil one allocates each thing when it is asked, and neither may be used by two goroutines at once.
//
// Entries are dropped in the order of their making, so small ones are cut from blocks. That spares the allocator,
// and the collector has one object to mark where it had dozens. A version may live for ever, and so is an object of its own.
type Stock struct {
	// Neighbours is about how many entries share a block, up to NeighboursMax. One that is held keeps the others alive.
	Neighbours int

	entries   []entryWithChange
	encodings []byte
	previous  []*KeyValue
	versions  [len(withRoom)]spareVersions
}

const (
	// NeighboursMax makes blocks of up to 32 KiB. Clearing one then costs more than allocating it, so larger ones would gain nothing.
	NeighboursMax = 64
	// NeighbourBytesMax is the largest entry that is cut from a block.
	NeighbourBytesMax = 1 << 10
)

// cut takes n elements off a block, which it first replaces with one of a given size if it is too short.
func cut[T any](block *[]T, n, size int) (part []T) {
	if len(*block) < n {
		*block = make([]T, max(n, size))
	}
	part, *block = (*block)[:n:n], (*block)[n:]
	return part
}

func (s *Stock) shares(bytes, changes int) bool {
	return s != nil && s.Neighbours > 1 && bytes <= NeighbourBytesMax && changes == 1
}

// entry returns an entry with room for one change, and an empty slice with room for just so many bytes.
func (s *Stock) entry(bytes, changes int) (*Entry, []byte) {
	if !s.shares(bytes, changes) {
		return new(entryWithChange).entry(), make([]byte, 0, bytes)
	}
	return cut(&s.entries, 1, s.Neighbours)[0].entry(), cut(&s.encodings, bytes, s.Neighbours*NeighbourBytesMax/2)[:0]
}

// Previous returns room for the Previous of e's record.
func (s *Stock) Previous(e *Entry) []*KeyValue {
	if !s.shares(len(e.encoded), len(e.Changes)) {
		return make([]*KeyValue, len(e.Changes))
	}
	return cut(&s.previous, 1, 2*s.Neighbours)
}

// An entryWithChange has room for one, which is all that most entries have.
type entryWithChange struct {
	Entry
	change [1]KeyValue
}

func (e *entryWithChange) entry() *Entry {
	e.Changes = e.change[:0]
	return &e.Entry
}

// DecodeAll is Decode for consecutive entries, of which the small ones share blocks.
func DecodeAll(encodings [][]byte) ([]*Entry, error) { return decodeAll(encodings, (*Entry).Decode) }

// DecodeThinOrWhole is DecodeAll that takes thin entries too.
func DecodeThinOrWhole(encodings [][]byte) ([]*Entry, error) {
	return decodeAll(encodings, (*Entry).decodeThinOrWhole)
}

func decodeAll(encodings [][]byte, decode func(*Entry, []byte) (*Entry, error)) (entries []*Entry, err error) {
	entries = slices.Grow(entries, len(encodings))
	for run := range Neighbours(encodings) {
		block := make([]entryWithChange, len(run))
		for i, b := range run {
			e, err := decode(block[i].entry(), b)
			if err != nil {
				return nil, err
			}
			entries = append(entries, e)
		}
	}
	return entries, nil
}

// Neighbours divides encodings into the runs that may share a block.
func Neighbours(encodings [][]byte) iter.Seq[[][]byte] {
	return func(yield func([][]byte) bool) {
		for rest := encodings; len(rest) > 0; {
			n := 0
			for n < min(len(rest), NeighboursMax/2) && len(rest[n]) <= NeighbourBytesMax {
				n++
			}
			n = max(n, 1)
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// spareVersions were allocated in a row, and so waited for fresh memory together.
type spareVersions struct {
	items [16]roomyVersion
	left  int
}

func (s *Stock) version(bytes int) roomyVersion {
	size := (bytes - 1) / sizeStepBytes
	if s == nil || size >= len(s.versions) {
		return newVersion(bytes)
	}
	spares := &s.versions[size]
	if spares.left == 0 {
		for i := range spares.items {
			spares.items[i] = newOpaqueVersion((size + 1) * sizeStepBytes)
		}
		spares.left = len(spares.items)
	}
	spares.left--
	return spares.items[spares.left]
}
