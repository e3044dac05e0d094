package watch

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// A rateClass is how fast a pass expects its clients to read. A pass waits for a client
// that keeps the pace, and leaves behind one that doesn't. That watcher goes on at
// the next slower pace, among its like, until it is live again.
//
// A client can keep a pace and still never catch up, if its events come faster yet. Such
// clients are kept apart, at the pace that is called trailing: see pass.review.
type rateClass int

const (
	brisk rateClass = iota
	steady
	slow
	trailing
)

var rateClasses = [...]struct {
	bytesPerSecond float64
	// slack is how far short of that a client may fall.
	slack time.Duration
	share share
}{
	brisk:    {1 << 30, patience, 2},
	steady:   {32 << 20, 4 * patience, 1},
	slow:     {1 << 20, 8 * patience, 1},
	trailing: {1 << 20, 8 * patience, 1},
}

func (p rateClass) slower() rateClass { return max(p, min(p+1, slow)) }

func (p rateClass) share() share { return rateClasses[p].share }

// HoldBack says that the stream's sender makes it wait on purpose, until end is called. No pass waits for such a stream.
func (s *Stream) HoldBack() (end func()) {
	set := func(held bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.heldBack, s.heldBackAt = held, time.Now()
		s.uncharge(0) // which wakes a pass that has begun to wait
	}
	set(true)
	return func() { set(false) }
}

// waitBudget say how much longer a pass will wait for each stream that has held it up.
type waitBudget map[*Stream]streamWait

type streamWait struct {
	waited time.Duration // time waited that the stream has not made up for by reading
	sent   int64         // the stream's count when that was reckoned
}

// await waits until s has sent a response, and reports false if it isn't worth it.
func (a waitBudget) await(ctx context.Context, s *Stream, p rateClass) bool {
	s.mu.Lock()
	if s.closed || s.awaitsMemory || !s.full(p.share()) {
		defer s.mu.Unlock()
		return s.closed || !s.awaitsMemory
	}
	if s.heldBack || time.Since(s.heldBackAt) < patience {
		s.mu.Unlock()
		return false
	}
	sent, since, shrunk := s.sent, s.sendingSince, s.nextSent()
	s.mu.Unlock()

	earned := time.Duration(float64(sent-a[s].sent) / rateClasses[p].bytesPerSecond * float64(time.Second))
	owed := max(0, a[s].waited-earned)
	slack, start := rateClasses[p].slack, time.Now()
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
	a[s] = streamWait{owed + time.Since(start), sent}
	return ctx.Err() == nil
}

const (
	// reviewInterval is the least time over which a pass judges whether it is gaining on the present.
	reviewInterval = 4 * patience
	// To gain is to outrun the writes by one part in gainDivisor.
	gainDivisor = 16
	// trailMax bounds a trail's term.
	trailMax = 64 * reviewInterval
)

// A trail says how long a trailing watcher may get nothing before it is tried among faster ones again.
// Each trial that fails holds those back, so the term grows until the watcher is live.
type trail struct {
	since time.Time
	term  time.Duration
}

// A stretch is what a pass has done since its last review.
type stretch struct {
	began         time.Time
	next, present int64 // the pass's and the history's revisions then
	waited        time.Duration
	sending       map[*Stream]time.Duration // each one's timeSending then, or when it was first waited for
}

func (s stretch) note(stream *Stream) {
	if _, noted := s.sending[stream]; !noted {
		stream.mu.Lock()
		defer stream.mu.Unlock()
		s.sending[stream] = stream.timeSending()
	}
}

func (p *pass) beginStretch() {
	p.stretch = stretch{began: time.Now(), next: p.next, present: p.hub.history.Current().Revision(), sending: map[*Stream]time.Duration{}}
	for w := range p.members {
		p.stretch.note(w.stream)
	}
}

// await is accounts.await, on the record of the stretch.
func (p *pass) await(ctx context.Context, s *Stream) bool {
	p.stretch.note(s)
	p.waits++
	began := time.Now()
	worthIt := p.accounts.await(ctx, s, p.pace)
	waited := time.Since(began)
	p.waited, p.stretch.waited = p.waited+waited, p.stretch.waited+waited
	return worthIt
}

// review parts the clients that keep a pass from gaining on the present from those that they hold back.
// The first belong in a trailing pass, and the others in any but that. So every other pass comes to an end,
// and makes room for the watchers that wait for one. A client is judged by the time that its own responses
// took, and not by whether it was waited for: only the slowest of a pass is, however slow the rest are.
func (p *pass) review(ctx context.Context) {
	s := p.stretch
	took := time.Since(s.began)
	if took < reviewInterval {
		return
	}
	p.beginStretch()
	written := p.stretch.present - s.present
	toGain := written + written/gainDivisor
	if s.waited < took/2 {
		return
	}
	// judge reports whether m by itself would have gone through no more than so many revisions.
	judge := func(m *member, revisions int64) (judged, tooSlow bool) {
		before, noted := s.sending[m.stream]
		read, sending := p.next-max(m.from, s.next), p.stretch.sending[m.stream]-before
		judged = noted && read > 0
		return judged, judged && float64(read)*took.Seconds() <= float64(revisions)*sending.Seconds()
	}
	if went := p.next - s.next; went > toGain {
		if gained := went - written; gained < written {
			p.branch(ctx, func(m *member) bool {
				judged, tooSlow := judge(m, written+2*gained)
				return judged && !tooSlow || m.from > p.next
			})
		}
		return
	}
	for _, m := range p.members {
		judged, tooSlow := judge(m, toGain)
		switch {
		case tooSlow && p.pace != trailing:
			m.pace, m.trail = trailing, trail{time.Now(), min(max(reviewInterval, 4*m.trail.term), trailMax)}
		case !tooSlow && p.pace == trailing && (judged || time.Since(m.trail.since) >= m.trail.term):
			m.pace = slow
		default:
			continue
		}
		p.submit(p.release(m))
	}
}

// branch gives a pass of their own to the members that a slowly gaining one holds back: those that would gain
// twice as fast, and those that it has yet to reach. They neither wait for a vacancy nor board any other pass,
// so they are no worse off for it. If there are too many such passes they stay, until a later review.
func (p *pass) branch(ctx context.Context, heldBack func(*member) bool) {
	var leaving []*member
	for _, m := range p.members {
		if heldBack(m) {
			leaving = append(leaving, m)
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	offshoots := 0
	for _, other := range p.passes {
		if other.offshoot {
			offshoots++
		}
	}
	if len(leaving) == 0 || len(leaving) == len(p.members) || offshoots >= offshootsMax {
		return
	}
	watchers := make([]*watcher, len(leaving))
	for i, m := range leaving {
		watchers[i] = p.release(m)
		m.pace = min(p.pace, slow) // a trailing pass may never end
	}
	first := slices.MinFunc(watchers, func(a, b *watcher) int { return cmp.Compare(a.next, b.next) })
	offshoot := newPass(p.replayer, first, p.fromMemory)
	offshoot.offshoot, offshoot.joining = true, watchers
	p.passes = append(p.passes, offshoot)
	p.running.Go(func() { offshoot.run(ctx) })
}
