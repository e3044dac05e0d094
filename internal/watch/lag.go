package watch

import "github.com/cairn-kv/cairn/internal/format/entry"

// A Lag is how many revisions have been committed since the first that a watch has yet to be sent.
type Lag struct {
	Range     entry.KeyRange
	Revisions int64
}

// WorstLag returns the Lag of the stream's watch that is furthest behind. It leaves out the responses that are being written.
func (s *Stream) WorstLag() (worst Lag) {
	now := s.hub.history.Current().Revision()
	note := func(w *watcher, owed int64) {
		if behind := now - owed + 1; behind > worst.Revisions && !w.ended.Load() {
			worst = Lag{w.Range, behind}
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.queue {
		if r := &s.queue[i]; len(r.Events) > 0 {
			note(r.watcher, r.firstRevision)
		}
	}
	for _, w := range s.parked {
		note(w, w.next)
	}
	if len(s.parked) == 0 && s.lagging > 0 { // they are being replayed
		for _, w := range s.watchers {
			if !w.live {
				note(w, w.offered+1)
			}
		}
	}
	return worst
}
