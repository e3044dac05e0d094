package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/bucket"
)

const (
	reachInterval = 250 * time.Millisecond
	// Once reads have had no answer for doubtAfter, the head is read as a probe, which has probeTimeout.
	doubtAfter   = time.Second
	probeTimeout = 2 * time.Second
)

// A reach is the bucket, and finds out when this node alone cannot read it. Clients that
// fail over are then better off elsewhere. In an outage that is everybody's they are not:
// a watch that moves may need the bucket to resume, and one that stays does not.
type reach struct {
	bucket.Bucket
	lost atomic.Bool

	mu      sync.Mutex // guards what follows
	reading int
	since   time.Time // from when reads have had no answer; zero if none is owed
}

func (r *reach) Get(ctx context.Context, name string) (data []byte, etag string, err error) {
	r.begin()
	defer func() { r.end(err) }()
	return r.Bucket.Get(ctx, name)
}

func (r *reach) GetRange(ctx context.Context, name string, offset, length int64) (data []byte, err error) {
	r.begin()
	defer func() { r.end(err) }()
	return r.Bucket.GetRange(ctx, name, offset, length)
}

func (r *reach) begin() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reading++; r.since.IsZero() {
		r.since = time.Now()
	}
}

func (r *reach) end(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reading--
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return
	}
	if r.since = (time.Time{}); r.reading > 0 {
		r.since = time.Now()
	}
	r.lost.Store(false)
}

func (r *reach) unansweredSince() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.since
}

// watch calls probe while reads have no answer, until ctx ends. counter returns that of the newest
// head that the node has heard of. A probe that fails between two new heads shows that the bucket is there.
func (r *reach) watch(ctx context.Context, probe func(context.Context), counter func() uint64, tell func()) {
	var doubted time.Time
	var first uint64 // the counter as that doubt began
	every(ctx, reachInterval, func() {
		since, before := r.unansweredSince(), counter()
		if since.IsZero() || time.Since(since) < doubtAfter {
			return
		}
		if since != doubted {
			doubted, first = since, before
		}
		limited, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		probe(limited)
		if r.loseIf(since, before > first && counter() > first+1) {
			tell()
		}
		// A probe that fails at once must not add much to the bucket's troubles.
		if r.unansweredSince() == since {
			<-limited.Done()
		}
	})
}

// loseIf reports whether the bucket has just come to count as lost.
func (r *reach) loseIf(since time.Time, othersReachIt bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return othersReachIt && r.since == since && !r.lost.Swap(true)
}

func (p *deps) watchReach(ctx context.Context, r role) {
	p.reach.watch(ctx, func(ctx context.Context) { _, _ = p.archive.ReadHead(ctx) }, func() uint64 { return r.Status().Head.Counter }, func() {
		p.logger.Warn("this node cannot read the bucket, though the leader can write to it; clients that fail over are sent elsewhere")
	})
}
