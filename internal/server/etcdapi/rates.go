package etcdapi

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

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

// RatePatience returns how long a call waits for a rate before it is refused. That leaves it half of its time to be served in, or to learn why not.
func RatePatience(ctx context.Context) time.Duration {
	const most = 5 * time.Second
	if deadline, ok := ctx.Deadline(); ok {
		return min(most, time.Until(deadline)/2)
	}
	return most
}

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

func awaitRates(ctx context.Context, d throttle.Demand, how throttle.Manner) (paid func(), _ error) {
	defer grpcserver.CountSince(ctx, grpcserver.Queue, time.Now())
	ctx, cancel := context.WithTimeout(ctx, RatePatience(ctx))
	defer cancel()
	return d.Await(ctx, how)
}

// demandOfWrite counts puts and grants. So whatever only deletes has no demand, unless it lists keys too.
func (s *Server) demandOfWrite(rates *throttle.Rates, d throttle.Demand, w *write) throttle.Demand {
	switch c := &w.Command; {
	case w.Caller == auth.Node, w.Repeat && s.history.Current().Remembers(w.ID):
	case c.Kind == store.KindGrant:
		return rates.Write(d, w.Caller.Name, nil, 0)
	case c.Kind == store.KindTxn: // by its larger branch, since only the leader knows which will run
		txn := c.Transaction()
		return s.demandOfOps(rates, d, w.Caller.Name, txn.Success).Or(s.demandOfOps(rates, nil, w.Caller.Name, txn.Failure))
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

func (s *Server) demandOfOps(rates *throttle.Rates, d throttle.Demand, user string, ops []*pb.RequestOp) throttle.Demand {
	for _, op := range flattened(ops) {
		if put := op.GetRequestPut(); put != nil && rates.OnWrites {
			bytes := len(put.Key) + len(put.Value)
			if put.IgnoreValue { // which logs the value again
				if kept := s.history.Current().Get(put.Key); kept != nil {
					bytes += kept.Value.Len()
				}
			}
			d = rates.Write(d, user, put.Key, bytes)
		} else if r := op.GetRequestRange(); len(r.GetRangeEnd()) > 0 {
			d = rates.Read(d, user, r.Key, r.RangeEnd, 0)
		}
	}
	return d
}

// payForWrite waits for the rates that a write falls under, and spends them. A hurried one fails instead of waiting.
func (s *Server) payForWrite(ctx context.Context, w *write) error {
	rates := s.throttle.Rates()
	if !rates.OnWrites && !rates.OnReads {
		return nil
	}
	d := s.demandOfWrite(rates, make(throttle.Demand, 0, chargesUsual), w)
	if !d.MayGo() {
		if grpcserver.InHurry(ctx) {
			return grpcserver.ErrWouldWait
		}
		how := throttle.AsCall
		if grpcserver.CallOf(ctx).IsWrite && s.CallerOf(ctx).Via != "" {
			how = throttle.NotAtAll // it would keep the proxy's other clients from their turns, so the proxy does the waiting
		}
		paid, err := awaitRates(ctx, d, how)
		if err != nil {
			return s.unlessApplied(ctx, requestid.Refused(codes.ResourceExhausted, err))
		}
		defer paid()
	}
	d.Pay()
	return nil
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

// awaitRead waits for the rates of a read, which is paid for once its size is known. A stranger takes no place in their lines.
func (s *Server) awaitRead(ctx context.Context, d throttle.Demand, isList bool, may rule) (paid func(), err error) {
	how := throttle.AsCall
	switch {
	case len(d) == 0, !isList && d.MayGo():
		return func() {}, nil
	case grpcserver.InHurry(ctx):
		return nil, grpcserver.ErrWouldWait
	case isList:
		how = throttle.AsList
	}
	if _, _, err := s.authorize(ctx, may); err != nil {
		return nil, err
	}
	if paid, err = awaitRates(ctx, d, how); err != nil {
		return nil, status.Errorf(codes.ResourceExhausted, "cairn: %v", err)
	}
	return paid, nil
}

func isList(r *pb.RangeRequest) bool { return len(r.RangeEnd) > 0 && r.Limit != 1 && !r.CountOnly }

// readAtRate is readRange for a client's own request.
func (s *Server) readAtRate(ctx context.Context, r *pb.RangeRequest, synced bool) (*pb.RangeResponse, error) {
	rates := s.throttle.Rates()
	if !rates.OnReads {
		return s.readRange(ctx, r, synced, s.loadToSend)
	}
	user := frontend.AccountOf(ctx).User()
	d := rates.Read(make(throttle.Demand, 0, chargesUsual), user, r.Key, r.RangeEnd, 0)
	paid, err := s.awaitRead(ctx, d, isList(r), mayRead(r.Key, r.RangeEnd))
	if err != nil {
		return nil, err
	}
	defer paid()
	response, err := s.readRange(ctx, r, synced, s.loadToSend)
	if err == nil && len(d) > 0 {
		rates.Read(d, user, r.Key, r.RangeEnd, proto.Size(response)).Pay()
	}
	return response, err
}

// queryAtRate is query for a client's own request.
func (s *Server) queryAtRate(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	if rates := s.throttle.Rates(); rates.OnReads {
		command := store.Command{Kind: store.KindTxn, Txn: r}
		var d throttle.Demand
		lists := false
		for _, op := range flattened(slices.Concat(r.Success, r.Failure)) {
			if r := op.GetRequestRange(); r != nil {
				d, lists = rates.Read(d, frontend.AccountOf(ctx).User(), r.Key, r.RangeEnd, 0), lists || isList(r)
			}
		}
		paid, err := s.awaitRead(ctx, d, lists, func(state *store.State, c auth.Caller) auth.Refusal { return state.Authorize(c, &command) })
		if err != nil {
			return nil, err
		}
		defer paid()
	}
	response, err := s.query(ctx, r, serializable(r))
	s.payForResponse(ctx, r, response)
	return response, err
}

// payForResponse counts the keys and values in the response to a transaction, which may be nil.
func (s *Server) payForResponse(ctx context.Context, r *pb.TxnRequest, response *pb.TxnResponse) {
	rates := s.throttle.Rates()
	if !rates.OnReads {
		return
	}
	ops := r.Failure
	if response.GetSucceeded() {
		ops = r.Success
	}
	for i, answer := range response.GetResponses()[:min(len(response.GetResponses()), len(ops))] {
		var key, end []byte
		switch op := ops[i]; {
		case op.GetRequestTxn() != nil:
			s.payForResponse(ctx, op.GetRequestTxn(), answer.GetResponseTxn())
		case op.GetRequestRange() != nil:
			key, end = op.GetRequestRange().Key, op.GetRequestRange().RangeEnd
		case op.GetRequestPut().GetPrevKv():
			key = op.GetRequestPut().Key
		case op.GetRequestDeleteRange().GetPrevKv():
			key, end = op.GetRequestDeleteRange().Key, op.GetRequestDeleteRange().RangeEnd
		}
		if key != nil {
			user := frontend.AccountOf(ctx).User()
			if d := rates.Read(make(throttle.Demand, 0, chargesUsual), user, key, end, 0); len(d) > 0 {
				rates.Read(d, user, key, end, proto.Size(answer)).Pay()
			}
		}
	}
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

// payForPart is for a RangeStream.
func (s *Server) payForPart(ctx context.Context, r *pb.RangeRequest, part *pb.RangeResponse) error {
	if rates := s.throttle.Rates(); rates.OnReads {
		return payInStream(ctx, rates.Read(nil, frontend.AccountOf(ctx).User(), r.Key, r.RangeEnd, proto.Size(part)))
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
	w.demand = rates.Read(w.demand[:0], w.Account().User(), r.Range.Start, end, bytes)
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
