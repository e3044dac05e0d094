package wire

import (
	"bytes"
	"context"
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// An echo answers a put with its value, refuses one without a key, and holds up the key "hang".
type echo struct{ pb.UnimplementedKVServer }

func (echo) Put(ctx context.Context, r *pb.PutRequest) (*pb.PutResponse, error) {
	switch string(r.Key) {
	case "":
		return nil, status.Error(codes.InvalidArgument, "100% empty")
	case "hang":
		<-ctx.Done()
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	return &pb.PutResponse{PrevKv: &mvccpb.KeyValue{Value: r.Value}}, nil
}

func echoClient(t *testing.T) pb.KVClient {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	pb.RegisterKVServer(server, echo{})
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	c := &Client{Address: listener.Addr().String()}
	t.Cleanup(func() { c.Close() })
	return pb.NewKVClient(c)
}

func TestCallsOfAnySizeShareAConnection(t *testing.T) {
	kv := echoClient(t)
	var calls errgroup.Group
	for i := range 64 {
		calls.Go(func() error {
			value := bytes.Repeat([]byte{byte(i)}, 1<<(i%21))
			r, err := kv.Put(t.Context(), &pb.PutRequest{Key: []byte("k"), Value: value})
			if err == nil && !bytes.Equal(r.PrevKv.Value, value) {
				t.Errorf("call %d got another's answer", i)
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		t.Fatal(err)
	}
}

func TestAFailedCallHasItsStatusAndSpoilsNoOther(t *testing.T) {
	kv := echoClient(t)
	if _, err := kv.Put(t.Context(), &pb.PutRequest{}); status.Code(err) != codes.InvalidArgument || status.Convert(err).Message() != "100% empty" {
		t.Errorf("a refusal came as %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(time.Millisecond, cancel)
	if _, err := kv.Put(ctx, &pb.PutRequest{Key: []byte("hang")}); status.Code(err) != codes.Canceled {
		t.Errorf("a cancelled call ended with %v", err)
	}
	if _, err := kv.Put(t.Context(), &pb.PutRequest{Key: []byte("k")}); err != nil {
		t.Error(err)
	}
}
