package etcdapi

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

const (
	// unansweredMax is how many keep-alives one stream reads ahead of its answers.
	unansweredMax = 16 << 10

	// A client counts its TTL from when the answer arrives, and the leader from when it decides. So a lease outlasts
	// its TTL by leaseMargin, as it may with etcd, which looks for expired leases twice a second. Of that,
	// clientDelay is left for the way from here to the client. A holder whose last answer was slow gets leaseMarginMax.
	leaseMargin    = 500 * time.Millisecond
	leaseMarginMax = store.LeaseMarginMillisMax * time.Millisecond
	clientDelay    = 200 * time.Millisecond

	// A renewal that waits for a commit is repeated after half the time that it has waited, within these bounds.
	renewalPauseMin, renewalPauseMax = time.Millisecond, 100 * time.Millisecond
	// After commitWaitMax it is answered with what its lease has left: answers go in order, and shorter leases may be waiting.
	commitWaitMax = 2 * time.Second
	// With less than secondsLeftMin its holder is better off waiting.
	secondsLeftMin = 3
)

// LeaseKeepAlive renews together all that a client has asked for since the last
// renewal began: one stream may carry thousands of leases.
func (s leaseService) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	ctx := stream.Context()
	in := &keepAlives{arrived: make(chan struct{}, 1), unanswered: make(chan struct{}, unansweredMax)}
	go in.receive(stream) // ends with the stream, just after this call
	h := leaseHolder{server: s.Server, answer: func(r *pb.LeaseKeepAliveResponse) error {
		<-in.unanswered
		return stream.Send(r)
	}}
	for {
		select {
		case <-in.arrived:
		case <-ctx.Done():
			return ctx.Err()
		}
		ids, end := in.take()
		if err := h.renew(ctx, ids); err != nil || errors.Is(end, io.EOF) {
			return err
		}
		if end != nil {
			return end
		}
	}
}

// A leaseHolder is a caller whose renewals are answered in order.
type leaseHolder struct {
	server *Server
	answer func(*pb.LeaseKeepAliveResponse) error
	took   time.Duration // its last trip to the leader
	// shortenedAt is when it was last told less than a TTL. The repeats that have piled up behind that renewal do not wait as long again.
	shortenedAt time.Time
}

// renew answers for each lease with a TTL that is true as it is sent. It asks the leader again until it has one.
func (h *leaseHolder) renew(ctx context.Context, ids []int64) error {
	s := h.server
	var firstReply time.Time
	for progressed := time.Now(); len(ids) > 0; {
		margin := leaseMargin
		if 2*h.took > leaseMargin-clientDelay {
			margin = leaseMarginMax
		}
		// The revision is read first, as etcd does. A later one might show the lease revoked.
		revision := s.history.Current().Revision()
		batch, results, err := s.askToRenew(ctx, ids, margin)
		if err != nil {
			return err
		}
		if firstReply.IsZero() {
			firstReply = time.Now()
		}
		header, waited, staysSlow := s.header(revision), batch.sent.Sub(firstReply), h.took > leaseMarginMax-clientDelay
		h.took = time.Since(batch.sent)
		for _, r := range results {
			if denial := r.Refusal.Denial(); denial != auth.Allowed {
				s.options.ObserveDenial(denial.Stage())
				return denial.Err()
			}
			ttl, whole := batch.trueTTL(r)
			settlesForLess := staysSlow && ttl > 0
			if r.Pending {
				settlesForLess = ttl >= secondsLeftMin && (waited >= commitWaitMax || time.Since(h.shortenedAt) < commitWaitMax)
			}
			if !whole && !settlesForLess {
				break
			}
			if !whole {
				h.shortenedAt = time.Now()
			}
			if err := h.answer(&pb.LeaseKeepAliveResponse{Header: header, ID: ids[0], TTL: ttl}); err != nil {
				return err
			}
			ids = ids[1:]
		}
		if len(ids) < len(results) {
			progressed = time.Now()
		} else if time.Since(progressed) > s.options.WriteTimeout {
			return rpctypes.ErrGRPCTimeout
		} else if err := wait.Sleep(ctx, min(max(waited/2, renewalPauseMin), renewalPauseMax)-h.took); err != nil {
			return err
		}
	}
	return nil
}

// trueTTL returns the seconds that one of b's results lets this node promise now, and whether no later try could do better.
func (b *renewalBatch) trueTTL(r store.LeaseResult) (ttl int64, whole bool) {
	if r.Pending {
		left := store.Lease{TTL: r.TTL, Expiry: r.Expiry}.SecondsLeft(b.result.Clock)
		return left - secondsLate(b.sent, 0), false
	}
	if r.TTL == 0 {
		return 0, true
	}
	late := secondsLate(b.sent, b.margin)
	return r.TTL - late, late == 0
}

// secondsLate returns by how much an answer that is sent now would overrun its margin, rounded up.
func secondsLate(asked time.Time, margin time.Duration) int64 {
	return int64(max(time.Since(asked)+clientDelay-margin+time.Second-1, 0) / time.Second)
}

// keepAlives are the requests of one stream that wait for their turn.
type keepAlives struct {
	arrived    chan struct{} // there is something to take
	unanswered chan struct{} // a token for each request

	mu  sync.Mutex // guards the rest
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
