package etcdapi

import (
	"context"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/frontend"
)

const (
	// batchLeasesMax bounds one command.
	batchLeasesMax = unansweredMax
	// batchesMax bounds the batches that a node has in flight.
	batchesMax = 32
	// wakersMax of a batch's streams are woken at once, and each wakes the next. Waking
	// thousands together would leave the leader's heartbeat waiting behind them all.
	wakersMax = 4
	// answeredTogetherMax streams take one goroutine about a millisecond, if each has a connection of its own.
	answeredTogetherMax = 128
	// A batch of routine renewals leaves no sooner than routineGap after the last. A trip for each would
	// cost the nodes as much as a write does, and nobody waits for them. See journal/1151-renewals-wait-for-company.md.
	routineGap = 10 * time.Millisecond
	// A stream's renewal is routine if it comes this long after an answer. Clients renew the shortest lease each half second at most.
	routineAfter = 400 * time.Millisecond
)

// A renewer gathers the keep-alives of all a node's streams, so that the node has one
// batch in flight however many leases and users there are, or a few while the leader is slow.
type renewer struct {
	inFlight chan struct{} // a token for each batch
	pressed  chan struct{} // the next batch has become pressing

	mu      sync.Mutex      // guards the rest
	waiting []*renewalBatch // more than one only if they are full
	busy    bool
	leftAt  time.Time // when the last batch did
}

// A renewalBatch is one trip to the leader.
type renewalBatch struct {
	renewals []store.Renewal
	leases   int // in all of them
	margin   time.Duration
	pressing bool          // not all of them are routine
	streams  []*keepAlives // whose goroutines do not wait for it

	done   chan struct{} // gets tokens once the rest is set. Whoever takes one puts it back
	sent   time.Time
	result store.Result
	err    error
}

// A renewalRound is one caller's leases on one such trip.
type renewalRound struct {
	ids     []int64
	routine bool

	batch    *renewalBatch // is nil until it has joined one
	first    int           // where ids begin in that
	revision int64         // is read before the trip, as etcd does. A later one might show a lease revoked
	named    bool          // its caller has a name
}

func (r *renewalRound) results() []store.LeaseResult {
	return r.batch.result.Leases[r.first:][:len(r.ids)]
}

// askToRenew has the leader renew a round's leases, unless that has been done, and returns its result
// for each. The leader checks who may renew what, so a node that is far behind need not catch up.
func (s *Server) askToRenew(ctx context.Context, round *renewalRound, margin time.Duration) ([]store.LeaseResult, error) {
	if round.batch == nil {
		_, caller, err := s.authorize(ctx, anyUser)
		if err != nil {
			return nil, err
		}
		if err := frontend.AccountOf(ctx).Do(ctx, quota.Renewing, int64(len(round.ids)), func() error {
			s.joinBatch(round, caller, margin, nil)
			select {
			case token := <-round.batch.done:
				round.batch.done <- token
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		}); err != nil {
			return nil, err
		}
	}
	if round.batch.err != nil {
		return nil, round.batch.err
	}
	if round.results()[0].Refusal.Denial() == auth.UserEmpty && !round.named { // there are users after all
		if err := s.sync(ctx); err != nil {
			return nil, err
		}
		round.batch = nil
		return s.askToRenew(ctx, round, margin)
	}
	return round.results(), nil
}

// joinBatch adds a round to the node's next batch. If stream is not nil, the batch answers that.
func (s *Server) joinBatch(round *renewalRound, caller auth.Caller, margin time.Duration, stream *keepAlives) {
	r := store.Renewal{Caller: caller, Leases: round.ids}
	round.revision, round.named = s.history.Current().Revision(), caller.Name != ""
	if s.renewer.add(round, r, margin, stream) {
		s.tasks.Go(s.submitBatches)
	}
}

// add reports whether its caller must have the batches submitted.
func (q *renewer) add(round *renewalRound, r store.Renewal, margin time.Duration, stream *keepAlives) (first bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if n := len(q.waiting); n == 0 || q.waiting[n-1].leases+len(r.Leases) > batchLeasesMax {
		q.waiting = append(q.waiting, &renewalBatch{done: make(chan struct{}, wakersMax)})
	}
	b := q.waiting[len(q.waiting)-1]
	round.batch, round.first = b, b.leases
	b.renewals, b.leases, b.margin = append(b.renewals, r), b.leases+len(r.Leases), max(b.margin, margin)
	if stream != nil {
		b.streams = append(b.streams, stream)
	}
	if !round.routine && !b.pressing {
		b.pressing = true
		wait.Wake(q.pressed)
	}
	first, q.busy = !q.busy, true
	return first
}

// submitBatches begins each batch when the last has ended, or has proved slow.
func (s *Server) submitBatches() {
	for b := s.renewer.next(); b != nil; b = s.renewer.next() {
		s.renewer.inFlight <- struct{}{}
		ended := make(chan struct{})
		s.tasks.Go(func() {
			b.sent = time.Now()
			b.result, b.err = s.submitOwn(s.running, store.Command{Kind: store.KindRenew, Renewals: b.renewals, Margin: b.margin.Milliseconds()})
			<-s.renewer.inFlight
			close(ended)
			for range wakersMax {
				b.done <- struct{}{}
			}
			streams := b.streams
			for ; len(streams) > answeredTogetherMax; streams = streams[answeredTogetherMax:] {
				share := streams[:answeredTogetherMax]
				s.tasks.Go(func() { answerAll(share) })
			}
			answerAll(streams)
		})
		select {
		case <-ended:
		case <-time.After(s.options.RenewalOverlap):
		}
	}
}

// next returns the next batch once that is due, or nil if there is none.
func (q *renewer) next() *renewalBatch {
	for {
		b, early := q.take()
		if early <= 0 {
			return b
		}
		select {
		case <-time.After(early):
		case <-q.pressed:
		}
	}
}

func (q *renewer) take() (b *renewalBatch, early time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.busy = len(q.waiting) > 0; !q.busy {
		return nil, 0
	}
	b, now := q.waiting[0], time.Now()
	if early = routineGap - now.Sub(q.leftAt); early > 0 && !b.pressing && len(q.waiting) == 1 {
		return nil, early
	}
	q.waiting, q.leftAt = q.waiting[1:], now
	return b, 0
}
