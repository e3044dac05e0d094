package etcdapi

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/auth"
	"github.com/cairn-kv/cairn/internal/quota"
	"github.com/cairn-kv/cairn/internal/store"
)

const (
	// unansweredMax is how many keep-alives one stream reads ahead of its answers.
	unansweredMax = 16 << 10
	// renewalLeasesMax bounds one command, and so its entry.
	renewalLeasesMax = unansweredMax
	// wakersMax of a renewal's streams are woken at once, and each wakes the next. Waking
	// thousands together would leave the leader's heartbeat waiting behind them all.
	wakersMax = 4
)

// LeaseKeepAlive renews together all that a client has asked for since the last
// answers: one stream may carry thousands of leases, and a commit may be slow.
func (s leaseService) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	ctx := stream.Context()
	in := &keepAlives{arrived: make(chan struct{}, 1), unanswered: make(chan struct{}, unansweredMax)}
	go in.receive(stream) // ends with the stream, just after this call
	for {
		select {
		case <-in.arrived:
		case <-ctx.Done():
			return ctx.Err()
		}
		ids, end := in.take()
		if err := s.keepAlive(ctx, stream, ids); err != nil {
			return err
		}
		for range ids {
			<-in.unanswered
		}
		if errors.Is(end, io.EOF) {
			return nil
		} else if end != nil {
			return end
		}
	}
}

func (s leaseService) keepAlive(ctx context.Context, stream pb.Lease_LeaseKeepAliveServer, ids []int64) error {
	if len(ids) == 0 {
		return nil
	}
	// The leader gets many callers' renewals as one, so each is checked here, and
	// against a linearizable state if there is anything to check.
	_, _, err := s.read(ctx, 0, !s.history.Current().Policy().Enabled(), func(state *store.State, c auth.Caller) auth.Refusal {
		for _, id := range ids {
			if refusal := state.PermitLease(c, auth.Write, id); refusal != auth.Allowed {
				return refusal
			}
		}
		return auth.Allowed
	})
	if err != nil {
		return err
	}
	if err := accountOf(ctx).Do(ctx, quota.Renewing, int64(len(ids)), func() error { return s.renew(ctx, ids) }); err != nil {
		return err
	}
	// A lease that is alive now was renewed, or granted later still.
	state := s.history.Current()
	header := s.header(state.Revision())
	for _, id := range ids {
		lease, _ := state.Lease(id)
		if err := stream.Send(&pb.LeaseKeepAliveResponse{Header: header, ID: id, TTL: lease.TTL}); err != nil {
			return err
		}
	}
	return nil
}

// keepAlives are the requests of one stream that wait for their turn.
type keepAlives struct {
	arrived    chan struct{} // there is something to take
	unanswered chan struct{} // a token for each request

	mu  sync.Mutex // guards ids and end
	ids []int64
	end error
}

func (k *keepAlives) receive(stream pb.Lease_LeaseKeepAliveServer) {
	for {
		select {
		case k.unanswered <- struct{}{}:
		case <-stream.Context().Done():
			return
		}
		request, err := stream.Recv()
		k.mu.Lock()
		if k.end = err; err == nil {
			k.ids = append(k.ids, request.ID)
		}
		k.mu.Unlock()
		select {
		case k.arrived <- struct{}{}:
		default:
		}
		if err != nil {
			return
		}
	}
}

func (k *keepAlives) take() (ids []int64, end error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	ids, k.ids = k.ids, nil
	return ids, k.end
}

// A renewer gathers the keep-alives of all a node's streams, so that the node has
// one renewal in flight however many leases there are.
type renewer struct {
	mu      sync.Mutex // guards all
	waiting []*renewal // more than one only if they are full
	busy    bool
}

type renewal struct {
	ids  []int64
	done chan struct{} // gets tokens, which whoever takes one puts back
	err  error
}

// renew returns once the leases, those that exist, have been renewed.
func (s *Server) renew(ctx context.Context, ids []int64) error {
	r := &s.renewer
	r.mu.Lock()
	if n := len(r.waiting); n == 0 || len(r.waiting[n-1].ids)+len(ids) > renewalLeasesMax {
		r.waiting = append(r.waiting, &renewal{done: make(chan struct{}, wakersMax)})
	}
	joined := r.waiting[len(r.waiting)-1]
	joined.ids = append(joined.ids, ids...)
	if !r.busy {
		r.busy = true
		s.tasks.Go(s.submitRenewals)
	}
	r.mu.Unlock()

	select {
	case token := <-joined.done:
		joined.done <- token
		return joined.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Server) submitRenewals() {
	for next := s.renewer.next(); next != nil; next = s.renewer.next() {
		slices.Sort(next.ids)
		_, next.err = s.submitOwn(s.running, store.Command{Kind: store.KindRenew, Leases: slices.Compact(next.ids)})
		for range wakersMax {
			next.done <- struct{}{}
		}
	}
}

func (r *renewer) next() (next *renewal) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.busy = len(r.waiting) > 0; r.busy {
		next, r.waiting = r.waiting[0], r.waiting[1:]
	}
	return next
}
