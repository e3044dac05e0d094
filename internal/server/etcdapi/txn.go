package etcdapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
)

func (s kvService) Txn(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	ops, err := s.checkTxn(ctx, r)
	if err != nil {
		return nil, err
	}
	if !requestid.Writes(r) {
		return s.queryAtRate(ctx, r)
	}
	c := store.Command{Kind: store.KindTxn, Txn: r}
	if err := s.checkWritingTxn(ctx, &c, ops); err != nil {
		return nil, err
	}
	w := &write{began: time.Now()}
	if w.Proposal, err = proposal(ctx, c); err != nil {
		return nil, err
	}
	v, err := s.allowAndCarryOut(ctx, w)
	return s.responseAtRate(ctx, w, v, err)
}

// checkTxn validates any transaction, and returns how many compares and operations it has in all.
func (s *Server) checkTxn(ctx context.Context, r *pb.TxnRequest) (ops int, err error) {
	if ops, err = validateTxn(r, s.options.MaxTxnOps); err == nil && (ops-1)/nestedOpsFactor >= s.options.MaxTxnOps {
		err = cmp.Or(s.vet(ctx), rpctypes.ErrGRPCTooManyOps)
	}
	return ops, err
}

// checkWritingTxn follows checkTxn for one that can write.
func (s *Server) checkWritingTxn(ctx context.Context, c *store.Command, ops int) (err error) {
	if ops <= s.options.MaxTxnOps {
		err = validateDistinct(c.Txn)
	} else {
		err = frontend.AccountOf(ctx).Do(ctx, quota.Decoding, 1, func() error { return validateDistinct(c.Txn) })
	}
	if err == nil && c.TxnBytes() > s.options.MaxRequestBytes {
		_, _, badToken := s.authorize(ctx, anyone) // which etcd finds first
		err = cmp.Or(badToken, rpctypes.ErrGRPCRequestTooLarge)
	}
	return err
}

// txnResponse answers a transaction that can write, given what carrying it out has returned.
func (s *Server) txnResponse(ctx context.Context, w *write, v store.Result, err error) (*pb.TxnResponse, error) {
	r := w.Command.Transaction()
	refused := err != nil
	if refused {
		// A caller that has lost its rights since the write may still learn what that did.
		var found bool
		if v, found = s.accepted(ctx); !found || !store.ShowsNoValues(r, v) {
			return nil, err
		}
	}
	if len(r.Compare) == 0 && !v.Succeeded {
		return nil, status.Error(codes.InvalidArgument, "cairn: the request's id belongs to another request")
	}
	var response *pb.TxnResponse
	if !refused {
		response, err = s.answerWith(ctx, r, v, func(revision int64) (store.View, error) {
			if state := s.history.Current(); revision < state.Compacted() && !state.ShowsCompacted(&w.Proposal, v) {
				return nil, store.Compacted
			}
			return s.viewFor(ctx, r, w.before, revision)
		})
	}
	switch compacted := errors.Is(err, store.Compacted); {
	case refused, compacted && store.ShowsNoValues(r, v):
		response, err = s.answerFromRecord(ctx, r, v)
	case !compacted || !s.history.Current().ShowsCompacted(&w.Proposal, v):
	case store.OnlyWrites(r, v):
		response, err = s.answerFromRecord(ctx, r, v)
	default:
		response, err = s.answerFromCompacted(ctx, r, v)
	}
	switch {
	case err != nil && v.Wrote:
		return nil, requestid.Applied(v.RevisionAfter(), readError(err))
	case err != nil:
		return nil, readError(err)
	}
	return response, nil
}

// query answers a transaction that cannot write, from this node's own state.
func (s *Server) query(ctx context.Context, r *pb.TxnRequest, serializable bool) (*pb.TxnResponse, error) {
	command := store.Command{Kind: store.KindTxn, Txn: r}
	state, _, err := s.read(ctx, 0, serializable, func(state *store.State, c auth.Caller) auth.Refusal { return state.Authorize(c, &command) })
	if err != nil {
		return nil, err
	}
	work := s.costOf(state, r)
	work.read, work.oldest, work.rangesPast = 0, 0, false // deciding only compares
	var v store.Result
	err = s.build(ctx, work, func(load store.Loader, _ store.ResponseBudget) (err error) {
		v, _, err = state.DecideLoading(store.Proposal{Command: command, Caller: auth.Node}, state.Stamp(), load)
		return err
	})
	if s.compactedDuringRead(state.Revision(), err) {
		return s.query(ctx, r, serializable)
	}
	if err != nil {
		return nil, readError(err)
	}
	if serializable && errors.Is(v.Err(), store.FutureRevision) {
		return s.query(ctx, r, false)
	}
	if v.Err() != nil {
		return nil, readError(v.Err())
	}
	response, err := s.answer(ctx, r, v, state)
	if s.compactedDuringRead(state.Revision(), err) {
		return s.query(ctx, r, serializable)
	}
	if err != nil {
		return nil, readError(err)
	}
	return response, nil
}

// answer builds a transaction's response. It saves a visit to the history if
// known is the state that the transaction saw.
func (s *Server) answer(ctx context.Context, r *pb.TxnRequest, v store.Result, known *store.State) (*pb.TxnResponse, error) {
	return s.answerWith(ctx, r, v, func(revision int64) (store.View, error) { return s.viewFor(ctx, r, known, revision) })
}

// answerFromCompacted builds the response to a transaction whose reads have been compacted since.
func (s *Server) answerFromCompacted(ctx context.Context, r *pb.TxnRequest, v store.Result) (*pb.TxnResponse, error) {
	if grpcserver.InHurry(ctx) {
		return nil, grpcserver.ErrWouldWait
	}
	return s.answerWith(ctx, r, v, func(revision int64) (store.View, error) { return s.history.AtCompacted(ctx, revision) })
}

func (s *Server) answerWith(ctx context.Context, r *pb.TxnRequest, v store.Result, at func(revision int64) (store.View, error)) (*pb.TxnResponse, error) {
	response := store.AnswerUnseen(r, v)
	if response == nil {
		response = store.AnswerDeletion(r, v, s.history.Recent)
	}
	if response != nil {
		s.fillHeader(response.Header, v.RevisionAfter())
		return response, nil
	}
	err := s.build(ctx, s.costOf(s.history.Current(), r), func(load store.Loader, scale store.ResponseBudget) (err error) {
		response, err = store.Answer(r, v, at, load, scale)
		return err
	})
	if err != nil {
		return nil, err
	}
	s.fillHeader(response.Header, v.RevisionAfter())
	return response, nil
}

// answerFromRecord builds the response to a write when the keys that it saw have been
// compacted, or are no longer its caller's to see. The write's own record has all that it
// replaced and nothing else, and stays in the bucket for as long as it could be restored.
func (s *Server) answerFromRecord(ctx context.Context, r *pb.TxnRequest, v store.Result) (*pb.TxnResponse, error) {
	if grpcserver.InHurry(ctx) {
		return nil, grpcserver.ErrWouldWait
	}
	replaced := store.Replaced(v, nil)
	if v.Wrote {
		err := s.history.Fetch(ctx, chunk.Picking(chunk.Pick{Revision: v.RevisionAfter()}), func(records []entry.Record) func() bool {
			return func() bool {
				for _, record := range records {
					previous := slices.Clone(record.Previous) // whose memory is used again
					for i, kv := range previous {
						if kv != nil {
							previous[i] = kv.Clone()
						}
					}
					replaced = store.Replaced(v, previous)
				}
				return true
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return s.answer(ctx, r, v, replaced)
}

// serializable reports whether r asks to be answered from a state that may be
// stale. One with nothing but compares doesn't, though etcd would do so.
func serializable(r *pb.TxnRequest) bool {
	for _, ops := range branches(r) {
		for _, op := range ops {
			if !op.GetRequestRange().GetSerializable() {
				return false
			}
		}
	}
	return len(r.Success)+len(r.Failure) > 0
}
