package etcdapi

import (
	"context"
	"math"
	"runtime"
	"sync"
	"syscall"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/quota"
)

const (
	// largeResponseBytes is the size from which a response counts as bytes in flight.
	largeResponseBytes = 32 << 10
	// headerBytesMax bounds a call's metadata.
	headerBytesMax = 64 << 10
	// descriptorsKept are not for clients: the log, the cache, peers and the bucket
	// must never go without. Under a low limit on open files, half are.
	descriptorsKept = 1024
)

func limitError(err error) error {
	return status.Error(codes.ResourceExhausted, "cairn: "+err.Error())
}

// connectionsPossible returns how many connections the limit on open files allows.
func connectionsPossible() int64 {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return math.MaxInt64
	}
	limit := int64(min(files.Cur, math.MaxInt64))
	return max(limit-descriptorsKept, limit/2)
}

// openStream charges a call to its client. The caller releases one of its Streams.
func (s *Server) openStream(ctx context.Context) (*quota.Account, error) {
	account, err := s.connections.accountOf(ctx)
	if err != nil {
		return nil, err
	}
	if err := account.Take(quota.Streams, 1); err != nil {
		return nil, limitError(err)
	}
	return account, nil
}

// account returns the account of a call that has been let in.
func (s *Server) account(ctx context.Context) *quota.Account {
	account, _ := s.connections.accountOf(ctx)
	return account
}

// meter serves a request with its bytes, and then its response's, charged to account.
func meter(ctx context.Context, account *quota.Account, request any, handler grpc.UnaryHandler) (any, error) {
	size := int64(proto.Size(request.(proto.Message)))
	if err := account.Take(quota.Bytes, size); err != nil {
		return nil, limitError(err)
	}
	response, err := handler(ctx, request)
	account.Release(quota.Bytes, size)
	if err != nil {
		return nil, err
	}
	return charge(account, response.(proto.Message), request)
}

// A chargedResponse counts against an account until gRPC has written it, which for
// a client that does not read is long after the call has returned.
type chargedResponse struct {
	message proto.Message
	release func()
}

// charge returns what to send in place of a response.
func charge(account *quota.Account, response proto.Message, request any) (any, error) {
	size := int64(proto.Size(response))
	if size < largeResponseBytes {
		return response, nil
	}
	_, isRange := request.(*pb.RangeRequest)
	if txn, isTxn := request.(*pb.TxnRequest); !isRange && (!isTxn || writes(txn)) {
		account.Force(quota.Bytes, size) // an error would say that nothing was written
	} else if err := account.Reserve(quota.Bytes, size); err != nil {
		return nil, limitError(err)
	}
	r := &chargedResponse{response, sync.OnceFunc(func() { account.Release(quota.Bytes, size) })}
	// When a connection breaks, gRPC drops some buffers without returning them.
	runtime.AddCleanup(r, func(release func()) { release() }, r.release)
	return r, nil
}

// encode returns r's bytes, with r as the pool that they go back to.
func (r *chargedResponse) encode() (mem.BufferSlice, error) {
	b, err := proto.MarshalOptions{UseCachedSize: true}.Marshal(r.message) // charge has measured it
	r.message = nil
	return mem.BufferSlice{mem.NewBuffer(&b, r)}, err
}

func (r *chargedResponse) Get(int) *[]byte { panic("etcdapi: a response is no source of buffers") }

func (r *chargedResponse) Put(*[]byte) { r.release() }
