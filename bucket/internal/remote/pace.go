package remote

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

// A store that throttles asks for fewer requests. Callers already pause before they repeat one, but know
// nothing of Retry-After, pause in step with their rivals, and send several copies of what is urgent. So the
// next request for that name waits here, above the guard. Nothing waits until the store has complained:
// GCS and R2 promise only one write a second to a name, but a takeover is quicker wherever they allow more.
// See journal/591-real-stores.md.

const (
	// After a 429, the writes of that name are kept writeGap apart, for holdLife.
	writeGap = time.Second
	holdLife = 10 * time.Second
	// A refusal holds up the next request for a random time of up to jitterMax.
	jitterMax = 100 * time.Millisecond
	// retryAfterMax keeps a pause from costing the leader its lease.
	retryAfterMax = 3 * time.Second
	holdPoll      = 5 * time.Millisecond
)

// Of the writes that wait for one name only the newest is kept. The others are its copies, or out of date.
var errSuperseded = fmt.Errorf("%w for a later write of that name, as %w", bucket.ErrAbandoned, bucket.ErrThrottled)

type pacer struct {
	mu    sync.Mutex // guards what follows, and the holds
	holds map[lane]*hold
	swept time.Time
}

// A lane is the reads of one name, or its writes.
type lane struct {
	name   string
	writes bool
}

// A hold is what is known of a lane that has lately been refused.
type hold struct {
	expires  time.Time
	spaced   bool
	pauseEnd time.Time
	// With spaced, these are when the write that is under way was sent, and when the last that landed was answered.
	sent, wrote time.Time
	arrivals    uint64
}

func (p *pacer) read(ctx context.Context, name string, request func() error) error {
	return p.do(ctx, lane{name, false}, request)
}

func (p *pacer) write(ctx context.Context, name string, request func() error) error {
	return p.do(ctx, lane{name, true}, request)
}

func (p *pacer) do(ctx context.Context, l lane, request func() error) error {
	sent, err := p.await(ctx, l)
	if err == nil {
		err = request()
		p.note(l, sent, err)
	}
	// This puts rivals out of step. A hold would also delay the next put, after another copy of this one has won.
	if errors.Is(err, bucket.ErrConflict) {
		_ = wait.Sleep(ctx, rand.N(jitterMax))
	}
	return err
}

// await returns the time at which it let the request go.
func (p *pacer) await(ctx context.Context, l lane) (time.Time, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	h := p.holds[l]
	if h == nil || time.Now().After(h.expires) {
		return time.Now(), nil
	}
	h.arrivals++
	for mine := h.arrivals; !l.writes || mine == h.arrivals; {
		now := time.Now()
		if !now.Before(h.pauseEnd) && (!h.spaced || min(now.Sub(h.sent), now.Sub(h.wrote)) >= writeGap) {
			h.sent = now
			return now, nil
		}
		p.mu.Unlock()
		err := wait.Sleep(ctx, holdPoll)
		p.mu.Lock()
		if err != nil {
			return now, err
		}
	}
	return time.Time{}, errSuperseded
}

func (p *pacer) note(l lane, sent time.Time, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, h := time.Now(), p.holds[l]
	if now.Sub(p.swept) > holdLife {
		maps.DeleteFunc(p.holds, func(_ lane, h *hold) bool { return now.After(h.expires) })
		p.swept = now
	}
	if errors.Is(err, bucket.ErrThrottled) {
		if h == nil || now.After(h.expires) {
			h = new(hold)
			p.holds[l] = h
		}
		h.expires = now.Add(holdLife)
		h.spaced = h.spaced || l.writes && Status(err) == http.StatusTooManyRequests
		if end := now.Add(min(max(retryAfter(err), 0), retryAfterMax) + rand.N(jitterMax)); end.After(h.pauseEnd) {
			h.pauseEnd = end
		}
	}
	if h == nil {
		return
	}
	if err == nil {
		h.wrote = now
	}
	if h.sent.Equal(sent) {
		h.sent = time.Time{}
	}
}
