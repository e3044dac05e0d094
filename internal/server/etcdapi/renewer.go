package etcdapi

import (
	"context"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/quota"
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
)

// A renewer gathers the keep-alives of all a node's streams, so that the node has one
// batch in flight however many leases and users there are, or a few while the leader is slow.
type renewer struct {
	inFlight chan struct{} // a token for each batch

	mu      sync.Mutex      // guards the rest
	waiting []*renewalBatch // more than one only if they are full
	busy    bool
}

// A renewalBatch is one trip to the leader.
type renewalBatch struct {
	renewals []store.Renewal
	leases   int // in all of them
	margin   time.Duration
	streams  []*keepAlives // whose goroutines do not wait for it

	done   chan struct{} // gets tokens once the rest is set. Whoever takes one puts it back
	sent   time.Time
	result store.Result
	err    error
}

// A renewalRound is one caller's leases on one such trip.
type renewalRound struct {
	ids []int64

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
	q := &s.renewer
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
	if !q.busy {
		q.busy = true
		s.tasks.Go(s.submitBatches)
	}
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

func (q *renewer) next() (b *renewalBatch) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.busy = len(q.waiting) > 0
	if q.busy {
		b, q.waiting = q.waiting[0], q.waiting[1:]
	}
	return b
}
