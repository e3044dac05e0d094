package remote

import (
	"sync"
	"time"
)

// Credentials can be revoked before their stated expiry, so a denial has them fetched again at once. But it may also be for
// want of a right, which no new ones mend. So while denials go on, the pause between fetches doubles up to refetchPauseMax.
const refetchPauseMin, refetchPauseMax = time.Second, 16 * time.Second

type refetcher struct {
	mu       sync.Mutex // guards what follows
	fetching bool
	fetched  time.Time
	pause    time.Duration
}

// denied starts fetch, unless it is too soon for that.
func (r *refetcher) denied(fetch func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch since := time.Since(r.fetched); {
	case r.fetching || since < r.pause:
		return
	case since > 2*refetchPauseMax:
		r.pause = refetchPauseMin
	default:
		r.pause = min(2*r.pause, refetchPauseMax)
	}
	r.fetching = true
	go func() {
		fetch()
		r.mu.Lock()
		defer r.mu.Unlock()
		r.fetching, r.fetched = false, time.Now()
	}()
}
