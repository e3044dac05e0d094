package etcdapi

import (
	"context"
	"errors"
	"math"
	"syscall"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

const (
	// largeResponseBytes is the size from which a response counts as bytes in flight.
	largeResponseBytes = 32 << 10
	// headerBytesMax bounds a call's metadata.
	headerBytesMax = 64 << 10
	// reservedDescriptors is how many file descriptors clients may not use, because the log, the cache, the peers and
	// the bucket must never lack one. If the limit on open files is less than twice this, half of it is reserved.
	reservedDescriptors = 1024
)

// connectionsPossible returns how many connections the limit on open files allows.
func connectionsPossible() int64 {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return math.MaxInt64
	}
	limit := int64(min(files.Cur, math.MaxInt64))
	return max(limit-reservedDescriptors, limit/2)
}

// chargingResponses wraps an interceptor so that each large response is charged to its client until it has been
// sent.
func (s *Frontend) chargingResponses(next grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		response, err := next(ctx, request, info, handler)
		if err != nil {
			return nil, err
		}
		size := int64(proto.Size(response.(proto.Message)))
		if size < largeResponseBytes {
			return response, nil
		}
		call := grpcserver.CallOf(ctx)
		if s.awaitMemory(ctx, call.Response(), size) != nil {
			return nil, errUnknown // a refusal would say that nothing was written
		}
		call.EndIfUnread(grpcserver.StallTimeout, s.admission.ShortOfMemory)
		return response, nil
	}
}

// awaitMemory waits for memory for a response, for as long as a write waits for a leader.
func (s *Frontend) awaitMemory(ctx context.Context, memory *admission.Holding, bytes int64) error {
	if memory.Try(bytes) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.options.WriteTimeout)
	defer cancel()
	return memory.Await(ctx, bytes)
}

// A responseBudget reserves memory for a response while the response is being built.
type responseBudget struct {
	memory *admission.Holding
	bytes  int64
}

// Reserve implements store.ResponseBudget. It reserves in steps of largeResponseBytes, so a small response
// reserves nothing.
func (b *responseBudget) Reserve(bytes int64) error {
	b.bytes += bytes
	if b.bytes < b.memory.Bytes()+largeResponseBytes || b.memory.Try(b.bytes) {
		return nil
	}
	return errNoMemory
}

var errNoMemory = errors.New("there is no memory for the response yet")

// An oversizeError says that a response is larger than its client may hold, or that the wait for its memory timed
// out.
type oversizeError struct{ error }

func (o oversizeError) Error() string {
	return o.error.Error() + "; read a large range with a limit, or by RangeStream"
}

// buildResponse runs f, which builds a response, after any wait for a seat that cost calls for. If f runs out of
// memory, buildResponse drops what f has built, waits for more memory, and runs f again. The full size is not
// known until f succeeds, so each attempt asks for at least twice as much as the last.
func (s *Server) buildResponse(ctx context.Context, cost store.Cost, f func(store.ResponseBudget) error) error {
	memory := grpcserver.CallOf(ctx).Response()
	for wanted := int64(0); ; {
		budget := &responseBudget{memory: memory}
		err := readAdmitted(ctx, cost, func() error { return f(budget) })
		if !errors.Is(err, errNoMemory) {
			if err != nil || budget.bytes < largeResponseBytes {
				budget.bytes = 0
			}
			memory.Set(budget.bytes)
			return err
		}
		if budget.bytes > memory.Max() {
			memory.Set(0)
			return oversizeError{memory.Refuse()}
		}
		wanted = min(max(budget.bytes, 2*wanted), memory.Max())
		if err := s.awaitMemory(ctx, memory, wanted); err != nil {
			return oversizeError{err}
		}
	}
}
