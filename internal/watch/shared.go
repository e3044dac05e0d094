package watch

import (
	"context"
	"sync"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A record with fewer than sharedChangesMin changes never counts as large, which spares ordinary
// revisions the cost of computing their size.
const sharedChangesMin = 4

// sharedEvents lets groups that reach the same large revision at different times use the same
// events. An outbox takes a revision whole, and one deletion can cover every key. Even without the
// large values, a copy of those events for each slow client would soon fill the memory.
type sharedEvents struct {
	bytesMin int64 // the size from which a record counts as large

	mu sync.Mutex // guards the map, and the slices in it
	// revisions has the events of each large revision, indexed like the record's changes.
	revisions map[int64][]eventPair
}

// An eventPair has a change's encodings without and with the previous version. Each is nil until a
// watcher needs it.
type eventPair struct{ bare, withPrevious Event }

// of returns s if record is large, and otherwise nil.
func (s *sharedEvents) of(record entry.Record) *sharedEvents {
	if len(record.Changes) < sharedChangesMin || record.Size() < s.bytesMin && record.StoresPrevious() {
		return nil
	}
	return s
}

// event returns the shared encoding of the change at index i of a record with n changes, and makes
// it if necessary. The caller becomes a holder of the event.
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

// run periodically forgets the events that have no other holder, until ctx ends.
func (s *sharedEvents) run(ctx context.Context) {
	for wait.Sleep(ctx, replayWait) == nil {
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
