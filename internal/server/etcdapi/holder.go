package etcdapi

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

const (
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
)

// A leaseHolder is a caller whose renewals are answered in order.
type leaseHolder struct {
	server *Server
	answer func(*pb.LeaseKeepAliveResponse) error
	took   time.Duration // its last trip to the leader
	// shortenedAt is when it was last told less than a TTL. The repeats that have piled up behind that renewal do not wait as long again.
	shortenedAt time.Time
}

// margin returns by how much the holder's leases must outlast their TTLs.
func (h *leaseHolder) margin() time.Duration {
	if 2*h.took > leaseMargin-clientDelay {
		return leaseMarginMax
	}
	return leaseMargin
}

// finish answers for each of a round's leases with a TTL that is true as it is sent. It asks the
// leader until it has one, unless the round has been in a batch already whose results will do.
func (h *leaseHolder) finish(ctx context.Context, round renewalRound) error {
	s := h.server
	var firstReply time.Time
	for ids, progressed := round.ids, time.Now(); len(ids) > 0; round = (renewalRound{ids: ids}) {
		results, err := s.askToRenew(ctx, &round, h.margin())
		if err != nil {
			return err
		}
		batch := round.batch
		if firstReply.IsZero() {
			firstReply = time.Now()
		}
		header, waited, staysSlow := s.header(round.revision), batch.sent.Sub(firstReply), h.took > leaseMarginMax-clientDelay
		h.took = time.Since(batch.sent)
		for _, r := range results {
			if denial := r.Refusal.Denial(); denial != auth.Allowed {
				s.options.ObserveDenial(denial.Stage())
				return denial.Err()
			}
			ttl, whole := batch.trueTTL(r)
			settlesForLess := staysSlow && ttl > 0
			if r.Pending {
				settlesForLess = ttl > 0 && (waited >= commitWaitMax || time.Since(h.shortenedAt) < commitWaitMax)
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
		arrives := b.result.Clock + (time.Since(b.sent) + clientDelay).Milliseconds() + 1
		return store.Lease{TTL: r.TTL, Expiry: r.Expiry}.SecondsLeft(arrives), false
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
