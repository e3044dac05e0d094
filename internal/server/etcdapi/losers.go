package etcdapi

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/rivals"
)

func (s *Server) modRevision(key []byte) int64 {
	if kv := s.history.Current().Get(key); kv != nil {
		return kv.ModRevision
	}
	return 0
}

// A rivalry is a write's part in package rivals. It has no key unless the write is the first copy of a plain compare-and-set.
type rivalry struct {
	key   []byte
	base  int64
	bytes int64
	place rivals.Place
}

// place fills in w's rivalry, once.
func (s *Server) place(w *write) {
	if w.rivalry.key != nil || w.Command.Kind != store.KindTxn || w.Repeat || w.began.IsZero() {
		return
	}
	if w.rivalry = rivalryOf(&w.Command); w.rivalry.key != nil {
		w.rivalry.place = s.losers.PlaceOf(w.rivalry.key, w.rivalry.base)
	}
}

func rivalryOf(c *store.Command) rivalry {
	swap := extension.SwapOf(c.Transaction())
	if swap == nil {
		return rivalry{}
	}
	return rivalry{key: swap.Key, base: swap.GetModRevision(), bytes: int64(c.TxnBytes())}
}

// hasLost reports whether v says that w has lost to another write.
func (w *write) hasLost(v store.Result) bool {
	return w.rivalry.key != nil && v.Refusal == store.Accepted && !v.Succeeded && !v.Wrote && w.rivalry.base <= v.Revision
}

// noteEnd follows w's trip to the leader.
func (s *Server) noteEnd(w *write, v store.Result) {
	if w.rivalry.key != nil {
		s.losers.Ended(w.rivalry.key, w.rivalry.base, w.began, v.Wrote)
	}
}

func (w *write) loss(ctx context.Context) rivals.Loss {
	deadline, _ := ctx.Deadline()
	return rivals.Loss{Key: w.rivalry.key, Base: w.rivalry.base, Took: time.Since(w.began), Bytes: w.rivalry.bytes, Deadline: deadline}
}

// losesNow returns w's verdict in the present state, if that is a loss. A loser that has waited gets this one, or it would only lose again.
//
// That is as if the leader had decided it now: it changes nothing, and a key never returns to an earlier revision.
// The state must be linearizable for w, as it is after a Sync or a verdict.
func (s *Server) losesNow(w *write) (v store.Result, loses bool) {
	state := s.history.Current()
	if kv := state.Get(w.rivalry.key); kv != nil && kv.ModRevision == w.rivalry.base {
		return v, false
	}
	v, logged := state.Decide(w.Proposal, state.Stamp())
	return v, logged == nil && w.hasLost(v)
}

// submitAmongRivals is submitInTurn for any write that has a goroutine.
func (s *Server) submitAmongRivals(ctx context.Context, w *write) (store.Result, error) {
	waited := false
	if s.place(w); w.rivalry.place == rivals.Aside {
		if err := s.backend.Sync(ctx); err != nil {
			return store.Result{}, fmt.Errorf("%w: %w", store.ErrRefused, err)
		}
		waited = s.losers.Await(ctx, w.loss(ctx))
		if v, loses := s.losesNow(w); loses {
			s.options.ObserveWrite(w.began, nil)
			return v, nil
		}
	}
	v, err := s.submitInTurn(ctx, w)
	if s.noteEnd(w, v); err == nil && !waited && w.hasLost(v) && s.losers.Await(ctx, w.loss(ctx)) {
		if later, loses := s.losesNow(w); loses {
			return later, nil
		}
	}
	return v, err
}

// The rest is the same for a write that has none.

// standAside makes w's trip a Sync. If it is sure to lose it lets go of its value, so that more can wait.
func (w *promptWrite) standAside() {
	if c := &w.write.Command; c.Txn != nil { // or it is folded, and small
		*c = c.WithoutStaleValues(w.server.history.Current())
		w.request, w.rpc.Subject, w.write.rivalry = c.Txn, c.Txn, rivalryOf(c)
		w.write.rivalry.place = rivals.Aside
	}
	w.call.InitRead(&w.trip)
	w.rpc.Suspend(w, w.until)
}

func (w *promptWrite) standsAside() bool { return w.ticket == nil }

// isHeld reports whether w, whose trip has just ended, stays suspended until losersTold has it.
func (w *promptWrite) isHeld() bool {
	if !w.standsAside() {
		w.server.noteEnd(&w.write, w.call.Verdict)
	}
	if w.err != nil || !w.standsAside() && !w.write.hasLost(w.call.Verdict) {
		return false
	}
	loss := w.write.loss(w.rpc.Hurried())
	loss.Gone = &w.answered
	return w.server.losers.Hold(loss, w)
}

func losersTold(owners []any) {
	calls := make([]*grpcserver.Call, len(owners))
	for i, owner := range owners {
		w := owner.(*promptWrite)
		w.wasHeld.Store(true)
		calls[i] = w.rpc
	}
	grpcserver.Resume(calls)
}

// endAside is outcome for a write that has stood aside. If that has not lost after all, it goes to the leader, which takes a goroutine.
func (w *promptWrite) endAside(ctx context.Context) (v store.Result, err error) {
	s := w.server
	if _, err = s.endTrip(ctx, &w.trip); err != nil {
		return v, fmt.Errorf("%w: %w", store.ErrRefused, cmp.Or(ctx.Err(), context.DeadlineExceeded))
	}
	v, loses := s.losesNow(&w.write)
	switch {
	case loses:
		s.options.ObserveWrite(w.began, nil)
		return v, nil
	case grpcserver.InHurry(ctx):
		return store.Result{}, grpcserver.ErrWouldWait
	}
	ctx, cancel := context.WithDeadline(ctx, w.until)
	defer cancel()
	w.write.Command.Txn = w.write.Command.Transaction()
	v, err = s.submitInTurn(ctx, &w.write)
	s.noteEnd(&w.write, v)
	return v, err
}

func (w *promptWrite) refreshLoss() {
	if w.answered.Store(true); !w.wasHeld.Load() {
		return
	}
	if later, loses := w.server.losesNow(&w.write); loses {
		w.verdict = later
	}
}
