package etcdapi

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

const (
	// rangeStreamBytes is about how much one message of a RangeStream carries.
	rangeStreamBytes = 1 << 20
	// keyFieldsBytes is about what a key's revisions and the rest take of it.
	keyFieldsBytes = 16
)

type kvService struct {
	pb.UnsafeKVServer
	*Server
}

func (s kvService) Range(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	defer s.options.ObserveRead(time.Now())
	if err := validateRange(r); err != nil {
		return nil, err
	}
	return s.readAtRate(ctx, r, false)
}

// readRange answers r. synced says that this node has made sure already that its state is linearizable.
func (s *Server) readRange(ctx context.Context, r *pb.RangeRequest, synced bool, source valueSource) (*pb.RangeResponse, error) {
	state, view, err := s.read(ctx, r.Revision, r.Serializable || synced, mayRead(r.Key, r.RangeEnd))
	if err != nil {
		return nil, err
	}
	revision := state.Revision() // a slow read of the past must not keep the whole state alive
	work := cost{state: state, isResponse: true}
	work.addRange(r)
	work.state, work.rangesPast = nil, work.rangesPast && !inMemory(view)
	var response *pb.RangeResponse
	err = s.buildWith(ctx, work, source, func(load store.Loader, scale store.ResponseBudget) (err error) {
		response, err = store.Range(view, r, load, scale)
		return err
	})
	if r.Revision <= 0 && s.compactedDuringRead(revision, err) {
		return s.readRange(ctx, r, synced, source)
	}
	if err != nil {
		return nil, readError(err)
	}
	if listed, ok := view.(*store.State); ok && response.More && store.InKeyOrder(r) {
		s.history.KeepForNextPage(listed, r.Revision <= 0)
	}
	// A read of the first key alone is seldom followed by another page.
	if r.Limit > 1 && store.InKeyOrder(r) && (response.More || r.Revision > 0) {
		s.history.NotePage(view.Revision(), response.More)
	}
	response.Header = s.header(revision)
	return response, nil
}

// compactedDuringRead reports whether a read of what was the present failed because the bucket has
// dropped its values since. Its client named no revision, so it is made again.
func (s *Server) compactedDuringRead(revision int64, err error) bool {
	compacted := errors.Is(err, store.Compacted) || errors.Is(err, rpctypes.ErrGRPCCompacted)
	return compacted && s.history.Current().Revision() > revision
}

// read returns a current state that allows the call, and the keys at revision if
// that is positive.
func (s *Server) read(ctx context.Context, revision int64, serializable bool, may rule) (*store.State, store.View, error) {
	// A revision is in the future only if it is the leader's future too.
	if !serializable || revision > s.history.Current().Revision() {
		if err := s.sync(ctx); err != nil {
			return nil, nil, err
		}
	}
	state, _, err := s.authorize(ctx, may)
	if err != nil {
		return nil, nil, err
	}
	if revision <= 0 {
		return state, state, nil
	}
	if err := state.CheckReadable(revision); err != nil {
		return nil, nil, readError(err)
	}
	view, err := s.viewAt(ctx, state, revision)
	if err != nil {
		return nil, nil, readError(err)
	}
	return state, view, nil
}

func (s *Server) viewAt(ctx context.Context, known *store.State, revision int64) (store.View, error) {
	if revision == known.Revision() {
		return known, nil
	}
	if !grpcserver.InHurry(ctx) {
		defer grpcserver.CountSince(ctx, grpcserver.Bucket, time.Now())
		return s.history.At(ctx, revision)
	}
	if state := s.history.AtHand(revision); state != nil {
		return state, nil
	}
	return nil, grpcserver.ErrWouldWait
}

// viewFor is viewAt for the response to r. Its ranges may have had far more keys then than when it was found cheap.
func (s *Server) viewFor(ctx context.Context, r *pb.TxnRequest, known *store.State, revision int64) (store.View, error) {
	view, err := s.viewAt(ctx, known, revision)
	if state, ok := view.(*store.State); ok && grpcserver.InHurry(ctx) {
		if c := s.costOf(state, r); c.ops > cheapOpsMax || c.compared > keysPerUnit {
			return nil, grpcserver.ErrWouldWait
		}
	}
	return view, err
}

func (s kvService) Put(ctx context.Context, r *pb.PutRequest) (*pb.PutResponse, error) {
	return putResponse(s.Txn(ctx, store.Put(r).Txn))
}

func putResponse(txn *pb.TxnResponse, err error) (*pb.PutResponse, error) {
	if err != nil {
		return nil, err
	}
	response := txn.Responses[0].GetResponsePut()
	response.Header = txn.Header
	return response, nil
}

func (s kvService) DeleteRange(ctx context.Context, r *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	return deleteRangeResponse(s.Txn(ctx, store.DeleteRange(r).Txn))
}

func deleteRangeResponse(txn *pb.TxnResponse, err error) (*pb.DeleteRangeResponse, error) {
	if err != nil {
		return nil, err
	}
	response := txn.Responses[0].GetResponseDeleteRange()
	response.Header = txn.Header
	return response, nil
}

func (s kvService) Compact(ctx context.Context, r *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	v, err := s.write(ctx, store.Command{Kind: store.KindCompact, Revision: r.Revision})
	if err != nil {
		return nil, err
	}
	return &pb.CompactionResponse{Header: s.header(v.RevisionAfter())}, nil
}
