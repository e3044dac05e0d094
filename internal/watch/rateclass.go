package watch

import (
	"context"
	"time"
)

// A rateClass says how fast a pass expects its clients to read. A pass waits for a client that
// reads at that rate, and parks the watchers of one that does not. A parked watcher continues in
// the next slower class, with other slow watchers, until it is live again.
// journal/42-slow-clients.md has the reasons for the rates.
type rateClass int

const (
	fast rateClass = iota
	medium
	slow
)

var rateClasses = [...]struct {
	bytesPerSecond float64
	// slack is how far a client may fall behind that rate before the pass leaves it.
	slack time.Duration
	share share
}{
	fast:   {1 << 30, replayWait, 2},
	medium: {32 << 20, 4 * replayWait, 1},
	slow:   {1 << 20, 8 * replayWait, 1},
}

func (c rateClass) slower() rateClass { return min(c+1, slow) }

func (c rateClass) share() share { return rateClasses[c].share }

// A waitBudget records how long a pass has waited for each stream whose outbox was full.
type waitBudget map[*Stream]streamWait

type streamWait struct {
	waited time.Duration // time spent waiting, less the credit that the stream has earned by reading
	sent   int64         // outbox.sent when waited was last updated
}

// await waits until s has sent a response, or until the stream's slack runs out. It reports whether
// the caller should try to queue its events again. If not, the caller must park the watcher.
func (b waitBudget) await(ctx context.Context, s *Stream, c rateClass) bool {
	s.mu.Lock()
	if s.closed || s.awaitsMemory || !s.full(c.share()) {
		defer s.mu.Unlock()
		return s.closed || !s.awaitsMemory
	}
	sent, since, shrunk := s.sent, s.sendingSince, s.nextSent()
	s.mu.Unlock()

	earned := time.Duration(float64(sent-b[s].sent) / rateClasses[c].bytesPerSecond * float64(time.Second))
	waited := max(0, b[s].waited-earned)
	slack, start := rateClasses[c].slack, time.Now()
	wait := slack - waited
	// The wait is also counted from when the stream's current send began. If many clients stop
	// reading together, the pass then waits for them all at once, and not for each in turn.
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
	b[s] = streamWait{waited + time.Since(start), sent}
	return ctx.Err() == nil
}
