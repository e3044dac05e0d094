package etcdapi

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// build runs f, which makes a response or loads values, after any wait that work calls for.
// It is the only source of a Loader for a call, and that charges the client before it loads.
//
// If there is no room, f gets an error, which it must return. It is run again once there is
// room for all that it had come to. So nobody waits with values, or with a turn at the
// processors. The room stays with the call, until that builds again or ends.
func (s *Server) build(ctx context.Context, work cost, f func(store.Loader, store.ResponseBudget) error) error {
	return s.buildWith(ctx, work, s.history.Load, f)
}

// A valueSource is History.Load, or the like.
type valueSource func(context.Context, []*entry.KeyValue) error

func (s *Server) buildWith(ctx context.Context, work cost, source valueSource, f func(store.Loader, store.ResponseBudget) error) error {
	call := grpcserver.CallOf(ctx)
	call.Keep(nil)
	sc, hurried := &scale{room: call.Account().Room()}, grpcserver.InHurry(ctx)
	load := func(kvs []*entry.KeyValue) error {
		if err := sc.Weigh(store.UnloadedBytes(kvs)); err != nil {
			return err
		}
		if hurried {
			return s.loadNoWait(kvs)
		}
		if store.UnloadedBytes(kvs) > 0 {
			call.KeepTurn(nil)
		}
		defer grpcserver.CountSince(ctx, grpcserver.Bucket, time.Now())
		return source(ctx, kvs)
	}
	// Whatever the limit, there is room for a key or two.
	sc.weightMax = max(call.Account().Share(quota.Bytes), 2*int64(s.options.MaxRequestBytes+frontend.MessageOverheadBytes))
	if hurried { // so it takes little time, and no room
		sc.weightMax = frontend.ResponseBytesFree - 1
	}
	for {
		sc.weight = 0
		err := s.listInTurn(ctx, work, func() error {
			if isOutrun, ok := ctx.Value(outrunKey{}).(func() bool); ok && isOutrun() {
				return errOutrun
			}
			return f(load, sc)
		})
		switch {
		case err == nil && sc.room.Bytes() > 0:
			sc.room.Resize(sc.weight)
			call.Keep(&sc.room)
			return nil
		case hurried || !errors.Is(err, errNoRoom):
			sc.room.Release()
			return err
		case sc.weight > sc.weightMax:
			sc.room.Release()
			return frontend.OversizeError{Err: call.Account().Refuse(quota.Bytes)}
		}
		// Doubling bounds the runs of a response that shows its size bit by bit.
		began := time.Now()
		err = s.Await(ctx, &sc.room, min(max(sc.weight, 2*sc.room.Bytes()), sc.weightMax))
		if call.Count(grpcserver.Queue, time.Since(began)); err != nil {
			return cmp.Or(ctx.Err(), error(frontend.OversizeError{Err: err}))
		}
	}
}

// loadToSend is a valueSource whose values last only until the call's next message is encoded.
func (s *Server) loadToSend(ctx context.Context, kvs []*entry.KeyValue) error {
	bytes := store.UnloadedBytes(kvs)
	if bytes == 0 {
		return nil
	}
	return s.history.LoadInParallel(ctx, kvs, grpcserver.CallOf(ctx).Scratch(int(bytes)))
}

// loadNoWait is a store.Loader for a hurried call.
func (s *Server) loadNoWait(kvs []*entry.KeyValue) error {
	for i, kv := range kvs {
		if kvs[i] = s.history.LoadNoWait(kv, nil); kvs[i].NeedsLoading() {
			return grpcserver.ErrWouldWait
		}
	}
	return nil
}

var errNoRoom = errors.New("there is no room for the response yet")

// A scale charges a response to its client while it is being built.
type scale struct {
	room              quota.Room
	weight, weightMax int64
}

// Weigh implements store.Scale.
func (sc *scale) Weigh(bytes int64) error {
	sc.weight += bytes
	if sc.weight <= sc.weightMax && (sc.weight < sc.room.Bytes()+frontend.ResponseBytesFree || sc.room.TryGrow(sc.weight)) {
		return nil
	}
	return errNoRoom
}
