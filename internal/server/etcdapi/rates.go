package etcdapi

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/limit"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/throttle"
	"github.com/cairn-kv/cairn/internal/watch"
)

// This file tells package throttle what each call takes of the rates that an operator has set.
//
// Whatever pays has waited first. A write pays before it is submitted, also for what it will read. A call
// that changes nothing pays just before its response goes, and a stream before each message.

// chargesUsual is room for a user's rates and two prefixes'.
const chargesUsual = 6

func (s *Server) limits() *limit.Table {
	if state := s.history.Current(); state != nil {
		return state.Limits()
	}
	return nil
}

// LimitStats sums up the limits on prefixes and users.
func (s *Server) LimitStats() [limit.Measures]throttle.Stats { return s.throttle.Stats(s.limits()) }

// userOf returns whom a call counts for. A call has no user's account if it began before this node knew of its user.
func (s *Server) userOf(ctx context.Context) string {
	user := frontend.AccountOf(ctx).User()
	if user == "" {
		user, _ = s.userOfCall(ctx)
	}
	return user
}

// awaitRates returns a throttle.Exceeded if the call may not go in good time. A hurried one fails instead of waiting.
func (s *Server) awaitRates(ctx context.Context, d throttle.Demand, how throttle.Manner) (paid func(), _ error) {
	if grpcserver.InHurry(ctx) {
		return nil, grpcserver.ErrWouldWait
	}
	if grpcserver.CallOf(ctx).IsWrite && s.CallerOf(ctx).Via != "" {
		how = throttle.NotAtAll // it would keep the proxy's other clients from their turns, so the proxy does the waiting
	}
	now := time.Now()
	defer grpcserver.CountSince(ctx, grpcserver.Queue, now)
	ctx, cancel := context.WithDeadline(ctx, requestid.EndOfRatePatience(ctx, now))
	defer cancel()
	return d.Await(ctx, how)
}

// demandOfWrite counts puts and grants, and the reads of a branch that counts as applied. So whatever only deletes has no demand.
// A transaction counts by its larger branch, since only the leader knows which will run.
func (s *Server) demandOfWrite(rates *throttle.Rates, d throttle.Demand, w *write) throttle.Demand {
	switch c, user := &w.Command, w.Caller.Name; {
	case w.Caller == auth.Node, w.Repeat && s.history.Current().Remembers(w.ID):
	case c.Kind == store.KindGrant:
		return rates.Write(d, user, nil, 0)
	case c.Kind == store.KindTxn:
		txn := c.Transaction()
		success, failure := flattened(txn.Success), flattened(txn.Failure)
		if rates.OnReads && (slices.ContainsFunc(success, reads) || slices.ContainsFunc(failure, reads) && slices.ContainsFunc(failure, changes)) {
			w.readAhead = s.demandOfReads(rates, user, success).Or(s.demandOfReads(rates, user, failure))
		}
		return append(s.demandOfPuts(rates, d, user, success).Or(s.demandOfPuts(rates, nil, user, failure)), w.readAhead...)
	}
	return d
}

// flattened returns ops, and after them those of both branches of each nested transaction.
func flattened(ops []*pb.RequestOp) []*pb.RequestOp {
	ops = slices.Clip(ops)
	for i := 0; i < len(ops); i++ {
		if nested := ops[i].GetRequestTxn(); nested != nil {
			ops = append(append(ops, nested.Success...), nested.Failure...)
		}
	}
	return ops
}

func (s *Server) demandOfPuts(rates *throttle.Rates, d throttle.Demand, user string, ops []*pb.RequestOp) throttle.Demand {
	for _, op := range ops {
		if put := op.GetRequestPut(); put != nil && rates.OnWrites {
			bytes := len(put.Key) + len(put.Value)
			if put.IgnoreValue { // which logs the value again
				if kept := s.history.Current().Get(put.Key); kept != nil {
					bytes += kept.Value.Len()
				}
			}
			d = rates.Write(d, user, put.Key, bytes)
		}
	}
	return d
}

// readOf returns what an operation's response shows of the keys, or nil.
func readOf(op *pb.RequestOp) *pb.RangeRequest {
	if put := op.GetRequestPut(); put.GetPrevKv() {
		return &pb.RangeRequest{Key: put.Key}
	} else if deletion := op.GetRequestDeleteRange(); deletion.GetPrevKv() {
		return &pb.RangeRequest{Key: deletion.Key, RangeEnd: deletion.RangeEnd}
	}
	return op.GetRequestRange()
}

// reads reports whether an operation shows other keys than those that it deletes.
func reads(op *pb.RequestOp) bool {
	return op.GetRequestRange() != nil || op.GetRequestPut().GetPrevKv()
}

func changes(op *pb.RequestOp) bool {
	return op.GetRequestPut() != nil || op.GetRequestDeleteRange() != nil
}

// estimatedKeysMax bounds the work of demandOfReads for one range, which takes no turn at the processors.
const estimatedKeysMax = cheapMax * keysPerUnit

// demandOfReads returns about what ops would read now.
func (s *Server) demandOfReads(rates *throttle.Rates, user string, ops []*pb.RequestOp) (d throttle.Demand) {
	state := s.history.Current()
	for _, op := range ops {
		r := readOf(op)
		if r == nil {
			continue
		}
		bytes, left := 0, int64(estimatedKeysMax)
		if r.Limit > 0 {
			left = min(left, r.Limit)
		}
		if !r.CountOnly && len(rates.Read(nil, user, r.Key, r.RangeEnd, 0)) > 0 {
			_ = state.Ascend(entry.RangeOf(r.Key, r.RangeEnd), func(kv *entry.KeyValue) bool { // a State never fails
				if bytes += len(kv.Key); !r.KeysOnly {
					bytes += kv.Value.Len()
				}
				left--
				return left > 0
			})
		}
		d = rates.Read(d, user, r.Key, r.RangeEnd, bytes)
	}
	return d
}

// payForWrite waits for the rates that a write falls under, and spends them.
func (s *Server) payForWrite(ctx context.Context, w *write) error {
	rates := s.throttle.Rates()
	if !rates.OnWrites && !rates.OnReads {
		return nil
	}
	d := s.demandOfWrite(rates, make(throttle.Demand, 0, chargesUsual), w)
	if d.TryPay() {
		return nil
	}
	paid, err := s.awaitRates(ctx, d, throttle.AsCall)
	if isExceeded(err) {
		return s.unlessApplied(ctx, requestid.Refused(codes.ResourceExhausted, err))
	} else if err != nil {
		return err
	}
	d.Pay()
	paid()
	return nil
}

func isExceeded(err error) bool {
	_, is := errors.AsType[throttle.Exceeded](err)
	return is
}

// unlessApplied returns nil if an earlier copy of the call was applied, so that this one goes on to get its response. Otherwise none ever will be.
func (s *Server) unlessApplied(ctx context.Context, refusal error) error {
	if _, applied := requestid.AppliedAt(s.errorForAllCopies(ctx, grpcserver.CallOf(ctx).Method(), nil, refusal)); applied {
		return nil
	}
	return refusal // which passes through errorForAllCopies again
}

// errorOfVerdict is errorFor, but names the limit that has refused a write.
func (s *Server) errorOfVerdict(v store.Result) error {
	if v.Limit != 0 {
		if err := s.throttle.RefusedBy(v.Limit); err != nil {
			return requestid.Refused(codes.ResourceExhausted, err)
		}
	}
	return errorFor(v.Refusal)
}

// payInStream waits until a stream's next message may go, and pays for it.
func payInStream(ctx context.Context, d throttle.Demand) error {
	paid, err := d.Await(ctx, throttle.AsStream)
	if err != nil {
		return context.Cause(ctx)
	}
	d.Pay()
	paid()
	return nil
}

// payForMessage is for a stream that shows one range.
func (s *Server) payForMessage(ctx context.Context, key, end []byte, m proto.Message) error {
	if rates := s.throttle.Rates(); rates.OnReads {
		return payInStream(ctx, rates.Read(nil, s.userOf(ctx), key, end, proto.Size(m)))
	}
	return nil
}

// demandOf returns what a response takes. It lasts until the next call.
func (w *watchSender) demandOf(r *watch.Response) throttle.Demand {
	rates := w.throttle.Rates()
	if !rates.OnReads || len(r.Events) == 0 {
		return nil
	}
	bytes, end := 0, r.Range.End
	for _, event := range r.Events {
		bytes += event.Len()
	}
	if end == nil {
		end = []byte{0}
	}
	w.demand = rates.Read(w.demand[:0], w.userOf(w.ctx), r.Range.Start, end, bytes)
	return w.demand
}

// payForEvents holds the stream back as a slow client would, so it misses nothing. But no replay waits for it.
func (w *watchSender) payForEvents(r *watch.Response) error {
	d := w.demandOf(r)
	if !d.MayGo() {
		w.Flush()
		defer w.stream.HoldBack()()
	}
	return payInStream(w.ctx, d)
}
