package watch

import (
	"context"
	"time"
)

// A pace is how fast a pass expects its clients to read. A pass waits for a client
// that keeps the pace, and leaves behind one that doesn't. That watcher goes on at
// the next slower pace, among its like, until it is live again.
type pace int

const (
	brisk pace = iota
	steady
	slow
)

var paces = [...]struct {
	bytesPerSecond float64
	// slack is how far short of that a client may fall.
	slack time.Duration
	share share
}{
	brisk:  {1 << 30, patience, 2},
	steady: {32 << 20, 4 * patience, 1},
	slow:   {1 << 20, 8 * patience, 1},
}

func (p pace) slower() pace { return min(p+1, slow) }

func (p pace) share() share { return paces[p].share }

// accounts say how much longer a pass will wait for each stream that has held it up.
type accounts map[*Stream]account

type account struct {
	owed time.Duration // time waited that the stream has not made up for by reading
	sent int64         // the stream's count when that was reckoned
}

// await waits until s has sent a response, and reports false if it isn't worth it.
func (a accounts) await(ctx context.Context, s *Stream, p pace) bool {
	s.mu.Lock()
	if s.closed || s.awaitsMemory || !s.full(p.share()) {
		defer s.mu.Unlock()
		return s.closed || !s.awaitsMemory
	}
	sent, since, shrunk := s.sent, s.sendingSince, s.nextSent()
	s.mu.Unlock()

	earned := time.Duration(float64(sent-a[s].sent) / paces[p].bytesPerSecond * float64(time.Second))
	owed := max(0, a[s].owed-earned)
	slack, start := paces[p].slack, time.Now()
	wait := slack - owed
	// Clients that stopped together use up their time together, not one by one.
	if !since.IsZero() {
		wait = min(wait, 2*slack-start.Sub(since))
	}
	if wait <= 0 {
		return false
	}
	timer := time.NewTimer(wait)
	defer timer.Stop()
	select {
	case <-shrunk:
	case <-timer.C:
	case <-ctx.Done():
	}
	a[s] = account{owed + time.Since(start), sent}
	return ctx.Err() == nil
}
