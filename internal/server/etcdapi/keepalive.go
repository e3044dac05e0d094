package etcdapi

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

const (
	// unansweredMax is how many keep-alive requests one stream may have read and not yet answered.
	unansweredMax = 16 << 10
	// renewalLeasesMax bounds the leases in one command, and so the size of its log entry.
	renewalLeasesMax = unansweredMax
	// streamCost is the fixed cost of one stream's batch, in package admission's units. It limits the streams that one
	// renewal wakes together to two thousand. With more, the leader's heartbeat would be delayed behind them.
	streamCost = 16

	// marginMin is longer than a renewal usually takes, even when it commits through the bucket. clientDelay is longer
	// than the response takes to reach the client. Their sum is what etcd itself may add to a TTL, since it looks for
	// expired leases twice a second.
	marginMin, clientDelay = 300 * time.Millisecond, 200 * time.Millisecond
	// marginMax bounds how long a dead client's lease can outlast its TTL.
	marginMax = 5 * time.Second
	// catchUpMax is how long a renewal waits for this node to sync. It allows for many round trips to the leader, and
	// is still a small part of marginMin.
	catchUpMax = 50 * time.Millisecond
)

// LeaseKeepAlive renews, in one batch, all the leases that the client has asked for since the last responses. One
// stream may carry thousands of leases, and a commit may be slow.
func (s leaseService) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	ctx := stream.Context()
	in := &keepAlives{arrived: make(chan struct{}, 1), unanswered: make(chan struct{}, unansweredMax)}
	go in.receive(stream) // ends with the stream, just after this call
	for margin := marginMin; ; {
		select {
		case <-in.arrived:
		case <-ctx.Done():
			return ctx.Err()
		}
		ids, end := in.take()
		if len(ids) > 0 {
			var err error
			margin, err = s.keepAlive(stream, ids, margin)
			if err != nil {
				return err
			}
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

// keepAlive answers one batch of a stream's requests, and returns the margin for the next batch.
//
// A client counts a lease's TTL from when the response arrives, but the leader counts it from when it decides the
// renewal. So the leader is asked to add a margin that covers the time in between. If a renewal takes longer than
// its margin, it is not reported to the client, but repeated with a wider margin.
func (s leaseService) keepAlive(stream pb.Lease_LeaseKeepAliveServer, ids []int64, margin time.Duration) (time.Duration, error) {
	// As in etcd, the revision is read first. Otherwise a renewal could seem to have succeeded at a revision by
	// which its lease had been revoked.
	header := s.header(s.history.Current().Revision())
	began := time.Now()
	r, err := s.renew(stream.Context(), ids, margin+clientDelay)
	took := time.Since(began)
	next := min(max(2*took, marginMin), marginMax)
	switch {
	case err != nil:
		return 0, err
	case took > margin && margin == marginMax:
		return 0, rpctypes.ErrGRPCTimeout
	case took > margin:
		return s.keepAlive(stream, ids, next)
	}
	for _, id := range ids {
		i, _ := slices.BinarySearch(r.ids, id)
		if err := stream.Send(&pb.LeaseKeepAliveResponse{Header: header, ID: id, TTL: r.ttls[i]}); err != nil {
			return 0, err
		}
	}
	return next, nil
}

// renew renews those of the leases that exist, if the caller may.
func (s *Server) renew(ctx context.Context, ids []int64, margin time.Duration) (r *renewal, err error) {
	r = &renewal{ids: slices.Clone(ids), margin: margin}
	c := r.command()
	// The leader gets many callers' renewals as one command, so each caller's permission is checked here, in a
	// linearizable state. If this node cannot sync in time, it submits this caller's renewal separately, for the
	// leader to check.
	shared := !s.history.Current().Policy().Enabled() || s.syncWithin(ctx, catchUpMax) == nil
	if shared {
		if _, _, err := s.authorize(ctx, func(state *store.State, caller auth.Caller) auth.Refusal { return state.Authorize(caller, &c) }); err != nil {
			return nil, err
		}
	}
	err = clientOf(ctx).Do(ctx, admission.Renewals, int64(streamCost+len(ids)), func() (err error) {
		if shared {
			r, err = s.joinRenewal(ctx, c.Leases, margin)
			return err
		}
		result, err := s.submitFor(ctx, store.Proposal{Command: c})
		r.ttls = result.TTLs
		return err
	})
	return r, err
}

// keepAlives are the requests that one stream has received, and that wait to be put in a batch.
type keepAlives struct {
	arrived    chan struct{} // there is something to take
	unanswered chan struct{} // a semaphore, with an element for each unanswered request

	mu  sync.Mutex // guards ids and end
	ids []int64
	end error // why the stream has no more requests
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
		k.end = err
		if err == nil {
			k.ids = append(k.ids, request.ID)
		}
		k.mu.Unlock()
		wait.Wake(k.arrived)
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
	mu      sync.Mutex // guards waiting and busy
	waiting []*renewal // all but the last are full
	busy    bool       // submitRenewals is running
}

// A renewal is one command that renews many leases. done is closed once ttls and err are set.
type renewal struct {
	ids    []int64
	margin time.Duration
	done   chan struct{}
	ttls   []int64 // in the order of ids
	err    error
}

// command sorts the ids, and returns the command that renews each of them once.
func (r *renewal) command() store.Command {
	slices.Sort(r.ids)
	r.ids = slices.Compact(r.ids)
	return store.Command{Kind: store.KindRenew, Leases: r.ids, Margin: r.margin.Milliseconds()}
}

// joinRenewal adds the leases to the node's next renewal, and returns that renewal once it has been decided.
func (s *Server) joinRenewal(ctx context.Context, ids []int64, margin time.Duration) (*renewal, error) {
	r := &s.renewer
	r.mu.Lock()
	if n := len(r.waiting); n == 0 || len(r.waiting[n-1].ids)+len(ids) > renewalLeasesMax {
		r.waiting = append(r.waiting, &renewal{done: make(chan struct{})})
	}
	joined := r.waiting[len(r.waiting)-1]
	joined.ids = append(joined.ids, ids...)
	joined.margin = max(joined.margin, margin)
	if !r.busy {
		r.busy = true
		s.tasks.Go(s.submitRenewals)
	}
	r.mu.Unlock()

	select {
	case <-joined.done:
		return joined, joined.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *Server) submitRenewals() {
	for next := s.renewer.next(); next != nil; next = s.renewer.next() {
		result, err := s.submitOwn(s.running, next.command())
		next.ttls, next.err = result.TTLs, err
		close(next.done)
	}
}

func (r *renewer) next() (next *renewal) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.busy = len(r.waiting) > 0
	if r.busy {
		next, r.waiting = r.waiting[0], r.waiting[1:]
	}
	return next
}
