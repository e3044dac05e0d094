package watch

import (
	"context"
	"time"
)

// A pace is how fast a pass expects its clients to read. A pass waits for a client
// that keeps the pace, and leaves behind one that doesn't. That watcher goes on at
// the next slower pace, among its like, until it is live again.
//
// A client can keep a pace and still never catch up, if its events come faster yet. Such
// clients are kept apart, at the pace that is called trailing: see pass.review.
type pace int

const (
	brisk pace = iota
	steady
	slow
	trailing
)

var paces = [...]struct {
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

func (p pace) slower() pace { return max(p, min(p+1, slow)) }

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

// reviewInterval is the least time over which a pass judges whether it is gaining on the present.
const reviewInterval = 4 * patience

// A stretch is what a pass has done since its last review.
type stretch struct {
	began         time.Time
	next, present int64 // the pass's and the history's revisions then
	waited        time.Duration
	waitedFor     map[*Stream]bool
}

func (p *pass) beginStretch() {
	p.stretch = stretch{began: time.Now(), next: p.next, present: p.hub.history.Current().Revision(), waitedFor: map[*Stream]bool{}}
}

// await is accounts.await, on the record of the stretch.
func (p *pass) await(ctx context.Context, s *Stream) bool {
	began := time.Now()
	worthIt := p.accounts.await(ctx, s, p.pace)
	p.stretch.waited += time.Since(began)
	p.stretch.waitedFor[s] = true
	return worthIt
}

// review parts the clients that keep a pass from gaining on the present from those that they hold back.
// The first belong in a trailing pass, and the others in any but that. So every other pass comes to an end,
// and makes room for the watchers that wait for one.
func (p *pass) review() {
	s := p.stretch
	took := time.Since(s.began)
	if took < reviewInterval {
		return
	}
	p.beginStretch()
	read, written := p.next-s.next, p.stretch.present-s.present
	if s.waited < took/2 || 2*read >= 3*written {
		return
	}
	for _, m := range p.members {
		switch holdsBack := s.waitedFor[m.stream]; {
		case holdsBack && p.pace != trailing:
			m.pace = trailing
		case !holdsBack && p.pace == trailing:
			m.pace = slow
		default:
			continue
		}
		p.submit(p.release(m))
	}
}
