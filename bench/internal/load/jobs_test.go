package load

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestJobsAreChecked(t *testing.T) {
	isJob := func(kv *mvccpb.KeyValue) bool { return bytes.Contains(kv.Key, []byte(jobMark)) }
	var calls atomic.Int64
	for _, c := range []struct {
		name, want string
		spoil      func(response any) error
	}{
		{"every fifth answer is lost", "", func(any) error {
			if calls.Add(1)%5 == 0 {
				return status.Error(codes.Unavailable, "lost")
			}
			return nil
		}},
		{"lists leave them out", "says that it exists: false", func(response any) error {
			if r, ok := response.(*pb.RangeResponse); ok {
				r.Kvs = slices.DeleteFunc(r.Kvs, isJob)
				r.Count = int64(len(r.Kvs))
			}
			return nil
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			endpoint := serve(t, grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
				response, _ := handle(ctx, request)
				return response, c.spoil(response)
			}))
			if err := playFleet(t, fleet.WithChurn(), endpoint, time.Minute); c.want != "" {
				wantVerdict(t, err, c.want)
			} else if err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestADeletionThatIsNotAppliedIsCaught(t *testing.T) {
	endpoint := serve(t, grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if txn, ok := request.(*pb.TxnRequest); ok && txn.Success[0].GetRequestDeleteRange() != nil {
			txn.Success = nil
		}
		return handle(ctx, request)
	}))
	err := playFleet(t, fleet.WithChurn(), endpoint, time.Second)
	if err == nil {
		t.Fatal("the run passed")
	}
	t.Log(err) // a list or a watcher may be the first to miss it
}
