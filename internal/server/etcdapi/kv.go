package etcdapi

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

const (
	// rangeStreamBytes is about how much one message of a RangeStream carries.
	rangeStreamBytes = 1 << 20
	// keyFieldsBytes is roughly what a key's revisions, version and lease add to such a message.
	keyFieldsBytes = 16
)

type kvService struct {
	pb.UnsafeKVServer
	*Server
}

func (s kvService) Range(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	if observe := s.options.ObserveRead; observe != nil {
		defer observe(time.Now())
	}
	if err := validateRange(r); err != nil {
		return nil, err
	}
	return s.readRange(ctx, r)
}

func (s *Server) readRange(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	state, view, err := s.read(ctx, r.Revision, r.Serializable, mayRead(r.Key, r.RangeEnd))
	if err != nil {
		return nil, err
	}
	revision := state.Revision() // a slow read of the past must not keep the whole state alive
	var response *pb.RangeResponse
	err = s.buildResponse(ctx, store.Cost{Read: state.KeysRead(r)}, func(budget store.ResponseBudget) (err error) {
		response, err = store.Range(view, r, s.history.Loader(ctx), budget)
		return err
	})
	if r.Revision <= 0 && s.compactedDuringRead(revision, err) {
		return s.readRange(ctx, r)
	}
	if err != nil {
		return nil, readError(err)
	}
	response.Header = s.header(revision)
	return response, nil
}

// compactedDuringRead reports whether a read at revision, which was current when the read began, failed because
// the store has since moved on and been compacted. The client named no revision, so the read should be repeated.
func (s *Server) compactedDuringRead(revision int64, err error) bool {
	compacted := errors.Is(err, store.Compacted) || errors.Is(err, rpctypes.ErrGRPCCompacted)
	return compacted && s.history.Current().Revision() > revision
}

// read prepares a read. It returns the current state, in which the caller passes may, and a view of the keys at
// revision. If revision is not positive, the view is of the current state.
func (s *Server) read(ctx context.Context, revision int64, serializable bool, may rule) (*store.State, store.View, error) {
	// A revision that this node has not reached may exist already, so even a serializable read syncs before it is
	// refused.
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
	return s.history.At(ctx, revision)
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
	state, view, err := s.read(stream.Context(), r.Revision, r.Serializable, mayRead(r.Key, r.RangeEnd))
	if err != nil {
		return err
	}
	revision := state.Revision() // as in readRange
	resumable := extension.IsResumable(stream.Context())
	grpcserver.CallOf(stream.Context()).EndIfUnread(grpcserver.StallTimeout, s.admission.ShortOfMemory)
	begun := false
	send := func(part *pb.RangeResponse) error {
		begun = true
		if resumable {
			part.Header = s.header(revision)
		}
		return stream.Send(&pb.RangeStreamResponse{RangeResponse: part})
	}
	last, err := s.streamRange(stream.Context(), view, r, send)
	if r.Revision <= 0 && !begun && s.compactedDuringRead(revision, err) {
		return s.RangeStream(r, stream)
	}
	if err != nil {
		return err
	}
	last.Header = s.header(revision)
	return send(last)
}

// streamRange sends all but the last part of the response to r, and returns the last. It holds no view while it
// waits for the client. Like a paged list, it gets the same revision from the history again for each part.
func (s *Server) streamRange(ctx context.Context, view store.View, r *pb.RangeRequest, send func(*pb.RangeResponse) error) (*pb.RangeResponse, error) {
	revision, load := view.Revision(), s.history.Loader(ctx)
	var part *pb.RangeResponse
	// etcd accepts a sort target without a sort order here. Such a range must be sorted, so it is sent in one part.
	if r.CountOnly || r.SortTarget != pb.RangeRequest_KEY {
		err := s.buildResponse(ctx, store.Cost{Read: s.history.Current().KeysRead(r)}, func(budget store.ResponseBudget) (err error) {
			part, err = store.Range(view, r, load, budget)
			return err
		})
		if err != nil {
			return nil, readError(err)
		}
		return part, nil
	}
	keys := entry.RangeOf(r.Key, r.RangeEnd)
	count, err := view.Count(keys)
	if err != nil {
		return nil, readError(err)
	}
	wanted := count
	if r.Limit > 0 {
		wanted = int(min(int64(count), r.Limit))
	}

	for left := wanted; ; {
		err := s.buildResponse(ctx, store.Cost{}, func(budget store.ResponseBudget) (err error) {
			part, err = readPart(view, keys, left, r.KeysOnly, load, budget)
			return err
		})
		if err != nil {
			return nil, readError(err)
		}
		left -= len(part.Kvs)
		if left == 0 || len(part.Kvs) == 0 {
			part.Count, part.More = int64(count), wanted < count
			return part, nil
		}
		keys.Start = append(slices.Clip(part.Kvs[len(part.Kvs)-1].Key), 0)
		if state, ok := view.(*store.State); ok {
			s.history.Keep(state)
		}
		if err := send(part); err != nil {
			return nil, err
		}
		view, err = s.history.At(ctx, revision)
		if err != nil {
			return nil, readError(err)
		}
	}
}

// readPart returns as many of the first keys as fill one message, but at most limit.
func readPart(view store.View, keys entry.KeyRange, limit int, keysOnly bool, load store.Loader, budget store.ResponseBudget) (*pb.RangeResponse, error) {
	var kvs []*entry.KeyValue
	bytes := 0
	err := view.Ascend(keys, func(kv *entry.KeyValue) bool {
		if keysOnly {
			kv = kv.WithoutValue()
		}
		kvs = append(kvs, kv)
		bytes += len(kv.Key) + kv.Value.Len() + keyFieldsBytes
		return len(kvs) < limit && bytes < rangeStreamBytes
	})
	if err == nil {
		err = budget.Reserve(int64(bytes))
	}
	part := new(pb.RangeResponse)
	if err == nil {
		part.Kvs, err = store.Messages(kvs, keysOnly, load)
	}
	return part, err
}

func (s kvService) Put(ctx context.Context, r *pb.PutRequest) (*pb.PutResponse, error) {
	txn, err := s.Txn(ctx, store.Put(r).Txn)
	if err != nil {
		return nil, err
	}
	response := txn.Responses[0].GetResponsePut()
	response.Header = txn.Header
	return response, nil
}

func (s kvService) DeleteRange(ctx context.Context, r *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	txn, err := s.Txn(ctx, store.DeleteRange(r).Txn)
	if err != nil {
		return nil, err
	}
	response := txn.Responses[0].GetResponseDeleteRange()
	response.Header = txn.Header
	return response, nil
}

func (s kvService) Txn(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	ops, err := validateTxn(r, s.options.MaxTxnOps)
	if err != nil {
		return nil, err
	}
	if (ops-1)/nestedOpsFactor >= s.options.MaxTxnOps {
		_, _, anonymous := s.authorize(ctx, anyUser)
		return nil, cmp.Or(anonymous, rpctypes.ErrGRPCTooManyOps)
	}
	if ops > cheapOpsMax {
		if err := grpcserver.CallOf(ctx).Charge(int64(ops * opBytes)); err != nil {
			return nil, err
		}
	}
	if !requestid.Writes(r) {
		return s.query(ctx, r, serializable(r))
	}
	if ops <= s.options.MaxTxnOps {
		err = validateDistinct(r)
	} else {
		err = grpcserver.Decode(ctx, clientOf(ctx), ops*opBytes, func() error { return validateDistinct(r) })
	}
	if err != nil {
		return nil, err
	}
	if proto.Size(r) > s.options.MaxRequestBytes {
		_, _, badToken := s.authorize(ctx, anyone) // etcd reports an invalid token before an oversized request
		return nil, cmp.Or(badToken, rpctypes.ErrGRPCRequestTooLarge)
	}
	return s.writeTxn(ctx, r)
}

// writeTxn submits a valid transaction that may write, and builds its response.
func (s *Server) writeTxn(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	before := s.history.Current()
	result, err := s.write(ctx, store.Command{Kind: store.KindTxn, Txn: r})
	refused := err != nil
	if refused {
		// A caller that has lost its permissions since the write may still get a response that shows no values.
		var found bool
		result, found = s.accepted(ctx)
		if !found || !store.ShowsNoValues(r, result) {
			return nil, err
		}
	}
	if len(r.Compare) == 0 && !result.Succeeded {
		return nil, status.Error(codes.InvalidArgument, "cairn: the request's id belongs to another request")
	}
	var response *pb.TxnResponse
	if !refused {
		response, err = s.answer(ctx, r, result, before)
	}
	if refused || errors.Is(err, store.Compacted) && store.OnlyWrites(r, result) {
		response, err = s.answerFromRecord(ctx, r, result)
	}
	switch {
	case err != nil && result.Wrote:
		return nil, requestid.Applied(result.RevisionAfter(), readError(err))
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
	work := state.CostOf(&command, math.MaxInt)
	work.Read = 0 // deciding only compares
	var result store.Result
	err = readAdmitted(ctx, work, func() (err error) {
		result, _, err = state.DecideLoading(store.Proposal{Command: command, Caller: auth.Node}, state.Stamp(), s.history.Loader(ctx))
		if err != nil {
			return readError(err)
		}
		return nil
	})
	if s.compactedDuringRead(state.Revision(), err) {
		return s.query(ctx, r, serializable)
	}
	if err != nil {
		return nil, err
	}
	if serializable && errors.Is(result.Err(), store.FutureRevision) {
		return s.query(ctx, r, false)
	}
	if result.Err() != nil {
		return nil, readError(result.Err())
	}
	response, err := s.answer(ctx, r, result, state)
	if s.compactedDuringRead(state.Revision(), err) {
		return s.query(ctx, r, serializable)
	}
	if err != nil {
		return nil, readError(err)
	}
	return response, nil
}

// answer builds the response to a transaction that had the given result. known is a state that the caller already has, and
// saves a lookup in the history if it is the one that the transaction saw.
func (s *Server) answer(ctx context.Context, r *pb.TxnRequest, result store.Result, known *store.State) (*pb.TxnResponse, error) {
	var response *pb.TxnResponse
	cost := s.history.Current().CostOf(&store.Command{Kind: store.KindTxn, Txn: r}, math.MaxInt)
	err := s.buildResponse(ctx, cost, func(budget store.ResponseBudget) (err error) {
		response, err = store.Answer(r, result, func(revision int64) (store.View, error) { return s.viewAt(ctx, known, revision) }, s.history.Loader(ctx), budget)
		return err
	})
	if err != nil {
		return nil, err
	}
	response.Header = s.header(result.RevisionAfter())
	return response, nil
}

// answerFromRecord builds the response to a write when the state that it saw has been compacted, or the caller may
// no longer read it. It uses the write's own record, which holds the values that the write replaced and no others,
// and which stays in the bucket for as long as its revision can be restored.
func (s *Server) answerFromRecord(ctx context.Context, r *pb.TxnRequest, result store.Result) (*pb.TxnResponse, error) {
	replaced := store.Replaced(result, nil)
	if result.Wrote {
		err := s.history.Fetch(ctx, []int64{result.RevisionAfter()}, func(records []entry.Record) func() bool {
			return func() bool {
				for _, record := range records {
					replaced = store.Replaced(result, record.Previous)
				}
				return true
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return s.answer(ctx, r, result, replaced)
}

// serializable reports whether r may be answered from a stale state, which is so if all its operations are
// serializable ranges. Unlike in etcd, a transaction with nothing but compares may not.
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
	result, err := s.write(ctx, store.Command{Kind: store.KindCompact, Revision: r.Revision})
	if err != nil {
		return nil, err
	}
	return &pb.CompactionResponse{Header: s.header(result.RevisionAfter())}, nil
}
