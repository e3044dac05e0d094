package etcdapi

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/frontend"
)

type leaseService struct {
	pb.UnsafeLeaseServer
	*Server
}

func (s leaseService) LeaseGrant(ctx context.Context, r *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	began := time.Now()
	p, err := grantProposal(ctx, r)
	if err != nil {
		return nil, err
	}
	w := &write{Proposal: p}
	v, err := s.allowAndCarryOut(ctx, w)
	return s.grantResponse(ctx, r, &w.Proposal, began, v, err)
}

func grantProposal(ctx context.Context, r *pb.LeaseGrantRequest) (store.Proposal, error) {
	p, err := proposal(ctx, store.Command{Kind: store.KindGrant, Lease: r.ID, TTL: r.TTL, Margin: leaseMargin.Milliseconds()})
	switch {
	case r.ID != 0:
	case p.ID.IsZero():
		p.Command.Lease = leaseIDFrom(rand.Uint64())
	default: // the same for every copy, so that its receipt seldom has to keep it
		p.Command.Lease, p.SpareLease = leaseIDFrom(xxhash.Sum64(p.ID.Nonce[:])), leaseIDFrom(rand.Uint64())
	}
	return p, err
}

// grantResponse answers with a TTL that is true, as a renewal does. A grant that took longer than its
// margin is renewed first, and so is a repeat, whose first copy may have been decided long ago.
func (s *Server) grantResponse(ctx context.Context, r *pb.LeaseGrantRequest, p *store.Proposal, began time.Time, v store.Result, err error) (*pb.LeaseGrantResponse, error) {
	if err != nil {
		return nil, err
	}
	lease, known := s.history.Current().LeaseGranted(p)
	if !known {
		return nil, withoutResponse(v, store.TooOld)
	}
	p.Command.Lease = lease
	response := &pb.LeaseGrantResponse{Header: s.header(v.RevisionAfter()), ID: lease, TTL: max(r.TTL, store.LeaseTTLMin)}
	if !p.Repeat && secondsLate(began, leaseMargin) == 0 {
		return response, nil
	}
	switch ended, known := s.grantHasEnded(p); {
	case ended:
		response.TTL = 0
		return response, nil
	case !known && p.Repeat && r.ID != 0: // nobody else hits on an id that a node has chosen
		return nil, withoutResponse(v, errWhoseLease)
	}
	h := leaseHolder{server: s, answer: func(renewed *pb.LeaseKeepAliveResponse) error {
		response.TTL = min(response.TTL, renewed.TTL)
		if ended, _ := s.grantHasEnded(p); ended { // while the renewal was on its way
			response.TTL = 0
		}
		return nil
	}}
	switch err := h.finish(ctx, renewalRound{ids: []int64{response.ID}}); {
	case err == nil:
	case ctx.Err() != nil:
		return nil, frontend.ErrUnknown // the next copy may get the response
	case p.Repeat:
		return nil, withoutResponse(v, err)
	default:
		response.TTL = max(response.TTL-secondsLate(began, leaseMargin), 0)
	}
	return response, nil
}

var errWhoseLease = errors.New("this node cannot tell whether its lease has ended, and the id has been granted again")

// grantHasEnded reports whether the lease that p has made has ended, though a later one may have its id, and whether this node can tell.
func (s *Server) grantHasEnded(p *store.Proposal) (ended, known bool) {
	state := s.history.Current()
	if lease, _ := state.Lease(p.Command.Lease); lease.TTL != max(p.Command.TTL, store.LeaseTTLMin) {
		return true, true
	}
	if made, known := state.GrantedBy(p.Command.Lease, p.ID); known && !p.ID.IsZero() {
		return !made, true
	}
	return false, false
}

func leaseIDFrom(bits uint64) int64 { return max(int64(bits>>1), 1) }

func (s leaseService) LeaseRevoke(ctx context.Context, r *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	return s.revokeResponse(s.write(ctx, store.Command{Kind: store.KindRevoke, Lease: r.ID}))
}

func (s *Server) revokeResponse(v store.Result, err error) (*pb.LeaseRevokeResponse, error) {
	if err != nil {
		return nil, err
	}
	return &pb.LeaseRevokeResponse{Header: s.header(v.RevisionAfter())}, nil
}

func (s leaseService) LeaseTimeToLive(ctx context.Context, r *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	v, began, err := s.askTimeLeft(ctx, r.ID)
	if err != nil {
		return nil, err
	}
	state, _, err := s.authorize(ctx, func(state *store.State, c auth.Caller) auth.Refusal {
		if r.Keys {
			return state.AuthorizeLease(c, auth.Read, r.ID)
		}
		return anyUser(state, c)
	})
	if err != nil {
		return nil, err
	}
	response := &pb.LeaseTimeToLiveResponse{Header: s.header(state.Revision()), ID: r.ID, TTL: -1}
	if lease, alive := state.Lease(r.ID); alive {
		response.GrantedTTL = lease.TTL
		if known := v.Leases[0]; known.TTL == lease.TTL { // or the id has been granted again
			lease.Expiry = max(lease.Expiry, known.Expiry)
		}
		// The leader's clock has gone on while this node caught up with its answer.
		response.TTL = lease.SecondsLeft(max(v.Clock+time.Since(began).Milliseconds(), state.Stamp().Clock))
		if r.Keys {
			err = frontend.AccountOf(ctx).Do(ctx, quota.Reading, 1, func() error {
				response.Keys = slices.Collect(state.LeaseKeys(r.ID))
				return nil
			})
		}
	}
	return response, err
}

// askTimeLeft returns the leader's word on a lease, once that does not depend on an entry that has yet to commit, and when it was asked.
func (s *Server) askTimeLeft(ctx context.Context, id int64) (v store.Result, asked time.Time, err error) {
	for began := time.Now(); ; {
		asked = time.Now()
		if v, err = s.submitOwn(ctx, store.Command{Kind: store.KindClock, Lease: id}); err != nil || !v.Leases[0].Pending {
			return v, asked, err
		}
		waited := time.Since(began)
		if waited > s.options.ReadTimeout || wait.Sleep(ctx, min(max(waited/2, renewalPauseMin), renewalPauseMax)) != nil {
			return v, asked, rpctypes.ErrGRPCTimeout
		}
	}
}

func (s leaseService) LeaseLeases(ctx context.Context, _ *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	if err := s.sync(ctx); err != nil {
		return nil, err
	}
	done, err := frontend.AccountOf(ctx).Begin(ctx, quota.Reading, 1)
	if err != nil {
		return nil, err
	}
	defer done()
	state, _, err := s.authorize(ctx, func(state *store.State, c auth.Caller) auth.Refusal {
		for lease := range state.Leases() {
			if refusal := state.AuthorizeLease(c, auth.Read, lease.ID); refusal != auth.Allowed {
				return refusal
			}
		}
		return anyUser(state, c)
	})
	if err != nil {
		return nil, err
	}
	response := &pb.LeaseLeasesResponse{Header: s.header(state.Revision())}
	for lease := range state.Leases() {
		response.Leases = append(response.Leases, &pb.LeaseStatus{ID: lease.ID})
	}
	return response, nil
}
