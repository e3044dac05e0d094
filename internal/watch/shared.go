package watch

import (
	"context"
	"sync"

	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/history"
	"github.com/cairn-kv/cairn/internal/wait"
)

// sharedChangesMin spares ordinary revisions the cost of being weighed.
const sharedChangesMin = 4

// sharedEvents lets groups that reach one large revision at different times use the
// same events. An outbox takes a revision whole, however large, and one deletion can
// be as large as all the data. So a copy for each slow client would soon fill the memory.
type sharedEvents struct {
	bytesMin int64 // of a record that counts as large

	mu        sync.Mutex // guards the map, and the slices in it
	revisions map[int64]*sharedRevision
}

// A sharedRevision has the events of one revision, by the index of their change.
//
// Only its first history.LastingBytes of previous values are copied into them. The rest
// are shared with the record, so an event can keep the record's whole block alive. A
// few watchers of a few keys do not get that far.
type sharedRevision struct {
	pairs       []eventPair
	copied      []bool // so that no value counts twice, and copiedBytes proves that the record lasts
	copiedBytes int
}

// An eventPair is the two encodings of a change. Either may not have been made.
type eventPair struct{ bare, withPrevious Event }

// of returns s if record is large, and otherwise nil.
func (s *sharedEvents) of(record entry.Record) *sharedEvents {
	if len(record.Changes) < sharedChangesMin || record.Size() < s.bytesMin {
		return nil
	}
	return s
}

// event is encodeEvent for the change at index i of a record that has n.
func (s *sharedEvents) event(kv, previous *entry.KeyValue, i, n int) Event {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.revisions[kv.ModRevision]
	if r == nil {
		r = &sharedRevision{pairs: make([]eventPair, n), copied: make([]bool, n)}
		s.revisions[kv.ModRevision] = r
	}
	e := &r.pairs[i].bare
	if previous != nil {
		e = &r.pairs[i].withPrevious
	}
	switch {
	case *e != nil:
	case previous == nil:
		*e = encodeEvent(kv, nil)
	case r.copiedBytes > history.LastingBytes:
		*e = encodeWithoutCopy(kv, previous)
	default:
		*e = encodeEvent(kv, previous)
		if !r.copied[i] {
			r.copied[i], r.copiedBytes = true, r.copiedBytes+len(previous.Value)
		}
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
	for revision, r := range s.revisions {
		pairs, held := r.pairs, false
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
