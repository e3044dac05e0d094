package remote

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/bucket"
)

// A request that has gone silent is sent again on a new connection, and the first copy to succeed counts.
// Two things keep that from burdening a store that is merely slow. A request is given twice the silence that is usual
// for its kind, and copies are paid for by the requests that succeed. See journal/956-no-single-request-or-path.md.

const (
	// patienceMin is the shortest silence after which a request is repeated. Each further copy waits patienceGrowth times as long.
	patienceMin    = 600 * time.Millisecond
	patienceGrowth = 4
	// A copy is paid for by copyPrice successes. Up to copiesOwedMax may be sent before that.
	copyPrice     = 10
	copiesOwedMax = 32
	// A put may seem silent while its bytes wait in buffers. Until one of its size has ended, they are taken to drain at this speed.
	untriedBytesPerSecond = 4 << 20
	// silencePoll is how often a call looks at its copies.
	silencePoll = 50 * time.Millisecond
)

// A kind is requests that should be silent for about as long as each other.
type kind struct {
	operation string
	bytes     int // of a put, rounded down to a power of four
}

func putKind(bytes int) kind { return kind{"put", 1 << (bits.Len(uint(bytes)>>1) &^ 1)} }

// A repeater decides when a store's requests are repeated.
type repeater struct {
	mu    sync.Mutex // guards what follows
	usual map[kind]time.Duration
	owed  int // successes
	// uploading is set while a copy of a put is under way. On a slow link, more would take its capacity from the rest.
	uploading bool
}

func (r *repeater) patience(k kind) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	usual, known := r.usual[k]
	if !known {
		usual = time.Duration(k.bytes) * time.Second / untriedBytesPerSecond
	}
	return max(patienceMin, 2*usual)
}

// succeeded takes in the longest silence of a request that the store has carried out, if only to say no. What is usual rises quickly, and falls slowly.
func (r *repeater) succeeded(k kind, silence time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.owed = max(r.owed-1, 0)
	switch usual, known := r.usual[k]; {
	case !known:
		r.usual[k] = silence
	case silence > usual:
		r.usual[k] += (silence - usual) / 2
	default:
		r.usual[k] -= (usual - silence) / 8
	}
}

// grant reports whether a copy may be sent. If so, release must be called when that has ended.
func (r *repeater) grant(k kind) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.owed+copyPrice > copiesOwedMax*copyPrice || k.bytes > 0 && r.uploading {
		return false
	}
	r.owed, r.uploading = r.owed+copyPrice, r.uploading || k.bytes > 0
	return true
}

// refund is for a copy that was quick where the first request was silent. That was a broken path, and no slow store.
func (r *repeater) refund() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.owed = max(r.owed-copyPrice, 0)
}

func (r *repeater) release(k kind) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.uploading = r.uploading && k.bytes == 0
}

// An attempt is one copy of a request. The transport finds it in the context.
type attempt struct {
	isRepeat bool

	mu      sync.Mutex // guards what follows
	movedAt time.Time
	longest time.Duration // of its silences
}

type attemptKey struct{}

// attemptOf returns nil for a request that is never repeated.
func attemptOf(ctx context.Context) *attempt {
	a, _ := ctx.Value(attemptKey{}).(*attempt)
	return a
}

// moved notes that a byte has come or gone, and returns the longest silence so far. a may be nil.
func (a *attempt) moved() time.Duration {
	if a == nil {
		return 0
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.longest, a.movedAt = max(a.longest, time.Since(a.movedAt)), time.Now()
	return a.longest
}

func allSilent(attempts []*attempt, limit time.Duration) bool {
	return !slices.ContainsFunc(attempts, func(a *attempt) bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		return time.Since(a.movedAt) < limit
	})
}

// repeat calls send, and again beside that if it goes silent. It returns when none of those calls is running.
// Once a copy has failed no more are sent, and the others are awaited only while they move.
// If it was only throttled, they are awaited to their end: the store is busy, and a retry would add to that.
// So they are after a conflict, which shows that the store is at work on one of them.
func repeat[T any](ctx context.Context, r *repeater, k kind, send func(context.Context) (T, error)) (none T, _ error) {
	type result struct {
		attempt *attempt
		value   T
		err     error
	}
	var (
		senders  sync.WaitGroup
		running  []*attempt
		failures []error
		results  = make(chan result)
		ended    = make(chan struct{})
	)
	ctx, cancel := context.WithCancel(ctx)
	defer func() { close(ended); cancel(); senders.Wait() }()
	start := func(a *attempt) {
		running = append(running, a)
		senders.Go(func() {
			value, err := send(context.WithValue(ctx, attemptKey{}, a))
			if a.isRepeat {
				r.release(k)
			}
			select {
			case results <- result{a, value, err}:
			case <-ended:
			}
		})
	}
	start(&attempt{movedAt: time.Now()})
	poll := time.NewTicker(silencePoll)
	defer poll.Stop()
	for growth := time.Duration(1); ; {
		select {
		case got := <-results:
			if silence := got.attempt.moved(); isAnswer(got.err) {
				if r.succeeded(k, silence); got.attempt.isRepeat && silence < patienceMin {
					r.refund()
				}
			}
			if got.err == nil {
				return got.value, nil
			}
			failures = append(failures, got.err)
			running = slices.DeleteFunc(running, func(a *attempt) bool { return a == got.attempt })
		case <-poll.C:
		}
		switch patience := r.patience(k); {
		case len(running) == 0, slices.ContainsFunc(failures, isNotBusy) && allSilent(running, patience):
			return none, verdict(failures, len(running))
		case len(failures) == 0 && allSilent(running, growth*patience) && bucket.CheckGuard(ctx) == nil && r.grant(k):
			start(&attempt{isRepeat: true, movedAt: time.Now()})
			growth *= patienceGrowth
		}
	}
}

func isAnswer(err error) bool {
	return err == nil || errors.Is(err, bucket.ErrConditionFailed) || errors.Is(err, bucket.ErrNotFound)
}

func isNotBusy(err error) bool {
	return !errors.Is(err, bucket.ErrThrottled) && !errors.Is(err, bucket.ErrConflict)
}

// verdict returns the error of a call. Its condition has failed only if that of every
// copy has, since otherwise the object that stood in one's way may be another's.
func verdict(failures []error, unanswered int) error {
	if i := slices.IndexFunc(failures, func(err error) bool { return !errors.Is(err, bucket.ErrConditionFailed) }); i >= 0 {
		return failures[i]
	}
	if unanswered > 0 {
		return fmt.Errorf("%w, and a second copy found the object there", bucket.ErrStalled)
	}
	return failures[0]
}

// forCopies returns a context whose reports of progress may come from several copies of a get.
func forCopies(ctx context.Context) context.Context {
	arrived := bucket.Progress(ctx)
	if arrived == nil {
		return ctx
	}
	var (
		mu       sync.Mutex
		furthest int64
	)
	return bucket.WithProgress(ctx, func(bytes int64) {
		mu.Lock()
		defer mu.Unlock()
		furthest = max(furthest, bytes)
		arrived(furthest)
	})
}
