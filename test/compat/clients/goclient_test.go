package clients

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

// These tests show faults of etcd's Go client with etcd as its server.

var errBroken = status.Error(codes.Unavailable, "the connection broke")

// dialEtcd starts an etcd, and returns a client with the option, and one without.
func dialEtcd(t *testing.T, option grpc.DialOption) (faulty, sound *clientv3.Client) {
	t.Parallel()
	clustertest.SkipIfShort(t)
	endpoints := target.StartEtcd(t, 1).Endpoints()
	faulty, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{option}})
	require.NoError(t, err)
	t.Cleanup(func() { faulty.Close() })
	return faulty, clustertest.Client(t, endpoints...)
}

// A tamperedWatch lets a test change or lose each response of a watch stream.
type tamperedWatch struct {
	grpc.ClientStream
	tamper func(*pb.WatchResponse) error
}

func (s tamperedWatch) RecvMsg(m any) error {
	if err := s.ClientStream.RecvMsg(m); err != nil {
		return err
	}
	return s.tamper(m.(*pb.WatchResponse))
}

func tamperWithWatches(tamper func(*pb.WatchResponse) error) grpc.DialOption {
	return grpc.WithChainStreamInterceptor(
		func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, desc, conn, method, options...)
			return tamperedWatch{stream, tamper}, err
		})
}

func TestTheGoClientIsToldNoSpaceOfAGrantThatEtcdApplied(t *testing.T) {
	var (
		faulty, sound *clientv3.Client
		lost          atomic.Bool
	)
	faulty, sound = dialEtcd(t, grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if err := invoke(ctx, method, request, reply, conn, options...); err != nil || lost.Swap(true) {
				return err
			}
			full := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE}
			_, err := pb.NewMaintenanceClient(sound.ActiveConnection()).Alarm(ctx, full)
			require.NoError(t, err)
			return errBroken
		}))
	ctx := clustertest.Context(t)
	_, err := faulty.Grant(ctx, 600)
	require.ErrorIs(t, err, rpctypes.ErrNoSpace)
	granted, err := sound.Leases(ctx)
	require.NoError(t, err)
	require.Len(t, granted.Leases, 1)
}

func TestTheGoClientsQuietWatchEndsIfEtcdCompactsAsItResumes(t *testing.T) {
	var broken atomic.Bool
	faulty, sound := dialEtcd(t, tamperWithWatches(func(r *pb.WatchResponse) error {
		if !r.Created && !broken.Swap(true) {
			return errBroken
		}
		return nil
	}))
	ctx := clustertest.Context(t)
	quiet := faulty.Watch(ctx, "quiet")
	var last *clientv3.PutResponse
	for range 3 {
		var err error
		last, err = sound.Put(ctx, "other", "")
		require.NoError(t, err)
	}
	_, err := sound.Compact(ctx, last.Header.Revision)
	require.NoError(t, err)
	require.NoError(t, faulty.RequestProgress(ctx)) // whose answer is lost with the connection
	r := <-quiet
	require.ErrorIs(t, r.Err(), rpctypes.ErrCompacted)
}

// etcd ends a running watch only for a compaction, so the test turns one of its events into such a response.
func TestTheGoClientDropsTheReasonForWhichAWatchIsCanceled(t *testing.T) {
	faulty, sound := dialEtcd(t, tamperWithWatches(func(r *pb.WatchResponse) error {
		if len(r.Events) > 0 {
			r.Events, r.Canceled, r.CancelReason = nil, true, "the reason"
		}
		return nil
	}))
	ctx := clustertest.Context(t)
	canceled := faulty.Watch(ctx, "key")
	_, err := sound.Put(ctx, "key", "")
	require.NoError(t, err)
	_, told := <-canceled
	require.False(t, told)
	require.NoError(t, ctx.Err())
}

func TestTheGoClientResumesAWatchOfEtcdFromTheWriteBeforeIt(t *testing.T) {
	var broken atomic.Bool
	faulty, sound := dialEtcd(t, tamperWithWatches(func(r *pb.WatchResponse) error {
		if !r.Created && !broken.Swap(true) {
			return errBroken
		}
		return nil
	}))
	ctx := clustertest.Context(t)
	_, err := sound.Put(ctx, "key", "before")
	require.NoError(t, err)
	watch := faulty.Watch(ctx, "key")
	_, err = sound.Put(ctx, "key", "after") // whose event is lost with the connection
	require.NoError(t, err)
	r := <-watch
	require.NotEmpty(t, r.Events)
	require.Equal(t, "before", string(r.Events[0].Kv.Value))
}
