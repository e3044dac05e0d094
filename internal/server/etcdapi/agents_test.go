package etcdapi_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

func TestANodeThatIsLeftBehindDoesNotLetPythonsClientSpin(t *testing.T) {
	node := apitest.NewNode(t)
	var cut atomic.Bool
	cut.Store(true)
	_, address := node.Serve(t, cutNode{node, &cut}, etcdapi.Options{})
	python := pb.NewWatchClient(dialFrom(t, 1, address, grpc.WithUserAgent("grpc-python/1.51.1")))
	for range 3 {
		began := time.Now()
		_, err := must(python.Watch(t.Context())).Recv()
		if took := time.Since(began); status.Code(err) != codes.Unavailable || took < 250*time.Millisecond {
			t.Errorf("got %v after %v", err, took)
		}
	}
}

// A node reads ahead on such a stream, while a new watch waits for a leader.
func TestPythonsRequestsAreChargedForAsLongAsTheyWait(t *testing.T) {
	const size = 1 << 20
	waiting, answer := make(chan struct{}), make(chan struct{})
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNode(t), OnSync: func(ctx context.Context) error {
		select {
		case waiting <- struct{}{}:
		case <-ctx.Done():
		}
		select {
		case <-answer:
		case <-ctx.Done():
		}
		return ctx.Err()
	}}, etcdapi.Options{})
	held := func() int64 { return f.server.Usage()[quota.Bytes].Held }
	client := pb.NewWatchClient(dialFrom(t, 1, f.address, grpc.WithUserAgent("grpc-python/1.51.1")))
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	stream := must(client.Watch(ctx))
	send := func(r *pb.WatchRequest) {
		t.Helper()
		if err := stream.Send(r); err != nil {
			t.Fatal(err)
		}
	}
	create := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("a")}}}
	cancel := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: 99}}}
	for _, r := range []*pb.WatchRequest{create, cancel} {
		r.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 100, protowire.BytesType), make([]byte, size)))
	}
	send(create)
	<-waiting
	send(cancel)
	send(cancel)
	eventually(t, "all three are charged", func() bool { return held() >= 3*size })
	answer <- struct{}{}
	must(stream.Recv())
	eventually(t, "none is charged once they are done", func() bool { return held() < size })

	hangUp() // a stream that has padded a cancel is left alone
	stream = must(client.Watch(t.Context()))
	cancel.ProtoReflect().SetUnknown(nil)
	send(create)
	<-waiting
	send(cancel)
	time.Sleep(100 * time.Millisecond) // the client's timeout
	send(create)
	eventually(t, "the stream ends, and leaves nothing charged", func() bool { return f.server.Usage()[quota.Streams].Held == 0 && held() == 0 })
	if r, err := stream.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("with two watches unanswered, got %v, %v", r, err)
	}
}
