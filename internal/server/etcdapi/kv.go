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
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/storage/archive/chunk"
	"github.com/cairn-kv/cairn/internal/storage/history"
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

func (s kvService) RangeStream(r *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	switch err := validateRange(r); {
	case err != nil:
		return err
	case !store.InKeyOrder(r):
		return status.Error(codes.Unimplemented, "RangeStream does not support custom sort orders")
	case store.Filtered(r):
		return status.Error(codes.Unimplemented, "RangeStream does not support revision filters")
	}
	grpcserver.CallOf(stream.Context()).Subject = r
	state, view, err := s.read(stream.Context(), r.Revision, r.Serializable, mayRead(r.Key, r.RangeEnd))
	if err != nil {
		return err
	}
	revision := state.Revision() // as in Range
	resumable := extension.IsResumable(stream.Context())
	begun := false
	send := func(part *pb.RangeResponse) error {
		begun = true
		if err := s.payForPart(stream.Context(), r, part); err != nil {
			return err
		}
		if resumable {
			part.Header = s.header(revision)
		}
		defer grpcserver.CountSince(stream.Context(), grpcserver.Sending, time.Now())
		return stream.Send(&pb.RangeStreamResponse{RangeResponse: part})
	}
	hold := s.history.Hold(view)
	last, err := s.streamRange(stream.Context(), hold, r, send)
	hold.Release()
	if r.Revision <= 0 && !begun && s.compactedDuringRead(revision, err) {
		return s.RangeStream(r, stream)
	}
	if err != nil {
		return err
	}
	last.Header = s.header(revision)
	return send(last)
}

// streamRange sends all but the last part of the answer to r, and returns that. It
// has no view of its own while it waits for the client, or for room.
func (s *Server) streamRange(ctx context.Context, hold *history.Hold, r *pb.RangeRequest, send func(*pb.RangeResponse) error) (*pb.RangeResponse, error) {
	read := func(f func(store.View, store.Loader, store.ResponseBudget) (*pb.RangeResponse, error)) (part *pb.RangeResponse, err error) {
		err = s.buildWith(ctx, cost{}, s.loadToSend, func(load store.Loader, scale store.ResponseBudget) error {
			view, err := hold.View(ctx)
			if err != nil {
				return err
			}
			return s.readInTurn(ctx, cost{oldest: view.Revision(), rangesPast: !inMemory(view)}, func() (err error) {
				part, err = f(view, load, scale)
				return err
			})
		})
		if err != nil {
			return nil, readError(err)
		}
		return part, nil
	}
	// A sort target without an order slips past etcd's check, and is sorted there.
	if r.CountOnly || r.SortTarget != pb.RangeRequest_KEY {
		return read(func(view store.View, load store.Loader, scale store.ResponseBudget) (*pb.RangeResponse, error) {
			return store.Range(view, r, load, scale)
		})
	}
	keys := entry.RangeOf(r.Key, r.RangeEnd)
	whole, err := read(func(view store.View, _ store.Loader, _ store.ResponseBudget) (*pb.RangeResponse, error) {
		count, err := view.Count(keys)
		return &pb.RangeResponse{Count: int64(count)}, err
	})
	if err != nil {
		return nil, err
	}
	wanted := whole.Count
	if r.Limit > 0 {
		wanted = min(wanted, r.Limit)
	}

	for left := int(wanted); ; {
		part, err := read(func(view store.View, load store.Loader, scale store.ResponseBudget) (*pb.RangeResponse, error) {
			return readPart(view, keys, left, r.KeysOnly, load, scale)
		})
		if err != nil {
			return nil, err
		}
		if left -= len(part.Kvs); left == 0 || len(part.Kvs) == 0 {
			part.Count, part.More = whole.Count, wanted < whole.Count
			return part, nil
		}
		keys.Start = append(slices.Clip(part.Kvs[len(part.Kvs)-1].Key), 0)
		if err := send(part); err != nil {
			return nil, err
		}
	}
}

// readPart returns as many of the first keys as fill one message, but at most limit.
func readPart(view store.View, keys entry.KeyRange, limit int, keysOnly bool, load store.Loader, scale store.ResponseBudget) (*pb.RangeResponse, error) {
	var kvs []*entry.KeyValue
	bytes := 0
	err := view.Ascend(keys, func(kv *entry.KeyValue) bool {
		if keysOnly {
			kv = kv.WithoutValue()
		}
		kvs, bytes = append(kvs, kv), bytes+len(kv.Key)+kv.Value.Len()+keyFieldsBytes
		return len(kvs) < limit && bytes < rangeStreamBytes
	})
	if err == nil {
		err = scale.Weigh(int64(bytes) - store.UnloadedBytes(kvs))
	}
	part := new(pb.RangeResponse)
	if err == nil {
		part.Kvs, err = store.Messages(kvs, keysOnly, load)
	}
	return part, err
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

func (s kvService) Txn(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	return s.txnSince(ctx, r, 0)
}

// txnSince is Txn with a store.Command's Revision.
func (s kvService) txnSince(ctx context.Context, r *pb.TxnRequest, revision int64) (*pb.TxnResponse, error) {
	ops, err := s.checkTxn(ctx, r)
	if err != nil {
		return nil, err
	}
	if !requestid.Writes(r) {
		return s.queryAtRate(ctx, r)
	}
	c := store.Command{Kind: store.KindTxn, Txn: r, Revision: revision}
	if err := s.checkWritingTxn(ctx, &c, ops); err != nil {
		return nil, err
	}
	w := &write{began: time.Now()}
	if w.Proposal, err = proposal(ctx, c); err != nil {
		return nil, err
	}
	v, err := s.allowAndCarryOut(ctx, w)
	return s.txnResponse(ctx, w, v, err)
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
	s.payForResponse(ctx, r, response)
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

func (s kvService) Compact(ctx context.Context, r *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	v, err := s.write(ctx, store.Command{Kind: store.KindCompact, Revision: r.Revision})
	if err != nil {
		return nil, err
	}
	return &pb.CompactionResponse{Header: s.header(v.RevisionAfter())}, nil
}
