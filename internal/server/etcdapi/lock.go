package etcdapi

import (
	"bytes"
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/watch"
)

// Clients know these by etcd's words.
var (
	errNoLeaderKey = errors.New(`"leader" field must be provided`)
	errNotElected  = errors.New("election: not leader")
	errNoneElected = errors.New("election: no leader")
)

type lockService struct {
	v3lockpb.UnsafeLockServer
	*Server
}

func (s lockService) Lock(ctx context.Context, r *v3lockpb.LockRequest) (*v3lockpb.LockResponse, error) {
	p, header, err := s.lockQueue(r.Name).acquire(ctx, r.Lease, nil)
	return &v3lockpb.LockResponse{Header: header, Key: p.key}, err
}

func (s lockService) Unlock(ctx context.Context, r *v3lockpb.UnlockRequest) (*v3lockpb.UnlockResponse, error) {
	deleted, err := kvService{Server: s.Server}.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: r.Key})
	return &v3lockpb.UnlockResponse{Header: deleted.GetHeader()}, err
}

type electionService struct {
	v3electionpb.UnsafeElectionServer
	*Server
}

func (s electionService) Campaign(ctx context.Context, r *v3electionpb.CampaignRequest) (*v3electionpb.CampaignResponse, error) {
	p, header, err := s.lockQueue(r.Name).acquire(ctx, r.Lease, r.Value)
	return &v3electionpb.CampaignResponse{Header: header, Leader: &v3electionpb.LeaderKey{Name: r.Name, Key: p.key, Rev: p.created, Lease: p.lease}}, err
}

func (s electionService) Proclaim(ctx context.Context, r *v3electionpb.ProclaimRequest) (*v3electionpb.ProclaimResponse, error) {
	lease := r.Leader.GetLease() // with none, etcd would move the key to a new lease that nobody renews
	put, err := s.asElected(ctx, r.Leader, store.Put(&pb.PutRequest{Key: r.Leader.GetKey(), Value: r.Value, Lease: lease, IgnoreLease: lease == 0}))
	if err == nil && !put.Succeeded {
		err = errNotElected
	}
	return &v3electionpb.ProclaimResponse{Header: put.GetHeader()}, err
}

func (s electionService) Resign(ctx context.Context, r *v3electionpb.ResignRequest) (*v3electionpb.ResignResponse, error) {
	deleted, err := s.asElected(ctx, r.Leader, store.DeleteRange(&pb.DeleteRangeRequest{Key: r.Leader.GetKey()}))
	return &v3electionpb.ResignResponse{Header: deleted.GetHeader()}, err
}

// asElected carries out c, provided that the key that won is still there.
func (s electionService) asElected(ctx context.Context, won *v3electionpb.LeaderKey, c store.Command) (*pb.TxnResponse, error) {
	if won == nil {
		return nil, errNoLeaderKey
	}
	same := &pb.Compare{Key: won.Key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: won.Rev}}
	return kvService{Server: s.Server}.Txn(ctx, withCompare(same, c))
}

func (s electionService) Leader(ctx context.Context, r *v3electionpb.LeaderRequest) (*v3electionpb.LeaderResponse, error) {
	q := s.lockQueue(r.Name)
	elected, err := rangeAtRate(ctx, s.Server, q.keys.Start, q.keys.End, func(ctx context.Context) (*v3electionpb.LeaderResponse, error) { return s.elected(ctx, q) })
	if err == nil && elected.Kv == nil {
		err = errNoneElected
	}
	return elected, err
}

// elected returns a response without a key if there are no candidates.
func (s electionService) elected(ctx context.Context, q lockQueue) (*v3electionpb.LeaderResponse, error) {
	state, err := q.current(ctx)
	if err != nil {
		return nil, err
	}
	response := &v3electionpb.LeaderResponse{Header: s.header(state.Revision())}
	first, err := q.first(ctx, state)
	if err != nil || first == nil {
		return response, err
	}
	var loaded *entry.KeyValue
	err = s.build(ctx, cost{}, func(load store.Loader, scale store.ResponseBudget) (err error) {
		if loaded, err = load.One(first); err != nil {
			return err
		}
		return scale.Weigh(int64(len(first.Key)))
	})
	if s.compactedDuringRead(state.Revision(), err) {
		return s.elected(ctx, q)
	}
	if err != nil {
		return nil, readError(err)
	}
	response.Kv = store.Message(loaded)
	return response, nil
}

// electedAt is elected as of a revision, or of the oldest that is left. 0 is the present.
func (s electionService) electedAt(ctx context.Context, q lockQueue, revision int64) (*v3electionpb.LeaderResponse, error) {
	present, err := s.elected(ctx, q)
	if err != nil || revision <= 0 || revision >= present.Header.Revision {
		return present, err
	}
	revision = max(revision, s.history.Oldest())
	past, err := s.readRange(ctx, &pb.RangeRequest{
		Key: q.keys.Start, RangeEnd: q.keys.End, Revision: revision, Serializable: true,
		SortTarget: pb.RangeRequest_CREATE, SortOrder: pb.RangeRequest_ASCEND, Limit: 1,
	}, false, s.history.Load)
	switch {
	case s.compactedDuringRead(revision, err) && s.history.Oldest() > revision:
		return s.electedAt(ctx, q, revision)
	case err != nil:
		return nil, err
	}
	then := &v3electionpb.LeaderResponse{Header: s.header(revision)}
	if len(past.Kvs) > 0 {
		then.Kv = past.Kvs[0]
	}
	return then, nil
}

// Observe sends each winner and all that it proclaims, unless compaction takes them first.
func (s electionService) Observe(r *v3electionpb.LeaderRequest, stream v3electionpb.Election_ObserveServer) error {
	ctx, q := s.rememberCaller(stream.Context()), s.lockQueue(r.Name)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.observers.Store(&cancel, nil)
	defer s.observers.Delete(&cancel)
	send := func(elected *v3electionpb.LeaderResponse) error {
		if elected.Kv != nil {
			if err := s.payForMessage(ctx, q.keys.Start, q.keys.End, elected); err != nil {
				return err
			}
		}
		return stream.Send(elected)
	}
	heard := extension.Observed(ctx)
	// A winner that the caller was told of, and that has not changed, has won ever since, so a quiet election needs no history.
	if heard > 0 {
		present, err := s.elected(ctx, q)
		if err != nil {
			return err
		}
		if present.Kv != nil && extension.HasObserved(ctx, present.Kv.Key, present.Kv.ModRevision) {
			heard = present.Header.Revision
		}
	}
	for {
		elected, err := s.electedAt(ctx, q, heard)
		if err == nil && (elected.Kv != nil || extension.ObservesNobody(ctx)) {
			err = send(elected)
		}
		if err != nil {
			return err
		}
		winner, told := elected.Kv.GetKey(), elected.Header.Revision
		notice := func(r *watch.Response) error {
			switch {
			case r.Damage != nil:
				return status.Error(codes.DataLoss, watch.DamageReason(r.Damage))
			case r.Canceled:
				heard = r.CompactRevision
			case r.Revision > told && extension.ObservesNobody(ctx):
				told = r.Revision
				return stream.Send(&v3electionpb.LeaderResponse{Header: s.header(told)})
			}
			return nil
		}
		err = q.watchEvents(ctx, []watch.Request{{Range: q.keys, Start: elected.Header.Revision + 1}}, func(e *mvccpb.Event) error {
			switch {
			case winner != nil && !bytes.Equal(e.Kv.Key, winner):
				return nil
			case e.Type == mvccpb.Event_DELETE:
				heard = e.Kv.ModRevision
				return errLookAgain
			}
			winner, told = e.Kv.Key, e.Kv.ModRevision
			return send(&v3electionpb.LeaderResponse{Header: s.header(told), Kv: e.Kv})
		}, notice, func() {})
		if err != nil {
			return err
		}
	}
}
