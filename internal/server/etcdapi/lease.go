package etcdapi

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

type leaseService struct {
	pb.UnsafeLeaseServer
	*Server
}

func (s leaseService) LeaseGrant(ctx context.Context, r *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	p, err := proposal(ctx, store.Command{Kind: store.KindGrant, Lease: r.ID, TTL: r.TTL})
	if err != nil {
		return nil, err
	}
	if r.ID == 0 {
		p.Command.Lease = chooseLeaseID(p.ID)
	}
	result, err := s.submitFor(ctx, p)
	if err != nil {
		return nil, err
	}
	return &pb.LeaseGrantResponse{Header: s.header(result.RevisionAfter()), ID: p.Command.Lease, TTL: max(r.TTL, store.LeaseTTLMin)}, nil
}

// chooseLeaseID returns a positive id, the same for every copy of one request.
func chooseLeaseID(request requestid.ID) int64 {
	bits := rand.Uint64()
	if !request.IsZero() {
		bits = xxhash.Sum64(request.Nonce[:])
	}
	return max(int64(bits>>1), 1)
}

func (s leaseService) LeaseRevoke(ctx context.Context, r *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	result, err := s.write(ctx, store.Command{Kind: store.KindRevoke, Lease: r.ID})
	if err != nil {
		return nil, err
	}
	return &pb.LeaseRevokeResponse{Header: s.header(result.RevisionAfter())}, nil
}

func (s leaseService) LeaseTimeToLive(ctx context.Context, r *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	began := time.Now()
	// A read-only node has no leader to ask, and answers as of its last entry.
	result, err := s.submitOwn(ctx, store.Command{Kind: store.KindClock})
	if err != nil && !errors.Is(err, errReadOnly) {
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
		// The leader's clock has gone on while this node caught up with its answer.
		response.TTL = lease.SecondsLeft(max(result.Clock+time.Since(began).Milliseconds(), state.Stamp().Clock))
		if r.Keys {
			keys := state.CostOf(&store.Command{Kind: store.KindRevoke, Lease: r.ID}, math.MaxInt).Deleted
			err = s.buildResponse(ctx, store.Cost{Read: keys}, func(budget store.ResponseBudget) error {
				response.Keys = nil
				for key := range state.LeaseKeys(r.ID) {
					if err := budget.Reserve(int64(listedBytes + len(key))); err != nil {
						return err
					}
					response.Keys = append(response.Keys, key)
				}
				return nil
			})
		}
	}
	if err != nil {
		return nil, readError(err)
	}
	return response, nil
}

// listedBytes is roughly the memory that each key or lease takes in a response's list, in addition to its own
// bytes.
const listedBytes = 64

func (s leaseService) LeaseLeases(ctx context.Context, _ *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	if err := s.sync(ctx); err != nil {
		return nil, err
	}
	var response *pb.LeaseLeasesResponse
	var refusal error
	// The cost includes all the keys, because checking the caller's permission may visit the keys of every lease.
	now := s.history.Current()
	err := s.buildResponse(ctx, store.Cost{Ops: now.LeaseCount(), Read: now.Keys()}, func(budget store.ResponseBudget) error {
		var state *store.State
		state, _, refusal = s.authorize(ctx, mayListLeases)
		if refusal != nil {
			return nil
		}
		response = &pb.LeaseLeasesResponse{Header: s.header(state.Revision())}
		for lease := range state.Leases() {
			if err := budget.Reserve(listedBytes); err != nil {
				return err
			}
			response.Leases = append(response.Leases, &pb.LeaseStatus{ID: lease.ID})
		}
		return nil
	})
	if err != nil {
		return nil, readError(err)
	}
	return response, refusal
}

func mayListLeases(state *store.State, c auth.Caller) auth.Refusal {
	for lease := range state.Leases() {
		if refusal := state.AuthorizeLease(c, auth.Read, lease.ID); refusal != auth.Allowed {
			return refusal
		}
	}
	return anyUser(state, c)
}
