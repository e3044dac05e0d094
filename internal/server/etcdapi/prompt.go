package etcdapi

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/replica"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/rivals"
)

// The frequent calls are served without goroutines: see grpcserver.Server.Prompt. Their handlers are
// in two halves, before and after the trip to the leader, and this file only runs those halves at other times.
//
// Each half is tried in a hurried context, in which whatever would wait fails instead. No such error
// reaches a client. The half has had no effect, and is run again on a goroutine.

var promptMethods = []string{
	pb.KV_Txn_FullMethodName, pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.KV_Range_FullMethodName,
	pb.Lease_LeaseGrant_FullMethodName, pb.Lease_LeaseRevoke_FullMethodName,
}

// begin takes the calls of one connection that need wait for nothing but the leader. One that requires a leader also waits for its loss.
func (s *Server) begin(calls []*grpcserver.Call) {
	now := time.Now()
	trips := make([]*replica.Call, 0, len(calls))
	var ready []*grpcserver.Call
	stock := writeStocks.Get().(*writeStock)
	for i, rpc := range calls {
		stock.left = len(calls) - i
		ctx := rpc.Hurried()
		if deadline, ok := ctx.Deadline(); ok && deadline.Before(now) || s.leaderlessFor(ctx) != nil || s.admit(ctx, rpc.Method(), nil, nil) != nil {
			continue
		}
		if rpc.Method() != pb.KV_Range_FullMethodName {
			if w := s.beginWrite(ctx, rpc, now, stock); w != nil && (w.standsAside() || s.gate.Enter(w.ticket, now) && !s.packAndStart(&w.trip)) {
				trips = append(trips, &w.call)
			}
		} else if r := s.beginRead(rpc, now); r != nil && r.over.Load() {
			ready = append(ready, rpc)
		} else if r != nil {
			trips = append(trips, &r.call)
		}
	}
	if stock.release(); len(trips) > 0 {
		s.startTrips(trips)
	}
	grpcserver.Resume(ready)
}

// finishSlowly runs the second half of a call on its goroutine. It passes through what a whole call would, but is not admitted again.
func (s *Server) finishSlowly(ctx context.Context, request any, half func(context.Context) (any, error)) (any, error) {
	info := &grpc.UnaryServerInfo{FullMethod: grpcserver.CallOf(ctx).Method()}
	return s.Intercepted(s.handleAdmitted)(ctx, request, info, func(ctx context.Context, _ any) (any, error) { return half(ctx) })
}

// A promptWrite is a suspended write.
type promptWrite struct {
	trip
	server  *Server
	request any // a message, or its folded command
	write   write
	sent    store.Proposal // is the Backend's

	ended   bool // it has its outcome
	verdict store.Result
	failure error

	wasHeld, answered atomic.Bool // as a loser: see isHeld
}

func (s *Server) beginWrite(ctx context.Context, rpc *grpcserver.Call, now time.Time, stock *writeStock) *promptWrite {
	w := stock.write()
	w.server, w.rpc, w.began, w.write.began = s, rpc, now, now
	if !w.prepare(ctx, stock) || s.allow(ctx, &w.write) != nil {
		return nil
	}
	cost, cheap := s.costOfWrite(&w.write.Command)
	if cheap = cheap && s.payForWrite(ctx, &w.write) == nil; cheap {
		s.place(&w.write)
	}
	if w.write.Command.Fold() {
		w.request = &w.write.Command
	}
	rpc.Subject = w.request
	if !cheap {
		return nil
	}
	w.until, w.write.begun, w.of = now.Add(s.writeWait(ctx, s.options.WriteTimeout)), w, w
	if w.write.rivalry.place == rivals.Aside {
		w.standAside()
		return w
	}
	if !s.claim(ctx, &w.write, cost, now, now.Add(s.options.WriteTimeout)) {
		if !w.write.Repeat {
			rpc.Refuse(overloaded(ctx))
		}
		return nil
	}
	w.write.ticket.Owner = w
	w.sent, w.proposal, w.ticket = w.write.Proposal, &w.sent, &w.write.ticket
	w.call.InitWrite(&w.sent, &w.trip)
	rpc.Suspend(w, w.until)
	return w
}

// prepare decodes and checks the request, and reports whether that has made a proposal of it.
func (w *promptWrite) prepare(ctx context.Context, stock *writeStock) bool {
	s, encoded := w.server, w.rpc.Request()
	var (
		c   store.Command
		ok  bool
		err error
	)
	switch w.rpc.Method() {
	case pb.Lease_LeaseGrant_FullMethodName:
		r := new(pb.LeaseGrantRequest)
		if w.request = r; proto.Unmarshal(encoded, r) != nil {
			return false
		}
		w.write.Proposal, err = grantProposal(ctx, r)
		return err == nil
	case pb.Lease_LeaseRevoke_FullMethodName:
		r := new(pb.LeaseRevokeRequest)
		w.request, ok = r, proto.Unmarshal(encoded, r) == nil
		c = store.Command{Kind: store.KindRevoke, Lease: r.ID}
	case pb.KV_Put_FullMethodName:
		c, ok = store.DecodePut(encoded)
	case pb.KV_DeleteRange_FullMethodName:
		c, ok = store.DecodeDeleteRange(encoded)
	default:
		c, ok = store.DecodeTxn(stock.keep(encoded), cheapOpsMax)
	}
	if stock.Unfold(&c); ok && c.Kind == store.KindTxn {
		ops, err := s.checkTxn(ctx, c.Txn)
		w.request, ok = c.Txn, err == nil && requestid.Writes(c.Txn) && s.checkWritingTxn(ctx, &c, ops) == nil
	}
	w.write.Proposal, err = proposal(ctx, c)
	return ok && err == nil
}

// outcome is submitInTurn for a write that has entered the gate already.
func (w *promptWrite) outcome(ctx context.Context) (store.Result, error) {
	switch s := w.server; {
	case w.ended:
	case w.standsAside():
		w.answered.Store(true)
		if w.verdict, w.failure = w.endAside(ctx); w.failure == grpcserver.ErrWouldWait {
			return w.verdict, w.failure
		}
	case s.gate.Withdraw(w.ticket):
		w.rpc.Count(grpcserver.Queue, time.Since(w.began))
		w.verdict, w.failure = s.turnedAway(w.ticket)
	default:
		w.rpc.Count(grpcserver.Queue, w.ticket.Waited())
		if w.verdict, w.failure = s.endTrip(ctx, &w.trip); !w.over.Load() {
			s.gate.Leave(false, w.ticket)
		}
		if s.options.ObserveWrite(w.began, w.failure); w.verdict.Refusal == store.Overloaded {
			w.verdict, w.failure = s.turnedAway(w.ticket)
		}
		if w.failure == nil && w.write.hasLost(w.verdict) {
			w.refreshLoss()
		}
	}
	w.ended = true
	return w.verdict, w.failure
}

// Finish implements grpcserver.Pending.
func (w *promptWrite) Finish(ctx context.Context) (any, error) {
	switch {
	case !grpcserver.InHurry(ctx):
		return w.server.finishSlowly(ctx, unfolded(w.request), w.respond)
	case w.standsAside():
	case w.ticket.Dropped():
		if !w.write.Repeat && !w.server.isNoOverload(w.ticket) {
			w.rpc.Refuse(overloaded(ctx))
		}
		return nil, grpcserver.ErrWouldWait
	case w.err != nil || w.call.Verdict.Refusal != store.Accepted: // it may have to be submitted again
		return nil, grpcserver.ErrWouldWait
	}
	return w.respond(ctx)
}

func (w *promptWrite) respond(ctx context.Context) (any, error) {
	s := w.server
	v, err := s.carryOut(ctx, &w.write)
	switch r := w.request.(type) {
	case *pb.LeaseGrantRequest:
		return s.grantResponse(ctx, r, &w.write.Proposal, w.began, v, err)
	case *pb.LeaseRevokeRequest:
		return s.revokeResponse(v, err)
	case *store.Command:
		if err == nil && v.Succeeded && grpcserver.InHurry(ctx) {
			w.verdict = v
			return (*foldedSuccess)(w), nil
		}
	}
	txn, err := s.responseAtRate(ctx, &w.write, v, err)
	switch w.rpc.Method() {
	case pb.KV_Put_FullMethodName:
		return putResponse(txn, err)
	case pb.KV_DeleteRange_FullMethodName:
		return deleteRangeResponse(txn, err)
	}
	return txn, err
}

// A promptRead is a suspended Range.
type promptRead struct {
	trip
	server  *Server
	request pb.RangeRequest
}

// beginRead returns a read whose trip is over if it needs none.
func (s *Server) beginRead(rpc *grpcserver.Call, now time.Time) *promptRead {
	r := &promptRead{server: s, trip: trip{rpc: rpc, began: now, until: now.Add(s.options.ReadTimeout)}}
	if !store.DecodeRange(bytes.Clone(rpc.Request()), &r.request) || validateRange(&r.request) != nil {
		return nil
	}
	r.over.Store(r.request.Serializable)
	r.call.InitRead(&r.trip)
	rpc.Subject = &r.request
	rpc.Suspend(r, r.until)
	return r
}

// Finish implements grpcserver.Pending.
func (r *promptRead) Finish(ctx context.Context) (response any, err error) {
	hurried := grpcserver.InHurry(ctx)
	if hurried {
		response, err = r.respond(ctx)
	} else {
		response, err = r.server.finishSlowly(ctx, &r.request, r.respond)
	}
	if err == nil || !hurried {
		r.server.options.ObserveRead(r.began)
	}
	return response, err
}

func (r *promptRead) respond(ctx context.Context) (any, error) {
	if _, err := r.server.endTrip(ctx, &r.trip); err != nil {
		return nil, syncError(err)
	}
	return r.server.readAtRate(ctx, &r.request, true)
}
