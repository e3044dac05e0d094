package etcdapi

import (
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/throttle"
)

// A ratedRead is a call that changes nothing, and so can be held back or refused until its response goes.
type ratedRead struct {
	// may keeps strangers out of the lines.
	may rule
	// demand returns what the response that was built last takes. Before there is one, its amounts are 0.
	demand func(rates *throttle.Rates, user string) throttle.Demand
	build  func(context.Context) error
	// discard lets go of the response.
	discard func()
}

// outrunKey leads to a function that reports whether others have used up a call's rates while it waited to be built.
type outrunKey struct{}

var errOutrun = errors.New("others have used up the rate")

// atRate builds a response, and pays for it. While there is room under the rates, any number are built at once. One
// that then finds no room is thrown away, so that it waits with no memory, and is built again in its turn.
func (s *Server) atRate(ctx context.Context, r ratedRead) error {
	demand := func() throttle.Demand { return r.demand(s.throttle.Rates(), s.userOf(ctx)) }
	d := demand()
	if d.MayGo() {
		building, outrun := ctx, false
		if len(d) > 0 && !grpcserver.InHurry(ctx) {
			building = context.WithValue(ctx, outrunKey{}, func() bool { outrun = !d.MayGo(); return outrun })
		}
		err := r.build(building)
		if !outrun {
			if err != nil {
				return err
			}
			if d = demand(); d.TryPay() {
				return nil
			}
		}
		r.discard()
		grpcserver.CallOf(ctx).Discard()
	}
	if _, _, err := s.authorize(ctx, r.may); err != nil {
		return err
	}
	paid, err := s.awaitRates(ctx, d, throttle.InTurn)
	if err != nil {
		return err
	}
	defer paid()
	if err = r.build(ctx); err == nil {
		demand().Pay()
	}
	return err
}

// ofRead returns the error of atRate as a reader gets it.
func ofRead(err error) error {
	if isExceeded(err) {
		return status.Errorf(codes.ResourceExhausted, "cairn: %v", err)
	}
	return err
}

// rangeAtRate is atRate for a response that shows one range.
func rangeAtRate[M proto.Message](ctx context.Context, s *Server, key, end []byte, read func(context.Context) (M, error)) (response M, _ error) {
	err := s.atRate(ctx, ratedRead{
		may: mayRead(key, end),
		demand: func(rates *throttle.Rates, user string) throttle.Demand {
			d := rates.Read(nil, user, key, end, 0)
			if len(d) == 0 { // which spares the sizing
				return nil
			}
			return rates.Read(d, user, key, end, proto.Size(response))
		},
		build: func(ctx context.Context) (err error) {
			response, err = read(ctx)
			return err
		},
		discard: func() { response = *new(M) },
	})
	return response, ofRead(err)
}

// readAtRate is readRange for a client's own request.
func (s *Server) readAtRate(ctx context.Context, r *pb.RangeRequest, synced bool) (*pb.RangeResponse, error) {
	if !s.throttle.Rates().OnReads {
		return s.readRange(ctx, r, synced, s.loadToSend)
	}
	return rangeAtRate(ctx, s, r.Key, r.RangeEnd, func(ctx context.Context) (*pb.RangeResponse, error) { return s.readRange(ctx, r, synced, s.loadToSend) })
}

// txnAtRate is atRate for a transaction that changes nothing. It is expected to run ops.
func (s *Server) txnAtRate(ctx context.Context, r *pb.TxnRequest, ops []*pb.RequestOp, answer func(context.Context) (*pb.TxnResponse, error)) (response *pb.TxnResponse, _ error) {
	command := store.Command{Kind: store.KindTxn, Txn: r}
	err := s.atRate(ctx, ratedRead{
		may: func(state *store.State, c auth.Caller) auth.Refusal { return state.Authorize(c, &command) },
		demand: func(rates *throttle.Rates, user string) (d throttle.Demand) {
			if response != nil {
				return demandOfResponse(rates, nil, user, r, response)
			}
			for _, op := range flattened(ops) {
				if r := op.GetRequestRange(); r != nil {
					d = rates.Read(d, user, r.Key, r.RangeEnd, 0)
				}
			}
			return d
		},
		build: func(ctx context.Context) (err error) {
			response, err = answer(ctx)
			return err
		},
		discard: func() { response = nil },
	})
	return response, err
}

// queryAtRate is query for a client's own request.
func (s *Server) queryAtRate(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	query := func(ctx context.Context) (*pb.TxnResponse, error) { return s.query(ctx, r, serializable(r)) }
	if !s.throttle.Rates().OnReads {
		return query(ctx)
	}
	response, err := s.txnAtRate(ctx, r, slices.Concat(r.Success, r.Failure), query)
	return response, ofRead(err)
}

// responseAtRate is txnResponse for a client's own request. One that has changed nothing, as a compare-and-set that lost, is a read.
func (s *Server) responseAtRate(ctx context.Context, w *write, v store.Result, err error) (*pb.TxnResponse, error) {
	rates := s.throttle.Rates()
	if !rates.OnReads {
		return s.txnResponse(ctx, w, v, err)
	}
	r := w.Command.Transaction()
	ops := branchOf(r, v.Succeeded)
	if err == nil && w.readAhead == nil && v.AppliedAt() == 0 && slices.ContainsFunc(flattened(ops), reads) {
		response, err := s.txnAtRate(ctx, r, ops, func(ctx context.Context) (*pb.TxnResponse, error) { return s.txnResponse(ctx, w, v, nil) })
		if isExceeded(err) {
			err = requestid.Refused(codes.ResourceExhausted, err)
		}
		return response, err
	}
	response, err := s.txnResponse(ctx, w, v, err)
	// A deletion never waits, so what it returns takes only what others leave.
	if d := demandOfResponse(rates, nil, w.Caller.Name, r, response); w.readAhead != nil || d.MayGo() {
		d.PayRest(w.readAhead)
	}
	return response, err
}

func branchOf(r *pb.TxnRequest, succeeded bool) []*pb.RequestOp {
	if succeeded {
		return r.Success
	}
	return r.Failure
}

// demandOfResponse adds to d the keys and values in the response to a transaction, which may be nil.
func demandOfResponse(rates *throttle.Rates, d throttle.Demand, user string, r *pb.TxnRequest, response *pb.TxnResponse) throttle.Demand {
	ops := branchOf(r, response.GetSucceeded())
	for i, answer := range response.GetResponses()[:min(len(response.GetResponses()), len(ops))] {
		if nested := ops[i].GetRequestTxn(); nested != nil {
			d = demandOfResponse(rates, d, user, nested, answer.GetResponseTxn())
		} else if read := readOf(ops[i]); read != nil && len(rates.Read(nil, user, read.Key, read.RangeEnd, 0)) > 0 {
			d = rates.Read(d, user, read.Key, read.RangeEnd, proto.Size(answer))
		}
	}
	return d
}
