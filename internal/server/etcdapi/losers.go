package etcdapi

import (
	"bytes"
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/rivals"
)

// swapOf returns r's compare if it is a plain compare-and-set: it wants one key at one revision, and otherwise at most reads that key.
func swapOf(r *pb.TxnRequest) *pb.Compare {
	if len(r.Compare) != 1 || len(r.Failure) > 1 {
		return nil
	}
	c := r.Compare[0]
	if c.Result != pb.Compare_EQUAL || c.Target != pb.Compare_MOD || c.GetModRevision() <= 0 || len(c.RangeEnd) > 0 {
		return nil
	}
	for _, op := range r.Failure {
		if read := op.GetRequestRange(); read == nil || !bytes.Equal(read.Key, c.Key) || len(read.RangeEnd) > 0 || read.Revision > 0 {
			return nil
		}
	}
	return c
}

func (s *Server) modRevision(key []byte) int64 {
	if kv := s.history.Current().Get(key); kv != nil {
		return kv.ModRevision
	}
	return 0
}

// awaitTurnToLose holds a failed compare-and-set while its key has many rivals. If it returns neither response nor error, v is to be answered.
//
// One that has waited is answered from the present state, or it would only lose again. That is as if it had been decided now:
// it has changed nothing, and a key never returns to an earlier revision.
func (s *Server) awaitTurnToLose(ctx context.Context, w *write, r *pb.TxnRequest, v store.Result) (*pb.TxnResponse, error) {
	if v.Succeeded || v.Wrote || w.Repeat || w.hadTurn {
		return nil, nil
	}
	swap := swapOf(r)
	if swap == nil || swap.GetModRevision() > v.Revision {
		return nil, nil
	}
	loss := rivals.Loss{Key: swap.Key, Took: time.Since(w.began), Bytes: int64(w.Command.TxnBytes())}
	if w.hadTurn = s.losers.TryPass(loss); w.hadTurn {
		return nil, nil
	}
	if grpcserver.InHurry(ctx) {
		return nil, grpcserver.ErrWouldWait
	}
	s.losers.Await(ctx, loss)
	state := s.history.Current()
	if _, refusal := s.checkAccess(ctx, state, w.may); refusal != auth.Allowed || state.Revision() <= v.Revision {
		return nil, nil
	}
	v.Revision = state.Revision()
	if response, err := s.answer(ctx, r, v, state); err == nil {
		return response, nil
	}
	return nil, nil
}
