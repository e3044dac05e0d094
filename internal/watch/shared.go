package watch

import (
	"context"
	"sync"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// sharedChangesMin spares ordinary revisions the cost of being weighed.
const sharedChangesMin = 4

// sharedEvents lets groups that reach one large revision at different times use the same
// events. An outbox takes a revision whole, and one deletion can have all the keys. Even
// without their large values, a copy for each slow client would soon fill the memory.
type sharedEvents struct {
	bytesMin int64 // of a record that counts as large

	mu sync.Mutex // guards the map, and the slices in it
	// revisions has the events of each, by the index of their change.
	revisions map[int64][]eventPair
}

// An eventPair is the two encodings of a change. Either may not have been made.
type eventPair struct{ bare, withPrevious Event }

// of returns s if record is large, and otherwise nil.
func (s *sharedEvents) of(record entry.Record) *sharedEvents {
	if len(record.Changes) < sharedChangesMin || record.Size() < s.bytesMin && record.StoresPrevious() {
		return nil
	}
	return s
}

// event is encodeEvent for the change at index i of a record that has n.
func (s *sharedEvents) event(kv, previous *entry.KeyValue, i, n int) Event {
	s.mu.Lock()
	defer s.mu.Unlock()
	pairs := s.revisions[kv.ModRevision]
	if pairs == nil {
		pairs = make([]eventPair, n)
		s.revisions[kv.ModRevision] = pairs
	}
	e := &pairs[i].bare
	if previous != nil {
		e = &pairs[i].withPrevious
	}
	if *e == nil {
		*e = encodeEvent(kv, previous)
	}
	(*e).holders.Add(1)
	return *e
}

// run lets go of the events that nobody else holds, until ctx ends.
func (s *sharedEvents) run(ctx context.Context) {
	for wait.Sleep(ctx, patience) == nil {
		s.sweep()
	}
}

func (s *sharedEvents) sweep() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for revision, pairs := range s.revisions {
		held := false
		for i := range pairs {
			for _, e := range [...]*Event{&pairs[i].bare, &pairs[i].withPrevious} {
				if *e != nil && (*e).holders.Load() == 1 {
					*e = nil
				}
				held = held || *e != nil
			}
		}
		if !held {
			delete(s.revisions, revision)
		}
	}
}
