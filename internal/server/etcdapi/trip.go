package etcdapi

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/replica"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// answeredInPlaceMax calls are answered by the goroutine that has finished them, if that has
// nothing else to do. A lone write is then handed to no other goroutine on its way out.
const answeredInPlaceMax = 8

// A trip is a suspended call's Submit or Sync, for which no goroutine waits.
type trip struct {
	call         replica.Call
	proposal     *store.Proposal // nil for a Sync
	ticket       *quota.Ticket   // the same
	of           *promptWrite    // nil for a read
	rpc          *grpcserver.Call
	began, until time.Time

	over atomic.Bool // it has a verdict, or err
	// These are for a Backend that is no Batcher.
	err    error
	alone  sync.Once // starts it, or else makes sure that it never does
	cancel func()
}

// startTrips starts the trips of one connection together.
func (s *Server) startTrips(calls []*replica.Call) {
	if s.batcher != nil {
		s.batcher.Start(calls)
		return
	}
	for _, call := range calls {
		t := call.Owner.(*trip)
		t.alone.Do(func() { s.startAlone(t) })
	}
}

func (s *Server) startAlone(t *trip) {
	until := t.until
	if deadline, ok := t.rpc.Hurried().Deadline(); ok && deadline.Before(until) {
		until = deadline
	}
	ctx, cancel := context.WithDeadline(context.WithoutCancel(t.rpc.Hurried()), until)
	ended := make(chan struct{})
	t.cancel = func() {
		cancel()
		<-ended
	}
	s.tasks.Go(func() {
		defer cancel()
		if t.proposal == nil {
			t.err = s.backend.Sync(ctx)
		} else {
			p := *t.proposal
			p.Command.Txn = p.Command.Transaction()
			t.call.Verdict, t.err = s.backend.Submit(ctx, p)
		}
		close(ended)
		s.resume([]*replica.Call{&t.call})
	})
}

// tripsFinished is what a Batcher calls.
func (s *Server) tripsFinished(calls []*replica.Call, idle bool) {
	if idle && len(calls) <= answeredInPlaceMax {
		s.resume(calls)
	} else {
		go s.resume(calls)
	}
}

func (s *Server) resume(calls []*replica.Call) {
	ready, served := make([]*grpcserver.Call, 0, len(calls)), make([]*quota.Ticket, 0, len(calls))
	for _, call := range calls {
		t := call.Owner.(*trip)
		switch {
		case t.ticket == nil:
		case t.err == nil && call.Verdict.Refusal != store.Overloaded:
			served = append(served, t.ticket)
		default:
			s.gate.Leave(false, t.ticket)
		}
		if t.over.Store(true); t.of == nil || !t.of.isHeld() {
			ready = append(ready, t.rpc)
		}
	}
	if len(served) > 0 {
		s.gate.Leave(true, served...)
	}
	grpcserver.Resume(ready)
}

// endTrip returns what Submit or Sync would have. If t is not over, its call has ended or is overdue, and it is given up.
func (s *Server) endTrip(ctx context.Context, t *trip) (store.Result, error) {
	t.rpc.Count(grpcserver.Quorum, time.Since(t.began)-t.rpc.Waited(grpcserver.Queue)-t.rpc.Waited(grpcserver.Quorum)) // a call may come here twice
	switch {
	case t.over.Load():
	case s.batcher == nil:
		t.alone.Do(func() { t.err, t.cancel = store.ErrRefused, func() {} })
		t.cancel()
	default:
		if err := s.batcher.Cancel(&t.call); err != nil {
			return store.Result{}, fmt.Errorf("%w: %w", err, cmp.Or(ctx.Err(), context.DeadlineExceeded))
		}
	}
	return t.call.Verdict, t.err
}
