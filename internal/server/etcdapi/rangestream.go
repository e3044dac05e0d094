package etcdapi

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/storage/history"
)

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
		if err := s.payForMessage(stream.Context(), r.Key, r.RangeEnd, part); err != nil {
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
