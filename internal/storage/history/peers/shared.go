package peers

import (
	"context"
	"slices"
	"sync"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// sharedQuestions gathers the callers that want a few values each. A caller is asked for at once unless sharedQuestionsMax are in
// flight, and otherwise goes with the next. So a thousand streams that need one previous value make a handful of questions.
type sharedQuestions struct {
	mu      sync.Mutex
	waiting []*request
	askers  int
}

type request struct {
	ctx    context.Context
	kvs    []*entry.KeyValue
	values chan [][]byte
}

// askShared is a hurried ask.
func (f *Fetcher) askShared(ctx context.Context, kvs []*entry.KeyValue) [][]byte {
	s, r := &f.shared, &request{ctx, kvs, make(chan [][]byte, 1)}
	s.mu.Lock()
	if s.waiting = append(s.waiting, r); s.askers < sharedQuestionsMax {
		s.askers++
		go f.askForWaiting()
	}
	s.mu.Unlock()
	select {
	case values := <-r.values:
		return values
	case <-ctx.Done():
		return nil
	}
}

// askForWaiting ends once nobody waits. A hurried question ends by itself, so it needs no caller's context.
func (f *Fetcher) askForWaiting() {
	for {
		requests, kvs, places := f.shared.take()
		if len(requests) == 0 {
			return
		}
		values := f.ask(context.Background(), Hurried, &f.sharedPace, kvs)
		for _, r := range requests {
			own := make([][]byte, len(r.kvs))
			for i, kv := range r.kvs {
				own[i] = values[places[kv.ValueID()]]
			}
			r.values <- own
		}
	}
}

// take returns the first requests, and their values without repeats. If it returns none, its caller is no longer an asker.
func (s *sharedQuestions) take() (requests []*request, kvs []*entry.KeyValue, places map[entry.ValueID]int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	places = map[entry.ValueID]int{}
	taken := 0
	for bytes := 0; taken < len(s.waiting) && bytes < questionBytes; taken++ {
		r := s.waiting[taken]
		if r.ctx.Err() != nil {
			continue
		}
		requests = append(requests, r)
		for _, kv := range r.kvs {
			if _, repeated := places[kv.ValueID()]; !repeated {
				places[kv.ValueID()], kvs, bytes = len(kvs), append(kvs, kv), bytes+kv.Value.Len()
			}
		}
	}
	if s.waiting = slices.Delete(s.waiting, 0, taken); len(requests) == 0 {
		s.askers--
	}
	return requests, kvs, places
}
