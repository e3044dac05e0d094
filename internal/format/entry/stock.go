package entry

import "reflect"

// A Stock is memory for the next few entries and versions, under 400 KB in all. It changes no answer. The zero
// one is ready, a nil one allocates each thing when it is asked, and neither may be used by two goroutines at once.
//
// Fresh memory is in no cache, and each atomic write waits until all that was stored before it has been fetched. So a
// write that allocates between atomic writes waits for memory several times over, while allocations in a row wait together.
type Stock struct {
	entries   Spares[*Entry]
	encodings [1024 / sizeStepBytes]Spares[[]byte]
	versions  [len(withRoom)]Spares[roomyVersion]
}

// sizeStepBytes is the difference between one size in stock and the next.
const sizeStepBytes = 32

// Spares are things that were allocated in a row. Each is an object of its own, and keeps no other alive.
type Spares[T any] struct {
	items [16]T
	left  int
}

// Take returns one of the things that allocate has made.
func (s *Spares[T]) Take(allocate func() T) (item T) {
	if s.left == 0 {
		for i := range s.items {
			s.items[i] = allocate()
		}
		s.left = len(s.items)
	}
	s.left--
	item, s.items[s.left] = s.items[s.left], item
	return item
}

// entry returns an entry with room for one change, and an empty slice with room for just so many bytes.
func (s *Stock) entry(bytes int) (*Entry, []byte) {
	i := (bytes - 1) / sizeStepBytes
	if s == nil || i >= len(s.encodings) {
		return newEntry(), make([]byte, 0, bytes)
	}
	b := s.encodings[i].Take(func() []byte { return make([]byte, 0, (i+1)*sizeStepBytes) })
	return s.entries.Take(newEntry), b[:0:bytes]
}

// newEntry returns an entry with room for one change, which is all that most have.
func newEntry() *Entry {
	both := new(struct {
		Entry
		change [1]KeyValue
	})
	both.Changes = both.change[:0]
	return &both.Entry
}

// A roomyVersion is a KeyValue, and an empty slice with room for its key and value. Most
// share an allocation, so the collector has one object to mark for each key, and a
// search finds the key's bytes beside the pointer to them.
type roomyVersion struct {
	kv   *KeyValue
	room []byte
}

func (s *Stock) version(bytes int) roomyVersion {
	switch i := (bytes - 1) / sizeStepBytes; {
	case i >= len(withRoom):
		return roomyVersion{new(KeyValue), make([]byte, 0, bytes)}
	case s == nil:
		return withRoom[i]()
	default:
		return s.versions[i].Take(withRoom[i])
	}
}

var withRoom = [...]func() roomyVersion{
	newWith[[32]byte], newWith[[64]byte], newWith[[96]byte], newWith[[128]byte], newWith[[160]byte], newWith[[192]byte],
	newWith[[224]byte], newWith[[256]byte], newWith[[288]byte], newWith[[320]byte], newWith[[352]byte], newWith[[384]byte],
}

func newWith[Array any]() roomyVersion {
	both := new(struct {
		kv   KeyValue
		room Array
	})
	return roomyVersion{&both.kv, reflect.ValueOf(&both.room).Elem().Bytes()[:0]}
}
