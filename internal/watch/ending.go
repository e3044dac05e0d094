package watch

import (
	"errors"
	"maps"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// Forbidden says why a watch may not go on. If Send's function returns it for a response with events,
// of which it has sent nothing, that watch is canceled in the response's place. The others go on.
type Forbidden string

func (f Forbidden) Error() string { return string(f) }

// Recheck cancels each watch for which check returns Forbidden. It stops at any other error, and returns that.
func (s *Stream) Recheck(check func(entry.KeyRange) error) error {
	s.mu.Lock()
	watchers := slices.Collect(maps.Values(s.watchers))
	s.mu.Unlock()
	for _, w := range watchers {
		if w.ended.Load() {
			continue
		}
		err := check(w.Range)
		if reason, ok := errors.AsType[Forbidden](err); ok {
			s.cancelWith(w, Response{Reason: string(reason)})
			s.hub.post(task{place: w})
		} else if err != nil {
			return err
		}
	}
	return nil
}

// FinalNotices returns the progress notices that a client needs if it is to resume the stream's watches
// elsewhere. It would resume each from its last response, and a quiet watch would then end as compacted
// though it has missed nothing. Other watches get none, since they did not ask. Send must have returned.
func (s *Stream) FinalNotices() (notices []Response) {
	delivered := s.hub.delivered.Load() // first, so that a watch which is live below has been offered all of this
	state := s.hub.history.Current()
	s.sending.Lock()
	defer s.sending.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	firstUnsent := map[*watcher]int64{}
	for _, r := range slices.Backward(slices.Concat(s.batch[s.done:], s.queue)) {
		if len(r.Events) > 0 {
			firstUnsent[r.watcher] = r.firstRevision
		}
	}
	for _, w := range s.watchers {
		through := w.told
		if revision, owed := firstUnsent[w]; owed {
			through = revision - 1
		} else if w.live {
			through = delivered
		}
		if !w.ended.Load() && w.told != 0 && (w.told < min(through, state.Compacted()) || s.wouldGoBack(w)) {
			notices = append(notices, Response{ID: w.ID, Revision: through})
		}
	}
	return notices
}

// wouldGoBack reports whether w's client may be given a change from before w began. etcd's Go client resumes a watch
// from the present at the revision of its creation, and not after, until it has had another response. It needs the stream's lock.
func (s *Stream) wouldGoBack(w *watcher) bool {
	return s.GoClient && w.Start == 0 && !w.heard && w.told > entry.Origin.Revision &&
		s.hub.history.NextChange(w.Range, w.told, skipKeysFree) == w.told
}
