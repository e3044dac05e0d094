package etcdapi

import (
	"context"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

const (
	// batchLeasesMax bounds one command.
	batchLeasesMax = unansweredMax
	// batchesMax bounds the batches that a node has in flight.
	batchesMax = 32
	// wakersMax of a batch's streams are woken at once, and each wakes the next. Waking
	// thousands together would leave the leader's heartbeat waiting behind them all.
	wakersMax = 4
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

	done   chan struct{} // gets tokens once the rest is set. Whoever takes one puts it back
	sent   time.Time
	result store.Result
	err    error
}

// askToRenew has the leader renew the caller's leases, and returns its result for each. The
// leader checks who may renew what, so a node that is far behind need not catch up.
func (s *Server) askToRenew(ctx context.Context, ids []int64, margin time.Duration) (*renewalBatch, []store.LeaseResult, error) {
	state, caller, err := s.authorize(ctx, anyUser)
	if err != nil {
		return nil, nil, err
	}
	var (
		b     *renewalBatch
		first int
	)
	err = clientOf(ctx).Do(ctx, quota.Renewing, int64(len(ids)), func() error {
		b, first = s.joinBatch(store.Renewal{Caller: caller, Leases: ids}, margin)
		select {
		case token := <-b.done:
			b.done <- token
			return b.err
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	if err != nil {
		return nil, nil, err
	}
	results := b.result.Leases[first:][:len(ids)]
	if results[0].Refusal.Denial() == auth.UserEmpty && !state.Policy().Enabled() { // there are users after all
		if err := s.sync(ctx); err != nil {
			return nil, nil, err
		}
		return s.askToRenew(ctx, ids, margin)
	}
	return b, results, nil
}

// joinBatch adds r to the node's next batch, and returns that and where r's leases begin in it.
func (s *Server) joinBatch(r store.Renewal, margin time.Duration) (b *renewalBatch, first int) {
	q := &s.renewer
	q.mu.Lock()
	defer q.mu.Unlock()
	if n := len(q.waiting); n == 0 || q.waiting[n-1].leases+len(r.Leases) > batchLeasesMax {
		q.waiting = append(q.waiting, &renewalBatch{done: make(chan struct{}, wakersMax)})
	}
	b = q.waiting[len(q.waiting)-1]
	first = b.leases
	b.renewals, b.leases, b.margin = append(b.renewals, r), first+len(r.Leases), max(b.margin, margin)
	if !q.busy {
		q.busy = true
		s.tasks.Go(s.submitBatches)
	}
	return b, first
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
