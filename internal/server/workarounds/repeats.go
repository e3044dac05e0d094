package workarounds

import (
	"context"
	"errors"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/incoming"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// ForWholeCall returns what to tell the sender of a write that has failed with err. Every such error of a node or a proxy leaves through it.
//
// Some libraries repeat a write without an id by themselves, and show their caller only the last error. A repeat has the same
// bytes as a first attempt, so no error for them may say that the write was not applied. etcd's Go client
// repeats grants and revocations, and npm's etcd3 repeats everything. The request may be nil if err is a refusal.
func ForWholeCall(ctx context.Context, request any, err error) error {
	if len(incoming.Values(ctx, requestid.IDKey)) > 0 {
		return err
	}
	why := status.Convert(err)
	if _, applied := requestid.AppliedAt(err); applied {
		return requestid.WithoutID(err)
	}
	call := grpcserver.CallOf(ctx)
	ofLease := call.Method() == pb.Lease_LeaseGrant_FullMethodName || call.Method() == pb.Lease_LeaseRevoke_FullMethodName
	switch {
	case ofLease && (why.Code() == codes.Unavailable || errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests)):
		return rpctypes.ErrGRPCTimeout // the Go client knows its errors by their words, and to repeat these calls does no harm
	case ofLease && requestid.IsRefused(err):
		return requestid.InDoubt(why.Code(), err)
	case For(call.UserAgent()).library != npmEtcd3 || isMalformed(err):
		return err
	case errors.Is(err, rpctypes.ErrGRPCTimeout) && !takesLock(request):
		// This attempt may be applied. A repeat would be too, or would be told that its compare has failed.
		// The client repeats on every other code that does not stand for a refusal or for success.
		return requestid.InDoubt(codes.DataLoss, err)
	}
	return requestid.InDoubt(why.Code(), err)
}

// isMalformed reports whether err is one of etcd's that every attempt at a request gets, whatever the store holds.
func isMalformed(err error) bool {
	why := status.Convert(err)
	return why.Code() == codes.InvalidArgument && strings.HasPrefix(why.Message(), "etcdserver: ") && !errors.Is(err, rpctypes.ErrGRPCKeyNotFound)
}

// takesLock reports whether a request is that of the lock in npm's etcd3, which must be repeated. The client gives up
// the lock's lease if it is told that the compare has failed. After an error it renews the lease, and so holds the lock for good.
func takesLock(request any) bool {
	txn, _ := request.(*pb.TxnRequest)
	if len(txn.GetCompare()) != 1 || len(txn.Success) != 1 || len(txn.Failure) != 0 {
		return false
	}
	put := txn.Success[0].GetRequestPut()
	return txn.Compare[0].Target == pb.Compare_CREATE && put.GetLease() != 0 && len(put.Value) == 0
}
